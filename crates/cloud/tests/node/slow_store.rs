//! A store whose writes have a slow tail, and what a node asks of one that it has no work for.
//!
//! The times are virtual, so they are the same on every machine. `--nocapture` shows them.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::{Action, Write};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::rig::*;

/// A region takes six stripes a second for two minutes, as the busiest does in a shift change.
/// This gives the waits for confirmation, rising, and the bytes written for each that was stored.
async fn waits_with(tail: Tail) -> (Vec<Duration>, f64) {
    let cluster = Cluster::new(Tuning { stripe_bytes: 100_000, ..Tuning::default() });
    let node = &cluster.start().await;
    node.hold("north").await;
    let mut tablets = Vec::new();
    for n in 0..250 {
        tablets.push(Tablet::enroll(node, &format!("t{n}"), "north").await);
    }
    *node.link.tail.lock() = Some(tail);
    let payload = format!("{:?}", "p".repeat(4000));
    let writes = &vec![Write { key: "k".into(), action: Action::Add { payload } }; 6];
    let upload = async |n: u64| {
        sleep(Duration::from_millis(40 * n)).await;
        let (frame, due) = (Tablet::frame((1, 1 + n / 250 * 6), None, writes), Instant::now());
        tablets[n as usize % 250].upload(node, &[], &[frame]).await;
        due.elapsed()
    };
    let mut waits = join_all((0..3000).map(upload)).await;
    waits.sort();
    let stored: usize = cluster.stored("").await.values().map(|bytes| bytes.len()).sum();
    (waits, node.metric("cellsync_store_written_bytes_total").await / stored as f64)
}

#[tokio::test(start_paused = true)]
async fn one_slow_write_in_fifty_holds_up_few_confirmations() {
    for by_name in [false, true] {
        let (mut waits, mut most_written) = (Vec::new(), 0.0);
        for seed in 1..=3 {
            let (more, written) = waits_with(Tail { seed, by_name }).await;
            waits.extend(more);
            most_written = written.max(most_written);
        }
        waits.sort();
        let [p50, p90, p99, worst] = [50, 90, 99, 100].map(|p| waits[(waits.len() - 1) * p / 100]);
        println!("by name {by_name}: {p50:?} {p90:?} {p99:?} {worst:?}, wrote {most_written:.3}");
        assert!(most_written < 1.1, "{most_written}");
        assert!(by_name || p99 < seconds(3), "{p99:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_cloud_asks_little_of_the_store() {
    let (cluster, mut nodes) = (Cluster::new(Tuning::default()), Vec::new());
    for _ in 0..12 {
        nodes.push(cluster.start().await);
    }
    for region in 0..300 {
        nodes[0].upsert(&format!("r{region}"), &["a"]).await;
    }
    let calls = async |kinds: &[&str]| {
        let count = |kind| format!("cellsync_store_call_seconds_count{{kind=\"{kind}\"}}");
        let mut sum = 0.0;
        for name in kinds.iter().map(count) {
            sum += join_all(nodes.iter().map(|node| node.metric(&name))).await.iter().sum::<f64>();
        }
        sum
    };
    // By S3's list prices.
    let dollars = async || {
        (5.0 * calls(&["put", "create", "list"]).await + 0.4 * calls(&["get"]).await) / 1e6
    };
    wait(120).await;
    let before = dollars().await;
    wait(600).await;
    let monthly = (dollars().await - before) * 6.0 * 24.0 * 30.0;
    println!("${monthly:.0} a month");
    assert!(monthly < 32.0, "that is more than 600M vectors cost to store");
}
