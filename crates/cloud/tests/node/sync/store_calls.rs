//! What a shift change's commits, polls and checks ask of the store.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Poll, UploadHead, UploadReply, Witness, open, seal};
use futures::future::join_all;
use object_store::ObjectStoreExt;
use serde_json::json;
use tokio::task::JoinSet;

use super::STORE_LATENCY;
use crate::rig::*;
use crate::shared_objects::sharing;

async fn calls(node: &Member, kind: &str) -> f64 {
    node.metric(&format!("cellsync_store_call_seconds_count{{kind=\"{kind}\"}}")).await
}

/// A node whose commits and reads wait for their turns, a tablet that polls it, and those that upload.
async fn busy_node() -> (Cluster, Member, Tablet, JoinSet<()>) {
    let cluster = Cluster::new(Tuning { pace: seconds(1), ..Tuning::default() });
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let mut uploads = JoinSet::new();
    for number in 0..4 {
        let tablet = Tablet::enroll(&node, &format!("t{number}"), "north").await;
        let node = node.clone();
        uploads.spawn(async move {
            for seq in 1.. {
                tablet.capture(&node, seq).await;
                tokio::time::sleep(Duration::from_millis(50 + 70 * number)).await;
            }
        });
    }
    let poller = Tablet::enroll(&node, "poller", "north").await;
    *node.link.read_delay.lock() = STORE_LATENCY;
    wait(30).await;
    (cluster, node, poller, uploads)
}

#[tokio::test(start_paused = true)]
async fn a_busy_nodes_polls_share_its_commits_and_miss_no_confirmed_write() {
    let (cluster, node, poller, _uploads) = busy_node().await;
    let last_slot = async || cluster.stored("regions/north/slots").await.len() as u64;
    let mut shared = 0;
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_millis(250)).await;
        let before = last_slot().await;
        let reply = poller.poll(&node, &Poll::default()).await.unwrap();
        let slot = reply.standing.witnesses[0].position.slot;
        assert!(slot >= before);
        shared += usize::from(slot > before);
    }
    assert!(shared >= 15, "only {shared} polls were answered by a commit");
}

#[tokio::test(start_paused = true)]
async fn a_poll_that_would_share_a_commit_is_refused_if_the_log_has_a_long_gap() {
    let (cluster, node, poller, _uploads) = busy_node().await;
    let far_ahead = format!("regions/north/slots/{:016}", 100_000);
    cluster.objects.put(&far_ahead.into(), "a slot".into()).await.unwrap();
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(250)).await;
        assert_eq!(poller.poll(&node, &Poll::default()).await.err(), Some(500));
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_check_does_not_download_a_long_last_slot_but_notices_its_loss() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let snapshot = cluster.backup();
    let device = |number| json!({"name": format!("spare-{number}"), "regions": ["north"]});
    node.ok("POST /v1/devices", json!({"devices": Vec::from_iter((0..1000).map(device))})).await;
    tablet.poll(&node, &Poll::default()).await.unwrap();

    let read_bytes = async || node.metric("cellsync_store_read_bytes_total").await;
    let before = read_bytes().await;
    tablet.poll(&node, &Poll::default()).await.unwrap();
    assert!(read_bytes().await - before < 10_000.0);

    cluster.put_back(&snapshot).await;
    assert_eq!(tablet.poll(&node, &Poll::default()).await.err(), Some(503));
}

#[tokio::test(start_paused = true)]
async fn a_writer_indexes_and_publishes_its_held_captures_without_reading_their_slots_back() {
    for tuning in [Tuning::default(), sharing(Tuning::default())] {
        let cluster = Cluster::new(tuning);
        let node = cluster.start().await;
        node.hold("north").await;
        let tablet = Tablet::enroll(&node, "t", "north").await;
        for seq in 1..=100 {
            tablet.capture(&node, seq).await;
        }
        // A writer keeps its newest slots whole.
        *node.link.slow_names.lock() = Some(("north/slots/000000000000004", seconds(3600)));
        wait(10).await;
        let segments = cluster.stored("regions/north/ids").await;
        assert_eq!(segments.len(), 3);
        let delete = Tablet::frame((1, 101), None, &[delete("7")]);
        tablet.upload(&node, &[1], &[delete]).await;
        assert_eq!(node.ask("GET /v1/regions/north/records/t%2F7", json!(null)).await.0, 404);

        cluster.kill(&node);
        for name in segments.keys() {
            cluster.objects.delete(&name.as_str().into()).await.unwrap();
        }
        let reader = cluster.start().await;
        reader.promote_newest(["t/45"]).await;
        wait(30).await;
        assert_eq!(cluster.stored("regions/north/ids").await, segments);
    }
}

/// Uploads one capture, and gives the reply's witnesses or else its status.
async fn upload(
    tablet: &Tablet,
    node: &Member,
    seq: u64,
    witnesses: &[Witness],
) -> Result<Vec<Witness>, u16> {
    let witnesses = witnesses.into();
    let head = seal(&UploadHead { witnesses, asks_mode: Some(true), ..UploadHead::default() });
    let frame = Tablet::frame((1, seq), None, &[add(&seq.to_string())]);
    let answer = tablet.send(node, [head, frame].concat()).await;
    let reply = open(answer.body()).map_err(|_| answer.status().as_u16());
    reply.map(|reply: UploadReply| reply.standing.witnesses)
}

#[tokio::test(start_paused = true)]
async fn only_a_regions_writer_checks_the_witnesses_of_its_uploads() {
    let cluster = Cluster::new(sharing(Tuning::default()));
    let nodes = [cluster.start().await, cluster.start().await];
    nodes[0].hold("north").await;
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    wait(5).await;
    upload(&tablet, &nodes[0], 1, &[]).await.unwrap();
    let captures = join_all(nodes.iter().map(|node| node.metric("cellsync_captures_total"))).await;
    let other = &nodes[usize::from(captures[0] > 0.0)];

    let mut reads = Vec::new();
    for (seqs, shows_witnesses) in [(2..42, false), (42..82, true)] {
        let (before, mut witnesses) = (calls(other, "get").await, Vec::new());
        for seq in seqs {
            witnesses = upload(&tablet, other, seq, &witnesses).await.unwrap();
            witnesses.retain(|_| shows_witnesses);
        }
        reads.push(calls(other, "get").await - before);
    }
    assert!(reads[1] < reads[0] + 20.0, "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_witness_the_store_lacks_is_not_logged_through_any_node() {
    for through in 0..2 {
        let cluster = Cluster::new(sharing(Tuning::default()));
        let lost = cluster.start().await;
        lost.hold("north").await;
        let tablet = Tablet::enroll(&lost, "t", "north").await;
        upload(&tablet, &lost, 1, &[]).await.unwrap();
        let snapshot = cluster.backup();
        let witnesses = upload(&tablet, &lost, 2, &[]).await.unwrap();

        let nodes = [snapshot.start().await, snapshot.start().await];
        wait(5).await;
        let slots = snapshot.stored("regions/north/slots").await;
        assert_eq!(upload(&tablet, &nodes[through], 3, &witnesses).await, Err(503));
        assert_eq!(snapshot.stored("regions/north/slots").await, slots);
    }
}

/// So few tablets keep each region as busy as its 133 would, since they don't wait for a slow link.
#[tokio::test(start_paused = true)]
async fn three_hundred_busy_regions_on_six_nodes_take_under_two_thousand_gets_a_second() {
    const SECONDS: u64 = 3;
    let cluster = Cluster::new(sharing(Tuning::default()));
    let mut nodes = Vec::new();
    for _ in 0..6 {
        nodes.push(cluster.start().await);
    }
    nodes[0].ok("PUT /v1/collection", json!({"dim": DIM})).await;
    let regions = Vec::from_iter((0..300).map(|number| format!("r{number}")));
    join_all(regions.iter().map(|region| nodes[0].hold(region))).await;
    let region_of = |number: usize| &regions[number / nodes.len()];
    let device = |number| json!({"name": format!("t{number}"), "regions": [region_of(number)]});
    let devices = Vec::from_iter((0..regions.len() * nodes.len()).map(device));
    let tokens = nodes[0].ok("POST /v1/devices", json!({"devices": devices})).await;
    wait(5).await;
    for node in &nodes {
        *node.link.read_delay.lock() = STORE_LATENCY;
        *node.link.write_delay.lock() = 2 * STORE_LATENCY;
    }

    let mut tablets = JoinSet::new();
    for (number, token) in tokens["tokens"].as_array().unwrap().iter().enumerate() {
        let (token, region) = (token.as_str().unwrap().into(), region_of(number).clone());
        let (tablet, node) = (Tablet { token, region }, nodes[number % nodes.len()].clone());
        let pause = move || tokio::time::sleep(Duration::from_millis(number as u64 * 97 % 500));
        if number % 3 == 0 {
            let (tablet, node) = (tablet.clone(), node.clone());
            tablets.spawn(async move {
                loop {
                    pause().await;
                    tablet.poll(&node, &Poll::default()).await.unwrap();
                }
            });
        }
        tablets.spawn(async move {
            let mut witnesses = Vec::new();
            for seq in 1.. {
                pause().await;
                witnesses = upload(&tablet, &node, seq, &witnesses).await.unwrap();
            }
        });
    }
    let totals = async || {
        let total =
            async |kind| join_all(nodes.iter().map(|it| calls(it, kind))).await.iter().sum();
        join_all(["get", "list", "create"].map(total)).await
    };
    wait(4).await;
    let before: Vec<f64> = totals().await;
    wait(SECONDS).await;
    let rates = totals().await.into_iter().zip(before).map(|(a, b)| (a - b) / SECONDS as f64);
    let [gets, lists, commits] = Vec::from_iter(rates)[..] else { unreachable!() };
    println!("{gets:.0} GETs, {lists:.0} LISTs and {commits:.0} commits a second");
    assert!(tablets.try_join_next().is_none(), "a tablet was refused");
    assert!(commits > 400.0 && gets < 2000.0);
}
