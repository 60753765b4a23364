//! Weeks in which no node runs, with the retentions of production.

use std::sync::Arc;

use serde_json::json;
use tokio::time::sleep;

use super::calendars::{DAY, cluster};
use crate::rig::*;

/// A cluster on a bucket that has a clock of its own.
fn on_a_bucket() -> (Cluster, Arc<Dates>) {
    let mut cluster = cluster();
    let dates = cluster.give_store_a_clock();
    (cluster, dates)
}

/// Deletes a record, lets `days` pass with no node, and runs one until 46 days after the delete, but
/// for a day at least. The region may be written to as soon as that node runs.
async fn assert_erased_despite_outage(cluster: Cluster, days: u32, is_written_to: bool) {
    let node = cluster.start().await;
    // A calendar that was once far ahead must not stop later outages from counting.
    node.calendar.set_error_days(365);
    sleep(DAY).await;
    node.calendar.set_error_days(0);
    sleep(DAY).await;
    node.upsert("north", &["the deleted one", "kept"]).await;
    node.region("north").await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["the deleted one"]})).await;
    let version = node.region("north").await.0;
    cluster.kill(&node);
    sleep(days * DAY).await;
    let node = cluster.start().await;
    let began = tokio::time::Instant::now();
    if is_written_to {
        node.upsert("north", &["new"]).await;
        assert_eq!(node.region("north").await.1, 2);
    }
    sleep(46_u32.saturating_sub(days).max(1) * DAY).await;
    assert!(!cluster.has_stored("the deleted one").await, "kept past its date, {days} days down");
    assert_eq!(node.region("north").await.1, 1 + u64::from(is_written_to));
    if began.elapsed() < 7 * DAY {
        node.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
        assert_eq!(node.region("north").await.1, 1);
    }
    cluster.kill(&node);
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_whole_cloud_puts_no_erasure_off() {
    for days in [5, 14, 20, 22, 24, 30, 37, 40, 400] {
        for is_written_to in [false, true] {
            assert_erased_despite_outage(on_a_bucket().0, days, is_written_to).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_on_a_folder_whose_machine_has_stayed_on_puts_no_erasure_off() {
    for days in [5, 20, 40] {
        let mut cluster = cluster();
        cluster.stays_booted = true;
        assert_erased_despite_outage(cluster, days, true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_calendar_lengthens_no_outage_on_a_machine_that_has_stayed_on() {
    for (before, after) in [(-40, 0), (0, 40)] {
        let mut cluster = cluster();
        cluster.stays_booted = true;
        let node = cluster.start_misdated(before).await;
        Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
        cluster.kill(&node);
        sleep(28 * DAY).await;
        let node = cluster.start_misdated(after).await;
        sleep(DAY).await;
        assert_eq!(node.captured("north").await, ["t/1"]);
        cluster.kill(&node);
    }
}

async fn time_warning(node: &Member) -> Option<String> {
    let warnings = node.get("/v1/status").await["warnings"].take();
    let mut warnings = warnings.as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    warnings.find(|warning| warning.contains("no second clock")).map(String::from)
}

/// After a new boot, one calendar can't tell such an outage from its own error.
#[tokio::test(start_paused = true)]
async fn an_outage_that_only_one_clock_saw_puts_erasure_off_and_the_status_says_so() {
    let cluster = cluster();
    let node = cluster.start().await;
    node.upsert("north", &["the deleted one", "kept"]).await;
    node.ok("POST /v1/regions/north/changes", json!({"delete": ["the deleted one"]})).await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    assert_eq!(time_warning(&node).await, None);
    cluster.kill(&node);
    sleep(40 * DAY).await;

    let node = cluster.start().await;
    sleep(29 * DAY).await;
    assert_eq!(node.captured("north").await, ["t/1"]);
    let warning = time_warning(&cluster.start_idle().await).await.unwrap();
    assert!(warning.contains("960 hours"), "{warning}");
    sleep(17 * DAY).await;
    assert!(!cluster.has_stored("the deleted one").await);
    sleep(2 * DAY).await;
    assert_eq!(time_warning(&node).await, None);
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_two_clocks_saw_leaves_no_warning() {
    let (cluster, _) = on_a_bucket();
    cluster.kill(&cluster.start().await);
    sleep(40 * DAY).await;
    assert_eq!(time_warning(&cluster.start().await).await, None);
}

#[tokio::test(start_paused = true)]
async fn what_fell_due_during_an_outage_is_erased_within_a_day() {
    for is_written_to in [false, true] {
        assert_erased_despite_outage(on_a_bucket().0, 60, is_written_to).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_capture_is_erased_in_time_at_whichever_step_an_outage_begins() {
    // On day 0, the delete is not even published.
    for (first_day, last_day) in [(0, 60), (1, 60), (16, 44), (25, 60), (29, 42), (35, 44)] {
        let cluster = on_a_bucket().0;
        let node = cluster.start().await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        let capture = add_with("1", "\"secret one\"");
        tablet.upload(&node, &[], &[Tablet::frame((1, 1), None, &[capture])]).await;
        tablet.capture(&node, 2).await;
        node.region("north").await;
        node.ok("POST /v1/regions/north/changes", json!({"delete": ["t/1"]})).await;
        sleep(first_day * DAY).await;
        cluster.kill(&node);
        sleep((last_day - first_day) * DAY).await;

        let node = cluster.start().await;
        tablet.capture(&node, 3).await;
        sleep(46_u32.saturating_sub(last_day).max(1) * DAY).await;
        assert!(!cluster.has_stored("secret one").await, "down from day {first_day} to {last_day}");
        assert_eq!(node.region("north").await.1, 2);
        cluster.kill(&node);
    }
}

#[tokio::test(start_paused = true)]
async fn no_one_clock_makes_an_outage_longer_than_it_was() {
    for errors in [-40, 40].into_iter().flat_map(|days| (0..4).map(move |at| (at, days))) {
        let error = |at| if errors.0 == at { errors.1 } else { 0 };
        let (cluster, dates) = on_a_bucket();
        dates.calendar.set_error_days(error(0));
        let node = cluster.start_misdated(error(1)).await;
        Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
        cluster.kill(&node);
        sleep(28 * DAY).await;
        dates.calendar.set_error_days(error(2));
        let node = cluster.start_misdated(error(3)).await;
        sleep(DAY).await;
        assert_eq!(node.captured("north").await, ["t/1"], "{errors:?}");
        cluster.kill(&node);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_slow_to_start_after_an_outage_ages_nothing_that_another_has_taken() {
    let (cluster, _) = on_a_bucket();
    cluster.kill(&cluster.start().await);
    sleep(40 * DAY).await;
    let mishap = Some(("outages", Mishap::Frozen(tokio::time::Instant::now() + seconds(20))));
    let slow = cluster.start_on(Link { mishap: mishap.into(), ..cluster.link() });
    let misdated = async {
        wait(1).await;
        let node = cluster.start_misdated(-40).await;
        Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
        node
    };
    let (slow, node) = tokio::join!(slow, misdated);
    tokio::spawn(slow.unwrap().node.background());
    sleep(2 * DAY).await;
    assert_eq!(node.captured("north").await, ["t/1"]);
}
