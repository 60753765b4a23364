//! The notes of how far a feed has been read, by which a node of 0.3.0 promotes without a cursor.

use std::sync::Arc;

use cellsync_cloud::Tuning;
use cellsync_host::{Host, MemoryDisk};
use cellsync_region::Region;
use cellsync_store::context::Context;
use serde_json::json;
use tokio::time::{Duration, sleep};

use crate::rig::*;

/// A node whose region holds so many captures.
async fn holding(cluster: &Cluster, captures: u64) -> Member {
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for seq in 1..=captures {
        tablet.capture(&node, seq).await;
    }
    node
}

/// The cursor after a page of the feed.
async fn read(node: &Member, after: &str, limit: usize) -> String {
    let page = node.get(&format!("/v1/regions/north/captures?limit={limit}&after={after}")).await;
    page["next"].as_str().unwrap().into()
}

/// How many captures a node with this way to the store finds to have been handed out.
async fn noted(link: Link) -> Option<u64> {
    let host = Host::simulated(MemoryDisk::new(0), 0);
    let context = Context::new("old", host, Arc::new(link), Tuning::default());
    Region::new(context, "north").reads().await.unwrap().count()
}

#[tokio::test(start_paused = true)]
async fn the_furthest_page_is_noted_whatever_is_read_or_acknowledged_after_it() {
    let cluster = Cluster::new(Tuning::default());
    let node = holding(&cluster, 3).await;
    assert_eq!(noted(cluster.link()).await, None);
    let first = read(&node, "", 1).await;
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": first})).await;
    assert_eq!(noted(cluster.link()).await, Some(1));
    read(&node, &first, 100).await;
    read(&node, "", 1).await;
    assert_eq!(noted(cluster.link()).await, Some(3));
}

#[tokio::test(start_paused = true)]
async fn a_read_stays_noted_while_another_reader_moves_on() {
    let cluster = Cluster::new(Tuning::default());
    let node = holding(&cluster, 22).await;
    let (mut after, slow) = (read(&node, "", 2).await, cluster.link());
    *slow.slow_listing.lock() = Some(("/read", Duration::from_millis(50)));
    let move_on = async {
        for _ in 0..20 {
            sleep(Duration::from_millis(20)).await;
            after = read(&node, &after, 1).await;
        }
    };
    assert!(tokio::join!(noted(slow), move_on).0 >= Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_takes_back_no_later_read() {
    let cluster = Cluster::new(Tuning::default());
    let (node, slow) = (holding(&cluster, 2).await, cluster.start_idle().await);
    *slow.link.write_delay.lock() = Duration::from_millis(200);
    tokio::join!(read(&slow, "", 1), async {
        sleep(Duration::from_millis(50)).await;
        read(&node, "", 2).await
    });
    assert_eq!(noted(cluster.link()).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_has_had_a_reader_is_read_while_the_store_refuses_writes() {
    let cluster = Cluster::new(Tuning::default());
    let node = holding(&cluster, 3).await;
    read(&node, "", 1).await;
    *node.link.refused.lock() = Some("");
    assert_eq!(node.captured("north").await.len(), 3);
    assert_eq!(noted(cluster.link()).await, Some(1));
}
