//! A region that is written without a pause, and faster than it is published.

use std::time::Duration;

use cellsync_cloud::{ImportPart, Tuning};
use cellsync_protocol::v2::{Poll, PollReply, open, seal};
use cellsync_protocol::{Next, routes};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::rig::*;

/// Starts writers that each upsert `batch` new records at a time, until the set is dropped.
fn write_steadily(node: &Member, batch: usize) -> JoinSet<()> {
    *node.link.write_delay.lock() = Duration::from_millis(50);
    let write = |writer| {
        let node = node.clone();
        async move {
            for round in 0.. {
                let ids = Vec::from_iter((0..batch).map(|n| format!("{writer}-{round}-{n}")));
                node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
            }
        }
    };
    (0..4).map(write).collect()
}

#[tokio::test(start_paused = true)]
async fn every_wait_is_bounded_by_what_was_confirmed_before_it() {
    for batch in [1, 40] {
        let node = Cluster::new(Tuning::tiny()).start().await;
        node.upsert("north", &["a"]).await;
        let _writers = write_steadily(&node, batch);
        // Long enough for the node's own duties to publish the whole log too.
        for round in 0..20 {
            wait(2).await;
            timeout(seconds(5), node.region("north")).await.expect("a read waited too long");
            if round == 10 {
                let retrain = timeout(seconds(20), node.ok("POST /v1/retrain", Value::Null));
                retrain.await.expect("a retrain waited too long");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_that_may_not_overwrite_gets_its_turn() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let _writers = write_steadily(&node, 1);
    let mut part = ImportPart::new();
    part.push("imported", "", &vector("imported"));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    let staged: Value = serde_json::from_slice(staged.body()).unwrap();
    node.ok("POST /v1/regions/north/import", json!({"parts": [staged["part"]]})).await;
    node.get("/v1/regions/north/records/imported").await;
}

#[tokio::test(start_paused = true)]
async fn a_poll_on_the_way_to_a_goal_waits_for_no_later_version() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.upsert("north", &["a"]).await;
    let Next::Step(first) = tablet.poll(&node, &Poll::default()).await.unwrap().next else {
        panic!("it has nothing to download")
    };
    let goal = node.upsert("north", &["c"]).await;
    node.region("north").await;
    let before = Poll { holds: Some(first.target.held()), ..Poll::default() };
    let head = node.upsert("north", &["b"]).await;

    let asker = node.with_key(&tablet.token);
    let request = asker.request(&format!("POST {}", routes::poll("north")));
    let request = request.header(routes::GOAL_HEADER, goal).body(seal(&before).into());
    let stored = cluster.stored("").await;
    let reply: PollReply = open(asker.send(request.unwrap()).await.body()).unwrap();
    let Next::Step(step) = reply.next else { panic!("{reply:?}") };
    assert_eq!((step.target.version, reply.head), (goal, head));
    let mut added = cluster.stored("").await.into_keys().filter(|path| !stored.contains_key(path));
    assert_eq!(added.find(|path| !path.contains("packs")), None, "it has published the head");
}
