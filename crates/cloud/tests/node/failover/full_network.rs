//! A network that delays the messages of all the nodes.

use std::time::Duration;

use cellsync_cloud::Tuning;
use futures::future::join_all;

use super::unfit::{metrics, within};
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
async fn a_long_answer_costs_its_writer_nothing_unless_it_stands_still() {
    for (pauses, failovers) in [(vec![seconds(1); 12], 0.0), (vec![seconds(12)], 1.0)] {
        let [writer, other, _] = writer_first(&Cluster::new(Tuning::default())).await;
        writer.answer_pauses.send_replace(pauses);
        assert_eq!(other.region("north").await, (1, 1));
        assert_eq!(other.metric("cellsync_failovers_total").await, failovers);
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
