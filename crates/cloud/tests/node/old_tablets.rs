//! Tablets of releases before 0.4.0 are refused. `crates/frozen` replays their real requests.

use axum::http::Response;
use bytes::Bytes;
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{self, Health, Poll, UploadHead};
use cellsync_protocol::{Resource, WipeOrder, open, routes, seal, v1};
use serde_json::Value;

use crate::rig::*;

const NONCE: [u8; 8] = [3; 8];

fn poll_of(build: &str) -> Poll {
    let health = Health { build: build.into(), ..Health::default() };
    Poll { nonce: NONCE, health, ..Poll::default() }
}

/// One of 0.2.0, and one of 0.3.0.
fn old_polls() -> [Vec<u8>; 2] {
    [seal(&v1::Poll { nonce: NONCE, ..v1::Poll::default() }), v2::seal(&poll_of("0.3.0"))]
}

fn upload_of_0_3() -> Vec<u8> {
    [v2::seal(&UploadHead::default()), Tablet::frame((1, 1), None, &[add("1")])].concat()
}

async fn send_poll(tablet: &Tablet, node: &Member, poll: Vec<u8>) -> Response<Bytes> {
    node.with_key(&tablet.token).send_bytes(&format!("POST {}", routes::poll("north")), poll).await
}

#[tokio::test(start_paused = true)]
async fn every_node_refuses_an_old_tablet_and_takes_its_capture_once_it_is_upgraded() {
    for shared_upload_bytes in [usize::MAX, 0] {
        let cluster = Cluster::new(Tuning { shared_upload_bytes, ..Tuning::default() });
        let nodes = [cluster.start().await, cluster.start().await];
        nodes[0].hold("north").await;
        let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
        for node in &nodes {
            assert_eq!(tablet.send(node, upload_of_0_3()).await.status(), 409);
            for poll in old_polls() {
                assert_eq!(send_poll(&tablet, node, poll).await.status(), 409);
            }
        }
        assert_eq!(nodes[0].captured("north").await, [""; 0]);
        tablet.capture(&nodes[0], 1).await;
        assert_eq!(nodes[0].captured("north").await, ["t/1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_answered_if_it_names_a_later_build_or_none() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for build in ["", "0.4.0", "0.5.0-dev", "0.30.0", "1.0.0"] {
        assert!(tablet.poll(&node, &poll_of(build)).await.is_ok(), "{build}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_tablet_gets_the_order_to_wipe_at_a_node_that_has_not_heard_of_it() {
    for poll in old_polls() {
        let cluster = Cluster::new(Tuning::default());
        let (node, behind) = (cluster.start_idle().await, cluster.start_idle().await);
        let tablet = Tablet::enroll(&node, "t", "north").await;
        assert_eq!(send_poll(&tablet, &behind, poll.clone()).await.status(), 409);
        cluster.set_reachable(&behind, false);
        node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
        let answer = send_poll(&tablet, &behind, poll).await;
        assert_eq!(open::<WipeOrder>(answer.body()).unwrap().nonce, NONCE);
        assert_eq!(tablet.send(&behind, upload_of_0_3()).await.status(), 401);
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_go_only_to_a_tablet_that_takes_them_in_pages() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    tablet.capture(&node, 1).await;
    let (after, through) = (0, node.region("north").await.0);
    let (device, line) =
        (node.with_key(&tablet.token), format!("POST {}", routes::fetch("north", 0)));
    let receipts = seal(&Resource::ReceiptsV2 { after, through });
    for old in [seal(&Resource::Receipts { after, through }), receipts.clone()] {
        assert_eq!(device.send_bytes(&line, old).await.status(), 409);
    }
    let paged = device.request(&line).header(routes::PAGED_HEADER, "1");
    assert_eq!(device.send(paged.body(receipts.into()).unwrap()).await.status(), 200);
}
