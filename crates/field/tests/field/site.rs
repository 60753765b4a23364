//! One node, its back office and some tablets. Each record is numbered: the number is its payload,
//! and seeds its vector.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::http::Request;
use bytes::Bytes;
use cellsync::{Capture, Engine, MAX_K, Options, Scope, Search, Status, SyncOptions, Tuning};
use cellsync_cloud::{FileStore, NoPeers, Node, NodeParts};
use cellsync_host::{Clock, Host, MemoryDisk};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use serde_json::{Value, json};
use tower::ServiceExt;

use crate::link::Link;

pub const ADMIN_KEY: &str = "the-admin-key-of-these-tests";
pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

pub fn vector(number: u64, dim: usize) -> Vec<f32> {
    let mut rng = ChaCha8Rng::seed_from_u64(number);
    (0..dim).map(|_| rng.sample::<f32, _>(StandardNormal) / 20.0).collect()
}

pub fn set(numbers: impl IntoIterator<Item = u64>) -> BTreeSet<u64> {
    numbers.into_iter().collect()
}

/// Changes what each node is made of.
type Adjust = Box<dyn Fn(&mut NodeParts) + Send + Sync>;

pub struct Site {
    pub dim: usize,
    pub store: Arc<InMemory>,
    node: Node,
    router: Arc<Mutex<Router>>,
    starts: u64,
    adjust: Adjust,
    /// One calendar for every node and tablet, so that backups and closed folders age.
    pub clock: Arc<dyn Clock>,
}

fn host(seed: u64) -> Host {
    Host::simulated(MemoryDisk::new(seed), seed)
}

async fn start_node(store: Arc<InMemory>, host: Host, adjust: &Adjust) -> Node {
    let mut parts = NodeParts {
        store,
        host,
        cache: "/cache".into(),
        url: "https://node".into(),
        admin_key: ADMIN_KEY.parse().unwrap(),
        peers: Arc::new(NoPeers),
        first_captures: cellsync_cloud::api::CaptureMode::Share,
        // Often enough for upkeep, and seldom enough to play months.
        tuning: cellsync_cloud::Tuning {
            heartbeat_interval: 60 * MINUTE,
            health_interval: 60 * MINUTE,
            publish_interval: 60 * MINUTE,
            ..Default::default()
        },
    };
    adjust(&mut parts);
    Node::start(parts).await.unwrap()
}

impl Site {
    /// A cloud whose region `r` has the records `r0` to `r49`, and shares or holds its captures.
    pub async fn new(captures: &str) -> Site {
        Site::with_dim(captures, 8).await
    }

    pub async fn with_dim(captures: &str, dim: usize) -> Site {
        Site::with_collection(captures, json!({"dim": dim})).await
    }

    pub async fn with_collection(captures: &str, settings: Value) -> Site {
        Site::begun_under(|right| right, captures, settings).await
    }

    /// Its first node's `calendar` is made from the right one.
    pub async fn begun_under(
        calendar: impl FnOnce(Arc<dyn Clock>) -> Arc<dyn Clock>,
        captures: &str,
        settings: Value,
    ) -> Site {
        Site::begin(calendar, captures, settings, Box::new(|_| {})).await
    }

    /// The same as [`Site::new`], but its nodes' parts are changed.
    pub async fn adjusted(
        captures: &str,
        adjust: impl Fn(&mut NodeParts) + Send + Sync + 'static,
    ) -> Site {
        Site::begin(|right| right, captures, json!({"dim": 8}), Box::new(adjust)).await
    }

    async fn begin(
        calendar: impl FnOnce(Arc<dyn Clock>) -> Arc<dyn Clock>,
        captures: &str,
        settings: Value,
        adjust: Adjust,
    ) -> Site {
        let dim = settings["dim"].as_u64().unwrap() as usize;
        let store = Arc::new(InMemory::new());
        let host = host(0);
        let clock = host.clock.clone();
        let node =
            start_node(store.clone(), Host { clock: calendar(clock.clone()), ..host }, &adjust)
                .await;
        let router = Arc::new(Mutex::new(node.router()));
        let site = Site { dim, store, router, node, starts: 0, adjust, clock };
        site.call("PUT", "collection", settings).await;
        site.call("PUT", "regions/r", json!({"captures": captures})).await;
        site.insert("r", 0..50).await;
        site
    }

    /// Replaces the node by one on another store.
    pub async fn go_back_to(&mut self, backup: InMemory) {
        self.store = Arc::new(backup);
        self.restart_node().await;
    }

    /// Replaces the node by one with an empty cache, on the same store and calendar.
    pub async fn restart_node(&mut self) {
        self.restart_node_under(self.clock.clone()).await;
    }

    /// The same with another calendar.
    pub async fn restart_node_under(&mut self, clock: Arc<dyn Clock>) {
        self.node.kill();
        self.starts += 1;
        let host = Host { clock, ..host(self.starts) };
        self.node = start_node(self.store.clone(), host, &self.adjust).await;
        *self.router.lock() = self.node.router();
    }

    /// Gives the node a store of files, until it is replaced.
    pub fn keep_files_in(&self, store: Arc<InMemory>, lists_in_order: bool) {
        self.serve_files(FileStore::new(store, lists_in_order, &Default::default()));
    }

    pub fn serve_files(&self, files: FileStore) {
        *self.router.lock() = self.node.router_with(Some(files));
    }

    /// The routes that tablets reach.
    pub fn router(&self) -> Router {
        self.router.lock().clone()
    }

    /// A new link to those.
    pub fn link(&self) -> Arc<Link> {
        Link::new(self.router.clone(), self.clock.clone())
    }

    /// Restores the store that it went back to, with all that `lost` can carry over.
    pub async fn restore_after(&self, lost: Arc<InMemory>) {
        self.node.restore_after(lost, Default::default()).await.unwrap();
    }

    /// Lets the node publish, retrain and collect for a while. It does none of that otherwise.
    pub async fn keep_up_for(&self, time: Duration) {
        tokio::time::timeout(time, self.node.background()).await.unwrap_err();
    }

    pub async fn fetch(&self, method: &str, path: &str, body: Value) -> Bytes {
        let request = Request::builder()
            .method(method)
            .uri(format!("/v1/{path}"))
            .header("authorization", format!("Bearer {ADMIN_KEY}"))
            .header("content-type", "application/json")
            .body(axum::body::Body::from(body.to_string()));
        let Ok(reply) = self.node.router().oneshot(request.unwrap()).await;
        let (status, body) =
            (reply.status(), axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap());
        assert!(status.is_success(), "{method} {path}: {status} {body:?}");
        body
    }

    pub async fn call(&self, method: &str, path: &str, body: Value) -> Value {
        serde_json::from_slice(&self.fetch(method, path, body).await).unwrap_or_default()
    }

    async fn change(&self, region: &str, changes: Value) -> u64 {
        self.call("POST", &format!("regions/{region}/changes"), changes).await["version"]
            .as_u64()
            .unwrap()
    }

    pub async fn upsert(
        &self,
        region: &str,
        records: impl IntoIterator<Item = (String, u64)>,
    ) -> u64 {
        let record =
            |(id, n): (String, u64)| json!({"id": id, "vector": vector(n, self.dim), "payload": n});
        self.change(region, json!({"upsert": records.into_iter().map(record).collect::<Vec<_>>()}))
            .await
    }

    pub async fn insert(&self, region: &str, numbers: impl IntoIterator<Item = u64>) -> u64 {
        self.upsert(region, numbers.into_iter().map(|n| (format!("r{n}"), n))).await
    }

    /// Inserts records of about 4 KB in one write. Their payloads aren't numbers.
    pub async fn insert_large(&self, numbers: impl Iterator<Item = u64>) -> u64 {
        let payload = "x".repeat(4000);
        let record =
            |n| json!({"id": format!("r{n}"), "vector": vector(n, self.dim), "payload": payload});
        self.change("r", json!({"upsert": Vec::from_iter(numbers.map(record))})).await
    }

    pub async fn delete(&self, ids: &[&str]) -> u64 {
        self.change("r", json!({"delete": ids})).await
    }

    /// The numbers in a region's feed of captures, which must have arrived bit for bit.
    pub async fn feed(&self, region: &str) -> Vec<u64> {
        let (mut numbers, mut after) = (Vec::new(), String::new());
        loop {
            let page = self
                .fetch("GET", &format!("regions/{region}/captures?limit=1000{after}"), Value::Null)
                .await;
            let page: Value = serde_json::from_slice(&page).unwrap();
            let captures = page["captures"].as_array().unwrap();
            if captures.is_empty() {
                return numbers;
            }
            for capture in captures {
                let number = capture["payload"].as_u64().unwrap();
                let values: Vec<f32> = serde_json::from_value(capture["vector"].clone()).unwrap();
                assert_eq!(values, vector(number, self.dim));
                numbers.push(number);
            }
            after = format!("&after={}", page["next"].as_str().unwrap());
        }
    }

    pub async fn token(&self, name: &str, regions: &[&str]) -> String {
        let device = json!({"name": name, "regions": regions, "replace": true});
        self.call("POST", "devices", json!({"devices": [device]})).await["tokens"][0]
            .as_str()
            .unwrap()
            .into()
    }

    /// The same as [`Site::tablet`] with other regions, which must exist.
    pub async fn tablet_of(&self, regions: &[&str]) -> Tablet {
        let (tablet, token) = (self.tablet().await, self.token("t", regions).await);
        let options = Options { token: Some(token), ..tablet.options };
        Tablet::on(MemoryDisk::new(1), tablet.link, options)
    }

    /// The tablet `t` of region `r`, which has never synced.
    pub async fn tablet(&self) -> Tablet {
        let tuning = Tuning {
            tail_records: 4,
            max_tail_records: 8,
            segment_bytes: 128 * self.dim as u64,
            reserve_bytes: 8 << 10,
            ..Tuning::default()
        };
        let options =
            Options { tuning, ..Options::synced("https://a", self.token("t", &["r"]).await) };
        Tablet::on(MemoryDisk::new(1), self.link(), options)
    }
}

pub struct Tablet {
    pub disk: Arc<MemoryDisk>,
    pub link: Arc<Link>,
    pub options: Options,
    pub engine: Engine,
}

impl Tablet {
    pub fn on(disk: Arc<MemoryDisk>, link: Arc<Link>, options: Options) -> Tablet {
        // Each open needs randomness of its own, as on a real machine.
        let seed = 1000 + link.opens.fetch_add(1, Relaxed);
        let engine = Engine::open(
            Host { clock: link.clock.clone(), ..Host::simulated(disk.clone(), seed) },
            link.clone(),
            Path::new("/tablet"),
            &options,
        );
        Tablet { engine: engine.unwrap(), disk, link, options }
    }

    /// Kills the process, and starts another after `meanwhile`.
    pub fn restart(self, meanwhile: impl FnOnce(&MemoryDisk, &mut Options)) -> Tablet {
        let Tablet { disk, link, mut options, engine } = self;
        disk.restart();
        drop(engine);
        meanwhile(&disk, &mut options);
        Tablet::on(disk, link, options)
    }

    /// Another tablet with a copy of this one's disk.
    pub fn copy(&self, seed: u64) -> Tablet {
        Tablet::on(self.disk.copy(seed), self.link.clone(), self.options.clone())
    }

    pub fn try_add(&self, key: &str, number: u64) -> cellsync::Result<Vec<String>> {
        let vector = vector(number, self.engine.collection().dim);
        self.engine.add(&[Capture::new(&vector).key(key).payload(&number.to_string())])
    }

    /// Adds captures one by one, with their numbers as keys.
    pub fn add(&self, numbers: impl IntoIterator<Item = u64>) {
        numbers
            .into_iter()
            .for_each(|number| drop(self.try_add(&number.to_string(), number).unwrap()));
    }

    pub async fn try_sync(&self, timeout: Duration) -> cellsync::Result<Status> {
        self.engine.sync(SyncOptions::within(timeout)).await
    }

    pub async fn sync(&self) -> Status {
        let status = self.try_sync(60 * MINUTE).await.unwrap();
        assert!(status.complete && status.pending == 0, "{status:?}");
        status
    }

    /// Starts its upload and download loops.
    pub fn run_in_background(&self) {
        let engine = self.engine.clone();
        tokio::spawn(
            async move { tokio::join!(engine.upload_forever(), engine.download_forever()) },
        );
    }

    pub fn finish_upkeep(&self) {
        assert!((0..100_000).any(|_| !self.engine.maintain().unwrap()), "upkeep never ends");
    }

    /// The numbers of all that a search finds, which must be what the status counts.
    pub fn found(&self) -> BTreeSet<u64> {
        let found = self.found_in(Scope::All);
        assert_eq!(found.len() as u64, self.engine.status().count);
        found
    }

    pub fn found_in(&self, scope: Scope<'_>) -> BTreeSet<u64> {
        let query = vector(0, self.engine.collection().dim);
        let hits = self.engine.search(Search::new(&query, MAX_K).scope(scope)).unwrap().hits;
        let numbers = set(hits.iter().map(|hit| hit.payload.as_ref().unwrap().parse().unwrap()));
        assert_eq!(numbers.len(), hits.len(), "a record is a hit twice");
        numbers
    }

    pub fn log_bytes(&self) -> u64 {
        let files = self.disk.files();
        files
            .iter()
            .filter(|(path, _)| path.extension() == Some("log".as_ref()))
            .map(|(_, size)| size)
            .sum()
    }
}
