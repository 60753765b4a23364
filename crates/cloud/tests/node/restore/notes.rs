//! What no log holds is kept by a backup, and carried over by a restore.

use super::*;
use crate::upgrade::sealed;

async fn put(store: &Cluster, name: &str, text: &[u8]) {
    store.objects.put(&name.into(), sealed(1, text).into()).await.unwrap();
}

async fn cloud_with_authority() -> (Cluster, Member) {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    put(&cluster, "tls/authority", b"the first").await;
    (cluster, node)
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_an_exposed_authority_goes_wherever_that_authority_does() {
    let (lost, node) = cloud_with_authority().await;
    let before = lost.backup_by_command(&node).await;
    lost.objects.put(&"tls/exposed".into(), "".into()).await.unwrap();
    let exposed = lost.backup_by_command(&node).await;
    assert_eq!(exposed.stored("tls").await, lost.stored("tls").await);
    restore(&before.start_idle().await, &lost, false).await.unwrap();
    assert_eq!(before.stored("tls").await, lost.stored("tls").await);

    lost.objects.delete(&"tls/exposed".into()).await.unwrap();
    put(&lost, "tls/authority", b"its replacement").await;
    let updated = exposed.backup();
    node.node.back_up(updated.objects.clone()).await.unwrap();
    restore(&exposed.start_idle().await, &lost, false).await.unwrap();
    for store in [updated, exposed] {
        let tls = store.stored("tls").await;
        assert_eq!(tls["tls/authority"], sealed(1, b"its replacement"));
        assert!(!tls.contains_key("tls/exposed"));
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_keeps_the_authority_that_it_replaces() {
    let (live, node) = cloud_with_authority().await;
    let backup = live.backup_by_command(&node).await;
    for text in [b"another", b"a third"] {
        put(&live, "tls/authority", text).await;
        node.node.back_up(backup.objects.clone()).await.unwrap();
    }
    assert!(backup.has_stored("the first").await && backup.has_stored("a third").await);
}

#[tokio::test(start_paused = true)]
async fn what_tablets_have_reported_outlasts_a_restore() {
    let (lost, node) = cloud_with_authority().await;
    let wiped = Tablet::enroll(&node, "wiped", "north").await;
    let older = lost.backup_by_command(&node).await.start_idle().await;
    Tablet::enroll(&node, "t", "north").await.poll(&node, &Poll::default()).await.unwrap();
    node.ok("DELETE /v1/devices/wiped?wipe=true", Value::Null).await;
    _ = wiped.poll(&node, &Poll::default()).await;
    node.node.leave().await.unwrap();

    let newer = lost.backup_by_command(&node).await.start_idle().await;
    newer.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    restore(&older, &lost, false).await.unwrap();
    for node in [newer, older] {
        assert_eq!(node.get("/v1/devices/wiped").await["reason"], "was sent the order to wipe");
        assert_ne!(node.get("/v1/devices/t").await["condition"], "never_seen");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_drills_copy_passes_for_no_lost_store() {
    let (live, node) = cloud_with_authority().await;
    let (copy, backup) = (live.backup_by_command(&node).await, live.backup_by_command(&node).await);
    let drill = copy.start_idle().await;
    drill.ok("POST /v1/restore", json!({"drill": true})).await;
    let of_drill = copy.backup_by_command(&drill).await;
    let refusal = restore(&backup.start_idle().await, &of_drill, true).await.unwrap_err();
    assert!(refusal.to_string().contains("a drill's copy"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_stray_object_among_notes_is_not_copied() {
    let (lost, node) = cloud_with_authority().await;
    put(&lost, "health/ticket 12", b"an operator's").await;
    let copy = lost.backup_by_command(&node).await;
    restore(&copy.start_idle().await, &lost, false).await.unwrap();
    assert!(!copy.has_stored("an operator's").await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_mends_the_damaged_note_of_a_request_and_its_repeat_changes_nothing() {
    // After nine days the notes are of another period.
    for (days, is_damaged_in_both) in [(0, false), (0, true), (9, false), (9, true)] {
        let (lost, node) = cloud_with_authority().await;
        let send = async |node: &Member| {
            let request = node.request(CHANGE).header("idempotency-key", "k");
            node.send(request.body(upserts(&["b"]).to_string().into()).unwrap()).await.status()
        };
        assert_eq!(send(&node).await, 200);
        let backup = lost.backup_by_command(&node).await;
        wait(days * 86_400).await;
        node.ok(CHANGE, json!({"delete": ["b"]})).await;
        for store in [&backup].into_iter().chain(is_damaged_in_both.then_some(&lost)) {
            for (name, bytes) in store.stored("requests").await {
                store
                    .objects
                    .put(&name.into(), bytes.slice(..bytes.len() - 1).into())
                    .await
                    .unwrap();
            }
        }
        let restored = backup.start_idle().await;
        restore(&restored, &lost, false).await.unwrap();
        assert_eq!(restored.get("/v1/verify").await["faults"], json!([]), "{days} days");
        assert_eq!(send(&restored).await, 200);
        assert_eq!(present(&restored, "a b").await, "a");
    }
}
