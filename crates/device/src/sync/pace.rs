//! How large an upload is, how long it may take, and when the next one starts.
//!
//! On a steady link the next request, a *follower*, starts just as the last byte of the one ahead
//! leaves, so the link doesn't idle while that one is confirmed.

use std::time::Duration;

use cellsync_protocol::MAX_UPLOAD_BYTES;

/// How long a request should take. A cut wastes no more of a long one than of a short one, but a
/// silent cut is noticed later.
const REQUEST_TIME: Duration = Duration::from_secs(8);
/// What a confirmation is taken to need beyond the round trip of a request for the marks.
const LOGGING_TIME: Duration = Duration::from_millis(300);
/// The most that a follower starts early, and that a punctual request is late. The cloud logs a
/// follower's first frames after some seconds, and skips them unless all before is logged by then.
const LEEWAY: Duration = Duration::from_millis(1500);
/// How many punctual requests it takes to trust followers again after one was sent in vain.
const WARY_REQUESTS: u32 = 16;
/// The first guess of a link's speed, in bytes a second.
const FIRST_SPEED: f64 = 8_000.0;
const LEAST_SPEED: f64 = 250.0;
/// How much one request may raise the guess.
const MAX_SPEEDUP: f64 = 8.0;
/// How much of the guess a follower's speed replaces. It varies with the overlap, and seems high if
/// the reply ahead of it was late.
const FOLLOWER_WEIGHT: f64 = 0.25;
/// Leaves room under [`MAX_UPLOAD_BYTES`] for the last frame, which may run over.
const MAX_REQUEST_BYTES: usize = MAX_UPLOAD_BYTES / 2;

/// What is known of the uplink.
#[derive(Debug)]
pub struct Pace {
    /// In bytes a second.
    speed: f64,
    /// From a request's last byte to its reply.
    latency: Duration,
    /// How many more requests must take as long as expected before one gets a follower.
    wary: u32,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { speed: FIRST_SPEED, latency: LOGGING_TIME, wary: 1 }
    }
}

impl Pace {
    pub fn request_bytes(&self) -> usize {
        MAX_REQUEST_BYTES.min((self.speed * REQUEST_TIME.as_secs_f64()) as usize)
    }

    pub fn expected(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.speed)
    }

    /// When a request's follower starts, if at all: after its own start, or if it has `followed`
    /// another, after that one's reply.
    pub fn follow_after(&self, bytes: usize, followed: bool) -> Option<Duration> {
        let is_slow_link = self.request_bytes() < MAX_REQUEST_BYTES;
        let head_start = if followed { self.latency } else { Duration::ZERO };
        self.expected(bytes).checked_sub(head_start).filter(|_| is_slow_link && self.wary == 0)
    }

    /// Learns from a request with no frames.
    pub fn asked(&mut self, took: Duration) {
        self.latency = (took + LOGGING_TIME).min(LEEWAY);
    }

    /// Learns from a request that was answered `took` after it started, or after the one ahead.
    pub fn answered(&mut self, bytes: usize, took: Duration, followed: bool, is_all_logged: bool) {
        let (expected, is_long) = (self.expected(bytes), took > REQUEST_TIME / 2);
        let took = if is_long && !followed { took - self.latency } else { took };
        let speed = bytes as f64 / took.as_secs_f64().max(1e-3);
        self.wary = match took {
            _ if !is_all_logged => WARY_REQUESTS,
            _ if is_long && took <= expected + LEEWAY => self.wary.saturating_sub(1),
            _ => self.wary.max(1),
        };
        if followed {
            self.speed +=
                FOLLOWER_WEIGHT * (speed.clamp(LEAST_SPEED, 2.0 * self.speed) - self.speed);
        } else if is_long || speed > self.speed {
            // A short request mostly measures the round trip.
            self.speed = speed.clamp(LEAST_SPEED, MAX_SPEEDUP * self.speed);
        }
    }

    /// Halves the next request.
    pub fn shorten(&mut self) {
        let speed = self.request_bytes() as f64 / REQUEST_TIME.as_secs_f64();
        (self.speed, self.wary) = ((speed / 2.0).max(LEAST_SPEED), self.wary.max(1));
    }

    pub fn stalled(&mut self) {
        self.shorten();
        self.speed = self.speed.min(FIRST_SPEED);
    }
}
