//! Bundles that meet a tablet which already has a past.

use std::path::Path;

use cellsync::ErrorKind;
use cellsync_host::{Disk, Fault};
use cellsync_replica::Bundle;
use serde_json::Value;

use crate::site::*;

async fn bundle(site: &Site) -> Bundle {
    Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_its_uploads_claims_no_bundle_that_has_one_of_its_ids() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..102);
    let old = tablet.copy(1);
    tablet.sync().await;
    site.upsert("r", [("t/100".into(), 200)]).await;
    old.add([102]);

    old.engine.seed(&bundle(&site).await).await.unwrap();
    assert!(old.engine.status().versions.is_empty());
    assert!(old.found().is_superset(&set((0..50).chain([101, 102]))));
    old.sync().await;
    assert_eq!(old.found(), set((0..50).chain([200, 101, 102])));
}

#[tokio::test(start_paused = true)]
async fn an_older_bundle_brings_back_nothing_that_a_newer_one_deleted() {
    let site = Site::new("hold").await;
    let (tablet, older) = (site.tablet().await, bundle(&site).await);
    site.delete(&["r0"]).await;
    let newer = bundle(&site).await;
    tablet.add([100]);
    tablet.engine.seed(&newer).await.unwrap();

    let tablet = tablet.restart(|disk, _| disk.remove_dir_all(Path::new("/tablet/index")).unwrap());
    tablet.engine.seed(&older).await.unwrap();
    assert_eq!(tablet.found(), set([100]));
    tablet.engine.seed(&newer).await.unwrap();
    assert_eq!(tablet.found(), set((1..50).chain([100])));
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_has_no_room_leaves_the_tablet_its_version() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    let before = tablet.sync().await;
    tablet.finish_upkeep();
    site.insert("r", 50..900).await;
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + 4096));

    let refusal = tablet.engine.seed(&bundle(&site).await).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::DiskFull);
    let now = tablet.engine.status();
    for status in [now, tablet.restart(|_, _| {}).engine.status()] {
        assert_eq!((&status.versions, status.complete), (&before.versions, true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_at_a_first_upload_lets_no_bundle_show_a_deleted_capture() {
    for (fault, after) in
        [Fault::Error, Fault::SyncError].into_iter().flat_map(|f| [(f, 0), (f, 1)])
    {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.disk.inject(after, fault);
        tokio::time::timeout(MINUTE, tablet.engine.upload_forever()).await.unwrap_err();
        assert_eq!(site.feed("r").await, [100]);
        site.delete(&["t/100"]).await;

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.engine.seed(&bundle(&site).await).await.unwrap();
        assert!(tablet.engine.status().versions.is_empty(), "{fault:?} after {after} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundles_record_never_gets_the_vector_of_the_capture_that_it_overwrote() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let patch = serde_json::json!({"patch": [{"id": "t/100", "payload": 150}]});
    site.call("POST", "regions/r/changes", patch).await;
    tablet.sync().await;
    let patched = tablet.engine.get("t/100").unwrap().unwrap();
    assert_eq!(patched.payload.as_deref(), Some("150"));
    assert_eq!(patched.vector, Some(vector(100, site.dim)));
    site.upsert("r", [("t/100".into(), 200)]).await;
    let bundle = bundle(&site).await;

    let tablet = tablet.restart(|disk, _| disk.remove_dir_all(Path::new("/tablet/index")).unwrap());
    tablet.engine.seed(&bundle).await.unwrap();
    let record = tablet.engine.get("t/100").unwrap().unwrap();
    assert_eq!((record.payload.as_deref(), record.vector), (Some("200"), None));
}
