//! A restore leaves the operator the certificate authority that tablets trust.

use super::*;
use crate::upgrade::sealed;

async fn put_authority(store: &Cluster, text: &[u8]) {
    store.objects.put(&"tls/authority".into(), sealed(1, text).into()).await.unwrap();
}

async fn cloud_with_authority() -> (Cluster, Member) {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    put_authority(&cluster, b"the trusted one").await;
    (cluster, node)
}

#[tokio::test(start_paused = true)]
async fn a_restore_keeps_the_authority_that_it_replaces() {
    let (lost, node) = cloud_with_authority().await;
    let backup = lost.backup_by_command(&node).await;
    put_authority(&lost, b"made by mistake").await;
    restore(&backup.start_idle().await, &lost, false).await.unwrap();
    assert!(backup.has_stored("the trusted one").await && backup.has_stored("by mistake").await);
}

#[tokio::test(start_paused = true)]
async fn a_mark_of_exposure_that_the_operator_has_removed_stays_so_unless_it_is_the_backups_own() {
    for (mark, stays) in [("", false), ("in a backup", true)] {
        let (live, node) = cloud_with_authority().await;
        let restored = live.backup_by_command(&node).await;
        restored.objects.put(&"tls/exposed".into(), mark.into()).await.unwrap();
        let updated = restored.backup();
        node.node.back_up(updated.objects.clone()).await.unwrap();
        restore(&restored.start_idle().await, &live, false).await.unwrap();
        for store in [updated, restored] {
            assert_eq!(store.stored("tls").await.contains_key("tls/exposed"), stays);
        }
    }
}
