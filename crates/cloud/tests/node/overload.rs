//! More writes than a node can hold.

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::Poll;
use futures::future::join_all;
use futures::stream;

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_busy_region_is_refused_early_and_leaves_room_for_the_others() {
    const BUFFER: usize = 20_000;
    let cluster = Cluster::new(Tuning { write_buffer_bytes: BUFFER, ..Tuning::default() });
    let node = &cluster.start().await;
    let mut busy = Vec::new();
    for n in 0..200 {
        busy.push(Tablet::enroll(node, &format!("t{n}"), "busy").await);
    }
    let quiet = Tablet::enroll(node, "quiet", "quiet").await;
    *node.link.write_delay.lock() = seconds(1);

    let body = &Tablet::body(&[], &[Tablet::frame((1, 1), None, &vec![add("a"); 20])]);
    let flood = join_all(busy.iter().zip(0..).map(|(tablet, n)| async move {
        tokio::time::sleep(seconds(n) / 1000).await;
        tablet.send(node, body.clone()).await
    }));
    let (answers, ()) = tokio::join!(flood, async {
        tokio::time::sleep(seconds(1) / 2).await;
        assert!(
            node.metric("cellsync_write_buffer_bytes").await <= (BUFFER / 2 + body.len()) as f64
        );
        busy[0].poll(node, &Poll::default()).await.unwrap();
        quiet.capture(node, 1).await;
    });
    let (taken, refused): (Vec<_>, Vec<_>) =
        answers.iter().partition(|answer| answer.status() == 200);
    assert!(!taken.is_empty() && !refused.is_empty());
    assert!(
        refused
            .iter()
            .all(|answer| answer.status() == 429 && answer.headers().contains_key("retry-after"))
    );
    assert_eq!(node.captured("busy").await.len(), 20 * taken.len());
}

#[tokio::test(start_paused = true)]
async fn one_device_cannot_hold_many_uploads_open() {
    let node = Cluster::lone().await;
    let (greedy, other) =
        (Tablet::enroll(&node, "a", "north").await, Tablet::enroll(&node, "b", "north").await);
    let hang =
        |_| greedy.send(&node, Body::from_stream(stream::pending::<std::io::Result<Vec<u8>>>()));
    let (answers, ()) = tokio::join!(join_all((0..20).map(hang)), other.capture(&node, 1));
    assert_eq!(answers.iter().filter(|answer| answer.status() == 429).count(), 12);
    greedy.capture(&node, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_devices_costs_the_store_a_bounded_number_of_requests() {
    let node = &Cluster::lone().await;
    node.hold("north").await;
    let mut tablets = Vec::new();
    for n in 0..500 {
        tablets.push(Tablet::enroll(node, &format!("t{n}"), "north").await);
    }
    // 500 uploads a second, for ten seconds, on a store that answers at once.
    let upload = |(tablet, n): (Tablet, u64)| async move {
        for seq in 1..=10 {
            tokio::time::sleep(seconds(if seq == 1 { n } else { 500 }) / 500).await;
            tablet.capture(node, seq).await;
        }
    };
    join_all(tablets.into_iter().zip(0..).map(upload)).await;
    assert_eq!(node.captured("north").await.len(), 5000);
    assert!(node.metric("cellsync_commits_total").await < 800.0);
}
