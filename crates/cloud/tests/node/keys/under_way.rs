//! Requests that are under way when their key or token is revoked.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::{Pick, Resource, routes, seal};
use futures::future::join_all;
use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::rig::*;

/// The same node, asked with an admin key that is named `leaked`.
async fn with_leaked_key(node: &Member) -> Member {
    let made = node.ok("POST /v1/keys", json!({"role": "admin", "name": "leaked"})).await;
    node.with_key(made["key"].as_str().unwrap())
}

fn first_records(version: u64, count: u32) -> Vec<u8> {
    let picks = vec![Pick { cell: 0, positions: std::iter::once(0..count).collect() }];
    seal(&Resource::Records { version, picks })
}

#[tokio::test(start_paused = true)]
async fn a_body_that_comes_after_the_revocation_does_nothing() {
    let cluster = Cluster::new(Tuning::default());
    let (asked, other) = (cluster.start_idle().await, cluster.start_idle().await);
    other.upsert("north", &["a"]).await;
    let leaked = with_leaked_key(&asked).await;
    let lost = asked.with_key(&Tablet::enroll(&other, "t", "north").await.token);
    let json = |body: Value| body.to_string().into_bytes();
    let requests = [
        (&leaked, "POST /v1/keys".into(), json(json!({"role": "admin"}))),
        (
            &leaked,
            "POST /v1/devices".into(),
            json(json!({"devices": [{"name": "u", "regions": ["north"]}]})),
        ),
        (&leaked, "PUT /v1/regions/north".into(), json(json!({"captures": "hold"}))),
        (&leaked, "POST /v1/regions/north/rollback".into(), json(json!({"version": 1}))),
        (&lost, format!("POST {}", routes::fetch("north", 0)), first_records(2, 2)),
    ];
    let may_send = watch::Sender::new(false);
    let late = requests.iter().map(|(node, line, body): &(_, String, _)| {
        let (mut may_send, body) = (may_send.subscribe(), body.clone());
        let body = stream::once(async move {
            may_send.wait_for(|may| *may).await.unwrap();
            Ok::<_, Infallible>(body)
        });
        node.send_bytes(line, Body::from_stream(body))
    });
    let (answers, ()) = tokio::join!(join_all(late), async {
        wait(5).await;
        other.ok("DELETE /v1/keys/leaked", Value::Null).await;
        other.ok("DELETE /v1/devices/t", Value::Null).await;
        other.upsert("north", &["later"]).await;
        other.region("north").await;
        may_send.send_replace(true);
    });
    assert_eq!(Vec::from_iter(answers.iter().map(|answer| answer.status())), [401; 5]);
    assert_eq!(other.region("north").await, (2, 2));
    assert_eq!(other.get("/v1/keys").await["keys"].as_array().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn upkeep_lets_no_write_past_a_revocation_that_lies_in_two_lost_slots() {
    // Upkeep then reads the control log several times a second.
    let cluster =
        Cluster::new(Tuning { publish_interval: Duration::from_millis(20), ..Tuning::default() });
    let (behind, ahead) = (cluster.start().await, cluster.start_idle().await);
    cluster.set_reachable(&behind, false);
    cluster.set_reachable(&ahead, false);
    behind.upsert("north", &["a"]).await;
    let leaked = with_leaked_key(&behind).await;
    let last_read = cluster.stored("control/slots").await.pop_last().unwrap().0;
    // The write loses its slot to the revocation, and is checked again.
    *behind.link.mishap.lock() = Some(("north/slots", Mishap::Frozen(Instant::now() + seconds(5))));
    let write = leaked.ask("POST /v1/regions/north/changes", upserts(&["b"]));
    let (answer, ()) = tokio::join!(write, async {
        wait(2).await;
        behind.link.cut.send_replace(true);
        ahead.ok("DELETE /v1/keys/leaked", Value::Null).await;
        for name in ["u", "v"] {
            Tablet::enroll(&ahead, name, "north").await;
        }
        cluster.kill(&ahead);
        let slots = cluster.stored("control/slots").await.split_off(&last_read);
        for name in slots.keys().skip(1).take(2) {
            cluster.objects.delete(&name.as_str().into()).await.unwrap();
        }
        behind.link.cut.send_replace(false);
    });
    assert_eq!(answer.0, 500, "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waits_for_its_turn_is_refused_once_its_caller_is_revoked() {
    let cluster = Cluster::new(Tuning::default());
    let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
    slow.upsert("north", &["a"]).await;
    let (leaked, lost) = (with_leaked_key(&slow).await, Tablet::enroll(&slow, "t", "north").await);
    *slow.link.write_delay.lock() = seconds(10);
    let make_key = || json!({"role": "admin"});
    let ahead =
        async { tokio::join!(slow.upsert("north", &["b"]), slow.ok("POST /v1/keys", make_key())) };
    let queued = async {
        wait(1).await;
        let (change, key, upload) = tokio::join!(
            leaked.ask("POST /v1/regions/north/changes", upserts(&["c"])),
            leaked.ask("POST /v1/keys", make_key()),
            lost.send(&slow, Tablet::body(&[1], &[Tablet::frame((1, 1), None, &[add("d")])])),
        );
        [change.0, key.0, upload.status().as_u16()]
    };
    let revoke = async {
        wait(2).await;
        other.ok("DELETE /v1/keys/leaked", Value::Null).await;
        other.ok("DELETE /v1/devices/t", Value::Null).await;
    };
    let (_, statuses, ()) = tokio::join!(ahead, queued, revoke);
    assert_eq!(statuses, [503; 3]);
    assert_eq!(other.region("north").await.1, 2);
    assert_eq!(other.get("/v1/keys").await["keys"].as_array().unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_outlasts_its_key_gets_no_records() {
    let cluster = Cluster::new(Tuning::default());
    let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
    let leaked = with_leaked_key(&slow).await;
    slow.upsert("north", &["a"]).await;
    // The read has to publish first.
    *slow.link.write_delay.lock() = seconds(10);
    let (read, _) =
        tokio::join!(leaked.ask("GET /v1/regions/north/records/a", Value::Null), async {
            wait(2).await;
            other.ok("DELETE /v1/keys/leaked", Value::Null).await
        });
    assert_eq!(read.0, 401);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_loses_its_slot_is_not_tried_again_for_a_revoked_caller() {
    let cluster = Cluster::new(Tuning::default());
    let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
    slow.upsert("north", &["a"]).await;
    let leaked = with_leaked_key(&slow).await;
    *slow.link.write_delay.lock() = seconds(10);
    let (change, ()) =
        tokio::join!(leaked.ask("POST /v1/regions/north/changes", upserts(&["c"])), async {
            wait(2).await;
            other.ok("DELETE /v1/keys/leaked", Value::Null).await;
            other.upsert("north", &["b"]).await;
        });
    assert_eq!((change.0, other.region("north").await), (503, (2, 2)));
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_revoked_meanwhile_acknowledges_no_captures() {
    let cluster = Cluster::new(Tuning::default());
    let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
    let (leaked, tablet) =
        (with_leaked_key(&slow).await, Tablet::enroll(&slow, "t", "north").await);
    slow.hold("north").await;
    tablet.capture(&slow, 1).await;
    other.ok("DELETE /v1/devices/t", Value::Null).await;
    let cursor = json!({"cursor": slow.get("/v1/regions/north/captures").await["next"]});
    *slow.link.write_delay.lock() = seconds(10);
    let (ack, _) = tokio::join!(leaked.ask("POST /v1/regions/north/captures/ack", cursor), async {
        wait(2).await;
        other.ok("DELETE /v1/keys/leaked", Value::Null).await
    });
    assert_eq!((ack.0, other.ask("DELETE /v1/regions/north", Value::Null).await.0), (503, 409));
}

#[tokio::test(start_paused = true)]
async fn the_fleet_page_is_not_shown_to_a_key_that_is_revoked_meanwhile() {
    let cluster = Cluster::new(Tuning::default());
    let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
    let leaked = with_leaked_key(&slow).await;
    // The node has much to read for the page.
    for _ in 0..40 {
        other.upsert("north", &["a"]).await;
    }
    slow.get("/v1/keys").await;
    *slow.link.read_delay.lock() = seconds(1);
    let (page, _) = tokio::join!(leaked.send_bytes("GET /fleet", ()), async {
        wait(4).await;
        other.ok("DELETE /v1/keys/leaked", Value::Null).await
    });
    assert_eq!(page.status(), 401);
    assert!(page.headers().contains_key("www-authenticate"));
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_trickles_ends_with_its_token() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let frame = Tablet::frame((1, 1), None, &[add("a")]);
    let trickle = stream::iter(frame).then(|byte| async move {
        wait(5).await;
        Ok::<_, Infallible>(vec![byte])
    });
    let body = stream::iter([Ok(Tablet::body(&[1], &[]))]).chain(trickle);
    let upload = tokio::time::timeout(seconds(20), tablet.send(&node, Body::from_stream(body)));
    let (answer, _) = tokio::join!(upload, async {
        wait(10).await;
        node.ok("DELETE /v1/devices/t", Value::Null).await
    });
    assert_eq!(answer.expect("the node still reads it").status(), 401);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_on_its_way_to_the_store_does_not_land_after_the_revocation() {
    let replace = json!({"devices": [{"name": "t", "regions": ["south"], "replace": true}]});
    for (line, body) in [
        ("DELETE /v1/keys/leaked", Value::Null),
        ("DELETE /v1/devices/t", Value::Null),
        ("POST /v1/devices", replace),
    ] {
        let cluster = Cluster::new(Tuning::default());
        let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
        slow.upsert("north", &["a"]).await;
        slow.upsert("south", &["a"]).await;
        let (leaked, lost) =
            (with_leaked_key(&slow).await, Tablet::enroll(&slow, "t", "north").await);
        let before = other.region("north").await;
        let until = Instant::now() + seconds(10);
        *slow.link.mishap.lock() = Some(("north/slots", Mishap::Frozen(until)));
        let upload = Tablet::body(&[1], &[Tablet::frame((1, 1), None, &[add("d")])]);
        let write = async {
            match line.contains("keys") {
                true => leaked.ask("POST /v1/regions/north/changes", upserts(&["c"])).await.0,
                false => lost.send(&slow, upload).await.status().as_u16(),
            }
        };
        let (status, _) = tokio::join!(write, async {
            wait(2).await;
            other.ok(line, body).await;
            assert!(Instant::now() < until, "it waited for the slow node");
        });
        wait(20).await;
        assert_eq!((status, other.region("north").await), (503, before), "{line}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_cannot_shut_out_writes_under_way_holds_but_reports_no_success() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let leaked = with_leaked_key(&node).await;
    *node.link.refused.lock() = Some("north/slots");
    assert_eq!(node.ask("DELETE /v1/keys/leaked", Value::Null).await.0, 503);
    assert_eq!(leaked.ask("GET /v1/keys", Value::Null).await.0, 401);
    *node.link.refused.lock() = None;
    node.ok("DELETE /v1/keys/leaked", Value::Null).await;
}

#[tokio::test(start_paused = true)]
async fn an_acknowledgement_that_is_on_its_way_to_the_store_never_counts_after_the_revocation() {
    // It has either taken effect by the revocation, or never does.
    for (held_up, deletion) in [("north/slots", 409), ("north/ack", 200)] {
        for after_s in [3, 12, 40] {
            let cluster = Cluster::new(Tuning::default());
            let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
            let (leaked, tablet) =
                (with_leaked_key(&slow).await, Tablet::enroll(&slow, "t", "north").await);
            slow.hold("north").await;
            tablet.capture(&slow, 1).await;
            other.ok("DELETE /v1/devices/t", Value::Null).await;
            let cursor = json!({"cursor": slow.get("/v1/regions/north/captures").await["next"]});
            let frozen = Mishap::Frozen(Instant::now() + seconds(10));
            *slow.link.mishap.lock() = Some((held_up, frozen));
            let ack = leaked.ask("POST /v1/regions/north/captures/ack", cursor);
            let (_, (status, _)) = tokio::join!(ack, async {
                wait(2).await;
                other.ok("DELETE /v1/keys/leaked", Value::Null).await;
                *slow.link.mishap.lock() = None;
                *slow.link.write_delay.lock() = seconds(10);
                wait(after_s - 2).await;
                other.ask("DELETE /v1/regions/north", Value::Null).await
            });
            assert_eq!(status, deletion, "{held_up}, after {after_s} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_retrain_that_is_on_its_way_to_the_store_does_not_land_after_the_revocation() {
    for (held_up, epoch) in [("epochs/slots", 1), ("epochs/proposed", 0)] {
        let cluster = Cluster::new(Tuning::default());
        let (slow, other) = (cluster.start_idle().await, cluster.start_idle().await);
        let ids = Vec::from_iter((0..200).map(|n| n.to_string()));
        slow.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
        let leaked = with_leaked_key(&slow).await;
        *slow.link.mishap.lock() = Some((held_up, Mishap::Frozen(Instant::now() + seconds(20))));
        let (_, at_revocation) = tokio::join!(leaked.ask("POST /v1/retrain", json!({})), async {
            wait(10).await;
            other.ok("DELETE /v1/keys/leaked", Value::Null).await;
            other.get("/v1/status").await["epoch"].take()
        });
        other.ok("DELETE /v1/keys/leaked", Value::Null).await;
        assert_eq!(other.get("/v1/status").await["epoch"], at_revocation, "{held_up}");
        assert_eq!(at_revocation, epoch);
        assert_eq!(other.ok("POST /v1/retrain", json!({})).await["epoch"], epoch + 1);
    }
}
