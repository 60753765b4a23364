//! A node is filled with each kind of work in turn, and what is urgent must stay prompt beside it.
//!
//! Computing takes no time on the virtual clock. So the store is slow for the work's own objects, which
//! makes it keep every turn that it can get, with more of it waiting.

mod bucket;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use bucket::Calls::{Reads, Writes};
use bucket::{Bucket, Throttle};
use bytes::Bytes;
use cellsync::Options;
use cellsync_cloud::{FileStore, ImportPart, Tuning};
use cellsync_host::MemoryDisk;
use futures::future::join_all;
use object_store::memory::InMemory;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};
use tower::ServiceExt;

use crate::site::{ADMIN_KEY, DAY, MINUTE, SECOND, Site, Tablet, vector};

/// How often the urgent work is tried, ten seconds apart.
const ROUNDS: u64 = 10;

/// A node with the quiet region `r`, and busy ones.
struct Crowded {
    site: Site,
    throttle: Arc<Throttle>,
    busy: Vec<String>,
}

impl Crowded {
    /// Each of so many busy `regions` holds its captures, and has published 50 records.
    async fn new(regions: usize) -> Crowded {
        Crowded::tuned(regions, |_| {}).await
    }

    async fn tuned(regions: usize, tune: fn(&mut Tuning)) -> Crowded {
        let throttle = Arc::<Throttle>::default();
        let shared = throttle.clone();
        let site = Site::adjusted("hold", move |parts| {
            parts.store = Arc::new(Bucket(parts.store.clone(), shared.clone()));
            tune(&mut parts.tuning);
        });
        let busy = Vec::from_iter((0..regions).map(|number| format!("busy{number}")));
        let node = Crowded { site: site.await, throttle, busy };
        for region in &node.busy {
            node.site.call("PUT", &format!("regions/{region}"), json!({"captures": "hold"})).await;
            node.site.insert(region, 0..50).await;
        }
        node.publish_all().await;
        let spare = (0..ROUNDS).map(|round| json!({"name": format!("v{round}"), "regions": ["r"]}));
        node.site.call("POST", "devices", json!({"devices": Vec::from_iter(spare)})).await;
        node
    }

    async fn publish_all(&self) {
        for region in self.busy.iter().map(String::as_str).chain(["r"]) {
            self.site.call("GET", &format!("regions/{region}"), Value::Null).await;
        }
    }

    async fn delete_one_in_each_region(&self, id: &str) {
        for region in self.busy.iter().map(String::as_str).chain(["r"]) {
            let path = format!("regions/{region}/changes");
            self.site.call("POST", &path, json!({"delete": [id]})).await;
        }
    }

    /// Logs records of about 4 KB in a region.
    async fn insert_large(&self, region: &str, numbers: Range<u64>) {
        let (dim, payload) = (self.site.dim, "x".repeat(4000));
        let record =
            |n| json!({"id": format!("r{n}"), "vector": vector(n, dim), "payload": payload});
        let changes = json!({"upsert": Vec::from_iter(numbers.map(record))});
        self.site.call("POST", &format!("regions/{region}/changes"), changes).await;
    }

    /// So many tablets, spread over the busy regions. They are named `b0`, `b1` and so on.
    async fn tablets(&self, count: usize) -> Vec<Tablet> {
        let device = |(at, region)| json!({"name": format!("b{at}"), "regions": [region]});
        let devices = Vec::from_iter((0..count).zip(self.busy.iter().cycle()).map(device));
        let enrolled = self.site.call("POST", "devices", json!({"devices": devices})).await;
        let tablet = |(at, token): (u64, &Value)| {
            let link = self.site.link();
            // Each needs randomness of its own.
            link.opens.store(10 * at, Relaxed);
            Tablet::on(
                MemoryDisk::new(at),
                link,
                Options::synced("https://a", token.as_str().unwrap()),
            )
        };
        (1..).zip(enrolled["tokens"].as_array().unwrap()).map(tablet).collect()
    }

    async fn synced_tablets(&self, count: usize) -> Vec<Tablet> {
        let tablets = self.tablets(count).await;
        join_all(tablets.iter().map(Tablet::sync)).await;
        tablets
    }

    /// The status and the body of the answer to a `line` such as `GET /healthz`.
    fn ask(&self, line: &str, body: Body) -> impl Future<Output = (u16, Bytes)> + use<> {
        let (method, path) = line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {ADMIN_KEY}"));
        let reply = self.site.router().oneshot(request.body(body).unwrap());
        async move {
            let Ok(reply) = reply.await;
            let status = reply.status().as_u16();
            (status, to_bytes(reply.into_body(), usize::MAX).await.unwrap_or_default())
        }
    }

    fn start(&self, line: &str, body: Value) {
        let body = if body.is_null() { Body::empty() } else { body.to_string().into() };
        tokio::spawn(self.ask(line, body));
    }

    /// Starts so many `copies` of a request for each busy region, whose name takes the place of `*`.
    fn start_in_each(&self, copies: usize, line: &str, body: Value) {
        for region in self.busy.iter().cycle().take(copies * self.busy.len()) {
            self.start(&line.replace('*', region), body.clone());
        }
    }

    /// Tries each urgent thing again and again. The work must have had so many `calls` throttled by the end.
    async fn assert_prompt(&self, calls: usize) {
        let tablet = self.site.tablet().await;
        timeout(5 * SECOND, tablet.sync())
            .await
            .expect("a small region's first download is held up");
        tablet.run_in_background();
        for round in 0..ROUNDS {
            sleep(10 * SECOND).await;
            let id = format!("r{round}");
            within(SECOND, "a delete's confirmation", self.site.delete(&[&id])).await;
            within(2 * SECOND, "a delete's arrival", async {
                while tablet.engine.get(&id).unwrap().is_some() {
                    sleep(SECOND / 20).await;
                }
            })
            .await;
            let revocation = self.ask(&format!("DELETE /v1/devices/v{round}"), Body::empty());
            assert_eq!(within(2 * SECOND, "a revocation", revocation).await.0, 200);
            let health = self.ask("GET /healthz", Body::empty());
            assert_eq!(within(SECOND / 2, "a check of health", health).await.0, 200);
        }
        let throttled = self.throttle.throttled_calls.load(Relaxed);
        assert!(throttled >= calls, "the work filled nothing: {throttled} calls were throttled");
    }
}

async fn within<T>(limit: Duration, what: &str, work: impl Future<Output = T>) -> T {
    let began = Instant::now();
    let outcome = timeout(10 * MINUTE, work).await;
    assert!(began.elapsed() <= limit, "{what} took {:?}", began.elapsed());
    outcome.unwrap()
}

/// Makes each region count as large, so that its imports, epochs and erasures go one at a time.
fn with_large_regions(tuning: &mut Tuning) {
    tuning.publish.batch_bytes = 512;
}

/// Makes a region's reads many, and the cache too small for them.
fn with_small_blocks(tuning: &mut Tuning) {
    (tuning.publish.block_bytes, tuning.publish.cache_bytes) = (256, 16 << 10);
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_throttled_uploads() {
    // Each upload gets an object of its own.
    let tune = |tuning: &mut Tuning| {
        (tuning.shared_upload_bytes, tuning.upload_object_bytes) = (0, 0);
    };
    let node = Crowded::tuned(2, tune).await;
    let tablets = node.synced_tablets(200).await;
    node.throttle.choose(Writes, &["uploads/"]);
    for tablet in tablets {
        tablet.add(0..2);
        tokio::spawn(async move { tablet.try_sync(10 * MINUTE).await });
    }
    node.assert_prompt(200).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_throttled_logs() {
    let node = Crowded::new(30).await;
    node.throttle.choose(Writes, &["regions/busy"]);
    node.start_in_each(4, "POST /v1/regions/*/changes", json!({"delete": ["r1"]}));
    node.assert_prompt(30).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_first_downloads() {
    let node = Crowded::tuned(4, with_small_blocks).await;
    let tablets = node.tablets(60).await;
    node.throttle.choose(Reads, &["published/busy", "/blobs/"]);
    tablets.iter().for_each(Tablet::run_in_background);
    node.assert_prompt(4).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_large_packs() {
    let node = Crowded::tuned(20, |tuning| tuning.publish.step_bytes = 64 << 10).await;
    let tablets = node.synced_tablets(20).await;
    for region in &node.busy {
        node.insert_large(region, 100..115).await;
    }
    node.publish_all().await;
    node.throttle.choose(Writes, &["published/busy", "/packs/"]);
    tablets.iter().for_each(Tablet::run_in_background);
    node.assert_prompt(8).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_backlogs_of_publishing() {
    let node = Crowded::new(10).await;
    node.throttle.choose(Writes, &["published/busy", "/blobs/"]);
    for region in &node.busy {
        node.insert_large(region, 100..1200).await;
    }
    node.start_in_each(1, "GET /v1/regions/*", Value::Null);
    node.assert_prompt(8).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_many_small_publishes() {
    let node = Crowded::new(40).await;
    node.throttle.choose(Writes, &["published/busy", "/blobs/"]);
    node.delete_one_in_each_region("r49").await;
    node.start_in_each(1, "GET /v1/regions/*", Value::Null);
    node.assert_prompt(40).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_imports() {
    let (node, mut imports) = (Crowded::new(12).await, Vec::new());
    // Those of one part are no large jobs.
    for (region, parts) in node.busy.iter().zip([1, 2].into_iter().cycle()) {
        let mut names = Vec::new();
        for first in (1..=parts).map(|part| 100 * part) {
            let mut part = ImportPart::new();
            (first..first + 20).for_each(|n| part.push(&format!("r{n}"), "", &vector(n, 8)));
            let staged =
                node.ask(&format!("POST /v1/regions/{region}/parts"), part.finish().into());
            names.push(serde_json::from_slice::<Value>(&staged.await.1).unwrap()["part"].take());
        }
        imports.push((format!("POST /v1/regions/{region}/import"), json!({"parts": names})));
    }
    node.throttle.choose(Writes, &["published/busy", "/blobs/"]);
    imports.into_iter().for_each(|(line, body)| node.start(&line, body));
    node.assert_prompt(8).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_a_retrain() {
    let node = Crowded::tuned(6, with_large_regions).await;
    node.throttle.choose(Writes, &["published/busy", "/blobs/"]);
    node.start("POST /v1/retrain", Value::Null);
    node.assert_prompt(2).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_while_a_retrain_meets_erasures() {
    let tune = |tuning: &mut Tuning| {
        with_large_regions(tuning);
        tuning.publish.erase_every = SECOND;
        tuning.collect_interval = 30 * MINUTE;
    };
    let node = Crowded::tuned(6, tune).await;
    // The largest region is the first to get an epoch.
    node.site.insert("r", 50..200).await;
    node.delete_one_in_each_region("r49").await;
    node.publish_all().await;
    node.throttle.choose(Writes, &["published/busy", "-part"]);
    let retrain_beside_erasures = async {
        while node.throttle.throttled_calls.load(Relaxed) == 0 {
            sleep(SECOND).await;
        }
        node.start("POST /v1/retrain", Value::Null);
        // It gets its first turn once four regions are copied.
        sleep(2 * MINUTE).await;
        node.assert_prompt(2).await;
    };
    tokio::select! {
        biased;
        () = retrain_beside_erasures => {}
        () = node.site.keep_up_for(40 * MINUTE) => panic!("nothing was erased"),
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_erasures_that_an_outage_has_put_off() {
    let node = Crowded::tuned(16, |tuning| tuning.publish.blob_bytes = 64 << 10).await;
    for region in &node.busy {
        node.insert_large(region, 100..120).await;
    }
    node.delete_one_in_each_region("r49").await;
    node.publish_all().await;
    sleep(15 * DAY).await;
    node.throttle.choose(Writes, &["published/busy", "-part"]);
    node.delete_one_in_each_region("r48").await;
    node.start_in_each(1, "GET /v1/regions/*", Value::Null);
    sleep(5 * SECOND).await;
    // One copy has eight blobs on their way at most, and a second try of each.
    assert!(node.throttle.throttled_calls.load(Relaxed) > 32, "they are not made side by side");
    node.assert_prompt(32).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_searches_lists_and_exports() {
    let node = Crowded::tuned(20, with_small_blocks).await;
    node.throttle.choose(Reads, &["published/busy", "/blobs/"]);
    let search = json!({"vector": vector(0, node.site.dim), "k": 10});
    node.start_in_each(4, "POST /v1/regions/*/search", search);
    node.start_in_each(4, "POST /v1/regions/*/list", json!({}));
    node.start_in_each(1, "GET /v1/regions/*/export", Value::Null);
    for number in 0..50 {
        node.start_in_each(1, &format!("GET /v1/regions/*/records/r{number}"), Value::Null);
    }
    node.assert_prompt(20).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_feeds_and_lookups() {
    let node = Crowded::tuned(4, |tuning| tuning.shared_upload_bytes = 0).await;
    let tablets = node.synced_tablets(80).await;
    tablets.iter().for_each(|tablet| tablet.add(0..2));
    for tablet in &tablets {
        tablet.sync().await;
    }
    node.throttle.choose(Reads, &["uploads/"]);
    node.start_in_each(8, "GET /v1/regions/*/captures", Value::Null);
    let ids = Vec::from_iter((0..80).map(|at| format!("b{at}/1")));
    node.start_in_each(8, "POST /v1/regions/*/captures/lookup", json!({"ids": ids}));
    node.assert_prompt(80).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_files() {
    let node = Crowded::new(4).await;
    let files = Arc::new(Bucket(Arc::new(InMemory::new()), node.throttle.clone()));
    node.site.serve_files(FileStore::new(files, true, &Tuning::default()));
    node.throttle.choose(Writes, &["/busy"]);
    for number in 0..80 {
        let file = json!(format!("{number}{}", "f".repeat(20_000)));
        node.start_in_each(1, "POST /v1/regions/*/files", file);
    }
    node.assert_prompt(128).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_and_revocations_are_prompt_beside_reassignments() {
    let node = Crowded::new(2).await;
    node.tablets(1).await;
    let probe = node.assert_prompt(0);
    let reassign = async {
        sleep(9 * SECOND).await;
        for region in node.busy.iter().cycle().take(300) {
            node.start("PUT /v1/devices/b0", json!({"regions": [region]}));
        }
    };
    tokio::join!(biased; probe, reassign);
}

#[tokio::test(start_paused = true)]
async fn tablets_that_arrive_in_a_region_together_share_slots_and_get_its_deletes() {
    let node = Crowded::new(1).await;
    let tablets = node.synced_tablets(150).await;
    for at in 0..tablets.len() {
        node.site.call("PUT", &format!("devices/b{at}"), json!({"regions": ["r"]})).await;
    }
    let control_slots = async || {
        let slots =
            object_store::ObjectStore::list(&*node.site.store, Some(&"control/slots".into()));
        futures::StreamExt::count(slots).await
    };
    let before = control_slots().await;
    tablets.iter().for_each(Tablet::run_in_background);
    sleep(3 * SECOND).await;
    node.site.delete(&["r49"]).await;
    sleep(2 * SECOND).await;
    assert!(tablets.iter().all(|tablet| tablet.engine.get("r49").unwrap().is_none()));
    let slots = control_slots().await - before;
    assert!((1..10).contains(&slots), "{slots}");
    node.assert_prompt(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_moved_tablet_gets_deletes_while_the_control_log_is_throttled() {
    let node = Crowded::new(1).await;
    let tablet = node.synced_tablets(1).await.remove(0);
    node.site.call("PUT", "devices/b0", json!({"regions": ["r"]})).await;
    node.throttle.choose(Writes, &["control/"]);
    tablet.run_in_background();
    sleep(5 * SECOND).await;
    node.site.delete(&["r49"]).await;
    sleep(3 * SECOND).await;
    assert!(tablet.engine.get("r49").unwrap().is_none());
    assert!(node.throttle.throttled_calls.load(Relaxed) > 0);
}
