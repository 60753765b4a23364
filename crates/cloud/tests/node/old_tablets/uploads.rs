//! The means by which each write of a tablet of 0.2.0 takes effect exactly once.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::v1::{Features, Inquiry, OvertakenHead, Poll, UploadHead, UploadReply};
use cellsync_protocol::{Deferred, StreamId, open, routes, seal};
use serde_json::json;

use crate::rig::*;
use crate::shared_objects::sharing;

#[tokio::test(start_paused = true)]
async fn a_delete_never_overtakes_its_add() {
    let node = Cluster::lone().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let added = OldTablet::frame((1, 1), None, &[add("a")]);
    let deleted = OldTablet::frame((2, 1), Some((1, 1)), &[delete("a")]);
    assert_eq!(tablet.upload(&node, &[1, 2], std::slice::from_ref(&deleted)).await.marks, [0, 0]);
    assert_eq!(tablet.upload(&node, &[1, 2], &[added, deleted]).await.marks, [1, 1]);
    assert_eq!(node.region("north").await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn old_streams_keep_their_marks_while_the_state_stays_small() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let frame = |stream: u8| OldTablet::frame((stream, 1), None, &[add(&stream.to_string())]);
    for stream in 1..=200 {
        tablet.upload(&node, &[], &[frame(stream)]).await;
    }
    let checkpoints = cluster.stored("regions/north/checkpoints").await;
    assert!(checkpoints.values().all(|checkpoint| checkpoint.len() < 700));

    wait(300).await;
    assert_eq!(cluster.stored("regions/north/marks").await.len(), 1);
    let other = cluster.start_idle().await;
    let more = OldTablet::frame((3, 2), Some((3, 1)), &[add("more")]);
    let reply = tablet.upload(&other, &[2, 3, 201], &[frame(2), frame(3), more]).await;
    assert_eq!(
        (reply.marks, other.captured("north").await),
        (vec![1, 2, 0], vec!["t/more".into()])
    );
    for (confirmed, lost) in [((1, 1), false), ((1, 2), true), ((201, 1), true)] {
        let poll = Poll { confirmed: Some(OldTablet::position(confirmed)), ..Poll::default() };
        assert_eq!(tablet.poll(&other, &poll).await.unwrap().lost_writes, lost);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_stays_above_the_mark_until_the_device_steps_over_it() {
    let node = Cluster::lone().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let bad = add_with("bad", "{");
    let frames = [OldTablet::frame((1, 1), None, &[add("a"), bad, add("c")])];
    for _ in 0..2 {
        let reply = tablet.upload(&node, &[1], &frames).await;
        assert_eq!((reply.marks[0], reply.refused.unwrap().position.seq), (1, 2));
    }
    tablet.upload(&node, &[], &[OldTablet::frame((1, 3), Some((1, 1)), &[add("c")])]).await;
    assert_eq!(node.captured("north").await, ["t/a", "t/c"]);
}

fn head(stream: u8, generation: u64) -> UploadHead {
    UploadHead {
        nonce: [7; 8],
        streams: vec![StreamId([stream; 12])],
        generation: Some(generation),
    }
}

/// The mark and the generation that an upload is answered with.
async fn standing(tablet: &OldTablet, node: &Member, body: &[&[u8]]) -> (u64, Option<u64>) {
    let reply: UploadReply = open(tablet.send(node, body.concat()).await.body()).unwrap();
    (reply.marks[0], reply.generation)
}

#[tokio::test(start_paused = true)]
async fn no_frames_of_a_lower_generation_are_logged_by_any_node_or_route() {
    for shared_upload_bytes in [0, usize::MAX] {
        let cluster = Cluster::new(Tuning { shared_upload_bytes, ..Tuning::tiny() });
        let nodes = [cluster.start().await, cluster.start().await];
        let tablet = OldTablet::enroll(&nodes[0], "t", "north").await;
        for (seq, node) in (1..).zip(&nodes) {
            let frame = OldTablet::frame((1, seq), None, &[add(&seq.to_string())]);
            let [old, new] = [seq - 1, seq].map(|generation| seal(&head(1, generation)));
            for body in [&[&new[..]][..], &[&old], &[&old, &frame]] {
                assert_eq!(standing(&tablet, node, body).await, (seq - 1, Some(seq)));
            }
            assert_eq!(standing(&tablet, node, &[&new, &frame]).await, (seq, Some(seq)));
        }
        // An earlier release names none. Its upload counts only after it has asked for the marks.
        let late = OldTablet::body(&[1], &[OldTablet::frame((1, 3), None, &[add("3")])]);
        assert_eq!(tablet.send(&nodes[0], late).await.status(), 409);
        assert_eq!(tablet.upload(&nodes[0], &[1], &[]).await.marks, [2]);
        tablet.capture(&nodes[0], 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_add_joins_the_feed_once_and_changes_no_record() {
    let node = Cluster::lone().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    let (head, frame) =
        (seal(&OvertakenHead(head(2, 0))), OldTablet::frame((2, 1), None, &[add("a")]));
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
    let tablet = OldTablet::enroll(&node, "t", "north").await;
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
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    node.upsert("south", &["a"]).await;
    node.ok("PUT /v1/devices/t", json!({"regions": ["south"]})).await;
    node.ok("DELETE /v1/regions/north", json!(null)).await;
    tablet.upload(&node, &[1], &[OldTablet::frame((1, 2), None, &[delete("1")])]).await;
    assert_eq!(node.ask("GET /v1/regions/north", json!(null)).await.0, 404, "it exists again");
}

#[tokio::test(start_paused = true)]
async fn the_gaps_of_a_stream_cover_every_write_that_was_passed_however_many_there_are() {
    let node = Cluster::lone().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    for seq in 1..=100 {
        tablet.capture(&node, 2 * seq).await;
    }
    let reply: UploadReply = open(tablet.send(&node, seal(&head(1, 1))).await.body()).unwrap();
    let gaps = reply.briefing.unwrap().gaps.unwrap();
    assert_eq!(gaps.len(), 64);
    assert!((1..200).step_by(2).all(|seq| gaps.iter().any(|gap| gap.seqs.contains(&seq))));
}

#[tokio::test(start_paused = true)]
async fn an_inquiry_asks_for_a_passed_capture_though_the_start_of_the_log_is_erased() {
    for mode in ["hold", "share"] {
        let cluster = Cluster::new(Tuning::tiny());
        let node = cluster.start().await;
        node.upsert("north", &["a"]).await;
        node.ok("PUT /v1/regions/north", json!({"captures": mode})).await;
        let tablet = OldTablet::enroll(&node, "t", "north").await;
        for seq in [1, 3] {
            tablet.capture(&node, seq).await;
        }
        node.ok("POST /v1/regions/north/changes", json!({"delete": ["t/1"]})).await;
        let end = node.get("/v1/regions/north/captures?limit=5").await["next"].take();
        node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": end})).await;
        wait(300).await;

        let seqs = [1, 2, 4];
        let head = UploadHead {
            streams: vec![StreamId([1; 12]); seqs.len()],
            generation: Some(0),
            nonce: [0; 8],
        };
        let adds = seqs.map(|seq| (seq, seq.to_string(), 0)).into();
        let inquiry = seal(&Inquiry { head, adds, questions: Vec::new() });
        let reply: UploadReply = open(tablet.send(&node, inquiry).await.body()).unwrap();
        assert_eq!(reply.marks, [Inquiry::TOUCHED, Inquiry::UNKNOWN, Inquiry::UNKNOWN], "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn frames_that_overlap_what_is_logged_add_each_capture_once() {
    let node = Cluster::new(sharing(Tuning::default())).start().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    node.upsert("north", &["a"]).await;
    let frame = |seq: u64, writes: &[_]| {
        OldTablet::frame((1, seq), (seq > 1).then(|| (1, seq - 1)), writes)
    };
    let frames = [
        frame(1, &[add("1"), add("2")]),
        frame(3, &[delete("1"), add("4")]),
        frame(5, &[add("5"), delete("4")]),
    ];
    assert_eq!(tablet.upload(&node, &[1], &frames[1..]).await.marks, [0]);
    assert_eq!(tablet.upload(&node, &[1], &[frame(1, &[add("1")])]).await.marks, [1]);
    assert_eq!(tablet.upload(&node, &[1], &frames[..2]).await.marks, [4]);
    assert_eq!(tablet.upload(&node, &[1], &frames).await.marks, [6]);
    assert_eq!(node.captured("north").await, ["t/1", "t/2", "t/4", "t/5"]);
    assert_eq!(node.region("north").await.1, 3);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_overtakes_the_one_before_it_waits_for_that() {
    let cluster = Cluster::new(sharing(Tuning::default()));
    let (slow, quick) = (cluster.start().await, cluster.start().await);
    quick.hold("north").await;
    let tablet = OldTablet::enroll(&quick, "t", "north").await;
    slow.get("/v1/regions/north").await;
    *slow.link.mishap.lock() = Some(("uploads/", Mishap::Pause(seconds(2))));
    let follower = [OldTablet::frame((1, 2), Some((1, 1)), &[add("2")])];
    let ((), reply) =
        tokio::join!(tablet.capture(&slow, 1), tablet.upload(&quick, &[1], &follower));
    assert_eq!(reply.marks, [2]);
    assert_eq!(quick.captured("north").await, ["t/1", "t/2"]);
}

#[tokio::test(start_paused = true)]
async fn a_reply_names_the_clouds_features_whether_or_not_it_is_deferred() {
    let node = Cluster::lone().await;
    let tablet = OldTablet::enroll(&node, "t", "north").await;
    for (seq, delay_ms, zeros) in [(1, 100, 0), (2, 1700, 3)] {
        *node.link.write_delay.lock() = Duration::from_millis(delay_ms);
        let body = OldTablet::body(&[1], &[OldTablet::frame((1, seq), None, &[add("a")])]);
        let request = tablet.request(&node, &routes::upload("north"));
        let answer = node.send(request.body(body.into()).unwrap()).await;
        assert_eq!(answer.headers().contains_key(Deferred::HEADER), zeros > 0);
        assert_eq!(answer.body()[..zeros], vec![0; zeros]);
        let named = Features::ALL.to_string();
        let message = if zeros > 0 {
            let Deferred { status, headers, body } = open(&answer.body()[zeros..]).unwrap();
            assert!(
                status == 200 && headers.contains(&(routes::FEATURES_HEADER.into(), named.into()))
            );
            body
        } else {
            // Without them, a tablet of 0.2.0 would stop holding its polls.
            assert_eq!(answer.headers()[routes::FEATURES_HEADER], named);
            answer.body().to_vec()
        };
        assert_eq!(open::<UploadReply>(&message).unwrap().marks, [seq]);
    }
}
