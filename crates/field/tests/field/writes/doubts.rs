//! What is in doubt is not taken as settled.

use cellsync::SyncOptions;
use cellsync_host::Fault;

use super::*;
use crate::link::{Delivery, carries_writes};

#[tokio::test(start_paused = true)]
async fn a_failed_delete_never_erases_the_add_that_followed_it() {
    let site = Site::new("hold").await;
    let original = site.tablet().await;
    original.add([100]);
    original.sync().await;
    for fault in [Fault::Error, Fault::SyncError] {
        for after in 0.. {
            let tablet = original.copy(after);
            tablet.disk.inject(after, fault);
            let has_failed = tablet.engine.delete(&["t/100"]).is_err();
            if tablet.disk.counters().faults == 0 {
                break;
            }
            if has_failed && tablet.try_add("100", 100).is_ok() {
                assert_eq!(own(&tablet.restart(|_, _| {})), set([100]), "{fault:?} after {after}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_unconfirmed_when_its_region_was_left_hides_no_later_patch() {
    let site = Site::new("share").await;
    site.insert("s", [50]).await;
    let tablet = site.tablet().await;
    tablet.add([99]);
    let before = tablet.sync().await.versions["r"];
    tablet.add([100]);
    let mut has_sent = false;
    tablet.link.intercept(move |request| {
        has_sent |= carries_writes(request);
        let is_unheard = has_sent && request.uri().path().ends_with("/upload");
        if is_unheard { Delivery::ReplyCut(0) } else { Delivery::Passes }
    });
    tablet.try_sync(MINUTE).await.and(tablet.try_sync(MINUTE).await).unwrap_err();
    assert!(tablet.engine.status().versions["r"] > before);
    site.call("PUT", "devices/t", json!({"regions": ["s"], "drop_first": true})).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert_eq!(tablet.engine.status().regions, ["s"]);
    tablet.link.heal();
    tablet.sync().await;

    site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
    let patch = json!({"patch": [{"id": "t/100", "payload": 200}]});
    site.call("POST", "regions/r/changes", patch).await;
    tablet.sync().await;
    assert_eq!(own(&tablet), set([99, 200]));
}

#[tokio::test(start_paused = true)]
async fn no_step_from_an_old_bundle_shows_a_capture_whose_delete_a_wipe_has_erased() {
    let site = Site::with_dim("share", 64).await;
    site.insert("r", 200..500).await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let old = bundle(&site, "r").await;
    site.insert("r", 1000..1500).await;
    site.call("POST", "retrain", Value::Null).await;
    site.insert("r", 1500..2000).await;
    tablet.engine.delete(&["t/100"]).unwrap();
    tablet.link.intercept(|request| {
        if request.uri().path().ends_with("/upload") { Delivery::Passes } else { Delivery::Ignored }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    tablet.link.heal();
    site.call("DELETE", "devices/t?wipe=true", Value::Null).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    assert!(tablet.engine.status().wiped);

    let token = site.token("t", &["r"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.engine.seed(&old).await.unwrap();
    tablet.copy(1).try_add("100", 200).expect("the deleted key is free");
    for syncs in 0.. {
        let options = SyncOptions { max_bytes: Some(10_240), ..SyncOptions::within(MINUTE) };
        let outcome = tablet.engine.sync(options).await;
        assert!(own(&tablet).is_empty() && syncs < 100, "after {syncs} syncs");
        if outcome.is_ok_and(|status| status.complete) {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_holds_until_its_version_comes_though_a_restore_has_set_the_stores_time_back() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let backup = site.store.fork();
    tokio::time::advance(10 * DAY).await;
    tablet.sync().await;
    site.go_back_to(backup).await;
    site.call("POST", "restore", json!({"accept_loss": true})).await;

    tablet.link.intercept(|request| {
        if request.uri().path().ends_with("/upload") { Delivery::Passes } else { Delivery::Ignored }
    });
    tablet.engine.delete(&["t/100"]).unwrap();
    for number in [101, 102] {
        tablet.add([number]);
        tablet.try_sync(MINUTE).await.unwrap_err();
        assert_eq!(tablet.engine.status().pending, 0);
        tablet.finish_upkeep();
        tokio::time::advance(10 * DAY).await;
    }
    assert_eq!(own(&tablet.restart(|_, _| {})), set([101, 102]));
}
