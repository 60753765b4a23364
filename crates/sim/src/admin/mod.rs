//! The back office: a client of the admin API that checks each answer against the model.

mod feed;
mod files;
mod mistakes;
mod reads;
mod repeats;
mod reply;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::body::Body;
use bytes::Bytes;
use cellsync_cloud::api::{IDEMPOTENCY_KEY, Tokens};
use cellsync_protocol::{Digest, routes};
pub(crate) use feed::Feed;
use http::{Request, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
pub(crate) use repeats::Answered;
pub(crate) use reply::Reply;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::faults::Fault;
use crate::model::Mode;
use crate::payload::RandomFilter;
use crate::world::{ADMIN_KEY, REGIONS, World};

const TIMEOUT: Duration = Duration::from_secs(20);
/// A restore waits 10 s for a dead one's claim, and then up to 61 s for a calendar that is behind that one's.
const RESTORE_WAITS: Duration = Duration::from_secs(71);
/// The refusals of a repeat that don't give its first answer.
const LEAVES_OPEN: [&str; 3] = ["may have taken effect", "took effect already", "refused before"];

#[derive(Clone)]
pub(crate) struct Admin(pub Arc<World>);

/// A request, of which there may be several copies.
#[derive(Clone)]
pub(crate) struct Sent {
    method: String,
    path: String,
    body: Bytes,
    id: u64,
}

impl Admin {
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        body: Value,
    ) -> Reply<T> {
        let body = if body.is_null() { Vec::new() } else { body.to_string().into() };
        self.send(method, path, body).await.parsed()
    }

    async fn send(&self, method: &str, path: &str, body: Vec<u8>) -> Reply<Bytes> {
        let (body, id) = (body.into(), self.0.sim.seed());
        let sent = Sent { method: method.into(), path: path.into(), body, id };
        let reply = self.deliver(&sent, false).await;
        let answer = match &reply {
            _ if method == "GET" || path.ends_with("search") || path.ends_with("/parts") => {
                return reply;
            }
            Reply::Unknown(_) | Reply::Refused(StatusCode::TOO_MANY_REQUESTS, _) => return reply,
            Reply::Refused(..) => None,
            Reply::Done(answer) => Some(answer.clone()),
        };
        self.0.answered.lock().push(Answered { sent, answer });
        reply
    }

    /// Tries up to three nodes.
    async fn deliver(&self, sent: &Sent, is_repeat: bool) -> Reply<Bytes> {
        let Sent { method, path, body, id } = sent;
        let (world, mut failure) = (&self.0, None);
        let patience = if path == "restore" { TIMEOUT + RESTORE_WAITS } else { TIMEOUT };
        for _ in 0..world.sim.range(1..4) {
            let request = Request::builder().method(&**method).uri(format!("/v1/{path}"));
            let request = request.header("authorization", format!("Bearer {ADMIN_KEY}"));
            let request = request.header(IDEMPOTENCY_KEY, *id).body(Body::from(body.clone()));
            let url = world.sim.pick(&world.urls).expect("there is a node");
            let exchange =
                world.network.exchange(url, request.expect("the request is well formed"));
            let Ok(Ok(reply)) = tokio::time::timeout(patience, exchange).await else {
                failure = Some(format!("{method} {path}: no reply"));
                continue;
            };
            let (status, text) = (reply.status(), String::from_utf8_lossy(reply.body()));
            let why = format!("{method} {path}: {status} {text:.200}");
            world.sim.trace(format_args!("admin, at {url}: {why}"));
            // Any other refusal holds for every copy.
            let is_open = (is_repeat || failure.is_some())
                && (status == StatusCode::TOO_MANY_REQUESTS
                    || LEAVES_OPEN.iter().any(|words| text.contains(words)));
            if status.is_success() {
                return Reply::Done(reply.into_body());
            } else if status.is_client_error() && !is_open {
                return Reply::Refused(status, why);
            }
            failure = Some(why);
        }
        Reply::Unknown(failure.unwrap_or_default())
    }

    /// Creates the collection and its regions, all empty.
    pub async fn create_collection(&self) -> Result<()> {
        let collection = json!({"dim": self.0.dim, "metric": self.0.metric});
        self.call::<Value>("PUT", "collection", collection).await.required()?;
        for region in REGIONS {
            self.create_region(region).await?;
        }
        Ok(())
    }

    pub async fn set_up(&self) -> Result<()> {
        self.create_collection().await?;
        // Some regions start big enough for several cells and leaves.
        let records = self.0.sim.pick([0, 20, 100, 300]).unwrap_or_default();
        if records > 0 { self.import(REGIONS[0], records).await } else { Ok(()) }
    }

    pub async fn create_region(&self, region: &str) -> Result<()> {
        let captures = if self.0.model(region).mode == Mode::Shares { "share" } else { "hold" };
        let settings =
            json!({"captures": captures, "keep_captures": self.0.model(region).keep_captures});
        self.call::<Value>("PUT", &format!("regions/{region}"), settings).await.required()?;
        Ok(())
    }

    /// A new token, unless faults kept it from arriving.
    pub async fn enrol(
        &self,
        name: &str,
        regions: &[&str],
        replace: bool,
    ) -> Result<Option<String>> {
        let body = |first| {
            let device =
                json!({"name": name, "regions": regions, "replace": replace, "first": first});
            json!({"devices": [device]})
        };
        let answer = self.call_with_any_first::<Tokens>("POST", "devices", body).await.or_none()?;
        Ok(answer.and_then(|mut answer| answer.tokens.pop()))
    }

    pub async fn assign(&self, name: &str, regions: &[&str]) -> Reply<Value> {
        let assignment = |first| json!({"regions": regions, "first": first});
        self.call_with_any_first("PUT", &format!("devices/{name}"), assignment).await
    }

    async fn call_with_any_first<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        body: impl Fn(Option<Value>) -> Value,
    ) -> Reply<T> {
        let sim = &self.0.sim;
        let first = sim.injects(Fault::SomeRecordsFirst, 0.5).then(|| RandomFilter::new(sim).json);
        self.call(method, path, body(first)).await
    }

    pub async fn revoke(&self, name: &str, wipe: bool) -> Reply<Value> {
        let query = if wipe { "?wipe=true" } else { "" };
        self.call("DELETE", &format!("devices/{name}{query}"), Value::Null).await
    }

    /// Whether a healthy cloud lets a tablet with this token in.
    pub async fn is_token_accepted(&self, token: &str) -> Result<bool> {
        let request = Request::get(routes::pack(REGIONS[0], Digest::default()));
        let request =
            request.header("authorization", format!("Bearer {token}")).body(Body::empty())?;
        let reply = self.0.network.exchange(&self.0.urls[0], request).await?;
        Ok(reply.status() != StatusCode::UNAUTHORIZED)
    }

    /// Writes and reads until the run is over.
    pub async fn work(&self) -> Result<()> {
        let (world, sim) = (&self.0, &self.0.sim);
        while !world.have_faults_ended() {
            sim.sleep_ms(0..1500).await;
            let region = world.any_region();
            let switches = world.model(region).mode == Mode::Switches;
            if switches && sim.injects(Fault::ModeSwitched, 0.2) {
                let settings = json!({"captures": sim.pick(["share", "hold"])});
                self.call::<Value>("PUT", &format!("regions/{region}"), settings)
                    .await
                    .or_none()?;
            }
            if sim.plans(Fault::RolledBack, 0.03) {
                self.roll_back(region).await?;
            }
            if sim.plans(Fault::RequestRepeatedLate, 0.2) {
                self.repeat_late().await?;
            }
            let _no_rollback = world.admin_writes.read().await;
            if world.have_faults_ended() {
                break;
            }
            match sim.range(0..26) {
                0..13 => self.change(region).await?,
                13 => self.import(region, sim.range(1..30)).await?,
                14..17 => _ = self.info(region).await?.or_none()?,
                17..19 => {
                    self.everything(region).await?.or_none()?;
                    self.search_all_regions().await?;
                }
                19 if sim.plans(Fault::Retrained, 0.7) => drop(self.retrain().await.or_none()?),
                20 if sim.plans(Fault::OperatorMistake, 0.7) => self.make_mistake(region).await?,
                21 if sim.plans(Fault::FeedBrowsed, 0.7) => self.browse(region).await,
                22 | 23 if sim.plans(Fault::Promoted, 1.) => self.promote(region).await?,
                24 | 25 if sim.plans(Fault::Patched, 1.) => self.patch(region).await?,
                _ => {}
            }
        }
        Ok(())
    }

    pub async fn retrain(&self) -> Reply<Value> {
        let reply = self.call::<Value>("POST", "retrain", Value::Null).await;
        if matches!(&reply, Reply::Done(answer) if answer["outcome"] == "published") {
            self.0.sim.record(Fault::Retrained);
        }
        reply
    }
}

fn escape(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}
