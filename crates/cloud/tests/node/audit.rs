//! The audit lists each admin write once, whatever happens to the nodes.

use cellsync_cloud::Tuning;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::rig::*;

const CHANGE: &str = "POST /v1/regions/north/changes";

/// Every entry, read in pages of `limit`.
pub async fn entries(node: &Member, limit: usize) -> Vec<Value> {
    let (mut all, mut after) = (Vec::new(), String::new());
    loop {
        let page = node.get(&format!("/v1/audit?limit={limit}&after={after}")).await;
        let (entries, next) = (page["entries"].as_array().unwrap(), page["next"].as_str().unwrap());
        if entries.is_empty() {
            assert!(after.is_empty() || next == after);
            return all;
        }
        all.extend(entries.iter().cloned());
        after = next.into();
    }
}

pub async fn count(node: &Member, action: &str) -> usize {
    entries(node, 1000).await.iter().filter(|entry| entry["action"] == action).count()
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_write_is_listed_in_order_with_its_key_and_no_secret() {
    let cluster = Cluster::new(Tuning::default());
    let (one, other) = (cluster.start().await, cluster.start().await);
    let made = one.ok("POST /v1/keys", json!({"role": "admin", "name": "Zoë <ops>"})).await;
    let ops = other.with_key(made["key"].as_str().unwrap());
    let enrolment = json!({"devices": [{"name": "t", "regions": ["north"]}]});
    let writes = [
        ("PUT /v1/collection", json!({"dim": DIM}), "set_collection", None),
        ("PUT /v1/regions/south", json!({"captures": "hold"}), "set_region", Some("south")),
        (CHANGE, upserts(&["a"]), "change", Some("north")),
        ("POST /v1/regions/north/rollback", json!({"version": 0}), "rollback", Some("north")),
        ("POST /v1/regions/south/promote", json!({"ids": ["t/1"]}), "promote", Some("south")),
        ("POST /v1/regions/south/captures/ack", json!({"cursor": "0-0-0"}), "ack", Some("south")),
        ("POST /v1/devices", enrolment, "enroll", Some("north")),
        ("PUT /v1/devices/t", json!({"regions": ["south"]}), "reassign", Some("south")),
        ("DELETE /v1/devices/t", Value::Null, "revoke", Some("south")),
        ("DELETE /v1/devices/t?wipe=true", Value::Null, "wipe", Some("south")),
        ("DELETE /v1/regions/south", Value::Null, "delete_region", Some("south")),
        ("POST /v1/retrain", Value::Null, "retrain", None),
        ("POST /v1/restore", json!({"accept_loss": true}), "restore", None),
    ];
    let mut secrets = vec![KEY.to_owned(), made["key"].as_str().unwrap().into()];
    for (line, body, ..) in &writes {
        wait(1).await;
        let answer = ops.ok(line, body.clone()).await;
        secrets.extend(answer["tokens"][0].as_str().map(String::from));
    }
    let listed = entries(&one, 3).await;
    assert_eq!(
        (&listed[0]["action"], &listed[0]["subject"]),
        (&json!("create_key"), &json!("Zoë <ops>"))
    );
    let found =
        listed[1..].iter().map(|e| json!([e["key"], e["key_id"], e["action"], e["region"]]));
    let wanted =
        writes.map(|(.., action, region)| json!(["Zoë <ops>", made["id"], action, region]));
    assert_eq!(Vec::from_iter(found), wanted);
    assert!(!secrets.iter().any(|secret| json!(listed).to_string().contains(secret)));

    one.ok("DELETE /v1/keys/Zo%C3%AB%20%3Cops%3E", Value::Null).await;
    assert_eq!(entries(&other, 1000).await[..listed.len()], listed);
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_is_not_listed_and_a_repeated_one_is_listed_once() {
    let node = Cluster::lone().await;
    let writes = [
        (CHANGE, upserts(&["a"])),
        ("PUT /v1/regions/north", json!({"captures": "hold"})),
        ("POST /v1/devices", json!({"devices": [{"name": "t", "regions": ["north"]}]})),
        ("POST /v1/regions/north/captures/ack", json!({"cursor": "9-9-0"})),
        ("POST /v1/regions/nroth/changes", json!({"delete": ["a"]})),
        ("POST /v1/restore", json!({})),
    ];
    for _ in 0..2 {
        for (line, body) in &writes {
            let request = node.request(line).header("idempotency-key", "1");
            node.send(request.body(body.to_string().into()).unwrap()).await;
        }
        assert_eq!(entries(&node, 1000).await.len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_node_dies_before_it_answers_is_listed() {
    let cluster = Cluster::new(Tuning::default());
    let (dying, other) = (cluster.start_idle().await, cluster.start_idle().await);
    dying.upsert("north", &["a"]).await;
    *dying.link.write_delay.lock() = seconds(1);
    let die = async {
        while other.region("north").await.0 == 1 {
            dying.link.cut.send_replace(false);
            tokio::time::sleep(seconds(1) / 10).await;
            dying.link.cut.send_replace(true);
            tokio::time::sleep(seconds(1)).await;
        }
        cluster.kill(&dying);
    };
    let ((status, _), ()) = tokio::join!(dying.ask(CHANGE, upserts(&["b"])), die);
    assert_eq!((status, count(&other, "change").await), (503, 2));
}

#[tokio::test(start_paused = true)]
async fn writes_stay_listed_after_their_logs_are_collected_and_no_reader_lists_one_twice() {
    let cluster = Cluster::new(Tuning::tiny());
    let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    // Far more than a log's state remembers, among uploads.
    for n in 0..100 {
        nodes[n % 3].upsert(["north", "south"][n % 2], &["a"]).await;
        tablet.capture(&nodes[0], n as u64 + 1).await;
    }
    wait(1800).await;
    assert!(cluster.stored("regions/north/slots").await.len() < 3);
    join_all((0..50).map(|_| nodes[1].upsert("north", &["b"]))).await;
    assert_eq!(join_all(nodes.iter().map(|node| count(node, "change"))).await, [150; 3]);
}
