//! What a restore does about all that was revoked and deleted after its backup.

mod absence;
mod audits;
mod authorities;
mod backups;
mod beginnings;
mod branches;
mod bridges;
mod carrying;
mod damage;
mod deleted_regions;
mod exclusion;
mod interrupted;
mod late_writes;
mod lost_time;
mod model;
mod notes;
mod old_decisions;
mod parting;
mod random;
mod repairs;
mod revivals;
mod rewrites;
mod settings;
mod slips;
mod snapshots;
mod sound_objects;
mod unrestored;
mod updates;
mod versions;
mod written_snapshots;

use std::time::Duration;

use cellsync_cloud::api::{Carried, Restore};
use cellsync_cloud::{Error, Tuning};
use cellsync_protocol::v2::{Poll, Write};
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::rig::*;

const CHANGE: &str = "POST /v1/regions/north/changes";

async fn restore(node: &Member, lost: &Cluster, accept_loss: bool) -> Result<Carried, Error> {
    let restore = Restore { accept_loss, ..Restore::default() };
    Ok(node.node.restore_after(lost.objects.clone(), restore).await?.carried.unwrap())
}

/// Checks that a restore stops because of `cause`, and that it lists that once loss is accepted.
async fn restore_accepting(node: &Member, lost: &Cluster, cause: &str) -> Carried {
    let refusal = restore(node, lost, false).await.unwrap_err().to_string();
    assert!(refusal.contains(cause) && refusal.contains("--accept-loss"), "{refusal}");
    let carried = restore(node, lost, true).await.unwrap();
    assert!(carried.faults.iter().any(|fault| fault.contains(cause)), "{carried:?}");
    carried
}

/// Checks that a copy which awaits its restore refuses a write.
async fn assert_refused(node: &Member, line: &str, body: Value) {
    let (status, answer) = node.ask(line, body).await;
    assert!(status == 503 && answer.to_string().contains("cellsync restore"), "{line}: {answer}");
}

/// Sends `frames` at once, and again and again for as long as a restore has closed the cloud.
async fn upload_through_closure(tablet: &Tablet, node: &Member, frames: &[Vec<u8>]) {
    loop {
        let answer = tablet.send(node, Tablet::body(&[], frames)).await;
        if answer.status() == 200 {
            return;
        }
        let refusal = String::from_utf8_lossy(answer.body());
        assert!(answer.status() == 503 && refusal.contains("restore_needed"), "{refusal}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Those of `ids` that the region `north` has.
async fn present(node: &Member, ids: &str) -> String {
    let mut found = Vec::new();
    for id in ids.split(' ') {
        let status = node.ask(&format!("GET /v1/regions/north/records/{id}"), Value::Null).await.0;
        found.extend((status == 200).then_some(id));
    }
    found.join(" ")
}

#[tokio::test(start_paused = true)]
async fn revocations_and_deletes_are_carried_over_from_the_lost_store() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start_idle().await;
    node.upsert("north", &["a", "b", "c"]).await;
    node.upsert("south", &["a"]).await;
    let (stolen, kept) =
        (Tablet::enroll(&node, "stolen", "north").await, Tablet::enroll(&node, "t", "north").await);
    kept.capture(&node, 1).await;
    let key = node.ok("POST /v1/keys", json!({"role": "admin", "name": "leaked"})).await;
    let backup = lost.backup();

    node.ok("DELETE /v1/devices/stolen", Value::Null).await;
    node.ok("DELETE /v1/keys/leaked", Value::Null).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    kept.upload(&node, &[], &[Tablet::frame((1, 2), None, &[delete("1")])]).await;
    node.ok("DELETE /v1/regions/south", Value::Null).await;
    node.hold("north").await;
    let newer = Tablet::enroll(&node, "newer", "north").await;

    let (restored, untouched) = (backup.start_idle().await, lost.stored("").await);
    let before = backup.stored("").await;
    assert_eq!(restored.ask("POST /v1/restore", json!({})).await.0, 409);
    assert_eq!(backup.stored("").await, before);
    let carried = restore(&restored, &lost, false).await.unwrap();
    assert_eq!((carried.devices, carried.keys, carried.deletes), (2, 1, 2));
    assert_eq!(lost.stored("").await, untouched);

    assert_eq!(stolen.poll(&restored, &Poll::default()).await, Err(401));
    assert!(kept.poll(&restored, &Poll::default()).await.is_ok());
    assert!(newer.poll(&restored, &Poll::default()).await.is_ok());
    let leaked = restored.with_key(key["key"].as_str().unwrap());
    assert_eq!(leaked.ask("GET /v1/status", Value::Null).await.0, 401);
    assert_eq!(present(&restored, "a b c t%2F1").await, "b c");
    assert_eq!(restored.ask("GET /v1/regions/south", Value::Null).await.0, 404);
    assert_eq!(restored.get("/v1/regions/north").await["captures"], "hold");

    // A second restore undoes nothing that was done after the first.
    restored.upsert("north", &["a"]).await;
    restored.ok("DELETE /v1/devices/newer", Value::Null).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "a").await, "a");
    assert_eq!(newer.poll(&restored, &Poll::default()).await, Err(401));
}

#[tokio::test(start_paused = true)]
async fn a_lost_rollback_is_repeated_and_a_delete_that_it_undid_is_not() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let good = node.upsert("north", &["a", "b"]).await;
    node.region("north").await;
    node.upsert("north", &["mistake"]).await;
    let backup = lost.backup();
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;
    node.ok(CHANGE, json!({"delete": ["b"]})).await;

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "a b mistake").await, "a");
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_is_damaged_or_is_not_the_lost_one_is_refused() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a", "b", "c"]).await;
    let (backup, stranger) = (lost.backup(), Cluster::new(Tuning::default()).backup().backup());
    stranger.start_idle().await.upsert("north", &["a"]).await;
    for id in ["a", "b", "c"] {
        node.ok(CHANGE, json!({"delete": [id]})).await;
    }
    let slots = lost.stored("regions/north/slots").await;
    lost.objects.delete(&slots.keys().nth_back(1).unwrap().as_str().into()).await.unwrap();

    let restored = backup.start_idle().await;
    for (other, cause) in
        [(&backup, "very one"), (&stranger, "another cloud"), (&lost, "lacks slot")]
    {
        let refusal = restore(&restored, other, false).await.unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(restored.region("north").await, (1, 3));
    assert_eq!(restore(&restored, &lost, true).await.unwrap().faults.len(), 1);
    assert_eq!(present(&restored, "a b c").await, "b");
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_was_deleted_stays_so_whenever_its_tablet_sends_it_again() {
    for sends_first in [false, true] {
        sending_again(sends_first).await;
    }
}

async fn sending_again(sends_first: bool) {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let backup = lost.backup();
    let frames = [
        Tablet::frame((1, 1), None, &[add("gone"), add("reused"), add("kept")]),
        Tablet::frame((1, 4), None, &[add("reused"), delete("kept")]),
        Tablet::frame((2, 1), Some((1, 5)), &[add("kept")]),
    ];
    tablet.upload(&node, &[], &frames[..1]).await;
    node.ok(CHANGE, json!({"delete": ["t/gone", "t/reused"]})).await;
    tablet.upload(&node, &[], &frames[1..]).await;

    let restored = backup.start_idle().await;
    if sends_first {
        tablet.upload(&restored, &[], &frames).await;
    }
    restore(&restored, &lost, false).await.unwrap();
    tablet.upload(&restored, &[], &frames).await;
    assert_eq!(present(&restored, "t%2Fgone t%2Freused t%2Fkept").await, "t%2Freused t%2Fkept");
    assert_eq!(restored.captured("north").await, node.captured("north").await);
}

#[tokio::test(start_paused = true)]
async fn a_reused_key_survives_a_tablet_that_sends_it_again_during_the_restore() {
    for delay_ms in (0..1500).step_by(50) {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start().await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        tablet.capture(&node, 1).await;
        let backup = lost.backup();
        let frames = [Tablet::frame((1, 2), None, &[delete("1"), add("1")])];
        tablet.upload(&node, &[], &frames).await;

        let (slow, other) = (backup.start_idle().await, backup.start_idle().await);
        *slow.link.write_delay.lock() = Duration::from_millis(100);
        let send_again = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            upload_through_closure(&tablet, &other, &frames).await
        };
        tokio::join!(biased; restore(&slow, &lost, false), send_again).0.unwrap();
        assert_eq!(present(&other, "t%2F1").await, "t%2F1", "after {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_carried_delete_spares_a_capture_that_the_lost_store_never_saw() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let backup = lost.backup();
    let frames = [
        Tablet::frame((1, 1), None, &[add("own"), add("office"), add("gone"), delete("own")]),
        Tablet::frame((1, 5), None, &[add("own"), add("office")]),
    ];
    tablet.upload(&node, &[], &frames[..1]).await;
    node.ok(CHANGE, json!({"delete": ["t/office", "t/gone"]})).await;

    let restored = backup.start_idle().await;
    tablet.upload(&restored, &[], &frames).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "t%2Fown t%2Foffice t%2Fgone").await, "t%2Fown t%2Foffice");
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_repeats_no_delete_though_a_tablet_has_reused_a_key() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let backup = lost.backup();
    tablet.upload(&node, &[], &[Tablet::frame((1, 1), None, &[delete("1"), add("1")])]).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;

    let restored = backup.start_idle().await;
    for name in backup.stored("nodes").await.into_keys() {
        backup.objects.delete(&name.into()).await.unwrap();
    }
    restore(&restored, &lost, false).await.unwrap();
    restored.upsert("north", &["a"]).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "a t%2F1").await, "a t%2F1");
}

#[tokio::test(start_paused = true)]
async fn an_add_that_a_tablet_left_out_is_not_replayed_over_its_reused_key() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let backup = lost.backup();
    let newer = add_with("reused", "\"newer\"");
    let reuse = [delete("reused"), newer, add("gone"), add("last")];
    let first = Tablet::frame((1, 1), None, &[add("first"), add("reused")]);
    tablet.upload(&node, &[], &[first, Tablet::frame((2, 1), Some((1, 2)), &reuse)]).await;
    node.ok(CHANGE, json!({"delete": ["t/gone"]})).await;

    // The tablet has erased the add that it deleted, and is cut off while it sends the rest again.
    let restored = backup.start_idle().await;
    let first = Tablet::frame((1, 1), None, &[add("first")]);
    tablet.upload(&restored, &[], &[first, Tablet::frame((2, 1), Some((1, 1)), &reuse[..2])]).await;
    for _ in 0..2 {
        restore(&restored, &lost, false).await.unwrap();
        tablet.upload(&restored, &[], &[Tablet::frame((2, 3), Some((2, 2)), &reuse[2..])]).await;
        assert_eq!(restored.get("/v1/regions/north/records/t%2Freused").await["payload"], "newer");
        assert_eq!(present(&restored, "t%2Ffirst t%2Fgone t%2Flast").await, "t%2Ffirst t%2Flast");
    }
    let last = "/v1/regions/north/records/t%2Flast";
    assert_eq!(restored.get(last).await["vector"], node.get(last).await["vector"]);
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_went_with_its_region_stays_deleted_when_it_is_sent_again() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let backup = lost.backup();
    tablet.capture(&node, 1).await;
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    tablet.capture(&restored, 1).await;
    tablet.capture(&restored, 2).await;
    assert_eq!(present(&restored, "a t%2F1 t%2F2").await, "t%2F2");
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_that_has_erased_some_of_its_deletes_is_refused() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start().await;
    node.upsert("north", &["a", "b"]).await;
    let restored = lost.backup().start_idle().await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    wait(1800).await;
    node.ok(CHANGE, json!({"delete": ["b"]})).await;
    for id in ["c", "d", "e", "f"] {
        restored.upsert("north", &[id]).await;
    }
    let refusal = restore(&restored, &lost, false).await.unwrap_err().to_string();
    assert!(refusal.contains("retention"), "{refusal}");
    restore(&restored, &lost, true).await.unwrap();
    assert_eq!(present(&restored, "a b c").await, "a c");
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_a_collection_overtakes_says_what_it_could_not_carry_over() {
    let (mut faults, mut confirmed_writes, mut whole_restores) = (Vec::new(), 0, 0);
    for delay_ms in (5..6000).step_by(100) {
        let lost = Cluster::new(Tuning { store_timeout: seconds(3600), ..Tuning::tiny() });
        let node = lost.start_idle().await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        let version = node.upsert("north", &["a"]).await;
        node.upsert("north", &["b"]).await;
        node.region("north").await;
        let backup = lost.backup();
        node.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
        tablet.capture(&node, 1).await;
        node.ok(CHANGE, json!({"delete": ["a", "t/1"]})).await;

        let paused = backup.start_idle().await;
        *paused.link.read_delay.lock() = Duration::from_millis(10);
        let (carried, written) = tokio::join!(restore(&paused, &lost, true), async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            paused.link.cut.send_replace(true);
            let other = backup.start().await;
            wait(5).await;
            // A node that starts after the restore has marked the store takes no write.
            let (status, answer) = other.ask(CHANGE, upserts(&["c"])).await;
            assert!(status == 200 || answer["error"]["code"] == "restore_needed", "{answer}");
            wait(600).await;
            paused.link.cut.send_replace(false);
            if status == 200 { "c" } else { "" }
        });
        let node = backup.start_idle().await;
        assert_eq!(present(&node, "c").await, written, "after {delay_ms} ms");
        confirmed_writes += usize::from(!written.is_empty());
        match carried {
            Ok(carried) if carried.faults.is_empty() => {
                whole_restores += 1;
                assert_eq!(present(&node, "a b c t%2F1").await, written, "after {delay_ms} ms");
            }
            Ok(carried) => faults.extend(carried.faults),
            Err(error) => assert!(matches!(error, Error::Unavailable(_)), "{delay_ms}: {error}"),
        }
    }
    assert!(confirmed_writes > 0 && whole_restores > 0, "{confirmed_writes}, {whole_restores}");
    assert!(faults.iter().any(|fault| fault.starts_with("the writes to north")), "{faults:?}");
}
