//! Each kind of call through a healthy node, against each way in which the writer alone may fail.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Poll, Write};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::writer_first;
use crate::rig::*;

type Fault = fn(&Member);

const FAULTS: [(&str, Fault); 10] = [
    ("no write", |node| *node.link.refused.lock() = Some("")),
    ("no write of a region", |node| *node.link.refused.lock() = Some("regions/")),
    ("no long write", |node| *node.link.longest_write.lock() = Some(600)),
    ("no read", |node| *node.link.complaint.lock() = Some("403")),
    ("cut off", |node| _ = node.link.cut.send_replace(true)),
    ("slowish reads", |node| *node.link.read_delay.lock() = Duration::from_millis(900)),
    ("slow reads", |node| *node.link.read_delay.lock() = seconds(3)),
    ("slowish writes", |node| *node.link.write_delay.lock() = Duration::from_millis(1900)),
    ("slow writes", |node| *node.link.write_delay.lock() = seconds(8)),
    ("only pings", |node| _ = node.takes_only_pings.send_replace(true)),
];

const CALLS: [&str; 11] = [
    "change",
    "patch",
    "read",
    "search",
    "search of all",
    "promote",
    "rollback",
    "retrain",
    "upload",
    "long upload",
    "poll",
];

/// The status of the answer.
async fn make(call: &str, node: &Member, tablet: &Tablet) -> u16 {
    let ask = async |path, body| node.ask(&format!("POST /v1/{path}"), body).await.0;
    let upload = async |writes: Vec<Write>| {
        let body = Tablet::body(&[1], &[Tablet::frame((1, 2), None, &writes)]);
        tablet.send(node, body).await.status().as_u16()
    };
    let payload = json!("p".repeat(400)).to_string();
    match call {
        "change" => ask("regions/north/changes", upserts(&["b"; 30])).await,
        "patch" => {
            ask("regions/north/changes", json!({"patch": [{"id": "1", "payload": 1}]})).await
        }
        "read" => node.ask("GET /v1/regions/north/records/1", Value::Null).await.0,
        "search" => ask("regions/north/search", json!({"vector": vector("a")})).await,
        "search of all" => {
            let (status, found) = node.ask("POST /v1/search", json!({"vector": vector("a")})).await;
            assert_eq!(found["complete"], true);
            status
        }
        "promote" => ask("regions/north/promote", json!({"ids": ["t/1"]})).await,
        "rollback" => ask("regions/north/rollback", json!({"version": 1})).await,
        "retrain" => ask("retrain", json!({})).await,
        "upload" => upload(vec![delete("1")]).await,
        "long upload" => upload(vec![add_with("2", &payload); 60]).await,
        _ => tablet.poll(node, &Poll::default()).await.map_or_else(|status| status, |_| 200),
    }
}

#[tokio::test(start_paused = true)]
async fn no_fault_of_the_writer_alone_fails_a_call_or_holds_it_up_for_long() {
    for (fault, begin) in FAULTS {
        for call in CALLS {
            let cluster = Cluster::new(Tuning::default());
            let nodes = writer_first(&cluster).await;
            let [writer, other, _] = &nodes;
            other.region("north").await;
            other.hold("north").await;
            let tablet = Tablet::enroll(other, "t", "north").await;
            tablet.capture(other, 1).await;
            wait(30).await;
            let ids = Vec::from_iter((0..60).map(|n| n.to_string()));
            other.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
            begin(writer);
            let status = timeout(seconds(40), make(call, other, &tablet)).await;
            assert_eq!(status, Ok(200), "{call}, with {fault}");
            nodes.iter().for_each(|node| cluster.kill(node));
        }
    }
}
