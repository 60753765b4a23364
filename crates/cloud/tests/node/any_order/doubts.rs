//! The cloud calls an add missing only if its log would have it.

use cellsync_protocol::v2::{self, Doubt, Doubts, DoubtsReply};

use super::*;

/// Those of the first stream's adds that are said to be missing. Each has its number as its key.
async fn missing(device: &Device, node: &Member, asked: &[u64]) -> Vec<u64> {
    let adds = asked.iter().map(|&seq| (write_id((1, seq)), seq.to_string())).collect();
    let doubts = v2::seal(&Doubts { nonce: [0; 8], adds, doubt: Doubt::IsMissing });
    let line = format!("POST {}", Doubts::path("north"));
    let answer = node.with_key(&device.token).send_bytes(&line, doubts).await;
    v2::open::<DoubtsReply>(answer.body()).unwrap().adds.iter().map(|add| add.seq).collect()
}

#[tokio::test(start_paused = true)]
async fn an_add_is_missing_only_if_the_log_is_whole_or_has_an_earlier_one() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    node.upsert("north", &["a"]).await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &[home((1, 2), &[add("2", 2)])]).await;
    assert_eq!(missing(&device, &node, &[1, 2, 3]).await, [1, 3]);

    wait(1500).await;
    device.upload(&node, &[home((1, 4), &[add("4", 4)])]).await;
    assert_eq!(missing(&device, &node, &[1, 2, 3, 4, 5]).await, [5], "the second is erased");

    node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    assert_eq!(missing(&device, &node, &[4, 5]).await, [0; 0]);
}
