//! What one client can't do to the others, whatever it sends or leaves unread.

use axum::body::{Body, HttpBody};
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{self, Frame, Poll};
use cellsync_protocol::{Dtype, PackedVectors, Pick, Resource, routes, seal};
use futures::future::join_all;
use futures::stream;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

use crate::rig::*;
use crate::sync::step;

fn never() -> Body {
    Body::from_stream(stream::pending::<std::io::Result<Vec<u8>>>())
}

#[tokio::test(start_paused = true)]
async fn requests_whose_bodies_never_come_count_against_their_caller_alone() {
    let node =
        Cluster::new(Tuning { write_buffer_bytes: 1 << 20, ..Tuning::default() }).start().await;
    let (faulty, healthy) =
        (Tablet::enroll(&node, "a", "south").await, Tablet::enroll(&node, "b", "north").await);
    let reader = node.ok("POST /v1/keys", json!({"role": "read_only"})).await["key"].take();
    let (reader, device) = (node.with_key(reader.as_str().unwrap()), node.with_key(&faulty.token));
    let poll = format!("POST {}", routes::poll("north"));
    let searches = (0..8).map(|_| reader.send_bytes("POST /v1/regions/north/search", never()));
    let polls = (0..100).map(|_| device.send_bytes(&poll, never()));
    let began = Instant::now();
    let (searches, polls, ()) = tokio::join!(join_all(searches), join_all(polls), async {
        wait(1).await;
        let frame = Tablet::frame((1, 1), None, &vec![add("a"); 20]);
        healthy.upload(&node, &[1], &[frame]).await;
        node.ok("DELETE /v1/devices/a", Value::Null).await;
    });
    assert!(searches.iter().all(|answer| answer.status() == 408) && began.elapsed() < seconds(70));
    let count = |status| polls.iter().filter(|answer| answer.status() == status).count();
    assert_eq!((count(401), count(429)), (32, 68));
}

#[tokio::test(start_paused = true)]
async fn one_devices_unread_downloads_leave_room_for_the_others() {
    let node =
        Cluster::new(Tuning { download_buffer_bytes: 4 << 20, ..Tuning::default() }).start().await;
    let ids = Vec::from_iter((0..2000).map(|n| format!("{n:0100}")));
    node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    node.region("north").await;
    let (faulty, healthy) =
        (Tablet::enroll(&node, "a", "north").await, Tablet::enroll(&node, "b", "north").await);
    let fetch = async |tablet: &Tablet, records: u32| {
        let picks = vec![Pick { cell: 0, positions: std::iter::once(0..records).collect() }];
        let (line, body) =
            (routes::fetch("north", 0), seal(&Resource::Records { version: 1, picks }));
        node.with_key(&tablet.token).send_bytes(&format!("POST {line}"), body).await
    };
    let _unread = join_all((1980..2000).map(|records| fetch(&faulty, records))).await;
    assert_eq!(fetch(&healthy, 2000).await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_not_read_holds_up_no_shared_read_of_the_store() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let (tablet, mut poll) = (Tablet::enroll(&node, "t", "north").await, Poll::default());
    step(&tablet, &node, &mut poll).await;
    let begin = async |request: axum::http::request::Builder, body: Vec<u8>| {
        let reply =
            node.node.router().oneshot(request.body(Body::from(body)).unwrap()).await.unwrap();
        assert!(reply.body().size_hint().exact().is_none(), "it is answered already");
        reply
    };
    let device = node.with_key(&tablet.token);
    let held = device.request(&format!("POST {}", routes::poll("north")));
    let held = held.header(routes::HOLD_HEADER, 900);
    let mut unread = begin(held, v2::seal(&poll)).await.into_body().into_data_stream();

    // It is read until the hold is over and the poll is reading the control log, and no further.
    *node.link.read_delay.lock() = seconds(1) / 4;
    let read = async { while futures::StreamExt::next(&mut unread).await.is_some() {} };
    tokio::select! {
        () = read => panic!("the poll was answered"),
        () = async { node.upsert("north", &["b"]).await; sleep(seconds(1) / 8).await } => {}
    }
    wait(10).await;
    assert_eq!(node.region("north").await.1, 2);
}

#[tokio::test(start_paused = true)]
async fn an_upload_counts_at_the_size_that_it_unpacks_to() {
    const DIM: usize = 4096;
    let node = Cluster::lone().await;
    node.ok("PUT /v1/collection", json!({"dim": DIM})).await;
    node.hold("north").await;
    let devices = json!({"devices": [{"name": "t", "regions": ["north"]}]});
    let token = node.ok("POST /v1/devices", devices).await["tokens"][0].take();
    let tablet = Tablet { token: token.as_str().unwrap().into(), region: "north".into() };
    // Each unpacks to a megabyte.
    let vectors = PackedVectors::pack(&vec![1.0; 64 * DIM], Dtype::F32);
    let frame = |at: u64| {
        let frame = Tablet::unsealed_frame((1, 64 * at + 1), &vec![add("k"); 64]);
        v2::seal(&Frame { vectors: vectors.clone(), ..frame })
    };
    let frames = Vec::from_iter((0..100).map(frame));
    let reply = tablet.upload(&node, &[1], &frames).await;
    assert!((64..=64 * 64).contains(&reply.marks[0]) && reply.refused.is_none(), "{reply:?}");
    let rest = &frames[reply.marks[0] as usize / 64..];
    assert_eq!(tablet.upload(&node, &[1], rest).await.marks, [6400]);
}

#[tokio::test(start_paused = true)]
async fn a_payload_with_any_key_can_be_read_back_and_promoted() {
    let payload = r#"{"form":{"$serde_json::private::RawValue":"1"},"kind":"photo"}"#;
    let node = Cluster::lone().await;
    node.hold("north").await;
    let odd = add_with("odd", payload);
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 1), None, &[odd])]).await;
    let has_it = async |path: &str| {
        let body = node.send_bytes(&format!("GET /v1/regions/north/{path}"), ()).await.into_body();
        assert!(str::from_utf8(&body).unwrap().contains(payload), "{path}: {body:?}");
    };
    has_it("captures").await;
    node.ok("POST /v1/regions/north/promote", json!({"ids": ["t/odd"]})).await;
    has_it("records/t/odd").await;
    has_it("export").await;
}

#[tokio::test(start_paused = true)]
async fn a_poll_with_no_working_token_has_little_of_its_body_kept() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    for (token, status) in [("no token", 401), (&*tablet.token, 413)] {
        let body = stream::iter([std::io::Result::Ok(vec![0; 200_000])]);
        let body = Body::from_stream(futures::StreamExt::chain(body, stream::pending()));
        let (line, began) = (format!("POST {}", routes::poll("north")), Instant::now());
        assert_eq!(node.with_key(token).send_bytes(&line, body).await.status(), status);
        assert!(began.elapsed() < seconds(10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_counts_against_its_key_after_its_request_is_answered() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    node.upsert("north", &["b"]).await;
    *node.link.write_delay.lock() = seconds(10);
    let request = node.request("POST /v1/regions/north/rollback").header("idempotency-key", "1");
    let body = format!(r#"{{"version": 1}}{}"#, " ".repeat(1 << 20));
    let request = request.header("prefer", "respond-async").body(body.into()).unwrap();
    assert_eq!(node.send(request).await.status(), 202);
    assert!(node.metric("cellsync_write_buffer_bytes").await > 1e6);
    wait(200).await;
    assert_eq!(node.metric("cellsync_write_buffer_bytes").await, 0.0);
}

#[tokio::test(start_paused = true)]
async fn an_imports_parts_are_counted_while_they_are_parsed() {
    let node = Cluster::lone().await;
    let parts = [vec![json!(""); 1 << 16], vec![json!(1)]].concat();
    assert_eq!(node.ask("POST /v1/regions/north/import", json!({"parts": parts})).await.0, 413);
}

#[tokio::test(start_paused = true)]
async fn a_search_that_waits_counts_at_the_size_of_its_parsed_filter() {
    let node = Cluster::lone().await;
    node.upsert("north", &["a"]).await;
    let reader = node.ok("POST /v1/keys", json!({"role": "read_only"})).await["key"].take();
    let reader = node.with_key(reader.as_str().unwrap());
    node.upsert("north", &["b"]).await;
    *node.link.write_delay.lock() = seconds(1);
    // It takes 6 MB.
    let any = vec![json!({"n": Vec::from_iter(0..1024)}); 64];
    let body = json!({"vector": vector("a"), "filter": {"$or": any}});
    let line = "POST /v1/regions/north/search";
    let (flood, other) = tokio::join!(
        join_all((0..40).map(|_| reader.ask(line, body.clone()))),
        node.ask(line, body.clone())
    );
    let count = |status| flood.iter().filter(|answer| answer.0 == status).count();
    assert!(count(429) > 0 && count(200) + count(429) == 40 && other.0 == 200);
}

#[tokio::test(start_paused = true)]
async fn a_change_of_short_numbers_counts_at_the_size_of_its_vectors() {
    let node = Cluster::lone().await;
    *node.link.write_delay.lock() = seconds(1);
    let record = |n: u32| json!({"id": n.to_string(), "vector": vec![1; 1000]});
    let changes = json!({"upsert": Vec::from_iter((0..100).map(record))});
    let (_, held) = tokio::join!(node.ok("POST /v1/regions/north/changes", changes), async {
        sleep(seconds(1) / 2).await;
        node.metric("cellsync_write_buffer_bytes").await
    });
    assert!(held >= 400_000.0, "{held}");
}

#[tokio::test(start_paused = true)]
async fn a_token_that_invents_streams_is_slowed_down_and_loses_no_mark() {
    let node = Cluster::new(Tuning::default()).start_idle().await;
    let (faulty, healthy) =
        (Tablet::enroll(&node, "a", "north").await, Tablet::enroll(&node, "b", "north").await);
    node.hold("north").await;
    let frame = |number: u32| {
        let mut frame = Tablet::unsealed_frame((0, 1), &[add("k")]);
        frame.first.stream.0[..4].copy_from_slice(&number.to_le_bytes());
        v2::seal(&frame)
    };
    let invent = async |batch: u32| {
        sleep(seconds(1) / 4).await;
        let frames = Vec::from_iter((256 * batch..256 * (batch + 1)).map(frame));
        faulty.send(&node, Tablet::body(&[], &frames)).await.status()
    };
    for batch in 0..258 {
        assert_eq!(invent(batch).await, 200, "{batch}");
    }
    assert_eq!(invent(258).await, 429);
    healthy.capture(&node, 1).await;
    assert_eq!(faulty.upload(&node, &[0], &[]).await.marks, [1]);
    wait(256 * 5).await;
    assert_eq!(invent(258).await, 200);
}

#[tokio::test(start_paused = true)]
async fn only_a_new_token_lets_a_device_start_more_streams_than_the_limit() {
    let tuning = Tuning { recent_streams: 1, streams_per_token: 20, ..Tuning::default() };
    let node = Cluster::new(tuning).start_idle().await;
    let start = async |tablet: &Tablet, stream: u8| {
        let frame = Tablet::frame((stream, 1), None, &[add("k")]);
        tablet.send(&node, Tablet::body(&[], &[frame])).await.status()
    };
    let (mut tablet, mut next) = (Tablet::enroll(&node, "other", "north").await, 1);
    for most in [20, 40] {
        let device = json!({"name": "t", "regions": ["north"], "replace": true});
        let tokens = node.ok("POST /v1/devices", json!({"devices": [device]})).await;
        tablet.token = tokens["tokens"][0].as_str().unwrap().into();
        while start(&tablet, next).await == 200 {
            next += 1;
            assert!(next <= most + 3);
        }
        assert!(next > most && start(&tablet, next).await == 429);
        assert_eq!(tablet.upload(&node, &[1], &[]).await.marks, [1]);
    }
}
