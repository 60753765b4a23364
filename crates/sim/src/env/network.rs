//! The network between nodes, tablets and the back office.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use anyhow::anyhow;
use axum::Router;
use axum::body::Body;
use bytes::Bytes;
use cellsync_protocol::routes::HOLD_HEADER;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tower::ServiceExt;

use crate::env::process::Process;
use crate::faults::Fault;
use crate::sim::Sim;

/// The odds of each fault in each request.
pub(crate) const ODDS: f64 = 0.02;
/// A request that a node takes longer over has hung. This outlasts a whole period of faults, and
/// then the longest pause and the longest store timeout.
const LONGEST_REQUEST: Duration = Duration::from_secs(130);

pub(crate) fn reset() -> io::Error {
    io::ErrorKind::ConnectionReset.into()
}

/// A reply's body, as it arrives.
pub(crate) type Chunks = BoxStream<'static, io::Result<Bytes>>;

/// Where the nodes listen.
#[derive(Debug)]
pub(crate) struct Network {
    sim: Sim,
    listeners: Mutex<BTreeMap<String, (Router, Process)>>,
    /// From and to. One way is enough to be cut off.
    pub partitions: Mutex<BTreeSet<(String, String)>>,
    /// Each request that a node is working on holds a clone.
    in_progress: Mutex<Arc<()>>,
}

impl Network {
    pub fn new(sim: &Sim) -> Arc<Network> {
        let (listeners, partitions, in_progress) = Default::default();
        Arc::new(Network { sim: sim.clone(), listeners, partitions, in_progress })
    }

    pub fn listen(&self, url: &str, router: Router, process: &Process) {
        self.listeners.lock().insert(url.to_owned(), (router, process.clone()));
    }

    /// Lets go of the nodes, which refer back to the network.
    pub fn close(&self) {
        self.listeners.lock().clear();
    }

    /// Waits for the requests in progress, so that one that hangs shows before the run ends.
    pub async fn drain(&self) {
        let earlier = std::mem::take(&mut *self.in_progress.lock());
        while Arc::strong_count(&earlier) > 1 {
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// A request and its whole reply.
    pub async fn exchange(&self, url: &str, request: Request<Body>) -> io::Result<Response<Bytes>> {
        let (head, chunks) = self.open(url, request).await?.into_parts();
        Ok(Response::from_parts(head, chunks.try_collect::<Vec<_>>().await?.concat().into()))
    }

    /// A request whose reply may be lost or late. The node goes on with it if the caller gives up,
    /// as behind a proxy, unless it is a held poll.
    pub async fn open(&self, url: &str, request: Request<Body>) -> io::Result<Response<Chunks>> {
        self.sim.sleep_ms(1..30).await;
        let listener = self.listeners.lock().get(url).cloned();
        let (router, node) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        // A server drops the handler of a connection that closes, at whatever point it has reached.
        let is_lost = self.sim.injects(Fault::ReplyLost, ODDS);
        let hold = hold_of(&request);
        let limit = if is_lost { self.sim.millis(0..200) } else { LONGEST_REQUEST + hold };
        let (head_sender, head) = oneshot::channel();
        let (chunk_sender, mut chunks) = mpsc::unbounded_channel();
        let (serving, sim, in_progress) =
            (node.clone(), self.sim.clone(), self.in_progress.lock().clone());
        node.spawn(async move {
            let _guards = (serving.call(), in_progress);
            serving.wait_until_running().await;
            let (uri, began) = (request.uri().clone(), sim.elapsed());
            let serve = async {
                let Ok(response) = router.oneshot(request).await;
                let (head, body) = response.into_parts();
                serving.wait_until_running().await;
                _ = head_sender.send(head);
                let mut body = body.into_data_stream();
                while let Ok(chunk) = body.try_next().await {
                    serving.wait_until_running().await;
                    let is_end = chunk.is_none();
                    _ = chunk_sender.send(chunk);
                    if is_end {
                        break;
                    }
                }
            };
            tokio::select! {
                biased;
                () = serve => {}
                () = chunk_sender.closed(), if !hold.is_zero() => {}
                () = sleep(limit) => if !is_lost {
                    sim.fail(anyhow!("a request for {uri} hangs, since {began:?}"));
                }
            }
        });
        let head = head.await.ok().filter(|_| !is_lost).ok_or_else(reset)?;
        let is_late = self.sim.injects(Fault::ReplyLate, ODDS / 2.);
        self.sim.sleep_ms(if is_late { 1000..15_000 } else { 1..30 }).await;
        // A body that was never ended is one whose connection broke.
        let next = move |context: &mut Context| {
            chunks.poll_recv(context).map(|chunk| chunk.ok_or_else(reset).transpose())
        };
        Ok(Response::from_parts(head, stream::poll_fn(next).boxed()))
    }
}

/// For how long a poll asks to be held. It is zero for any other request.
pub(crate) fn hold_of<B>(request: &Request<B>) -> Duration {
    let seconds =
        request.headers().get(HOLD_HEADER).and_then(|text| text.to_str().ok()?.parse().ok());
    Duration::from_secs(seconds.unwrap_or(0))
}

/// One node's way to the others.
pub(crate) struct PeerLink {
    pub network: Arc<Network>,
    pub url: String,
    pub process: Process,
}

#[async_trait::async_trait]
impl cellsync_cloud::Peers for PeerLink {
    async fn send(&self, url: &str, request: Request<Bytes>) -> io::Result<Response<Bytes>> {
        self.cross(&self.url, url).await?;
        let reply = self.network.exchange(url, request.map(Body::from)).await;
        self.cross(url, &self.url).await?;
        reply
    }
}

impl PeerLink {
    /// A partition is silent. Once it heals, TCP either delivers what it held or resets.
    async fn cross(&self, from: &str, to: &str) -> io::Result<()> {
        let (sim, path) = (&self.network.sim, (from.to_owned(), to.to_owned()));
        let is_cut = || self.network.partitions.lock().contains(&path);
        self.process.wait_until_running().await;
        if !is_cut() {
            return Ok(());
        }
        sim.record(Fault::NodeCutOff);
        while is_cut() {
            sim.sleep_ms(1000..5000).await;
        }
        self.process.wait_until_running().await;
        if sim.chance(0.5) { Ok(()) } else { Err(reset()) }
    }
}
