//! An earlier release's tablet against today's cloud. The recording stands in for the tablet.

use cellsync_frozen::story::*;
use cellsync_protocol::Kind;
use cellsync_protocol::routes::NONCE_HEADER;

use super::RELEASE;
use crate::*;

#[test]
fn the_recording_has_every_kind_of_message() {
    let kinds = recorded_kinds(&RELEASE.recording());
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
