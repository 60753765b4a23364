//! Promotions of held adds that were logged out of order.

use std::collections::BTreeMap;

use cellsync_cloud::ImportPart;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::rig::vector;

/// What decides an id. Timestamps are doubled times, and one more for the back office's.
#[derive(Clone, Copy, Default)]
struct Id {
    highest_held: u64,
    last_held: u64,
    /// Of the device's deletes, which no rollback undoes.
    own_tombstone: u64,
    /// Of the back office's write that is in force, with its record's payload unless it is a delete.
    by_back_office: (u64, Option<u64>),
}

impl Id {
    fn payload(&self) -> Value {
        json!(self.by_back_office.1.filter(|_| self.by_back_office.0 > self.own_tombstone))
    }
}

async fn import(node: &Member, id: &str) {
    let mut part = ImportPart::new();
    part.push(id, "0", &vector(id));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
    node.ok("POST /v1/regions/north/import", json!({"parts": [part], "overwrite": true})).await;
}

#[tokio::test(start_paused = true)]
async fn a_promotion_takes_the_highest_held_add_if_that_beats_the_record_and_every_delete() {
    for (seed, tuning) in (0..).zip(inline_and_by_reference()) {
        let (node, mut random) =
            (Cluster::new(tuning).start_idle().await, ChaCha8Rng::seed_from_u64(seed));
        node.hold("north").await;
        let device = Device::enroll(&node, "north").await;
        // Each time is used once, and arrives up to 40 writes early or late.
        let mut times = Vec::from_iter(1..=400);
        times.chunks_mut(40).for_each(|some| some.shuffle(&mut random));
        let (mut ids, mut highest, mut promoted) = ([Id::default(); 5], 0, 0);
        let (mut versions, mut cursors) = (BTreeMap::new(), BTreeMap::new());
        for time in times {
            let key = random.random_range(0..ids.len());
            let (name, state) = (format!("t/{key}"), &mut ids[key]);
            // Until an add has passed it, a delete's time counts only for its own id.
            let clouds = state.own_tombstone.max(2 * highest) + 1;
            match if highest == 0 { 0 } else { random.random_range(0..20) } {
                0..8 => {
                    device.upload(&node, &[home((1, time), &[add(&key.to_string(), time)])]).await;
                    (state.highest_held, highest) =
                        (state.highest_held.max(2 * time), highest.max(time));
                    state.last_held = 2 * time;
                    let mut page =
                        node.ok("GET /v1/regions/north/captures?skip=1000", Value::Null).await;
                    cursors.insert(2 * time, page["next"].take());
                }
                8 | 9 => {
                    device
                        .upload(&node, &[everywhere((2, time), &[delete(&key.to_string(), time)])])
                        .await;
                    state.own_tombstone = state.own_tombstone.max(2 * time);
                }
                10 => {
                    node.ok("POST /v1/regions/north/changes", json!({"delete": [name]})).await;
                    state.by_back_office = (clouds, None);
                }
                11 => {
                    let record = json!({"id": name, "vector": vector(&name), "payload": 0});
                    node.ok("POST /v1/regions/north/changes", json!({"upsert": [record]})).await;
                    state.by_back_office = (clouds, Some(0));
                }
                12 => {
                    import(&node, &name).await;
                    state.by_back_office = (clouds, Some(0));
                }
                13 if !versions.is_empty() => {
                    let back = random.random_range(0..versions.len().min(8));
                    let (version, then): (&u64, &[Id; 5]) = versions.iter().nth_back(back).unwrap();
                    node.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
                    ids.iter_mut()
                        .zip(then)
                        .for_each(|(id, then)| id.by_back_office = then.by_back_office);
                }
                _ => {
                    let is_live =
                        state.highest_held > state.own_tombstone.max(state.by_back_office.0);
                    let mut answer = node.promote_newest([&name]).await;
                    // That cursor means the last add, so the highest needs the cursor of its own page.
                    if state.last_held != state.highest_held {
                        assert_eq!(answer["skipped"], json!([name]), "at the time {time}");
                        let asked = json!({"ids": [name], "cursor": cursors[&state.highest_held]});
                        answer = node.ok("POST /v1/regions/north/promote", asked).await;
                    }
                    assert_eq!(answer["promoted"] == json!([name]), is_live, "at the time {time}");
                    if is_live {
                        state.by_back_office = (state.highest_held, Some(state.highest_held / 2));
                        promoted += 1;
                    }
                }
            }
            // Reading publishes the log, so some promotions must do without.
            if random.random_bool(0.3) {
                versions.insert(node.region("north").await.0, ids);
                for (key, id) in ids.iter().enumerate() {
                    assert_eq!(payload(&node, "north", &format!("t/{key}")).await, id.payload());
                }
            }
        }
        assert!(promoted > 10, "{promoted}");
    }
}

#[tokio::test(start_paused = true)]
async fn promoting_an_add_that_came_in_order_reads_no_earlier_part_of_the_log() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let device = Device::enroll(&node, "north").await;
    for seq in 1..=300 {
        device.upload(&node, &[numbered(1, seq..=seq)]).await;
    }
    assert_eq!(node.promote_newest(["t/300"]).await["promoted"], json!(["t/300"]));
    assert!(cluster.stored("regions/north/ids").await.is_empty(), "it has searched the index");
}

#[tokio::test(start_paused = true)]
async fn promoting_an_old_add_finds_the_index_built_within_seconds_of_its_slots() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start().await;
    node.hold("north").await;
    let device = Device::enroll(&node, "north").await;
    for seq in 1..=100 {
        device.upload(&node, &[numbered(1, seq..=seq)]).await;
    }
    wait(10).await;
    assert_eq!(cluster.stored("regions/north/ids").await.len(), 3);
    assert_eq!(node.promote_newest(["t/1"]).await["promoted"], json!(["t/1"]));
    assert_eq!(cluster.stored("regions/north/ids").await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_promotion_uses_no_index_that_its_node_read_before_the_store_went_back() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let device = Device::enroll(&node, "north").await;
    let snapshot = cluster.backup();
    for (stream, first) in [(1, 1), (2, 101)] {
        for seq in first..first + 40 {
            device.upload(&node, &[numbered(stream, seq..=seq)]).await;
        }
        let id = format!("t/{first}");
        assert_eq!(node.promote_newest([&id]).await["promoted"], json!([id]));
        cluster.put_back(&snapshot).await;
        node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_add_is_not_promoted_over_a_delete_or_a_deletion_of_its_region() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &[home((1, 1), &[add("first", 20)])]).await;
    device.move_to(&node, "south").await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    node.hold("north").await;
    device.upload(&node, &[everywhere((2, 1), &[delete("deleted", 40)])]).await;
    let late = [add("cleared", 10), add("live", 25), add("deleted", 30)];
    device.upload(&node, &[home((3, 1), &late)]).await;
    let answer = node.promote_newest(["t/cleared", "t/live", "t/deleted"]).await;
    assert_eq!(answer["promoted"], json!(["t/live"]));
}

#[tokio::test(start_paused = true)]
async fn an_import_beats_a_delete_that_went_ahead_and_loses_to_the_correction_behind_it() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let device = Device::enroll(&node, "north").await;
    let head = UploadHead { announced: vec![write_id((1, 2))], ..asking(&[(1, NORTH)]) };
    device.ask(&node, &head, &[everywhere((2, 1), &[delete("a", 30), delete("b", 50)])]).await;
    import(&node, "t/a").await;
    import(&node, "t/b").await;
    device.upload(&node, &[home((1, 1), &[add("b", 20), add("a", 40)])]).await;
    assert_eq!(node.promote_newest(["t/a", "t/b"]).await["promoted"], json!(["t/a"]));
    assert_eq!(payload(&node, "north", "t/b").await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_import_after_a_lossy_restore_beats_the_resends_of_a_tablet_that_is_enrolled_later() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    node.upsert("north", &["a"]).await;
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    import(&node, "t/a").await;
    Device::enroll(&node, "north").await.upload(&node, &[home((1, 1), &[add("a", 40)])]).await;
    assert_eq!(node.promote_newest(["t/a"]).await["promoted"], json!([]));
}
