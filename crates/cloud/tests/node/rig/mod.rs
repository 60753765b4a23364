//! A cluster in memory, and ways to talk to it.

mod calendar;
mod store;
mod tablet;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{HeaderValue, Request, Response, request};
use bytes::Bytes;
pub use calendar::Calendar;
use cellsync_cloud::{FileStore, Node, NodeParts, Peers, Tuning};
use cellsync_host::{Disk, Host, MemoryDisk};
use cellsync_protocol::{Deferred, open};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use serde_json::{Value, json};
pub use store::{Dates, Link, Mishap, Tail};
pub use tablet::{Confirmation, Tablet, add, add_with, delete, vector};
use tokio::sync::watch;
use tokio::time::Instant;
use tower::ServiceExt;

/// What answers there has a certificate that the nodes refuse.
pub const UNTRUSTED_URL: &str = "https://untrusted";
const PEER_KEY: &str = "cellsync-peer-key";
pub const KEY: &str = "the admin key";
pub const DIM: usize = 4;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub async fn wait(count: u64) {
    tokio::time::sleep(seconds(count)).await;
}

/// Nodes on one store.
pub struct Cluster {
    pub objects: Arc<InMemory>,
    files: Arc<InMemory>,
    tuning: Tuning,
    network: Arc<Network>,
    /// Seeds the next node.
    started: Mutex<u64>,
    /// What its machines' calendars count from.
    began: Instant,
    dates: Option<Arc<Dates>>,
    /// Whether all its nodes start on one machine that stays on. Otherwise each has just booted.
    pub stays_booted: bool,
}

/// The nodes, and the key that each was last shown by another.
#[derive(Default)]
struct Network(Mutex<BTreeMap<String, Member>>, Mutex<BTreeMap<String, HeaderValue>>);

/// A running node.
#[derive(Clone)]
pub struct Member {
    pub url: String,
    pub node: Node,
    pub link: Arc<Link>,
    pub calendar: Arc<Calendar>,
    /// Requests from other nodes wait while it is true.
    pub deaf: watch::Sender<bool>,
    /// The same, but pings are answered.
    pub takes_only_pings: watch::Sender<bool>,
    /// How long requests from other nodes take to arrive.
    pub peer_delay: watch::Sender<Duration>,
    /// The pauses between the pieces of its answers to other nodes, other than to pings.
    pub answer_pauses: watch::Sender<Vec<Duration>>,
    disk: Arc<MemoryDisk>,
    pub router: Router,
    key: String,
}

#[async_trait::async_trait]
impl Peers for Network {
    async fn send(&self, url: &str, request: Request<Bytes>) -> std::io::Result<Response<Bytes>> {
        self.1.lock().extend(request.headers().get(PEER_KEY).map(|key| (url.into(), key.clone())));
        if url == UNTRUSTED_URL {
            return Err(std::io::ErrorKind::InvalidData.into());
        }
        let member =
            self.0.lock().get(url).cloned().ok_or(std::io::ErrorKind::ConnectionRefused)?;
        let progress = request.extensions().get::<cellsync_cloud::Progress>().cloned();
        let pauses = member.answer_pauses.borrow().clone();
        // A request that was sent arrives, even if its sender has given up.
        let arrive = async move {
            _ = member.deaf.subscribe().wait_for(|deaf| !deaf).await;
            let delay = *member.peer_delay.borrow();
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let is_ping = request.uri().path().ends_with("/ping");
            _ = member.takes_only_pings.subscribe().wait_for(|only| is_ping || !only).await;
            member.send(request.map(Body::from)).await
        };
        let answer = tokio::spawn(arrive).await?;
        for (progress, pause) in progress.iter().cycle().zip(pauses) {
            progress.note();
            tokio::time::sleep(pause).await;
        }
        Ok(answer)
    }
}

impl Cluster {
    pub fn new(tuning: Tuning) -> Cluster {
        let (objects, network, started) = Default::default();
        Cluster {
            objects,
            files: Arc::default(),
            tuning,
            network,
            started,
            began: Instant::now(),
            dates: None,
            stays_booted: false,
        }
    }

    /// Has the store date its objects by a clock of its own, as a bucket does.
    pub fn give_store_a_clock(&mut self) -> Arc<Dates> {
        self.tuning.store_has_own_clock = true;
        let (calendar, written_ms) = (Calendar::new(self.began, 0), Mutex::default());
        self.dates.insert(Arc::new(Dates { calendar, written_ms })).clone()
    }

    /// A sound way to the store.
    pub fn link(&self) -> Link {
        Link { objects: self.objects.clone(), dates: self.dates.clone(), ..Link::default() }
    }

    /// One node with the default tuning.
    pub async fn lone() -> Member {
        Cluster::new(Tuning::default()).start().await
    }

    /// A cluster on a copy that `cellsync backup` makes of this one's store.
    pub async fn backup_by_command(&self, node: &Member) -> Cluster {
        let copy = Cluster { objects: Arc::default(), ..self.backup() };
        node.node.back_up(copy.objects.clone()).await.unwrap();
        copy
    }

    /// A cluster on a snapshot of this one's store.
    pub fn backup(&self) -> Cluster {
        let started = Mutex::new(*self.started.lock() + 100);
        Cluster {
            objects: Arc::new(self.objects.fork()),
            started,
            began: self.began,
            ..Cluster::new(self.tuning.clone())
        }
    }

    /// Replaces this cluster's store with `other`'s, under any nodes that run.
    pub async fn put_back(&self, other: &Cluster) {
        for name in self.stored("").await.into_keys() {
            self.objects.delete(&name.into()).await.unwrap();
        }
        for (name, bytes) in other.stored("").await {
            self.objects.put(&name.into(), bytes.into()).await.unwrap();
        }
    }

    /// Starts a node that knows the others, and does its upkeep.
    pub async fn start(&self) -> Member {
        self.start_misdated(0).await
    }

    /// The same, with a calendar that is this many days ahead.
    pub async fn start_misdated(&self, error_days: i64) -> Member {
        self.start_with_upkeep(error_days * calendar::DAY_MS).await
    }

    pub async fn start_ahead(&self, error: Duration) -> Member {
        self.start_with_upkeep(error.as_millis() as i64).await
    }

    async fn start_with_upkeep(&self, error_ms: i64) -> Member {
        let member = self.start_with(self.link(), error_ms).await.unwrap();
        tokio::spawn(member.node.background());
        wait(1).await;
        member
    }

    /// Starts a node with no upkeep. It soon counts as dead, and serves every request itself.
    pub async fn start_idle(&self) -> Member {
        let link = self.link();
        self.start_on(link).await.unwrap()
    }

    pub async fn start_on(&self, link: Link) -> cellsync_cloud::Result<Member> {
        self.start_with(link, 0).await
    }

    /// Starts a node with no upkeep, on the cache that `stopped` has left.
    pub async fn start_on_cache_of(&self, stopped: &Member) -> Member {
        self.start_on_disk(self.link(), 0, Some(stopped.disk.copy(0))).await.unwrap()
    }

    async fn start_with(&self, link: Link, error_ms: i64) -> cellsync_cloud::Result<Member> {
        self.start_on_disk(link, error_ms, None).await
    }

    async fn start_on_disk(
        &self,
        link: Link,
        error_ms: i64,
        disk: Option<Arc<MemoryDisk>>,
    ) -> cellsync_cloud::Result<Member> {
        *self.started.lock() += 1;
        let (seed, link) = (*self.started.lock(), Arc::new(link));
        let mut calendar = Calendar::new(self.began, error_ms);
        calendar.boot = if self.stays_booted { 0 } else { seed };
        let calendar = Arc::new(calendar);
        let url = format!("http://node-{seed}");
        let disk = disk.unwrap_or_else(|| MemoryDisk::new(seed));
        let parts = NodeParts {
            store: link.clone(),
            host: Host { clock: calendar.clone(), ..Host::simulated(disk.clone(), seed) },
            cache: "/cache".into(),
            url: url.clone(),
            admin_key: KEY.parse().unwrap(),
            peers: self.network.clone(),
            first_captures: cellsync_cloud::api::CaptureMode::Share,
            tuning: self.tuning.clone(),
        };
        let node = Node::start(parts).await?;
        let files = FileStore::new(self.files.clone(), true, &self.tuning);
        let (router, deaf) = (node.router_with(Some(files)), watch::Sender::new(false));
        let member = Member {
            url: url.clone(),
            node,
            link,
            calendar,
            deaf,
            takes_only_pings: watch::Sender::new(false),
            peer_delay: watch::Sender::default(),
            answer_pauses: watch::Sender::default(),
            disk,
            router,
            key: KEY.into(),
        };
        self.network.0.lock().insert(url, member.clone());
        Ok(member)
    }

    pub fn kill(&self, member: &Member) {
        member.node.kill();
        self.set_reachable(member, false);
    }

    /// Whether the other nodes' requests reach `member`, or are refused.
    pub fn set_reachable(&self, member: &Member, is_reachable: bool) {
        let mut members = self.network.0.lock();
        match is_reachable {
            true => members.insert(member.url.clone(), member.clone()),
            false => members.remove(&member.url),
        };
    }

    /// The stored objects under `folder`, by name.
    pub async fn stored(&self, folder: &str) -> BTreeMap<String, Bytes> {
        let listed: Vec<_> = self.objects.list(Some(&folder.into())).try_collect().await.unwrap();
        let mut stored = BTreeMap::new();
        for object in listed {
            let bytes = self.objects.get(&object.location).await.unwrap().bytes().await.unwrap();
            stored.insert(object.location.to_string(), bytes);
        }
        stored
    }

    /// Whether any stored object has `text` in it.
    pub async fn has_stored(&self, text: &str) -> bool {
        let has = |bytes: &Bytes| bytes.windows(text.len()).any(|part| part == text.as_bytes());
        self.stored("").await.values().any(has)
    }
}

impl Member {
    /// The same node, asked with another key.
    pub fn with_key(&self, key: &str) -> Member {
        Member { key: key.into(), ..self.clone() }
    }

    /// Starts a request such as `GET /v1/status`, with the key.
    pub fn request(&self, line: &str) -> request::Builder {
        let (method, path) = line.split_once(' ').unwrap();
        let key = format!("Bearer {}", self.key);
        Request::builder().method(method).uri(path).header("authorization", key)
    }

    pub async fn send(&self, request: Request<Body>) -> Response<Bytes> {
        let (parts, body) = self.router.clone().oneshot(request).await.unwrap().into_parts();
        Response::from_parts(parts, to_bytes(body, usize::MAX).await.unwrap())
    }

    /// The answer as a client sees it, which has unwrapped a deferred one.
    pub async fn send_bytes(&self, line: &str, body: impl Into<Body>) -> Response<Bytes> {
        undeferred(self.send(self.request(line).body(body.into()).unwrap()).await)
    }

    /// The status and body of the answer.
    pub async fn ask(&self, line: &str, body: Value) -> (u16, Value) {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let answer = self.send_bytes(line, body).await;
        (answer.status().as_u16(), serde_json::from_slice(answer.body()).unwrap())
    }

    /// The body of an answer that must be a success.
    pub async fn ok(&self, line: &str, body: Value) -> Value {
        let (status, answer) = self.ask(line, body).await;
        assert_eq!(status, 200, "{line}: {answer}");
        answer
    }

    pub async fn get(&self, path: &str) -> Value {
        self.ok(&format!("GET {path}"), Value::Null).await
    }

    /// Upserts `ids`, and returns the version.
    pub async fn upsert(&self, region: &str, ids: &[&str]) -> u64 {
        let written = self.ok(&format!("POST /v1/regions/{region}/changes"), upserts(ids)).await;
        written["version"].as_u64().unwrap()
    }

    pub async fn hold(&self, region: &str) {
        self.ok(&format!("PUT /v1/regions/{region}"), json!({"captures": "hold"})).await;
    }

    /// A region's version and count.
    pub async fn region(&self, region: &str) -> (u64, u64) {
        let info = self.get(&format!("/v1/regions/{region}")).await;
        (info["version"].as_u64().unwrap(), info["count"].as_u64().unwrap())
    }

    /// The ids in a region's feed.
    pub async fn captured(&self, region: &str) -> Vec<String> {
        let page = self.get(&format!("/v1/regions/{region}/captures?limit=10000")).await;
        ids(&page["captures"])
    }

    /// Promotes the newest capture of each of `ids` in the region `north`, if that is live.
    pub async fn promote_newest(&self, ids: impl serde::Serialize) -> Value {
        let end = self.get("/v1/regions/north/captures?skip=1000000").await["next"].take();
        self.ok("POST /v1/regions/north/promote", json!({"ids": ids, "cursor": end})).await
    }

    /// Promotes `ids` after each capture in the feed of `north`, and returns those that this has shared.
    /// That also reaches a live capture which an older one of its id follows.
    pub async fn promote_at_every_cursor(&self, ids: impl serde::Serialize) -> Vec<Value> {
        let (mut after, mut promoted) = (String::new(), Vec::new());
        loop {
            let page = self.get(&format!("/v1/regions/north/captures?limit=1&after={after}")).await;
            if page["captures"] == json!([]) {
                return promoted;
            }
            after = page["next"].as_str().unwrap().into();
            let promotion = json!({"ids": ids, "cursor": after});
            let mut answer = self.ok("POST /v1/regions/north/promote", promotion).await;
            promoted.append(answer["promoted"].as_array_mut().unwrap());
        }
    }

    /// The folders of the node's search replicas.
    pub fn search_replicas(&self) -> Vec<String> {
        self.disk.list("/cache/regions/search".as_ref()).unwrap()
    }

    /// The value of a metric, with its labels if it has any.
    pub async fn metric(&self, name: &str) -> f64 {
        let page = self.send_bytes("GET /metrics", ()).await.into_body();
        let mut lines = str::from_utf8(&page).unwrap().lines();
        lines.find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.0)
    }
}

fn undeferred(answer: Response<Bytes>) -> Response<Bytes> {
    if !answer.headers().contains_key(Deferred::HEADER) {
        return answer;
    }
    let zeros = answer.body().iter().take_while(|&&byte| byte == 0).count();
    let Deferred { status, headers, body } = open(&answer.body()[zeros..]).unwrap();
    let answer = Response::builder().status(status);
    let answer = headers.into_iter().fold(answer, |all, (name, value)| all.header(name, value));
    answer.body(body.into()).unwrap()
}

pub fn upserts(ids: &[&str]) -> Value {
    let record = |id: &&str| json!({"id": id, "vector": vector(id), "payload": {"of": id}});
    json!({"upsert": ids.iter().map(record).collect::<Vec<_>>()})
}

/// The ids in a list of records or hits.
pub fn ids(list: &Value) -> Vec<String> {
    list.as_array().unwrap().iter().map(|item| item["id"].as_str().unwrap().into()).collect()
}
