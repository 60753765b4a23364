//! How much of a stream of uploads may be on its way. Nothing here does IO.
//!
//! A socket would take many seconds of a slow link's bytes. Polls and probes would queue behind those,
//! and they would go on crossing the link after their node was lost. So a stream is given only what
//! keeps the link busy until the next heartbeat.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::routes::TLS_RECORD_BYTES;
use cellsync_protocol::v2::upload_stream::Heartbeat;
use tokio::time::Instant;

use crate::UploadPiece;
use crate::pace::Speed;

/// The window holds a round trip and this: the time to the next heartbeat, and slack for its delay.
const LEAD: Duration = Duration::from_secs(1);
/// A node sees only whole records.
const LEAST_WINDOW_BYTES: usize = 2 * TLS_RECORD_BYTES;
/// The next upload is read once less than this is left to give out, as a busy disk may take a while.
const READ_AHEAD: Duration = Duration::from_secs(1);
/// The speed is measured over this long, since bytes arrive in bursts.
const MEASURED_OVER: Duration = Duration::from_secs(4);
/// A stream has stalled once it has stood still for this long, and could have carried this much.
const LEAST_STALL: Duration = Duration::from_secs(3);
const STALL_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct Window {
    pub speed: Speed,
    /// When the request set off, after any handshakes.
    opened: Instant,
    /// What is yet to be given out.
    waiting: VecDeque<UploadPiece>,
    /// Where in the stream each upload ends that is yet to be answered.
    unanswered: VecDeque<u64>,
    /// How far the stream has been pushed, may be given out, has been given out, and has arrived.
    pushed: u64,
    allowed: u64,
    given: u64,
    received: u64,
    /// The node's time and its count of bytes at recent heartbeats.
    marks: VecDeque<(Duration, u64)>,
    /// When bytes last arrived, or the node last had a whole upload to work on.
    progressed: Instant,
    /// The speed as it was then.
    speed_at_progress: Speed,
}

impl Window {
    /// The `first` upload may go whole, before any heartbeat.
    pub fn new(speed: Speed, first: Bytes) -> Window {
        let (waiting, unanswered, marks) = Default::default();
        let (now, allowed) = (Instant::now(), first.len() as u64);
        let (opened, progressed, pushed, given, received) = (now, now, 0, 0, 0);
        let mut window = Window {
            speed,
            opened,
            waiting,
            unanswered,
            pushed,
            allowed,
            given,
            received,
            marks,
            progressed,
            speed_at_progress: speed,
        };
        window.push(first);
        window
    }

    pub fn push(&mut self, upload: Bytes) {
        self.pushed += upload.len() as u64;
        self.unanswered.push_back(self.pushed);
        self.waiting.push_back(UploadPiece { range: 0..upload.len(), upload });
    }

    /// The next bytes that may be sent now.
    pub fn pop(&mut self) -> Option<UploadPiece> {
        let room = (self.allowed.min(self.pushed).saturating_sub(self.given)) as usize;
        let rest = self.waiting.front_mut().filter(|_| room > 0)?;
        let range = rest.range.start..rest.range.end.min(rest.range.start + room);
        rest.range.start = range.end;
        self.given += range.len() as u64;
        let piece = UploadPiece { upload: rest.upload.clone(), range };
        self.waiting.pop_front_if(|rest| rest.range.is_empty());
        Some(piece)
    }

    pub fn is_all_given(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_all_answered(&self) -> bool {
        self.unanswered.is_empty()
    }

    pub fn wants_more(&self) -> bool {
        self.pushed - self.given < self.speed.bytes_in(READ_AHEAD) as u64
    }

    /// Whether the node has been waiting for bytes, and none have arrived for longer than `patience`.
    /// A fast link gets less time, as it is there that nginx stops passing a request on for good.
    pub fn is_stalled(&self, patience: Duration) -> bool {
        let waited = self.progressed.elapsed();
        waited > patience
            || (waited > LEAST_STALL && self.speed_at_progress.bytes_in(waited) > STALL_BYTES)
    }

    /// Notes that the reply has begun, and gives the round trip. That took one, or three with the
    /// handshakes, so the `last` stream's round trip decides.
    pub fn note_reply(&mut self, last: Option<Duration>) -> Duration {
        let took = self.opened.elapsed();
        let round_trip = last.map_or(took, |last| (last * 3 / 2).clamp(took / 3, took));
        self.opened += took - round_trip;
        round_trip
    }

    pub fn note_answer(&mut self) {
        self.unanswered.pop_front();
        self.progressed = Instant::now();
    }

    pub fn note_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let time = Duration::from_millis(heartbeat.elapsed_ms.into());
        let received = heartbeat.received.clamp(self.received, self.given);
        let in_hand = self.unanswered.iter().filter(|&&end| end <= received).count();
        if received > self.received || in_hand > 0 || self.is_all_answered() {
            (self.progressed, self.speed_at_progress) = (Instant::now(), self.speed);
        }
        self.received = received;
        if in_hand > 1 {
            // The node may have stopped reading, which says nothing of the link.
            self.marks.clear();
        }
        while self.marks.get(1).is_some_and(|&(then, _)| then + MEASURED_OVER <= time) {
            self.marks.pop_front();
        }
        if let Some(&(then, received_then)) = self.marks.front() {
            self.speed.learn((received - received_then) as usize, time.saturating_sub(then));
        }
        self.marks.push_back((time, received));
        // The request's way up, and this heartbeat's way down.
        let round_trip = self.opened.elapsed().saturating_sub(time);
        let bytes = self.speed.bytes_in(round_trip + LEAD).max(LEAST_WINDOW_BYTES);
        self.allowed = received + bytes as u64;
    }
}
