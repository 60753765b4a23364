//! Promotions take their turn like the back office's other writes.

use std::time::Duration;

use super::*;

#[tokio::test(start_paused = true)]
async fn promotions_wait_while_the_limit_of_unpublished_records_is_reached() {
    let mut tuning = Tuning::default();
    tuning.publish.backlog_records = 20;
    let node = Cluster::new(tuning).start().await;
    node.hold("north").await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &[numbered(1, 1..=40)]).await;
    node.region("north").await;
    *node.link.slow_names.lock() = Some(("north/blobs", Duration::from_secs(10)));

    let mut confirmed = 0;
    let promote = async {
        for first in [1, 11, 21, 31] {
            let ids = Vec::from_iter((first..first + 10).map(|key| format!("t/{key}")));
            node.ok("POST /v1/regions/north/promote", json!({"ids": ids})).await;
            confirmed += 10;
        }
    };
    _ = tokio::time::timeout(Duration::from_secs(5), promote).await;
    assert_eq!(confirmed, 20);
}
