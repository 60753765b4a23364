//! A tablet's ids in regions other than the one that it adds to.

use cellsync::{Capture, ErrorKind};

use super::*;
use crate::tablets::pass;

async fn assign(site: &Site, tablet: &Tablet, regions: &[&str]) {
    site.call("PUT", "devices/t", json!({"regions": regions})).await;
    tablet.sync().await;
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_outlasts_the_use_of_its_key_in_another_region() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/s", json!({"captures": "hold"})).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    assign(&site, &tablet, &["s"]).await;
    tablet.try_add("100", 200).unwrap();
    let tablet = tablet.restart(|_, _| {});
    assign(&site, &tablet, &["r"]).await;
    assert_eq!(own(&tablet), set([100]));
    assign(&site, &tablet, &["r", "s"]).await;
    assert_eq!(own(&tablet), set([100, 200]));

    tablet.engine.delete(&["t/100"]).unwrap();
    assert!(own(&tablet).is_empty());
    tablet.sync().await;
    for region in ["r", "s"] {
        assert_eq!(promote_newest(&site, region, json!(["t/100"])).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_wiped_tablet_to_its_new_region_for_a_week() {
    for (days, left) in [(0, vec![101]), (3, vec![101]), (12, vec![100, 101])] {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add(100..103);
        tablet.sync().await;
        site.upsert("s", [("t/100".into(), 100)]).await;
        tablet.engine.delete(&["t/100", "t/101", "t/102"]).unwrap();
        tablet.sync().await;
        site.upsert("s", [("t/101".into(), 101)]).await;
        site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert!(tablet.engine.status().wiped);

        let token = site.token("t", if days == 0 { &["s"] } else { &["r"] }).await;
        let tablet = tablet.restart(|_, options| options.token = Some(token));
        if days > 0 {
            pass(&tablet, days * DAY).await;
        }
        assign(&site, &tablet, &["s"]).await;
        assert_eq!(own(&tablet), set(left.clone()), "after {days} days");
        assert_eq!(tablet.sync().await.pending, 0);
        assert_eq!(site.call("GET", "regions/s", Value::Null).await["count"], left.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_seeded_image_writes_offline_though_a_region_that_it_reads_has_its_key() {
    let site = Site::new("share").await;
    site.upsert("library", [("t/100".into(), 100)]).await;
    let tablet = site.tablet_of(&["r", "library"]).await;
    tablet.engine.seed(&bundle(&site, "library").await).await.unwrap();
    let other = vector(200, site.dim);
    tablet.engine.add(&[Capture::new(&other).key("100").payload("100")]).unwrap();
    tablet.engine.delete(&["t/100"]).unwrap();
    assert!(own(&tablet).is_empty(), "the library may have been its first region");
    tablet.try_add("100", 300).unwrap();
    tablet.sync().await;
    assert_eq!(own(&tablet), set([100, 300]));
    assert_eq!(own(&tablet.restart(|_, _| {})), set([100, 300]));
}

#[tokio::test(start_paused = true)]
async fn a_record_from_before_the_tablets_first_write_takes_its_own_content_and_no_other() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    site.upsert("r", [("t/100".into(), 100)]).await;
    tablet.sync().await;
    tablet.add([100]);
    let other = vector(200, site.dim);
    let refusal = tablet.engine.add(&[Capture::new(&other).key("100").payload("100")]).unwrap_err();
    assert_eq!((refusal.kind(), tablet.engine.status().pending), (ErrorKind::Conflict, 0));
}

/// An open bug: no receipt gives the tablet such a record's vector.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "Conflict")]
async fn a_record_from_before_the_tablets_enrolment_takes_its_own_content() {
    let site = Site::new("share").await;
    site.upsert("r", [("t/100".into(), 100)]).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.try_add("100", 100).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_delete_follows_a_wiped_tablet_to_a_region_that_it_has_already() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    site.upsert("s", [("t/100".into(), 100)]).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.sync().await;
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    let token = site.token("t", &["r", "s"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.sync().await;
    assign(&site, &tablet, &["s", "r"]).await;
    tablet.sync().await;
    assert_eq!(site.call("GET", "regions/s", Value::Null).await["count"], 0);
}
