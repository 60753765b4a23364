//! What a balancer in front of the nodes relies on: long commands, and the health check.

use axum::http::Response;
use bytes::Bytes;
use cellsync_cloud::Tuning;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::audit::count;
use crate::rig::*;

/// Asks once, unless a balancer that allows a second of silence gives up first.
async fn ask(node: &Member, line: &str, prefer: &str, body: &Value) -> Option<Response<Bytes>> {
    let request = node.request(line).header("idempotency-key", "1").header("prefer", prefer);
    timeout(seconds(1), node.send(request.body(body.to_string().into()).unwrap())).await.ok()
}

/// Three nodes whose writes take a second each, with enough records to retrain.
async fn slow_cluster() -> (Cluster, Vec<Member>) {
    let cluster = Cluster::new(Tuning::default());
    let nodes = vec![cluster.start().await, cluster.start().await, cluster.start().await];
    let ids = Vec::from_iter((0..60).map(|n| n.to_string()));
    for region in ["a", "b", "c"] {
        nodes[0].upsert(region, &Vec::from_iter(ids.iter().map(String::as_str))).await;
    }
    wait(10).await;
    nodes.iter().for_each(|node| *node.link.write_delay.lock() = seconds(1));
    (cluster, nodes)
}

#[tokio::test(start_paused = true)]
async fn a_retrain_takes_effect_once_whichever_nodes_it_is_repeated_to() {
    for prefer in ["respond-async", "nothing"] {
        let (_cluster, nodes) = slow_cluster().await;
        for (asked, node) in nodes.iter().cycle().enumerate().take(200) {
            match ask(node, "POST /v1/retrain", prefer, &json!({})).await {
                None => assert_eq!(prefer, "nothing"),
                Some(answer) if answer.status() == 202 => assert_eq!(prefer, "respond-async"),
                Some(answer) => {
                    assert_eq!(answer.body(), r#"{"outcome":"published","epoch":1}"#);
                    assert!(asked > nodes.len());
                    break;
                }
            }
        }
        wait(300).await;
        assert_eq!(nodes[0].get("/v1/status").await["epoch"], 1);
        assert_eq!(count(&nodes[0], "retrain").await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_retrain_that_another_overtakes_trains_no_second_epoch() {
    let cluster = Cluster::new(Tuning::default());
    let (slow, quick) = (cluster.start_idle().await, cluster.start_idle().await);
    let ids = Vec::from_iter((0..200).map(|n| n.to_string()));
    quick.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    let frozen = Mishap::Frozen(tokio::time::Instant::now() + seconds(20));
    *slow.link.mishap.lock() = Some(("jobs/", frozen));
    let retrain = async |node: &Member, after| {
        wait(after).await;
        let request = node.request("POST /v1/retrain").header("idempotency-key", "1");
        node.send(request.body("".into()).unwrap()).await.into_body()
    };
    for answer in <[_; 2]>::from(tokio::join!(retrain(&slow, 0), retrain(&quick, 1))) {
        assert_eq!(answer, r#"{"outcome":"published","epoch":1}"#);
    }
    assert_eq!(quick.get("/v1/regions/north").await["epoch"], 1);
}

#[tokio::test(start_paused = true)]
async fn a_retrain_or_a_restore_takes_effect_once_whenever_its_nodes_die() {
    let commands =
        [("POST /v1/retrain", json!({})), ("POST /v1/restore", json!({"accept_loss": true}))];
    for ((line, body), lifetime) in commands.iter().flat_map(|c| [1, 3, 5, 8, 60].map(|s| (c, s))) {
        let (cluster, nodes) = slow_cluster().await;
        ask(&nodes[0], line, "respond-async", body).await;
        wait(lifetime).await;
        nodes.iter().for_each(|node| cluster.kill(node));
        let heir = cluster.start_idle().await;
        let before = heir.region("a").await.0;
        if line.ends_with("restore") {
            // It has to outwait the dead node's claim, which this client wouldn't.
            ask(&heir, line, "respond-async", body).await;
            wait(11).await;
        }
        assert_eq!(ask(&heir, line, "nothing", body).await.unwrap().status(), 200);
        let region = heir.get("/v1/regions/a").await;
        assert_eq!(region["epoch"], u32::from(line.ends_with("retrain")), "after {lifetime} s");
        assert!(region["version"] != 1 && (before == 1 || region["version"] == before));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_store_fails_its_health_check_and_closes_connections() {
    let node = Cluster::lone().await;
    assert_eq!(node.send_bytes("GET /healthz", ()).await.status(), 200);
    node.link.cut.send_replace(true);
    wait(2).await;
    for line in ["GET /healthz", "GET /v1/status"] {
        let answer = node.send_bytes(line, ()).await;
        assert_eq!(
            (answer.status().as_u16(), &answer.headers()["connection"]),
            (503, &"close".try_into().unwrap())
        );
    }
    node.link.cut.send_replace(false);
    wait(2).await;
    assert_eq!(node.send_bytes("GET /healthz", ()).await.status(), 200);
}
