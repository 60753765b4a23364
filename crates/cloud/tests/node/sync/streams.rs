//! Exports and bundles.

use axum::body::Body;
use axum::http::Response;
use cellsync_cloud::Tuning;
use cellsync_cloud::api::{CHECKED_END_HEADER, STREAM_END_BYTES, VERSION_HEADER, stream_end};
use futures::StreamExt;
use tower::ServiceExt;

use crate::rig::*;

async fn filled() -> Member {
    let node = Cluster::new(Tuning::tiny()).start_idle().await;
    let ids = Vec::from_iter((0..1000).map(|id| id.to_string()));
    node.upsert("north", &Vec::from_iter(ids.iter().map(String::as_str))).await;
    node
}

/// The start of a reply, whose body is yet to be read.
async fn begin(node: &Member, what: &str) -> Response<Body> {
    let request = node.request(&format!("GET /v1/regions/north/{what}"));
    let request = request.header(CHECKED_END_HEADER, "1").body(Body::empty()).unwrap();
    node.node.router().oneshot(request).await.unwrap()
}

/// What a proxy that hides errors would pass on, if that ends as a whole stream does.
async fn checked(reply: Response<Body>) -> Option<Vec<u8>> {
    assert!(reply.headers().contains_key(CHECKED_END_HEADER));
    let chunks: Vec<_> = reply.into_body().into_data_stream().collect().await;
    let mut body = Vec::from_iter(chunks.into_iter().flatten()).concat();
    let end = body.split_off(body.len().checked_sub(STREAM_END_BYTES)?);
    (end == stream_end(body.len() as u64)).then_some(body)
}

#[tokio::test(start_paused = true)]
async fn only_a_whole_stream_has_its_checked_end() {
    let node = filled().await;
    for what in ["export", "bundle"] {
        let plain = node.send_bytes(&format!("GET /v1/regions/north/{what}"), ()).await;
        assert_eq!(checked(begin(&node, what).await).await.unwrap(), plain.body()[..]);
        let reply = begin(&node, what).await;
        *node.link.complaint.lock() = Some("the store failed");
        assert_eq!(checked(reply).await, None);
        *node.link.complaint.lock() = None;
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_resumes_in_its_own_version() {
    let node = filled().await;
    let first = begin(&node, "bundle").await;
    let version = first.headers()[VERSION_HEADER].to_str().unwrap().to_owned();
    let whole = checked(first).await.unwrap();
    node.upsert("north", &["later"]).await;
    for offset in [0, 1, whole.len() / 2, whole.len()] {
        let rest = begin(&node, &format!("bundle?version={version}&offset={offset}")).await;
        assert_eq!(checked(rest).await.unwrap(), whole[offset..]);
    }
    assert_eq!(begin(&node, "bundle?offset=5").await.status(), 400);
    assert_eq!(begin(&node, "bundle?version=99").await.status(), 410);
}

#[tokio::test(start_paused = true)]
async fn readers_that_pause_are_few_and_keep_their_places_until_their_replies_are_dropped() {
    let (node, mut stalled) = (filled().await, Vec::new());
    for _ in 0..16 {
        stalled.push(begin(&node, "export").await);
    }
    assert_eq!(begin(&node, "bundle").await.status(), 429);
    wait(119).await;
    assert_eq!(begin(&node, "bundle").await.status(), 429);
    stalled.pop();
    wait(1).await;
    assert!(checked(begin(&node, "export").await).await.is_some());
    assert!(checked(stalled.remove(0)).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn two_keys_that_read_slowly_leave_an_export_for_each_of_the_next_eight() {
    let (node, mut slow, mut counts) = (filled().await, Vec::new(), Vec::new());
    for _ in 0..11 {
        let made = node.ok("POST /v1/keys", serde_json::json!({"role": "read_only"})).await;
        let (reader, before) = (node.with_key(made["key"].as_str().unwrap()), slow.len());
        while let reply = begin(&reader, "export").await
            && reply.status() == 200
        {
            slow.push(reply);
        }
        counts.push(slow.len() - before);
    }
    assert_eq!(counts, [16, 8, 1, 1, 1, 1, 1, 1, 1, 1, 0]);
}
