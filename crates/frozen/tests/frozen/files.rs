//! The frozen folder, store and bundles open whole.

use cellsync::{Capture, Device, Metric};
use cellsync_frozen::Recorder;
use cellsync_frozen::story::*;
use cellsync_replica::Bundle;

use super::RELEASE;
use crate::*;

async fn seeded(token_name: &str, bundle: &str, link: Arc<dyn Transport>) -> (Engine, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let tablet = open_tablet(dir.path(), &RELEASE.token(token_name), link, 9).unwrap();
    let bytes = std::fs::read(RELEASE.path(&format!("{bundle}.bundle"))).unwrap();
    tablet.seed(&Bundle::open(bytes.into()).unwrap()).await.unwrap();
    (tablet, dir)
}

#[tokio::test(start_paused = true)]
async fn the_tablets_folder_opens_whole_and_takes_more() {
    let dir = RELEASE.copy_of("tablet");
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let opened = RELEASE.tablet(&dir, unused_link());
    assert_eq!(opened.status().pending as usize, PENDING.count() + DELETED_OFFLINE.len());
    assert_eq!(opened.status().versions.len(), 2);
    assert_holds(&opened, &on_tablet());

    let (vector, payload) = (vector(4000, DIM), payload(4000).to_string());
    opened.add(&[Capture::new(&vector).key("4000").payload(&payload)]).unwrap();
    while opened.maintain().unwrap() {}
    drop(opened);
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let reopened = open_tablet(dir.path(), &RELEASE.token("tablet"), unused_link(), 10).unwrap();
    assert_holds(&reopened, &on_tablet().into_iter().chain([4000]).collect());
}

#[tokio::test(start_paused = true)]
async fn an_index_with_full_pages_opens_whole() {
    let dir = RELEASE.copy_of("paged");
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    assert_holds(
        &open_tablet(dir.path(), &RELEASE.token("paged"), unused_link(), 7).unwrap(),
        &PAGED.collect(),
    );
}

#[tokio::test]
async fn the_store_is_sound_as_a_folder() {
    let dir = RELEASE.copy_of("store");
    let verified = store_at(&dir).verify().await.unwrap();
    assert_eq!((verified.regions, verified.faults), (3, vec![]));
}

#[tokio::test(start_paused = true)]
async fn the_store_has_every_record_and_capture_and_can_be_retrained() {
    let cloud = RELEASE.cloud("store").await;
    assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED));
    let retrained = cloud.call("POST /v1/retrain", json!({})).await.unwrap();
    assert_eq!(retrained["outcome"], "published");
    let mut numbers = BTreeSet::new();
    for region in ["north", "south", "west"] {
        numbers.extend(exported(&cloud, region).await);
    }
    assert_eq!(numbers, in_cloud());
    assert_eq!(cloud.call("GET /v1/verify", json!({})).await.unwrap()["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn the_bundle_seeds_a_tablet_that_then_catches_up() {
    let (tablet, _dir) =
        seeded("tablet", "north", Arc::new(Recorder::to(RELEASE.cloud("store").await))).await;
    assert_eq!(tablet.status().count, IMPORTED.end);
    sync(&tablet).await;
    assert_holds(&tablet, &in_cloud());
}

#[tokio::test(start_paused = true)]
async fn codes_of_every_metric_mean_what_they_did() {
    for (metric, _, dim) in OTHER_COLLECTIONS {
        let (tablet, _dir) = seeded(metric, metric, unused_link()).await;
        let query = vector(SMALL.end, dim);
        let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
        let hits = tablet.search(Search::new(&query, SMALL.count())).unwrap().hits;
        for n in SMALL {
            let (record, hit) = (vector(n, dim), hits.iter().find(|hit| hit.id == id(n)).unwrap());
            let (qq, qr, rr) = (dot(&query, &query), dot(&query, &record), dot(&record, &record));
            let (exact, scale) = match tablet.collection().metric {
                Metric::Cosine => (qr / (qq * rr).sqrt(), 1.0),
                Metric::L2 => (qq - 2.0 * qr + rr, qq + rr),
                Metric::Dot => (qr, (qq * rr).sqrt()),
            };
            assert!((hit.score - exact).abs() < 0.02 * scale, "{metric}: {hit:?} for {exact}");
        }
    }
}
