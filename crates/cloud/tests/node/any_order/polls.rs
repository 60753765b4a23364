//! Polls in format 2.

use axum::body::Body;
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Download, Health, Poll, PollReply, codes, open, seal};
use cellsync_protocol::{Next, WipeOrder, routes};
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::device::*;
use crate::rig::{Cluster, Member, wait};

fn hold(device: &Device, node: &Member, poll: &Poll, settings: &str) -> JoinHandle<PollReply> {
    let sender = node.with_key(&device.token);
    let request = sender
        .request(&format!("POST {}", routes::poll(&device.region)))
        .header(routes::HOLD_HEADER, 45)
        .header(routes::SETTINGS_HEADER, settings);
    let request = request.body(Body::from(seal(poll))).unwrap();
    tokio::spawn(async move { open(sender.send(request).await.body()).unwrap() })
}

#[tokio::test(start_paused = true)]
async fn a_poll_tells_the_devices_regions_and_its_highest_time_in_the_polled_one() {
    let node = Cluster::lone().await;
    let north = Device::enroll(&node, "north").await;
    north.upload(&node, &[home((1, 1), &[add("a", 70)])]).await;
    let south = north.move_to(&node, "south").await;
    south.upload(&node, &[home((2, 1), &[add("b", 50)])]).await;

    let poll = Poll { nonce: [3; 8], ..south.poll_after_step(&node).await };
    let PollReply { nonce, standing, head, next, .. } = south.poll(&node, &poll).await;
    assert_eq!((nonce, head, next, standing.highest_time), ([3; 8], 1, Next::InStep, 50));
    assert_eq!(
        (standing.regions, standing.former_regions),
        (vec!["south".into()], vec!["north".into()])
    );
    assert_eq!(north.at("west").poll(&node, &Poll::default()).await.next, Next::Unassigned);
}

#[tokio::test(start_paused = true)]
async fn a_held_poll_ends_at_a_delete_or_at_a_change_of_the_write_regions() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await];
    let device = Device::enroll(&nodes[0], "north").await;
    nodes[0].upsert("north", &["a"]).await;
    for (seq, node) in (1..).zip(&nodes) {
        let poll = device.poll_after_step(node).await;
        let settings = device.poll(node, &poll).await.settings_tag();
        let held = hold(&device, node, &poll, &settings);
        wait(3).await;
        assert!(!held.is_finished());
        device.upload(node, &[everywhere((1, seq), &[delete("a", seq)])]).await;
        wait(2).await;
        assert!(held.is_finished() && matches!(held.await.unwrap().next, Next::Step(_)));
    }

    let poll = device.poll_after_step(&nodes[0]).await;
    let settings = device.poll(&nodes[0], &poll).await.settings_tag();
    device.move_to(&nodes[0], "south").await.move_to(&nodes[0], "north").await;
    let held = hold(&device, &nodes[0], &poll, &settings);
    wait(1).await;
    assert!(held.is_finished());
    assert_eq!(held.await.unwrap().standing.former_regions, ["south"]);
}

#[tokio::test(start_paused = true)]
async fn a_revoked_device_is_refused_by_a_code_and_a_wiped_one_gets_its_order() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let poll = Poll { nonce: [5; 8], ..Poll::default() };
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    assert_eq!(refusal(&device.send_poll(&node, &poll).await), (401, codes::BAD_TOKEN.into()));
    assert_eq!(node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await, json!({"wipe": true}));
    let order = cellsync_protocol::open(device.send_poll(&node, &poll).await.body());
    assert_eq!(order, Ok(WipeOrder { nonce: [5; 8] }));
}

#[tokio::test(start_paused = true)]
async fn the_status_shows_how_far_a_first_download_has_got_on_every_node() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await];
    let device = Device::enroll(&nodes[0], "north").await;
    nodes[0].upsert("north", &["a", "b", "c", "d"]).await;
    let mut backlogs = Vec::new();
    for (records, saving_s) in [(0, 0), (2, 60), (u64::MAX, 0)] {
        let download = Some(Download { records, of_records: 4 });
        let health = Health { download, free_bytes: 1 << 40, ..Health::default() };
        device.poll(&nodes[0], &Poll { health, ..Poll::default() }).await;
        wait(saving_s).await;
        for node in &nodes {
            let status = node.get("/v1/devices/t").await;
            assert_eq!(
                status["downloads"],
                json!({"north": {"records": records, "of_records": 4}})
            );
            assert!(status["reason"].as_str().unwrap().contains(&format!("{records} of the 4 ")));
            backlogs.push(status["backlog_bytes"].as_u64().unwrap());
        }
    }
    assert!(backlogs[0] > 0);
    assert_eq!(backlogs[2..], [backlogs[0] / 2, backlogs[0] / 2, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_poll_with_too_many_witnesses_is_refused() {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let witness = device.poll(&node, &Poll::default()).await.standing.witnesses.remove(0);
    for (count, status) in [(256, 200), (257, 400)] {
        let poll = Poll { witnesses: vec![witness.clone(); count], ..Poll::default() };
        assert_eq!(device.send_poll(&node, &poll).await.status(), status);
    }
}
