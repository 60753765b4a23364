//! Copies of an admin write's request that come late, when the logs' states have forgotten it.

use cellsync_cloud::{ImportPart, Tuning};
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::rig::*;

const REMEMBERED: usize = 2;

/// A request's line and body.
type Call = (&'static str, Value);

async fn send(node: Member, (line, body): Call) -> (u16, Value) {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let request = node.request(line).header("idempotency-key", "the same");
    let answer = node.send(request.body(body.into()).unwrap()).await;
    (answer.status().as_u16(), serde_json::from_slice(answer.body()).unwrap())
}

/// Stages a part, and returns its name.
async fn stage(node: &Member) -> Value {
    let mut part = ImportPart::new();
    part.push("imported", "{}", &vector("imported"));
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
    serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take()
}

/// Each write, and a later one that a second run of it would undo.
fn writes() -> Vec<(Call, Call)> {
    let change = |body| ("POST /v1/regions/north/changes", body);
    let settings = |mode| ("PUT /v1/regions/north", json!({"captures": mode}));
    let collection = |mode| ("PUT /v1/collection", json!({"captures": mode}));
    let reassign = |region| ("PUT /v1/devices/t", json!({"regions": [region]}));
    let enroll = |name| {
        let device = json!({"name": name, "regions": ["north"], "replace": true});
        ("POST /v1/devices", json!({"devices": [device]}))
    };
    let create_key = |name| ("POST /v1/keys", json!({"role": "admin", "name": name}));
    vec![
        (change(upserts(&["x"])), change(json!({"delete": ["x"]}))),
        (("POST /v1/regions/north/import", Value::Null), change(json!({"delete": ["imported"]}))),
        (("POST /v1/regions/north/rollback", json!({"version": 1})), change(upserts(&["x"]))),
        (
            ("POST /v1/regions/north/promote", json!({"ids": ["t/1"]})),
            change(json!({"delete": ["t/1"]})),
        ),
        (
            ("DELETE /v1/regions/south", Value::Null),
            ("POST /v1/regions/south/changes", upserts(&["x"])),
        ),
        (settings("share"), settings("hold")),
        (collection("share"), collection("hold")),
        (reassign("south"), reassign("north")),
        // It changes nothing the first time.
        (reassign("north"), reassign("south")),
        (enroll("u"), ("DELETE /v1/devices/u", Value::Null)),
        (("DELETE /v1/devices/t", Value::Null), enroll("t")),
        (("DELETE /v1/devices/t?wipe=true", Value::Null), enroll("t")),
        (create_key("new"), ("DELETE /v1/keys/new", Value::Null)),
        (("DELETE /v1/keys/job", Value::Null), create_key("job")),
    ]
}

/// Writes that are refused, each with a later one that would let it through.
fn refused_writes() -> Vec<(Call, Call)> {
    let enroll = json!({"devices": [{"name": "u", "regions": ["north"]}]});
    let patch = json!({"patch": [{"id": "x", "payload": 1}]});
    vec![
        (("DELETE /v1/devices/u?wipe=true", Value::Null), ("POST /v1/devices", enroll)),
        (("DELETE /v1/regions/north", Value::Null), ("DELETE /v1/devices/t", Value::Null)),
        (
            ("DELETE /v1/regions/west", Value::Null),
            ("POST /v1/regions/west/changes", upserts(&["x"])),
        ),
        (
            ("POST /v1/regions/north/changes", patch),
            ("POST /v1/regions/north/changes", upserts(&["x"])),
        ),
    ]
}

/// A cluster on which `write` can be sent. An import gets its part here.
async fn cluster_for(write: &mut Call) -> (Cluster, Member) {
    let tuning = Tuning { recent_requests: REMEMBERED, checkpoint_slots: 4, ..Tuning::default() };
    let cluster = Cluster::new(tuning);
    let node = cluster.start_idle().await;
    node.hold("north").await;
    node.upsert("north", &["a"]).await;
    node.upsert("north", &["b"]).await;
    node.upsert("south", &["a"]).await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    crate::storage::acknowledge_all(&node, "north").await;
    node.ok("POST /v1/keys", json!({"role": "admin", "name": "job"})).await;
    if write.0.ends_with("import") {
        write.1 = json!({"parts": [stage(&node).await]});
    }
    (cluster, node)
}

/// Makes a `later` write, and enough others for the states to forget, and returns all that shows.
async fn move_on(node: &Member, (line, body): Call) -> Vec<Value> {
    node.ok(line, body).await;
    for n in 0..4 * REMEMBERED {
        node.ok("POST /v1/keys", json!({"role": "admin"})).await;
        for region in ["north", "south"] {
            node.upsert(region, &[&n.to_string()]).await;
        }
    }
    visible(node).await
}

async fn visible(node: &Member) -> Vec<Value> {
    let mut all = Vec::new();
    for path in ["regions/north", "regions/south", "regions/west", "keys", "collection", "audit"] {
        all.push(node.ask(&format!("GET /v1/{path}"), Value::Null).await.1);
    }
    for device in ["t", "u"] {
        let (_, device) = node.ask(&format!("GET /v1/devices/{device}"), Value::Null).await;
        all.push(json!([device["regions"], device["condition"] == "revoked"]));
    }
    all
}

#[tokio::test(start_paused = true)]
async fn a_repeat_gets_the_first_answer_however_many_writes_came_between() {
    for (status_class, cases) in [(2, writes()), (4, refused_writes())] {
        for (mut write, later) in cases {
            let (cluster, node) = cluster_for(&mut write).await;
            let first = send(node.clone(), write.clone()).await;
            assert_eq!(first.0 / 100, status_class, "{write:?}: {first:?}");
            let before = move_on(&node, later).await;
            let heir = cluster.start_idle().await;
            assert_eq!(send(heir.clone(), write.clone()).await, first, "{write:?}");
            assert_eq!(visible(&heir).await, before, "{write:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_changes_nothing_though_the_first_copys_node_died_before_it_answered() {
    for (mut write, later) in writes() {
        let (cluster, node) = cluster_for(&mut write).await;
        *node.link.write_delay.lock() = seconds(2);
        tokio::spawn(send(node.clone(), write.clone()));
        // Its claim is on its way, and its answer will never be stored.
        wait(1).await;
        *node.link.write_delay.lock() = seconds(0);
        let never = Mishap::Frozen(Instant::now() + seconds(3600));
        *node.link.mishap.lock() = Some(("requests", never));
        wait(10).await;
        cluster.kill(&node);

        let before = move_on(&cluster.start_idle().await, later).await;
        let heir = cluster.start_idle().await;
        let (status, answer) = send(heir.clone(), write.clone()).await;
        assert_eq!(status, 200, "{write:?}: {answer}");
        assert_eq!(visible(&heir).await, before, "{write:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_paused_as_it_committed_changes_nothing() {
    for (mut write, later) in writes().into_iter().chain(refused_writes()) {
        let (cluster, node) = cluster_for(&mut write).await;
        let paused = cluster.start_idle().await;
        let pause = Mishap::Frozen(Instant::now() + seconds(25));
        *paused.link.mishap.lock() = Some(("slots", pause));
        let late = tokio::spawn(send(paused, write.clone()));
        wait(1).await;
        let first = send(node.clone(), write.clone()).await;
        let before = move_on(&node, later).await;
        assert!(!late.is_finished(), "{write:?}");
        let late = late.await.unwrap();
        assert!(
            late.0 / 100 == first.0 / 100 || late.0 == 503,
            "{write:?}: {late:?} after {first:?}"
        );
        assert_eq!(visible(&node).await, before, "{write:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_takes_effect_though_more_overtake_it_than_the_state_remembers() {
    for (mut write, _) in writes() {
        let (cluster, node) = cluster_for(&mut write).await;
        let slow = cluster.start_idle().await;
        let pause = Mishap::Frozen(Instant::now() + seconds(5));
        *slow.link.mishap.lock() = Some(("slots", pause));
        let overtaken = tokio::spawn(send(slow, write.clone()));
        wait(1).await;
        move_on(&node, ("POST /v1/keys", json!({"role": "admin"}))).await;
        assert!(!overtaken.is_finished(), "{write:?}");
        let (status, answer) = overtaken.await.unwrap();
        assert_eq!(status, 200, "{write:?}: {answer}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_more_slots_overtake_than_a_commit_reads_can_be_sent_again() {
    let mut write = writes().remove(0).0;
    let (cluster, node) = cluster_for(&mut write).await;
    let slow = cluster.start_idle().await;
    *slow.link.mishap.lock() = Some(("slots", Mishap::Frozen(Instant::now() + seconds(25))));
    let overtaken = tokio::spawn(send(slow.clone(), write.clone()));
    wait(1).await;
    for _ in 0..300 {
        node.upsert("north", &["a"]).await;
    }
    assert!(!overtaken.is_finished());
    assert_eq!(overtaken.await.unwrap().0, 503);
    assert_eq!(send(slow, write).await.0, 200);
    assert_eq!(node.region("north").await, (303, 3));
}

#[tokio::test(start_paused = true)]
async fn a_request_is_known_for_seven_days_and_then_its_claim_is_removed() {
    let (hour, day) = (seconds(3600), 24 * 3600);
    let tuning = Tuning {
        recent_requests: REMEMBERED,
        heartbeat_interval: hour,
        health_interval: hour,
        publish_interval: hour,
        ..Tuning::default()
    };
    let cluster = Cluster::new(tuning);
    let node = cluster.start().await;
    // Of requests four days apart, some are repeated in the period that follows their own.
    for id in ["a", "b", "c"] {
        let write = ("POST /v1/regions/north/changes", upserts(&[id]));
        let first = send(node.clone(), write.clone()).await;
        move_on(&node, (write.0, json!({"delete": [id]}))).await;
        wait(7 * day).await;
        assert_eq!(send(node.clone(), write).await, first);
        wait(5 * day).await;
    }
    wait(12 * day).await;
    assert!(cluster.stored("requests").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_repeat_gets_no_secret_that_was_never_issued() {
    let issues_secret = |(line, _): &Call| ["POST /v1/devices", "POST /v1/keys"].contains(line);
    for mut write in writes().into_iter().map(|(write, _)| write).filter(issues_secret) {
        let (cluster, node) = cluster_for(&mut write).await;
        assert_eq!(send(node.clone(), write.clone()).await.0, 200);
        // A backup lacks it.
        cluster.objects.delete(&"salt".into()).await.unwrap();
        assert_eq!(send(node, write).await.0, 409);
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_whose_answer_was_not_kept_gives_the_count_of_its_own_version_again() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.upsert("north", &["a"]).await;
    let import = ("POST /v1/regions/north/import", json!({"parts": [stage(&node).await]}));
    let frozen = Mishap::Frozen(Instant::now() + seconds(2));
    *node.link.mishap.lock() = Some(("regions/north/slots", frozen));
    let (first, ()) = tokio::join!(send(node.clone(), import.clone()), async {
        wait(1).await;
        *node.link.refused.lock() = Some("requests/");
    });
    assert_eq!(first, (200, json!({"version": 2, "count": 2})));

    cluster.kill(&node);
    let node = cluster.start_idle().await;
    node.upsert("north", &["b"]).await;
    assert_eq!(node.region("north").await, (3, 3));
    assert_eq!(send(node, import).await, first);
}

#[tokio::test(start_paused = true)]
async fn an_empty_key_makes_no_request_the_repeat_of_another() {
    let node = Cluster::lone().await;
    for mode in ["hold", "share", "hold"] {
        let request = node.request("PUT /v1/regions/north").header("idempotency-key", "");
        node.send(request.body(json!({"captures": mode}).to_string().into()).unwrap()).await;
        assert_eq!(node.get("/v1/regions/north").await["captures"], mode);
    }
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_refused_patch_get_one_answer_whichever_note_of_it_fails() {
    for later_ms in (0..1000).step_by(50) {
        let node = Cluster::lone().await;
        node.upsert("north", &["a"]).await;
        *node.link.write_delay.lock() = seconds(1) / 10;
        let patch = json!({"patch": [{"id": "absent", "payload": {"n": 1}}]});
        let call = ("POST /v1/regions/north/changes", patch);
        let copy = async {
            tokio::time::sleep(std::time::Duration::from_millis(later_ms)).await;
            *node.link.mishap.lock() = Some(("requests/", Mishap::Reset));
            wait(2).await;
            *node.link.mishap.lock() = None;
            send(node.clone(), call.clone()).await
        };
        let (first, second) = tokio::join!(send(node.clone(), call.clone()), copy);
        assert_eq!(first.0, 404, "{first:?}");
        assert_eq!(first, second, "after {later_ms} ms");
    }
}
