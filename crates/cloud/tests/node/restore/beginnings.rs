//! Restoring a backup from before the cloud's first write, or before a region's.

use cellsync_protocol::{Next, Token};

use super::*;

async fn restore_alone(node: &Member) {
    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
}

async fn exists(node: &Member, region: &str) -> bool {
    node.ask(&format!("GET /v1/regions/{region}"), Value::Null).await.0 == 200
}

fn collection_id(tablet: &Tablet) -> u64 {
    tablet.token.parse::<Token>().unwrap().collection.id
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_the_first_write_issues_tokens_of_the_same_collection() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let (backup, other_backup) = (lost.backup(), lost.backup());
    node.ok("POST /v1/keys", json!({"role": "admin", "name": "later"})).await;
    node.upsert("north", &["a"]).await;
    let known = collection_id(&Tablet::enroll(&node, "t", "north").await);

    let restored = backup.start_idle().await;
    restore_alone(&restored).await;
    assert_eq!(collection_id(&Tablet::enroll(&restored, "t", "north").await), known);

    let other = other_backup.start_idle().await;
    other.ok(CHANGE, json!({"upsert": [{"id": "a", "vector": vec![1.0; 2 * DIM]}]})).await;
    let refusal = restore(&other, &lost, false).await.unwrap_err().to_string();
    assert!(refusal.contains("another cloud"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_over_a_retention_before_the_first_write_issues_tokens_of_the_same_collection()
 {
    let lost = Cluster::new(Tuning::tiny());
    let node = lost.start().await;
    let backup = lost.backup_by_command(&node).await;
    for name in 0..20 {
        node.ok("POST /v1/keys", json!({"role": "admin", "name": format!("key-{name}")})).await;
    }
    wait(600).await;
    let known = collection_id(&Tablet::enroll(&node, "t", "north").await);

    let restored = backup.start_idle().await;
    restore_alone(&restored).await;
    assert_eq!(collection_id(&Tablet::enroll(&restored, "t", "north").await), known);
}

/// Such a release drew the collection's id at random, so only the lost store has it.
#[tokio::test(start_paused = true)]
async fn a_backup_from_before_an_earlier_releases_first_write_takes_the_lost_collection() {
    let lost = Cluster::new(Tuning::default());
    lost.start_idle().await;
    let backup = lost.backup();
    // A node that has no control slot to go by draws the id as that release did.
    for name in lost.stored("control").await.into_keys() {
        lost.objects.delete(&name.into()).await.unwrap();
    }
    let node = lost.start_idle().await;
    node.upsert("north", &["a"]).await;
    let known = collection_id(&Tablet::enroll(&node, "t", "north").await);

    let restored = backup.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(collection_id(&Tablet::enroll(&restored, "u", "north").await), known);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_from_before_the_first_write_may_take_writes_before_its_restore() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let restored = lost.backup().start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;

    restored.upsert("north", &["early"]).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(present(&restored, "early t%2F1").await, "early t%2F1");
    tablet.capture(&restored, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_no_region_starts_its_first_above_the_lost_versions() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let backup = lost.backup();
    node.upsert("north", &["a"]).await;
    let issued = node.upsert("north", &["b"]).await;

    restore_alone(&backup.start_idle().await).await;
    let copy = Cluster::new(Tuning::default());
    backup.start_idle().await.node.back_up(copy.objects.clone()).await.unwrap();
    restore_alone(&copy.start_idle().await).await;
    for store in [backup, copy] {
        assert!(store.start_idle().await.upsert("north", &["c"]).await > issued);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_makes_no_region_that_a_tablet_was_only_enrolled_ahead_of() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let restored = lost.backup().start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    assert!(!exists(&restored, "north").await);
    assert_ne!(tablet.poll(&restored, &Poll::default()).await.unwrap().next, Next::Forked);

    restored.ok("PUT /v1/collection", json!({"captures": "hold"})).await;
    tablet.capture(&restored, 1).await;
    assert_eq!(restored.get("/v1/regions/north").await["captures"], "hold");
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_no_lost_store_makes_no_region_of_a_revoked_tablet() {
    let node = Cluster::lone().await;
    Tablet::enroll(&node, "t", "nrth").await;
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    restore_alone(&node).await;
    assert!(!exists(&node, "nrth").await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_no_lost_store_makes_no_region_that_a_tablet_awaits() {
    let node = Cluster::lone().await;
    Tablet::enroll(&node, "t", "north").await;
    restore_alone(&node).await;
    assert!(!exists(&node, "north").await, "the region exists");
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_awaits_its_region_follows_a_second_restore() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let copy = lost.backup_by_command(&node).await;
    restore_alone(&node).await;
    let first = tablet.poll(&node, &Poll::default()).await.unwrap().head;

    let restored = copy.start_idle().await;
    restore(&restored, &lost, false).await.unwrap();
    assert!(tablet.poll(&restored, &Poll::default()).await.unwrap().head > first);
}

#[tokio::test(start_paused = true)]
async fn an_awaited_region_gets_its_mode_from_a_lost_store_that_is_found_later() {
    let lost = Cluster::new(Tuning::default());
    let node = lost.start_idle().await;
    node.ok("PUT /v1/collection", json!({"captures": "share"})).await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let copy = lost.backup_by_command(&node).await;
    node.hold("north").await;

    let restored = copy.start_idle().await;
    restore_alone(&restored).await;
    tablet.capture(&restored, 1).await;
    restore(&restored, &lost, false).await.unwrap();
    assert_eq!(restored.get("/v1/regions/north").await["captures"], "hold");
}
