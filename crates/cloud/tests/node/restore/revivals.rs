//! Defaults, rollbacks and promotions mean after a restore what they would have meant without it.

use super::carrying::promoted;
use super::*;

const ROLL_BACK: &str = "POST /v1/regions/north/rollback";

#[tokio::test(start_paused = true)]
async fn a_region_that_waits_for_its_first_write_through_a_restore_gets_the_default_mode() {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.ok("PUT /v1/collection", json!({"captures": "hold"})).await;
    let restored = lost.backup_by_command(&node).await.start().await;
    restore(&restored, &lost, false).await.unwrap();
    tablet.poll(&restored, &Poll::default()).await.unwrap();
    wait(1800).await;
    tablet.capture(&restored, 1).await;
    assert_eq!(restored.get("/v1/regions/north").await["captures"], "hold");
    assert_eq!(present(&restored, "t%2F1").await, "");
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_rollback_undoes_the_back_offices_lost_writes_and_no_tablets() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let first = node.upsert("north", &["a", "b"]).await;
    node.region("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let good = node.upsert("north", &["c"]).await;
    node.region("north").await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    let snapshot = lost.backup().start_idle().await;
    node.ok(ROLL_BACK, json!({"version": first})).await;
    node.ok(CHANGE, json!({"delete": ["b"]})).await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 2), None, &[delete("1")])]).await;

    snapshot.ok(ROLL_BACK, json!({"version": good})).await;
    let kept = restore(&snapshot, &lost, false).await.unwrap().kept;
    assert_eq!(present(&snapshot, "a b c t%2F1").await, "a b c");
    assert!(kept.iter().any(|it| it.contains("the rollback of north")), "{kept:?}");
    restore(&snapshot, &lost, false).await.unwrap();
    assert_eq!(present(&snapshot, "a b c t%2F1").await, "a b c");
}

#[tokio::test(start_paused = true)]
async fn a_promotion_that_a_restore_undid_stays_undone_whichever_backups_follow() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let oldest = first.backup_by_command(&node).await;
    tablet.capture(&node, 1).await;
    let middle = first.backup_by_command(&node).await;
    assert!(promoted(&node, "t/1").await);

    let node = middle.start_idle().await;
    restore(&node, &first, false).await.unwrap();
    let newest = middle.backup_by_command(&node).await;
    wait(60).await;
    restore(&oldest.start_idle().await, &middle, false).await.unwrap();
    wait(60).await;
    let node = newest.start_idle().await;
    restore(&node, &oldest, false).await.unwrap();
    assert!(promoted(&node, "t/1").await);
    assert_eq!(present(&node, "t%2F1").await, "t%2F1");
}

#[tokio::test(start_paused = true)]
async fn no_version_that_a_tablet_claims_takes_the_cloud_beyond_a_later_restore() {
    for version in [(1 << 52) - 1, (3 << 50) - 1] {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start_idle().await;
        node.upsert("north", &["a"]).await;
        let faulty = Tablet::enroll(&node, "t", "north").await;
        let older = cluster.backup_by_command(&node).await.start_idle().await;
        let holds = Some(cellsync_protocol::Held { version, digest: Default::default() });
        faulty.poll(&node, &Poll { holds, ..Poll::default() }).await.unwrap();
        node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        let held = node.region("north").await.0;
        older.ok("POST /v1/restore", json!({"accept_loss": true, "above": held})).await;
        assert!(older.region("north").await.0 > held);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backups_rollback_undoes_no_delete_of_the_history_that_replaced_it() {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    let good = node.upsert("north", &["a", "b"]).await;
    node.region("north").await;
    let second = first.backup();
    node.upsert("north", &["mistake"]).await;
    node.ok(ROLL_BACK, json!({"version": good})).await;
    let backup = first.backup_by_command(&node).await;

    let node = second.start_idle().await;
    node.ok(CHANGE, json!({"delete": ["b"]})).await;
    restore(&node, &first, false).await.unwrap();
    wait(60).await;
    let node = backup.start_idle().await;
    restore(&node, &second, false).await.unwrap();
    assert_eq!(present(&node, "a b mistake").await, "a");
}
