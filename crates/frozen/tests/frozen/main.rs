//! Today's code on the files and messages of each release.

#![allow(clippy::duplicate_mod, reason = "each copy of a module is for another release")]

mod earlier;

// Each release gets the same tests of the stories that it has played.
#[path = "."]
mod v0_1_0 {
    const RELEASE: crate::Release = crate::Release("0.1.0");
    mod both_upgraded;
    mod conversion;
    mod files;
    mod refused;
}

#[path = "."]
mod c35b7ec {
    const RELEASE: crate::Release = crate::Release("c35b7ec");
    const RECOVERY: crate::Release = crate::Release("c35b7ec/recovery");
    const BUILD: &str = "0.1.0";
    mod both_upgraded;
    mod calibrated;
    mod conversion;
    mod dropped;
    mod files;
    mod health;
    mod recovery;
    mod refused;
}

#[path = "."]
mod v0_2_0 {
    const RELEASE: crate::Release = crate::Release("0.2.0");
    const RECOVERY: crate::Release = crate::Release("0.2.0/recovery");
    const OUTAGE: crate::Release = crate::Release("0.2.0/outage");
    const MOVED: crate::Release = crate::Release("0.2.0/moved");
    const BUILD: &str = "0.2.0";
    mod both_upgraded;
    mod calibrated;
    mod conversion;
    mod files;
    mod health;
    mod owed;
    mod recovery;
    mod refused;
}

#[path = "."]
mod v0_3_0 {
    const RELEASE: crate::Release = crate::Release("0.3.0");
    const RECOVERY: crate::Release = crate::Release("0.3.0/recovery");
    const OUTAGE: crate::Release = crate::Release("0.3.0/outage");
    const MOVED: crate::Release = crate::Release("0.3.0/moved");
    const LENT: crate::Release = crate::Release("0.3.0/lent");
    const BUILD: &str = "0.3.0";
    mod both_upgraded;
    mod calibrated;
    mod files;
    mod health;
    mod lent;
    mod owed;
    mod recovery;
    mod refused;
}

#[path = "."]
mod v0_4_0 {
    const RELEASE: crate::Release = crate::Release("0.4.0");
    const RECOVERY: crate::Release = crate::Release("0.4.0/recovery");
    const OUTAGE: crate::Release = crate::Release("0.4.0/outage");
    const MOVED: crate::Release = crate::Release("0.4.0/moved");
    const LENT: crate::Release = crate::Release("0.4.0/lent");
    const DATED: crate::Release = crate::Release("0.4.0/dated");
    const BUILD: &str = "0.4.0";
    mod both_upgraded;
    mod calibrated;
    mod dated;
    mod files;
    mod health;
    mod lent;
    mod owed;
    mod recovery;
    mod sync_2;
}

#[path = "."]
mod v0_5_0 {
    const RELEASE: crate::Release = crate::Release("0.5.0");
    const RECOVERY: crate::Release = crate::Release("0.5.0/recovery");
    const OUTAGE: crate::Release = crate::Release("0.5.0/outage");
    const MOVED: crate::Release = crate::Release("0.5.0/moved");
    const LENT: crate::Release = crate::Release("0.5.0/lent");
    const DATED: crate::Release = crate::Release("0.5.0/dated");
    const REVIEWED: crate::Release = crate::Release("0.5.0/reviewed");
    const COLLECTED: crate::Release = crate::Release("0.5.0/collected");
    const UPGRADED: crate::Release = crate::Release("0.5.0/upgraded");
    const BUILD: &str = "0.5.0";
    mod both_upgraded;
    mod calibrated;
    mod collected;
    mod dated;
    mod files;
    mod health;
    mod lent;
    mod owed;
    mod recovery;
    mod reviewed;
    mod sync_2;
    mod upgraded;
}

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cellsync::{Engine, Filter, HttpTransport, Search, SyncOptions, Transport};
use cellsync_cloud::StoreAt;
use cellsync_frozen::story::{self, DIM};
use cellsync_frozen::{Cloud, Exchange, open_tablet, read_files, write_files};
use cellsync_protocol::{sealed_len, unseal};
use serde_json::{Value, json};
use tempfile::TempDir;

/// A folder of frozen files.
#[derive(Clone, Copy)]
struct Release(&'static str);

impl Release {
    fn path(self, name: &str) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(self.0).join(name)
    }

    fn text(self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    /// Every request and reply as its tablet caught up with its store.
    fn recording(self) -> Vec<Exchange> {
        serde_json::from_str(&self.text("sync.json")).unwrap()
    }

    fn token(self, name: &str) -> String {
        self.text(&format!("{name}.token"))
    }

    fn copy_of(self, name: &str) -> TempDir {
        let dir = tempfile::tempdir().unwrap();
        write_files(dir.path(), &read_files(&self.path(name)).unwrap()).unwrap();
        dir
    }

    /// Today's tablet, with other randomness than the frozen one had.
    fn tablet(self, dir: &TempDir, link: Arc<dyn Transport>) -> Engine {
        open_tablet(dir.path(), &self.token("tablet"), link, 7).unwrap()
    }

    /// Today's node on a frozen store.
    async fn cloud(self, store: &str) -> Cloud {
        cloud_on(&self.path(store)).await
    }
}

/// Today's node on a copy of the store in `dir`.
async fn cloud_on(dir: &Path) -> Cloud {
    Cloud::start(read_files(dir).unwrap(), Default::default(), 8).await.unwrap()
}

fn store_at(dir: &TempDir) -> StoreAt<'_> {
    StoreAt { location: dir.path().to_str().unwrap(), instance_credentials: false }
}

/// Whether any file under `dir` has these bytes.
fn has_text(dir: &Path, text: &str) -> bool {
    let files = read_files(dir).unwrap();
    files.values().any(|bytes| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
}

/// The envelopes in a body.
fn messages(mut body: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || body.split_off(..sealed_len(body).ok()?))
}

/// The kinds of message that a recording has, by number.
fn recorded_kinds(recording: &[Exchange]) -> BTreeSet<u8> {
    let bodies =
        recording.iter().flat_map(|exchange| [&exchange.request_body, &exchange.reply_body]);
    bodies.flat_map(|body| messages(body)).map(|message| unseal(message).unwrap().0).collect()
}

/// A link for a tablet that is never asked to sync.
fn unused_link() -> Arc<dyn Transport> {
    Arc::new(HttpTransport::new(None).unwrap())
}

async fn sync(tablet: &Engine) {
    let status = tablet.sync(SyncOptions::within(Duration::from_secs(600))).await.unwrap();
    assert_eq!((status.pending, status.last_error), (0, None));
}

/// Checks that a tablet has exactly these records, and finds each by its vector, payload and id.
#[track_caller]
fn assert_holds(tablet: &Engine, numbers: &BTreeSet<u64>) {
    let status = tablet.status();
    assert!(status.complete && status.damage.is_empty(), "{status:?}");
    assert_eq!(status.count, numbers.len() as u64);
    for &n in numbers {
        let (id, vector) = (story::id(n), story::vector(n, DIM));
        let filter: Filter = serde_json::from_value(json!({"n": n})).unwrap();
        for search in [Search::new(&vector, 1), Search::new(&vector, 2).filter(&filter)] {
            let hits = tablet.search(search).unwrap().hits;
            assert!(
                matches!(&hits[..], [hit] if hit.id == id && hit.score > 0.99),
                "{n}: {hits:?}"
            );
        }
        let record = tablet.get(&id).unwrap().unwrap();
        assert_eq!(record.payload, Some(story::payload(n).to_string()));
        assert!(record.vector.is_none_or(|original| original == vector));
    }
}

/// The number of a record that the cloud gave, which must be as it was written.
fn number(record: &Value) -> u64 {
    let n = record["payload"]["n"].as_u64().unwrap();
    let vector: Vec<f32> = serde_json::from_value(record["vector"].clone()).unwrap();
    assert_eq!((&record["id"], &record["payload"]), (&json!(story::id(n)), &story::payload(n)));
    assert_eq!(vector, story::vector(n, DIM));
    n
}

/// The numbers in the feed of `north`, in order.
async fn feed(cloud: &Cloud) -> Vec<u64> {
    feed_of(cloud, "north").await
}

async fn feed_of(cloud: &Cloud, region: &str) -> Vec<u64> {
    let route = format!("GET /v1/regions/{region}/captures?limit=1000");
    let page = cloud.call(&route, json!({})).await.unwrap();
    page["captures"].as_array().unwrap().iter().map(number).collect()
}

/// The numbers of a region's records.
async fn exported(cloud: &Cloud, region: &str) -> BTreeSet<u64> {
    let lines = cloud.fetch(&format!("GET /v1/regions/{region}/export"), "").await.unwrap();
    let records = serde_json::Deserializer::from_slice(&lines).into_iter();
    records.map(|record| number(&record.unwrap())).collect()
}
