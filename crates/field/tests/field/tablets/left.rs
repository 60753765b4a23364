//! Captures that a tablet has let go, and regions that it has left.

use serde_json::{Value, json};

use super::reassign;
use crate::site::*;

/// A tablet of `r` with the capture 100, and a region `s`.
async fn two_regions() -> (Site, Tablet) {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.insert("s", [60]).await;
    (site, tablet)
}

#[tokio::test(start_paused = true)]
async fn a_delete_does_not_make_a_deleted_region_exist_again() {
    for has_default in [false, true] {
        let (site, tablet) = two_regions().await;
        reassign(&site, &tablet, "s").await;
        site.call("DELETE", "regions/r", Value::Null).await;
        if has_default {
            site.call("PUT", "collection", json!({"captures": "share"})).await;
        }
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;
        site.call("PUT", "collection", json!({"captures": "hold"})).await;
        site.insert("r", [70]).await;
        assert_eq!(site.call("GET", "regions/r", Value::Null).await["captures"], "hold");
    }
}

#[tokio::test(start_paused = true)]
async fn captures_are_searched_through_a_backups_earlier_assignment_and_after_it() {
    for (captures, has_lost_store) in
        [("hold", true), ("hold", false), ("share", true), ("share", false)]
    {
        let (mut site, tablet) = two_regions().await;
        site.call("PUT", "regions/s", json!({"captures": captures})).await;
        let backup = site.store.fork();
        reassign(&site, &tablet, "s").await;
        tablet.add(200..220);
        tablet.sync().await;
        let lost = site.store.clone();
        site.go_back_to(backup).await;
        _ = tablet.try_sync(MINUTE).await;
        assert!(tablet.found().is_superset(&set(200..220)), "{captures}");

        if has_lost_store {
            site.restore_after(lost).await;
        } else {
            site.call("POST", "restore", json!({"accept_loss": true})).await;
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        }
        tablet.sync().await;
        assert_eq!(tablet.found(), set([60].into_iter().chain(200..220)), "{captures}");
        assert_eq!(site.feed("s").await, Vec::from_iter(200..220));
    }
}

#[tokio::test(start_paused = true)]
async fn captures_that_a_backups_lower_limit_evicts_come_back_with_the_restore() {
    let mut site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add(100..120);
    tablet.sync().await;
    site.call("PUT", "regions/r", json!({"keep_captures": 5})).await;
    let backup = site.store.fork();
    site.call("PUT", "regions/r", json!({"keep_captures": 50})).await;
    let lost = site.store.clone();
    site.go_back_to(backup).await;
    tablet.sync().await;
    site.restore_after(lost).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(100..120)));
}

#[tokio::test(start_paused = true)]
async fn a_higher_limit_brings_back_no_capture_whose_key_has_been_used_in_another_region() {
    let site = Site::new("hold").await;
    site.call("PUT", "regions/s", json!({"captures": "hold"})).await;
    site.call("PUT", "regions/r", json!({"keep_captures": 1})).await;
    let tablet = site.tablet().await;
    tablet.add(100..103);
    tablet.sync().await;
    site.call("PUT", "devices/t", json!({"regions": ["s", "r"]})).await;
    tablet.sync().await;
    tablet.try_add("100", 200).unwrap();
    site.call("PUT", "regions/r", json!({"keep_captures": 10})).await;
    tablet.sync().await;
    tablet.try_add("100", 200).unwrap();
    assert_eq!(tablet.found(), set((0..50).chain([101, 102, 200])));
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_is_ahead_of_a_backup_keeps_its_region_until_the_restore() {
    capture_after_meeting_a_backup(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_capture_goes_to_its_own_region_though_the_tablet_has_met_a_backup_before_its_restore() {
    capture_after_meeting_a_backup(false).await;
}

async fn capture_after_meeting_a_backup(has_region_changed: bool) {
    let (mut site, tablet) = two_regions().await;
    let backup = site.store.fork();
    if has_region_changed {
        site.insert("s", [61]).await;
    }
    reassign(&site, &tablet, "s").await;
    let lost = site.store.clone();
    site.go_back_to(backup).await;
    _ = tablet.try_sync(MINUTE).await;
    site.restore_after(lost).await;
    tablet.add([101]);
    tablet.sync().await;
    assert_eq!(site.feed("s").await, [101], "it goes to the backup's region");
}
