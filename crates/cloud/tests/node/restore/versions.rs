//! What versions and cursors mean after a restore, or once a deleted region's name is used again.

use cellsync_protocol::Next;

use super::*;

const DAY: u64 = 24 * 3600;

async fn roll_back(node: &Member, version: u64) -> u16 {
    node.ask("POST /v1/regions/north/rollback", json!({"version": version})).await.0
}

#[tokio::test(start_paused = true)]
async fn no_rollback_leads_to_a_version_of_the_lost_history() {
    for has_lost_store in [true, false] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        let (common, backup) = (node.upsert("north", &["a", "b"]).await, lost.backup());
        let first = node.upsert("north", &["c"]).await;
        node.ok(CHANGE, json!({"delete": ["a"]})).await;

        let restored = backup.start_idle().await;
        match has_lost_store {
            true => drop(restore(&restored, &lost, false).await.unwrap()),
            false => drop(restored.ok("POST /v1/restore", json!({"accept_loss": true})).await),
        }
        for version in [first, first + 1] {
            assert_eq!(roll_back(&restored, version).await, 410);
        }
        assert_eq!(roll_back(&restored, common).await, 200);
        assert_eq!(present(&restored, "a b c").await, "a b");
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_regions_versions_stay_gone_when_its_name_is_used_again() {
    let node = Cluster::lone().await;
    let old = node.upsert("north", &["old"]).await;
    node.region("north").await;
    node.ok("DELETE /v1/regions/north", Value::Null).await;
    let new = node.upsert("north", &["new"]).await;
    node.upsert("north", &["mistake"]).await;

    let bundle = format!("GET /v1/regions/north/bundle?version={old}");
    assert_eq!(node.send_bytes(&bundle, ()).await.status(), 410);
    assert_eq!(roll_back(&node, old).await, 410);
    assert_eq!(roll_back(&node, new).await, 200);
    assert_eq!(present(&node, "old new mistake").await, "new");
}

#[tokio::test(start_paused = true)]
async fn a_lost_rollback_is_carried_over_however_old_its_version_is_by_now() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let good = node.upsert("north", &["a"]).await;
    node.region("north").await;
    node.upsert("north", &["mistake"]).await;
    node.region("north").await;
    let backup = lost.backup();
    assert_eq!(roll_back(&node, good).await, 200);

    let restored = backup.start_idle().await;
    wait(10 * DAY).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "a mistake").await, "a");
}

#[tokio::test(start_paused = true)]
async fn a_restore_soon_after_two_others_still_raises_the_versions() {
    for has_lost_store in [true, false] {
        let lost = Cluster::new(Tuning::default());
        lost.start_idle().await.upsert("north", &["a"]).await;
        let (second, third) = (lost.backup(), lost.backup());
        let (node, last) = (second.start_idle().await, third.start_idle().await);
        for _ in 0..2 {
            restore(&node, &lost, false).await.unwrap();
            wait(60).await;
        }
        match has_lost_store {
            true => drop(restore(&last, &second, false).await.unwrap()),
            false => drop(last.ok("POST /v1/restore", json!({"accept_loss": true})).await),
        }
        assert!(last.region("north").await.0 > node.region("north").await.0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_cursor_of_the_lost_history_is_refused() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let (common, backup) = (node.get("/v1/audit").await["next"].take(), lost.backup());
    node.upsert("north", &["b"]).await;
    let later = node.get("/v1/audit").await["next"].take();

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    restored.get("/v1/audit").await;
    for (cursor, status) in [(common, 200), (later, 410)] {
        let line = format!("GET /v1/audit?after={}", cursor.as_str().unwrap());
        assert_eq!(restored.ask(&line, Value::Null).await.0, status);
        // A release before 0.2.0 gave cursors that name no history.
        let (unchecked, _) = line.rsplit_once('-').unwrap();
        assert_eq!(restored.ask(unchecked, Value::Null).await.0, 410);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_waits_while_its_region_is_deleted_and_made_again_revives_nothing() {
    let cluster = Cluster::new(Tuning::default());
    let (paused, node) = (cluster.start_idle().await, cluster.start_idle().await);
    let old = node.upsert("north", &["old"]).await;
    node.region("north").await;
    wait(60).await;
    let until = tokio::time::Instant::now() + seconds(5);
    *paused.link.mishap.lock() = Some(("regions/north/slots", Mishap::Frozen(until)));
    let (status, ()) = tokio::join!(roll_back(&paused, old), async {
        wait(1).await;
        node.ok("DELETE /v1/regions/north", Value::Null).await;
        node.upsert("north", &["new"]).await;
    });
    assert_eq!((status, &*present(&node, "old new").await), (410, "new"));
}

#[tokio::test(start_paused = true)]
async fn a_region_that_only_a_vanished_store_had_starts_above_its_versions_there() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.upsert("south", &["a"]).await;
    let restored = lost.backup().start_idle().await;
    node.upsert("north", &["a"]).await;
    let issued = node.upsert("north", &["b"]).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let Next::Step(step) = tablet.poll(&node, &Poll::default()).await.unwrap().next else {
        panic!("it has nothing to download");
    };

    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert!(restored.upsert("north", &["c"]).await > issued);
    let (holds, tablet) = (Some(step.target.held()), Tablet::enroll(&restored, "t", "north").await);
    let poll = Poll { holds, receipts_through: issued, ..Poll::default() };
    let next = tablet.poll(&restored, &poll).await.unwrap().next;
    assert!(matches!(next, Next::Step(step) if step.restored));
}
