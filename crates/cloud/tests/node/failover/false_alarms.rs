//! Slowness that is no node's own fault, and that no remedy may make worse.

use std::time::Duration;

use cellsync_cloud::Tuning;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::unfit::{crowd_with_uploads, health, metrics, upsert_many, with_pauses};
use super::writer_first;
use crate::rig::*;

const MILLI: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn a_balancer_hears_at_once_that_a_node_on_a_slow_store_is_healthy_and_soon_that_it_is_cut_off()
 {
    for read_ms in [600, 1500, 3000] {
        let node = Cluster::lone().await;
        let check = async || {
            sleep(500 * MILLI).await;
            timeout(500 * MILLI, health(&node)).await.ok()
        };
        let checks = async |count| {
            let mut statuses = Vec::new();
            for _ in 0..count {
                statuses.push(check().await);
            }
            statuses
        };
        checks(2).await;
        *node.link.read_delay.lock() = read_ms * MILLI;
        // At first, nothing tells so slow a store from a lost one.
        checks(if read_ms > 2000 { 10 } else { 0 }).await;
        assert_eq!(checks(60).await, [Some(200); 60], "{read_ms} ms");
        node.link.cut.send_replace(true);
        assert_eq!(checks(20).await[19], Some(503));
    }
}

#[tokio::test(start_paused = true)]
async fn trials_end_soon_after_the_last_slow_call_though_the_link_stays_slow() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    for node in &nodes {
        *node.link.wire.lock().await = 70 * MILLI;
    }
    upsert_many(&nodes[0]).await;
    nodes[0].region("north").await;
    wait(40).await;
    let name = "cellsync_store_call_seconds_count{kind=\"put\"}";
    let puts = async || metrics(&nodes, name).await.into_iter().sum::<f64>();
    let before = puts().await;
    wait(30).await;
    let more = puts().await - before;
    assert!(before > 0.0 && more <= 6.0, "{more} writes");
}

#[tokio::test(start_paused = true)]
async fn most_nodes_stay_though_each_finds_the_store_slower_than_another_does() {
    let (cluster, mut nodes) = (Cluster::new(Tuning::default()), Vec::new());
    for _ in 0..6 {
        nodes.push(cluster.start().await);
    }
    let write = async |n: u32| {
        nodes[0].ask(&format!("POST /v1/regions/r{n}/changes"), upserts(&["a"])).await
    };
    join_all((0..30).map(write)).await;
    nodes[1..].iter().for_each(|node| *node.link.write_delay.lock() = seconds(3));
    let keep_writing = async |n| loop {
        write(n).await;
        wait(1).await;
    };
    let watch = async {
        wait(20).await;
        for _ in 0..40 {
            let statuses = join_all(nodes.iter().map(health)).await;
            assert!(statuses.iter().filter(|&&it| it == 200).count() >= 4, "{statuses:?}");
            wait(1).await;
        }
    };
    tokio::select! {
        biased;
        () = watch => {}
        _ = join_all((0..30).map(keep_writing)) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn pings_that_paused_nodes_answer_late_are_no_sign_of_a_full_link() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    let (writer, others) = (&nodes[0], &nodes[1..]);
    tokio::spawn(writer.node.clone().watch_load());
    let (pause, pauses) = watch::channel(Duration::ZERO);
    for node in others {
        tokio::spawn(with_pauses(node.node.clone().watch_load(), pauses.clone()));
    }
    let tablet = Tablet::enroll(writer, "t", "north").await;
    crowd_with_uploads(writer).await;
    for _ in 0..30 {
        others.iter().for_each(|node| _ = node.deaf.send_replace(true));
        pause.send_replace(400 * MILLI);
        sleep(400 * MILLI).await;
        others.iter().for_each(|node| _ = node.deaf.send_replace(false));
        pause.send_replace(Duration::ZERO);
        sleep(730 * MILLI).await;
        tablet.capture(writer, 1).await;
    }
}
