//! More writes than a node can hold.

mod one_client;
mod reservations;
mod seats;

use std::cell::Cell;

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::Poll;
use cellsync_protocol::{Digest, Pick, Resource, routes, seal};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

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
        sleep(seconds(n) / 1000).await;
        tablet.send(node, body.clone()).await
    }));
    let (answers, ()) = tokio::join!(flood, async {
        sleep(seconds(1) / 2).await;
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
async fn a_runaway_device_is_held_to_its_rate_and_the_others_are_not() {
    let node = Cluster::lone().await;
    let (runaway, other) =
        (Tablet::enroll(&node, "a", "north").await, Tablet::enroll(&node, "b", "north").await);
    let fetch = format!("GET {}", routes::pack("north", Digest::default()));
    let let_in = async |tablet: &Tablet| {
        let (node, mut count) = (node.with_key(&tablet.token), 0);
        while node.send_bytes(&fetch, ()).await.status() != 429 {
            count += 1;
        }
        count
    };
    assert_eq!(let_in(&runaway).await, 2000);
    wait(1).await;
    assert_eq!((let_in(&runaway).await, let_in(&other).await), (200, 2000));
}

#[tokio::test(start_paused = true)]
async fn slow_downloads_share_their_memory_and_never_crowd_out_a_small_one() {
    let tuning = Tuning { download_buffer_bytes: 1 << 20, ..Tuning::default() };
    let node = Cluster::new(tuning).start().await;
    let ids = Vec::from_iter((0..2000).map(|n| format!("{n:0100}")));
    node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    node.region("north").await;
    let device = node.with_key(&Tablet::enroll(&node, "t", "north").await.token);
    // A reply that is kept is as one that a slow link is still taking.
    let fetch = async |records: u32, offset| {
        let picks = vec![Pick { cell: 0, positions: std::iter::once(0..records).collect() }];
        let line = format!("POST {}", routes::fetch("north", offset));
        device.send_bytes(&line, seal(&Resource::Records { version: 1, picks })).await
    };
    let alike = join_all((0..20).map(|offset| fetch(2000, offset))).await;
    assert!(alike.iter().all(|answer| answer.status() == 200));
    let held = node.metric("cellsync_download_buffer_bytes").await;
    assert_eq!(held, alike[0].body().len() as f64);

    let unlike = join_all((1990..2000).map(|records| fetch(records, 0))).await;
    assert!(unlike[9].status() == 429 && unlike[9].headers().contains_key("retry-after"));
    assert!(node.metric("cellsync_download_buffer_bytes").await < f64::from(1 << 20));
    let table = seal(&Resource::Table { version: 1 });
    let line = format!("POST {}", routes::fetch("north", 0));
    assert_eq!(device.send_bytes(&line, table).await.status(), 200);

    drop((alike, unlike));
    assert_eq!(node.metric("cellsync_download_buffer_bytes").await, 0.0);
    assert_eq!(fetch(1999, 0).await.status(), 200);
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
            sleep(seconds(if seq == 1 { n } else { 500 }) / 500).await;
            tablet.capture(node, seq).await;
        }
    };
    join_all(tablets.into_iter().zip(0..).map(upload)).await;
    assert_eq!(node.captured("north").await.len(), 5000);
    assert!(node.metric("cellsync_commits_total").await < 800.0);
}

/// The captures that `tablets` get confirmed in the second of two minutes, each sending 1 KB/s to a
/// node whose store keeps up with about 40, and giving up on an answer after 10 s.
async fn confirmed_by(tablets: u64) -> u64 {
    // As with 1 GiB on a store that takes 10 MB/s, the buffer alone would let writes wait 100 s.
    let node = &Cluster::new(Tuning {
        write_buffer_bytes: 5 << 20,
        upload_reserve_bytes: 4000,
        ..Tuning::default()
    })
    .start()
    .await;
    let mut fleet = Vec::new();
    for n in 0..tablets {
        fleet
            .push(Tablet::enroll(node, &format!("t{n}"), &format!("r{}", n.trailing_ones())).await);
    }
    *node.link.wire.lock().await = seconds(1) / 100;
    let (confirmed, started) = (&Cell::new(0), Instant::now());
    let drain = |(tablet, n): (Tablet, u64)| async move {
        sleep(seconds(8 * n) / tablets as u32).await;
        let (mut mark, write) = (0, add(&"k".repeat(120)));
        loop {
            let frame =
                |at: u64| Tablet::frame((1, mark + 1 + 4 * at), None, &vec![write.clone(); 4]);
            let paced = stream::iter(Vec::from_iter((0..8).map(frame))).then(async |frame| {
                sleep(seconds(1)).await;
                Ok::<_, std::io::Error>(frame)
            });
            let head = Tablet::body_for(&tablet.region, &[1], &[]);
            let body = Body::from_stream(stream::iter([Ok(head)]).chain(paced));
            let answer = match timeout(seconds(18), tablet.send(node, body)).await {
                Ok(answer) if answer.status() == 200 => Confirmation::open(answer.body()),
                _ => {
                    sleep(seconds(1 + n % 4)).await;
                    tablet.upload(node, &[1], &[]).await
                }
            };
            let before = std::mem::replace(&mut mark, answer.marks[0]);
            confirmed
                .update(|sum| sum + (mark - before) * u64::from(started.elapsed() > seconds(60)));
        }
    };
    _ = timeout(seconds(120), join_all(fleet.into_iter().zip(0..).map(drain))).await;
    confirmed.get()
}

#[tokio::test(start_paused = true)]
async fn five_times_the_load_that_the_store_can_take_still_gets_most_of_it_confirmed() {
    let (best, overloaded) = (confirmed_by(40).await, confirmed_by(200).await);
    assert!(best > 5000 && overloaded >= best * 8 / 10, "{overloaded} against {best}");
}

#[tokio::test(start_paused = true)]
async fn requests_past_the_limit_are_refused_at_once_and_change_nothing() {
    let node = Cluster::lone().await;
    node.upsert("north", &["first"]).await;
    *node.link.write_delay.lock() = seconds(1);
    let write = async |n: u32| {
        node.ask("POST /v1/regions/north/changes", upserts(&[&n.to_string()])).await.0
    };
    let statuses = join_all((0..2100).map(write)).await;
    let count = |status| statuses.iter().filter(|&&other| other == status).count();
    assert_eq!((count(200), count(429)), (2048, 52));
    assert_eq!(node.region("north").await.1, 2049);
}
