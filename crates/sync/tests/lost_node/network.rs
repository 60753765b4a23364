//! One tablet's link as the load test has it, and six nodes, of which its own is lost.

mod streams;

use std::future::pending;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::v2::{self, Frame, Standing, StreamStatus, UploadHead, UploadReply};
use cellsync_protocol::{Deferred, routes, seal, sealed_len};
use cellsync_sync::{Body, Transport, UploadPieces};
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use http::{Request, Response, header};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub const NODES: usize = 6;
pub const REGION: &str = "north";
pub const FRAME_BYTES: usize = 11_000;
/// Of the tablet's one stream. No test gets so far.
pub const LAST_WRITE: u64 = 1 << 20;
const BURST_BYTES: usize = 8400;
const HEAD_BYTES: usize = 400;
const HELLO_BYTES: usize = 1600;
const ROUND_TRIP: Duration = Duration::from_millis(200);
/// How long the cloud takes to move a lost node's regions, and a balancer to leave that node out.
const TAKEOVER: Duration = Duration::from_millis(3200);
const EJECTION: Duration = Duration::from_millis(1500);
/// In a shift change: the node that is paused for 400 ms in every 500, and so stands aside.
const SLOW_NODE: usize = 2;
/// And for how long the download of the region's changes shares the link.
const CATCHING_UP: Duration = Duration::from_secs(90);

/// At 200 kbps.
pub fn air_time(bytes: usize) -> Duration {
    Duration::from_micros(40 * bytes as u64)
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub up_time: Duration,
    pub faults: usize,
}

#[derive(Clone, Debug)]
pub struct Network {
    began: Instant,
    cuts: Arc<[Range<Instant>]>,
    lost_at: Instant,
    /// Whether the region's writer is the lost node too.
    loses_writer: bool,
    /// The node that the cloud names for uploads, unless it is lost.
    named: usize,
    /// Whether the store is quick, one node is slow, and downloads come to an end.
    is_shift_change: bool,
    status: Arc<Mutex<StreamStatus>>,
    state: Arc<Mutex<State>>,
}

#[derive(Debug)]
struct State {
    random: ChaCha8Rng,
    uplink_free: Instant,
    lost_replies: usize,
    idle: Vec<Connection>,
    reconnects: u32,
}

#[derive(Clone, Copy, Debug)]
struct Connection {
    node: usize,
    /// By a cut, or by the balancer.
    ends: Instant,
    reconnects: u32,
}

impl Network {
    /// Node 0 is the one that the cloud names for uploads, and that is lost.
    pub fn new(seed: u64) -> Network {
        let (mut random, began) = (ChaCha8Rng::seed_from_u64(seed), Instant::now());
        let (lost_at, loses_writer) = (
            began + Duration::from_millis(random.random_range(20_000..70_000)),
            seed.is_multiple_of(6),
        );
        let mut time = began;
        let mut after = |mean_s: f64| {
            time += Duration::from_secs_f64(-mean_s * random.random_range(1e-9..1f64).ln());
            time
        };
        let cuts = (0..20).map(|_| after(60.0)..after(3.0)).collect();
        let state =
            State { random, uplink_free: began, lost_replies: 0, idle: Vec::new(), reconnects: 0 };
        let (status, state) = (Arc::default(), Arc::new(Mutex::new(state)));
        Network {
            began,
            cuts,
            lost_at,
            loses_writer,
            named: 0,
            is_shift_change: false,
            status,
            state,
        }
    }

    /// As in the load test with faults, where one tablet in five uploads to the node that is lost.
    pub fn of_shift_change(seed: u64) -> Network {
        let (network, named) = (Network::new(seed), [0, 1, 3, 4, 5][seed as usize % 5]);
        let lost_at = network.began + Duration::from_secs(60);
        Network { lost_at, named, is_shift_change: true, ..network }
    }

    fn is_slow(&self, node: usize) -> bool {
        self.is_shift_change && node == SLOW_NODE
    }

    pub fn usage(&self) -> Usage {
        let now = Instant::now();
        let begun = || self.cuts.iter().filter(|cut| cut.start <= now);
        let down_time: Duration = begun().map(|cut| cut.end.min(now) - cut.start).sum();
        let faults = begun().count() + self.state.lock().lost_replies;
        Usage { up_time: now - self.began - down_time, faults }
    }

    fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.state.lock().random.random_range(range))
    }

    fn next_cut(&self, after: Instant) -> Instant {
        self.cuts.iter().find(|cut| cut.end > after).unwrap().start
    }

    async fn transmit(&self, bytes: usize) {
        let crossed = {
            let free = &mut self.state.lock().uplink_free;
            *free = Instant::now().max(*free) + air_time(bytes);
            *free
        };
        sleep_until(crossed).await;
    }

    /// Waits for something from `node`, which may queue behind a burst of a download.
    async fn receive(&self, node: usize) {
        if node == 0 && Instant::now() >= self.lost_at {
            pending().await
        }
        if self.is_slow(node) {
            sleep(self.millis(0..400)).await;
        }
        let is_downloading = !self.is_shift_change || self.usage().up_time < CATCHING_UP;
        sleep(ROUND_TRIP + self.millis(0..if is_downloading { 336 } else { 1 })).await;
    }

    /// An idle connection, and whether it has yet to be opened.
    fn connection(&self, host: &str) -> (Connection, bool) {
        let (named, now) = (host.strip_prefix("node-").map(|n| n.parse().unwrap()), Instant::now());
        let mut state = self.state.lock();
        state.idle.retain(|idle| idle.ends > now);
        if let Some(at) = state.idle.iter().rposition(|idle| named.is_none_or(|n| n == idle.node)) {
            return (state.idle.remove(at), false);
        }
        // A balancer favours the node that will be lost, so that each tablet is tested.
        let chosen = match now {
            _ if now < self.lost_at => state.random.random_range(0..2),
            _ if now < self.lost_at + EJECTION => state.random.random_range(0..NODES),
            _ => state.random.random_range(1..NODES),
        };
        let (node, mut ends) = (named.unwrap_or(chosen), self.next_cut(now));
        if host == "resetting-balancer" && node == 0 {
            ends = ends.min(self.lost_at + EJECTION);
        }
        (Connection { node, ends, reconnects: state.reconnects }, true)
    }

    /// Logs whole frames, and gives the stream's status.
    async fn log(self, node: usize, upload: Bytes) -> StreamStatus {
        let frames =
            sealed_len(&upload).ok().and_then(|head| upload.get(head..)).unwrap_or_default();
        let [storing, committing] =
            if self.is_shift_change { [10..80, 10..120] } else { [100..300, 100..600] };
        sleep(self.millis(storing)).await;
        if node == 0 && Instant::now() >= self.lost_at {
            pending().await
        }
        if self.loses_writer && Instant::now() >= self.lost_at {
            sleep_until(self.lost_at + TAKEOVER).await;
        }
        sleep(self.millis(committing)).await;
        let mut status = self.status.lock();
        for frame in frames.chunks_exact(FRAME_BYTES) {
            let seq = v2::open::<Frame>(frame).unwrap().first.seq;
            status.logged.insert(seq..seq + 1);
            status.announced = LAST_WRITE;
        }
        status.clone()
    }

    /// What a node makes of a whole upload.
    async fn answer(self, node: usize, upload: Bytes) -> Deferred {
        let UploadHead { nonce, .. } = v2::open(&upload[..sealed_len(&upload).unwrap()]).unwrap();
        if self.is_slow(node) {
            sleep(self.millis(0..1000)).await;
        }
        let (arrived, status) = (Instant::now(), self.clone().log(node, upload).await);
        let least = usize::from(Instant::now() >= self.lost_at + TAKEOVER);
        let headers = [
            (header::CONTENT_TYPE.as_str(), routes::CONTENT_TYPE.into()),
            (routes::LOGGING_HEADER, arrived.elapsed().as_millis().to_string()),
            (routes::UPLOAD_TO_HEADER, format!("https://node-{}", self.named.max(least))),
        ];
        let headers = headers.map(|(name, value)| (name.to_owned(), value.into_bytes())).into();
        let body = v2::seal(&UploadReply {
            nonce,
            standing: Standing { regions: vec![REGION.into()], ..Standing::default() },
            streams: vec![status],
            refused: None,
            damaged_regions: Vec::new(),
            shifts: None,
            is_floor_used: None,
            clues: None,
            others_slots: None,
            comparisons: None,
            conflicts: None,
        });
        Deferred { status: 200, headers, body }
    }

    /// Loses one reply in fifty.
    fn keep_reply(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        let is_lost = state.random.random_bool(0.02);
        state.lost_replies += usize::from(is_lost);
        if is_lost { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }

    /// Makes an `exchange` on a connection to `host`, unless that ends first.
    async fn connected<F: Future<Output = io::Result<Response<Body>>>>(
        &self,
        host: &str,
        exchange: impl FnOnce(Connection) -> F,
    ) -> io::Result<Response<Body>> {
        let (to, is_new) = self.connection(host);
        let reply = async {
            if is_new {
                sleep(ROUND_TRIP).await;
                self.transmit(HELLO_BYTES).await;
                self.receive(to.node).await;
            }
            exchange(to).await
        };
        tokio::select! {
            biased;
            () = sleep_until(to.ends) => Err(io::ErrorKind::ConnectionReset.into()),
            reply = reply => reply,
        }
    }

    async fn exchange(&self, to: Connection, body: Bytes) -> io::Result<Response<Body>> {
        if body.is_empty() {
            self.transmit(HEAD_BYTES / 4).await;
            self.receive(to.node).await;
            let health = Response::builder().status(if self.is_slow(to.node) { 503 } else { 200 });
            return Ok(health.body(self.then_idle(to, stream::empty().boxed())).unwrap());
        }
        let mut arriving =
            Arriving { network: self, node: to.node, upload: body.clone(), bytes: 0 };
        for burst in body.chunks(BURST_BYTES) {
            self.transmit(burst.len()).await;
            arriving.bytes += burst.len();
        }
        self.transmit(HEAD_BYTES).await;
        let answer = self.clone().answer(to.node, std::mem::take(&mut arriving.upload));
        let mut answering = tokio::spawn(answer).map(Result::unwrap);
        let (head, body) = match timeout(Deferred::INTERVAL, &mut answering).await {
            Ok(Deferred { headers, body, .. }) => {
                let head =
                    headers.into_iter().fold(Response::builder(), |head, (n, v)| head.header(n, v));
                (head, stream::iter([Ok(body.into())]).boxed())
            }
            Err(_) => (
                Response::builder().header(Deferred::HEADER, 1),
                self.zeros_until(to.node, answering.boxed()),
            ),
        };
        self.receive(to.node).await;
        self.keep_reply()?;
        Ok(head.body(self.then_idle(to, body)).unwrap())
    }

    /// A deferred reply's body, each part of which sets off on time and arrives in order.
    fn zeros_until(&self, node: usize, mut answering: BoxFuture<'static, Deferred>) -> Body {
        let (network, (sender, parts)) = (self.clone(), mpsc::unbounded());
        tokio::spawn(async move {
            while !sender.is_closed() {
                let message = timeout(Deferred::INTERVAL, &mut answering).await.ok();
                let (network, bytes) = (network.clone(), message.as_ref().map_or(vec![0], seal));
                let arriving = tokio::spawn(async move { network.receive(node).await });
                _ = sender.unbounded_send(arriving.map(|_| Ok(bytes.into())));
                if message.is_some() {
                    break;
                }
            }
        });
        parts.then(|arriving| arriving).boxed()
    }

    /// Ends a reply's body at the next cut, and else gives its connection back afterwards.
    fn then_idle(&self, connection: Connection, body: Body) -> Body {
        let (network, cut) = (self.clone(), connection.ends);
        let end = async move {
            let mut state = network.state.lock();
            if state.reconnects == connection.reconnects {
                state.idle.push(connection);
            }
            (Instant::now() >= cut).then(|| Err(io::ErrorKind::ConnectionReset.into()))
        };
        body.take_until(sleep_until(cut))
            .chain(stream::once(end).filter_map(async |end| end))
            .boxed()
    }
}

/// An upload's body. If it is cut, the node logs the frames that have arrived.
struct Arriving<'a> {
    network: &'a Network,
    node: usize,
    upload: Bytes,
    bytes: usize,
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        let arrived = self.upload.slice(..self.bytes.min(self.upload.len()));
        tokio::spawn(self.network.clone().log(self.node, arrived));
    }
}

#[async_trait::async_trait]
impl Transport for Network {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        let (head, body) = request.into_parts();
        self.connected(head.uri.host().unwrap(), |to| self.exchange(to, body)).await
    }

    async fn send_stream(&self, request: Request<UploadPieces>) -> io::Result<Response<Body>> {
        let (head, pieces) = request.into_parts();
        self.connected(head.uri.host().unwrap(), |to| self.stream(to, pieces)).await
    }

    fn close_idle(&self) {
        self.reconnect();
    }

    fn reconnect(&self) {
        let mut state = self.state.lock();
        state.idle.clear();
        state.reconnects += 1;
    }
}
