//! Many uploads in one request.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use cellsync_protocol::v2::upload_stream::{CONTENT_TYPE, Heartbeat, MAX_UNANSWERED, UploadLength};
use cellsync_protocol::{Deferred, open, routes, sealed_len, v2};
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use serde_json::Value;
use tokio::time::{Instant, timeout};
use tower::ServiceExt;

use super::NORTH;
use super::device::*;
use crate::rig::{Cluster, Member, wait};

struct OpenStream {
    body: UnboundedSender<Vec<u8>>,
    reply: BodyDataStream,
}

/// An upload of the one add `seq`, after its length.
fn upload(seq: u64) -> Vec<u8> {
    let upload = body(&asking(&[(1, NORTH)]), &[home((1, seq), &[add(&seq.to_string(), seq)])]);
    [v2::seal(&UploadLength::of(&upload)), upload].concat()
}

impl OpenStream {
    async fn to(node: &Member, device: &Device) -> OpenStream {
        let (body, chunks) = unbounded();
        let request =
            node.with_key(&device.token).request(&format!("POST {}", routes::upload("north")));
        let chunks = Body::from_stream(chunks.map(Ok::<_, Infallible>));
        let request = request.header("content-type", CONTENT_TYPE).body(chunks).unwrap();
        let reply = node.router.clone().oneshot(request).await.unwrap();
        assert_eq!(reply.status(), 200);
        OpenStream { body, reply: reply.into_body().into_data_stream() }
    }

    fn send(&self, bytes: impl Into<Vec<u8>>) {
        self.body.unbounded_send(bytes.into()).unwrap();
    }

    /// The next heartbeat, and any answer that comes with it.
    async fn next(&mut self) -> Option<(Heartbeat, Option<Deferred>)> {
        let chunk = self.reply.next().await?.unwrap();
        let (heartbeat, answer) = chunk.split_at(sealed_len(&chunk).unwrap());
        Some((v2::open(heartbeat).unwrap(), open(answer).ok()))
    }

    async fn next_answer(&mut self) -> Option<Deferred> {
        loop {
            if let (_, Some(answer)) = self.next().await? {
                return Some(answer);
            }
        }
    }

    async fn next_logged(&mut self) -> Vec<(u64, u64)> {
        logged(&v2::open(&self.next_answer().await.unwrap().body).unwrap()).remove(0)
    }
}

async fn open_stream() -> (Member, Device, OpenStream) {
    let node = Cluster::lone().await;
    let device = Device::enroll(&node, "north").await;
    let mut stream = OpenStream::to(&node, &device).await;
    stream.send(upload(1));
    assert_eq!(stream.next_logged().await, [(1, 1)]);
    (node, device, stream)
}

async fn all_logged(node: &Member, device: &Device) -> Vec<(u64, u64)> {
    logged(&device.ask(node, &asking(&[(1, NORTH)]), &[]).await).remove(0)
}

#[tokio::test(start_paused = true)]
async fn a_streams_uploads_are_answered_in_order_however_its_bytes_are_split() {
    for piece_bytes in [1, 7, 100, 100_000] {
        let (_node, _, mut stream) = open_stream().await;
        Vec::from_iter((2..9).flat_map(upload)).chunks(piece_bytes).for_each(|it| stream.send(it));
        stream.body.close_channel();
        for seq in 2..9 {
            assert_eq!(stream.next_logged().await, [(1, seq)]);
        }
        assert_eq!(stream.next().await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn heartbeats_count_the_bytes_read_and_a_slow_store_bounds_those() {
    let (node, _, mut stream) = open_stream().await;
    *node.link.write_delay.lock() = Duration::from_millis(1700);
    (2..20).for_each(|seq| stream.send(upload(seq)));
    let upload_bytes = (upload(1).len() - UploadLength::SEALED_BYTES) as u64;
    for _ in 0..3 {
        let (began, (heartbeat, answer)) = (Instant::now(), stream.next().await.unwrap());
        assert_eq!((began.elapsed(), answer), (Heartbeat::INTERVAL, None));
        assert!((3 * upload_bytes..5 * upload_bytes).contains(&heartbeat.received));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_falls_silent_when_its_node_has_lost_the_store() {
    let (node, _, mut stream) = open_stream().await;
    node.link.cut.send_replace(true);
    stream.send(upload(2));
    let began = Instant::now();
    while let Ok(message) = timeout(2 * Heartbeat::INTERVAL, stream.next()).await {
        assert!(message.unwrap().1.is_none() && began.elapsed() < Duration::from_secs(3));
    }
    assert_eq!(stream.next_answer().await.unwrap().status, 503);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_ends_a_stream_and_nothing_later_is_logged() {
    let (node, _, mut stream) = open_stream().await;
    node.ok("DELETE /v1/devices/t", Value::Null).await;
    (2..5).for_each(|seq| stream.send(upload(seq)));
    assert_eq!(stream.next_answer().await.unwrap().status, 401);
    assert_eq!(stream.next_answer().await, None);
    let feed = node.ok("GET /v1/regions/north/captures", Value::Null).await;
    assert_eq!(feed["captures"].as_array().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn no_upload_of_a_stream_is_logged_after_one_that_is_damaged() {
    // In its length, and in its head.
    for offset in [12, UploadLength::SEALED_BYTES + 12] {
        let (node, device, mut stream) = open_stream().await;
        let mut damaged = upload(2);
        damaged[offset] ^= 1;
        stream.send([damaged, upload(3)].concat());
        assert_eq!(stream.next_answer().await.unwrap().status, 400);
        assert_eq!(stream.next_answer().await, None);
        assert_eq!(all_logged(&node, &device).await, [(1, 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_sends_nothing_more_is_ended() {
    for bytes in [0, 5, 40] {
        let (_node, _, mut stream) = open_stream().await;
        stream.send(&upload(2)[..bytes]);
        let end = async { while stream.next().await.is_some() {} };
        timeout(Duration::from_secs(60), end).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_is_cut_has_its_whole_frames_logged() {
    let (node, device, mut stream) = open_stream().await;
    let frames = [2, 3].map(|seq| home((1, seq), &[add(&seq.to_string(), seq)]));
    let upload = body(&asking(&[(1, NORTH)]), &frames);
    stream.send([&v2::seal(&UploadLength::of(&upload)), &upload[..upload.len() - 1]].concat());
    stream.next().await;
    drop(stream);
    wait(1).await;
    assert_eq!(all_logged(&node, &device).await, [(1, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_answers_are_left_unread_takes_few_more_uploads_and_is_ended() {
    let (node, device, stream) = open_stream().await;
    (2..20).for_each(|seq| stream.send(upload(seq)));
    wait(60).await;
    assert!(stream.body.is_closed());
    assert_eq!(all_logged(&node, &device).await, [(1, 1 + MAX_UNANSWERED as u64)]);
}
