//! Each of a device's writes takes effect exactly once.

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::v1::{Action, Inquiry, OvertakenHead, Poll, UploadHead, UploadReply, Write};
use cellsync_protocol::{StreamId, open, seal};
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
async fn a_delete_never_overtakes_its_add() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let added = Tablet::frame((1, 1), None, &[add("a")]);
    let deleted = Tablet::frame((2, 1), Some((1, 1)), &[delete("a")]);
    assert_eq!(tablet.upload(&node, &[1, 2], std::slice::from_ref(&deleted)).await.marks, [0, 0]);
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
async fn a_refused_write_stays_above_the_mark_until_the_device_steps_over_it() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let bad = Write { key: "bad".into(), action: Action::Add { payload: "{".into() } };
    let frames = [Tablet::frame((1, 1), None, &[add("a"), bad, add("c")])];
    for _ in 0..2 {
        let reply = tablet.upload(&node, &[1], &frames).await;
        assert_eq!((reply.marks[0], reply.refused.unwrap().position.seq), (1, 2));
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
    for (confirmed, lost) in [((1, 1), false), ((1, 2), true), ((201, 1), true)] {
        let poll = Poll { confirmed: Some(Tablet::position(confirmed)), ..Poll::default() };
        assert_eq!(tablet.poll(&other, &poll).await.unwrap().lost_writes, lost);
    }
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

fn head(stream: u8, generation: u64) -> UploadHead {
    UploadHead {
        nonce: [7; 8],
        streams: vec![StreamId([stream; 12])],
        generation: Some(generation),
    }
}

/// The mark and the generation that an upload is answered with.
async fn standing(tablet: &Tablet, node: &Member, body: &[&[u8]]) -> (u64, Option<u64>) {
    let reply: UploadReply = open(tablet.send(node, body.concat()).await.body()).unwrap();
    (reply.marks[0], reply.generation)
}

#[tokio::test(start_paused = true)]
async fn no_frames_of_a_lower_generation_are_logged_by_any_node_or_route() {
    for shared_upload_bytes in [0, usize::MAX] {
        let cluster = Cluster::new(Tuning { shared_upload_bytes, ..Tuning::tiny() });
        let nodes = [cluster.start().await, cluster.start().await];
        let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
        for (seq, node) in (1..).zip(&nodes) {
            let frame = Tablet::frame((1, seq), None, &[add(&seq.to_string())]);
            let [old, new] = [seq - 1, seq].map(|generation| seal(&head(1, generation)));
            for body in [&[&new[..]][..], &[&old], &[&old, &frame]] {
                assert_eq!(standing(&tablet, node, body).await, (seq - 1, Some(seq)));
            }
            assert_eq!(standing(&tablet, node, &[&new, &frame]).await, (seq, Some(seq)));
        }
        // An earlier release names none. Its upload counts only after it has asked for the marks.
        let late = Tablet::body(&[1], &[Tablet::frame((1, 3), None, &[add("3")])]);
        assert_eq!(tablet.send(&nodes[0], late).await.status(), 409);
        assert_eq!(tablet.upload(&nodes[0], &[1], &[]).await.marks, [2]);
        tablet.capture(&nodes[0], 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_add_joins_the_feed_once_and_changes_no_record() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    let (head, frame) =
        (seal(&OvertakenHead(head(2, 0))), Tablet::frame((2, 1), None, &[add("a")]));
    for _ in 0..2 {
        assert_eq!(standing(&tablet, &node, &[&head, &frame]).await, (1, Some(0)));
    }
    assert_eq!(node.captured("north").await, ["t/a"]);
    assert_eq!(node.region("north").await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn an_inquiry_tells_the_adds_that_arrived_from_those_that_a_mark_has_passed() {
    let node = Cluster::lone().await;
    node.hold("north").await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    // Enough for the index of ids to have a segment.
    for seq in [1, 3].into_iter().chain(6..70) {
        tablet.capture(&node, seq).await;
    }
    node.upsert("north", &["t/4", "t/70"]).await;
    let seqs = [1, 2, 3, 4, 5, 69, 70];
    let head = UploadHead { streams: vec![StreamId([1; 12]); seqs.len()], ..head(1, 0) };
    let inquiry = seal(&Inquiry {
        head,
        questions: Vec::new(),
        adds: seqs
            .map(|seq| (seq, seq.to_string(), Inquiry::hash(&vector("t/4"), r#"{"of":"t/4"}"#)))
            .into(),
    });
    let reply: UploadReply = open(tablet.send(&node, inquiry).await.body()).unwrap();
    let (known, unknown) = (Inquiry::KNOWN, Inquiry::UNKNOWN);
    assert_eq!(reply.marks, [known, unknown, known, known, unknown, known, Inquiry::TOUCHED]);
}

#[tokio::test(start_paused = true)]
async fn a_delete_makes_no_deleted_region_exist_again_in_format_3() {
    let cluster = Cluster::new(Tuning::default());
    let old = crate::upgrade::start_old_node(&cluster, 3, seconds(1)).await;
    let node = cluster.start_idle().await;
    old.abort();
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    node.upsert("south", &["a"]).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    node.ok("DELETE /v1/regions/north", json!(null)).await;
    tablet.upload(&node, &[1], &[Tablet::frame((1, 2), None, &[delete("1")])]).await;
    assert_eq!(node.ask("GET /v1/regions/north", json!(null)).await.0, 404, "it exists again");
}

#[tokio::test(start_paused = true)]
async fn the_gaps_of_a_stream_cover_every_write_that_was_passed_however_many_there_are() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for seq in 1..=100 {
        tablet.capture(&node, 2 * seq).await;
    }
    let reply: UploadReply = open(tablet.send(&node, seal(&head(1, 1))).await.body()).unwrap();
    let gaps = reply.briefing.unwrap().gaps.unwrap();
    assert_eq!(gaps.len(), 64);
    assert!((1..200).step_by(2).all(|seq| gaps.iter().any(|gap| gap.seqs.contains(&seq))));
}
