//! The back office: a client of the admin API that checks each answer against the model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::body::Body;
use bytes::Bytes;
use cellsync::Found;
use cellsync_cloud::ImportPart;
use cellsync_cloud::api::{IDEMPOTENCY_KEY, RegionInfo, Staged, Tokens, Verified, Written};
use cellsync_replica::Bundle;
use http::{Request, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::fate::Fault;
use crate::model::{Mode, Tag};
use crate::world::{ADMIN_KEY, EVERYTHING, Payload, REGIONS, World};

const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub(crate) struct Office(pub Arc<World>);

/// How a request ended.
pub(crate) enum Reply<T> {
    Done(T),
    /// A 4xx, so nothing has changed.
    Refused(StatusCode, String),
    Unknown(String),
}

impl<T> Reply<T> {
    /// The answer, if faults allowed one. They never excuse a refusal, except for load.
    pub fn or_none(self) -> Result<Option<T>> {
        match self {
            Reply::Done(answer) => Ok(Some(answer)),
            Reply::Unknown(_) | Reply::Refused(StatusCode::TOO_MANY_REQUESTS, _) => Ok(None),
            Reply::Refused(status, why) => bail!("a good request was refused with {status}: {why}"),
        }
    }

    /// The answer of a cloud that has no faults.
    pub fn sure(self) -> Result<T> {
        match self {
            Reply::Done(answer) => Ok(answer),
            Reply::Refused(_, why) | Reply::Unknown(why) => bail!("a healthy cloud failed: {why}"),
        }
    }
}

impl Reply<Bytes> {
    fn parsed<T: DeserializeOwned>(self) -> Reply<T> {
        match self {
            Reply::Done(body) => {
                serde_json::from_slice(if body.is_empty() { b"null" } else { &body }).map_or_else(
                    |error| Reply::Refused(StatusCode::OK, error.to_string()),
                    Reply::Done,
                )
            }
            Reply::Refused(status, why) => Reply::Refused(status, why),
            Reply::Unknown(why) => Reply::Unknown(why),
        }
    }
}

#[derive(Deserialize)]
struct Given {
    id: String,
    vector: Vec<f32>,
    payload: Payload,
}

#[derive(Deserialize)]
struct Page {
    captures: Vec<Given>,
    next: String,
}

/// A reader's place in a captures feed.
#[derive(Default)]
pub(crate) struct Feed {
    cursor: Option<String>,
    /// Captures passed their retention before they were read.
    pub has_gaps: bool,
}

impl Office {
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        body: Value,
    ) -> Reply<T> {
        let body = if body.is_null() { Vec::new() } else { body.to_string().into() };
        self.send(method, path, body).await.parsed()
    }

    /// Tries up to three nodes, under one request id.
    async fn send(&self, method: &str, path: &str, body: Vec<u8>) -> Reply<Bytes> {
        let (world, mut failure) = (&self.0, None);
        let request_id = world.fate.seed();
        for _ in 0..world.fate.among(1..4) {
            let request = Request::builder().method(method).uri(format!("/v1/{path}"));
            let request = request.header("authorization", format!("Bearer {ADMIN_KEY}"));
            let request =
                request.header(IDEMPOTENCY_KEY, request_id).body(Body::from(body.clone()));
            let url = world.fate.pick(&world.urls).expect("there is a node");
            let exchange =
                world.network.exchange(url, request.expect("the request is well formed"));
            let Ok(Ok(reply)) = tokio::time::timeout(PATIENCE, exchange).await else {
                failure = Some(format!("{method} {path}: no reply"));
                continue;
            };
            let (status, text) = (reply.status(), String::from_utf8_lossy(reply.body()));
            let why = format!("{method} {path}: {status} {text:.200}");
            world.fate.note(format_args!("office, at {url}: {why}"));
            if status.is_success() {
                return Reply::Done(reply.into_body());
            } else if status.is_client_error() && failure.is_none() {
                return Reply::Refused(status, why);
            }
            failure = Some(why);
        }
        Reply::Unknown(failure.unwrap_or_default())
    }

    pub async fn set_up(&self) -> Result<()> {
        let collection = json!({"dim": self.0.dim, "metric": self.0.metric});
        self.call::<Value>("PUT", "collection", collection).await.sure()?;
        for region in REGIONS {
            let captures = if self.0.model(region).mode == Mode::Shares { "share" } else { "hold" };
            let settings =
                json!({"captures": captures, "keep_captures": self.0.model(region).keep_captures});
            self.call::<Value>("PUT", &format!("regions/{region}"), settings).await.sure()?;
        }
        // Some regions start big enough for several cells and leaves.
        let records = self.0.fate.pick([0, 20, 100, 300]).unwrap_or_default();
        if records > 0 { self.import(REGIONS[0], records).await } else { Ok(()) }
    }

    /// A new token, unless faults kept it from arriving.
    pub async fn enrol(
        &self,
        name: &str,
        regions: &[&str],
        replace: bool,
    ) -> Result<Option<String>> {
        let body = json!({"devices": [{"name": name, "regions": regions, "replace": replace}]});
        let answer = self.call::<Tokens>("POST", "devices", body).await.or_none()?;
        Ok(answer.and_then(|mut answer| answer.tokens.pop()))
    }

    pub async fn assign(&self, name: &str, regions: &[&str]) -> Reply<Value> {
        self.call("PUT", &format!("devices/{name}"), json!({"regions": regions})).await
    }

    /// A bundle of the region, unless faults kept it from arriving.
    pub async fn bundle(&self, region: &str) -> Result<Option<Bundle>> {
        let reply = self.send("GET", &format!("regions/{region}/bundle"), Vec::new()).await;
        Ok(reply.or_none()?.map(Bundle::open).transpose()?)
    }

    /// Writes and reads until the run is over.
    pub async fn work(&self) -> Result<()> {
        let (world, fate) = (&self.0, &self.0.fate);
        while !world.is_over() {
            fate.wait_ms(0..1500).await;
            let region = world.any_region();
            let switches = world.model(region).mode == Mode::Switches;
            if switches && fate.strikes(Fault::ModeSwitched, 0.2) {
                let settings = json!({"captures": fate.pick(["share", "hold"])});
                self.call::<Value>("PUT", &format!("regions/{region}"), settings)
                    .await
                    .or_none()?;
            }
            match fate.among(0..20) {
                0..13 => self.change(region).await?,
                13 => self.import(region, fate.among(1..30)).await?,
                14..17 => _ = self.info(region).await?.or_none()?,
                17..19 => drop(self.everything(region).await?.or_none()?),
                _ if fate.wills(Fault::Retrained, 0.7) => {
                    let outcome =
                        self.call::<Value>("POST", "retrain", Value::Null).await.or_none()?;
                    if outcome.is_some_and(|outcome| outcome["outcome"] == "published") {
                        fate.count(Fault::Retrained);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// New ids, overwrites, deletes, revivals, and promotions and deletes of captures.
    fn choose_writes(&self, region: &str, count: u64, deletes: f64) -> Vec<(String, Option<Tag>)> {
        let (world, fate) = (&self.0, &self.0.fate);
        let model = world.model(region);
        let (captures, records): (Vec<_>, Vec<_>) =
            model.writable(None).into_iter().partition(|(id, _)| id.contains('/'));
        let mut writes = BTreeMap::new();
        for _ in 0..count {
            let tag = world.new_tag();
            // The newest captures are the ones whose tablets may not know yet that they arrived.
            let old = match fate.among(0..6) {
                0 => fate.pick(&captures),
                1 => captures.iter().max_by_key(|(_, tag)| tag),
                2 | 3 => fate.pick(&records),
                _ => None,
            };
            match old {
                Some((id, _)) => {
                    writes.insert(id.to_string(), (!fate.chance(deletes)).then_some(tag))
                }
                // A tablet may later use this key itself.
                None if fate.chance(0.1) => writes.insert(format!("t0/o{tag}"), Some(tag)),
                None => writes.insert(format!("r{tag}"), Some(tag)),
            };
        }
        writes.into_iter().collect()
    }

    async fn change(&self, region: &str) -> Result<()> {
        let writes = self.choose_writes(region, self.0.fate.among(1..6), 0.7);
        let (mut upsert, mut delete) = (Vec::new(), Vec::new());
        for (id, tag) in &writes {
            match *tag {
                Some(tag) => upsert.push(
                    json!({"id": id, "vector": self.0.vector(tag), "payload": Payload::of(tag)}),
                ),
                None => delete.push(id),
            }
        }
        self.write(region, "changes", json!({"upsert": upsert, "delete": delete}), &writes).await
    }

    async fn import(&self, region: &str, records: u64) -> Result<()> {
        // Staging takes time, in which old ids might stop being safe to write, so these are new.
        let tags: Vec<Tag> = (0..records).map(|_| self.0.new_tag()).collect();
        let mut parts = Vec::new();
        for tags in tags.chunks(self.0.fate.among(10..200) as usize) {
            let mut part = ImportPart::new();
            for &tag in tags {
                part.push(&format!("r{tag}"), &Payload::text(tag), &self.0.vector(tag));
            }
            let path = format!("regions/{region}/parts");
            let staged =
                self.send("POST", &path, part.finish()).await.parsed::<Staged>().or_none()?;
            let Some(staged) = staged else { return Ok(()) };
            parts.push(staged.part);
        }
        let writes: Vec<_> = tags.iter().map(|&tag| (format!("r{tag}"), Some(tag))).collect();
        self.write(region, "import", json!({"parts": parts, "overwrite": true}), &writes).await
    }

    async fn write(
        &self,
        region: &str,
        verb: &str,
        body: Value,
        writes: &[(String, Option<Tag>)],
    ) -> Result<()> {
        let batch = self.0.model(region).office_writes(writes);
        self.0.fate.note(format_args!("office writes to {region}: {writes:?}"));
        match self.call::<Written>("POST", &format!("regions/{region}/{verb}"), body).await {
            Reply::Done(Written { version }) => self.0.model(region).answered(batch, version),
            Reply::Unknown(_) => Ok(()),
            // Staged parts expire within seconds here.
            Reply::Refused(..) if verb == "import" => self.0.model(region).refused(batch),
            refusal => refusal.or_none().and_then(|_| self.0.model(region).refused(batch)),
        }
    }

    pub async fn info(&self, region: &str) -> Result<Reply<RegionInfo>> {
        let sent = self.0.model(region).sent();
        let reply = self.call::<RegionInfo>("GET", &format!("regions/{region}"), Value::Null).await;
        if let Reply::Done(info) = &reply {
            self.0.model(region).covers(sent, info.version)?;
        }
        Ok(reply)
    }

    /// What the cloud's search shows, with its version, unchecked against the model.
    pub async fn search(&self, region: &str) -> Result<Reply<(u64, BTreeMap<String, Tag>)>> {
        let query = self.0.query();
        let body = json!({"vector": query, "k": EVERYTHING});
        Ok(match self.call::<Found>("POST", &format!("regions/{region}/search"), body).await {
            Reply::Done(found) => {
                ensure!(found.complete, "the cloud's search of {region} is incomplete");
                Reply::Done((found.versions[region], self.0.tags_of(&query, &found.hits, region)?))
            }
            Reply::Refused(status, why) => Reply::Refused(status, why),
            Reply::Unknown(why) => Reply::Unknown(why),
        })
    }

    pub async fn everything(&self, region: &str) -> Result<Reply<(u64, BTreeMap<String, Tag>)>> {
        let sent = self.0.model(region).sent();
        let reply = self.search(region).await?;
        if let Reply::Done((version, tags)) = &reply {
            let mut model = self.0.model(region);
            model.covers(sent, *version)?;
            model.saw_all(None, *version, tags, &BTreeSet::new()).context("the cloud's search")?;
        }
        Ok(reply)
    }

    /// Reads one page of the feed into the model, and says whether it was the end.
    pub async fn follow(&self, region: &str, feed: &mut Feed) -> Result<bool> {
        let page = match self.page(region, feed.cursor.as_deref(), self.0.fate.among(1..40)).await {
            Reply::Refused(StatusCode::GONE, _) if self.0.forgetful => {
                *feed = Feed { cursor: None, has_gaps: true };
                None
            }
            reply => reply.or_none()?,
        };
        let Some(page) = page else { return Ok(false) };
        for capture in &page.captures {
            self.check_given(capture)?;
            self.0.model(region).fed(&capture.id, capture.payload.tag)?;
        }
        feed.cursor = Some(page.next);
        Ok(page.captures.is_empty())
    }

    /// Reads a whole feed anew, and checks that nothing is in it twice.
    pub async fn whole_feed(&self, region: &str) -> Result<BTreeSet<Tag>> {
        let (mut cursor, mut tags) = (None, BTreeSet::new());
        loop {
            let page = self.page(region, cursor.as_deref(), 1000).await.sure()?;
            if page.captures.is_empty() {
                return Ok(tags);
            }
            for capture in &page.captures {
                ensure!(tags.insert(capture.payload.tag), "the feed has {} twice", capture.id);
            }
            cursor = Some(page.next);
        }
    }

    async fn page(&self, region: &str, after: Option<&str>, limit: u64) -> Reply<Page> {
        let after = after.map(|cursor| format!("&after={}", escape(cursor))).unwrap_or_default();
        self.call("GET", &format!("regions/{region}/captures?limit={limit}{after}"), Value::Null)
            .await
    }

    pub async fn check_record(&self, region: &str, id: &str, tag: Tag) -> Result<()> {
        let path = format!("regions/{region}/records/{}", escape(id));
        let record: Given = self.call("GET", &path, Value::Null).await.sure()?;
        ensure!(
            (record.id.as_str(), record.payload.tag) == (id, tag),
            "{id} isn't stored as {tag}"
        );
        self.check_given(&record)
    }

    fn check_given(&self, record: &Given) -> Result<()> {
        ensure!(
            record.vector == self.0.vector(record.payload.tag),
            "{}'s vector has changed",
            record.id
        );
        Ok(())
    }

    /// Writes on in a store that went back, perhaps past the versions that it has lost. Returns the
    /// version that it went back to.
    pub async fn reuse_versions(&self, region: &str) -> Result<u64> {
        let path = format!("regions/{region}");
        let info: RegionInfo = self.call("GET", &path, Value::Null).await.sure()?;
        for _ in 0..self.0.fate.pick([0, 3, 30]).unwrap_or_default() {
            let body = json!({"delete": ["absent"]});
            self.call::<Written>("POST", &format!("{path}/changes"), body).await.sure()?;
        }
        Ok(info.version)
    }

    pub async fn verify(&self) -> Result<()> {
        let Verified { faults, .. } = self.call("GET", "verify", Value::Null).await.sure()?;
        ensure!(faults.is_empty(), "the store is unsound: {faults:?}");
        Ok(())
    }
}

fn escape(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}
