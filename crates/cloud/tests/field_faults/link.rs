//! A tablet's link to the node, with a speed, a round trip and a meddler of the test's choosing.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::Router;
use axum::http::{Request, Response};
use bytes::Bytes;
use cellsync::{Body, Transport};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

const PACKET_BYTES: usize = 1000;

/// What befalls one request.
pub enum Fate {
    Passes,
    /// The link drops after this many bytes of the request's body.
    RequestCut(usize),
    /// Or after this many of the reply's.
    ReplyCut(usize),
    /// Something else answers, and the node hears nothing.
    Answered(Response<Body>),
    /// Nothing ever answers.
    Ignored,
}

type Air = tokio::sync::Mutex<()>;
type Meddler = dyn FnMut(&mut Request<Bytes>) -> Fate + Send;

pub struct Link {
    pub node: Arc<Mutex<Router>>,
    /// The time that a byte takes, and a round trip.
    pub pace: Mutex<(Duration, Duration)>,
    /// Held while a packet is in the air towards the node, so that requests share the link.
    uplink: Arc<Air>,
    downlink: Arc<Air>,
    meddler: Mutex<Box<Meddler>>,
    /// A host from which no reply comes any more, even to a request that is under way.
    pub silent: Mutex<Option<String>>,
    /// When each request was made, and to which URL.
    pub requests: Mutex<Vec<(Instant, String)>>,
    /// How many processes have used it.
    pub opens: AtomicU64,
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Link")
    }
}

impl Link {
    pub fn new(node: Arc<Mutex<Router>>) -> Arc<Link> {
        let pace = Mutex::new((Duration::ZERO, Duration::from_millis(2)));
        Arc::new(Link {
            node,
            pace,
            uplink: Arc::default(),
            downlink: Arc::default(),
            meddler: Mutex::new(Box::new(|_| Fate::Passes)),
            silent: Mutex::default(),
            requests: Mutex::default(),
            opens: 0.into(),
        })
    }

    /// 200 kbps each way, with 200 ms for a round trip.
    pub fn throttle(&self) {
        *self.pace.lock() = (Duration::from_micros(40), Duration::from_millis(200));
    }

    pub fn meddle(&self, meddler: impl FnMut(&mut Request<Bytes>) -> Fate + Send + 'static) {
        *self.meddler.lock() = Box::new(meddler);
    }

    pub fn heal(&self) {
        self.meddle(|_| Fate::Passes);
    }
}

/// Whether a request is an upload with frames.
pub fn carries_writes(request: &Request<Bytes>) -> bool {
    let body = request.body();
    request.uri().path().ends_with("/upload")
        && cellsync_protocol::sealed_len(body).unwrap() < body.len()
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

#[async_trait::async_trait]
impl Transport for Link {
    async fn send(&self, mut request: Request<Bytes>) -> io::Result<Response<Body>> {
        self.requests.lock().push((Instant::now(), request.uri().to_string()));
        let (fate, (per_byte, round_trip)) = (self.meddler.lock()(&mut request), *self.pace.lock());
        let host = request.uri().host().map(str::to_owned);
        sleep(round_trip / 2).await;
        let (request_cut, reply_cut) = match fate {
            _ if host == *self.silent.lock() => return std::future::pending().await,
            Fate::Passes => (usize::MAX, usize::MAX),
            Fate::RequestCut(bytes) => (bytes, 0),
            Fate::ReplyCut(bytes) => (usize::MAX, bytes),
            Fate::Answered(reply) => return Ok(reply),
            Fate::Ignored => return std::future::pending().await,
        };
        let request = request.map(|body| {
            axum::body::Body::from_stream(paced(body, request_cut, per_byte, self.uplink.clone()))
        });
        let node = self.node.lock().clone();
        let Ok(reply) = tokio::spawn(node.oneshot(request)).await?;
        sleep(round_trip / 2).await;
        if host == *self.silent.lock() {
            return std::future::pending().await;
        }
        let (head, body) = reply.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.map_err(io::Error::other)?;
        if reply_cut == 0 {
            return Err(reset());
        }
        Ok(Response::from_parts(
            head,
            paced(body, reply_cut, per_byte, self.downlink.clone()).boxed(),
        ))
    }
}
