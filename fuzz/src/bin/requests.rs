//! All that a node parses: polls, uploads, resource names, import parts, cursors, filters and JSON.
#![no_main]

use bytes::Bytes;
use cellsync_cloud::ImportPart;
use cellsync_fuzz::cloud::{Cloud, KEY};
use cellsync_fuzz::{DIM, Edit, edited, resealed, runtime, vector};
use cellsync_protocol::*;
use serde_json::{Value, json};

async fn call(cloud: &Cloud, key: &str, method: &str, path: &str, body: Vec<u8>) -> Bytes {
    let (status, body) = cloud.call(key, method, path, body).await;
    assert!(!status.is_server_error(), "bad input is the client's fault: {path}: {body:?}");
    body
}

async fn run(target: u8, edits: &[Edit]) {
    let node = Cloud::start(Default::default()).await.unwrap();
    let edits_of = |number: u8| if number == target % 13 { edits } else { &[] };
    let admin = async |method, path: &str, body| {
        call(&node, KEY, method, &format!("/v1/{path}"), body).await
    };
    let text = |number, value: Value| edited(value.to_string().as_bytes(), edits_of(number));

    admin("PUT", "collection", json!({"dim": DIM}).to_string().into()).await;
    let enrolment = json!({"devices": [{"name": "t", "regions": ["r"]}]});
    let tokens: Value =
        serde_json::from_slice(&admin("POST", "devices", enrolment.to_string().into()).await)
            .unwrap();
    let token = tokens["tokens"][0].as_str().unwrap();
    let upsert = json!([{"id": "a", "vector": vector(1), "payload": {"n": [1, "x"]}}]);
    admin("POST", "regions/r/changes", text(0, json!({"upsert": upsert, "delete": ["b"]}))).await;

    let mut part = ImportPart::new();
    part.push("c", "{}", &vector(2));
    let part = edited(&part.finish(), edits_of(1));
    let name = Digest::of(&part).to_string();
    admin("POST", "regions/r/parts", part).await;
    admin("POST", "regions/r/import", text(2, json!({"parts": [name]}))).await;

    let deletes_stream = StreamId([1; 12]);
    let first_id = v2::WriteId { stream: StreamId([2; 12]), seq: 1 };
    let write = |time, payload| v2::Write { key: "k".into(), time, payload };
    let head = v2::UploadHead {
        questions: vec![
            v2::Question { stream: first_id.stream, home: Some("r".into()) },
            v2::Question { stream: deletes_stream, home: None },
        ],
        announced: vec![v2::WriteId { seq: 5, ..first_id }],
        survey: true,
        asks_mode: Some(true),
        ..Default::default()
    };
    let adds = v2::Frame {
        first: first_id,
        scope: v2::Scope::Home,
        writes: vec![write(7, Some("2".into())), write(2048, None)],
        vectors: PackedVectors::pack_tightly(&vector(5), Dtype::F32),
    };
    let deletes = v2::Frame {
        first: v2::WriteId { stream: deletes_stream, seq: 4 },
        scope: v2::Scope::WriteRegions,
        writes: vec![write(9, None)],
        vectors: PackedVectors::default(),
    };
    let messages = [v2::seal(&head), v2::seal(&adds), v2::seal(&deletes)];
    let upload = [3, 4, 11]
        .into_iter()
        .zip(messages)
        .flat_map(|(number, it)| resealed(&it, edits_of(number)));
    let reply = call(&node, token, "POST", &routes::upload("r"), upload.collect()).await;
    let witnesses = v2::open(&reply).map(|reply: v2::UploadReply| reply.standing.witnesses);
    let poll = v2::Poll {
        holds: Some(Manifest::default().held()),
        health: v2::Health { download: Some(Default::default()), ..Default::default() },
        witnesses: witnesses.unwrap_or_default(),
        ..Default::default()
    };
    call(&node, token, "POST", &routes::poll("r"), resealed(&v2::seal(&poll), edits_of(12))).await;
    admin("GET", "status", Vec::new()).await;

    let filter = json!({"n": {"gte": 1}, "m": ["x", 2, null]});
    admin(
        "POST",
        "regions/r/search",
        text(5, json!({"vector": vector(4), "k": 3, "filter": filter})),
    )
    .await;
    let poll = v1::Poll { holds: Some(Manifest::default().held()), ..Default::default() };
    call(&node, token, "POST", &routes::poll("r"), resealed(&seal(&poll), edits_of(6))).await;
    let picks = vec![Pick { cell: 0, positions: vec![0..1, 1..2] }];
    let resource = resealed(&seal(&Resource::Records { version: 2, picks }), edits_of(7));
    call(&node, token, "POST", &routes::fetch("r", 0), resource).await;

    let first = v2::WriteId { stream: StreamId([2; 12]), seq: 1 };
    let head = v2::UploadHead {
        questions: vec![v2::Question { stream: first.stream, home: Some("r".into()) }],
        announced: vec![first],
        survey: true,
        asks_mode: Some(true),
        ..Default::default()
    };
    let write = |payload: Option<&str>| v2::Write {
        key: "k".into(),
        time: 9,
        payload: payload.map(Into::into),
    };
    let vectors = PackedVectors::pack_tightly(&vector(5), Dtype::F32);
    let add = v2::Frame { first, scope: v2::Scope::Home, writes: vec![write(Some("1"))], vectors };
    let delete = v2::Frame {
        first: v2::WriteId { stream: StreamId([3; 12]), seq: 1 },
        scope: v2::Scope::WriteRegions,
        writes: vec![write(None)],
        vectors: PackedVectors::default(),
    };
    let upload = [(9, v2::seal(&head)), (10, v2::seal(&add)), (11, v2::seal(&delete))];
    let upload = upload.map(|(number, message)| resealed(&message, edits_of(number))).concat();
    let reply = call(&node, token, "POST", &routes::upload("r"), upload).await;
    let witnesses = v2::open::<v2::UploadReply>(&reply).map(|reply| reply.standing.witnesses);
    let poll = v2::Poll { witnesses: witnesses.unwrap_or_default(), ..Default::default() };
    call(&node, token, "POST", &routes::poll("r"), resealed(&v2::seal(&poll), edits_of(12))).await;

    let page: Value =
        serde_json::from_slice(&admin("GET", "regions/r/captures", Vec::new()).await).unwrap();
    let cursor = edited(page["next"].as_str().unwrap_or_default().as_bytes(), edits_of(8));
    admin(
        "GET",
        &format!("regions/r/captures?after={}", String::from_utf8_lossy(&cursor)),
        Vec::new(),
    )
    .await;
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| runtime().block_on(run(input.0, &input.1)));
