//! A device that says exactly what a test tells it to.
//!
//! A write is named by a stream's number and its own. Its time follows from that name, so it is the
//! same whenever it is sent: all were made before the test began, stream after stream.

use axum::body::Body;
use axum::http::Response;
use bytes::Bytes;
use cellsync_protocol::v2::{
    Frame, Poll, PollReply, Question, Refusal, Scope, SeqSet, TIME_UNITS_PER_MS, UploadHead,
    UploadReply, Write, WriteId, open, seal,
};
use cellsync_protocol::{Digest, Dtype, PackedVectors, StreamId, routes};
use serde_json::json;

use super::calendar::{DAY_MS, START_OF_2030_MS};
use super::{DIM, Member};

const FIRST_TIME: u64 = (START_OF_2030_MS - DAY_MS as u64) * TIME_UNITS_PER_MS;
const MAX_STREAM_WRITES: u64 = 1 << 20;

/// A vector that follows from `name`, with every bit of its mantissas in use.
pub fn vector(name: &str) -> Vec<f32> {
    let digest = Digest::of(name.as_bytes()).0;
    digest.as_chunks().0[..DIM].iter().map(|&word| i32::from_le_bytes(word) as f32 / 3e9).collect()
}

pub fn add(key: &str) -> Write {
    add_with(key, &json!({"key": key}).to_string())
}

pub fn add_with(key: &str, payload: &str) -> Write {
    Write { payload: Some(payload.into()), ..delete(key) }
}

/// Like an add, it gets its time from its frame.
pub fn delete(key: &str) -> Write {
    Write { key: key.into(), time: 0, payload: None }
}

/// What the reply to an upload says of the streams that it has asked about.
#[derive(Debug)]
pub struct Confirmation {
    pub logged: Vec<SeqSet>,
    /// For each, the number up to which every write is logged.
    pub marks: Vec<u64>,
    pub refused: Option<Refusal>,
}

impl Confirmation {
    pub fn open(sealed: &[u8]) -> Confirmation {
        let UploadReply { streams, refused, .. } = open(sealed).unwrap();
        let logged = Vec::from_iter(streams.into_iter().map(|status| status.logged));
        let marks = logged.iter().map(|seqs| seqs.missing(1..u64::MAX)[0].start - 1).collect();
        Confirmation { logged, marks, refused }
    }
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

    fn time_of((stream, seq): (u8, u64)) -> u64 {
        FIRST_TIME + u64::from(stream) * MAX_STREAM_WRITES + seq
    }

    /// A frame for the region that it is sent to, which a test may alter before it is sealed.
    pub fn unsealed_frame(first: (u8, u64), writes: &[Write]) -> Frame {
        let adds = writes.iter().filter(|write| write.payload.is_some());
        let values: Vec<f32> = adds.flat_map(|write| vector(&write.key)).collect();
        let timed = writes.iter().zip(Tablet::time_of(first)..);
        Frame {
            first: WriteId { stream: StreamId([first.0; 12]), seq: first.1 },
            scope: Scope::Home,
            writes: timed.map(|(write, time)| Write { time, ..write.clone() }).collect(),
            vectors: PackedVectors::pack_tightly(&values, Dtype::F32),
        }
    }

    /// A sealed frame, whose times must be later than that of the write `after`.
    pub fn frame(first: (u8, u64), after: Option<(u8, u64)>, writes: &[Write]) -> Vec<u8> {
        assert!(after.map(Tablet::time_of) < Some(Tablet::time_of(first)));
        seal(&Tablet::unsealed_frame(first, writes))
    }

    /// A sealed frame of writes that are made now, by a tablet whose clock a survey has moved past
    /// every time that `node` knows, and so past the floor of any restore.
    pub async fn new_frame(&self, node: &Member, first: (u8, u64), writes: &[Write]) -> Vec<u8> {
        let survey = UploadHead { survey: true, ..head(&self.region, &[]) };
        let UploadReply { standing, .. } =
            open(self.send(node, seal(&survey)).await.body()).unwrap();
        let mut frame = Tablet::unsealed_frame(first, writes);
        let times = standing.highest_time.max(standing.time_floor) + 1..;
        frame.writes.iter_mut().zip(times).for_each(|(it, time)| it.time = time.max(it.time));
        seal(&frame)
    }

    /// An upload that asks about `streams` of the region `north`.
    pub fn body(streams: &[u8], frames: &[Vec<u8>]) -> Vec<u8> {
        Tablet::body_for("north", streams, frames)
    }

    pub fn body_for(region: &str, streams: &[u8], frames: &[Vec<u8>]) -> Vec<u8> {
        [seal(&head(region, streams)), frames.concat()].concat()
    }

    pub async fn send(&self, node: &Member, body: impl Into<Body>) -> Response<Bytes> {
        let line = format!("POST {}", routes::upload(&self.region));
        node.with_key(&self.token).send_bytes(&line, body).await
    }

    /// Uploads frames, which must succeed.
    pub async fn upload(&self, node: &Member, streams: &[u8], frames: &[Vec<u8>]) -> Confirmation {
        let answer = self.send(node, Tablet::body_for(&self.region, streams, frames)).await;
        assert_eq!(answer.status(), 200, "{:?}", answer.body());
        Confirmation::open(answer.body())
    }

    /// Uploads the `seq`th write of stream 1, an add with that number as its key.
    pub async fn capture(&self, node: &Member, seq: u64) {
        let frame = Tablet::frame((1, seq), None, &[add(&seq.to_string())]);
        assert!(self.upload(node, &[1], &[frame]).await.logged[0].contains(seq));
    }

    /// The reply to a poll, or else its status.
    pub async fn poll(&self, node: &Member, poll: &Poll) -> Result<PollReply, u16> {
        let line = format!("POST {}", routes::poll(&self.region));
        let answer = node.with_key(&self.token).send_bytes(&line, seal(poll)).await;
        open(answer.body()).map_err(|_| answer.status().as_u16())
    }
}

fn head(region: &str, streams: &[u8]) -> UploadHead {
    let question =
        |&stream: &u8| Question { stream: StreamId([stream; 12]), home: Some(region.into()) };
    let questions = streams.iter().map(question).collect();
    UploadHead { nonce: [7; 8], questions, asks_mode: Some(true), ..UploadHead::default() }
}
