//! Writers that answer pings, but get no work done.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::routes::WRITER_HEADER;
use futures::future::join_all;
use futures::stream;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::writer_first;
use crate::rig::*;
use crate::upgrade::start_node_of;

/// Upserts about 10 KB.
pub(super) async fn upsert_many(node: &Member) {
    let ids = Vec::from_iter((0..200).map(|n| n.to_string()));
    node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
}

pub(super) async fn within<T>(limit: u64, work: impl Future<Output = T>) -> T {
    timeout(seconds(limit), work).await.expect("the region hangs")
}

pub(super) async fn metrics(nodes: &[Member], name: &str) -> Vec<f64> {
    join_all(nodes.iter().map(|node| node.metric(name))).await
}

/// The writers of `north` that the nodes name to a tablet, without repeats.
pub(super) async fn named_writers(tablet: &Tablet, nodes: &[Member]) -> Vec<String> {
    let mut named = Vec::new();
    for node in nodes {
        let answer = tablet.send(node, Tablet::body(&[1], &[])).await;
        named.push(answer.headers()[WRITER_HEADER].to_str().unwrap().to_owned());
    }
    named.dedup();
    named
}

pub(super) async fn health(node: &Member) -> u16 {
    node.send_bytes("GET /healthz", ()).await.status().as_u16()
}

/// Has 130 devices keep an upload open at `node`.
pub(super) async fn crowd_with_uploads(node: &Member) {
    for n in 0..130 {
        let (busy, node) = (Tablet::enroll(node, &format!("t{n}"), "north").await, node.clone());
        let never = || stream::pending::<std::io::Result<Vec<u8>>>();
        tokio::spawn(async move {
            loop {
                tokio::join!(busy.send(&node, Body::from_stream(never())), wait(1));
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_can_only_read_loses_its_regions_until_it_can_write() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    let [writer, one, other] = &nodes;
    let tablet = Tablet::enroll(one, "t", "north").await;
    wait(10).await;
    *writer.link.refused.lock() = Some("");
    let read = async {
        for _ in 0..100 {
            tokio::join!(one.region("north"), other.region("north"), sleep(seconds(1) / 4));
        }
    };
    let write = async {
        within(5, one.upsert("north", &["a"])).await;
        within(5, tablet.capture(other, 1)).await;
    };
    tokio::join!(read, write);
    let named = named_writers(&tablet, &nodes).await;
    assert!(named.len() == 1 && named[0] != writer.url, "{named:?}");
    // It passes on what it is sent itself.
    writer.upsert("north", &["b"]).await;

    *writer.link.refused.lock() = None;
    wait(10).await;
    assert_eq!(named_writers(&tablet, &nodes).await, [&*writer.url]);
    assert_eq!((health(writer).await, writer.region("north").await), (200, (4, 4)));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_fails_at_the_writer_alone_is_made_by_the_node_that_was_asked() {
    let [writer, other, _] = writer_first(&Cluster::new(Tuning::default())).await;
    wait(10).await;
    *writer.link.refused.lock() = Some("regions/");
    assert_eq!(within(5, other.upsert("north", &["a"])).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_long_writes_hang_loses_its_regions_and_its_devices() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    let [writer, one, _] = &nodes;
    let tablet = Tablet::enroll(one, "t", "north").await;
    *writer.link.longest_write.lock() = Some(1400);
    within(10, upsert_many(one)).await;
    wait(120).await;
    assert_eq!(health(writer).await, 503);
    let payload = json!("p".repeat(400)).to_string();
    let long_add = |n: u32| add_with(&n.to_string(), &payload);
    let writes = Vec::from_iter((0..60).map(long_add));
    let frames = [Tablet::frame((1, 1), None, &writes)];
    assert_eq!(within(2, tablet.upload(writer, &[1], &frames)).await.marks, [60]);

    *writer.link.longest_write.lock() = None;
    wait(40).await;
    assert_eq!(named_writers(&tablet, &nodes).await, [&*writer.url]);
    assert_eq!(one.region("north").await.1, 261);
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_own_link_is_very_slow_loses_its_regions() {
    let [writer, other, _] = writer_first(&Cluster::new(Tuning::default())).await;
    *writer.link.wire.lock().await = seconds(1);
    within(10, upsert_many(&other)).await;
    wait(60).await;
    assert_eq!(other.region("north").await, (2, 201));
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_takes_only_pings_holds_up_no_write_and_no_job() {
    for is_job in [false, true] {
        let nodes = writer_first(&Cluster::new(Tuning::default())).await;
        let [writer, one, other] = &nodes;
        let tablet = Tablet::enroll(one, "t", "north").await;
        one.upsert("north", &["a"]).await;
        writer.takes_only_pings.send_replace(true);
        let write = async {
            match is_job {
                true => _ = one.ok("POST /v1/regions/north/rollback", json!({"version": 1})).await,
                false => {
                    _ = one.ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await
                }
            }
        };
        within(8, async { tokio::join!(write, tablet.capture(other, 1)) }).await;
        wait(2).await;
        let named = named_writers(&tablet, &nodes).await;
        assert!(named.len() == 1 && named[0] != writer.url, "{named:?}");

        // The copies that were stuck now arrive.
        writer.takes_only_pings.send_replace(false);
        wait(30).await;
        assert_eq!(named_writers(&tablet, &nodes).await, [&*writer.url]);
        assert_eq!(one.region("north").await, (4, 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_hangs_for_no_known_reason_is_taken_back() {
    let tuning = Tuning { store_timeout: seconds(3600), ..Tuning::default() };
    let [writer, other, _] = writer_first(&Cluster::new(tuning)).await;
    let until = tokio::time::Instant::now() + seconds(600);
    *writer.link.mishap.lock() = Some((super::SLOTS, Mishap::Frozen(until)));
    assert_eq!(within(20, other.upsert("north", &["a"])).await, 2);
    assert_eq!(within(1, other.upsert("north", &["b"])).await, 3);
    wait(600).await;
    assert_eq!(writer.region("north").await, (3, 3));
}

/// Runs `work`, which never ends, with a pause after each of its steps.
pub(super) async fn with_pauses(work: impl Future<Output = ()>, pause: watch::Receiver<Duration>) {
    let mut work = pin!(work);
    loop {
        let mut is_woken = false;
        poll_fn(|context| match std::mem::replace(&mut is_woken, true) {
            true => Poll::Ready(()),
            false => work.as_mut().poll(context),
        })
        .await;
        let pause = *pause.borrow();
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
}

/// Three nodes whose upkeep gets the processor only as often as each one's sender says.
pub(super) async fn starvable(cluster: &Cluster) -> (Vec<Member>, Vec<watch::Sender<Duration>>) {
    let (mut nodes, mut pauses) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let (node, (sender, pause)) = (cluster.start_idle().await, watch::channel(Duration::ZERO));
        tokio::spawn(with_pauses(node.node.background(), pause));
        wait(1).await;
        nodes.push(node);
        pauses.push(sender);
    }
    (nodes, pauses)
}

/// The same beside a node that beats as release 0.5.0 does, so that a starved one stands aside.
async fn starvable_in_an_upgrade() -> (Vec<Member>, Vec<watch::Sender<Duration>>) {
    let cluster = Cluster::new(Tuning::default());
    let nodes = starvable(&cluster).await;
    begin_upgrade(&cluster).await;
    nodes
}

pub(super) async fn begin_upgrade(cluster: &Cluster) -> JoinHandle<()> {
    let old_node = start_node_of(cluster, "0.5.0", 4, seconds(1) / 2).await;
    // A node at rest reads no heartbeats for two minutes.
    wait(125).await;
    old_node
}

#[tokio::test(start_paused = true)]
async fn in_an_upgrade_a_starved_writer_loses_its_regions_unless_all_are_starved() {
    let (nodes, pauses) = starvable_in_an_upgrade().await;
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    let writer = named_writers(&tablet, &nodes).await;
    let at = nodes.iter().position(|node| node.url == writer[0]).unwrap();
    let pause = Duration::from_millis(300);

    pauses.iter().for_each(|node| _ = node.send_replace(pause));
    for _ in 0..30 {
        wait(1).await;
        assert_eq!(named_writers(&tablet, &nodes).await, writer);
    }
    (1..3).for_each(|n| _ = pauses[(at + n) % 3].send_replace(Duration::ZERO));
    wait(8).await;
    for _ in 0..30 {
        let named = named_writers(&tablet, &nodes).await;
        assert!(named.len() == 1 && named != writer, "{named:?}");
        wait(1).await;
    }
    pauses[at].send_replace(Duration::ZERO);
    wait(6).await;
    assert_eq!(named_writers(&tablet, &nodes).await, writer);
}

/// Checks writes on a store that delays each node's reads, writes and transfers by so many milliseconds.
async fn assert_no_region_moves(tuning: Tuning, case: (u64, u64, u64)) {
    assert_no_region_moves_among(writer_first(&Cluster::new(tuning)).await, case).await;
}

async fn assert_no_region_moves_among(nodes: [Member; 3], case: (u64, u64, u64)) {
    let (read_ms, write_ms, wire_ms) = case;
    for node in &nodes {
        *node.link.read_delay.lock() = Duration::from_millis(read_ms);
        *node.link.write_delay.lock() = Duration::from_millis(write_ms);
        *node.link.wire.lock().await = Duration::from_millis(wire_ms);
    }
    for _ in 0..5 {
        tokio::join!(nodes[1].upsert("north", &["a"]), nodes[2].upsert("north", &["b"]));
        upsert_many(&nodes[1]).await;
    }
    let commits = metrics(&nodes[1..], "cellsync_commits_total").await;
    assert_eq!(commits, [0.0; 2], "another node commits: {case:?}");
    assert_eq!(metrics(&nodes, "cellsync_failovers_total").await, [0.0; 3], "{case:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_for_all_moves_no_region_and_repeats_no_request() {
    for case in [(400, 400, 0), (0, 1500, 0), (0, 5000, 0), (1200, 1200, 0)] {
        assert_no_region_moves(Tuning::default(), case).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_at_500_bytes_a_second_moves_no_region_if_no_call_times_out() {
    let patient = Tuning { store_timeout: seconds(90), ..Tuning::default() };
    assert_no_region_moves(patient, (0, 0, 1000)).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_at_500_bytes_a_second_moves_no_region_if_its_writes_show_progress() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    nodes.iter().for_each(|node| *node.link.shows_progress.lock() = true);
    assert_no_region_moves_among(nodes, (0, 0, 1000)).await;
}

/// A known bug: a slot shares the wire with a publish's two blobs, and with the repeats of writes that
/// show no progress, and so outlasts the timeout.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "gave no answer in 30s")]
async fn a_store_at_500_bytes_a_second_moves_no_region_on_default_settings() {
    assert_no_region_moves(Tuning::default(), (0, 0, 1000)).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_node_never_stands_aside() {
    let cluster = Cluster::new(Tuning::default());
    let [writer, one, other] = writer_first(&cluster).await;
    *writer.link.longest_write.lock() = Some(1400);
    within(10, upsert_many(&one)).await;
    cluster.kill(&one);
    cluster.kill(&other);
    wait(5).await;
    assert_eq!(health(&writer).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_time_cuts_a_long_absence_short_once_the_others_have_none() {
    let (nodes, pauses) = starvable_in_an_upgrade().await;
    let pause = Duration::from_millis(300);
    let until_health = async |status| {
        while health(&nodes[0]).await != status {
            wait(1).await;
        }
    };
    // The fourth absence is of 80 s.
    for _ in 0..4 {
        within(60, until_health(200)).await;
        pauses[0].send_replace(pause);
        within(20, until_health(503)).await;
        pauses[0].send_replace(Duration::ZERO);
    }
    pauses[1..].iter().for_each(|node| _ = node.send_replace(pause));
    within(15, until_health(200)).await;
}

/// A node that is throttled in step with its beats may seem prompt at each of them.
#[tokio::test(start_paused = true)]
async fn in_an_upgrade_a_writer_that_is_late_between_its_beats_stays_away_until_it_is_not() {
    let cluster = Cluster::new(Tuning::default());
    let [writer, ..] = writer_first(&cluster).await;
    begin_upgrade(&cluster).await;
    let (pause, pauses) = watch::channel(Duration::from_millis(400));
    tokio::spawn(with_pauses(writer.node.clone().watch_load(), pauses));
    wait(6).await;
    for _ in 0..30 {
        assert_eq!(health(&writer).await, 503);
        wait(1).await;
    }
    pause.send_replace(Duration::ZERO);
    wait(6).await;
    assert_eq!(health(&writer).await, 200);
}

/// A tablet may stall for 5 s in all, and its link takes about two of them.
#[tokio::test(start_paused = true)]
async fn a_paused_writer_is_left_within_three_seconds_of_its_pause() {
    for (phase_ms, asked_after_ms) in [(0, 0), (130, 600), (260, 1200), (390, 1700)] {
        let [writer, other, _] = writer_first(&Cluster::new(Tuning::default())).await;
        sleep(seconds(10) + Duration::from_millis(phase_ms)).await;
        writer.deaf.send_replace(true);
        writer.link.cut.send_replace(true);
        within(3, async {
            sleep(Duration::from_millis(asked_after_ms)).await;
            other.upsert("north", &["a"]).await
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stands_aside_is_back_soon_after_the_others_lose_the_store() {
    let (nodes, pauses) = starvable_in_an_upgrade().await;
    pauses[0].send_replace(Duration::from_millis(300));
    wait(15).await;
    assert_eq!(health(&nodes[0]).await, 503);
    nodes[1..].iter().for_each(|node| _ = node.link.cut.send_replace(true));
    wait(15).await;
    assert_eq!(join_all(nodes.iter().map(health)).await, [200, 503, 503]);
    within(5, nodes[0].upsert("north", &["a"])).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stands_aside_is_back_once_the_others_can_only_read() {
    let (nodes, pauses) = starvable_in_an_upgrade().await;
    pauses[0].send_replace(Duration::from_millis(300));
    wait(15).await;
    nodes[1..].iter().for_each(|node| *node.link.refused.lock() = Some(""));
    wait(20).await;
    for _ in 0..60 {
        assert_eq!(health(&nodes[0]).await, 200);
        within(5, nodes[0].upsert("north", &["a"])).await;
        wait(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_that_is_starved_on_a_slow_store_stays_healthy() {
    let node = Cluster::lone().await;
    *node.link.write_delay.lock() = seconds(3);
    let pause = watch::channel(Duration::from_millis(400)).1;
    tokio::spawn(with_pauses(node.node.clone().watch_load(), pause));
    for _ in 0..10 {
        node.upsert("north", &["a"]).await;
        assert_eq!(health(&node).await, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_writes_are_slow_at_random_puts_no_healthy_node_aside() {
    let mut absences = Vec::new();
    for (seed, slow_percent) in [(1, 5), (2, 10), (3, 20), (4, 30), (5, 50), (6, 80)] {
        let nodes = writer_first(&Cluster::new(Tuning::default())).await;
        let mut luck = ChaCha8Rng::seed_from_u64(seed);
        let write = async |region: u32| loop {
            nodes[0].upsert(&format!("r{region}"), &["a"]).await;
            wait(1).await;
        };
        let mut tenths_aside = 0;
        let watch = async {
            for _ in 0..3000 {
                for node in &nodes {
                    let delay_ms = if luck.random_ratio(slow_percent, 100) { 3000 } else { 50 };
                    *node.link.write_delay.lock() = Duration::from_millis(delay_ms);
                    tenths_aside += u32::from(health(node).await != 200);
                }
                sleep(seconds(1) / 10).await;
            }
        };
        tokio::select! {
            biased;
            () = watch => {}
            _ = join_all((0..6).map(write)) => {}
        }
        nodes.iter().for_each(|node| node.node.kill());
        absences.push(tenths_aside);
    }
    assert_eq!(absences, [0; 6]);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_could_all_only_read_are_healthy_again_with_no_request_to_show_it() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    nodes.iter().for_each(|node| *node.link.refused.lock() = Some(""));
    join_all(nodes.iter().map(|node| node.ask("POST /v1/regions/north/changes", upserts(&["a"]))))
        .await;
    wait(60).await;
    nodes.iter().for_each(|node| *node.link.refused.lock() = None);
    wait(5).await;
    assert_eq!(join_all(nodes.iter().map(health)).await, [200; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_can_only_read_is_unhealthy_only_while_another_can_write() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    nodes.iter().for_each(|node| *node.link.refused.lock() = Some(""));
    nodes[0].ask("POST /v1/regions/north/changes", upserts(&["a"])).await;
    for _ in 0..60 {
        wait(1).await;
        assert_eq!(join_all(nodes.iter().map(health)).await, [200; 3]);
    }
    *nodes[0].link.refused.lock() = None;
    wait(15).await;
    assert_eq!(join_all(nodes.iter().map(health)).await, [200, 503, 503]);
}

#[tokio::test(start_paused = true)]
async fn a_region_that_no_node_can_write_leaves_a_healthy_node_for_the_others() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    nodes.iter().for_each(|node| *node.link.refused.lock() = Some("regions/north"));
    let fail = async |node: &Member| loop {
        node.ask("POST /v1/regions/north/changes", upserts(&["a"])).await;
        wait(1).await;
    };
    let watch = async {
        for _ in 0..200 {
            assert!(join_all(nodes.iter().map(health)).await.contains(&200));
            wait(1).await;
        }
    };
    tokio::select! {
        biased;
        () = watch => {}
        _ = join_all(nodes.iter().map(fail)) => {}
    }
}
