//! How large an upload is, how long it may take, and when the next one starts.
//!
//! On a steady link the next request, a *follower*, starts just as the last byte of the one ahead
//! leaves, so the link doesn't idle while that one is confirmed.

use std::time::Duration;

use cellsync_protocol::{Deferred, MAX_UPLOAD_BYTES};
use tokio::time::Instant;

/// How long a request should take to send, before the frame that runs over. Only its reply shows
/// that the node is still there, so this is half of the time for which a lost node stalls a device.
const REQUEST_TIME: Duration = Duration::from_secs(2);
/// What a confirmation is taken to need beyond a round trip and the cloud's own reported time.
const LATENCY_MARGIN: Duration = Duration::from_millis(300);
/// With two requests in flight, the link idles once a confirmation takes longer than a request.
const MAX_LATENCY: Duration = Duration::from_millis(2250);
/// The most that a punctual request is late.
const LEEWAY: Duration = Duration::from_millis(1500);
/// How many punctual requests it takes to trust followers again after one was sent in vain.
const REQUESTS_AFTER_FAILED_FOLLOWER: u32 = 16;
/// The first guess of a link's speed, in bytes a second.
const FIRST_SPEED: f64 = 8_000.0;
const LEAST_SPEED: f64 = 250.0;
/// How much one request may raise the guess.
const MAX_SPEEDUP: f64 = 8.0;
/// How much of an estimate one sample replaces. A follower's speed varies with the overlap, and seems
/// high if the reply ahead of it was late.
const SAMPLE_WEIGHT: f64 = 0.125;
/// A request for the marks mostly follows a cut, so it waits for the handshakes of TCP and TLS too.
const ROUND_TRIPS_TO_ASK: u32 = 3;
/// Leaves room under [`MAX_UPLOAD_BYTES`] for the last frame, which may run over.
const MAX_REQUEST_BYTES: usize = MAX_UPLOAD_BYTES / 2;
/// Shorter frames would be mostly their envelopes.
const LEAST_FRAME_BYTES: usize = 512;
/// Until the link has carried a request. An app's whole life may be too short for a longer frame.
const FIRST_FRAME_BYTES: usize = 4 << 10;

/// How one upload went.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub bytes: usize,
    /// From its start to its reply.
    pub took: Duration,
    /// For a follower, from the reply ahead to its own.
    pub after_ahead: Option<Duration>,
    /// How much of that the cloud says was its own doing.
    pub logging_time: Duration,
    pub is_all_logged: bool,
}

/// What is known of the uplink.
#[derive(Debug)]
pub struct Pace {
    /// In bytes a second.
    speed: f64,
    /// Apart from the speed, which seems very low on a link with a long round trip.
    frame_bytes: Option<usize>,
    round_trip: Duration,
    /// How long the last request with no frames took.
    asking_time: Duration,
    /// The mean time that the cloud says it takes from an upload's last byte to its reply.
    logging_time: Option<Duration>,
    /// How many more requests must take as long as expected before one gets a follower.
    requests_until_pipelining: u32,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace {
            speed: FIRST_SPEED,
            frame_bytes: None,
            round_trip: Duration::ZERO,
            asking_time: Duration::ZERO,
            logging_time: None,
            requests_until_pipelining: 1,
        }
    }
}

impl Pace {
    pub fn request_bytes(&self) -> usize {
        MAX_REQUEST_BYTES.min((self.speed * REQUEST_TIME.as_secs_f64()) as usize)
    }

    /// The cloud keeps only whole frames, so they shrink until they fit between a link's cuts.
    pub fn frame_bytes(&self) -> usize {
        self.frame_bytes.unwrap_or(FIRST_FRAME_BYTES)
    }

    fn expected(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.speed)
    }

    /// When the reply to a request of `bytes` should begin, counted from its start. A cloud that
    /// `defers` begins it without waiting for the store.
    pub fn reply_time(&self, bytes: usize, defers: bool) -> Duration {
        let wait = if defers { self.round_trip + Deferred::INTERVAL } else { self.latency() };
        self.expected(bytes) + wait
    }

    /// From a request's last byte to its reply, erring on the long side.
    fn latency(&self) -> Duration {
        (self.round_trip + self.logging_time.unwrap_or_default() + LATENCY_MARGIN).min(MAX_LATENCY)
    }

    /// When the follower should start, if at all, of a request that started at `start`. If that one
    /// has followed another, `ahead_answered` is when the other's reply came.
    pub fn follow_at(
        &self,
        bytes: usize,
        start: Instant,
        ahead_answered: Option<Instant>,
    ) -> Option<Instant> {
        let is_slow_link = self.request_bytes() < MAX_REQUEST_BYTES;
        // Going by its start keeps any overlap, and going by the reply overcorrects it.
        let began = match ahead_answered {
            Some(answered) => start + (answered - start) / 2 - self.latency() / 2,
            None => start,
        };
        (is_slow_link && self.requests_until_pipelining == 0).then(|| began + self.expected(bytes))
    }

    /// Learns from a request with no frames.
    pub fn asked(&mut self, took: Duration) {
        (self.round_trip, self.asking_time) = (took.min(LEEWAY) / ROUND_TRIPS_TO_ASK, took);
    }

    /// What the handshakes add to the first request after a cut.
    pub fn connecting_time(&self) -> Duration {
        self.asking_time - self.round_trip
    }

    /// Learns from a request that was answered.
    pub fn answered(
        &mut self,
        Sample { bytes, took, after_ahead, logging_time, is_all_logged }: Sample,
    ) {
        let grown = self.frame_bytes.map_or(usize::MAX, |bytes| bytes + bytes / 4);
        self.frame_bytes = Some(grown.min(MAX_REQUEST_BYTES));
        let (sample, mean) = (logging_time.min(2 * MAX_LATENCY), self.logging_time);
        let mean = mean.unwrap_or(sample).mul_f64(1.0 - SAMPLE_WEIGHT);
        self.logging_time = Some(mean + sample.mul_f64(SAMPLE_WEIGHT));
        let sending = took - (logging_time + self.round_trip).min(took * 3 / 4);
        let least_speed = bytes as f64 / sending.as_secs_f64().max(1e-3);

        let (expected, followed) = (self.expected(bytes), after_ahead.is_some());
        let took = after_ahead.unwrap_or(sending);
        let is_long = took > REQUEST_TIME / 2;
        let speed = bytes as f64 / took.as_secs_f64().max(1e-3);
        self.requests_until_pipelining = match took {
            _ if !is_all_logged => REQUESTS_AFTER_FAILED_FOLLOWER,
            _ if is_long && took <= expected + LEEWAY => {
                self.requests_until_pipelining.saturating_sub(1)
            }
            _ => self.requests_until_pipelining.max(1),
        };
        if followed {
            self.speed += SAMPLE_WEIGHT * (speed.clamp(LEAST_SPEED, 2.0 * self.speed) - self.speed);
            // The gaps between replies only echo the guess while that is too low to fill the link.
            self.speed = self.speed.max(least_speed.min(MAX_SPEEDUP * self.speed));
        } else if is_long || speed > self.speed {
            // A short request mostly measures the round trip.
            self.speed = speed.clamp(LEAST_SPEED, MAX_SPEEDUP * self.speed);
        }
    }

    /// Halves the next request, and its frames.
    pub fn shorten(&mut self) {
        let speed = self.request_bytes() as f64 / REQUEST_TIME.as_secs_f64();
        (self.speed, self.requests_until_pipelining) =
            ((speed / 2.0).max(LEAST_SPEED), self.requests_until_pipelining.max(1));
        self.frame_bytes =
            Some(self.request_bytes().min(self.frame_bytes() / 2).max(LEAST_FRAME_BYTES));
    }

    pub fn stalled(&mut self) {
        self.shorten();
        self.speed = self.speed.min(FIRST_SPEED);
    }
}
