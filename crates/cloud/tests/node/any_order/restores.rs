//! A restore keeps the order that timestamps give, wherever each write has arrived.

use std::collections::BTreeMap;
use std::time::Duration;

use cellsync_cloud::api::Restore;
use object_store::ObjectStoreExt;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::rig::upserts;

const CHANGE: &str = "POST /v1/regions/north/changes";

#[tokio::test(start_paused = true)]
async fn a_resent_capture_undoes_no_write_after_a_restore_without_the_lost_store() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let device = Device::enroll(&node, "north").await;
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    let frames = [home((1, 1), &[add("deleted", 10), add("upserted", 11), add("kept", 12)])];
    device.upload(&node, &frames).await;

    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    let mut change = upserts(&["t/upserted"]);
    change["delete"] = json!(["t/deleted"]);
    restored.ok(CHANGE, change).await;
    device.upload(&restored, &frames).await;
    assert_eq!(payload(&restored, "north", "t/deleted").await, Value::Null);
    assert_eq!(payload(&restored, "north", "t/upserted").await, json!({"of": "t/upserted"}));
    assert_eq!(payload(&restored, "north", "t/kept").await, 12);
}

#[tokio::test(start_paused = true)]
async fn the_writes_beyond_a_damaged_slot_are_salvaged_and_its_own_are_asked_for_again() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &[home((1, 1), &[add("a", 10)])]).await;
    let restored = lost.backup_by_command(&node).await.start_idle().await;
    let damaged = [home((1, 2), &[add("b", 11), delete("a", 12)])];
    device.upload(&node, &damaged).await;
    let (name, slot) = lost.stored("regions/north/slots").await.pop_last().unwrap();
    device.upload(&node, &[home((1, 4), &[add("b", 13), add("c", 14)])]).await;
    // Its entry stays sound, and only its frames are lost.
    lost.objects.put(&name.into(), slot.slice(..slot.len() - 1).into()).await.unwrap();

    let restore = Restore { accept_loss: true, ..Restore::default() };
    restored.node.restore_after(lost.objects.clone(), restore).await.unwrap();
    assert_eq!(payload(&restored, "north", "t/a").await, Value::Null);
    let reply = device.ask(&restored, &survey(&[(1, NORTH)]), &[]).await;
    assert_eq!(logged(&reply), [[(1, 1), (3, 5)]]);
    device.upload(&restored, &damaged).await;
    assert_eq!(payload(&restored, "north", "t/b").await, 13);
    assert_eq!(restored.captured("north").await, ["t/a", "t/b", "t/c", "t/b"]);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_and_a_lost_store_that_took_any_writes_in_any_order_end_with_the_highest() {
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let lost =
            Cluster::new(Tuning { recent_streams: 1, commit_bytes: 200, ..Tuning::default() });
        let node = lost.start_idle().await;
        node.upsert("north", &["a"]).await;
        let device = Device::enroll(&node, "north").await;
        // The number of each write is its time, and decides its stream.
        let write = |time: u64| {
            let (key, is_add) = (random.random_range(0..4).to_string(), random.random_bool(0.7));
            if is_add { add(&key, time) } else { delete(&key, time) }
        };
        let mut writes = Vec::from_iter((6..36).map(write));
        writes.shuffle(&mut random);
        let frame = |write: &Write| {
            [home(((write.time % 6) as u16, write.time / 6), std::slice::from_ref(write))]
        };

        // By key: twice the winner's time, plus one for the back office's, and its payload.
        let mut winners = BTreeMap::<String, (u64, Option<u64>)>::new();
        let mut note = |key: &str, write: (u64, Option<u64>)| {
            let winner = winners.entry(key.into()).or_default();
            *winner = write.max(*winner);
        };
        for write in &writes {
            note(&write.key, (2 * write.time, write.payload.as_ref().map(|_| write.time)));
        }
        for write in &writes[..8] {
            device.upload(&node, &frame(write)).await;
        }
        let snapshot = lost.backup();
        for (at, write) in writes.iter().enumerate().take(24).skip(8) {
            device.upload(&node, &frame(write)).await;
            if random.random_bool(0.1) {
                node.ok(CHANGE, json!({"delete": [format!("t/{}", write.key)]})).await;
                // Until an add has passed it, a delete's time counts only for its own id.
                let counts = |it: &&Write| it.payload.is_some() || it.key == write.key;
                let highest = writes[..=at].iter().filter(counts).map(|it| it.time).max().unwrap();
                note(&write.key, (2 * highest + 1, None));
            }
        }
        let restored = snapshot.start_idle().await;
        for write in writes[16..].iter().rev() {
            device.upload(&restored, &frame(write)).await;
        }

        let restore = || restored.node.restore_after(lost.objects.clone(), Restore::default());
        *restored.link.write_delay.lock() = Duration::from_millis(100);
        _ = tokio::time::timeout(Duration::from_millis(50 * seed), restore()).await;
        restore().await.unwrap();
        for write in &writes {
            device.upload(&restored, &frame(write)).await;
        }
        for (key, (_, expected)) in winners {
            let found = payload(&restored, "north", &format!("t/{key}")).await;
            assert_eq!(found, json!(expected), "seed {seed}, key {key}");
        }
        let adds = writes.iter().filter(|write| write.payload.is_some()).count();
        assert_eq!(restored.captured("north").await.len(), adds, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_back_offices_writes_to_a_snapshot_beat_lost_writes_but_not_a_tablets_new_ones() {
    for (is_sent_again, commit_bytes) in [(false, 1 << 20), (true, 1 << 20), (true, 1)] {
        let lost = Cluster::new(Tuning { commit_bytes, ..Tuning::default() });
        let node = lost.start_idle().await;
        node.upsert("north", &["a"]).await;
        let device = Device::enroll(&node, "north").await;
        device.upload(&node, &[home((1, 1), &[add("patched", 1), add("repatched", 2)])]).await;
        let snapshot = lost.backup().start_idle().await;
        let keys =
            ["deleted", "upserted", "patched", "both", "anew", "repatched", "late", "undone"];
        let mut writes = Vec::from_iter((10..).zip(keys).map(|(time, key)| add(key, time)));
        writes.push(delete("revived", 18));
        let frames = [home((1, 3), &writes)];
        device.upload(&node, &frames).await;

        let mut change = upserts(&["t/upserted", "t/both", "t/anew", "t/late", "t/revived"]);
        change["delete"] = json!(["t/deleted"]);
        snapshot.ok(CHANGE, change).await;
        let patches =
            ["t/patched", "t/both", "t/repatched"].map(|id| json!({"id": id, "payload": "new"}));
        snapshot.ok(CHANGE, json!({"patch": patches})).await;
        let version = snapshot.region("north").await.0;
        snapshot.upsert("north", &["t/undone"]).await;
        snapshot.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
        if is_sent_again {
            device.upload(&snapshot, &frames).await;
        }
        device.upload(&snapshot, &[home((2, 1), &[add("anew", 20), add("repatched", 21)])]).await;

        for run in 0..2 {
            snapshot.node.restore_after(lost.objects.clone(), Restore::default()).await.unwrap();
            device.upload(&snapshot, &frames).await;
            device.upload(&snapshot, &[home((2, 3), &[add("late", 22)])]).await;
            for (id, expected) in [
                ("t/deleted", Value::Null),
                ("t/upserted", json!({"of": "t/upserted"})),
                ("t/revived", json!({"of": "t/revived"})),
                ("t/patched", json!("new")),
                ("t/both", json!("new")),
                ("t/anew", json!(20)),
                ("t/repatched", json!(21)),
                ("t/late", json!(22)),
                ("t/undone", json!(17)),
            ] {
                let found = payload(&snapshot, "north", id).await;
                assert_eq!(found, expected, "{id} in run {run}, sent again: {is_sent_again}");
            }
        }
    }
}
