//! Nodes that die, pause and lose touch, and stores that answer ambiguously.

mod every_call;
mod false_alarms;
mod full_network;
mod panics;
mod slow;
mod unfit;

use cellsync_cloud::Tuning;
use cellsync_protocol::routes::{WRITER_HEADER, upload};
use cellsync_protocol::{Deferred, open};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::rig::*;

const SLOTS: &str = "regions/north/slots";

/// Three nodes, with the writer of `north` first. That region has one record.
pub(crate) async fn writer_first(cluster: &Cluster) -> [Member; 3] {
    let mut nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
    nodes[0].upsert("north", &["first"]).await;
    let commits = join_all(nodes.iter().map(|node| node.metric("cellsync_commits_total"))).await;
    nodes.swap(0, commits.iter().position(|&commits| commits > 0.0).unwrap());
    nodes
}

#[tokio::test(start_paused = true)]
async fn a_region_has_one_writer_whichever_node_is_asked() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    for (seq, node) in (1..).zip(&nodes) {
        tablet.capture(node, seq).await;
        node.upsert("north", &["a"]).await;
    }
    let commits = join_all(nodes.iter().map(|node| node.metric("cellsync_commits_total"))).await;
    // The region's settings and its epoch take one each.
    assert_eq!(commits, [8.0, 0.0, 0.0]);
}

#[tokio::test(start_paused = true)]
async fn a_device_is_told_which_node_writes_its_region_and_a_stranger_is_not() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = writer_first(&cluster).await;
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    let hint = async |tablet: &Tablet, node| {
        let answer = tablet.send(node, Tablet::body(&[1], &[])).await;
        answer.headers().get(WRITER_HEADER).map(|url| url.to_str().unwrap().to_owned())
    };
    for node in &nodes {
        assert_eq!(hint(&tablet, node).await.as_ref(), Some(&nodes[0].url));
    }
    assert_eq!(hint(&Tablet { token: "wrong".into(), ..tablet.clone() }, &nodes[1]).await, None);

    cluster.kill(&nodes[0]);
    let heir = hint(&tablet, &nodes[1]).await.unwrap();
    assert_ne!(heir, nodes[0].url);
    assert_eq!(hint(&tablet, &nodes[2]).await, Some(heir));
}

#[tokio::test(start_paused = true)]
async fn a_lost_writers_regions_take_writes_again_within_five_simulated_seconds() {
    for (killed, deaf, cut) in
        [(true, false, false), (false, true, false), (false, false, true), (false, true, true)]
    {
        let cluster = Cluster::new(Tuning::default());
        let [writer, one, other] = writer_first(&cluster).await;
        let tablet = Tablet::enroll(&one, "t", "north").await;
        writer.deaf.send_replace(deaf);
        writer.link.cut.send_replace(cut);
        if killed {
            cluster.kill(&writer);
        }
        let started = Instant::now();
        tokio::join!(one.upsert("north", &["a"]), tablet.capture(&other, 1));
        assert!(started.elapsed() < seconds(5), "{deaf} {cut}: {:?}", started.elapsed());
        one.ok("POST /v1/regions/north/changes", json!({"delete": ["a", "t/1"]})).await;

        // The old writer now gets to the requests that it was sent.
        writer.deaf.send_replace(false);
        writer.link.cut.send_replace(false);
        wait(10).await;
        assert_eq!(other.region("north").await, (4, 1));
        assert_eq!(other.captured("north").await, ["t/1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_that_is_relayed_is_deferred_only_once() {
    let [writer, other, _] = writer_first(&Cluster::new(Tuning::default())).await;
    let tablet = Tablet::enroll(&other, "t", "north").await;
    *writer.link.write_delay.lock() = 2 * Deferred::INTERVAL;
    let body = Tablet::body(&[1], &[Tablet::frame((1, 1), None, &[add("1")])]);
    let request = other.with_key(&tablet.token).request(&format!("POST {}", upload("north")));
    let answer = other.send(request.body(body.into()).unwrap()).await.into_body();
    let zeros = answer.iter().take_while(|&&byte| byte == 0).count();
    let deferred: Deferred = open(&answer[zeros..]).unwrap();
    assert_eq!(deferred.status, 200);
    assert_eq!(Confirmation::open(&deferred.body).marks, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_write_is_not_said_to_be_refused_while_a_copy_of_it_is_unanswered() {
    let [writer, other, _] = writer_first(&Cluster::new(Tuning::default())).await;
    writer.deaf.send_replace(true);
    for status in [503, 400] {
        let import = other.ask("POST /v1/regions/north/import", json!({"parts": ["0".repeat(32)]}));
        assert_eq!(import.await.0, status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_write_is_refused_once_its_id_is_forgotten() {
    let [writer, other, _] = writer_first(&Cluster::new(Tuning::tiny())).await;
    writer.deaf.send_replace(true);
    other.upsert("north", &["a"]).await;
    for _ in 0..40 {
        other.ok("POST /v1/regions/north/changes", json!({"delete": ["a"]})).await;
    }
    writer.deaf.send_replace(false);
    wait(5).await;
    assert_eq!(other.region("north").await, (42, 1));
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_wakes_never_undoes_a_later_setting() {
    let [writer, other, _] = writer_first(&Cluster::new(Tuning::default())).await;
    writer.deaf.send_replace(true);
    other.ok("PUT /v1/regions/north", json!({"captures": "share"})).await;
    other.hold("north").await;
    writer.deaf.send_replace(false);
    wait(5).await;
    assert_eq!(other.get("/v1/regions/north").await["captures"], "hold");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_from_the_store_says_so_and_gives_no_stale_answer() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    node.link.cut.send_replace(true);
    for line in ["GET /v1/regions/north", "POST /v1/regions/north/changes"] {
        let started = Instant::now();
        let answer = node.send_bytes(line, ()).await;
        assert!(answer.status() == 503 && answer.headers().contains_key("retry-after"));
        assert!(started.elapsed() <= seconds(5), "{line}: {:?}", started.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_from_the_store_closes_the_connection_of_a_deferred_reply() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.link.cut.send_replace(true);
    assert_eq!(node.send_bytes("GET /v1/regions/north", ()).await.status(), 503);
    let request = node.with_key(&tablet.token).request(&format!("POST {}", upload("north")));
    let answer = node.send(request.body(Tablet::body(&[1], &[]).into()).unwrap()).await;
    assert!(answer.headers().contains_key(Deferred::HEADER));
    assert_eq!(answer.headers()["connection"], "close");
}

#[tokio::test(start_paused = true)]
async fn a_node_on_a_copy_of_the_store_sends_nothing_to_the_original_cluster() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = writer_first(&cluster).await;
    let link = Link { objects: cluster.backup().objects, ..Link::default() };
    let copy = cluster.start_on(link).await.unwrap();
    tokio::spawn(copy.node.background());
    for region in ["north", "a", "b", "c", "d", "e"] {
        copy.upsert(region, &["only in the copy"]).await;
        wait(1).await;
    }
    assert_eq!(nodes[0].get("/v1/status").await["regions"].as_array().unwrap().len(), 1);
    assert_eq!(nodes[0].region("north").await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_hangs_while_the_store_answers_others_is_sent_again() {
    let node = Cluster::lone().await;
    node.upsert("north", &["first"]).await;
    *node.link.mishap.lock() = Some((SLOTS, Mishap::Pause(seconds(26))));
    let started = Instant::now();
    assert_eq!(node.upsert("north", &["a"]).await, 2);
    assert!(started.elapsed() < seconds(3), "{:?}", started.elapsed());

    // A long one might only be slow, so it is sent again only when an outage ends.
    let ids: Vec<String> = (0..10_000).map(|n| format!("{n:0100}")).collect();
    let ids: Vec<&str> = ids.iter().map(String::as_str).collect();
    *node.link.mishap.lock() = Some((SLOTS, Mishap::Pause(seconds(26))));
    let started = Instant::now();
    tokio::join!(node.upsert("north", &ids), async {
        wait(1).await;
        node.link.cut.send_replace(true);
        wait(13).await;
        node.link.cut.send_replace(false);
    });
    assert!((seconds(14)..seconds(16)).contains(&started.elapsed()), "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_create_whose_answer_is_lost_or_misleading_is_read_back() {
    let node = Cluster::lone().await;
    node.upsert("north", &["first"]).await;
    for (version, mishap) in [(2, Mishap::LostReply), (3, Mishap::Repeated)] {
        *node.link.mishap.lock() = Some((SLOTS, mishap));
        assert_eq!(node.upsert("north", &["a"]).await, version);
        *node.link.mishap.lock() = Some(("control/slots", mishap));
        Tablet::enroll(&node, &format!("t{version}"), "north").await;
    }
    assert_eq!(node.region("north").await, (3, 2));
}

#[tokio::test(start_paused = true)]
async fn a_paused_writer_confirms_nothing_in_a_slot_that_was_collected() {
    let cluster = Cluster::new(Tuning { store_timeout: seconds(3600), ..Tuning::tiny() });
    let (paused, stale) = (cluster.start_idle().await, cluster.start_idle().await);
    let other = cluster.start().await;
    wait(5).await;
    stale.upsert("north", &["first"]).await;
    let next_slot = format!("{SLOTS}/{:016}", cluster.stored(SLOTS).await.len() + 1);
    *paused.link.mishap.lock() = Some((SLOTS, Mishap::Frozen(Instant::now() + seconds(600))));
    let write = paused.ask("POST /v1/regions/north/changes", upserts(&["late"]));
    let (write, ()) = tokio::join!(write, async {
        wait(1).await;
        other.upsert("north", &["second"]).await;
        other.upsert("north", &["third"]).await;
    });
    assert!(cluster.stored(SLOTS).await.contains_key(&next_slot), "the slot was created again");
    assert_eq!(write.0, 503);

    // Nor does a node that stopped at the slot before it take that one for the next.
    for node in [stale, paused] {
        assert_eq!(node.region("north").await, (3, 3));
        assert_eq!(node.ask("GET /v1/regions/north/records/late", Value::Null).await.0, 404);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_create_if_absent_is_refused() {
    let link = Link { ignores_conditions: true, ..Link::default() };
    let error = Cluster::new(Tuning::default()).start_on(link).await.err().unwrap();
    assert!(error.to_string().contains("create-if-absent"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_bucket_with_versioning_is_refused_unless_the_operator_accepts_it() {
    let start = async |version, allow_versioning| {
        let cluster = Cluster::new(Tuning {
            allow_versioning,
            store_lists_no_versions: true,
            ..Tuning::default()
        });
        cluster.start_on(Link { version: Some(version), ..Link::default() }).await.map(drop)
    };
    let error = start("3HL4kqtJ", false).await.unwrap_err();
    assert!(error.to_string().contains("--allow-versioning"), "{error}");
    start("3HL4kqtJ", true).await.unwrap();
    start("null", false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_conflict_with_its_own_copy_does_not_cancel_a_write() {
    let node = Cluster::lone().await;
    node.upsert("north", &["first"]).await;
    // The first is long enough for a hedge, and the second for a repeat too.
    for (version, time) in [(2, seconds(1)), (3, seconds(5))] {
        *node.link.mishap.lock() = Some((SLOTS, Mishap::Contended(time)));
        assert_eq!(node.upsert("north", &["a"]).await, version);
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_at_rest_soon_notice_one_that_joins_stops_or_comes_back() {
    let cluster = Cluster::new(Tuning::default());
    let [one, other, third] = writer_first(&cluster).await;
    let are_up = async |nodes: &[&Member]| {
        for node in nodes {
            // Unlike the status, this doesn't look at the store's heartbeats.
            assert_eq!(node.metric("cellsync_nodes_up").await, nodes.len() as f64);
        }
    };
    wait(50).await;
    let new = cluster.start().await;
    are_up(&[&one, &other, &third, &new]).await;
    wait(50).await;
    cluster.kill(&new);
    third.deaf.send_replace(true);
    third.link.cut.send_replace(true);
    wait(4).await;
    are_up(&[&one, &other]).await;
    wait(50).await;
    third.deaf.send_replace(false);
    third.link.cut.send_replace(false);
    wait(4).await;
    are_up(&[&one, &other, &third]).await;
    wait(900).await;
    assert_eq!(cluster.stored("nodes").await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_new_node_soon_finds_one_that_it_could_not_hear_while_it_started() {
    let cluster = Cluster::new(Tuning::default());
    let old = cluster.start().await;
    wait(50).await;
    *old.link.mishap.lock() = Some(("nodes/", Mishap::Frozen(Instant::now() + seconds(4))));
    let new = cluster.start().await;
    wait(10).await;
    for node in [old, new] {
        assert_eq!(node.metric("cellsync_nodes_up").await, 2.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_node_soon_finds_one_that_its_first_pings_never_reached() {
    let cluster = Cluster::new(Tuning::default());
    let old = cluster.start().await;
    wait(10).await;
    cluster.set_reachable(&old, false);
    let new = cluster.start().await;
    wait(10).await;
    cluster.set_reachable(&old, true);
    wait(4).await;
    for node in [old, new] {
        assert_eq!(node.metric("cellsync_nodes_up").await, 2.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_stalls_for_every_node_moves_no_region() {
    let nodes = writer_first(&Cluster::new(Tuning::default())).await;
    wait(50).await;
    nodes.iter().for_each(|node| *node.link.write_delay.lock() = seconds(12));
    tokio::join!(nodes[1].upsert("north", &["a"]), nodes[2].upsert("north", &["b"]));
    let commits = join_all(nodes.iter().map(|node| node.metric("cellsync_commits_total"))).await;
    assert_eq!(commits[1..], [0.0, 0.0]);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_is_lost_at_rest_is_replaced_within_five_simulated_seconds() {
    for (deaf, cut) in [(true, false), (false, true), (true, true)] {
        let mut longest = seconds(0);
        for eighths in 0..16 {
            let [writer, one, _] = writer_first(&Cluster::new(Tuning::default())).await;
            tokio::time::sleep(seconds(400 + eighths) / 8).await;
            writer.deaf.send_replace(deaf);
            writer.link.cut.send_replace(cut);
            let started = Instant::now();
            one.upsert("north", &["a"]).await;
            longest = longest.max(started.elapsed());
        }
        println!("deaf {deaf}, cut {cut}: {longest:?}");
        assert!(longest < seconds(5));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_joins_no_race_that_the_writer_keeps_losing() {
    let cluster = Cluster::new(Tuning::default());
    let rival = cluster.start_idle().await;
    wait(10).await;
    let nodes = [cluster.start().await, cluster.start().await];
    wait(30).await;
    nodes[0].upsert("north", &["first"]).await;
    let at = usize::from(nodes[0].metric("cellsync_commits_total").await == 0.0);
    let (writer, other) = (&nodes[at], &nodes[1 - at]);
    *writer.link.write_delay.lock() = seconds(1) / 10;
    let race = async {
        loop {
            rival.upsert("north", &["rival"]).await;
            tokio::time::sleep(seconds(1) / 20).await;
        }
    };
    let write = other.send_bytes("POST /v1/regions/north/changes", upserts(&["a"]).to_string());
    let answer = tokio::select! { biased; answer = write => answer, never = race => never };
    assert_eq!(other.metric("cellsync_commits_total").await, 0.0, "it has joined the race");
    assert_eq!(answer.status(), 503);
    assert!(answer.headers().contains_key("retry-after"));
    other.upsert("north", &["a"]).await;
}
