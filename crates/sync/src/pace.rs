//! How large an upload is, how long it may take, and whether a backlog goes as a stream.

use std::time::Duration;

use cellsync_protocol::Deferred;
use tokio::time::Instant;

/// How long an upload should take to send, before the frame that runs over. Each costs the cloud a
/// commit's share of work, and all of this adds to the time for which a lost node stalls a device.
const UPLOAD_TIME: Duration = Duration::from_millis(1100);
/// A stream's uploads are logged in turn, so they grow up to this while the cloud is slow.
const LONGEST_UPLOAD_TIME: Duration = Duration::from_secs(3);
/// Where streams don't get through, the link idles while each request is confirmed. So those are long.
const UNSTREAMED_UPLOAD_TIME: Duration = Duration::from_secs(8);
/// What a confirmation is taken to need beyond a round trip and the cloud's own reported time.
const LATENCY_MARGIN: Duration = Duration::from_millis(300);
/// The longest that a confirmation is expected to take.
const MAX_LATENCY: Duration = Duration::from_millis(2250);
/// The first guess of a link's speed, in bytes a second.
const FIRST_SPEED: f64 = 8_000.0;
const LEAST_SPEED: f64 = 250.0;
/// How much one sample may raise the guess, and how much it may lower it.
const MAX_SPEEDUP: f64 = 8.0;
const MAX_SLOWDOWN: f64 = 1.5;
/// A shorter sample may show only a burst, so it counts as this long.
const SHORTEST_SAMPLE: Duration = Duration::from_millis(400);
/// A shorter sample may show only a delay, so it can't lower the guess.
const TELLING_SAMPLE: Duration = Duration::from_secs(1);
/// How much of the mean logging time one sample replaces.
const LOGGING_WEIGHT: f64 = 0.125;
/// A request with no frames mostly follows a cut, and waits for handshakes. No more of it counts as a round trip.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);
/// With the frame that runs over, this stays under nginx's usual limit of 1 MiB.
pub const LONGEST_UPLOAD_BYTES: usize = 640 << 10;
/// Shorter frames would be mostly their envelopes.
const LEAST_FRAME_BYTES: usize = 512;
/// Room for eight writes of 384 dimensions. A link that only seems slow, for its round trip, needs as much.
const USUAL_FRAME_BYTES: usize = 14_000;
/// Until the link has carried an upload. An app's whole life may be too short for a longer frame.
const FIRST_FRAME_BYTES: usize = 4 << 10;
/// More than the most questions that a request may have take.
const MOST_QUESTION_BYTES: usize = 32 << 10;
/// Streams are rested once this much speaks against them.
const DOUBTS_TO_REST: u32 = Doubt::Certain as u32;
/// Their first rest, and their longest. Each further doubt doubles it.
const FIRST_REST: Duration = Duration::from_secs(15);
const LONGEST_REST: Duration = Duration::from_secs(1800);

/// The uplink's speed, as far as it is known.
#[derive(Clone, Copy, Debug)]
pub struct Speed {
    bytes_per_second: f64,
}

impl Speed {
    pub fn bytes_in(self, time: Duration) -> usize {
        (self.bytes_per_second * time.as_secs_f64()) as usize
    }

    fn time_for(self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)
    }

    /// Learns from `bytes` that have crossed the link in `time`.
    pub fn learn(&mut self, bytes: usize, time: Duration) {
        let guess = self.bytes_per_second;
        let least = if time < TELLING_SAMPLE { guess } else { guess / MAX_SLOWDOWN };
        let sample = bytes as f64 / time.max(SHORTEST_SAMPLE).as_secs_f64();
        self.bytes_per_second = sample.clamp(least, MAX_SPEEDUP * guess).max(LEAST_SPEED);
    }
}

/// How strongly the end of a stream suggests that something on the way can't carry streams.
#[derive(Clone, Copy, Debug)]
pub enum Doubt {
    /// It was cut, or its node was lost.
    Slight = 1,
    /// It got no reply, or a proxy's, or its bytes stopped arriving.
    Strong = 6,
    /// They stopped after it had worked, so that the next one would clear a lesser doubt.
    Certain = 12,
}

/// What is known of the uplink.
#[derive(Debug)]
pub struct Pace {
    pub speed: Speed,
    /// Apart from the speed, which seems very low on a link with a long round trip.
    frame_bytes: Option<usize>,
    /// The room for the questions of a request with no frames.
    question_bytes: usize,
    round_trip: Duration,
    /// The mean time that the cloud says it takes from an upload's last byte to its reply.
    logging_time: Option<Duration>,
    /// Whether the cloud is short of processor time, of which longer uploads cost it less.
    pub is_cloud_busy: bool,
    /// Whether the link has been idle since the last answer, as after a question or the end of a stream.
    pub has_idled: bool,
    /// The sum of the doubts since a stream last worked.
    doubts: u32,
    /// Until when backlogs go without a stream.
    streams_rest_until: Option<Instant>,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace {
            speed: Speed { bytes_per_second: FIRST_SPEED },
            frame_bytes: None,
            question_bytes: MOST_QUESTION_BYTES,
            round_trip: Duration::ZERO,
            logging_time: None,
            is_cloud_busy: false,
            has_idled: false,
            doubts: Doubt::Strong as u32,
            streams_rest_until: None,
        }
    }
}

impl Pace {
    pub fn upload_bytes(&self) -> usize {
        LONGEST_UPLOAD_BYTES.min(self.speed.bytes_in(self.upload_time()))
    }

    /// The length of the upload that is about to be made. After an idle link, the next confirmation is
    /// further off than in a stream's course, so a shorter upload makes up for that.
    pub fn next_upload_bytes(&mut self) -> usize {
        let is_short = std::mem::take(&mut self.has_idled) && self.doubts < Doubt::Strong as u32;
        self.upload_bytes() / if is_short { 4 } else { 1 }
    }

    fn upload_time(&self) -> Duration {
        if !self.may_stream() && self.frame_bytes.is_some() {
            return UNSTREAMED_UPLOAD_TIME;
        }
        if self.is_cloud_busy {
            return LONGEST_UPLOAD_TIME;
        }
        self.logging_time.unwrap_or_default().clamp(UPLOAD_TIME, LONGEST_UPLOAD_TIME)
    }

    /// The cloud keeps only whole frames, so they shrink until they fit between a link's cuts.
    /// An upload runs over by up to a frame, so that is only a part of one.
    pub fn frame_bytes(&self) -> usize {
        let most = (self.speed.bytes_in(UPLOAD_TIME) * 2 / 5).max(USUAL_FRAME_BYTES);
        self.frame_bytes.unwrap_or(FIRST_FRAME_BYTES).min(most).min(LONGEST_UPLOAD_BYTES * 2 / 5)
    }

    /// A request with no frames is of use only if all of it arrives, so it too must fit between cuts.
    pub fn question_bytes(&self) -> usize {
        self.question_bytes
    }

    pub fn set_question_bytes(&mut self, bytes: usize) {
        self.question_bytes = bytes.clamp(LEAST_FRAME_BYTES, MOST_QUESTION_BYTES);
    }

    /// When the reply to a request of `bytes` should begin, counted from its start. The cloud
    /// begins it without waiting for the store, which a link relies on once it `is_known`.
    pub fn reply_time(&self, bytes: usize, is_known: bool) -> Duration {
        let wait = if is_known { self.round_trip + Deferred::INTERVAL } else { self.latency() };
        self.speed.time_for(bytes) + wait
    }

    /// From a request's last byte to its reply, erring on the long side.
    fn latency(&self) -> Duration {
        (self.round_trip + self.logging_time.unwrap_or_default() + LATENCY_MARGIN).min(MAX_LATENCY)
    }

    pub fn may_stream(&self) -> bool {
        self.streams_rest_until.is_none_or(|end| end <= Instant::now())
    }

    /// Notes that a stream has carried uploads after its reply had begun.
    pub fn stream_worked(&mut self) {
        self.doubts = 0;
    }

    pub fn doubt_streams(&mut self, doubt: Doubt) {
        self.doubts = self.doubts.saturating_add(doubt as u32);
        let doubled = |times: u32| LONGEST_REST.min(FIRST_REST * (1 << times.min(16)));
        let rest = self.doubts.checked_sub(DOUBTS_TO_REST).map(doubled);
        self.streams_rest_until = rest.map(|rest| Instant::now() + rest);
    }

    /// Learns from a request with no frames.
    pub fn asked(&mut self, took: Duration) {
        (self.round_trip, self.has_idled) = (took.min(LONGEST_ROUND_TRIP), true);
    }

    /// Learns from an upload that was answered, for which the cloud says that it took `logging_time`.
    pub fn answered(&mut self, logging_time: Duration) {
        let grown = self.frame_bytes.map_or(usize::MAX, |bytes| bytes + bytes / 4);
        self.frame_bytes = Some(grown.min(LONGEST_UPLOAD_BYTES));
        let sample = logging_time.min(2 * MAX_LATENCY);
        let mean = self.logging_time.unwrap_or(sample).mul_f64(1.0 - LOGGING_WEIGHT);
        self.logging_time = Some(mean + sample.mul_f64(LOGGING_WEIGHT));
    }

    /// Learns from an upload that had a request of its own, and `took` so long apart from its logging.
    pub fn sent_alone(&mut self, bytes: usize, took: Duration) {
        let sending = took - self.round_trip.min(took * 3 / 4);
        // A few captures mostly measure the round trip.
        let is_full = bytes >= self.upload_bytes() / 2;
        if is_full || sending < self.speed.time_for(bytes) {
            self.speed.learn(bytes, sending);
        }
    }

    /// Halves the next upload, and its frames.
    pub fn shorten(&mut self) {
        let speed = self.upload_bytes() as f64 / self.upload_time().as_secs_f64();
        self.speed.bytes_per_second = (speed / 2.0).max(LEAST_SPEED);
        self.frame_bytes =
            Some(self.upload_bytes().min(self.frame_bytes() / 2).max(LEAST_FRAME_BYTES));
    }

    pub fn stalled(&mut self) {
        self.shorten();
        self.speed.bytes_per_second = self.speed.bytes_per_second.min(FIRST_SPEED);
    }
}
