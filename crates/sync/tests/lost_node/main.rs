//! Thousands of drains through the loss of a node, on links with handshakes, queues and cuts.
//!
//! The longest stall in a fleet is a rare coincidence of those, which no single tablet shows. The times
//! are virtual, so they are the same on every machine. `--nocapture` shows them.

mod network;
mod shift_change;
mod tablet;

use std::sync::Arc;
use std::time::Duration;

use cellsync_host::{Host, MemoryDisk};
use cellsync_protocol::{Collection, Dtype, Token};
use cellsync_sync::{Settings, Syncer};
use tokio::time::timeout;

use network::{NODES, Network};
use tablet::{Backlogged, Drain};

const TABLETS: u64 = 2000;
const RUN: Duration = Duration::from_secs(100);

fn start(network: &Arc<Network>, urls: &[String], seed: u64) -> (Syncer<Backlogged>, Arc<Drain>) {
    let drain = Arc::new(Drain::new(network.clone()));
    let collection = Collection {
        id: 1,
        dim: 384,
        metric: Default::default(),
        model: Default::default(),
        dtype: Dtype::F32,
    };
    let token = Token { collection, device: "t".into(), regions: Vec::new(), secret: [0; 32] };
    let settings = Settings { urls: urls.to_vec(), ..Settings::default() };
    let (host, tablet) = (Host::simulated(MemoryDisk::new(seed), seed), Backlogged::new(&drain));
    (Syncer::new(host, Arc::new(tablet), network.clone(), &token, &settings).unwrap(), drain)
}

async fn play(urls: &[String], seed: u64) -> Arc<Drain> {
    let (syncer, drain) = start(&Arc::new(Network::new(seed)), urls, seed);
    timeout(RUN, syncer.upload_forever()).await.unwrap_err();
    drain
}

/// Checks each tablet's longest stall that no fault of its link explains, and how full the links were.
async fn drain_through_a_loss(urls: &[String], first_seed: u64) {
    let (mut stalls, mut used) = (Vec::new(), 0.0);
    for seed in first_seed..first_seed + TABLETS {
        let drain = play(urls, seed).await;
        stalls.push(drain.longest_stall());
        used += drain.share_of_link() / TABLETS as f64;
    }
    stalls.sort();
    let [p50, p90, p99, worst] = [50, 90, 99, 100].map(|p| stalls[(stalls.len() - 1) * p / 100]);
    println!("{}: {p50:?} {p90:?} {p99:?} {worst:?}, {used:.3} of the link", urls[0]);
    assert!(worst <= Duration::from_secs(5), "a tablet stalled for {worst:?}");
    assert!(used > 0.8);
}

fn every_url() -> Vec<String> {
    (0..NODES).map(|node| format!("https://node-{node}")).collect()
}

#[tokio::test(start_paused = true)]
async fn no_tablet_stalls_for_over_five_seconds() {
    drain_through_a_loss(&every_url(), 0).await;
}

#[tokio::test(start_paused = true)]
async fn no_tablet_of_two_thousand_others_stalls_for_over_five_seconds() {
    drain_through_a_loss(&every_url(), 3 * TABLETS).await;
}

#[tokio::test(start_paused = true)]
async fn no_tablet_behind_a_balancer_stalls_for_over_five_seconds() {
    drain_through_a_loss(&["https://balancer".into()], 0).await;
}

#[tokio::test(start_paused = true)]
async fn no_tablet_behind_a_balancer_that_resets_connections_stalls_for_over_five_seconds() {
    drain_through_a_loss(&["https://resetting-balancer".into()], 0).await;
}

/// A known bug. This is the worst of 10,000 seeds that nothing was chosen on.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stalled")]
async fn the_unluckiest_tablet_of_ten_thousand_stalls_for_at_most_five_seconds() {
    let stall = play(&every_url(), 119_785).await.longest_stall();
    assert!(stall <= Duration::from_secs(5), "it stalled for {stall:?}");
}
