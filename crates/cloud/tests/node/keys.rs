//! Keys and tokens.

mod under_way;

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::Digest;
use cellsync_protocol::v2::Poll;
use serde_json::{Value, json};

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_replaced_or_revoked_token_stops_working_on_every_node_at_once() {
    let cluster = Cluster::new(Tuning::default());
    let (one, other) = (cluster.start_idle().await, cluster.start_idle().await);
    let old = Tablet::enroll(&one, "t", "north").await;
    old.capture(&other, 1).await;
    let again = json!({"devices": [{"name": "new", "regions": ["north"]}, {"name": "t"}]});
    assert_eq!(one.ask("POST /v1/devices", again).await.0, 409);
    assert_eq!(one.ask("DELETE /v1/devices/new", Value::Null).await.0, 404);

    let replaced =
        one.ok("POST /v1/devices", json!({"devices": [{"name": "t", "replace": true}]})).await;
    let new = Tablet { token: replaced["tokens"][0].as_str().unwrap().into(), ..old.clone() };
    let body = Tablet::body(&[], &[Tablet::frame((1, 2), None, &[add("late")])]);
    assert_eq!(old.send(&other, body).await.status(), 401);
    assert_eq!(new.upload(&other, &[1], &[]).await.marks, [1]);

    one.ok("DELETE /v1/devices/t", Value::Null).await;
    assert_eq!(new.poll(&other, &Poll::default()).await, Err(401));
}

#[tokio::test(start_paused = true)]
async fn an_enrolment_that_is_sent_again_gives_the_same_token_and_none_is_stored() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    let enroll = async || {
        let body = json!({"devices": [{"name": "t", "regions": ["north"]}]}).to_string();
        let request = node.request("POST /v1/devices").header("idempotency-key", "1");
        let answer = node.send(request.body(Body::from(body)).unwrap()).await;
        serde_json::from_slice::<Value>(answer.body()).unwrap()["tokens"][0].take()
    };
    let token = enroll().await;
    assert_eq!(enroll().await, token);

    let token: cellsync_protocol::Token = token.as_str().unwrap().parse().unwrap();
    for secret in [&token.secret[..], KEY.as_bytes()] {
        let stored = cluster.stored("").await;
        assert!(
            !stored.values().any(|bytes| bytes.windows(secret.len()).any(|part| part == secret))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_admin_key_can_be_rotated_and_a_read_only_key_changes_nothing() {
    let cluster = Cluster::new(Tuning::default());
    let (one, other) = (cluster.start_idle().await, cluster.start_idle().await);
    one.upsert("north", &["a"]).await;
    let make = async |role| {
        other
            .with_key(one.ok("POST /v1/keys", json!({"role": role})).await["key"].as_str().unwrap())
    };
    let (reader, admin) = (make("read_only").await, make("admin").await);
    assert_eq!(reader.region("north").await, (1, 1));
    assert_eq!(reader.ask("POST /v1/regions/north/changes", upserts(&["b"])).await.0, 403);
    assert_eq!(reader.ask("POST /v1/keys", json!({"role": "admin"})).await.0, 403);

    let keys = one.get("/v1/keys").await;
    let old = keys["keys"].as_array().unwrap().iter().find(|key| key["current"] == true).unwrap();
    let revoke = format!("DELETE /v1/keys/{}", old["id"].as_str().unwrap());
    assert_eq!(one.ask(&revoke, Value::Null).await.0, 409);
    admin.ok(&revoke, Value::Null).await;
    for node in [one, cluster.start_idle().await] {
        assert_eq!(node.ask("GET /v1/status", Value::Null).await.0, 401);
    }
    assert_eq!(admin.upsert("north", &["b"]).await, 2);
}

#[tokio::test(start_paused = true)]
async fn only_a_node_of_the_cluster_passes_for_one() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let line = "POST /peer/v1/regions/north/publish";
    assert_eq!(node.send_bytes(line, ()).await.status(), 401);
    assert_eq!(node.send_bytes("GET /peer/v1/ping?new=true", ()).await.status(), 401);
    let guessed = node.request(line).header("cellsync-peer-key", Digest::default().to_string());
    assert_eq!(node.send(guessed.body(Body::empty()).unwrap()).await.status(), 421);
}

#[tokio::test(start_paused = true)]
async fn a_new_key_cannot_be_worked_out_from_the_old_one() {
    // Whoever has the old key can start a cloud with it, and guess at the request.
    let mut made = Vec::new();
    let cluster = Cluster::new(Tuning::default());
    for node in [cluster.backup().start().await, cluster.start().await, cluster.start().await] {
        let request = node.request("POST /v1/keys").header("idempotency-key", "rotation-1");
        made.push(node.send(request.body(r#"{"role":"admin"}"#.into()).unwrap()).await.into_body());
    }
    assert!(made[0] != made[1] && made[1] == made[2], "{made:?}");
}

#[tokio::test(start_paused = true)]
async fn an_enrolment_that_is_repeated_with_another_key_gives_no_dead_token() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let key = node.ok("POST /v1/keys", json!({"role": "admin"})).await["key"].take();
    for (node, status) in [(node.clone(), 200), (node.with_key(key.as_str().unwrap()), 409)] {
        let body = json!({"devices": [{"name": "t", "regions": ["north"]}]}).to_string();
        let request = node.request("POST /v1/devices").header("idempotency-key", "1");
        assert_eq!(node.send(request.body(body.into()).unwrap()).await.status(), status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stranger_is_not_told_what_the_store_said() {
    let node = Cluster::lone().await;
    *node.link.complaint.lock() = Some("GET https://store.internal/bucket: 403");
    let (status, answer) = node.with_key("a guess").ask("GET /v1/status", Value::Null).await;
    assert!(status == 503 && !answer.to_string().contains("bucket"), "{answer}");
}

#[tokio::test(start_paused = true)]
async fn metrics_show_a_failing_or_silent_store_to_the_keys_that_worked_before() {
    let cluster = Cluster::new(Tuning::default());
    let (node, other) = (cluster.start_idle().await, cluster.start_idle().await);
    let new_key = async || other.ok("POST /v1/keys", json!({"role": "read_only"})).await;
    let (kept, revoked) = (new_key().await, new_key().await);
    let scrape = async |key: &Value| {
        let scraper = node.with_key(key.as_str().unwrap());
        scraper.send_bytes("GET /metrics", ()).await.status()
    };
    assert_eq!(scrape(&revoked["key"]).await, 200);
    other.ok(&format!("DELETE /v1/keys/{}", revoked["id"].as_str().unwrap()), Value::Null).await;
    assert_eq!(scrape(&revoked["key"]).await, 401);

    *node.link.complaint.lock() = Some("ExpiredToken");
    for is_silent in [false, true] {
        node.link.cut.send_replace(is_silent);
        assert_eq!(scrape(&kept["key"]).await, 200);
        assert!(node.metric("cellsync_store_failures_total").await > 0.0);
        assert_eq!([scrape(&revoked["key"]).await, scrape(&json!("wrong")).await], [503; 2]);
    }
}
