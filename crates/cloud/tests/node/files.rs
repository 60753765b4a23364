//! The order of the calls on one file's name, and a store of files that fails.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use cellsync_cloud::api::{FileName, IDEMPOTENCY_KEY};
use cellsync_cloud::{FileStore, Tuning};
use cellsync_protocol::files::{DROPPED_HEADER, PieceHead, piece_path, upload_path};
use cellsync_store::stored;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};
use tokio::join;

use crate::rig::*;
use crate::upgrade::start_node_of;

const PHOTO: &[u8] = b"a photo";
const FILES: &str = "/v1/regions/north/files";

/// A node, a tablet of its holding region, and the way to their files.
struct Site {
    cluster: Cluster,
    node: Member,
    tablet: Member,
    store: Arc<Link>,
    name: FileName,
}

impl Site {
    async fn new() -> Site {
        let dates = Some(Cluster::new(Tuning::default()).give_store_a_clock());
        Site::on(Link { dates, ..Link::default() }).await
    }

    async fn on(store: Link) -> Site {
        let cluster = Cluster::new(Tuning::default());
        let (mut node, store) = (cluster.start().await, Arc::new(store));
        let files = FileStore::new(store.clone(), true, &Tuning::default());
        node.router = node.node.router_with(Some(files));
        let tablet = node.with_key(&Tablet::enroll(&node, "t", "north").await.token);
        node.hold("north").await;
        Site { cluster, node, tablet, store, name: FileName::of(PHOTO) }
    }

    fn set_day(&self, day: i64) {
        self.store.dates.as_ref().unwrap().calendar.set_error_days(day);
    }

    /// The next write whose name has this text takes a second.
    fn delay(&self, text: &'static str) {
        *self.store.mishap.lock() = Some((text, Mishap::Pause(seconds(1))));
    }

    /// Waits until the write that is to be delayed has begun.
    async fn until_delayed(&self) {
        while self.store.mishap.lock().is_some() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    async fn post(&self, end: &str, body: impl Into<Body>, key: &str) -> (u16, Value) {
        let request = self.node.request(&format!("POST {FILES}{end}")).header(IDEMPOTENCY_KEY, key);
        let reply = self.node.send(request.body(body.into()).unwrap()).await;
        (reply.status().as_u16(), serde_json::from_slice(reply.body()).unwrap())
    }

    async fn put(&self) {
        assert_eq!(self.post("", PHOTO, "").await.0, 200);
    }

    /// Says whether the cloud has kept it.
    async fn upload(&self) -> bool {
        let line = format!("POST {}", upload_path("north", self.name, false));
        let reply = self.tablet.send_bytes(&line, PHOTO).await;
        assert_eq!(reply.status(), 200);
        !reply.headers().contains_key(DROPPED_HEADER)
    }

    async fn share(&self) -> bool {
        let answer = self.node.ok(&format!("POST {FILES}/share"), self.by_name()).await;
        answer["missing"] == json!([])
    }

    fn by_name(&self) -> Value {
        json!({"names": [self.name]})
    }

    async fn delete(&self, asked: Value) -> u64 {
        self.node.ok(&format!("POST {FILES}/delete"), asked).await["deleted"].as_u64().unwrap()
    }

    async fn delete_old(&self) -> u64 {
        self.delete(json!({"older_than_s": 90 * 86400, "paged": true})).await
    }

    /// Whether the office can read the file, and whether the tablet can.
    async fn readers(&self) -> [bool; 2] {
        let office = self.node.send_bytes(&format!("GET {FILES}/{}", self.name), ()).await;
        let line = format!("GET {}", piece_path("north", self.name, 0, 99));
        let piece = self.tablet.send_bytes(&line, ()).await;
        assert!([200, 404].contains(&office.status().as_u16()) && piece.status() == 200);
        let listed = self.node.get(FILES).await["files"].as_array().unwrap().len();
        assert_eq!(listed, usize::from(office.body() == PHOTO));
        [office.body() == PHOTO, &piece.body()[PieceHead::BYTES..] == PHOTO]
    }

    async fn copies(&self) -> Vec<String> {
        let all: Vec<_> = self.store.objects.list(None).try_collect().await.unwrap();
        let paths = all.into_iter().map(|object| object.location.to_string());
        paths.filter(|path| path.starts_with("inbox/") || path.starts_with("shared/")).collect()
    }

    /// Where the place's identity is, and the cloud's copy.
    fn identities(&self) -> [(&dyn ObjectStore, Path); 2] {
        [
            (&*self.store.objects, "identity".into()),
            (&*self.cluster.objects, "files-identity".into()),
        ]
    }

    /// The check that release 0.5.0 makes before each write, which takes damage for a match.
    async fn lets_0_5_0_write(&self) -> bool {
        let mut both = Vec::new();
        for (store, path) in self.identities() {
            let bytes = store.get(&path).await.unwrap().bytes().await.unwrap();
            both.extend(stored::open::<[u8; 16]>(&path, &bytes).map(|(identity, _)| identity));
        }
        both.len() < 2 || both[0] == both[1]
    }

    /// Stores an object behind the node's back.
    async fn plant(&self, path: String, bytes: &'static [u8]) {
        self.store.dates.as_ref().unwrap().note_written(path.clone());
        self.store.objects.put(&path.into(), bytes.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_or_a_share_keeps_its_file_from_a_delete_that_saw_it_as_old() {
    for is_share in [false, true] {
        let site = Site::new().await;
        site.put().await;
        site.set_day(100);
        site.delay("marks/");
        let renew = async {
            site.until_delayed().await;
            if is_share { assert!(site.share().await) } else { site.put().await }
        };
        assert_eq!(join!(site.delete_old(), renew).0, 0);
        assert_eq!((site.delete_old().await, site.readers().await), (0, [true; 2]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_loses_to_a_delete_by_age_begins_again() {
    let site = Site::new().await;
    site.put().await;
    site.set_day(100);
    site.delay("shared/");
    let delete = async {
        site.until_delayed().await;
        site.delete_old().await
    };
    assert_eq!(join!(site.put(), delete).1, 1);
    assert_eq!(site.readers().await, [true; 2]);
    assert_eq!(site.copies().await, [format!("shared/north/{}.2", site.name)]);
}

#[tokio::test(start_paused = true)]
async fn a_delete_by_name_beats_a_put_under_way_unless_it_keeps_shared_files() {
    for keep_shared in [false, true] {
        let site = Site::new().await;
        site.upload().await;
        site.delay("shared/");
        let delete = async {
            site.until_delayed().await;
            site.delete(json!({"names": [site.name], "keep_shared": keep_shared})).await
        };
        assert_eq!(join!(site.put(), delete).1, 1);
        assert_eq!(site.readers().await, [keep_shared; 2]);
        assert_eq!(site.copies().await.len(), usize::from(keep_shared));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_by_name_beats_a_share_and_an_upload_and_only_a_put_undoes_it() {
    let site = Site::new().await;
    site.upload().await;
    site.delay("shared/");
    let delete = async {
        site.until_delayed().await;
        site.delete(site.by_name()).await
    };
    assert_eq!(join!(site.share(), delete), (false, 1));
    assert_eq!([site.upload().await, site.upload().await], [false; 2]);
    assert_eq!((site.readers().await, site.copies().await), ([false; 2], vec![]));
    site.put().await;
    assert_eq!((site.upload().await, site.readers().await), (true, [true; 2]));

    let audit = site.node.get("/v1/audit").await;
    let entries = audit["entries"].as_array().unwrap().iter();
    let mut about_it = Vec::from_iter(entries.filter_map(|entry| {
        let about = entry["subject"].as_str()?.split_once(&site.name.to_string())?;
        assert_eq!(entry["action"], "change", "the clients of 0.5.0 know no action for files");
        Some(format!("{}NAME{}", about.0, about.1))
    }));
    about_it.sort();
    assert_eq!(about_it, ["delete_files: NAME", "drop_file: NAME from t", "share_files: NAME"]);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_lands_after_a_delete_is_served_to_nobody_and_the_next_delete_erases_it() {
    let site = Site::new().await;
    site.put().await;
    site.delete(site.by_name()).await;
    for asked in [site.by_name(), json!({"older_than_s": 86400, "paged": true})] {
        site.plant(format!("shared/north/{}", site.name), PHOTO).await;
        assert_eq!(site.readers().await, [false; 2]);
        assert_eq!((site.delete(asked).await, site.copies().await), (0, vec![]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_request_undoes_no_later_call() {
    let site = Site::new().await;
    let delete = async || site.post("/delete", site.by_name().to_string(), "a delete").await.0;
    assert_eq!([site.post("", PHOTO, "a put").await.0, delete().await], [200; 2]);
    assert_eq!((site.post("", PHOTO, "a put").await.0, site.readers().await), (409, [false; 2]));
    site.put().await;
    assert_eq!((delete().await, site.readers().await), (200, [true; 2]));
}

#[tokio::test(start_paused = true)]
async fn a_time_that_is_ahead_of_the_stores_clock_is_refused() {
    let site = Site::new().await;
    site.put().await;
    site.node.calendar.set_error_days(365);
    let asked = json!({"before": "2030-10-01T00:00:00Z"}).to_string();
    assert_eq!((site.post("/delete", asked, "").await.0, site.delete_old().await), (400, 0));
}

#[tokio::test(start_paused = true)]
async fn a_large_delete_by_age_takes_pages_or_is_refused_whole() {
    let site = Site::new().await;
    site.put().await;
    for number in 0..10_000 {
        site.plant(format!("inbox/north/{number:064x}"), b"").await;
    }
    let mut asked = json!({"older_than_s": 0});
    assert_eq!(site.post("/delete", asked.to_string(), "").await.0, 400);
    assert_eq!(site.copies().await.len(), 10_001);
    *site.store.write_delay.lock() = Duration::from_millis(50);
    let (mut deleted, mut pages) = (0, 0);
    while pages == 0 || !asked["after"].is_null() {
        asked["paged"] = true.into();
        let mut page = site.node.ok(&format!("POST {FILES}/delete"), asked.clone()).await;
        (deleted, pages) = (deleted + page["deleted"].as_u64().unwrap(), pages + 1);
        asked["after"] = page["next"].take();
    }
    assert!(deleted == 10_001 && pages > 2 && site.copies().await.is_empty(), "{deleted} {pages}");
}

#[tokio::test(start_paused = true)]
async fn a_delete_by_age_reads_no_mark_of_a_file_that_is_neither_old_nor_new() {
    let site = Site::new().await;
    site.put().await;
    *site.store.slow_names.lock() = Some(("marks/", seconds(1)));
    for (day, has_read) in [(1, true), (3, false), (89, false), (91, true)] {
        site.set_day(day);
        let began = tokio::time::Instant::now();
        assert_eq!(site.delete_old().await, u64::from(day > 90));
        assert_eq!(began.elapsed() >= seconds(1), has_read, "on day {day}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_revoked_while_its_delete_lists_deletes_nothing() {
    let site = Site::new().await;
    site.put().await;
    let key = site.node.ok("POST /v1/keys", json!({"role": "admin", "name": "leaked"})).await;
    let thief = site.node.with_key(key["key"].as_str().unwrap());
    *site.store.slow_listing.lock() = Some(("shared", seconds(10)));
    let revoke = async {
        wait(1).await;
        site.node.ok("DELETE /v1/keys/leaked", Value::Null).await
    };
    let line = format!("POST {FILES}/delete");
    assert_eq!(join!(thief.ask(&line, json!({"older_than_s": 0})), revoke).0.0, 503);
    assert_eq!(site.readers().await, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_mark_fails_its_name_alone_until_a_put() {
    let site = Site::new().await;
    site.upload().await;
    site.plant(format!("marks/north/{}.1", site.name), b"damage").await;
    assert_eq!(site.node.ask(&format!("GET {FILES}/{}", site.name), Value::Null).await.0, 500);
    site.set_day(100);
    assert_eq!((site.delete_old().await, site.copies().await.len()), (0, 1));
    site.put().await;
    assert_eq!(site.readers().await, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn beside_a_node_of_0_5_0_deletes_are_refused_and_its_writes_count() {
    let site = Site::new().await;
    let old = start_node_of(&site.cluster, "0.5.0", 4, seconds(1)).await;
    wait(300).await;
    assert_eq!((site.upload().await, site.readers().await), (true, [true, false]));
    assert_eq!(site.post("/delete", site.by_name().to_string(), "").await.0, 409);
    site.plant(format!("shared/north/{}", site.name), PHOTO).await;
    assert_eq!(site.readers().await, [true; 2]);
    // It may only be paused, with a write under way.
    old.abort();
    wait(60).await;
    assert_eq!(site.post("/delete", site.by_name().to_string(), "").await.0, 409);
    assert!(site.lets_0_5_0_write().await);
    wait(720).await;
    assert_eq!((site.delete(site.by_name()).await, site.copies().await), (1, vec![]));
    assert!(!site.lets_0_5_0_write().await);
}

#[tokio::test(start_paused = true)]
async fn each_write_keeps_0_5_0_out_again_whatever_has_become_of_the_identities() {
    let site = Site::new().await;
    site.put().await;
    let [(files, own), (records, copy)] = site.identities();
    for (store, path, other, others_path) in
        [(files, &own, records, &copy), (records, &copy, files, &own)]
    {
        let read = async |store: &dyn ObjectStore, path| store.get(path).await?.bytes().await;
        let mut flipped = read(store, path).await.unwrap().to_vec();
        flipped[12] ^= 1;
        for bytes in [flipped, read(other, others_path).await.unwrap().to_vec()] {
            assert!(!site.lets_0_5_0_write().await);
            store.put(path, bytes.into()).await.unwrap();
            assert_eq!((site.lets_0_5_0_write().await, site.readers().await), (true, [true; 2]));
            site.put().await;
        }
    }
    // As in a store that is restored from a backup.
    records.delete(&copy).await.unwrap();
    assert_eq!((site.upload().await, site.lets_0_5_0_write().await), (true, false));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_refused_a_file_welcomes_none_until_it_takes_writes() {
    let site = Site::new().await;
    let ask = async |line: &str| site.tablet.send_bytes(line, PHOTO).await.status();
    let upload = format!("POST {}", upload_path("north", site.name, false));
    site.put().await;
    *site.store.refused.lock() = Some("");
    assert_eq!([ask(&upload).await, ask("GET /sync/v1/regions/north/files").await], [503; 2]);
    *site.store.refused.lock() = None;
    wait(10).await;
    assert_eq!(ask("GET /sync/v1/regions/north/files").await, 200);
}

#[tokio::test(start_paused = true)]
async fn no_file_is_confirmed_in_a_place_whose_identity_has_left_meanwhile() {
    let site = Site::new().await;
    site.delay("shared/");
    let close = async {
        site.until_delayed().await;
        site.store.objects.delete(&"identity".into()).await.unwrap();
    };
    assert_eq!(join!(site.post("", PHOTO, ""), close).0.0, 503);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_confirms_no_file() {
    let store = Link { ignores_conditions: true, ..Link::default() };
    let site = Site::on(store).await;
    assert_eq!(site.post("", PHOTO, "").await.0, 503);
}
