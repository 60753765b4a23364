//! A device that says in format 2 exactly what a test tells it to.

use std::ops::Range;

use axum::body::Body;
use axum::http::Response;
use bytes::Bytes;
use cellsync_protocol::v2::{
    Frame, Poll, PollReply, Question, Scope, UploadHead, UploadReply, Write, WriteId, open, seal,
};
use cellsync_protocol::{Dtype, Next, PackedVectors, StreamId, routes};
use serde_json::{Value, json};

use crate::rig::{Member, Tablet, vector};

pub fn stream(number: u16) -> StreamId {
    let mut id = [0; 12];
    id[10..].copy_from_slice(&number.to_le_bytes());
    StreamId(id)
}

pub fn write_id((number, seq): (u16, u64)) -> WriteId {
    WriteId { stream: stream(number), seq }
}

/// An add whose payload is its time.
pub fn add(key: &str, time: u64) -> Write {
    Write { key: key.into(), time, payload: Some(time.to_string()) }
}

pub fn delete(key: &str, time: u64) -> Write {
    Write { key: key.into(), time, payload: None }
}

fn frame(first: (u16, u64), scope: Scope, writes: &[Write]) -> Vec<u8> {
    let adds = writes.iter().filter(|write| write.payload.is_some());
    let values = Vec::from_iter(adds.flat_map(|write| vector(&write.key)));
    let vectors = PackedVectors::pack_tightly(&values, Dtype::F32);
    seal(&Frame { first: write_id(first), scope, writes: writes.to_vec(), vectors })
}

/// A sealed frame for the region that it is sent to.
pub fn home(first: (u16, u64), writes: &[Write]) -> Vec<u8> {
    frame(first, Scope::Home, writes)
}

/// A sealed frame of deletes for every write region.
pub fn everywhere(first: (u16, u64), writes: &[Write]) -> Vec<u8> {
    frame(first, Scope::WriteRegions, writes)
}

/// A head that asks about streams, each with its home if it has one.
pub fn asking(streams: &[(u16, Option<&str>)]) -> UploadHead {
    let question = |&(number, home): &(u16, Option<&str>)| Question {
        stream: stream(number),
        home: home.map(String::from),
    };
    UploadHead { questions: streams.iter().map(question).collect(), ..UploadHead::default() }
}

pub fn survey(streams: &[(u16, Option<&str>)]) -> UploadHead {
    UploadHead { survey: true, ..asking(streams) }
}

pub fn body(head: &UploadHead, frames: &[Vec<u8>]) -> Vec<u8> {
    [seal(&UploadHead { asks_mode: Some(true), ..head.clone() }), frames.concat()].concat()
}

/// For each stream of a reply, the first and the last number of each range that is logged.
pub fn logged(reply: &UploadReply) -> Vec<Vec<(u64, u64)>> {
    let ends = |seqs: Range<u64>| (seqs.start, seqs.end - 1);
    reply.streams.iter().map(|status| status.logged.ranges().map(ends).collect()).collect()
}

/// The status and the code of a refusal.
pub fn refusal(answer: &Response<Bytes>) -> (u16, String) {
    let error: Value = serde_json::from_slice(answer.body()).unwrap();
    (answer.status().as_u16(), error["error"]["code"].as_str().unwrap().into())
}

/// The payload of a record, or null if the region lacks it.
pub async fn payload(node: &Member, region: &str, id: &str) -> Value {
    let line = format!("GET /v1/regions/{region}/records/{}", id.replace('/', "%2F"));
    let (status, mut record) = node.ask(&line, Value::Null).await;
    assert!([200, 404].contains(&status), "{record}");
    record["payload"].take()
}

/// The device `t`.
#[derive(Clone)]
pub struct Device {
    pub token: String,
    pub region: String,
}

impl Device {
    pub async fn enroll(node: &Member, region: &str) -> Device {
        let Tablet { token, region } = Tablet::enroll(node, "t", region).await;
        Device { token, region }
    }

    /// The same device, sending to another region.
    pub fn at(&self, region: &str) -> Device {
        Device { region: region.into(), ..self.clone() }
    }

    /// Makes `region` exist, and moves the device there.
    pub async fn move_to(&self, node: &Member, region: &str) -> Device {
        node.ok(&format!("PUT /v1/regions/{region}"), json!({})).await;
        node.ok("PUT /v1/devices/t", json!({"regions": [region]})).await;
        self.at(region)
    }

    pub async fn send(&self, node: &Member, body: impl Into<Body>) -> Response<Bytes> {
        let line = format!("POST {}", routes::upload(&self.region));
        node.with_key(&self.token).send_bytes(&line, body).await
    }

    /// Makes an upload, which must succeed.
    pub async fn ask(&self, node: &Member, head: &UploadHead, frames: &[Vec<u8>]) -> UploadReply {
        let answer = self.send(node, body(head, frames)).await;
        assert_eq!(answer.status(), 200, "{:?}", answer.body());
        open(answer.body()).unwrap()
    }

    /// Uploads frames, of which none may be refused.
    pub async fn upload(&self, node: &Member, frames: &[Vec<u8>]) {
        assert_eq!(self.ask(node, &UploadHead::default(), frames).await.refused, None);
    }

    pub async fn send_poll(&self, node: &Member, poll: &Poll) -> Response<Bytes> {
        let line = format!("POST {}", routes::poll(&self.region));
        node.with_key(&self.token).send_bytes(&line, seal(poll)).await
    }

    /// The poll that the device makes once it has downloaded its region.
    pub async fn poll_after_step(&self, node: &Member) -> Poll {
        let Next::Step(step) = self.poll(node, &Poll::default()).await.next else {
            panic!("no step")
        };
        Poll {
            holds: Some(step.target.held()),
            receipts_through: step.target.version,
            ..Poll::default()
        }
    }

    pub async fn poll(&self, node: &Member, poll: &Poll) -> PollReply {
        let answer = self.send_poll(node, poll).await;
        open(answer.body()).unwrap_or_else(|_| panic!("{:?}", answer.body()))
    }
}
