//! Requests to the cloud: where they go, when they are sent again, and when they have failed.

mod appointments;
mod cold;
mod failover;
mod held;
mod silence;
mod stream;
mod window;

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use appointments::Appointments;
use bytes::Bytes;
use cellsync_protocol::{Token, WireError, routes};
pub use held::Hold;
use http::{HeaderValue, Method, Response, StatusCode, header};
use parking_lot::{Mutex, MutexGuard};
use silence::Wait;
pub use stream::{Event, UploadStream};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::budget::{Budget, MESSAGE_BYTES, Share};
use crate::failure::{Attempt, Failure};
use crate::probe::{Allowance, Prober};
use crate::reply::{Held, MessageBytes, Reply};
use crate::urls::{Fault, Urls, Visit};
use crate::{Body, Traffic, Transport};

/// A body may take this many times as long to send as expected.
const STALL_FACTOR: u32 = 2;
/// Once every URL has stalled, the timeout grows up to this factor, in case the link is just slow.
const MAX_PATIENCE: u32 = 4;
/// A refusal this soon after word that the cloud is busy is taken to have come with that word.
const SAME_REPLY: Duration = Duration::from_secs(1);

/// The way to the cloud.
#[derive(Debug)]
pub struct Link {
    transport: Arc<dyn Transport>,
    prober: Prober,
    /// Any node takes uploads, while a region's writer answers polls best. So each has its own URL.
    upload_urls: Mutex<Urls>,
    download_urls: Mutex<Urls>,
    upload_allowance: Allowance,
    download_allowance: Allowance,
    heartbeat_allowance: Allowance,
    bearer: HeaderValue,
    /// Tells the cloud this open of the device from any other.
    session: String,
    /// What the last reply to an upload gave as its [`Reply::logging_time`].
    logging_time: Mutex<Duration>,
    /// The round trip of the last stream of uploads.
    stream_round_trip: Mutex<Option<Duration>>,
    stall_timeout: Duration,
    /// Stalls since the last whole reply.
    stalls: AtomicU32,
    /// How often a failure has led to new connections.
    reconnects: AtomicU32,
    /// How often a silent node has been left.
    moves: AtomicU32,
    /// How many held polls in a row have had no first zero in time.
    missed_zeros: AtomicU32,
    /// When a live node's reply last showed that its zeros don't arrive.
    lacked_zeros: Mutex<Option<Instant>>,
    /// How many [short syncs](cold::Hurry) are under way, and word of a new one.
    hurries: AtomicU32,
    hurried: Notify,
    /// When bytes of a reply last arrived.
    heard: Mutex<Option<Instant>>,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    polls: Mutex<Polls>,
    appointments: Appointments,
    /// Wakes whoever watches those counts.
    pub moved: Notify,
    /// Ends the held polls. Whatever has failed another request may have failed them in silence.
    pub interrupted: Notify,
}

/// The polls that have been answered without being held.
#[derive(Clone, Copy, Debug, Default)]
pub struct Polls {
    pub count: u64,
    /// Of their bodies, and those of their replies.
    pub bytes: u64,
}

/// What a request is for.
#[derive(Clone, Copy, Debug, Default)]
pub enum Purpose {
    /// With a `hold`, the cloud may wait for a change.
    Poll { hold: Option<Hold> },
    /// Its reply should begin after `sending_time`.
    Upload { sending_time: Duration },
    #[default]
    Download,
}

impl Purpose {
    /// That of a stream of uploads, whose reply begins at once.
    pub const STREAM: Purpose = Purpose::Upload { sending_time: Duration::ZERO };

    fn hold(self) -> Option<Hold> {
        if let Purpose::Poll { hold } = self { hold } else { None }
    }

    fn sending_time(self) -> Duration {
        if let Purpose::Upload { sending_time } = self { sending_time } else { Duration::ZERO }
    }

    /// The URL that a reply names for the next such request.
    fn hint(self, reply: &Reply) -> Option<&str> {
        let writer = reply.header(routes::WRITER_HEADER);
        match self {
            Purpose::Poll { .. } => writer,
            Purpose::Upload { .. } => reply.header(routes::UPLOAD_TO_HEADER).or(writer),
            Purpose::Download => None,
        }
    }
}

/// What to ask the cloud. Every request is safe to repeat.
#[derive(Default)]
pub struct Request {
    pub purpose: Purpose,
    pub path: String,
    /// With none it is a `GET`.
    pub body: Option<Bytes>,
    /// The offset of the first byte wanted, asked for by `Range`.
    pub skip: u64,
    /// The most bytes wanted. A `GET` asks by `Range`, and any other must say so in its path.
    pub limit: Option<u64>,
    /// What pays for it.
    pub budget: Budget,
    /// For the reply to echo in a header, if its body doesn't show which request it answers.
    pub nonce: Option<String>,
    /// Any more headers.
    pub headers: Vec<(&'static str, String)>,
    /// Whether it is a held poll that follows a cut, whose reply begins at once.
    pub is_resumed: bool,
    /// A header to look for in the reply, and what is set if it is there.
    pub flag: Option<(&'static str, Arc<OnceLock<()>>)>,
}

impl Request {
    pub fn post(
        purpose: Purpose,
        path: String,
        body: impl Into<Bytes>,
        budget: &Budget,
    ) -> Request {
        let (body, budget) = (Some(body.into()), budget.clone());
        Request { purpose, path, body, budget, ..Request::default() }
    }

    fn body_bytes(&self) -> u64 {
        self.body.as_ref().map_or(0, |body| body.len() as u64)
    }
}

impl Link {
    pub fn new(
        transport: Arc<dyn Transport>,
        urls: Urls,
        token: &Token,
        session: String,
        stall_timeout: Duration,
    ) -> Link {
        let mut bearer =
            HeaderValue::try_from(format!("Bearer {}", token.expose())).expect("a token is base64");
        bearer.set_sensitive(true);
        Link {
            prober: Prober::new(transport.clone()),
            transport,
            upload_urls: Mutex::new(urls.clone()),
            download_urls: Mutex::new(urls),
            upload_allowance: Allowance::default(),
            download_allowance: Allowance::default(),
            heartbeat_allowance: Allowance::default(),
            logging_time: Mutex::default(),
            stream_round_trip: Mutex::default(),
            bearer,
            session,
            stall_timeout,
            stalls: 0.into(),
            moves: 0.into(),
            reconnects: 0.into(),
            missed_zeros: 0.into(),
            lacked_zeros: Mutex::default(),
            hurries: 0.into(),
            hurried: Notify::new(),
            heard: Mutex::default(),
            sent_bytes: 0.into(),
            received_bytes: 0.into(),
            polls: Mutex::default(),
            appointments: Appointments::default(),
            moved: Notify::new(),
            interrupted: Notify::new(),
        }
    }

    pub fn url_count(&self) -> usize {
        self.upload_urls.lock().count()
    }

    fn urls(&self, purpose: Purpose) -> MutexGuard<'_, Urls> {
        match purpose {
            Purpose::Upload { .. } => self.upload_urls.lock(),
            Purpose::Poll { .. } | Purpose::Download => self.download_urls.lock(),
        }
    }

    /// Until its first reply a link's speed and round trip are unknown, so deadlines are looser.
    pub fn has_been_answered(&self) -> bool {
        self.received_bytes.load(Relaxed) > 0
    }

    pub fn logging_time(&self) -> Duration {
        *self.logging_time.lock()
    }

    pub fn is_cloud_busy(&self) -> bool {
        self.prober.is_busy()
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { sent: self.sent_bytes.load(Relaxed), received: self.received_bytes.load(Relaxed) }
    }

    pub fn polls(&self) -> Polls {
        *self.polls.lock()
    }

    /// Goes to a URL that takes uploads now, or else says how long that will be.
    pub fn ready_for_uploads(&self) -> Duration {
        self.upload_urls.lock().skip_resting()
    }

    /// Goes to a URL that takes polls and downloads now, or else says how long that will be.
    pub fn ready_for_downloads(&self) -> Duration {
        self.download_urls.lock().skip_resting()
    }

    /// Sends the next request to another URL, or through a balancer to another node.
    pub fn rotate(&self, purpose: Purpose) {
        let mut urls = self.urls(purpose);
        let visit = urls.current();
        urls.failed(&visit, Fault::Node);
        self.transport.reconnect();
    }

    /// Sends a request whose reply is one short message, which `read` checks.
    pub async fn ask<M>(
        &self,
        request: Request,
        read: impl Fn(&[u8]) -> Result<M, WireError>,
    ) -> Attempt<M> {
        let (mut bytes, purpose) = (MessageBytes::default(), request.purpose);
        let sent = request.body_bytes();
        let push = |chunk: &[u8]| {
            if let Purpose::Poll { hold: None } = purpose {
                let mut counts = self.polls.lock();
                counts.count += u64::from(chunk.is_empty());
                counts.bytes += if chunk.is_empty() { sent } else { chunk.len() as u64 };
            }
            bytes.push(chunk)
        };
        self.download(request, push).await?;
        let message = if purpose.hold().is_some() { bytes.after_zeros() } else { bytes.whole() };
        Ok(read(message).inspect_err(|_| self.rotate(purpose))?)
    }

    /// Sends a request, and passes its reply to `sink` as it arrives, beginning with no bytes at its head.
    pub async fn download(
        &self,
        request: Request,
        sink: impl FnMut(&[u8]) -> Attempt<()>,
    ) -> Attempt<()> {
        let (mut visit, mut hint) = (self.urls(request.purpose).current(), None);
        let reconnects = self.reconnects.load(Relaxed);
        let mut share = request.budget.reserve(request.limit.unwrap_or(MESSAGE_BYTES))?;
        // A message's reply arrives whole even if this future is dropped.
        share.is_forfeit = request.limit.is_none();
        let outcome = self.exchange(&mut visit, &request, &share, &mut hint, sink).await;
        share.is_forfeit = false;
        self.conclude(request.purpose, &visit, reconnects, hint, outcome.as_ref().err());
        outcome
    }

    /// Chooses the URL and the connections for what follows a request, which began after so many `reconnects`.
    fn conclude(
        &self,
        purpose: Purpose,
        visit: &Visit,
        reconnects: u32,
        hint: Option<String>,
        failure: Option<&Failure>,
    ) {
        if failure.is_some_and(Failure::is_appointment) {
            self.appointments.note();
        }
        let mut urls = self.urls(purpose);
        let are_all_busy = self.prober.was_busy_within(SAME_REPLY);
        match failure.and_then(Failure::retry_after) {
            Some(pause) if are_all_busy => urls.rest_all(pause),
            Some(pause) => urls.rest(visit, pause),
            None => {}
        }
        match failure {
            None => {
                self.stalls.store(0, Relaxed);
                urls.answered(visit);
            }
            Some(Failure::Local(_) | Failure::Gone | Failure::Budget) => {}
            // Any other node would refuse too, or pass the request on to the one that is too busy.
            Some(Failure::Status { status: StatusCode::TOO_MANY_REQUESTS, .. })
                if are_all_busy || hint.as_ref() == Some(&visit.url) => {}
            Some(failure) => {
                self.stalls.fetch_add(matches!(failure, Failure::Stalled).into(), Relaxed);
                urls.failed(visit, failure.fault());
                if failure.calls_for_new_connections() {
                    // One cut fails every request under way. Reconnecting for each would throw away
                    // the connection that the first one's retry has just opened.
                    let next = reconnects.wrapping_add(1);
                    if self.reconnects.compare_exchange(reconnects, next, Relaxed, Relaxed).is_ok()
                    {
                        self.transport.reconnect();
                    }
                    // A gateway that has answered shows that the link works.
                    let is_gateways = matches!(failure, Failure::Status { message: None, .. });
                    if purpose.hold().is_none() && !is_gateways {
                        self.interrupted.notify_waiters();
                    }
                }
            }
        }
        let is_back = |url: &str, since| self.prober.has_been_healthy_since(url, since);
        if let Some(in_doubt) = hint.and_then(|hint| urls.follow(&hint, is_back)) {
            drop(self.prober.is_healthy(&in_doubt));
        }
    }

    async fn exchange(
        &self,
        visit: &mut Visit,
        request: &Request,
        share: &Share,
        hint: &mut Option<String>,
        mut sink: impl FnMut(&[u8]) -> Attempt<()>,
    ) -> Attempt<()> {
        let patience = self.patience();
        let reply = match request.purpose.hold() {
            Some(hold) if !request.is_resumed => {
                Ok(self.send_held(&visit.url, request, hold, patience).await)
            }
            _ => {
                let deadline = patience + STALL_FACTOR * request.purpose.sending_time();
                let wait = Wait::begin(self, request.purpose, visit);
                let reply =
                    timeout(deadline, self.send_until_answered(visit, request, patience)).await;
                wait.end();
                reply
            }
        };
        let mut reply = reply.map_err(|_| Failure::Stalled)??;
        if let Some(hold) = request.purpose.hold().filter(|_| request.is_resumed) {
            let silence = self.longest_silence(hold, true, patience);
            reply.hold(Held { until: Instant::now() + hold.length, silence });
        }
        *hint = request.purpose.hint(&reply).map(str::to_owned);
        reply.check(request.nonce.as_deref()).await?;
        if let Some((_, flag)) = request.flag.as_ref().filter(|it| reply.header(it.0).is_some()) {
            _ = flag.set(());
        }
        let mut unwanted = reply.bytes_before(request.skip)?;
        sink(&[])?;
        let mut taken = 0;
        while let Some(chunk) = self.next_chunk(&mut reply, visit, request.purpose).await? {
            let skipped = unwanted.min(chunk.len() as u64);
            unwanted -= skipped;
            sink(&chunk[skipped as usize..])?;
            self.count_received(chunk.len());
            taken += chunk.len() as u64 - skipped;
            // A proxy may send more than the limit.
            if !share.pay(chunk.len() as u64) && request.limit.is_some() {
                return Err(Failure::Budget);
            }
        }
        if request.limit == Some(taken) { Err(Failure::Budget) } else { Ok(()) }
    }

    async fn send(&self, url: &str, request: &Request) -> Attempt<Response<Body>> {
        let Request { purpose, path, body, skip, limit, budget, nonce, headers, .. } = request;
        budget.spend(request.body_bytes())?;
        let mut head =
            self.request_head(if body.is_some() { Method::POST } else { Method::GET }, url, path);
        if let Purpose::Poll { .. } = purpose {
            head = head.header(routes::SESSION_HEADER, &self.session);
        }
        if body.is_none() && (*skip > 0 || limit.is_some()) {
            let last = limit.map(|limit| skip.saturating_add(limit - 1).to_string());
            head = head.header(header::RANGE, format!("bytes={skip}-{}", last.unwrap_or_default()));
        }
        if let Some(hold) = purpose.hold() {
            head = head.header(routes::HOLD_HEADER, hold.length.as_secs());
            head = head.header(routes::KEEP_ALIVE_HEADER, hold.keep_alive.as_secs());
        }
        if let Some(nonce) = nonce {
            head = head.header(routes::NONCE_HEADER, nonce);
        }
        for (name, value) in headers {
            head = head.header(*name, value);
        }
        let body = body.clone().unwrap_or_default();
        self.count(&self.sent_bytes, body.len() as u64);
        let request = head.body(body).map_err(io::Error::other).map_err(Failure::Cut)?;
        let reply = self.transport.send(request).await.map_err(Failure::Cut)?;
        self.prober.note_load(reply.headers());
        Ok(reply)
    }

    fn request_head(&self, method: Method, url: &str, path: &str) -> http::request::Builder {
        let head = http::Request::builder().method(method).uri(format!("{url}{path}"));
        head.header(header::AUTHORIZATION, &self.bearer)
    }

    /// How long a request may go without progress.
    fn patience(&self) -> Duration {
        let (stalls, urls) = (self.stalls.load(Relaxed), self.url_count() as u32);
        // A cold link sends no probes, so its URL gets less time if there are others to try.
        if urls > 1 && stalls < urls && self.is_cold() {
            return self.stall_timeout / 2;
        }
        // Uploads and downloads each stall once at each URL.
        self.stall_timeout * (1 + stalls / (2 * urls)).min(MAX_PATIENCE)
    }

    fn count_received(&self, bytes: usize) {
        *self.heard.lock() = Some(Instant::now());
        self.count(&self.received_bytes, bytes as u64);
    }

    fn count(&self, counter: &AtomicU64, bytes: u64) {
        counter.fetch_add(bytes, Relaxed);
        self.moved.notify_waiters();
    }
}
