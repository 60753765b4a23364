//! An earlier release's tablet against today's cloud. The recording stands in for the tablet.

use cellsync_frozen::story::*;
use cellsync_protocol::routes::NONCE_HEADER;
use cellsync_protocol::{Kind, sealed_len, unseal};

use super::{BUILD, RELEASE};
use crate::*;

/// The envelopes in a body.
fn messages(mut body: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || body.split_off(..sealed_len(body).ok()?))
}

#[test]
fn the_recording_has_every_kind_of_message() {
    let recording = RELEASE.recording();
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
    for exchange in RELEASE.recording() {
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
    let poll =
        RELEASE.recording().into_iter().find(|exchange| exchange.path.ends_with("/poll")).unwrap();
    cloud.send(poll.request().unwrap()).await.unwrap();
    let device = &cloud.call("GET /v1/status", json!({})).await.unwrap()["devices"][0];
    assert_eq!(device["pending"], PENDING.count() + DELETED_OFFLINE.len());
    assert_eq!(device["build"], BUILD);
}
