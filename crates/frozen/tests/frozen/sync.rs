//! Tablets and clouds of different releases sync. The recording stands in for the older side.

use std::io;

use bytes::Bytes;
use cellsync::Body;
use cellsync_frozen::story::*;
use cellsync_frozen::{Exchange, Recorder};
use cellsync_protocol::routes::NONCE_HEADER;
use cellsync_protocol::{
    Frame, Kind, Poll, PollReply, UploadHead, UploadReply, open, seal, sealed_len, unseal,
};
use http::{Request, Response};

use super::{BUILD, RELEASE};
use crate::*;

fn recording() -> Vec<Exchange> {
    serde_json::from_slice(&std::fs::read(RELEASE.path("sync.json")).unwrap()).unwrap()
}

/// The envelopes in a body.
fn messages(mut body: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || body.split_off(..sealed_len(body).ok()?))
}

#[test]
fn the_recording_has_every_kind_of_message() {
    let recording = recording();
    let bodies =
        recording.iter().flat_map(|exchange| [&exchange.request_body, &exchange.reply_body]);
    let kinds: BTreeSet<u8> =
        bodies.flat_map(|body| messages(body)).map(|message| unseal(message).unwrap().0).collect();
    // The two others are in the tokens and the bundles.
    assert_eq!(kinds, (Kind::Token as u8 + 1..Kind::BundleHead as u8).collect());
}

/// Given the very replies that it got then, the old tablet would end as it did then.
#[tokio::test(start_paused = true)]
async fn an_old_tablet_syncs_with_todays_cloud() {
    let cloud = RELEASE.cloud("store").await;
    let start = tokio::time::Instant::now();
    for exchange in recording() {
        tokio::time::sleep_until(start + exchange.sent_after).await;
        let reply = cloud.send(exchange.request().unwrap()).await.unwrap();
        assert_eq!(reply.status(), exchange.status, "{}", exchange.path);
        assert_eq!(reply.body(), &exchange.reply_body, "{}", exchange.path);
        for name in ["content-type", NONCE_HEADER] {
            let value = reply.headers().get(name).map(|value| value.to_str().unwrap());
            assert_eq!(value, exchange.reply_headers.get(name).map(String::as_str));
        }
    }
    assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED.chain(PENDING)));
}

#[tokio::test(start_paused = true)]
async fn an_old_tablets_health_is_understood() {
    let cloud = RELEASE.cloud("store").await;
    // The store has an earlier report, from a clock that also began at zero.
    tokio::time::sleep(Duration::from_secs(60)).await;
    let poll = recording().into_iter().find(|exchange| exchange.path.ends_with("/poll")).unwrap();
    cloud.send(poll.request().unwrap()).await.unwrap();
    let device = &cloud.call("GET /v1/status", json!({})).await.unwrap()["devices"][0];
    assert_eq!(device["pending"], PENDING.count() + DELETED_OFFLINE.len());
    assert_eq!(device["build"], BUILD);
}

#[tokio::test(start_paused = true)]
async fn todays_tablet_syncs_with_an_old_cloud() {
    let dir = RELEASE.copy_of("tablet");
    let tablet = RELEASE.tablet(&dir, Arc::new(OldCloud(recording().into())));
    sync(&tablet).await;
    assert_holds(&tablet, &after_sync());
}

#[tokio::test(start_paused = true)]
async fn the_old_folder_syncs_with_the_old_store_when_both_are_upgraded() {
    let (dir, cloud) = (RELEASE.copy_of("tablet"), RELEASE.cloud("store").await);
    let tablet = RELEASE.tablet(&dir, Arc::new(Recorder::to(cloud.clone())));
    sync(&tablet).await;
    assert_holds(&tablet, &after_sync());
    assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED.chain(PENDING)));
}

/// Answers only the requests that were recorded, each with its recorded replies in turn.
#[derive(Debug)]
struct OldCloud(parking_lot::Mutex<Vec<Exchange>>);

#[async_trait::async_trait]
impl Transport for OldCloud {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        let (path, body) = (request.uri().path_and_query().unwrap().as_str(), request.body());
        let mut left = self.0.lock();
        let mut alike = (0..left.len()).filter(|&place| {
            let old = &left[place];
            (old.method == request.method().as_str() && old.path == path)
                && old.request_headers["authorization"] == request.headers()["authorization"]
                && meaning(path, &old.request_body) == meaning(path, body)
        });
        let mut exchange = match (alike.next(), alike.next()) {
            (None, _) => panic!("no such request was recorded: {path} {}", meaning(path, body)),
            (Some(last), None) => left[last].clone(),
            (Some(first), Some(_)) => left.remove(first),
        };

        let reply = &mut exchange.reply_body;
        if path.ends_with("/poll") {
            let nonce = open::<Poll>(body).unwrap().nonce;
            *reply = seal(&PollReply { nonce, ..open(reply).unwrap() }).into();
        } else if path.ends_with("/upload") {
            let nonce = open::<UploadHead>(messages(body).next().unwrap()).unwrap().nonce;
            *reply = seal(&UploadReply { nonce, ..open(reply).unwrap() }).into();
        } else if let Some(nonce) = request.headers().get(NONCE_HEADER) {
            exchange.reply_headers.insert(NONCE_HEADER.into(), nonce.to_str().unwrap().into());
        }
        exchange.reply()
    }
}

/// A request's body, less what differs from run to run.
fn meaning(path: &str, body: &[u8]) -> String {
    if path.ends_with("/poll") {
        // What it says is confirmed depends on how far the upload beside it has got.
        let Poll { holds, damaged, receipts_through, .. } = open(body).unwrap();
        format!("{holds:?} {damaged} {receipts_through}")
    } else if path.ends_with("/upload") {
        let mut messages = messages(body);
        let head: UploadHead = open(messages.next().unwrap()).unwrap();
        let frames: Vec<Frame> = messages.map(|frame| open(frame).unwrap()).collect();
        format!("{:?} {frames:?}", head.streams)
    } else {
        format!("{body:?}")
    }
}
