//! Each of a device's writes takes effect exactly once.

use axum::body::Body;
use cellsync_cloud::Tuning;
use futures::{StreamExt, stream};
use serde_json::json;

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn repeated_and_overlapping_frames_are_logged_once() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let first = Tablet::frame((1, 1), None, &[add("a"), add("b")]);
    let overlapping = Tablet::frame((1, 2), Some((1, 1)), &[add("b"), delete("a"), add("c")]);
    for _ in 0..3 {
        let frames = [first.clone(), first.clone(), overlapping.clone()];
        assert_eq!(tablet.upload(&node, &[1, 2], &frames).await.marks, [4, 0]);
    }
    assert_eq!(node.captured("north").await, ["t/a", "t/b", "t/c"]);
    assert_eq!(node.region("north").await, (1, 2));
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_overtakes_its_add_still_ends_it() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let added = Tablet::frame((1, 1), None, &[add("a")]);
    let deleted = Tablet::frame((2, 1), Some((1, 1)), &[delete("a")]);
    assert_eq!(tablet.upload(&node, &[1, 2], std::slice::from_ref(&deleted)).await.marks, [0, 1]);
    assert_eq!(tablet.upload(&node, &[1, 2], &[added, deleted]).await.marks, [1, 1]);
    assert_eq!(node.region("north").await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn held_adds_make_no_version_but_a_delete_does() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    assert_eq!(node.region("north").await, (0, 0));

    node.upsert("north", &["t/1"]).await;
    tablet.upload(&node, &[], &[Tablet::frame((1, 2), None, &[delete("1"), add("3")])]).await;
    assert_eq!(node.region("north").await, (2, 0));
    assert_eq!(node.captured("north").await, ["t/1", "t/3"]);
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_cut_or_damaged_at_any_byte_keeps_its_whole_frames() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let frames = |stream| [1, 2].map(|seq| Tablet::frame((stream, seq), None, &[delete("a")]));
    let (head, frame) = (Tablet::body(&[], &[]).len(), frames(0)[0].len());
    for at in 0..head + 2 * frame {
        let stream = at as u8;
        let mut body = Tablet::body(&[], &frames(stream));
        if at % 2 == 0 {
            body[at] ^= 1;
            tablet.send(&node, body).await;
        } else {
            let cut = stream::iter([Ok(body[..at].to_vec()), Err(std::io::Error::other("cut"))]);
            tablet.send(&node, Body::from_stream(cut)).await;
        }
        let whole = at.saturating_sub(head) / frame;
        assert_eq!(tablet.upload(&node, &[stream], &[]).await.marks, [whole as u64], "at {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn frames_are_logged_while_the_link_hangs_and_after_the_request_is_dropped() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let body = Tablet::body(&[], &[Tablet::frame((1, 1), None, &[add("a")])]);
    let hanging = stream::iter([Ok::<_, std::io::Error>(body)]).chain(stream::pending());
    let upload = tablet.send(&node, Body::from_stream(hanging));
    assert!(tokio::time::timeout(seconds(1), upload).await.is_err());
    wait(5).await;
    assert_eq!(node.captured("north").await, ["t/a"]);
    wait(30).await;
    assert_eq!(node.metric("cellsync_write_buffer_bytes").await, 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_is_never_confirmed_and_the_device_steps_over_it() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let bad = add_with("bad", "{");
    let frames = [Tablet::frame((1, 1), None, &[add("a"), bad, add("c")])];
    for _ in 0..2 {
        let reply = tablet.upload(&node, &[1], &frames).await;
        assert_eq!((reply.marks[0], reply.refused.unwrap().write.seq), (1, 2));
    }
    tablet.upload(&node, &[], &[Tablet::frame((1, 3), Some((1, 1)), &[add("c")])]).await;
    assert_eq!(node.captured("north").await, ["t/a", "t/c"]);
}

#[tokio::test(start_paused = true)]
async fn old_streams_keep_their_marks_while_the_state_stays_small() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let frame = |stream: u8| Tablet::frame((stream, 1), None, &[add(&stream.to_string())]);
    for stream in 1..=200 {
        tablet.upload(&node, &[], &[frame(stream)]).await;
    }
    let checkpoints = cluster.stored("regions/north/checkpoints").await;
    assert!(checkpoints.values().all(|checkpoint| checkpoint.len() < 700));

    wait(300).await;
    assert_eq!(cluster.stored("regions/north/marks").await.len(), 1);
    let other = cluster.start_idle().await;
    let more = Tablet::frame((3, 2), Some((3, 1)), &[add("more")]);
    let reply = tablet.upload(&other, &[2, 3, 201], &[frame(2), frame(3), more]).await;
    assert_eq!(
        (reply.marks, other.captured("north").await),
        (vec![1, 2, 0], vec!["t/more".into()])
    );
    assert_eq!(tablet.upload(&other, &[1, 201], &[]).await.marks, [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_device_writes_only_to_regions_that_are_or_were_its_first() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.hold("south").await;
    node.hold("west").await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south", "west"]})).await;
    let body = Tablet::body(&[], &[Tablet::frame((1, 1), None, &[add("a")])]);
    for (region, status) in [("north", 200), ("south", 200), ("west", 403), ("east", 403)] {
        let tablet = Tablet { region: region.into(), ..tablet.clone() };
        assert_eq!(tablet.send(&node, body.clone()).await.status(), status, "{region}");
    }
}
