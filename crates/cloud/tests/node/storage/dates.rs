//! What comes before what, whatever the calendars say.

use std::collections::BTreeMap;

use cellsync_protocol::v2::{Health, Poll};
use cellsync_protocol::{Digest, Token, v1};
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};

use super::calendars::{DAY, cluster};
use crate::audit::entries;
use crate::rig::*;
use crate::upgrade::{backdate_last_slot_of, sealed, start_old_node};

const START_OF_2030_MS: u64 = 1_893_456_000_000;

fn health(pending: u64) -> Health {
    Health { pending, free_bytes: 1 << 30, ..Health::default() }
}

async fn report(tablet: &Tablet, node: &Member, pending: u64) {
    tablet.poll(node, &Poll { health: health(pending), ..Poll::default() }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_status_shows_a_tablets_last_poll_and_its_silence_whatever_the_calendars() {
    for (first_error, second_error) in [(365, 0), (0, -40), (0, 365)] {
        let cluster = cluster();
        let first = cluster.start_misdated(first_error).await;
        first.upsert("north", &["a"]).await;
        let tablet = Tablet::enroll(&first, "t", "north").await;
        report(&tablet, &first, 1).await;
        first.node.leave().await.unwrap();
        cluster.kill(&first);

        let second = cluster.start_misdated(second_error).await;
        report(&tablet, &second, 2).await;
        second.calendar.set_error_days(0);
        for (days, condition) in [(0, "behind"), (3, "behind"), (2, "silent")] {
            tokio::time::sleep(days * DAY).await;
            let line = second.get("/v1/devices/t").await;
            assert_eq!((&line["pending"], &line["condition"]), (&json!(2), &json!(condition)));
        }
        cluster.kill(&second);
    }
}

#[tokio::test(start_paused = true)]
async fn a_report_that_an_earlier_release_dated_in_the_future_hides_no_later_one() {
    let cluster = cluster();
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let in_a_year = START_OF_2030_MS + (365 * DAY).as_millis() as u64;
    let reports = BTreeMap::from([(
        ("t", "north"),
        (
            in_a_year,
            Some(1u64),
            true,
            false,
            v1::Health { pending: 1, free_bytes: 1 << 30, ..Default::default() },
        ),
    )]);
    let name = format!("health/{}", Digest::default());
    let object = sealed(1, &postcard::to_stdvec(&reports).unwrap());
    cluster.objects.put(&name.clone().into(), object.into()).await.unwrap();
    let line = node.get("/v1/devices/t").await;
    assert_eq!((&line["pending"], &line["condition"]), (&json!(1), &json!("behind")));

    report(&tablet, &node, 2).await;
    assert_eq!(node.get("/v1/devices/t").await["pending"], 2);
    tokio::time::sleep(DAY).await;
    assert!(!cluster.stored("health").await.contains_key(&name));
}

#[tokio::test(start_paused = true)]
async fn the_audit_lists_writes_in_their_order_whatever_the_calendar() {
    let node = Cluster::lone().await;
    let writes = [
        ("POST /v1/regions/north/changes", upserts(&["a"]), "change"),
        ("POST /v1/devices", json!({"devices": [{"name": "t", "regions": ["north"]}]}), "enroll"),
        ("PUT /v1/regions/north", json!({"captures": "hold"}), "set_region"),
        ("DELETE /v1/devices/t", Value::Null, "revoke"),
    ];
    for ((line, body, _), error_days) in writes.iter().zip([365, 40, 0, -40]) {
        node.calendar.set_error_days(error_days);
        node.ok(line, body.clone()).await;
        wait(1).await;
    }
    let listed = entries(&node, 10).await.into_iter().map(|mut entry| entry["action"].take());
    assert_eq!(Vec::from_iter(listed), writes.map(|(.., action)| action));
}

#[tokio::test(start_paused = true)]
async fn the_date_on_an_old_nodes_heartbeat_ages_nothing() {
    let mut cluster = cluster();
    let dates = cluster.give_store_a_clock();
    start_old_node(&cluster, 3, seconds(3600)).await.abort();
    dates.note_written("nodes/old-3");
    let node = cluster.start_idle().await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    cluster.kill(&node);
    cluster.objects.delete(&"clock".into()).await.unwrap();
    tokio::time::sleep(40 * DAY).await;
    // As when a snapshot is copied back.
    dates.note_written("nodes/old-3");

    let node = cluster.start().await;
    tokio::time::sleep(DAY).await;
    assert_eq!(node.captured("north").await, ["t/1"]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_after_an_upgrade_under_a_calendar_that_was_behind_ages_nothing() {
    let cluster = cluster();
    start_old_node(&cluster, 3, seconds(3600)).await.abort();
    let old = cluster.start_idle().await;
    old.upsert("north", &["first"]).await;
    cluster.kill(&old);
    cluster.objects.delete(&"clock".into()).await.unwrap();
    for log in ["control", "regions/north"] {
        backdate_last_slot_of(&cluster, log).await;
    }
    // Its slots have the store's time too, and an old store needs no audit.
    for name in cluster.stored("audit").await.into_keys() {
        cluster.objects.delete(&name.into()).await.unwrap();
    }

    let slow = cluster.start_misdated(-40).await;
    Tablet::enroll(&slow, "t", "south").await.capture(&slow, 1).await;
    cluster.kill(&slow);
    let node = cluster.start().await;
    tokio::time::sleep(DAY).await;
    assert_eq!(node.captured("south").await, ["t/1"]);
}

#[tokio::test(start_paused = true)]
async fn nodes_agree_on_what_came_last_though_one_started_with_a_wrong_calendar() {
    for error_days in [-40, 40] {
        let cluster = Cluster::new(Default::default());
        let first = cluster.start().await;
        first.upsert("north", &["a"]).await;
        let tablet = Tablet::enroll(&first, "t", "north").await;
        wait(600).await;
        let second = cluster.start_misdated(error_days).await;
        wait(5).await;
        for (node, is_refused) in
            [(&first, true), (&second, false), (&second, true), (&first, false)]
        {
            let mut token: Token = tablet.token.parse().unwrap();
            token.secret[0] ^= u8::from(is_refused);
            _ = Tablet { token: token.expose(), ..tablet.clone() }
                .poll(node, &Poll::default())
                .await;
            wait(1).await;
            let line = first.get("/v1/devices/t").await;
            assert_eq!(line["condition"] == "refused", is_refused, "{error_days}: {line}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_from_before_0_2_under_a_calendar_that_is_ahead_ages_nothing() {
    let cluster = cluster();
    let frozen = concat!(env!("CARGO_MANIFEST_DIR"), "/../frozen/c35b7ec/store");
    let frozen = LocalFileSystem::new_with_prefix(frozen).unwrap();
    for object in frozen.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = frozen.get(&object.location).await.unwrap().bytes().await.unwrap();
        cluster.objects.put(&object.location, bytes.into()).await.unwrap();
    }

    let node = cluster.start_misdated(40).await;
    let warnings = node.get("/v1/status").await["warnings"].to_string();
    assert!(warnings.contains("counts from the upgrade"), "{warnings}");
    cluster.kill(&node);
    let node = cluster.start().await;
    let cursor = node.get("/v1/regions/north/captures").await["next"].take();
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
    tokio::time::sleep(29 * DAY).await;
    assert_eq!(node.captured("north").await.len(), 48, "they are erased early");
    tokio::time::sleep(2 * DAY).await;
    assert_eq!(node.captured("north").await, [""; 0]);
}
