//! A tablet of a release before 0.4.0 against today's cloud. The recording stands in for the tablet.

use cellsync_frozen::story::CONFIRMED;
use cellsync_protocol::{WipeOrder, open};

use super::RELEASE;
use crate::*;

fn recorded(kind: &str) -> Vec<Exchange> {
    let mut exchanges = RELEASE.recording();
    exchanges.retain(|exchange| exchange.path.ends_with(kind));
    assert!(!exchanges.is_empty());
    exchanges
}

#[tokio::test(start_paused = true)]
async fn every_poll_and_upload_is_told_to_upgrade_and_logs_nothing() {
    let cloud = RELEASE.cloud("store").await;
    let before = exported(&cloud, "north").await;
    for exchange in [recorded("/upload"), recorded("/poll")].concat() {
        let reply = cloud.send(exchange.request().unwrap()).await.unwrap();
        assert_eq!(reply.status(), 409, "{}", exchange.path);
        let error = &serde_json::from_slice::<Value>(reply.body()).unwrap()["error"];
        assert_eq!(error["code"], "tablet_too_old");
        assert!(error["message"].as_str().unwrap().contains("upgrade this tablet"), "{error}");
    }
    assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED));
    assert_eq!(exported(&cloud, "north").await, before);
}

#[tokio::test(start_paused = true)]
async fn every_poll_of_a_lost_tablet_gets_the_order_to_wipe() {
    let cloud = RELEASE.cloud("store").await;
    let token: cellsync_protocol::Token = RELEASE.token("tablet").parse().unwrap();
    cloud.call(&format!("DELETE /v1/devices/{}?wipe=true", token.device), json!({})).await.unwrap();
    for exchange in recorded("/poll") {
        let reply = cloud.send(exchange.request().unwrap()).await.unwrap();
        let WipeOrder { nonce } = open(reply.body()).unwrap();
        assert!(exchange.request_body.windows(nonce.len()).any(|bytes| bytes == nonce));
    }
}
