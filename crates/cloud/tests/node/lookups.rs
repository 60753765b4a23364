//! Lookups, and the orders that name captures.

use axum::body::Body;
use cellsync_cloud::Tuning;
use serde_json::{Value, json};

use crate::rig::*;

async fn look_up(node: &Member, id: &str) -> Value {
    let asked = json!({"ids": [id], "writes": true});
    node.ok("POST /v1/regions/north/captures/lookup", asked).await["ids"][0].take()
}

async fn orders(node: &Member, query: &str) -> Vec<String> {
    let request = node.request(&format!("GET /v1/regions/north/captures?{query}"));
    let answer = node.send(request.header("cellsync-orders", "1").body(Body::empty()).unwrap());
    let page: Value = serde_json::from_slice(answer.await.body()).unwrap();
    let captures = page["captures"].as_array().unwrap().iter();
    captures.map(|capture| capture["order"].as_str().unwrap().into()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_has_expired_is_unknown_and_not_deleted() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 1), None, &[add("a"), delete("a")])]).await;
    assert_eq!(look_up(&node, "t/a").await["state"], "deleted");
    tablet.upload(&node, &[], &[Tablet::frame((1, 3), None, &[add("a")])]).await;
    assert_eq!(look_up(&node, "t/a").await["state"], "held");

    let cursor = node.get("/v1/regions/north/captures").await["next"].take();
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
    wait(600).await;
    let found = look_up(&node, "t/a").await;
    assert_eq!((&found["state"], &found["writes"]), (&json!("unknown"), &json!([])));

    tablet.upload(&node, &[], &[Tablet::frame((1, 4), None, &[add("b"), delete("b")])]).await;
    assert_eq!(look_up(&node, "t/b").await["state"], "deleted");
}

#[tokio::test(start_paused = true)]
async fn captures_that_the_cloud_gave_one_time_have_rising_orders_on_any_page() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let correction = |seq| Tablet::frame((1, seq), None, &[delete("a"), add("a")]);
    tablet.upload(&node, &[], &[correction(1)]).await;
    // The first frame is sent again.
    tablet.upload(&node, &[], &[1, 3, 5, 7].map(correction)).await;

    let all = orders(&node, "limit=10").await;
    assert!(all.len() == 4 && all.is_sorted_by(|lower, higher| lower < higher), "{all:?}");
    let writes = look_up(&node, "t/a").await["writes"].take();
    assert!(writes.as_array().unwrap().iter().filter_map(|it| it["order"].as_str()).eq(&all));
    for (at, order) in all.iter().enumerate() {
        assert_eq!(orders(&node, &format!("limit=1&skip={at}")).await, all[at..=at]);
        let asked = json!({"captures": [{"id": "t/a", "order": order}]});
        let answer = node.ok("POST /v1/regions/north/promote", asked).await;
        assert_eq!(answer["promoted"] == json!(["t/a"]), at == 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lookup_of_too_many_writes_is_refused() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let deletes = vec![delete("a"); 50];
    for first in (1..1050).step_by(50) {
        tablet.upload(&node, &[], &[Tablet::frame((1, first), None, &deletes)]).await;
    }
    let route = "POST /v1/regions/north/captures/lookup";
    let (status, answer) = node.ask(route, json!({"ids": ["t/a"], "writes": true})).await;
    assert!(status == 400 && answer.to_string().contains("more than 1004"), "{answer}");
    assert_eq!(node.ok(route, json!({"ids": ["t/a"]})).await["ids"][0]["state"], "deleted");
}
