//! The captures feed.

use base64::prelude::{BASE64_STANDARD, Engine};
use cellsync_cloud::Tuning;
use serde_json::{Value, json};

use crate::rig::*;

async fn page(node: &Member, after: &Value, limit: usize) -> (u16, Value) {
    let after = after.as_str().map(|cursor| format!("&after={cursor}")).unwrap_or_default();
    node.ask(&format!("GET /v1/regions/north/captures?limit={limit}{after}"), Value::Null).await
}

#[tokio::test(start_paused = true)]
async fn vectors_can_come_as_base64() {
    let node = Cluster::lone().await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    let page = node.get("/v1/regions/north/captures?encoding=base64").await;
    let bytes = BASE64_STANDARD.decode(page["captures"][0]["vector"].as_str().unwrap()).unwrap();
    assert_eq!(bytes, Vec::from_iter(vector("1").into_iter().flat_map(f32::to_le_bytes)));
    assert_eq!(node.ask("GET /v1/regions/north/captures?encoding=hex", Value::Null).await.0, 400);
}

#[tokio::test(start_paused = true)]
async fn pages_of_any_size_give_every_add_once_and_bit_for_bit() {
    let node = Cluster::new(Tuning { stripe_bytes: 100, ..Tuning::default() }).start().await;
    let (tablet, mut keys) = (Tablet::enroll(&node, "t", "north").await, Vec::new());
    for round in 0..6 {
        let frame = |n: u64| {
            let key = |letter| format!("{letter}{n}");
            keys.extend([key('a'), key('b'), key('c')]);
            let writes = [add(&key('a')), delete(&key('a')), add(&key('b')), add(&key('c'))];
            Tablet::frame((1, 4 * n + 1), None, &writes)
        };
        tablet.upload(&node, &[], &Vec::from_iter((3 * round..3 * round + 3).map(frame))).await;
        // Long stretches of the log have no capture.
        for _ in 0..round * 20 {
            node.ok("POST /v1/regions/north/changes", json!({})).await;
        }
    }
    for skip in (1..keys.len() + 2).chain([usize::MAX]) {
        let skipped = node.get(&format!("/v1/regions/north/captures?skip={skip}&limit=2")).await;
        let rest = page(&node, &skipped["next"], 1000).await.1;
        let expected = Vec::from_iter(keys.iter().skip(skip).map(|key| format!("t/{key}")));
        assert_eq!([ids(&skipped["captures"]), ids(&rest["captures"])].concat(), expected);
    }
    for limit in [1, 2, 7, 10, 1000] {
        let (mut after, mut all) = (Value::Null, Vec::new());
        loop {
            let page = page(&node, &after, limit).await.1;
            let captures = page["captures"].as_array().unwrap();
            assert_eq!(captures.len(), limit.min(keys.len() - all.len()));
            if captures.is_empty() {
                assert_eq!(page["next"], after);
                break;
            }
            all.extend(captures.iter().cloned());
            after = page["next"].clone();
        }
        for (capture, key) in all.iter().zip(&keys) {
            assert_eq!(
                (&capture["id"], &capture["payload"]["key"]),
                (&json!(format!("t/{key}")), &json!(key))
            );
            assert_eq!(
                serde_json::from_value::<Vec<f32>>(capture["vector"].clone()).unwrap(),
                vector(key)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_never_skips_captures_silently() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let start = page(&node, &Value::Null, 1).await.1["next"].take();
    let backup = cluster.backup();
    tablet.capture(&node, 1).await;
    let end = page(&node, &start, 1).await.1["next"].take();

    let restored = backup.start_idle().await;
    tablet.capture(&restored, 2).await;
    tablet.capture(&restored, 3).await;
    assert_eq!(page(&restored, &end, 1).await.0, 410);

    let remembering = cluster.start_idle().await;
    assert_eq!(remembering.captured("north").await, ["t/1"]);
    node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": end})).await;
    wait(300).await;
    tablet.capture(&node, 2).await;
    assert_eq!(page(&node, &start, 1).await.0, 410);
    assert_eq!(ids(&page(&node, &end, 5).await.1["captures"]), ["t/2"]);
    for node in [node, remembering] {
        assert_eq!(node.captured("north").await, ["t/2"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_historys_cursor_is_refused_after_its_slot_is_collected_too() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let backup = cluster.backup();
    tablet.capture(&node, 1).await;
    let lost = page(&node, &Value::Null, 1).await.1["next"].take();

    let restored = backup.start().await;
    restored.upsert("north", &["a"]).await;
    restored.upsert("north", &["b"]).await;
    tablet.upload(&restored, &[], &[Tablet::frame((2, 1), None, &[add("unread")])]).await;
    wait(1800).await;
    assert_eq!(page(&restored, &lost, 1).await.0, 410);
    assert_eq!(restored.captured("north").await, ["t/unread"]);
}

#[tokio::test(start_paused = true)]
async fn a_bad_limit_or_cursor_is_refused() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    for (after, limit) in [(Value::Null, 0), (Value::Null, 10_001), (json!("nonsense"), 1)] {
        assert_eq!(page(&node, &after, limit).await.0, 400);
    }
}

#[tokio::test(start_paused = true)]
async fn a_promotion_skips_what_its_tablet_has_deleted_since_the_feed_was_read() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 1), None, &[add("kept"), add("gone")])]).await;
    let read = node.get("/v1/regions/north/captures").await["captures"].take();
    assert!(read[0]["time"].as_str().unwrap().parse::<chrono::DateTime<chrono::Utc>>().is_ok());
    tablet.upload(&node, &[], &[Tablet::frame((1, 3), None, &[delete("gone")])]).await;

    let answer = node.ok("POST /v1/regions/north/promote", json!({"ids": ids(&read)})).await;
    assert_eq!(answer, json!({"version": 2, "promoted": ["t/kept"], "skipped": ["t/gone"]}));
    assert_eq!(node.region("north").await, (2, 1));
    node.ok("POST /v1/regions/south/changes", json!({"upsert": read})).await;
}

#[tokio::test(start_paused = true)]
async fn readers_that_stall_hold_a_bounded_amount_and_stop_no_other() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let payload = json!("x".repeat(4000)).to_string();
    let bulky = |key: u64| add_with(&key.to_string(), &payload);
    for first in (1..2000).step_by(50) {
        let writes = Vec::from_iter((first..first + 50).map(bulky));
        tablet.upload(&node, &[], &[Tablet::frame((1, first), None, &writes)]).await;
    }
    // A reply counts for as long as its bytes live, as they do in a connection that has stalled.
    let mut stalled = Vec::new();
    for _ in 0..66 {
        stalled.push(node.send_bytes("GET /v1/regions/north/captures?limit=10000", ()).await);
    }
    assert!(stalled.iter().all(|reply| reply.status() == 200));
    assert!(stalled.iter().map(|reply| reply.body().len()).sum::<usize>() < 300 << 20);
    assert!((1..100).contains(&node.captured("north").await.len()));
    drop(stalled);
    assert_eq!(node.captured("north").await.len(), 2000);
}
