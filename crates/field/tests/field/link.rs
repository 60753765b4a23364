//! A tablet's link to the node, with a speed, a round trip and an interceptor of the test's choosing.

mod files;
mod streams;

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, Request, Response, Uri};
use bytes::Bytes;
use cellsync::{Body, Transport, UploadPieces};
use cellsync_host::Clock;
use cellsync_protocol::sealed_len;
use cellsync_protocol::v2::{Frame, open};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tower::ServiceExt;

const PACKET_BYTES: usize = 1000;
/// What a short write costs beside its data: a TLS record, and IPv6 and TCP headers for its packet
/// and for the acknowledgement.
const WRITE_OVERHEAD_BYTES: usize = 22 + 2 * 72;
/// The first line, and the headers that HTTP itself adds, such as `Host`, `Date` and the length.
const HEAD_OVERHEAD_BYTES: usize = 90;

/// What happens to one request.
pub enum Delivery {
    Passes,
    /// The link drops after this many bytes of the request's body.
    RequestCut(usize),
    /// Or after this many of the reply's.
    ReplyCut(usize),
    /// Something else answers, and the node hears nothing.
    Answered(Response<Body>),
    /// The tablet refuses the other side's certificate.
    CertificateRefused,
    /// Something takes the connection, and closes it during the handshake.
    HandshakeDropped,
    /// Nothing ever answers.
    Ignored,
}

impl Delivery {
    /// How many bytes of the request, and of the reply, get between the tablet and the node.
    fn cuts(&self) -> (usize, usize) {
        match *self {
            Delivery::Passes => (usize::MAX, usize::MAX),
            Delivery::RequestCut(bytes) => (bytes, 0),
            Delivery::ReplyCut(bytes) => (usize::MAX, bytes),
            _ => (0, 0),
        }
    }
}

/// A link that is cut at the end of each stretch.
#[derive(Clone, Copy)]
pub struct Stretches {
    pub since: Instant,
    pub length: Duration,
    /// How much of each stretch it takes to connect again.
    pub handshake: Duration,
}

impl Stretches {
    /// The time for which the present stretch carries requests.
    fn current(self) -> Range<Instant> {
        let past = self.since.elapsed().as_millis() / self.length.as_millis();
        let start = self.since + self.length * past as u32;
        start + self.handshake..start + self.length
    }
}

type Air = tokio::sync::Mutex<()>;
type Interceptor = dyn FnMut(&mut Request<Bytes>) -> Delivery + Send;

pub struct Link {
    this: Weak<Link>,
    pub node: Arc<Mutex<Router>>,
    /// The time that a byte takes, and a round trip.
    pub pace: Mutex<(Duration, Duration)>,
    /// Held while a packet is in the air towards the node, so that requests share the link.
    uplink: Arc<Air>,
    downlink: Arc<Air>,
    interceptor: Mutex<Box<Interceptor>>,
    /// A host from which no reply comes any more, even to a request that is under way.
    pub silent: Mutex<Option<String>>,
    /// A host whose replies wait until then.
    pub paused: Mutex<Option<(String, Instant)>>,
    /// When each request was made, and to which URL.
    pub requests: Mutex<Vec<(Instant, String)>>,
    /// When each upload that the node has answered set off.
    pub uploads_that_arrived: Mutex<Vec<Instant>>,
    /// How long the node takes over an upload that has arrived.
    pub confirmation_time: Mutex<Duration>,
    /// How long a proxy that passes on only whole replies waits for one, if there is such a proxy.
    pub buffering_limit: Mutex<Option<Duration>>,
    /// Cuts that come by the clock, if there are any.
    pub stretches: Mutex<Option<Stretches>>,
    /// How often the tablet has dropped its connections.
    pub reconnects: AtomicU64,
    /// The connections made before this many reconnects lead to a lost node.
    lost_before: AtomicU64,
    /// All that the link has carried, with the overhead of HTTP, TLS and TCP.
    pub wire_bytes: Arc<AtomicU64>,
    /// The bodies that either end has sent, whether or not the other read them, less what the
    /// cut of a reply has kept off the link.
    pub body_bytes: Arc<AtomicU64>,
    /// The bytes of requests' bodies that have had their time in the air.
    pub uplink_bytes: Arc<AtomicU64>,
    /// The longest that a reply has kept a connection idle.
    pub longest_silence: Arc<Mutex<Duration>>,
    /// How many processes have used it.
    pub opens: AtomicU64,
    /// The calendar of those processes.
    pub clock: Arc<dyn Clock>,
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Link")
    }
}

impl Link {
    pub fn new(node: Arc<Mutex<Router>>, clock: Arc<dyn Clock>) -> Arc<Link> {
        let pace = Mutex::new((Duration::ZERO, Duration::from_millis(2)));
        Arc::new_cyclic(|this| Link {
            this: this.clone(),
            node,
            pace,
            uplink: Arc::default(),
            downlink: Arc::default(),
            interceptor: Mutex::new(Box::new(|_| Delivery::Passes)),
            silent: Mutex::default(),
            paused: Mutex::default(),
            requests: Mutex::default(),
            uploads_that_arrived: Mutex::default(),
            confirmation_time: Mutex::default(),
            buffering_limit: Mutex::default(),
            stretches: Mutex::default(),
            reconnects: 0.into(),
            lost_before: 0.into(),
            wire_bytes: Arc::default(),
            body_bytes: Arc::default(),
            uplink_bytes: Arc::default(),
            longest_silence: Arc::default(),
            opens: 0.into(),
            clock,
        })
    }

    /// 200 kbps each way, with 200 ms for a round trip.
    pub fn throttle(&self) {
        *self.pace.lock() = (Duration::from_micros(40), Duration::from_millis(200));
    }

    pub fn intercept(
        &self,
        interceptor: impl FnMut(&mut Request<Bytes>) -> Delivery + Send + 'static,
    ) {
        *self.interceptor.lock() = Box::new(interceptor);
    }

    /// Silences the connections that are open now, as when a balancer's node is destroyed.
    pub fn lose_connections(&self) {
        self.lost_before.store(self.reconnects.load(Relaxed) + 1, Relaxed);
    }

    fn count_head(&self, headers: &HeaderMap, more: usize) {
        let lines = headers.iter().map(|(name, value)| name.as_str().len() + value.len() + 4);
        let bytes = lines.sum::<usize>() + more + HEAD_OVERHEAD_BYTES + WRITE_OVERHEAD_BYTES;
        self.wire_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn heal(&self) {
        self.intercept(|_| Delivery::Passes);
    }
}

/// Whether a request is an upload with frames.
pub fn carries_writes(request: &Request<Bytes>) -> bool {
    let body = request.body();
    request.uri().path().ends_with("/upload") && sealed_len(body).unwrap() < body.len()
}

/// How a busy node refuses captures.
pub fn no_seat() -> Delivery {
    let body = r#"{"error": {"code": "overloaded", "message": "no seat"}}"#;
    Delivery::Answered(reply(429, &[("retry-after", "60"), ("cellsync-busy", "1")], body))
}

pub fn has_captures(upload: &[u8]) -> bool {
    let frames = sealed_len(upload).ok().and_then(|head| upload.get(head..)).unwrap_or_default();
    let first = sealed_len(frames).ok().and_then(|len| open::<Frame>(&frames[..len]).ok());
    first.is_some_and(|frame| frame.writes[0].payload.is_some())
}

pub fn reply(status: u16, headers: &[(&str, &str)], body: &'static str) -> Response<Body> {
    let head = headers
        .iter()
        .fold(Response::builder().status(status), |head, (name, value)| head.header(*name, *value));
    head.body(stream::iter([Ok(Bytes::from(body))]).boxed()).unwrap()
}

fn reset() -> io::Error {
    io::ErrorKind::ConnectionReset.into()
}

/// Passes the first `cut` bytes at `per_byte`, and then fails unless that was all.
fn paced(
    bytes: Bytes,
    cut: usize,
    per_byte: Duration,
    air: Arc<Air>,
) -> impl Stream<Item = io::Result<Bytes>> {
    let passed = bytes.slice(..cut.min(bytes.len()));
    let packets: Vec<_> =
        passed.chunks(PACKET_BYTES).map(|packet| Ok(passed.slice_ref(packet))).collect();
    let end = (cut < bytes.len()).then(|| Err(reset()));
    stream::iter(packets.into_iter().chain(end)).and_then(move |packet| {
        let turn = air.clone().lock_owned();
        async move {
            let _turn = turn.await;
            sleep(per_byte * packet.len() as u32).await;
            Ok(packet)
        }
    })
}

/// Fails at `cut`, unless `body` has ended by then.
fn cut_at(cut: Option<Instant>, body: Body) -> Body {
    let Some(cut) = cut else { return body };
    let end = stream::once(async move { (Instant::now() >= cut).then(|| Err(reset())) });
    body.take_until(sleep_until(cut)).chain(end.filter_map(async |end| end)).boxed()
}

#[async_trait::async_trait]
impl Transport for Link {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        self.within_stretch(|cut| self.carry(request, cut)).await
    }

    async fn send_stream(&self, request: Request<UploadPieces>) -> io::Result<Response<Body>> {
        if self.buffering_limit.lock().is_some() {
            return WholeRequests(self).send_stream(request).await;
        }
        if request.uri().path().contains("/files/") {
            return self
                .within_stretch(|_| files::carry(self.this.upgrade().unwrap(), request))
                .await;
        }
        self.within_stretch(|cut| streams::carry(self.this.upgrade().unwrap(), request, cut)).await
    }

    fn reconnect(&self) {
        self.reconnects.fetch_add(1, Relaxed);
    }
}

/// A proxy that passes a request on once it has all of it.
#[derive(Debug)]
struct WholeRequests<'a>(&'a Link);

#[async_trait::async_trait]
impl Transport for WholeRequests<'_> {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        self.0.send(request).await
    }
}

impl Link {
    /// Makes an `exchange`, which is told when the link will be cut.
    async fn within_stretch<F: Future<Output = io::Result<Response<Body>>>>(
        &self,
        exchange: impl FnOnce(Option<Instant>) -> F,
    ) -> io::Result<Response<Body>> {
        let stretch = self.stretches.lock().map(Stretches::current);
        let Some(Range { start, end }) = stretch else { return exchange(None).await };
        sleep_until(start).await;
        let reply = tokio::time::timeout_at(end, exchange(Some(end))).await;
        Ok(reply.map_err(|_| reset())??.map(|body| cut_at(Some(end), body)))
    }

    fn decide(&self, request: &mut Request<Bytes>) -> Delivery {
        self.requests.lock().push((Instant::now(), request.uri().to_string()));
        self.interceptor.lock()(request)
    }

    /// Whether a connection to `uri` that was made after so many `reconnects` leads to a lost node.
    fn is_silent(&self, uri: &Uri, reconnects: u64) -> bool {
        uri.host() == self.silent.lock().as_deref() || reconnects < self.lost_before.load(Relaxed)
    }

    async fn until_resumed(&self, uri: &Uri) {
        let pause = self.paused.lock().clone().filter(|pause| Some(&*pause.0) == uri.host());
        if let Some((_, end)) = pause {
            sleep_until(end).await;
        }
    }

    fn send_up(&self, bytes: Bytes, cut: usize) -> Body {
        let (per_byte, counter) = (self.pace.lock().0, self.uplink_bytes.clone());
        let count = move |packet: &Bytes| _ = counter.fetch_add(packet.len() as u64, Relaxed);
        paced(bytes, cut, per_byte, self.uplink.clone()).inspect_ok(count).boxed()
    }

    async fn carry(
        &self,
        mut request: Request<Bytes>,
        cut: Option<Instant>,
    ) -> io::Result<Response<Body>> {
        let (delivery, (per_byte, round_trip)) = (self.decide(&mut request), *self.pace.lock());
        let (uri, connection) = (request.uri().clone(), self.reconnects.load(Relaxed));
        let is_silent = || self.is_silent(&uri, connection);
        let (sent, is_upload) = (Instant::now(), carries_writes(&request));
        self.count_head(request.headers(), request.uri().path().len() + request.body().len());
        self.body_bytes.fetch_add(request.body().len() as u64, Relaxed);
        sleep(round_trip / 2).await;
        let (request_cut, reply_cut) = match delivery {
            _ if is_silent() => return std::future::pending().await,
            Delivery::Answered(reply) => return Ok(reply),
            Delivery::CertificateRefused => return Err(io::ErrorKind::InvalidData.into()),
            Delivery::HandshakeDropped => return Err(io::ErrorKind::ConnectionAborted.into()),
            Delivery::Ignored => return std::future::pending().await,
            delivery => delivery.cuts(),
        };
        let request = request.map(|body| {
            axum::body::Body::from_stream(cut_at(cut, self.send_up(body, request_cut)))
        });
        let node = self.node.lock().clone();
        let answered = async {
            let Ok(reply) = tokio::spawn(node.oneshot(request)).await?;
            io::Result::Ok(reply)
        };
        let limit = *self.buffering_limit.lock();
        let (mut head, body) = match limit {
            Some(limit) => match timeout(limit, async { buffered(answered.await?).await }).await {
                Ok(reply) => reply?.into_parts(),
                Err(_) => return Ok(reply(504, &[], "")),
            },
            None => answered.await?.into_parts(),
        };
        let confirmation_time = *self.confirmation_time.lock();
        if is_upload && !confirmation_time.is_zero() {
            sleep(confirmation_time).await;
            head.headers
                .insert("cellsync-logging-ms", (confirmation_time.as_millis() as u64).into());
        }
        self.until_resumed(&uri).await;
        sleep(round_trip / 2).await;
        if is_silent() {
            return std::future::pending().await;
        }
        if reply_cut == 0 {
            return Err(reset());
        }
        self.uploads_that_arrived.lock().extend(is_upload.then_some(sent));
        self.count_head(&head.headers, 0);

        let (air, wire_bytes) = (self.downlink.clone(), self.wire_bytes.clone());
        let (silence, mut heard, mut left) = (self.longest_silence.clone(), sent, reply_cut);
        let body_bytes = self.body_bytes.clone();
        let link = self.this.clone();
        let is_lost = move || link.upgrade().is_some_and(|it| it.is_silent(&uri, connection));
        let body = body.into_data_stream().map_err(io::Error::other).map_ok(move |chunk| {
            body_bytes.fetch_add(chunk.len().min(left) as u64, Relaxed);
            wire_bytes.fetch_add((chunk.len() + WRITE_OVERHEAD_BYTES) as u64, Relaxed);
            let mut silence = silence.lock();
            *silence = std::mem::replace(&mut heard, Instant::now()).elapsed().max(*silence);
            let cut = left;
            left = left.saturating_sub(chunk.len());
            paced(chunk, cut, per_byte, air.clone())
        });
        let body = body.try_flatten().then(move |packet| {
            let is_lost = is_lost();
            async move { if is_lost { std::future::pending().await } else { packet } }
        });
        Ok(Response::from_parts(head, body.boxed()))
    }
}

async fn buffered(reply: Response<axum::body::Body>) -> io::Result<Response<axum::body::Body>> {
    let (head, body) = reply.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.map_err(io::Error::other)?;
    Ok(Response::from_parts(head, body.into()))
}
