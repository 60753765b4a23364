//! What requests hold beyond their bodies and replies, and what one token leaves to the next.

use cellsync_cloud::{ImportPart, Tuning};
use cellsync_protocol::{MemberSet, Resource, routes, seal, v2};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::*;

async fn with_new_key(node: &Member) -> Member {
    node.with_key(node.ok("POST /v1/keys", json!({"role": "admin"})).await["key"].as_str().unwrap())
}

/// A node that has yet to read anything of the regions `north` and `south`.
async fn cold_node() -> Member {
    let cluster = Cluster::new(Tuning::default());
    let first = cluster.start().await;
    for region in ["north", "south"] {
        first.upsert(region, &["a"]).await;
        first.region(region).await;
    }
    cluster.kill(&first);
    let node = cluster.start().await;
    wait(10).await;
    node
}

/// Checks that while a `flood` of one key waits for the store, its next `request` waits too, and the
/// other key's doesn't.
async fn assert_waits_behind(
    [node, other]: [&Member; 2],
    flood: &[(&str, Value)],
    request: (&str, Value),
) {
    let time_of = async |node: &Member| {
        wait(2).await;
        let began = Instant::now();
        node.ok(request.0, request.1.clone()).await;
        began.elapsed()
    };
    let flood =
        join_all(flood.iter().cycle().take(8).map(|(line, body)| node.ok(line, body.clone())));
    let (_, own, others) = tokio::join!(flood, time_of(node), time_of(other));
    assert!(own > seconds(2) && others < seconds(2), "{own:?} and {others:?}");
}

#[tokio::test(start_paused = true)]
async fn a_keys_large_searches_of_several_regions_wait_for_each_others_memory() {
    let search = |region, k| {
        (
            "POST /v1/search",
            json!({"vector": vector("a"), "k": k, "group_by": "of", "regions": [region]}),
        )
    };
    let node = cold_node().await;
    let other = with_new_key(&node).await;
    *node.link.slow_names.lock() = Some(("published/north/blobs", seconds(10)));
    assert_waits_behind([&node, &other], &[search("north", 1000)], search("south", 1)).await;

    // One that waits for a publish holds none.
    node.upsert("north", &["b"]).await;
    let ask = async |(line, body)| node.ok(line, body).await;
    tokio::join!(ask(search("north", 1000)), async {
        wait(1).await;
        timeout(seconds(2), ask(search("south", 1))).await.unwrap()
    });
}

#[tokio::test(start_paused = true)]
async fn a_keys_large_promotions_wait_for_each_others_memory() {
    let ids = json!({"ids": Vec::from_iter((0..10_000).map(|n| format!("t/{n}")))});
    let node = cold_node().await;
    node.upsert("northwest", &["a"]).await;
    let flood = ["POST /v1/regions/north/promote", "POST /v1/regions/northwest/promote"];
    let other = with_new_key(&node).await;
    let until = Instant::now() + seconds(10);
    *node.link.mishap.lock() = Some(("regions/north", Mishap::Frozen(until)));
    let request = ("POST /v1/regions/south/promote", json!({"ids": ["t/1"]}));
    assert_waits_behind([&node, &other], &flood.map(|line| (line, ids.clone())), request).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_newest_long_answers_of_jobs_stay_in_memory() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let ids =
        json!({"ids": Vec::from_iter((0..10_000).map(|n| format!("t/{n:0120}")))}).to_string();
    let promote = async |key: u32| {
        sleep(seconds(1)).await;
        let request = node.request("POST /v1/regions/north/promote").header("idempotency-key", key);
        node.send(request.body(ids.clone().into()).unwrap()).await.into_body()
    };
    let first = promote(0).await;
    assert!(first.len() > 1 << 20 && !first.is_unique());
    for key in 1..30 {
        promote(key).await;
    }
    assert!(first.is_unique(), "the node still holds it");
    assert!(promote(0).await == first);
}

#[tokio::test(start_paused = true)]
async fn a_long_first_filter_is_refused_for_its_length_before_it_is_parsed() {
    let node = Cluster::lone().await;
    Tablet::enroll(&node, "t", "north").await;
    let body = json!({"regions": ["north"], "first": {"$or": vec![json!({"a": 1}); 50_000]}});
    let (status, answer) = node.ask("PUT /v1/devices/t", body).await;
    assert!(status == 400 && answer.to_string().contains("8192 bytes at most"), "{answer}");
}

#[tokio::test(start_paused = true)]
async fn a_preview_stops_reading_parts_once_they_have_too_many_records() {
    let (node, mut part) = (Cluster::lone().await, ImportPart::new());
    (0..100_000).for_each(|n| part.push(&n.to_string(), "", &[1.0; DIM]));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let mut staged: Value = serde_json::from_slice(staged.body()).unwrap();
    let parts = [vec![staged["part"].take(); 180], vec![json!("f".repeat(32))]].concat();
    let (status, answer) =
        node.ask("POST /v1/regions/north/import/preview", json!({"parts": parts})).await;
    assert!(status == 400 && answer.to_string().contains("records at most"), "{answer}");
}

#[tokio::test(start_paused = true)]
async fn one_tokens_sketches_leave_turns_for_others_and_end_with_its_revocation() {
    let node = cold_node().await;
    let (stolen, other) =
        (Tablet::enroll(&node, "a", "north").await, Tablet::enroll(&node, "b", "south").await);
    *node.link.slow_names.lock() = Some(("published/north", seconds(20)));
    let fetch = async |tablet: &Tablet, resource: Resource| {
        let line = format!("POST {}", routes::fetch(&tablet.region, 0));
        node.with_key(&tablet.token).send_bytes(&line, seal(&resource)).await.status()
    };
    let sketch = |n: u32| {
        let set = MemberSet::Matching(json!({"n": n}).to_string());
        fetch(&stolen, Resource::Sketch { version: 1, set, symbols: 0..16 })
    };
    let others = async {
        wait(1).await;
        assert_eq!(fetch(&other, Resource::Table { version: 1 }).await, 200);
        node.ok("DELETE /v1/devices/a", Value::Null).await;
    };
    let all = async { tokio::join!(join_all((0..32).map(sketch)), others).0 };
    assert_eq!(timeout(seconds(10), all).await.unwrap(), [401; 32]);
}

#[tokio::test(start_paused = true)]
async fn a_new_token_waits_for_none_of_the_streams_that_the_last_has_invented() {
    let node = Cluster::new(Tuning::default()).start_idle().await;
    let stolen = Tablet::enroll(&node, "t", "north").await;
    node.hold("north").await;
    let frame = |number: u32| {
        let mut frame = Tablet::unsealed_frame((0, 1), &[add("k")]);
        frame.first.stream.0[..4].copy_from_slice(&number.to_le_bytes());
        v2::seal(&frame)
    };
    let start = async |tablet: &Tablet, streams: std::ops::Range<u32>| {
        sleep(seconds(1) / 4).await;
        tablet.send(&node, Tablet::body(&[], &Vec::from_iter(streams.map(frame)))).await.status()
    };
    let mut next = 0;
    while start(&stolen, next..next + 256).await == 200 {
        next += 256;
    }
    let device = json!({"name": "t", "regions": ["north"], "replace": true});
    let tokens = node.ok("POST /v1/devices", json!({"devices": [device]})).await;
    let successor = Tablet { token: tokens["tokens"][0].as_str().unwrap().into(), ..stolen };
    for open in next..next + 60 {
        assert_eq!(start(&successor, open..open + 1).await, 200);
        wait(10).await;
    }
}
