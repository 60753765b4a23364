//! Wrong calendars, with the retentions of production.

use std::time::Duration;

use cellsync_cloud::Tuning;
use serde_json::json;
use tokio::time::sleep;

use crate::rig::*;

const HOUR: Duration = Duration::from_hours(1);
pub const DAY: Duration = Duration::from_hours(24);
/// In days.
const ERRORS: [i64; 4] = [-365, -40, 40, 365];

/// Duties that have no bearing on retention are rare, so that months pass quickly.
pub fn cluster() -> Cluster {
    let (heartbeat_interval, health_interval, publish_interval) = (HOUR, HOUR, HOUR / 6);
    Cluster::new(Tuning {
        heartbeat_interval,
        health_interval,
        publish_interval,
        ..Tuning::default()
    })
}

/// When a calendar is wrong.
#[derive(Clone, Copy, Debug)]
enum Spell {
    /// From the start of the store's first node until the write under test.
    FromTheStart,
    /// For that write alone.
    OneWrite,
    /// From a restart straight after it, for good.
    AfterARestart,
}

const SPELLS: [Spell; 3] = [Spell::FromTheStart, Spell::OneWrite, Spell::AfterARestart];

/// The node that goes on after `write`, which comes `age` into the life of a region.
async fn write_with_error(
    cluster: &Cluster,
    (spell, days): (Spell, i64),
    age: Duration,
    write: impl AsyncFnOnce(&Member),
) -> Member {
    let at_start = if matches!(spell, Spell::FromTheStart) { days } else { 0 };
    let node = cluster.start_misdated(at_start).await;
    node.upsert("north", &["first"]).await;
    sleep(age).await;
    if matches!(spell, Spell::OneWrite) {
        node.calendar.set_error_days(days);
    }
    write(&node).await;
    node.region("north").await;
    node.calendar.set_error_days(0);
    if !matches!(spell, Spell::AfterARestart) {
        return node;
    }
    cluster.kill(&node);
    cluster.start_misdated(days).await
}

fn cases() -> impl Iterator<Item = (Spell, i64)> {
    SPELLS.into_iter().flat_map(|spell| ERRORS.map(|days| (spell, days)))
}

#[tokio::test(start_paused = true)]
async fn the_feed_keeps_a_capture_for_its_retention_whatever_the_calendar() {
    for case in cases() {
        let cluster = cluster();
        let capture =
            async |node: &Member| Tablet::enroll(node, "t", "north").await.capture(node, 1).await;
        let node = write_with_error(&cluster, case, 2 * DAY, capture).await;
        sleep(30 * DAY - 2 * HOUR).await;
        assert_eq!(node.captured("north").await, ["t/1"], "{case:?}");
        sleep(DAY).await;
        assert_eq!(node.captured("north").await, [""; 0], "{case:?}");
        cluster.kill(&node);
    }
}

#[tokio::test(start_paused = true)]
async fn a_version_can_be_rolled_back_to_for_seven_days_whatever_the_calendar() {
    for case in cases() {
        let (cluster, mut version) = (cluster(), json!(null));
        let supersede = async |node: &Member| {
            version = json!({"version": node.region("north").await.0});
            node.upsert("north", &["second"]).await;
        };
        let node = write_with_error(&cluster, case, DAY, supersede).await;
        sleep(7 * DAY - 2 * HOUR).await;
        let roll_back = async || node.ask("POST /v1/regions/north/rollback", version.clone()).await;
        assert_eq!(roll_back().await.0, 200, "{case:?}");
        sleep(4 * HOUR).await;
        assert_eq!(roll_back().await.0, 410, "{case:?}");
        cluster.kill(&node);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_with_a_calendar_that_is_ahead_takes_nothing_off_those_seven_days() {
    let (cluster, mut version) = (cluster(), json!(null));
    let supersede = async |node: &Member| {
        version = json!({"version": node.region("north").await.0});
        node.upsert("north", &["second"]).await;
    };
    let mut node = write_with_error(&cluster, (Spell::AfterARestart, 40), DAY, supersede).await;
    for days in 41..45 {
        cluster.kill(&node);
        node = cluster.start_misdated(days).await;
    }
    sleep(7 * DAY - HOUR / 6).await;
    let (status, _) = node.ask("POST /v1/regions/north/rollback", version).await;
    assert_ne!(status, 410, "the window ends early");
    assert_eq!(status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_restart_with_a_calendar_that_is_under_an_hour_ahead_shortens_no_window() {
    let cluster = cluster();
    let node = cluster.start().await;
    let version = json!({"version": node.upsert("north", &["first"]).await});
    node.region("north").await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    node.region("north").await;
    cluster.kill(&node);
    let node = cluster.start_ahead(HOUR - HOUR / 12).await;
    sleep(7 * DAY - HOUR / 6).await;
    node.ok("POST /v1/regions/north/rollback", version).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_joins_with_a_calendar_that_is_ahead_shortens_no_window() {
    let cluster = cluster();
    let node = cluster.start().await;
    let version = json!({"version": node.upsert("north", &["first"]).await});
    node.region("north").await;
    node.upsert("north", &["second"]).await;
    node.region("north").await;
    sleep(7 * DAY - HOUR / 6).await;
    let ahead = cluster.start_ahead(HOUR / 3).await;
    ahead.upsert("south", &["a"]).await;
    cluster.kill(&ahead);
    node.region("south").await;
    node.ok("POST /v1/regions/north/rollback", version).await;
}

async fn creep_ahead(stays_booted: bool) {
    let mut cluster = cluster();
    cluster.stays_booted = stays_booted;
    let mut node = cluster.start().await;
    let version = json!({"version": node.upsert("north", &["first"]).await});
    node.region("north").await;
    node.upsert("north", &["second"]).await;
    node.region("north").await;
    for step in 1..=5 {
        cluster.kill(&node);
        node = cluster.start_ahead(step * HOUR / 2).await;
    }
    sleep(7 * DAY - HOUR / 6).await;
    let (status, _) = node.ask("POST /v1/regions/north/rollback", version).await;
    assert_eq!(status, 200, "the window ends early");
}

#[tokio::test(start_paused = true)]
async fn a_calendar_that_creeps_ahead_across_restarts_shortens_no_window() {
    creep_ahead(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_calendar_that_creeps_ahead_across_reboots_shortens_no_window() {
    creep_ahead(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_deleted_record_is_erased_in_46_days_whatever_the_calendar() {
    for case in cases() {
        let cluster = cluster();
        let insert = async |node: &Member| _ = node.upsert("north", &["the deleted one"]).await;
        let node = write_with_error(&cluster, case, HOUR, insert).await;
        node.ok("POST /v1/regions/north/changes", json!({"delete": ["the deleted one"]})).await;
        sleep(46 * DAY).await;
        assert!(!cluster.has_stored("the deleted one").await, "{case:?}");
        cluster.kill(&node);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_keeps_starting_with_a_wrong_calendar_ages_nothing() {
    let cluster = cluster();
    let node = cluster.start().await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    cluster.kill(&node);
    sleep(HOUR).await;
    for round in 0..800 {
        cluster.kill(&cluster.start_misdated(if round % 2 == 0 { 40 } else { 0 }).await);
    }
    let node = cluster.start().await;
    sleep(29 * DAY).await;
    assert_eq!(node.captured("north").await, ["t/1"]);
}

#[tokio::test(start_paused = true)]
async fn ages_outlast_restarts_of_an_idle_cloud_and_the_loss_of_its_clock() {
    let cluster = cluster();
    let mut node = cluster.start().await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    cluster.kill(&node);
    // As in a backup, or a store of an earlier release.
    object_store::ObjectStoreExt::delete(&cluster.objects, &"clock".into()).await.unwrap();
    for day in 1..=31 {
        node = cluster.start_misdated(40).await;
        sleep(DAY).await;
        assert!(day == 30 || node.captured("north").await.is_empty() == (day > 30), "day {day}");
        cluster.kill(&node);
    }
}
