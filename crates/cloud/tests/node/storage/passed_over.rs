//! A store whose nodes carry on past a damaged object can still be verified, backed up and restored.

use cellsync_cloud::Tuning;
use cellsync_cloud::api::Restore;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use crate::rig::*;

const EDITIONS: &str = "published/north/editions";

#[derive(Clone, Copy, Debug)]
enum Harm {
    Flip,
    Loss,
}

async fn harm(cluster: &Cluster, name: &str, harm: Harm) {
    let mut bytes = cluster.stored("").await[name].to_vec();
    let at = 40.min(bytes.len() - 1);
    bytes[at] ^= 1;
    match harm {
        Harm::Flip => drop(cluster.objects.put(&name.into(), bytes.into()).await.unwrap()),
        Harm::Loss => cluster.objects.delete(&name.into()).await.unwrap(),
    }
}

async fn from_end(cluster: &Cluster, folder: &str, place: usize) -> String {
    cluster.stored(folder).await.into_keys().nth_back(place).expect(folder)
}

async fn faults(cluster: &Cluster) -> Value {
    cluster.backup().start_idle().await.get("/v1/verify").await["faults"].take()
}

/// Publishes a version with one more record, and returns how many the region has.
async fn publish(node: &Member, id: &str) -> u64 {
    node.upsert("north", &[id]).await;
    node.region("north").await.1
}

/// A stopped cloud with 24 records and two epochs, and a backup from before all but its first record.
async fn stopped_cloud(pause_s: u64) -> (Cluster, Cluster) {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    publish(&node, "0").await;
    let nightly = cluster.backup_by_command(&node).await;
    for id in 1..24 {
        publish(&node, &id.to_string()).await;
        if id % 10 == 0 {
            node.ok("POST /v1/retrain", Value::Null).await;
            Tablet::enroll(&node, &format!("t{id}"), "north").await;
            wait(pause_s).await;
        }
    }
    cluster.kill(&node);
    (cluster, nightly)
}

/// Restores copies of a `backup` with the `lost` store and without, and has them publish.
async fn check_restores(backup: &Cluster, lost: &Cluster, accept_loss: bool, case: &str) {
    let [with, without] = [backup.backup().start_idle().await, backup.backup().start_idle().await];
    let options = Restore { accept_loss, ..Restore::default() };
    with.node.restore_after(lost.objects.clone(), options).await.expect(case);
    without.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    for node in [with, without] {
        assert_eq!(publish(&node, "restored").await, 26, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_floor_is_named_and_stops_neither_a_backup_nor_a_restore() {
    let (sound, nightly) = stopped_cloud(400).await;
    for log in ["control", "regions/north", EDITIONS] {
        for place in 0..2 {
            let (live, nightly) = (sound.backup(), nightly.backup());
            let name = from_end(&live, &format!("{log}/floors"), place).await;
            harm(&live, &name, Harm::Flip).await;
            assert!(faults(&live).await.to_string().contains(&name), "{name}");
            let node = live.start_idle().await;
            publish(&node, "later").await;
            node.node.back_up(nightly.objects.clone()).await.expect(&name);
            for backup in [&nightly, &live.backup_by_command(&node).await] {
                assert_eq!(faults(backup).await, json!([]), "{name}");
                check_restores(backup, &live, false, &name).await;
            }
            check_restores(&live.backup(), &live, false, &name).await;

            let mended = nightly.stored("").await[&name].clone();
            live.objects.put(&name.as_str().into(), mended.into()).await.unwrap();
            assert_eq!(faults(&live).await, json!([]), "{name}");
        }
    }
}

/// Harms a slot of a `log` that the nightly backup has yet to copy.
async fn check_backups_despite_a_slot_of(log: &str, cases: &[(usize, Harm)], is_a_loss: bool) {
    for &(place, kind) in cases {
        let (live, nightly) = stopped_cloud(0).await;
        let name = from_end(&live, &format!("{log}/slots"), place).await;
        let case = &format!("{kind:?} of {name}");
        harm(&live, &name, kind).await;
        let (node, new) = (live.start_idle().await, live.backup());
        new.put_back(&Cluster::new(Tuning::tiny())).await;
        let listed = node.node.back_up(new.objects.clone()).await.expect_err(case).to_string();
        assert!(listed.contains("is finished") && listed.contains(log), "{case}: {listed}");
        publish(&node, "later").await;
        node.node.back_up(new.objects.clone()).await.expect(case);
        let copy = new.backup_by_command(&new.backup().start_idle().await).await;
        check_restores(&copy, &live, is_a_loss, case).await;

        // Epochs expire by their number, and all else by its age.
        if log != "epochs" {
            live.kill(&node);
            let node = live.start().await;
            wait(400).await;
            for backup in [&nightly, &new] {
                node.node.back_up(backup.objects.clone()).await.expect(case);
                assert_eq!(faults(backup).await, json!([]), "{case}");
            }
            live.kill(&node);
        }
    }
}

const ANY_SLOT: &[(usize, Harm)] = &[(0, Harm::Flip), (1, Harm::Flip), (1, Harm::Loss)];

#[tokio::test(start_paused = true)]
async fn a_store_with_a_harmed_edition_is_backed_up_and_restored_with_no_loss() {
    check_backups_despite_a_slot_of(EDITIONS, ANY_SLOT, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_with_a_harmed_epoch_is_backed_up_and_restored_with_no_loss() {
    check_backups_despite_a_slot_of("epochs", ANY_SLOT, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_with_a_harmed_old_slot_of_a_region_is_backed_up_and_restored() {
    let cases = [(12, Harm::Flip), (12, Harm::Loss)];
    check_backups_despite_a_slot_of("regions/north", &cases, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_edition_hides_no_damage_of_the_newest_version() {
    let (live, _) = stopped_cloud(0).await;
    harm(&live, &from_end(&live, &format!("{EDITIONS}/slots"), 9).await, Harm::Flip).await;
    for name in live.stored("published/north/blobs").await.keys() {
        harm(&live, name, Harm::Loss).await;
    }
    let node = live.backup().start_idle().await;
    let refusal = node.node.restore_after(live.objects.clone(), Restore::default()).await;
    assert!(refusal.unwrap_err().to_string().contains("/blobs/"));
}

#[tokio::test(start_paused = true)]
async fn an_edition_that_is_put_back_after_it_was_passed_over_costs_the_region_no_blob() {
    // After some of these rests the newest is an erasure, which needs no blob of the one before.
    for rest_s in (0..450).step_by(30) {
        let live = Cluster::new(Tuning::tiny());
        let node = live.start().await;
        for id in ["a", "b"] {
            publish(&node, id).await;
        }
        node.ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
        publish(&node, "c").await;
        wait(rest_s).await;
        live.kill(&node);
        let (name, sound) = live.stored(&format!("{EDITIONS}/slots")).await.pop_last().unwrap();
        harm(&live, &name, Harm::Flip).await;
        wait(70).await;
        let node = live.start().await;
        publish(&node, "later").await;
        live.objects.put(&name.as_str().into(), sound.into()).await.unwrap();
        for _ in 0..12 {
            assert_eq!(faults(&live).await, json!([]), "{name}");
            wait(15).await;
        }
        live.kill(&node);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_updated_past_an_edition_or_an_epoch_that_is_newly_harmed() {
    let (sound, nightly) = stopped_cloud(0).await;
    let recent = sound.backup_by_command(&sound.backup().start_idle().await).await;
    for (log, backup) in [EDITIONS, "epochs"].map(|it| [(it, &nightly), (it, &recent)]).concat() {
        for &(place, kind) in ANY_SLOT {
            let (live, backup) = (sound.backup(), backup.backup());
            let name = from_end(&live, &format!("{log}/slots"), place).await;
            let case = &format!("{kind:?} of {name}");
            harm(&live, &name, kind).await;
            let node = live.start_idle().await;
            node.node.back_up(backup.objects.clone()).await.expect(case);
            publish(&node, "later").await;
            node.node.back_up(backup.objects.clone()).await.expect(case);
            check_restores(&backup, &live, false, case).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_updated_from_a_store_that_has_lost_the_backups_newest_edition() {
    for is_updated_at_once in [false, true] {
        let (live, _) = stopped_cloud(0).await;
        let backup = live.backup_by_command(&live.backup().start_idle().await).await;
        harm(&live, &from_end(&live, &format!("{EDITIONS}/slots"), 0).await, Harm::Loss).await;
        let node = live.start_idle().await;
        if is_updated_at_once {
            node.node.back_up(backup.objects.clone()).await.unwrap();
        }
        node.region("north").await;
        publish(&node, "later").await;
        node.node.back_up(backup.objects.clone()).await.unwrap();
        assert_eq!(faults(&backup).await, json!([]));
        check_restores(&backup, &live, false, "a lost edition").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_gone_back_by_one_version_takes_no_edition_from_a_backup() {
    let (live, _) = stopped_cloud(0).await;
    let (snapshot, node) = (live.backup(), live.start_idle().await);
    publish(&node, "later").await;
    let backup = live.backup_by_command(&node).await;
    let before = backup.stored("published").await;
    snapshot.start_idle().await.node.back_up(backup.objects.clone()).await.unwrap_err();
    assert!(backup.stored("published").await == before);
}

#[tokio::test(start_paused = true)]
async fn an_update_takes_no_rollbacks_edition_out_of_a_backup() {
    let live = Cluster::new(Tuning::default());
    let node = live.start_idle().await;
    publish(&node, "a").await;
    let good = node.region("north").await.0;
    publish(&node, "wrong").await;
    node.ok("POST /v1/regions/north/rollback", json!({"version": good})).await;
    let backup = live.backup_by_command(&node).await;
    live.kill(&node);
    harm(&live, &from_end(&live, &format!("{EDITIONS}/slots"), 0).await, Harm::Loss).await;
    let before = backup.stored("published").await;
    live.start_idle().await.node.back_up(backup.objects.clone()).await.unwrap_err();
    assert!(backup.stored("published").await == before);
}

/// Loses the newest slots of a `log` that a backup has, and updates that before and after `next`.
async fn check_update_after_loss_of_newest(log: &str, lost: usize, next: impl AsyncFn(&Member)) {
    for is_updated_at_once in [false, true] {
        let (live, _) = stopped_cloud(0).await;
        let backup = live.backup_by_command(&live.backup().start_idle().await).await;
        let (mut first_lost, mut has_checkpoint) = (0, false);
        for _ in 0..lost {
            let name = from_end(&live, &format!("{log}/slots"), 0).await;
            harm(&live, &name, Harm::Loss).await;
            has_checkpoint |=
                live.stored(log).await.contains_key(&name.replace("slots", "checkpoints"));
            first_lost = name.rsplit('/').next().unwrap().parse::<u64>().unwrap();
        }
        let node = live.start_idle().await;
        if is_updated_at_once {
            node.node.back_up(backup.objects.clone()).await.unwrap();
        }
        next(&node).await;
        publish(&node, "later").await;
        node.node.back_up(backup.objects.clone()).await.unwrap();
        // A checkpoint stands in for its slot, so the lost ones are not made again.
        let fault = format!(
            "region north: the stored object {log} lacks slot {first_lost}, which loses no write"
        );
        assert_eq!(faults(&backup).await, json!(Vec::from_iter(has_checkpoint.then_some(fault))));
        check_restores(&backup, &live, false, log).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_updated_from_a_store_that_has_lost_several_of_its_newest_editions() {
    for lost in [2, 3] {
        let read = async |node: &Member| _ = node.region("north").await;
        check_update_after_loss_of_newest(EDITIONS, lost, read).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_updated_from_a_store_that_has_lost_its_newest_epoch() {
    check_update_after_loss_of_newest("epochs", 1, async |_| ()).await;
    let retrain = async |node: &Member| _ = node.ok("POST /v1/retrain", Value::Null).await;
    check_update_after_loss_of_newest("epochs", 1, retrain).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_gone_back_by_one_retrain_takes_no_epoch_from_a_backup() {
    let (live, _) = stopped_cloud(0).await;
    let (snapshot, node) = (live.backup(), live.start_idle().await);
    node.ok("POST /v1/retrain", Value::Null).await;
    let backup = live.backup_by_command(&node).await;
    let derived = async || (backup.stored("epochs").await, backup.stored("published").await);
    let before = derived().await;
    snapshot.start_idle().await.node.back_up(backup.objects.clone()).await.unwrap_err();
    assert!(derived().await == before);
}

#[tokio::test(start_paused = true)]
async fn an_update_names_the_lost_floor_that_its_backup_can_put_back() {
    let (sound, _) = stopped_cloud(400).await;
    let nightly = sound.backup_by_command(&sound.backup().start_idle().await).await;
    for log in ["regions/north", EDITIONS] {
        let (live, nightly) = (sound.backup(), nightly.backup());
        let name = from_end(&live, &format!("{log}/floors"), 0).await;
        harm(&live, &name, Harm::Loss).await;
        let node = live.start_idle().await;
        let refusal = node.node.back_up(nightly.objects.clone()).await.unwrap_err().to_string();
        assert!(refusal.contains(&name), "{refusal}");

        let floor = nightly.stored("").await[&name].clone();
        live.objects.put(&name.into(), floor.into()).await.unwrap();
        node.node.back_up(nightly.objects.clone()).await.unwrap();
        assert_eq!(faults(&live).await, json!([]));
    }
}
