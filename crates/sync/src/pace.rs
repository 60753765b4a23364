//! How large an upload is, how long it may take, and when the next one starts.
//!
//! On a steady link the next request, a *follower*, starts just as the last bytes of the one ahead
//! leave, so the link doesn't idle while that one is confirmed.

use std::time::Duration;

use cellsync_protocol::{Deferred, MAX_UPLOAD_BYTES};
use tokio::time::Instant;

/// How long a request should take to send, before the frame that runs over. Only its reply shows
/// that the node is still there, so all of this adds to the time for which a lost node stalls a device.
const REQUEST_TIME: Duration = Duration::from_millis(1200);
/// How many requests after a cut are half as long, as they may wait for handshakes too.
const REQUESTS_WITH_HANDSHAKES: u32 = 2;
/// A follower starts early by as much as the cloud confirms quicker than this. Handshakes and queues
/// make the link seem slower than it is, and time for which it idles is lost for good. But an overlap
/// puts off the reply ahead, and beside slow confirmations a failover has no time to spare for that.
const QUICK_LOGGING: Duration = Duration::from_millis(300);
/// What a confirmation is taken to need beyond a round trip and the cloud's own reported time.
const LATENCY_MARGIN: Duration = Duration::from_millis(300);
/// The longest that a confirmation is expected to take.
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
/// How much of the mean logging time one sample replaces.
const LOGGING_WEIGHT: f64 = 0.125;
/// The same for the speed, while the link is steady.
const SPEED_WEIGHT: f64 = 0.25;
/// Such a sample counts as at most this factor off, since a handshake or a queue may be all that it shows.
const SPEED_SPREAD: f64 = 1.25;
/// A request for the marks mostly follows a cut, so it waits for the handshakes of TCP and TLS too.
const ROUND_TRIPS_TO_ASK: u32 = 3;
/// But it may have found a connection open, and a round trip that is taken to be too short idles
/// the link. So up to this much of its time counts as one.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(300);
/// What is added to that, so that requests just overlap.
const LEAD: Duration = Duration::from_millis(50);
/// Leaves room under [`MAX_UPLOAD_BYTES`] for the last frame, which may run over.
const MAX_REQUEST_BYTES: usize = MAX_UPLOAD_BYTES / 2;
/// Shorter frames would be mostly their envelopes.
const LEAST_FRAME_BYTES: usize = 512;
/// Room for eight writes of 384 dimensions. A link that only seems slow, for its round trip, needs as much.
const USUAL_FRAME_BYTES: usize = 14_000;
/// Until the link has carried a request. An app's whole life may be too short for a longer frame.
const FIRST_FRAME_BYTES: usize = 4 << 10;

/// How one upload went.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub bytes: usize,
    /// From its start to its reply.
    pub took: Duration,
    pub is_follower: bool,
    /// How much of its time the cloud says was its own doing.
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
    /// How many more requests are half as long.
    short_requests: u32,
    /// When the last request that was answered had all left. Its reply shows that, less the cloud's time.
    last_left: Option<Instant>,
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
            short_requests: 0,
            last_left: None,
        }
    }
}

impl Pace {
    pub fn request_bytes(&self) -> usize {
        MAX_REQUEST_BYTES.min((self.speed * self.request_time().as_secs_f64()) as usize)
    }

    /// With two requests in flight, the link idles if a confirmation takes longer than a request.
    fn request_time(&self) -> Duration {
        (self.round_trip + self.logging_time.unwrap_or_default()).clamp(REQUEST_TIME, MAX_LATENCY)
    }

    /// The length of the request that is about to be made.
    pub fn next_request_bytes(&mut self) -> usize {
        let is_short = self.short_requests > 0 && self.is_pipelining();
        self.short_requests = self.short_requests.saturating_sub(1);
        self.request_bytes() / if is_short { 2 } else { 1 }
    }

    fn is_pipelining(&self) -> bool {
        self.request_bytes() < MAX_REQUEST_BYTES && self.requests_until_pipelining == 0
    }

    /// The cloud keeps only whole frames, so they shrink until they fit between a link's cuts.
    /// A request runs over by up to a frame, so that is only a part of one.
    pub fn frame_bytes(&self) -> usize {
        let most = (self.request_bytes() * 2 / 5).max(USUAL_FRAME_BYTES);
        self.frame_bytes.unwrap_or(FIRST_FRAME_BYTES).min(most)
    }

    fn expected(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.speed)
    }

    /// When the reply to a request of `bytes` should begin, counted from its start. The cloud
    /// begins it without waiting for the store, which a link relies on once it `is_known`.
    pub fn reply_time(&self, bytes: usize, is_known: bool) -> Duration {
        let wait = if is_known { self.round_trip + Deferred::INTERVAL } else { self.latency() };
        self.expected(bytes) + wait
    }

    /// From a request's last byte to its reply, erring on the long side.
    fn latency(&self) -> Duration {
        (self.round_trip + self.logging_time.unwrap_or_default() + LATENCY_MARGIN).min(MAX_LATENCY)
    }

    /// When the follower should start, if at all, of the oldest request, which started at `start`.
    pub fn follow_at(&self, bytes: usize, start: Instant, is_follower: bool) -> Option<Instant> {
        // The first after a cut may be waiting for a handshake, and an overlap would hold it up more.
        let is_first = !is_follower && self.short_requests > 0;
        let slack = if is_first { self.connecting_time().min(LEEWAY) } else { Duration::ZERO };
        let sent = start + self.lost_to_overlap(start) + self.expected(bytes) + slack;
        let early = QUICK_LOGGING.saturating_sub(self.logging_time.unwrap_or(QUICK_LOGGING));
        self.is_pipelining().then(|| sent - early)
    }

    /// What a request from `start` on lost to the one ahead. While they overlapped, each had half the link.
    fn lost_to_overlap(&self, start: Instant) -> Duration {
        self.last_left.map_or(Duration::ZERO, |left| left.saturating_duration_since(start) / 2)
    }

    /// Learns from a request with no frames.
    pub fn asked(&mut self, took: Duration) {
        let if_connected = (took + LEAD).min(USUAL_ROUND_TRIP);
        self.round_trip = if_connected.max(took.min(LEEWAY) / ROUND_TRIPS_TO_ASK);
        self.asking_time = took;
        self.reconnected();
    }

    /// Notes that the link's connections have been dropped.
    pub fn reconnected(&mut self) {
        self.short_requests = REQUESTS_WITH_HANDSHAKES;
    }

    /// Whether a request that started at `start` should have reached its node by now.
    pub fn has_arrived(&self, bytes: usize, start: Instant) -> bool {
        start.elapsed() > self.expected(bytes) + self.round_trip
    }

    /// What the handshakes add to the first request after a cut.
    pub fn connecting_time(&self) -> Duration {
        self.asking_time.saturating_sub(self.round_trip)
    }

    /// Learns from a request that was answered.
    pub fn answered(
        &mut self,
        Sample { bytes, took, is_follower, logging_time, is_all_logged }: Sample,
    ) {
        let grown = self.frame_bytes.map_or(usize::MAX, |bytes| bytes + bytes / 4);
        self.frame_bytes = Some(grown.min(MAX_REQUEST_BYTES));
        let (sample, mean) = (logging_time.min(2 * MAX_LATENCY), self.logging_time);
        let mean = mean.unwrap_or(sample).mul_f64(1.0 - LOGGING_WEIGHT);
        self.logging_time = Some(mean + sample.mul_f64(LOGGING_WEIGHT));
        let sending = took - (logging_time + self.round_trip).min(took * 3 / 4);
        let start = Instant::now() - took;
        let took = sending.saturating_sub(self.lost_to_overlap(start));
        self.last_left = Some(start + sending);

        // A short request mostly measures the round trip.
        let is_telling = is_follower || took > REQUEST_TIME / 2;
        let is_punctual = took <= self.expected(bytes) + LEEWAY;
        self.requests_until_pipelining = match self.requests_until_pipelining {
            _ if !is_all_logged => REQUESTS_AFTER_FAILED_FOLLOWER,
            requests if is_punctual => requests.saturating_sub(is_telling.into()),
            requests => requests.max(1),
        };
        let speed_in = |time: Duration| bytes as f64 / time.as_secs_f64().max(1e-3);
        let (guess, sample) = (self.speed, speed_in(took));
        let speed = if is_follower || (is_telling && is_punctual) {
            guess
                + SPEED_WEIGHT * (sample.clamp(guess / SPEED_SPREAD, guess * SPEED_SPREAD) - guess)
        } else if is_telling {
            // The link may have slowed down, or only this request.
            (guess * sample).sqrt()
        } else {
            guess
        };
        // The link is at least this quick, even if the round trip was far shorter than it is taken to be.
        let least = speed_in(sending + self.round_trip / 2);
        self.speed = speed.max(least).clamp(LEAST_SPEED, MAX_SPEEDUP * guess);
    }

    /// Halves the next request, and its frames.
    pub fn shorten(&mut self) {
        let speed = self.request_bytes() as f64 / self.request_time().as_secs_f64();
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
