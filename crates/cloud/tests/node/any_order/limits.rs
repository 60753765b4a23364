//! What one device can make the cloud keep, and uploads that make no sense.

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{UploadHead, codes};
use serde_json::{Value, json};

use super::device::*;
use super::{NORTH, numbered};
use crate::rig::Cluster;

#[tokio::test(start_paused = true)]
async fn a_time_beyond_any_calendar_is_taken_only_a_step_above_the_devices_highest() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &[home((1, 1), &[add("a", 1)])]).await;
    let moved = device.move_to(&node, "south").await;
    let (calendar, step) = (1 << 62, 1 << 40);
    for (sender, seq, time, is_taken) in [
        (&device, 2, u64::MAX, false),
        (&device, 2, calendar + 1, false),
        (&device, 2, calendar, true),
        (&moved, 3, calendar + step + 1, false),
        (&moved, 3, calendar + step, true),
    ] {
        let reply = sender.ask(&node, &survey(&[]), &[home((1, seq), &[add("a", time)])]).await;
        assert_eq!(reply.refused.is_none(), is_taken, "{time}");
        assert_eq!(reply.standing.highest_time == time, is_taken, "{time}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_with_too_many_ranges_takes_only_writes_that_add_none() {
    const MOST: u64 = 1 << 14;
    let node = Cluster::new(Tuning::default()).start_idle().await;
    let device = Device::enroll(&node, "north").await;
    let lone = |seq| everywhere((1, seq), &[delete("a", seq)]);
    let head = asking(&[(1, None)]);
    let reply =
        device.ask(&node, &head, &Vec::from_iter((1..=MOST + 5).map(|it| lone(3 * it)))).await;
    assert_eq!(logged(&reply)[0].len() as u64, MOST);
    assert_eq!(reply.refused.unwrap().write.seq, 3 * (MOST + 1));

    // The first two join two ranges, which makes room for the third.
    let reply = device.ask(&node, &head, &[4, 5, 3 * (MOST + 1)].map(lone)).await;
    assert_eq!((logged(&reply)[0].len() as u64, reply.refused), (MOST, None));
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_fills_many_gaps_is_stored_once() {
    let cluster = Cluster::new(Tuning::default());
    let node = cluster.start_idle().await;
    node.hold("north").await;
    let device = Device::enroll(&node, "north").await;
    device.upload(&node, &Vec::from_iter((1..=32).map(|it| numbered(1, 2 * it..=2 * it)))).await;
    let long = |seq: u64| cellsync_protocol::v2::Write {
        payload: Some(json!("x".repeat(4000)).to_string()),
        ..add(&seq.to_string(), seq)
    };
    let frame = home((1, 1), &Vec::from_iter((1..=64).map(long)));
    device.upload(&node, std::slice::from_ref(&frame)).await;
    let stored: usize = cluster.stored("regions/north").await.values().map(|it| it.len()).sum();
    assert!(stored < 2 * frame.len(), "{stored} bytes");
    let mut numbers = super::captured_numbers(&node).await;
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter(1..=64));
}

#[tokio::test(start_paused = true)]
async fn a_token_that_announces_streams_without_end_is_stopped_until_it_is_replaced() {
    let node =
        Cluster::new(Tuning { streams_per_token: 600, ..Tuning::default() }).start_idle().await;
    let mut device = Device::enroll(&node, "north").await;
    let upload = |round: u16| {
        let announced = (0..256).map(|at| write_id((1000 * round + at, 1))).collect();
        let frame = numbered(1, round.into()..=round.into());
        body(&UploadHead { announced, ..UploadHead::default() }, &[frame])
    };
    for (round, status) in (1..).zip([200, 200, 200, 429]) {
        assert_eq!(device.send(&node, upload(round)).await.status(), status);
    }
    let replace = json!({"devices": [{"name": "t", "regions": [], "replace": true}]});
    let token = node.ok("POST /v1/devices", replace).await["tokens"][0].take();
    let refused = device.send(&node, upload(4)).await;
    assert_eq!(refusal(&refused), (401, codes::BAD_TOKEN.into()));
    device.token = token.as_str().unwrap().into();
    assert_eq!(device.send(&node, upload(4)).await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_makes_no_sense_is_refused_and_changes_nothing() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let (plain, sound) = (UploadHead::default, numbered(1, 1..=1));
    let announcing = |announced| UploadHead { announced, ..plain() };
    let bodies = [
        body(
            &asking(&Vec::from_iter((0..257).map(|it| (it, NORTH)))),
            std::slice::from_ref(&sound),
        ),
        body(&asking(&[(1, NORTH), (1, None)]), std::slice::from_ref(&sound)),
        body(&announcing(vec![write_id((1, 1)); 257]), std::slice::from_ref(&sound)),
        body(&announcing(vec![write_id((1, u64::MAX))]), std::slice::from_ref(&sound)),
        body(&plain(), &Vec::from_iter((0..257).map(|stream| numbered(stream, 1..=1)))),
        body(&plain(), &[home((1, 0), &[add("a", 1)])]),
        body(&plain(), &[home((1, u64::MAX), &[add("a", 1), add("b", 2)])]),
        body(&plain(), &[home((1, 1), &[])]),
        body(&plain(), &[numbered(1, 1..=65)]),
        body(&plain(), &[everywhere((1, 1), &[add("a", 1)])]),
    ];
    for (at, body) in bodies.into_iter().enumerate() {
        assert_eq!(device.send(&node, body).await.status(), 400, "body {at}");
    }
    assert_eq!(node.ask("GET /v1/regions/north", Value::Null).await.0, 404);
}
