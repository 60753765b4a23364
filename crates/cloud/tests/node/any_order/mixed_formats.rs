//! A device that is upgraded from 0.2.0, and a cloud that still has a node of that release.

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Poll, Question, UploadHead, codes};
use cellsync_protocol::{StreamId, v1};
use serde_json::{Value, json};

use super::device::*;
use super::inline_and_by_reference;
use crate::rig::{self, Cluster, Member, OldTablet, seconds, wait};
use crate::upgrade::start_old_node;

/// The stream that [`OldTablet`] calls 0, and [`Device`] too.
const OLD_STREAM: StreamId = StreamId([0; 12]);

/// Sends frames of format 1 in a `generation`, and returns the old stream's mark and the device's generation.
async fn send_old(
    device: &Device,
    node: &Member,
    generation: u64,
    frames: &[Vec<u8>],
) -> (u64, u64) {
    let head =
        v1::UploadHead { nonce: [0; 8], streams: vec![OLD_STREAM], generation: Some(generation) };
    let answer =
        device.old.send(node, [cellsync_protocol::seal(&head), frames.concat()].concat()).await;
    let reply: v1::UploadReply = cellsync_protocol::open(answer.body()).unwrap();
    (reply.marks[0], reply.generation.unwrap())
}

fn old_add(seq: u64, key: &str) -> Vec<u8> {
    OldTablet::frame((0, seq), None, &[rig::add(key)])
}

#[tokio::test(start_paused = true)]
async fn format_2_waits_for_the_last_old_node_and_then_goes_on_from_the_old_marks() {
    let cluster =
        Cluster::new(Tuning { recent_streams: 1, checkpoint_slots: 2, ..Tuning::default() });
    let old = start_old_node(&cluster, 3, seconds(1)).await;
    let node = cluster.start().await;
    let device = Device::enroll(&node, "north").await;
    device.old.upload(&node, &[], &[old_add(1, "a"), old_add(2, "b")]).await;
    for stream in 1..=5 {
        let frame = OldTablet::frame((stream, 1), None, &[rig::delete("x")]);
        device.old.upload(&node, &[], &[frame]).await;
    }
    let question = Question { stream: OLD_STREAM, home: Some("north".into()) };
    let head = UploadHead { questions: vec![question], ..survey(&[]) };
    let pending = (503, codes::UPGRADE_PENDING.to_owned());
    assert_eq!(refusal(&device.send(&node, body(&head, &[])).await), pending);
    assert_eq!(refusal(&device.send_poll(&node, &Poll::default()).await), pending);

    old.abort();
    wait(140).await;
    device.poll(&node, &Poll::default()).await;
    let other = cluster.start_idle().await;
    let frames = [home((0, 2), &[add("b", 2), add("c", 3), delete("a", 4)])];
    assert_eq!(logged(&device.ask(&other, &head, &frames).await), [[(1, 4)]]);
    assert_eq!(node.captured("north").await, ["t/a", "t/b", "t/c"]);
    assert_eq!(payload(&node, "north", "t/a").await, Value::Null);
    assert_eq!(node.get("/v1/verify").await["faults"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_survey_voids_the_old_requests_under_way_in_every_write_region() {
    for tuning in inline_and_by_reference() {
        let node = Cluster::new(tuning).start_idle().await;
        let device = Device::enroll(&node, "north").await;
        assert_eq!(send_old(&device, &node, 0, &[old_add(1, "a")]).await, (1, 0));
        device.move_to(&node, "south").await.ask(&node, &survey(&[]), &[]).await;
        // It would step over the second write, which the upgraded device has yet to send.
        assert_eq!(send_old(&device, &node, 0, &[old_add(3, "c")]).await, (1, 1));
        device.upload(&node, &[home((0, 2), &[add("b", 2)])]).await;
        assert_eq!(node.captured("north").await, ["t/a", "t/b"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_goes_back_to_the_old_release_uploads_and_is_fenced_again() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &[home((0, 2), &[add("b", 2)])]).await;
    assert_eq!(send_old(&device, &node, 0, &[]).await, (0, 1));
    device.ask(&node, &survey(&[]), &[]).await;
    assert_eq!(send_old(&device, &node, 1, &[old_add(1, "a")]).await, (0, 2));

    let frames = [old_add(1, "a"), old_add(2, "b"), old_add(3, "c")];
    assert_eq!(send_old(&device, &node, 2, &frames).await, (3, 2));
    assert_eq!(node.captured("north").await, ["t/b", "t/a", "t/c"]);
    device.ask(&node, &survey(&[]), &[]).await;
    assert_eq!(send_old(&device, &node, 2, &[old_add(4, "d")]).await, (3, 3));
}

#[tokio::test(start_paused = true)]
async fn an_old_tablets_write_beats_all_that_its_device_had_logged_in_any_region() {
    for tuning in inline_and_by_reference() {
        let node = Cluster::new(tuning).start_idle().await;
        let north = Device::enroll(&node, "north").await;
        north.upload(&node, &[home((1, 1), &[add("x", 100)])]).await;
        let south = north.move_to(&node, "south").await;
        assert_eq!(send_old(&south, &node, 0, &[old_add(1, "a"), old_add(2, "b")]).await.0, 2);

        let deletes = [everywhere((2, 1), &[delete("a", 99), delete("b", 101)])];
        south.upload(&node, &deletes).await;
        assert_eq!(payload(&node, "south", "t/a").await, json!({"key": "a"}));
        assert_eq!(payload(&node, "south", "t/b").await, Value::Null);
    }
}

#[tokio::test(start_paused = true)]
async fn adds_take_no_more_calls_of_the_store_in_format_2_than_in_format_1() {
    for tuning in inline_and_by_reference() {
        let mut calls = Vec::new();
        for is_new in [false, true] {
            let cluster = Cluster::new(tuning.clone());
            let nodes = [cluster.start().await, cluster.start().await];
            nodes[0].hold("north").await;
            let device = Device::enroll(&nodes[0], "north").await;
            let before = store_calls(&nodes).await;
            for (seq, node) in (1..=20).zip(nodes.iter().cycle()) {
                match is_new {
                    true => device.upload(node, &[home((0, seq), &[add("a", seq)])]).await,
                    false => _ = send_old(&device, node, 0, &[old_add(seq, "a")]).await,
                }
            }
            calls.push(store_calls(&nodes).await - before);
            nodes.iter().for_each(|node| cluster.kill(node));
        }
        assert!(calls[0] >= 20.0 && calls[1] <= calls[0], "{calls:?}");
    }
}

async fn store_calls(nodes: &[Member]) -> f64 {
    let mut calls = 0.0;
    for (node, kind) in nodes.iter().flat_map(|node| ["get", "put", "create"].map(|it| (node, it)))
    {
        calls +=
            node.metric(&format!("cellsync_store_call_seconds_count{{kind=\"{kind}\"}}")).await;
    }
    calls
}
