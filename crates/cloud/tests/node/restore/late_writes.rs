//! A write of `backup` that lands after the command has ended spoils no finished backup.

use super::backups::slow_link;
use super::*;

async fn restored_alone(backup: &Cluster) -> Member {
    let node = backup.start_idle().await;
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
    node
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_lands_after_an_update_has_failed_leaves_the_last_backup_whole() {
    let live = Cluster::new(Tuning::default());
    let node = live.start_idle().await;
    node.upsert("north", &["a"]).await;
    let backup = live.backup_by_command(&node).await;
    for id in ["b", "c"] {
        node.upsert("north", &[id]).await;
    }
    let mut slots = live.stored("regions/north/slots").await;
    let ((late, bytes), (damaged, _)) = (slots.pop_last().unwrap(), slots.pop_last().unwrap());
    live.objects.put(&damaged.into(), "damaged".into()).await.unwrap();
    Tablet::enroll(&node, "t", "south").await;
    node.node.back_up(backup.objects.clone()).await.unwrap_err();
    backup.objects.put(&late.into(), bytes.into()).await.unwrap();

    let copy = backup.backup_by_command(&backup.start_idle().await).await;
    assert_eq!(present(&restored_alone(&copy).await, "a b c").await, "a");
    // Another such write could land in the restored log.
    let in_place = backup.start_idle().await;
    assert_eq!(in_place.ask("POST /v1/restore", json!({"accept_loss": true})).await.0, 409);
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_a_run_counts_for_nothing_once_that_has_finished() {
    let node = Cluster::new(Tuning::default()).start_idle().await;
    let backup = Cluster::new(Tuning::default());
    for mark in ["unfinished-backup", "unfinished-update"] {
        node.upsert("north", &[mark]).await;
        let watch = async {
            loop {
                match backup.stored("").await.remove(mark) {
                    Some(bytes) => return bytes,
                    None => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            }
        };
        let (outcome, bytes) = tokio::join!(node.node.back_up(slow_link(&backup, 100)), watch);
        outcome.unwrap();
        backup.objects.put(&mark.into(), bytes.into()).await.unwrap();
        assert_eq!(present(&restored_alone(&backup.backup()).await, mark).await, mark);
    }
}
