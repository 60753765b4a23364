//! Writes in format 2, which may arrive in any order and any number of times.

mod back_office;
mod busy_promotions;
mod damage;
mod damaged_logs;
mod device;
mod doubts;
mod limits;
mod moves;
mod polls;
mod promotions;
mod random;
mod restores;
mod upload_streams;

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{UploadHead, Write};
use futures::stream;
use serde_json::{Value, json};

use crate::rig::{Cluster, Member, Mishap, wait};
use device::*;

const NORTH: Option<&str> = Some("north");

/// Tunings by which frames go into their slot's body, and into an object of uploads.
fn inline_and_by_reference() -> [Tuning; 2] {
    [usize::MAX, 0].map(|shared_upload_bytes| Tuning { shared_upload_bytes, ..Tuning::default() })
}

/// Adds whose keys and times are their numbers.
fn numbered(stream: u16, seqs: std::ops::RangeInclusive<u64>) -> Vec<u8> {
    let first = (stream, *seqs.start());
    home(first, &Vec::from_iter(seqs.map(|seq| add(&seq.to_string(), seq))))
}

async fn captured_numbers(node: &Member) -> Vec<u64> {
    node.captured("north").await.iter().map(|id| id["t/".len()..].parse().unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn overlapping_frames_in_any_order_bring_each_add_to_the_feed_once() {
    for tuning in inline_and_by_reference() {
        let cluster = Cluster::new(tuning);
        let nodes = [cluster.start().await, cluster.start().await];
        nodes[0].ok("PUT /v1/regions/north", json!({})).await;
        let device = Device::enroll(&nodes[0], "north").await;
        let head = asking(&[(1, NORTH)]);
        let uploads = [
            (vec![numbered(1, 7..=8), numbered(1, 3..=4)], vec![(3, 4), (7, 8)]),
            (vec![numbered(1, 3..=4)], vec![(3, 4), (7, 8)]),
            (vec![numbered(1, 2..=9), numbered(1, 10..=11), numbered(1, 9..=12)], vec![(2, 12)]),
            (vec![numbered(1, 1..=12)], vec![(1, 12)]),
        ];
        for (at, (frames, expected)) in uploads.into_iter().enumerate() {
            assert_eq!(logged(&device.ask(&nodes[at % 2], &head, &frames).await), [expected]);
        }
        assert_eq!(captured_numbers(&nodes[0]).await, [7, 8, 3, 4, 2, 5, 6, 9, 10, 11, 12, 1]);
        assert_eq!(nodes[1].region("north").await.1, 12);
        assert_eq!(nodes[1].get("/v1/verify").await["faults"], json!([]));
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_takes_one_commit_and_a_repeat_or_a_question_takes_none() {
    for tuning in inline_and_by_reference() {
        let node = Cluster::new(tuning).start_idle().await;
        node.hold("north").await;
        let device = Device::enroll(&node, "north").await;
        let before = node.metric("cellsync_commits_total").await;
        let head = UploadHead { announced: vec![write_id((1, 9))], ..survey(&[(1, NORTH)]) };
        let frames = [everywhere((2, 1), &[delete("x", 1)]), numbered(1, 1..=3)];
        for frames in [&frames[..], &frames, &[]] {
            let reply = device.ask(&node, &head, frames).await;
            assert_eq!((reply.streams[0].announced, reply.standing.highest_time), (9, 3));
            assert_eq!(node.metric("cellsync_commits_total").await, before + 1.0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_announcement_is_logged_only_with_a_new_write_and_never_falls() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let announce =
        |seq| UploadHead { announced: vec![write_id((2, seq))], ..asking(&[(2, NORTH)]) };
    for (seq, frames, expected) in [
        (5, vec![], 0),
        (5, vec![numbered(1, 1..=1)], 5),
        (8, vec![numbered(1, 1..=1)], 5),
        (3, vec![numbered(1, 2..=2)], 5),
    ] {
        let reply = device.ask(&node, &announce(seq), &frames).await;
        assert_eq!((reply.streams[0].announced, logged(&reply)), (expected, vec![vec![]]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_arrives_before_its_add_ends_it_and_makes_no_region_exist() {
    for default_captures in [json!({}), json!({"captures": "share"})] {
        let node = Cluster::lone().await;
        node.ok("PUT /v1/collection", default_captures).await;
        let device = Device::enroll(&node, "north").await;
        device.upload(&node, &[everywhere((1, 1), &[delete("a", 20), delete("b", 21)])]).await;
        assert_eq!(node.ask("GET /v1/regions/north", Value::Null).await.0, 404);
        assert_eq!(node.get("/v1/status").await["regions"], json!([]));

        device.upload(&node, &[home((2, 1), &[add("a", 10), add("b", 30)])]).await;
        assert_eq!(node.captured("north").await, ["t/a", "t/b"]);
        assert_eq!(payload(&node, "north", "t/a").await, Value::Null);
        assert_eq!(payload(&node, "north", "t/b").await, 30);
        assert_eq!(node.get("/v1/status").await["warnings"], json!([]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_or_a_flipped_bit_keeps_just_the_frames_before_it() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let frames = |stream| Vec::from_iter((1..=3).map(|seq| home((stream, seq), &[add("a", 1)])));
    let (head, frame) = (body(&UploadHead::default(), &[]).len(), frames(0)[0].len());
    for at in (0..head + 3 * frame).step_by(7) {
        let stream = at as u16;
        let mut body = body(&UploadHead::default(), &frames(stream));
        if at % 2 == 0 {
            body[at] ^= 1;
            device.send(&node, body).await;
        } else {
            let cut = stream::iter([Ok(body[..at].to_vec()), Err(std::io::Error::other("cut"))]);
            device.send(&node, Body::from_stream(cut)).await;
        }
        let reply = device.ask(&node, &asking(&[(stream, NORTH)]), &[]).await;
        let whole = at.saturating_sub(head) / frame;
        assert_eq!(reply.streams[0].logged.last().unwrap_or(0), whole as u64, "at {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_is_never_logged_and_the_writes_after_it_can_be() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let (bad, head) = (Write { payload: Some("{".into()), ..add("bad", 2) }, asking(&[(1, NORTH)]));
    let reply = device.ask(&node, &head, &[home((1, 1), &[add("a", 1), bad, add("c", 3)])]).await;
    assert_eq!(logged(&reply), [[(1, 1)]]);
    assert_eq!((reply.refused.unwrap().write, reply.standing.highest_time), (write_id((1, 2)), 1));
    let reply = device.ask(&node, &head, &[home((1, 3), &[add("c", 3)])]).await;
    assert_eq!(logged(&reply), [[(1, 1), (3, 3)]]);
    assert_eq!(node.captured("north").await, ["t/a", "t/c"]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_writer_is_lost_in_the_commit_is_logged_once_in_each_region() {
    for (tuning, lost) in
        inline_and_by_reference().into_iter().flat_map(|it| [(it.clone(), 0), (it, 1)])
    {
        let cluster = Cluster::new(tuning);
        let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
        let device = Device::enroll(&nodes[2], "south").await;
        device.upload(&nodes[2], &[home((3, 1), &[add("old", 1)])]).await;
        let device = device.move_to(&nodes[2], "north").await;
        *nodes[lost].link.mishap.lock() = Some(("/slots/", Mishap::LostReply));
        *nodes[lost].link.read_delay.lock() = crate::rig::seconds(1);

        let head = asking(&[(1, NORTH), (2, None)]);
        let frames = [everywhere((2, 1), &[delete("old", 9)]), numbered(1, 1..=4)];
        let kill = async {
            wait(2).await;
            cluster.kill(&nodes[lost]);
        };
        tokio::join!(device.send(&nodes[2], body(&head, &frames)), kill);
        assert_eq!(logged(&device.ask(&nodes[2], &head, &frames).await), [[(1, 4)], [(1, 1)]]);
        assert_eq!(captured_numbers(&nodes[2]).await, [1, 2, 3, 4]);
        assert_eq!(nodes[2].region("south").await.1, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn archived_streams_keep_their_ranges_and_announcements_while_the_state_stays_small() {
    let cluster =
        Cluster::new(Tuning { recent_streams: 1, checkpoint_slots: 4, ..Tuning::default() });
    let node = cluster.start().await;
    node.hold("north").await;
    let device = Device::enroll(&node, "north").await;
    for stream in 1..=60 {
        let head = UploadHead { announced: vec![write_id((stream, 9))], ..UploadHead::default() };
        device.ask(&node, &head, &[numbered(stream, 2..=2), numbered(stream, 5..=5)]).await;
    }
    let checkpoints = cluster.stored("regions/north/checkpoints").await;
    assert!(checkpoints.values().all(|checkpoint| checkpoint.len() < 800));

    // The first stream comes back by a write, and the second by an announcement.
    let (other, questions) = (cluster.start_idle().await, [(1, NORTH), (2, NORTH), (3, NORTH)]);
    let head = UploadHead { announced: vec![write_id((2, 11))], ..asking(&questions) };
    device.ask(&other, &head, &[numbered(1, 2..=3)]).await;
    for stream in 61..70 {
        let reply = device.ask(&node, &asking(&questions), &[numbered(stream, 1..=1)]).await;
        assert_eq!(logged(&reply), [[(2, 3), (5, 5)], [(2, 2), (5, 5)], [(2, 2), (5, 5)]]);
        assert_eq!(Vec::from_iter(reply.streams.iter().map(|it| it.announced)), [9, 11, 9]);
    }
    assert_eq!(node.captured("north").await.len(), 2 * 60 + 1 + 9);
}
