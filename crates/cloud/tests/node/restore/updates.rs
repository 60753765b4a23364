//! Bringing a finished backup up to date.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::backups::{check, slow_link, write};
use super::*;

/// A cloud with 8 writes, its backup, and then 8 more writes.
async fn backed_up_halfway() -> (Cluster, Member, Cluster) {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    let (tablet, copy) = (Tablet::enroll(&node, "t", "north").await, Cluster::new(Tuning::tiny()));
    for seq in 1..=16 {
        write(&node, &tablet, seq).await;
        let cursor = node.get("/v1/regions/north/captures").await["next"].take();
        node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
        node.get("/v1/regions/north").await;
        if seq == 8 {
            node.node.back_up(copy.objects.clone()).await.unwrap();
        }
    }
    (cluster, node, copy)
}

fn flipped(bytes: &Bytes) -> Bytes {
    let mut bytes = bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    bytes.into()
}

async fn faults(copy: &Cluster) -> Value {
    copy.backup().start_idle().await.get("/v1/verify").await["faults"].take()
}

#[tokio::test(start_paused = true)]
async fn an_update_writes_none_of_the_records_that_the_backup_has() {
    let (_cluster, node, mut copy) = backed_up_halfway().await;
    let (before, dates) = (copy.stored("").await, copy.give_store_a_clock());
    before.keys().for_each(|name| dates.note_written(&**name));
    let link = std::sync::Arc::new(copy.link());
    let date = async |name: &str| link.head(&name.into()).await.ok().map(|it| it.last_modified);
    let then = date("unrestored-backup").await;
    wait(5).await;
    node.node.back_up(link.clone()).await.unwrap();
    let mut rewritten = Vec::new();
    for name in before.keys() {
        if date(name).await > then {
            rewritten.push(&**name);
        }
    }
    assert_eq!(rewritten, ["last-update", "regions/north/acknowledged"]);
    check(&copy, 16).await;
}

#[tokio::test(start_paused = true)]
async fn an_update_that_is_killed_after_any_write_is_finished_by_the_next() {
    let (_cluster, node, last) = backed_up_halfway().await;
    for writes in 1.. {
        let (copy, life) = (last.backup(), Duration::from_millis(100 * writes + 50));
        if tokio::time::timeout(life, node.node.back_up(slow_link(&copy, 100))).await.is_ok() {
            assert!(writes > 5);
            break;
        }
        node.node.back_up(copy.objects.clone()).await.unwrap();
        check(&copy, 16).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_its_sound_copy_of_any_object_that_the_store_damages_or_loses() {
    let (cluster, node, last) = backed_up_halfway().await;
    let (stored, copied) = (cluster.stored("").await, last.stored("").await);
    for (name, sound) in stored.iter().filter(|(name, _)| copied.contains_key(*name)) {
        let path = name.as_str().into();
        for damaged in [Some(flipped(sound)), Some(sound.slice(..9)), None] {
            match damaged.clone() {
                Some(bytes) => drop(cluster.objects.put(&path, bytes.into()).await.unwrap()),
                None => cluster.objects.delete(&path).await.unwrap(),
            }
            let copy = last.backup();
            // Damage to a log's end stops the update, and any other doesn't.
            _ = node.node.back_up(copy.objects.clone()).await;
            assert_eq!(copy.stored("").await.get(name), copied.get(name), "{name}");
        }
        cluster.objects.put(&path, sound.clone().into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_that_meets_new_damage_leaves_the_last_backup_until_that_is_mended() {
    let (cluster, node, last) = backed_up_halfway().await;
    let copied = last.stored("").await;
    for folder in ["regions/north/slots", "published/north/blobs", "uploads"] {
        let mut new: BTreeMap<_, _> = cluster.stored(folder).await;
        new.retain(|name, _| !copied.contains_key(name));
        let put_all = async |change: fn(&Bytes) -> Bytes| {
            for (name, bytes) in &new {
                cluster.objects.put(&name.as_str().into(), change(bytes).into()).await.unwrap();
            }
        };
        put_all(flipped).await;
        let copy = last.backup();
        let refusal = node.node.back_up(copy.objects.clone()).await.unwrap_err().to_string();
        assert!(refusal.contains("the last backup stays"), "{folder}: {refusal}");
        let failed = copy.backup();
        check(&failed.backup_by_command(&failed.start_idle().await).await, 8).await;
        put_all(Bytes::clone).await;
        node.node.back_up(copy.objects.clone()).await.unwrap();
        check(&copy, 16).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_update_touches_a_store_in_use_or_a_backup_of_another_history() {
    let (cluster, node, last) = backed_up_halfway().await;
    let restored = last.backup();
    let other_node = restored.start_idle().await;
    other_node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    node.node.back_up(last.objects.clone()).await.unwrap();
    for (from, to) in [(&node, &cluster), (&node, &restored), (&other_node, &last)] {
        let before = to.stored("").await;
        let refusal = from.node.back_up(to.objects.clone()).await.unwrap_err();
        assert!(refusal.is_refusal(), "{refusal}");
        assert!(to.stored("").await == before);
    }
}

#[tokio::test(start_paused = true)]
async fn updates_stay_whole_beside_collections_and_lose_what_the_store_erases() {
    // The longer pause outlasts the logs' retention.
    for pause in [3, 25] {
        let cluster = Cluster::new(Tuning::tiny());
        let (node, copy) = (cluster.start().await, Cluster::new(Tuning::tiny()));
        let tablet = Tablet::enroll(&node, "t", "north").await;
        let secret = "long enough for an object of uploads 1\"";
        for seq in 1..=200 {
            write(&node, &tablet, seq).await;
            wait(8).await;
            if seq % pause == 1 {
                node.node.back_up(slow_link(&copy, 100)).await.unwrap();
                assert_eq!(faults(&copy).await, json!([]), "{seq}");
                assert!(seq > 1 || copy.has_stored(secret).await);
            }
        }
        node.node.back_up(copy.objects.clone()).await.unwrap();
        assert!(!cluster.has_stored(secret).await && !copy.has_stored(secret).await);
        let (stored, mut surplus) = (cluster.stored("").await, copy.stored("").await);
        surplus.retain(|name, _| !stored.contains_key(name));
        assert_eq!(Vec::from_iter(surplus.keys()), ["last-update", "unrestored-backup"]);
        check(&copy, 200).await;
    }
}
