//! A device that says exactly what a test tells it to.

use axum::body::Body;
use axum::http::Response;
use bytes::Bytes;
use cellsync_protocol::v1::{
    Action, Frame, Poll, PollReply, Position, UploadHead, UploadReply, Write,
};
use cellsync_protocol::{Digest, Dtype, PackedVectors, StreamId, open, routes, seal};
use serde_json::json;

use super::{DIM, Member};

/// A vector that follows from `name`, with every bit of its mantissas in use.
pub fn vector(name: &str) -> Vec<f32> {
    let digest = Digest::of(name.as_bytes()).0;
    digest.as_chunks().0[..DIM].iter().map(|&word| i32::from_le_bytes(word) as f32 / 3e9).collect()
}

pub fn add(key: &str) -> Write {
    Write { key: key.into(), action: Action::Add { payload: json!({"key": key}).to_string() } }
}

pub fn delete(key: &str) -> Write {
    Write { key: key.into(), action: Action::Delete }
}

#[derive(Clone)]
pub struct Tablet {
    pub token: String,
    pub region: String,
}

impl Tablet {
    pub async fn enroll(node: &Member, name: &str, region: &str) -> Tablet {
        node.ok("PUT /v1/collection", json!({"dim": DIM})).await;
        let devices = json!({"devices": [{"name": name, "regions": [region]}]});
        let token = node.ok("POST /v1/devices", devices).await["tokens"][0].take();
        Tablet { token: token.as_str().unwrap().into(), region: region.into() }
    }

    pub fn position((stream, seq): (u8, u64)) -> Position {
        Position { stream: StreamId([stream; 12]), seq }
    }

    /// A sealed frame. Positions are a stream's number and a write's.
    pub fn frame(first: (u8, u64), after: Option<(u8, u64)>, writes: &[Write]) -> Vec<u8> {
        let adds = writes.iter().filter(|write| write.action != Action::Delete);
        let values: Vec<f32> = adds.flat_map(|write| vector(&write.key)).collect();
        seal(&Frame {
            first: Tablet::position(first),
            after: after.map(Tablet::position),
            writes: writes.to_vec(),
            vectors: PackedVectors::pack(&values, Dtype::F32),
        })
    }

    /// An upload that asks for the marks of `streams`.
    pub fn body(streams: &[u8], frames: &[Vec<u8>]) -> Vec<u8> {
        let streams = streams.iter().map(|&stream| StreamId([stream; 12])).collect();
        [seal(&UploadHead { nonce: [7; 8], streams, generation: None }), frames.concat()].concat()
    }

    pub async fn send(&self, node: &Member, body: impl Into<Body>) -> Response<Bytes> {
        let line = format!("POST {}", routes::upload(&self.region));
        node.with_key(&self.token).send_bytes(&line, body).await
    }

    /// Uploads frames, which must succeed.
    pub async fn upload(&self, node: &Member, streams: &[u8], frames: &[Vec<u8>]) -> UploadReply {
        let answer = self.send(node, Tablet::body(streams, frames)).await;
        assert_eq!(answer.status(), 200, "{:?}", answer.body());
        open(answer.body()).unwrap()
    }

    /// Uploads the `seq`th write of stream 1, an add with that number as its key.
    pub async fn capture(&self, node: &Member, seq: u64) {
        let frame = Tablet::frame((1, seq), None, &[add(&seq.to_string())]);
        assert!(self.upload(node, &[1], &[frame]).await.marks[0] >= seq);
    }

    /// The reply to a poll, or else its status.
    pub async fn poll(&self, node: &Member, poll: &Poll) -> Result<PollReply, u16> {
        let line = format!("POST {}", routes::poll(&self.region));
        let answer = node.with_key(&self.token).send_bytes(&line, seal(poll)).await;
        open(answer.body()).map_err(|_| answer.status().as_u16())
    }
}
