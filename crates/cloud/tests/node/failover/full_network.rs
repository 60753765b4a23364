//! A network that delays the messages of all the nodes.

use std::time::Duration;

use cellsync_cloud::Tuning;
use futures::future::join_all;

use super::unfit::{crowd_with_uploads, health, metrics, within};
use super::writer_first;
use crate::rig::*;

/// Delays each message between the nodes, for long enough that they notice.
async fn delay_messages(nodes: &[Member], delay_ms: u64) {
    wait(2).await;
    nodes.iter().for_each(|node| _ = node.peer_delay.send_replace(Duration::from_millis(delay_ms)));
    wait(7).await;
}

fn hold_relays(nodes: &[Member], is_held: bool) {
    nodes.iter().for_each(|node| _ = node.takes_only_pings.send_replace(is_held));
}

/// Writes to eight regions through each node.
async fn write_everywhere(nodes: &[Member; 3]) {
    let write = async |n: usize| nodes[n % 3].upsert(&format!("r{}", n / 3), &["a"]).await;
    join_all((0..24).map(write)).await;
}

/// Relayed uploads share a connection, which lost packets hold up, while pings go apart.
#[tokio::test(start_paused = true)]
async fn a_network_that_holds_up_relays_for_all_moves_no_region() {
    for held_s in [2, 6, 12] {
        let nodes = writer_first(&Cluster::new(Tuning::default())).await;
        write_everywhere(&nodes).await;
        hold_relays(&nodes, true);
        tokio::join!(write_everywhere(&nodes), async {
            wait(held_s).await;
            hold_relays(&nodes, false);
        });
        let failovers = metrics(&nodes, "cellsync_failovers_total").await;
        assert_eq!(failovers, [0.0; 3], "regions moved after {held_s} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_network_that_never_carries_a_relay_only_delays_writes() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    hold_relays(&nodes, true);
    within(40, write_everywhere(&nodes)).await;
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_is_lost_on_a_full_network_is_left_within_five_seconds() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    delay_messages(&nodes, 300).await;
    nodes[0].deaf.send_replace(true);
    nodes[0].link.cut.send_replace(true);
    within(5, nodes[1].upsert("north", &["a"])).await;
}

#[tokio::test(start_paused = true)]
async fn new_drains_wait_while_uploads_fill_a_link_and_its_node_keeps_its_regions() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    let (writer, others) = (&nodes[0], &nodes[1..]);
    tokio::spawn(writer.node.clone().watch_load());
    let tablet = Tablet::enroll(writer, "t", "north").await;
    let survey = async || tablet.send(writer, Tablet::body(&[1], &[])).await.status();

    delay_messages(others, 300).await;
    assert_eq!(survey().await, 200, "no uploads fill the link");
    crowd_with_uploads(writer).await;
    for _ in 0..10 {
        wait(1).await;
        assert_eq!((survey().await.as_u16(), health(writer).await), (429, 200));
    }
    delay_messages(&others[1..], 0).await;
    assert_eq!(survey().await, 200, "only one other node is slow to reach");
}

/// The status of a new drain at a `node` that many devices upload to.
async fn crowded(node: &Member) -> impl AsyncFn() -> u16 {
    tokio::spawn(node.node.clone().watch_load());
    let tablet = Tablet::enroll(node, "t", "north").await;
    crowd_with_uploads(node).await;
    async move || tablet.send(node, Tablet::body(&[1], &[])).await.status().as_u16()
}

#[tokio::test(start_paused = true)]
async fn one_of_two_nodes_tells_its_own_full_link_from_the_others_and_from_a_slow_store() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = writer_first(&cluster).await;
    cluster.kill(&nodes[2]);
    wait(10).await;
    let survey = crowded(&nodes[0]).await;
    for (to_peer_ms, to_store_ms, status) in [(300, 0, 200), (300, 300, 429), (0, 300, 200)] {
        *nodes[0].link.read_delay.lock() = Duration::from_millis(to_store_ms);
        delay_messages(&nodes[1..2], to_peer_ms).await;
        assert_eq!(survey().await, status, "{to_peer_ms} and {to_store_ms} ms");
    }
}

/// A known bug: to a lone node, a full link looks like a slow store.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it lets every drain in")]
async fn new_drains_wait_while_uploads_fill_a_lone_nodes_link() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let survey = crowded(&node).await;
    *node.link.slow_names.lock() = Some(("", Duration::from_millis(300)));
    wait(10).await;
    assert_eq!(survey().await, 429, "it lets every drain in");
}
