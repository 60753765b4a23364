//! Tablets that are online only now and then. What one visit has moved must count in the next.

use std::time::Duration;

use serde_json::json;
use tokio::time::Instant;

use crate::link::Stretches;
use crate::site::*;

/// Gives a tablet 200 kbps for `online` every few `days`, after `records` large ones and a delete,
/// while the region gains one a day. Returns the visits and the bytes that the delete took to arrive.
async fn visit(records: u64, days: u64, online: Duration) -> (u64, u64) {
    let mut site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    site.insert_large(100..100 + records).await;
    let (version, mut bytes) = (site.delete(&["r0"]).await, 0);
    tablet.link.throttle();
    for visits in 1..30 {
        tablet = tablet.restart(|_, _| {});
        _ = tablet.try_sync(online).await;
        let status = tablet.engine.status();
        bytes += status.received_bytes;
        if status.versions["r"] >= version {
            return (visits, bytes);
        }
        for day in 0..days {
            site.insert("r", [1_000_000 + visits * days + day]).await;
            site.keep_up_for(DAY).await;
        }
        // A busy node's cache would have let the pack go as well.
        site.restart_node().await;
    }
    panic!("the delete never arrives");
}

#[tokio::test(start_paused = true)]
async fn a_comparison_that_outlasts_its_version_keeps_what_it_has_fetched() {
    let (_, bytes) = visit(10_000, 3, 5 * MINUTE).await;
    assert!(bytes < 60_000_000, "a change of 40 MB took {bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_pack_resumes_after_days_offline() {
    for days in [3, 10] {
        let (visits, bytes) = visit(1000, days, 2 * MINUTE).await;
        assert!(visits == 2 && bytes < 5_000_000, "4 MB took {visits} visits and {bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn visits_add_up_though_each_is_shorter_than_a_request_and_a_month_after_the_last() {
    let (_, bytes) = visit(500, 35, 20 * SECOND).await;
    assert!(bytes < 3_500_000, "a change of 2 MB took {bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_comparison_is_given_up_once_its_version_is_rolled_back() {
    let site = Site::new("hold").await;
    let good = site.insert_large(100..10_100).await;
    let tablet = site.tablet().await;
    let whole = tablet.sync().await.received_bytes;
    tablet.link.throttle();
    site.insert_large(20_000..30_000).await;
    tablet.try_sync(MINUTE).await.unwrap_err();
    site.call("POST", "regions/r/rollback", json!({"version": good})).await;
    let bytes = tablet.try_sync(DAY).await.unwrap().received_bytes - whole;
    assert!(bytes < whole / 2, "the region is {whole} bytes, and no net change took {bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_backlog_drains_though_each_life_of_the_app_carries_less_than_eight_captures() {
    for millis in [1200, 4000] {
        let site = Site::with_dim("hold", 1536).await;
        let mut tablet = site.tablet().await;
        tablet.sync().await;
        tablet.add(100..116);
        *tablet.link.pace.lock() = (Duration::from_micros(125), SECOND / 50);
        for _ in 0..20 {
            let (since, length) = (Instant::now(), Duration::from_millis(millis));
            let stretches = Stretches { since, length, handshake: Duration::ZERO };
            *tablet.link.stretches.lock() = Some(stretches);
            tablet = tablet.restart(|_, _| {});
            _ = tablet.try_sync(length).await;
            tokio::time::sleep(MINUTE).await;
        }
        assert_eq!(site.feed("r").await, Vec::from_iter(100..116), "lives of {millis} ms");
    }
}

/// Overwrites the large records, under the same ids.
async fn overwrite(site: &Site) {
    let payload = "y".repeat(4000);
    let record = |n: u64| json!({"id": format!("r{n}"), "vector": vector(n + 1, site.dim), "payload": payload});
    let changes = json!({"upsert": Vec::from_iter((100..10_100).map(record))});
    site.call("POST", "regions/r/changes", changes).await;
}

#[tokio::test(start_paused = true)]
async fn a_comparison_is_given_up_once_its_overwrites_are_rolled_back() {
    for restarts in [false, true] {
        let site = Site::new("hold").await;
        let good = site.insert_large(100..10_100).await;
        let tablet = site.tablet().await;
        let whole = tablet.sync().await.received_bytes;
        tablet.link.throttle();
        overwrite(&site).await;
        tablet.try_sync(MINUTE).await.unwrap_err();
        site.call("POST", "regions/r/rollback", json!({"version": good})).await;
        let (tablet, before) =
            if restarts { (tablet.restart(|_, _| {}), 0) } else { (tablet, whole) };
        let bytes = tablet.try_sync(DAY).await.unwrap().received_bytes - before;
        assert!(bytes < whole / 2, "the region is {whole} bytes, and no net change took {bytes}");
        let record = tablet.engine.get("r5000").unwrap().unwrap();
        assert!(record.payload.unwrap().contains('x'));
    }
}

#[tokio::test(start_paused = true)]
async fn rollbacks_of_other_writes_cost_a_comparison_little() {
    for is_first_download in [false, true] {
        let site = Site::new("hold").await;
        site.insert_large(100..10_100).await;
        let tablet = site.tablet().await;
        if !is_first_download {
            tablet.sync().await;
        }
        overwrite(&site).await;
        let before = tablet.engine.status().received_bytes;
        let whole = tablet.copy(1).sync().await.received_bytes;
        tablet.link.throttle();
        for number in 20_000..20_004 {
            tablet.try_sync(2 * MINUTE).await.unwrap_err();
            let good = site.insert("r", [number]).await;
            site.delete(&["r0"]).await;
            site.call("POST", "regions/r/rollback", json!({"version": good})).await;
        }
        let status = tablet.try_sync(DAY).await.unwrap();
        let bytes = status.received_bytes - before;
        assert!(bytes < whole + whole / 20, "a change of {whole} bytes took {bytes}");
        assert_eq!(status.count, 10_054);
    }
}

/// Each visit has room for three times what has changed, but not for the lists of the changed cells.
#[tokio::test(start_paused = true)]
async fn visits_a_month_apart_add_up_though_every_cell_changes_between_them() {
    let mut site = Site::new("hold").await;
    site.insert("r", 100..10_100).await;
    site.call("POST", "retrain", json!({})).await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    let version = site.delete(&["r0"]).await;
    tablet.link.throttle();
    for visit in 1..6 {
        site.insert("r", 20_000 + visit * 100..20_100 + visit * 100).await;
        site.keep_up_for(35 * DAY).await;
        site.restart_node().await;
        tablet = tablet.restart(|_, _| {});
        _ = tablet.try_sync(2 * SECOND).await;
    }
    assert!(tablet.engine.status().versions["r"] >= version, "the delete never arrives");
}

/// See journal/bugs/open-visits-too-short-for-the-cells.md.
#[tokio::test(start_paused = true)]
#[should_panic = "the delete never arrives"]
async fn visits_a_month_apart_add_up_though_none_carries_the_list_of_cells() {
    let mut site = Site::new("hold").await;
    site.insert("r", 100..10_100).await;
    site.call("POST", "retrain", json!({})).await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    let version = site.delete(&["r0"]).await;
    for visit in 1..6 {
        site.insert("r", 20_000 + visit * 100..20_100 + visit * 100).await;
        site.keep_up_for(35 * DAY).await;
        site.restart_node().await;
        tablet = tablet.restart(|_, _| {});
        let within = cellsync::SyncOptions::within(MINUTE);
        _ = tablet.engine.sync(cellsync::SyncOptions { max_bytes: Some(10_000), ..within }).await;
    }
    assert!(tablet.engine.status().versions["r"] >= version, "the delete never arrives");
}
