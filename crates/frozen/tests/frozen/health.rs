//! What a recorded poll says of its tablet.

use cellsync_frozen::story::*;

use super::{BUILD, RELEASE};
use crate::*;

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
