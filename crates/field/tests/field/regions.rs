//! Tablets whose regions or tokens change.

use cellsync::{Error, ErrorKind, Scope};
use cellsync_host::Fault;
use cellsync_replica::Bundle;
use serde_json::{Value, json};

use crate::link::{Delivery, reply};
use crate::site::*;
use crate::tablets::pass;

#[tokio::test(start_paused = true)]
async fn a_tablet_searches_all_its_regions_and_writes_to_the_first() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    site.call("PUT", "regions/empty", json!({})).await;
    let (tablet, token) = (site.tablet().await, site.token("t", &["s", "r", "empty"]).await);
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.add(100..103);
    assert_eq!(tablet.sync().await.versions.len(), 3);
    assert_eq!(tablet.found(), set((0..50).chain(100..103).chain(500..520)));
    assert_eq!(tablet.found_in(Scope::Region("r")), set(0..50));
    assert_eq!(tablet.found_in(Scope::Captures), set(100..103));
    assert_eq!((site.feed("r").await, site.feed("s").await), (vec![], vec![100, 101, 102]));
    assert_eq!(&*tablet.engine.get("r7").unwrap().unwrap().region, "r");
}

#[tokio::test(start_paused = true)]
async fn a_reassigned_tablet_searches_the_old_region_until_the_new_is_complete() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..103);
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.link.intercept(|request| {
        if request.uri().path().ends_with("/poll") { Delivery::Passes } else { Delivery::Ignored }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();

    let tablet = tablet.restart(|disk, _| disk.lose_power());
    let status = tablet.engine.status();
    assert!(!status.complete && status.versions.keys().eq(["r"]) && status.regions == ["s"]);
    tablet.add(102..105);
    assert_eq!(tablet.try_add("101", 201).unwrap_err().kind(), ErrorKind::Conflict);
    tablet.engine.delete(&["t/100"]).unwrap();
    assert_eq!(tablet.found(), set((0..50).chain(101..105)));

    tablet.link.heal();
    assert!(tablet.sync().await.versions.keys().eq(["s"]));
    assert_eq!((site.feed("r").await, site.feed("s").await), (vec![100, 101, 102], vec![103, 104]));
    let tablet = tablet.restart(|_, _| {});
    assert_eq!(tablet.found(), set((103..105).chain(500..520)));
    assert!(
        tablet.disk.files().iter().all(|(path, _)| !path.starts_with("/tablet/index/r/replica"))
    );

    site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([101, 102])));
}

#[tokio::test(start_paused = true)]
async fn a_region_that_was_left_comes_back_empty_whatever_cut_the_leaving_short() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    let original = site.tablet().await;
    original.sync().await;
    site.delete(&["r0"]).await;
    let mut times_left = 0;
    for fault in [Fault::Error, Fault::PowerLoss] {
        for after in 0.. {
            site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
            original.link.heal();
            let mut tablet = original.copy(after);
            // A retry within the sync would finish the leaving.
            let disk = tablet.disk.clone();
            let only_until_fault = move |_: &mut _| match disk.counters().faults {
                0 => Delivery::Passes,
                _ => Delivery::Ignored,
            };
            tablet.link.intercept(only_until_fault);
            tablet.disk.inject(after, fault);
            _ = tablet.try_sync(MINUTE).await;
            if tablet.disk.counters().faults == 0 {
                break;
            }
            if fault == Fault::PowerLoss {
                tablet = tablet.restart(|_, _| {});
            }
            let has_left = !tablet.found().contains(&1);
            times_left += usize::from(has_left);

            site.call("PUT", "devices/t", json!({"regions": ["r"]})).await;
            tablet.link.intercept(|request| {
                if request.uri().path().ends_with("/poll") {
                    Delivery::Passes
                } else {
                    Delivery::Ignored
                }
            });
            // A region that it hasn't left may have been kept in step meanwhile.
            assert!(tablet.try_sync(MINUTE).await.is_err() || !has_left);
            let found = tablet.found();
            let has_returned = has_left && found.contains(&1);
            assert!(!has_returned && !found.is_empty(), "{fault:?} after {after} changes");
            tablet.link.heal();
            tablet.sync().await;
            assert_eq!(tablet.found(), set(1..50), "{fault:?} after {after} changes");
        }
    }
    assert!(times_left > 1);
}

#[tokio::test(start_paused = true)]
async fn a_download_that_is_forbidden_after_a_reassignment_leads_to_the_new_region() {
    let site = Site::new("hold").await;
    site.insert("s", 500..520).await;
    let tablet = site.tablet().await;
    tablet.link.intercept(|request| {
        if request.uri().path().ends_with("/poll") {
            Delivery::Passes
        } else {
            Delivery::ReplyCut(0)
        }
    });
    tablet.try_sync(MINUTE).await.unwrap_err();
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    let forbidden =
        r#"{"error": {"code": "forbidden", "message": "that region is not one of this device's"}}"#;
    tablet.link.intercept(|request| {
        let is_download = request.uri().path().ends_with("/r/fetch");
        if is_download { Delivery::Answered(reply(403, &[], forbidden)) } else { Delivery::Passes }
    });
    assert!(tablet.sync().await.versions.keys().eq(["s"]));
    assert_eq!(tablet.found(), set(500..520));
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_the_region_that_has_its_id_or_is_refused() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.upsert("r", [("t/100".into(), 100)]).await;
    site.upsert("other", [("t/200".into(), 200)]).await;
    site.call("PUT", "regions/s", json!({})).await;
    site.call("PUT", "devices/t", json!({"regions": ["s", "r", "other"]})).await;
    tablet.sync().await;

    assert_eq!(tablet.engine.delete(&["t/100", "t/200"]).unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(tablet.found(), set((0..50).chain([100, 200])));
    tablet.engine.delete(&["t/100"]).unwrap();
    assert_eq!(tablet.found(), set((0..50).chain([200])));
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([200])));
    assert_eq!(site.call("GET", "regions/r", Value::Null).await["count"], 50);
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_a_region_that_was_left_however_long_ago() {
    for (has_seen_it_shared, days) in [(false, 0), (false, 10), (true, 0), (true, 10)] {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        tablet.add(100..102);
        if has_seen_it_shared {
            tablet.sync().await;
        }
        site.call("PUT", "regions/s", json!({})).await;
        site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        for _ in 0..2 {
            tablet.sync().await;
            tablet.finish_upkeep();
        }
        pass(&tablet, days * DAY).await;

        tablet.add([102]);
        tablet.engine.delete(&["t/102"]).unwrap();
        assert_eq!(tablet.engine.status().pending, 2);
        tablet.engine.delete(&["t/100"]).unwrap();
        tablet.sync().await;
        let count = &site.call("GET", "regions/r", Value::Null).await["count"];
        assert_eq!(count, 51, "{has_seen_it_shared}, {days} days");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_holds_in_a_region_that_was_left_and_comes_back_from_an_older_bundle() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..102);
    tablet.sync().await;
    let bundle = Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap();
    tablet.engine.delete(&["t/100", "t/101"]).unwrap();
    tablet.try_add("101", 201).unwrap();
    site.call("PUT", "regions/s", json!({})).await;
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    for _ in 0..2 {
        tablet.sync().await;
        tablet.finish_upkeep();
    }
    pass(&tablet, 10 * DAY).await;

    let token = site.token("t", &["r"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.engine.seed(&bundle).await.unwrap();
    // The bundle is older than the correction, so the tablet searches its own.
    assert_eq!(tablet.found(), set((0..50).chain([201])));
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain([201])));
}

#[tokio::test(start_paused = true)]
async fn a_revoked_tablet_keeps_searching_and_a_new_token_sends_its_captures() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    site.call("DELETE", "devices/t", Value::Null).await;
    tablet.add(100..103);
    assert!(matches!(tablet.try_sync(MINUTE).await, Err(Error::Unauthorized(_))));
    assert_eq!((tablet.engine.status().pending, tablet.found()), (3, set((0..50).chain(100..103))));

    let token = site.token("t", &["r"]).await;
    tablet.restart(|_, options| options.token = Some(token)).sync().await;
    assert_eq!(site.feed("r").await, [100, 101, 102]);
}

#[tokio::test(start_paused = true)]
async fn a_retry_is_known_by_its_record_in_a_region_that_is_joined_again() {
    let site = Site::new("share").await;
    site.insert("s", 500..520).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add([100]);
    // It leaves before any receipt has said that the capture is shared.
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    tablet.sync().await;

    let bundle = Bundle::open(site.fetch("GET", "regions/r/bundle", Value::Null).await).unwrap();
    let token = site.token("t", &["r"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.engine.seed(&bundle).await.unwrap();
    assert!(tablet.found().contains(&100));
    tablet.add([100]);
    assert_eq!(tablet.try_add("100", 200).unwrap_err().kind(), ErrorKind::Conflict);
    tablet.sync().await;
    assert_eq!(site.feed("r").await, [100]);
}

#[tokio::test(start_paused = true)]
async fn a_former_regions_confirmed_captures_stay_so_after_a_new_token_or_its_deletion() {
    for (mode, is_deleted) in [("hold", false), ("share", false), ("share", true)] {
        let site = Site::new(mode).await;
        site.insert("s", 500..520).await;
        let mut tablet = site.tablet().await;
        tablet.add(100..103);
        tablet.sync().await;
        site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
        tablet.sync().await;
        if is_deleted {
            site.call("DELETE", "regions/r", Value::Null).await;
        } else {
            let token = site.token("t", &["s"]).await;
            tablet = tablet.restart(|_, options| options.token = Some(token));
        }
        for _ in 0..2 {
            tokio::time::advance(120 * MINUTE).await;
            tablet.sync().await;
        }
        assert_eq!(tablet.found(), set(500..520));
    }
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn a_region_gets_its_deletes_for_as_long_as_a_moved_tablet_searches_it() {
    let site = Site::with_dim("hold", 384).await;
    site.insert("s", 1000..9000).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.link.throttle();
    tablet.run_in_background();
    site.call("PUT", "devices/t", json!({"regions": ["s"]})).await;
    let old_records = || tablet.found_in(cellsync::Scope::Region("r"));
    for number in 0..3 {
        tokio::time::sleep(4 * SECOND).await;
        site.delete(&[&format!("r{number}")]).await;
        tokio::time::sleep(20 * SECOND).await;
        assert_eq!(old_records(), set(number + 1..50));
    }
    let device = site.call("GET", "status", Value::Null).await["devices"][0].to_string();
    assert!(device.contains("8000"), "the download's progress is not shown: {device}");

    tokio::time::sleep(10 * MINUTE).await;
    tablet.link.requests.lock().clear();
    tokio::time::sleep(30 * MINUTE).await;
    assert!(tablet.link.requests.lock().iter().all(|(_, url)| !url.contains("/regions/r/")));
    let status = tablet.engine.status();
    assert_eq!((status.count, status.complete, status.last_error), (8000, true, None));
}

#[tokio::test(start_paused = true)]
async fn the_cloud_hears_how_far_a_first_download_has_got_when_a_sync_ends_on_its_budget() {
    let site = Site::with_dim("hold", 384).await;
    site.insert("r", 50..8000).await;
    let tablet = site.tablet().await;
    let options = cellsync::SyncOptions { max_bytes: Some(1_900_000), ..Default::default() };
    tablet.engine.sync(options).await.unwrap_err();
    let device = &site.call("GET", "status", Value::Null).await["devices"][0];
    let records = device["downloads"]["r"]["records"].as_u64();
    assert!(records.is_some_and(|records| (3000..5000).contains(&records)), "{device}");
}
