//! Puts, uploads, shares, deletes and reads of one name, which race on any nodes. They have a region
//! and a token of their own.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use bytes::Bytes;
use cellsync::FileName;
use cellsync_cloud::api::SharedFiles;
use cellsync_protocol::files::{DROPPED_HEADER, PieceHead, piece_path, upload_path};
use futures::TryStreamExt;
use futures::future::try_join_all;
use http::{Request, Response, StatusCode};
use object_store::memory::InMemory;
use object_store::{ObjectMeta, ObjectStore};
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::timeout;

use super::order::{Call, File, Timed, has_an_order};
use crate::admin::Admin;
use crate::cluster::Cluster;
use crate::env::store::Aged;
use crate::world::{ADMIN_KEY, World};

const REGION: &str = "raced";
const NAMES: usize = 24;
const RACERS: usize = 4;
const CALLS_EACH: usize = 3;
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Racers {
    world: Arc<World>,
    objects: Arc<InMemory>,
    token: String,
    files: Vec<Raced>,
    /// Each of these is a call on every name.
    deletes_by_age: Mutex<Vec<Timed>>,
    aged: Aged,
}

struct Raced {
    bytes: Bytes,
    name: FileName,
    start: File,
    /// When its objects were made to seem old.
    aged: Mutex<Option<Duration>>,
    calls: Mutex<Vec<Timed>>,
}

impl Racers {
    /// Stores the files, while there are no faults.
    pub async fn new(admin: &Admin, cluster: &Cluster) -> Result<Racers> {
        let (world, objects) = (admin.0.clone(), cluster.files.clone());
        let token = admin.enrol("racer", &[REGION], false).await?.context("enrolling")?;
        let (aged, deletes_by_age) = (cluster.aged_files.clone(), Mutex::default());
        let mut racers = Racers { world, objects, token, files: Vec::new(), deletes_by_age, aged };
        for number in 0..NAMES {
            let (bytes, is_shared) = (Bytes::from(format!("photo {number}")), number % 3 == 0);
            let (name, start) = (FileName::of(&bytes), File::Live { is_shared, is_old: true });
            let file =
                Raced { bytes, name, start, aged: Mutex::default(), calls: Mutex::default() };
            let upload = Call::Upload { hold: true, is_dropped: None };
            let first = if is_shared { Call::Put } else { upload };
            racers.send(&file, first).await?.context("a healthy cloud has refused a file")?;
            racers.files.push(file);
        }
        Ok(racers)
    }

    /// Races on one name after another, until the faults end.
    pub async fn race(&mut self) -> Result<()> {
        let (this, sim) = (&*self, &self.world.sim);
        for file in this.files.iter().take_while(|_| !this.world.have_faults_ended()) {
            let own = this.stored().await?.into_iter();
            let own =
                own.filter(|object| object.location.as_ref().contains(&file.name.to_string()));
            this.aged.0.lock().extend(own.map(|object| object.e_tag));
            *file.aged.lock() = Some(sim.elapsed());
            let racer = async || {
                for _ in 0..CALLS_EACH {
                    sim.sleep_ms(0..150).await;
                    this.call(file, this.any_call()).await?;
                }
                anyhow::Ok(())
            };
            try_join_all((0..RACERS).map(|_| racer())).await?;
            this.read_both_ways(file).await?;
            sim.sleep_ms(0..1000).await;
        }
        Ok(())
    }

    /// Once every late write has landed: each name's calls have an order, and deletes leave no copy.
    pub async fn check(&self) -> Result<()> {
        for file in &self.files {
            ensure!(self.read_both_ways(file).await?, "a healthy cloud has failed a read");
            let mut calls = file.calls.lock().clone();
            // A file expires once at most, so the first of each kind stands for all.
            let deletes = self.deletes_by_age.lock().clone();
            let aged = *file.aged.lock();
            for keep_shared in [false, true] {
                let such = deletes.iter().filter(|delete| {
                    matches!(delete.call, Call::DeleteOld { keep_shared: own } if own == keep_shared)
                        && aged.is_some_and(|aged| delete.answered.is_none_or(|at| at >= aged))
                });
                let first = such.min_by_key(|delete| delete.began);
                calls.extend(first.map(|&delete| Timed { answered: None, ..delete }));
            }
            let (name, start) = (file.name, file.start);
            ensure!(
                has_an_order(start, &calls),
                "no order of {name} fits {start:?} and {calls:#?}"
            );
        }
        let deletes = self.files.iter().map(|file| (file, Call::Delete { keep_shared: false }));
        for (file, call) in deletes.chain([(&self.files[0], Call::DeleteOld { keep_shared: true })])
        {
            self.send(file, call).await?.context("a healthy cloud has failed a delete")?;
        }
        let mut left = self.stored().await?;
        left.retain(|object| !object.location.as_ref().starts_with("marks/"));
        ensure!(left.is_empty(), "deleted files have left {left:?}");
        Ok(())
    }

    async fn stored(&self) -> Result<Vec<ObjectMeta>> {
        let mut objects: Vec<_> = self.objects.list(None).try_collect().await?;
        objects.retain(|object| object.location.as_ref().contains(&format!("/{REGION}/")));
        Ok(objects)
    }

    fn any_call(&self) -> Call {
        let sim = &self.world.sim;
        match sim.range(0..12) {
            0 => Call::Put,
            1 | 2 => Call::Upload { hold: sim.chance(0.7), is_dropped: None },
            3 | 4 => Call::Share { is_shared: None },
            5 => Call::Delete { keep_shared: sim.chance(0.3) },
            6 | 7 => Call::DeleteOld { keep_shared: sim.chance(0.3) },
            8 | 9 => Call::OfficeRead { is_found: false },
            _ => Call::TabletRead { is_found: false },
        }
    }

    async fn read_both_ways(&self, file: &Raced) -> Result<bool> {
        let office = self.call(file, Call::OfficeRead { is_found: false }).await?;
        Ok(self.call(file, Call::TabletRead { is_found: false }).await? && office)
    }

    /// Records a call, and says whether it was answered.
    async fn call(&self, file: &Raced, asked: Call) -> Result<bool> {
        let (sim, began) = (&self.world.sim, self.world.sim.elapsed());
        let told = self.send(file, asked).await?;
        sim.trace(format_args!("{}: {asked:?} gives {told:?}", file.name));
        let timed =
            Timed { call: told.unwrap_or(asked), began, answered: told.map(|_| sim.elapsed()) };
        match asked {
            Call::OfficeRead { .. } | Call::TabletRead { .. } if told.is_none() => {}
            Call::DeleteOld { .. } => self.deletes_by_age.lock().push(timed),
            _ => file.calls.lock().push(timed),
        }
        Ok(told.is_some())
    }

    /// Sends one copy of a request to any node, and returns the call with its answer, if it has one.
    async fn send(&self, Raced { bytes, name, .. }: &Raced, call: Call) -> Result<Option<Call>> {
        let office = |method, end: &str, body: Body| {
            (method, format!("/v1/regions/{REGION}/files{end}"), ADMIN_KEY, body)
        };
        let post = |end, body: serde_json::Value| office("POST", end, body.to_string().into());
        let (method, path, key, body) = match call {
            Call::Put => office("POST", "", bytes.clone().into()),
            Call::Upload { hold, .. } => {
                ("POST", upload_path(REGION, *name, hold), &*self.token, bytes.clone().into())
            }
            Call::Share { .. } => post("/share", json!({"names": [name]})),
            Call::Delete { keep_shared } => {
                post("/delete", json!({"names": [name], "keep_shared": keep_shared}))
            }
            Call::DeleteOld { keep_shared } => post(
                "/delete",
                json!({"older_than_s": 3600, "keep_shared": keep_shared, "paged": true}),
            ),
            Call::OfficeRead { .. } => office("GET", &format!("/{name}"), Body::empty()),
            Call::TabletRead { .. } => {
                ("GET", piece_path(REGION, *name, 0, 99), &*self.token, Body::empty())
            }
        };
        let request = Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {key}")).body(body)?;
        let url = self.world.sim.pick(&self.world.urls).expect("there is a node");
        match timeout(PATIENCE, self.world.network.exchange(url, request)).await {
            Ok(Ok(reply)) => answered(call, &reply),
            Ok(Err(_)) | Err(_) => Ok(None),
        }
    }
}

fn answered(call: Call, reply: &Response<Bytes>) -> Result<Option<Call>> {
    let (status, body) = (reply.status(), reply.body());
    if status == StatusCode::NOT_FOUND && matches!(call, Call::OfficeRead { .. }) {
        return Ok(Some(Call::OfficeRead { is_found: false }));
    }
    if !status.is_success() {
        let is_refusal = status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS;
        ensure!(!is_refusal, "{call:?} was refused with {status}: {body:?}");
        return Ok(None);
    }
    Ok(Some(match call {
        Call::Upload { hold, .. } => {
            Call::Upload { hold, is_dropped: Some(reply.headers().contains_key(DROPPED_HEADER)) }
        }
        Call::Share { .. } => {
            let answer: SharedFiles = serde_json::from_slice(body)?;
            Call::Share { is_shared: Some(answer.missing.is_empty()) }
        }
        Call::OfficeRead { .. } => Call::OfficeRead { is_found: true },
        Call::TabletRead { .. } => Call::TabletRead { is_found: body.len() > PieceHead::BYTES },
        Call::Put | Call::Delete { .. } | Call::DeleteOld { .. } => call,
    }))
}
