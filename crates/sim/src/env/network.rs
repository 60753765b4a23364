//! The network between nodes, tablets and the back office.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::Router;
use axum::body::Body;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tower::ServiceExt;

use crate::env::process::Process;
use crate::faults::Fault;
use crate::sim::Sim;
use crate::tablet::observer::LinkObserver;

/// The odds of each fault in each request.
const ODDS: f64 = 0.02;

fn reset() -> io::Error {
    io::ErrorKind::ConnectionReset.into()
}

/// Where the nodes listen.
#[derive(Debug)]
pub(crate) struct Network {
    sim: Sim,
    listeners: Mutex<BTreeMap<String, (Router, Process)>>,
    /// From and to. One way is enough to be cut off.
    pub partitions: Mutex<BTreeSet<(String, String)>>,
}

impl Network {
    pub fn new(sim: &Sim) -> Arc<Network> {
        let (listeners, partitions) = Default::default();
        Arc::new(Network { sim: sim.clone(), listeners, partitions })
    }

    pub fn listen(&self, url: &str, router: Router, process: &Process) {
        self.listeners.lock().insert(url.to_owned(), (router, process.clone()));
    }

    /// Lets go of the nodes, which refer back to the network.
    pub fn close(&self) {
        self.listeners.lock().clear();
    }

    /// A request whose reply may be lost or late. The node goes on with it if the caller gives up.
    pub async fn exchange(&self, url: &str, request: Request<Body>) -> io::Result<Response<Bytes>> {
        self.sim.sleep_ms(1..30).await;
        let listener = self.listeners.lock().get(url).cloned();
        let (router, node) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        // A server drops the handler of a connection that closes, at whatever point it has reached.
        let is_lost = self.sim.injects(Fault::ReplyLost, ODDS);
        let patience = self.sim.millis(if is_lost { 0..200 } else { 600_000..600_001 });
        let (sender, reply) = oneshot::channel();
        let serving = node.clone();
        node.spawn(async move {
            let _call = serving.call();
            serving.wait_until_running().await;
            let handle = async {
                let Ok(response) = router.oneshot(request).await;
                let (head, body) = response.into_parts();
                Some(Response::from_parts(head, axum::body::to_bytes(body, usize::MAX).await.ok()?))
            };
            if let Ok(Some(response)) = tokio::time::timeout(patience, handle).await {
                serving.wait_until_running().await;
                let _ = sender.send(response);
            }
        });
        let reply = reply.await.ok().filter(|_| !is_lost).ok_or_else(reset)?;
        let is_late = self.sim.injects(Fault::ReplyLate, ODDS / 2.);
        self.sim.sleep_ms(if is_late { 1000..15_000 } else { 1..30 }).await;
        Ok(reply)
    }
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
        let pass = async |from: &str, to: &str| {
            self.process.wait_until_running().await;
            if self.network.partitions.lock().contains(&(from.to_owned(), to.to_owned())) {
                self.network.sim.record(Fault::NodeCutOff);
                std::future::pending().await
            }
        };
        pass(&self.url, url).await;
        let reply = self.network.exchange(url, request.map(Body::from)).await;
        pass(url, &self.url).await;
        reply
    }
}

/// A tablet's way to the cloud, through whatever a field site has.
#[derive(Debug)]
pub(crate) struct TabletLink {
    pub network: Arc<Network>,
    pub process: Process,
    pub offline: Arc<AtomicBool>,
    pub observer: Arc<LinkObserver>,
    /// The last reply for each path, for a bad cache to serve again.
    pub replies: Mutex<BTreeMap<String, Response<Bytes>>>,
}

impl TabletLink {
    /// Some of `bytes`, perhaps with a flipped bit, in pieces that take time to arrive.
    fn carry(&self, bytes: Bytes, cut: Fault) -> BoxStream<'static, io::Result<Bytes>> {
        let (sim, mut bytes) = (self.network.sim.clone(), Vec::from(bytes));
        let len = bytes.len() as u64;
        if len > 0 && sim.injects(Fault::BitFlippedInFlight, ODDS / 4.) {
            bytes[sim.range(0..len) as usize] ^= 1 << sim.range(0..8);
        }
        let is_cut = len > 0 && sim.injects(cut, 3. * ODDS);
        if is_cut {
            bytes.truncate(sim.range(0..len) as usize);
        }
        let pieces = bytes.chunks(sim.range(len / 3..len + 1) as usize + 1);
        let mut pieces: Vec<_> = pieces.map(|piece| Ok(Bytes::copy_from_slice(piece))).collect();
        pieces.extend(is_cut.then(|| Err(reset())));
        let delay = move |piece| {
            let delay = sim.millis(0..60);
            async move {
                tokio::time::sleep(delay).await;
                piece
            }
        };
        stream::iter(pieces).then(delay).boxed()
    }
}

#[async_trait::async_trait]
impl cellsync::Transport for TabletLink {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<cellsync::Body>> {
        let (sim, _call) = (&self.network.sim, self.process.call());
        self.process.wait_until_running().await;
        if self.offline.load(Relaxed) {
            sim.record(Fault::TabletOffline);
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        self.observer.sends(request.body());
        let url = format!("https://{}", request.uri().host().unwrap_or_default());
        let path = request.uri().path().to_owned();

        if sim.injects(Fault::RequestRepeated, ODDS) {
            let (network, url, repeat) = (self.network.clone(), url.clone(), request.clone());
            tokio::spawn(async move {
                network.sim.sleep_ms(0..25_000).await;
                network.exchange(&url, repeat.map(Body::from)).await
            });
        }
        let earlier = self.replies.lock().get(&path).cloned();
        let reply = if sim.injects(Fault::LoginPage, ODDS / 2.) {
            Response::new(Bytes::from("<html>Accept the terms to use the Wi-Fi</html>"))
        } else if let Some(earlier) = earlier.filter(|_| sim.injects(Fault::ReplyRepeated, ODDS)) {
            earlier
        } else {
            let request =
                request.map(|body| Body::from_stream(self.carry(body, Fault::RequestCut)));
            self.network.exchange(&url, request).await?
        };
        tracing::debug!("link: {url}{path}: {} {:.200?}", reply.status(), reply.body());
        self.replies.lock().insert(path, reply.clone());
        self.process.wait_until_running().await;
        Ok(reply.map(|body| self.carry(body, Fault::ReplyCut)))
    }
}
