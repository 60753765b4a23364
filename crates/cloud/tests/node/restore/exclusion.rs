//! Backups, restores, drills and running nodes keep out of each other's way.

use std::pin::pin;
use std::sync::Arc;

use cellsync_cloud::StoreAt;
use cellsync_store::stored;
use tokio::time::{sleep, timeout};

use super::backups::slow_link;
use super::interrupted::in_folder;
use super::random::restore_until_killed;
use super::*;

async fn assert_is_sound_backup(copy: &Cluster) {
    let node = copy.backup().start_idle().await;
    assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_was_paused_and_overtaken_leaves_the_finished_one_sound() {
    for is_update in [false, true] {
        for writes in 0.. {
            let cluster = Cluster::new(Tuning::default());
            let (node, copy) = (cluster.start_idle().await, Cluster::new(Tuning::default()));
            node.upsert("north", &["a"]).await;
            if is_update {
                node.node.back_up(copy.objects.clone()).await.unwrap();
            }
            let mut paused = pin!(node.node.back_up(slow_link(&copy, 100)));
            if timeout(Duration::from_millis(100 * writes + 50), &mut paused).await.is_ok() {
                break;
            }
            node.node.back_up(copy.objects.clone()).await.unwrap();
            node.upsert("new", &["a"]).await;
            _ = paused.await;
            // A write that was under way may have marked it, which hides nothing of the finished one.
            copy.objects.delete(&"unfinished-update".into()).await.unwrap();
            assert_is_sound_backup(&copy).await;
        }
    }
}

/// A node, and a backup that lacks its region's last `count` writes.
async fn ahead_of_backup(count: usize) -> (Member, Cluster) {
    let cluster = Cluster::new(Tuning { store_timeout: seconds(40), ..Tuning::default() });
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    let copy = cluster.backup_by_command(&node).await;
    for _ in 0..count {
        node.upsert("north", &["lost"]).await;
    }
    (node, copy)
}

#[tokio::test(start_paused = true)]
async fn a_write_of_an_update_that_has_lost_its_claim_replaces_no_slot_of_the_restored_copy() {
    let (node, copy) = ahead_of_backup(1).await;
    let (link, until) = (Arc::new(copy.link()), tokio::time::Instant::now() + seconds(30));
    *link.mishap.lock() = Some(("regions/north/slots", Mishap::Frozen(until)));
    let mut stalled = pin!(node.node.back_up(link));
    timeout(seconds(1), &mut stalled).await.unwrap_err();
    // As the command does before it restores.
    copy.objects.delete(&"unfinished-update".into()).await.unwrap();
    let restored = copy.start_idle().await;
    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    restored.upsert("north", &["b"]).await;
    let before = copy.stored("regions/north/slots").await;
    wait(60).await;
    stalled.await.unwrap_err();
    assert!(copy.stored("regions/north/slots").await == before);
}

#[tokio::test(start_paused = true)]
async fn an_update_whose_claim_has_lapsed_repeats_no_write_that_timed_out() {
    let (node, copy) = ahead_of_backup(30).await;
    let link = Arc::new(copy.link());
    *link.longest_write.lock() = Some(200);
    let mut stalled = pin!(node.node.back_up(link.clone()));
    timeout(seconds(1), &mut stalled).await.unwrap_err();
    let before = copy.stored("").await;
    wait(20).await;
    *link.longest_write.lock() = None;
    wait(60).await;
    assert!(copy.stored("").await == before);
    // Nobody has taken over, so it goes on once it has renewed its claim.
    stalled.await.unwrap();
    assert_is_sound_backup(&copy).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_restore_waits_for_a_slow_one_and_takes_nothing_from_it() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let copy = lost.backup_by_command(&node).await;
    let first = copy.stored("regions/north/slots").await.len() + 1;
    for seq in 1..=4 {
        tablet.capture(&node, seq).await;
    }
    let (slow, other) = (copy.start_idle().await, copy.start_idle().await);
    let frozen = Mishap::Frozen(tokio::time::Instant::now() + seconds(25));
    *slow.link.mishap.lock() = Some((format!("north/slots/{first:016}").leak(), frozen));
    let mistaken = async {
        wait(1).await;
        restore(&other, &copy, false).await.unwrap_err()
    };
    tokio::join!(restore(&slow, &lost, false), mistaken).0.unwrap();
    assert_eq!(other.captured("north").await.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_running_node_serves_no_revoked_tablet_once_a_restore_has_carried_anything_over() {
    let lost = Cluster::new(Tuning::default());
    let old = lost.start_idle().await;
    old.upsert("north", &["a"]).await;
    let (tablet, stolen) =
        (Tablet::enroll(&old, "t", "north").await, Tablet::enroll(&old, "stolen", "north").await);
    let snapshot = lost.backup();
    old.ok("DELETE /v1/devices/stolen", Value::Null).await;
    tablet.capture(&old, 1).await;
    for writes in 0.. {
        let cluster = snapshot.backup();
        let node = cluster.start_idle().await;
        stolen.poll(&node, &Poll::default()).await.unwrap();
        let has_ended = restore_until_killed(&cluster, &lost, writes).await;
        let is_served = stolen.poll(&node, &Poll::default()).await.is_ok();
        assert!(!is_served || node.captured("north").await.is_empty(), "{writes} writes");
        if has_ended {
            break;
        }
    }
}

/// A lost store with a capture whose slot has stripes, and a snapshot from before that.
async fn with_long_slot() -> (Cluster, Cluster) {
    let tuning = Tuning { stripe_bytes: 16, collect_interval: seconds(1), ..Tuning::default() };
    let lost = Cluster::new(tuning);
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let snapshot = lost.backup();
    tablet.capture(&node, 1).await;
    tablet.capture(&node, 2).await;
    (lost, snapshot)
}

#[tokio::test(start_paused = true)]
async fn a_collection_that_is_under_way_spares_the_stripes_that_a_restore_has_copied() {
    let (lost, snapshot) = with_long_slot().await;
    for delay_s in 0..12 {
        let cluster = snapshot.backup();
        let (running, slow) = (cluster.start().await, cluster.start_idle().await);
        *running.link.slow_listing.lock() = Some(("regions/north/stripes", seconds(10)));
        *slow.link.slow_names.lock() = Some(("regions/north/stripes", seconds(1)));
        let frozen = tokio::time::Instant::now() + seconds(2 * delay_s + 30);
        *slow.link.mishap.lock() = Some(("regions/north/slots", Mishap::Frozen(frozen)));
        wait(2 * delay_s + 10).await;
        restore(&slow, &lost, false).await.unwrap();
        assert_eq!(cluster.start_idle().await.captured("north").await, ["t/1", "t/2"]);
        cluster.kill(&running);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_whose_result_is_damaged_fails_and_is_finished_by_the_next() {
    let (lost, snapshot) = with_long_slot().await;
    let node = snapshot.start_idle().await;
    *node.link.slow_names.lock() = Some(("jobs/", seconds(1)));
    let lose_a_stripe = async {
        while snapshot.stored("jobs").await.is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
        let (name, _) = snapshot.stored("regions/north/stripes").await.pop_last().unwrap();
        snapshot.objects.delete(&name.into()).await.unwrap();
    };
    *node.link.write_delay.lock() = Duration::from_millis(100);
    tokio::join!(restore(&node, &lost, false), lose_a_stripe).0.unwrap_err();
    assert_refused(&node, CHANGE, upserts(&["a"])).await;
    restore(&node, &lost, false).await.unwrap();
    assert_eq!(node.captured("north").await, ["t/1", "t/2"]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_names_the_damage_that_it_cannot_mend() {
    let (lost, _) = with_long_slot().await;
    lost.start_idle().await.region("north").await;
    let (name, _) = lost.stored("regions/north/stripes").await.pop_last().unwrap();
    lost.objects.put(&name.into(), "damaged".into()).await.unwrap();
    restore_accepting(&lost.backup().start_idle().await, &lost, "has a damaged body").await;
    let alone = lost.backup().start_idle().await;
    let restored = alone.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert!(restored["faults"].to_string().contains("has a damaged body"), "{restored}");
}

#[tokio::test(start_paused = true)]
async fn a_node_on_an_unrestored_copy_expires_no_version() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start_idle().await;
    for change in [upserts(&["a", "b"]), json!({"delete": ["b"]})] {
        node.ok(CHANGE, change).await;
        node.region("north").await;
    }
    node.upsert("north", &["c"]).await;
    let copy = lost.backup_by_command(&node).await;
    let editions = async || copy.stored("published/north/editions/slots").await.len();
    let (before, waiting) = (editions().await, copy.start_idle().await);
    wait(3600).await;
    assert_eq!(present(&waiting, "a b c").await, "a c");
    assert_eq!(editions().await, before + 1);
}

#[tokio::test(start_paused = true)]
async fn a_drill_reaches_neither_the_live_fleet_nor_a_later_restore() {
    let live = Cluster::new(Tuning::default());
    let node = live.start_idle().await;
    node.upsert("north", &["a"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let copy = live.backup_by_command(&node).await;
    let drill = Restore { drill: true, accept_loss: true, ..Restore::default() };
    assert_eq!(node.ask("POST /v1/restore", json!(drill)).await.0, 409);
    node.node.restore_after(Arc::new(copy.link()), drill).await.unwrap_err();

    let rehearsed = copy.start_idle().await;
    rehearsed.ok("POST /v1/restore", json!(drill)).await;
    assert_eq!(rehearsed.send_bytes("GET /v1/regions/north/bundle", ()).await.status(), 409);
    restore(&node, &copy, true).await.unwrap_err();
    tablet.capture(&node, 1).await;
}

fn at(folder: &tempfile::TempDir) -> StoreAt<'_> {
    StoreAt { location: folder.path().to_str().unwrap(), instance_credentials: false }
}

#[tokio::test(start_paused = true)]
async fn the_command_refuses_a_snapshot_on_which_a_node_of_0_3_0_beats() {
    let live = Cluster::new(Tuning::default());
    live.start_idle().await.upsert("north", &["a"]).await;
    for drill in [false, true] {
        let (snapshot, lost) = (in_folder(&live).await, in_folder(&live).await);
        let beat = |change: u8| {
            let heartbeat = (("http://earlier", "0.3.0", [0_u8; 16]), [change; 8], 4_u8);
            let (draft, path) = (snapshot.path().join(".beat"), snapshot.path().join("nodes/old"));
            std::fs::write(&draft, stored::seal(&heartbeat).0).unwrap();
            // However slow this machine is, it has only just been written.
            let later =
                draft.metadata().unwrap().modified().unwrap() + seconds(3600 + u64::from(change));
            std::fs::File::open(&draft).unwrap().set_modified(later).unwrap();
            std::fs::rename(draft, path).unwrap();
        };
        beat(0);
        let restore =
            || at(&snapshot).restore_after(at(&lost), Restore { drill, ..Restore::default() });
        let stir = async {
            wait(120).await;
            beat(1);
        };
        let refusal = tokio::join!(restore(), stir).0.unwrap_err().to_string();
        assert!(refusal.contains("http://earlier"), "{refusal}");
        restore().await.unwrap();
        // A cache that has served a drill must say nothing of the live store.
        let [own, live] =
            [&snapshot, &lost].map(|it| std::fs::read(it.path().join("identity")).unwrap());
        assert_eq!(own != live, drill);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_of_an_update_that_has_lost_its_claim_adds_no_slot_past_the_restored_copys_end() {
    let (node, backup) = ahead_of_backup(10).await;
    let idle = backup.start_idle().await;
    let (link, until) = (Arc::new(backup.link()), tokio::time::Instant::now() + seconds(30));
    *link.mishap.lock() = Some(("regions/north/slots", Mishap::Frozen(until)));
    let mut stalled = pin!(node.node.back_up(link));
    timeout(seconds(1), &mut stalled).await.unwrap_err();

    let (in_place, lossy) = (in_folder(&backup).await, json!({"accept_loss": true}));
    let refusal = at(&in_place).restore(serde_json::from_value(lossy.clone()).unwrap()).await;
    assert!(refusal.unwrap_err().to_string().contains("may still land"));
    let copy = backup.backup_by_command(&idle).await;
    copy.start_idle().await.ok("POST /v1/restore", lossy).await;
    wait(60).await;
    _ = stalled.await;
    assert_is_sound_backup(&copy).await;
}
