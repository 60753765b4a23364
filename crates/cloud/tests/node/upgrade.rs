//! Keeping the nodes of releases before 0.4.0 and those of this one apart.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::Digest;
use object_store::ObjectStoreExt;
use serde_json::json;
use tokio::task::JoinHandle;

use crate::rig::*;

const OLD_URL: &str = "http://old-node";
const BAR: &str = "unfinished-update";

/// An encoded `value` in the store's wrapper.
pub fn sealed(format: u8, value: &[u8]) -> Vec<u8> {
    let covered = [b"CSOB", &[format][..], &(value.len() as u32).to_le_bytes(), value].concat();
    [&covered[..], &Digest::of(&covered).0].concat()
}

/// Takes the store's time off a log's last slot, as releases before 0.2.0 gave none.
pub async fn backdate_last_slot_of(cluster: &Cluster, log: &str) {
    const STORE_TIME_BYTES: usize = 9;
    const CBOR_NULL: u8 = 0xf6;
    let (name, slot) = cluster.stored(&format!("{log}/slots")).await.pop_last().unwrap();
    let end = 9 + u32::from_le_bytes(slot[5..9].try_into().unwrap()) as usize;
    let value = [&slot[9..end - STORE_TIME_BYTES], &[CBOR_NULL]].concat();
    let older = [&sealed(4, &value)[..], &slot[end + 16..]].concat();
    cluster.objects.put(&name.into(), older.into()).await.unwrap();
}

/// Writes heartbeats as a release that reads up to `format` does, until it is aborted.
pub async fn start_old_node(cluster: &Cluster, format: u8, interval: Duration) -> JoinHandle<()> {
    start_node_of(cluster, "0.1.0", format, interval).await
}

pub async fn start_node_of(
    cluster: &Cluster,
    build: &'static str,
    format: u8,
    interval: Duration,
) -> JoinHandle<()> {
    let objects = cluster.objects.clone();
    let beats = tokio::spawn(async move {
        for beat in 0u64.. {
            let card = (OLD_URL, build, Digest::default());
            let mut value = postcard::to_stdvec(&(card, beat.to_le_bytes())).unwrap();
            value.extend((format > 1).then_some(format));
            let name = format!("nodes/old-{format}").into();
            objects.put(&name, sealed(1, &value).into()).await.unwrap();
            tokio::time::sleep(interval).await;
        }
    });
    wait(1).await;
    beats
}

/// Release 0.3.0 starts no node and no command on a store with this object, unless it can read that.
async fn bars_old_nodes(cluster: &Cluster) -> bool {
    cluster.stored("").await.get(BAR).is_some_and(|mark| mark.starts_with(b"CSOB\x05"))
}

#[tokio::test(start_paused = true)]
async fn a_node_refuses_to_start_beside_one_from_before_0_4_and_changes_nothing() {
    for (build, format, rest) in
        [("0.1.0", 1, 1), ("0.2.0", 3, 1), ("0.3.0", 4, 1), ("0.3.0", 4, 120)]
    {
        let cluster = Cluster::new(Tuning::default());
        let old = start_node_of(&cluster, build, format, seconds(rest)).await;
        let refusal = cluster.start_on(cluster.link()).await.err().unwrap().to_string();
        assert!(refusal.contains(OLD_URL) && refusal.contains("to 0.4.0 first"), "{refusal}");
        assert!(cluster.stored("control").await.is_empty() && !bars_old_nodes(&cluster).await);
        old.abort();
        cluster.start_idle().await.upsert("north", &["a"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_beside_one_of_0_4_or_later_and_bars_the_older_ones() {
    for build in ["0.4.0", "0.10.0"] {
        let cluster = Cluster::new(Tuning::default());
        start_node_of(&cluster, build, 4, seconds(1)).await;
        let node = cluster.start().await;
        assert!(bars_old_nodes(&cluster).await);
        assert_eq!(node.get("/v1/status").await["warnings"], json!([]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_killed_old_node_delays_no_start_of_a_node_that_has_its_address() {
    let cluster = Cluster::new(Tuning::default());
    let card = ("http://node-1", "0.3.0", Digest::default());
    let beat = sealed(1, &postcard::to_stdvec(&(card, [0u8; 8], 4u8)).unwrap());
    cluster.objects.put(&"nodes/old".into(), beat.into()).await.unwrap();
    let began = tokio::time::Instant::now();
    cluster.start().await;
    assert!(began.elapsed() < seconds(15));
}

#[tokio::test(start_paused = true)]
async fn a_backup_bars_old_nodes_once_it_is_restored() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    let copy = cluster.backup_by_command(&node).await;
    let restored = copy.start_idle().await;
    assert!(!bars_old_nodes(&copy).await, "a node has changed the backup");
    restored.node.restore_after(cluster.objects.clone(), Default::default()).await.unwrap();
    assert!(bars_old_nodes(&copy).await);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_replaces_a_damaged_bar() {
    let cluster = Cluster::new(Tuning::default());
    cluster.start_idle().await.upsert("north", &["a"]).await;
    cluster.objects.put(&BAR.into(), "rot".into()).await.unwrap();
    cluster.start_idle().await.upsert("north", &["b"]).await;
    assert!(bars_old_nodes(&cluster).await);
}

#[tokio::test(start_paused = true)]
async fn the_status_names_an_old_node_that_was_paused_throughout_the_upgrade() {
    let cluster = Cluster::new(Tuning::default());
    start_node_of(&cluster, "0.3.0", 4, seconds(1)).await.abort();
    let node = cluster.start().await;
    start_node_of(&cluster, "0.3.0", 4, seconds(1)).await;
    wait(150).await;
    let warnings = node.get("/v1/status").await["warnings"].to_string();
    assert!(warnings.contains(OLD_URL) && warnings.contains("to 0.4.0 first"), "{warnings}");
}
