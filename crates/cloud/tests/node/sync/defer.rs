//! Replies that begin before an upload is confirmed, and the nodes that replies name.

use std::time::Duration;

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Poll, seal};
use cellsync_protocol::{Deferred, open, routes};

use crate::rig::*;

async fn post(
    node: &Member,
    tablet: &Tablet,
    path: &str,
    body: Vec<u8>,
) -> axum::http::Response<bytes::Bytes> {
    let device = node.with_key(&tablet.token);
    device.send(device.request(&format!("POST {path}")).body(body.into()).unwrap()).await
}

#[tokio::test(start_paused = true)]
async fn only_a_slow_reply_is_deferred() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    for (seq, delay_ms, zeros) in [(1, 100, 0), (2, 1700, 3)] {
        *node.link.write_delay.lock() = Duration::from_millis(delay_ms);
        let body = Tablet::body(&[1], &[Tablet::frame((1, seq), None, &[add("a")])]);
        let answer = post(&node, &tablet, &routes::upload("north"), body).await;
        assert_eq!(answer.headers().contains_key(Deferred::HEADER), zeros > 0);
        assert_eq!(answer.body()[..zeros], vec![0; zeros]);
        let message = if zeros > 0 {
            let Deferred { status, body, .. } = open(&answer.body()[zeros..]).unwrap();
            assert_eq!(status, 200);
            body
        } else {
            answer.body().to_vec()
        };
        assert_eq!(Confirmation::open(&message).marks, [seq]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_the_store_falls_silent_and_confirms_nothing() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    node.link.cut.send_replace(true);
    let body = Tablet::body(&[1], &[Tablet::frame((1, 1), None, &[add("a")])]);
    let answer = post(&node, &tablet, &routes::upload("north"), body).await;
    let zeros = answer.body().iter().take_while(|&&byte| byte == 0).count();
    assert!(zeros <= 4, "{zeros}");
    assert_eq!(open::<Deferred>(&answer.body()[zeros..]).unwrap().status, 503);
}

#[tokio::test(start_paused = true)]
async fn only_a_crowded_region_has_its_devices_sent_to_several_nodes() {
    let cluster = Cluster::new(Tuning { crowded_region_devices: 12, ..Tuning::default() });
    let nodes = [cluster.start().await, cluster.start().await, cluster.start().await];
    for (region, count, expected) in [("calm", 12, 1), ("hot", 13, 3)] {
        let (mut tablets, mut named) = (Vec::new(), std::collections::BTreeSet::new());
        for n in 0..count {
            tablets.push(Tablet::enroll(&nodes[0], &format!("{region}{n}"), region).await);
        }
        wait(11).await;
        for tablet in &tablets {
            let poll = seal(&Poll::default());
            let answer = post(&nodes[0], tablet, &routes::poll(region), poll).await;
            named.insert(answer.headers()[routes::WRITER_HEADER].clone());
        }
        assert_eq!(named.len(), expected, "{region}");
    }
}
