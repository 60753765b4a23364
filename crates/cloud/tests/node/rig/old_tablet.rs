//! A tablet of 0.2.0, which says in format 1 exactly what a test tells it to.

use axum::body::Body;
use axum::http::{Response, request};
use bytes::Bytes;
use cellsync_protocol::v1::{
    Action, Features, Frame, Poll, PollReply, Position, UploadHead, UploadReply, Write,
};
use cellsync_protocol::{Dtype, PackedVectors, StreamId, open, routes, seal, v2};

use super::{Member, Tablet, add, undeferred, vector};

#[derive(Clone)]
pub struct OldTablet {
    pub token: String,
    pub region: String,
}

impl From<Tablet> for OldTablet {
    fn from(Tablet { token, region }: Tablet) -> OldTablet {
        OldTablet { token, region }
    }
}

impl OldTablet {
    pub async fn enroll(node: &Member, name: &str, region: &str) -> OldTablet {
        Tablet::enroll(node, name, region).await.into()
    }

    pub fn position((stream, seq): (u8, u64)) -> Position {
        Position { stream: StreamId([stream; 12]), seq }
    }

    /// A sealed frame. Positions are a stream's number and a write's.
    pub fn frame(first: (u8, u64), after: Option<(u8, u64)>, writes: &[v2::Write]) -> Vec<u8> {
        let adds = writes.iter().filter(|write| write.payload.is_some());
        let values: Vec<f32> = adds.flat_map(|write| vector(&write.key)).collect();
        let untimed = |v2::Write { key, payload, .. }| Write {
            key,
            action: payload.map_or(Action::Delete, |payload| Action::Add { payload }),
        };
        seal(&Frame {
            first: OldTablet::position(first),
            after: after.map(OldTablet::position),
            writes: writes.iter().cloned().map(untimed).collect(),
            vectors: PackedVectors::pack(&values, Dtype::F32),
        })
    }

    /// An upload that asks for the marks of `streams`.
    pub fn body(streams: &[u8], frames: &[Vec<u8>]) -> Vec<u8> {
        let streams = streams.iter().map(|&stream| StreamId([stream; 12])).collect();
        [seal(&UploadHead { nonce: [7; 8], streams, generation: None }), frames.concat()].concat()
    }

    /// Starts a `POST` with its token and its features.
    pub fn request(&self, node: &Member, path: &str) -> request::Builder {
        let request = node.with_key(&self.token).request(&format!("POST {path}"));
        request.header(routes::FEATURES_HEADER, Features::ALL.to_string())
    }

    pub async fn post(&self, node: &Member, path: &str, body: impl Into<Body>) -> Response<Bytes> {
        undeferred(node.send(self.request(node, path).body(body.into()).unwrap()).await)
    }

    pub async fn send(&self, node: &Member, body: impl Into<Body>) -> Response<Bytes> {
        self.post(node, &routes::upload(&self.region), body).await
    }

    /// Uploads frames, which must succeed.
    pub async fn upload(&self, node: &Member, streams: &[u8], frames: &[Vec<u8>]) -> UploadReply {
        let answer = self.send(node, OldTablet::body(streams, frames)).await;
        assert_eq!(answer.status(), 200, "{:?}", answer.body());
        open(answer.body()).unwrap()
    }

    /// Uploads the `seq`th write of stream 1, an add with that number as its key.
    pub async fn capture(&self, node: &Member, seq: u64) {
        let frame = OldTablet::frame((1, seq), None, &[add(&seq.to_string())]);
        assert!(self.upload(node, &[1], &[frame]).await.marks[0] >= seq);
    }

    /// The reply to a poll, or else its status.
    pub async fn poll(&self, node: &Member, poll: &Poll) -> Result<PollReply, u16> {
        let answer = self.post(node, &routes::poll(&self.region), seal(poll)).await;
        open(answer.body()).map_err(|_| answer.status().as_u16())
    }
}
