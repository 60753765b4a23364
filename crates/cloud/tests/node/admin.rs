//! The back office's writes and reads.

mod late_copies;
mod repeats;

use axum::body::Body;
use cellsync_cloud::{ImportPart, Tuning};
use cellsync_protocol::Digest;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::rig::*;

const CHANGE: &str = "POST /v1/regions/north/changes";

#[tokio::test(start_paused = true)]
async fn a_record_comes_back_as_it_was_given_from_any_node() {
    let cluster = Cluster::new(Tuning::default());
    let (one, other) = (cluster.start_idle().await, cluster.start_idle().await);
    assert_eq!(one.ask("GET /v1/regions/north", Value::Null).await.0, 404);
    assert_eq!(one.upsert("north", &["a/b ?%é", "c"]).await, 1);

    let record = other.get("/v1/regions/north/records/a%2Fb%20%3F%25%C3%A9").await;
    let given: Vec<f32> = serde_json::from_value(record["vector"].clone()).unwrap();
    assert_eq!((given, &record["payload"]), (vector("a/b ?%é"), &json!({"of": "a/b ?%é"})));

    assert_eq!(one.ok(CHANGE, json!({"delete": ["c", "absent"]})).await["version"], 2);
    assert_eq!(other.region("north").await, (2, 1));
    let found = other.ok("POST /v1/regions/north/search", json!({"vector": vector("c")})).await;
    assert_eq!(
        (ids(&found["hits"]), &found["versions"]["north"]),
        (vec!["a/b ?%é".into()], &json!(2))
    );
}

#[tokio::test(start_paused = true)]
async fn a_bad_change_names_its_record_and_changes_nothing() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let before = cluster.stored("").await;
    let good = json!({"id": "good", "vector": [1, 2]});
    let cases = [
        (json!({"upsert": [good, {"id": "short", "vector": [1]}]}), "upsert[1] (id \"short\")"),
        (json!({"upsert": [good, {"id": "zero", "vector": [0, 0]}]}), "upsert[1] (id \"zero\")"),
        (json!({"upsert": [{"id": "lone", "vector": [1]}]}), "dim is 1"),
        (json!({"upsert": [{"id": "x".repeat(129), "vector": [1, 2]}]}), "129 bytes"),
        (json!({"upsert": [{"id": "big", "vector": [1, 2], "payload": "x".repeat(4095)}]}), "4097"),
        (json!({"upsert": [good], "delete": ["good"]}), "delete[0]"),
        (json!({"upserts": [good]}), "unknown field"),
    ];
    for (body, cause) in cases {
        let (status, answer) = node.ask(CHANGE, body).await;
        assert_eq!(status, 400);
        assert!(answer["error"]["message"].as_str().unwrap().contains(cause), "{answer}");
    }
    assert_eq!(node.ask("POST /v1/regions/..%2Fx/changes", json!({})).await.0, 400);
    assert_eq!(node.ask(CHANGE, json!({"delete": ["a"]})).await.0, 404);
    assert_eq!(node.ask(CHANGE, json!({})).await.0, 404);
    assert_eq!(cluster.stored("").await, before);
}

#[tokio::test(start_paused = true)]
async fn the_collection_can_change_until_it_is_in_use() {
    let node = Cluster::lone().await;
    let enrolment = json!({"devices": [{"name": "t", "regions": ["north"]}]});
    assert_eq!(node.ask("POST /v1/devices", enrolment).await.0, 409);
    node.ok("PUT /v1/collection", json!({"metric": "dot"})).await;
    node.ok("PUT /v1/collection", json!({"metric": "l2"})).await;
    node.upsert("north", &["a"]).await;

    let settings = node.ok("PUT /v1/collection", json!({"metric": "l2"})).await;
    let fixed =
        json!({"dim": DIM, "metric": "l2", "model": null, "dtype": "f32", "captures": "share"});
    assert_eq!(settings, fixed);
    assert_eq!(node.ask("PUT /v1/collection", json!({"metric": "l2", "dim": 8})).await.0, 409);
}

#[tokio::test(start_paused = true)]
async fn writes_that_arrive_together_share_commits_and_get_a_version_each() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start_idle().await, cluster.start_idle().await];
    nodes[0].upsert("north", &["first"]).await;
    nodes.iter().for_each(|node| *node.link.write_delay.lock() = seconds(1));

    let nodes = &nodes;
    let write = |n: usize| async move { nodes[n % 2].upsert("north", &[&n.to_string()]).await };
    let mut versions = join_all((0..100).map(write)).await;
    versions.sort();
    assert_eq!(versions, Vec::from_iter(2..=101));
    assert_eq!(nodes[1].region("north").await, (101, 101));
    assert!(cluster.stored("regions/north/slots").await.len() < 8);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_sent_again_takes_effect_once() {
    let node = Cluster::lone().await;
    let send = async |body: Value| {
        let request = node.request(CHANGE).header("idempotency-key", "1");
        node.send(request.body(Body::from(body.to_string())).unwrap()).await.into_body()
    };
    let first = send(upserts(&["a"])).await;
    node.ok(CHANGE, json!({"delete": ["a"]})).await;
    assert_eq!(send(upserts(&["a"])).await, first);
    assert_eq!(node.region("north").await, (2, 0));

    send(upserts(&["another"])).await;
    assert_eq!(node.region("north").await, (3, 1));
}

fn part(rows: std::ops::Range<u32>) -> Vec<u8> {
    let mut part = ImportPart::new();
    rows.for_each(|row| part.push(&row.to_string(), "", &vector(&row.to_string())));
    part.finish()
}

async fn stage(node: &Member, part: Vec<u8>) -> Value {
    let answer = node.send_bytes("POST /v1/regions/north/parts", part).await;
    serde_json::from_slice::<Value>(answer.body()).unwrap()["part"].take()
}

#[tokio::test(start_paused = true)]
async fn an_import_is_one_version_and_overwrites_only_when_told_to() {
    const IMPORT: &str = "POST /v1/regions/north/import";
    let node = Cluster::lone().await;
    let parts = [stage(&node, part(0..30)).await, stage(&node, part(30..60)).await];
    assert_eq!(node.ask("GET /v1/regions/north", Value::Null).await.0, 404);
    let resumed = node.get(&format!("/v1/regions/north/parts/{}", Digest::of(&part(0..30)))).await;
    assert_eq!(resumed["part"], parts[0]);
    assert_eq!(node.ok(IMPORT, json!({"parts": parts})).await, json!({"version": 1, "count": 60}));

    let parts = [stage(&node, part(59..70)).await];
    assert_eq!(node.ask(IMPORT, json!({"parts": parts})).await.0, 409);
    assert_eq!(node.region("north").await, (1, 60));
    assert_eq!(node.ok(IMPORT, json!({"parts": parts, "overwrite": true})).await["count"], 70);

    let lines = node.send_bytes("GET /v1/regions/north/export", ()).await.into_body();
    assert_eq!(lines.iter().filter(|&&byte| byte == b'\n').count(), 70);
    let bundle = node.send_bytes("GET /v1/regions/north/bundle", ()).await.into_body();
    assert_eq!(cellsync_replica::Bundle::open(bundle).unwrap().step().target.count, 70);
}

#[tokio::test(start_paused = true)]
async fn an_import_never_overwrites_a_record_that_was_written_while_it_was_checked() {
    let cluster = Cluster::new(Tuning::default());
    let (slow, quick) = (cluster.start_idle().await, cluster.start_idle().await);
    quick.upsert("north", &["first"]).await;
    let parts = [stage(&slow, part(0..5)).await];
    let frozen = Mishap::Frozen(tokio::time::Instant::now() + seconds(2));
    *slow.link.mishap.lock() = Some(("regions/north/slots", frozen));
    let import = slow.ask("POST /v1/regions/north/import", json!({"parts": parts}));
    let (import, _) = tokio::join!(import, async {
        wait(1).await;
        quick.upsert("north", &["3"]).await
    });
    assert_eq!((import.0, quick.region("north").await), (409, (2, 2)));
}

#[tokio::test(start_paused = true)]
async fn a_retrain_reaches_every_region_and_a_new_region_starts_on_it() {
    let cluster = Cluster::new(Tuning::tiny());
    let (one, other) = (cluster.start().await, cluster.start().await);
    assert_eq!(one.ok("POST /v1/retrain", Value::Null).await["outcome"], "too_few_records");
    for region in ["a", "b", "c", "d"] {
        let ids: Vec<String> = (0..20).map(|n| format!("{region}{n}")).collect();
        one.upsert(region, &ids.iter().map(String::as_str).collect::<Vec<_>>()).await;
    }
    let retrained = other.ok("POST /v1/retrain", Value::Null).await;
    assert_eq!(retrained, json!({"outcome": "published", "epoch": 1}));
    for region in one.get("/v1/status").await["regions"].as_array().unwrap() {
        assert_eq!((&region["epoch"], &region["count"]), (&json!(1), &json!(20)));
    }
    one.hold("new").await;
    assert_eq!(one.get("/v1/regions/new").await["epoch"], 1);
}
