//! A panic costs a node one piece of work, and no duty.

use cellsync_cloud::Tuning;

use super::SLOTS;
use super::unfit::within;
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_node_goes_on_publishing_after_a_panic_in_any_duty() {
    for names in ["published/north", "nodes/"] {
        let cluster = Cluster::new(Tuning::default());
        let node = cluster.start().await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        node.upsert("north", &["a"]).await;
        wait(60).await;
        *node.link.mishap.lock() = Some((names, Mishap::Panic));
        tablet.capture(&node, 1).await;
        wait(300).await;
        assert!(node.link.mishap.lock().is_none(), "nothing wrote {names}");

        let published = cluster.stored("published/north").await;
        tablet.capture(&node, 2).await;
        wait(60).await;
        assert!(cluster.stored("published/north").await != published, "publishing has ended");
        assert_eq!(node.metric("cellsync_upkeep_failures_total").await, 1.0);
        assert_eq!(node.region("north").await.1, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_region_takes_writes_after_a_panic_in_a_commit() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    *node.link.mishap.lock() = Some((SLOTS, Mishap::Panic));
    assert_eq!(node.ask("POST /v1/regions/north/changes", upserts(&["b"])).await.0, 503);
    assert_eq!(within(5, node.upsert("north", &["c"])).await, 2);
}
