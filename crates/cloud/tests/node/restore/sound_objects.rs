//! Neither an update of a backup nor the mending of one spoils what was sound.

use cellsync_store::stored;

use super::*;

async fn flip(cluster: &Cluster, name: &str, at: usize) {
    let mut bytes = cluster.stored("").await[name].to_vec();
    bytes[at] ^= 1;
    cluster.objects.put(&name.into(), bytes.into()).await.unwrap();
}

async fn last_in(cluster: &Cluster, folder: &str) -> String {
    cluster.stored(folder).await.pop_last().unwrap().0
}

async fn faults(cluster: &Cluster) -> Value {
    cluster.backup().start_idle().await.get("/v1/verify").await["faults"].take()
}

#[tokio::test(start_paused = true)]
async fn a_failed_update_removes_nothing_from_a_backup_that_lacks_a_control_slot() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    Tablet::enroll(&node, "t", "north").await;
    let slot = last_in(&cluster, "control/slots").await;
    node.upsert("south", &["a"]).await;
    let copy = cluster.backup_by_command(&node).await;
    copy.objects.delete(&slot.into()).await.unwrap();
    let before = copy.stored("regions").await;

    node.upsert("north", &["b"]).await;
    let new = last_in(&cluster, "regions/north/slots").await;
    flip(&cluster, &new, 20).await;
    node.node.back_up(copy.objects.clone()).await.unwrap_err();
    assert!(copy.stored("regions").await == before);
    flip(&cluster, &new, 20).await;
    node.node.back_up(copy.objects.clone()).await.unwrap();
    assert_eq!(faults(&copy).await, json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_backup_stays_sound_if_the_store_has_its_slots_but_other_collections() {
    let first = Cluster::new(Tuning { checkpoint_slots: 2, ..Tuning::default() });
    let node = first.start_idle().await;
    for name in ["t", "u", "v", "w", "x"] {
        Tablet::enroll(&node, name, "north").await;
    }
    wait(1).await;
    let second = first.backup();
    for (cluster, floor) in [(&first, 2_u64), (&second, 4)] {
        let name = "control/floors/0000000000000001".into();
        cluster.objects.put(&name, stored::seal(&floor).0.into()).await.unwrap();
    }
    let copy = first.backup_by_command(&node).await;
    let outcome = second.start_idle().await.node.back_up(copy.objects.clone()).await;
    assert_eq!(faults(&copy).await, json!([]));
    assert!(outcome.unwrap_err().to_string().contains("use an empty folder"));
}

#[tokio::test(start_paused = true)]
async fn each_blob_is_taken_from_the_store_that_has_it_sound() {
    for damaged in [&["a"][..], &["a", "b"]] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start_idle().await;
        for region in ["a", "b", "c"] {
            node.upsert(region, &["x", "y"]).await;
            node.region(region).await;
        }
        let copy = lost.backup_by_command(&node).await;
        for (cluster, regions) in [(&copy, damaged), (&lost, &["c"])] {
            for region in regions {
                for blob in cluster.stored(&format!("published/{region}/blobs")).await.keys() {
                    flip(cluster, blob, 0).await;
                }
            }
        }
        restore(&copy.start_idle().await, &lost, false).await.unwrap();
        assert_eq!(faults(&copy).await, json!([]), "{damaged:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_held_captures_whose_object_the_store_has_damaged_and_then_erased() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.hold("north").await;
    super::backups::write(&node, &tablet, 1).await;
    node.region("north").await;
    let copy = cluster.backup_by_command(&node).await;
    flip(&cluster, &last_in(&cluster, "uploads").await, 100).await;
    wait(1800).await;
    node.node.back_up(copy.objects.clone()).await.unwrap();
    assert!(copy.stored("uploads").await.is_empty());
    assert_eq!(faults(&copy).await, json!([]));
}
