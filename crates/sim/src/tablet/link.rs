//! A tablet's way to the cloud, through whatever a field site has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fmt, io};

use axum::body::Body;
use bytes::Bytes;
use cellsync::{UploadPiece, UploadPieces};
use futures::{StreamExt, TryStreamExt, stream};
use http::{Request, Response, Uri};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::observer::LinkObserver;
use crate::env::balancer::Connections;
use crate::env::network::{Chunks, ODDS, hold_of, reset};
use crate::env::process::Process;
use crate::faults::Fault;
use crate::sim::Sim;
use crate::world::World;

pub(crate) struct TabletLink {
    pub world: Arc<World>,
    pub process: Process,
    pub offline: Arc<AtomicBool>,
    pub observer: Arc<LinkObserver>,
    /// The last reply for each path, for a bad cache to serve again.
    pub replies: Mutex<BTreeMap<String, Response<Bytes>>>,
    pub connections: Connections,
}

impl fmt::Debug for TabletLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.observer.fmt(f)
    }
}

#[async_trait::async_trait]
impl cellsync::Transport for TabletLink {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<cellsync::Body>> {
        let (sim, _call) = (&self.world.sim, self.process.call());
        let node = self.connect(request.uri()).await?;
        self.observer.sends(request.body());
        if sim.injects(Fault::RequestRepeated, ODDS) {
            self.repeat_later(node.clone(), request.clone());
        }
        let earlier = self.replies.lock().get(request.uri().path()).cloned();
        let reply = if sim.injects(Fault::LoginPage, ODDS / 2.) {
            Response::new(Bytes::from("<html>Accept the terms to use the Wi-Fi</html>"))
                .map(one_chunk)
        } else if let Some(earlier) = earlier.filter(|_| sim.injects(Fault::ReplyRepeated, ODDS)) {
            earlier.map(one_chunk)
        } else {
            self.deliver(&node, request).await?
        };
        self.receive(reply).await
    }

    async fn send_stream(
        &self,
        request: Request<UploadPieces>,
    ) -> io::Result<Response<cellsync::Body>> {
        let _call = self.process.call();
        let node = self.connect(request.uri()).await?;
        let (sim, observer) = (self.world.sim.clone(), self.observer.clone());
        let (offline, process) = (self.offline.clone(), self.process.clone());
        let send = move |piece: UploadPiece| {
            if offline.load(Relaxed) || process.is_dead() {
                return stream::iter([Err(reset())]).boxed();
            }
            observer.sends(&piece.upload);
            carry(&sim, piece.to_wire(), Fault::RequestCut)
        };
        let request = request.map(|pieces| Body::from_stream(pieces.flat_map(send)));
        tracing::debug!("link: a stream to {node}");
        self.receive(self.world.network.open(&node, request).await?).await
    }
}

impl TabletLink {
    /// The node that a request for `uri` goes to.
    async fn connect(&self, uri: &Uri) -> io::Result<String> {
        self.process.wait_until_running().await;
        if self.offline.load(Relaxed) {
            self.world.sim.record(Fault::TabletOffline);
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        Ok(match &self.world.balancer {
            Some(balancer) => self.connections.take().unwrap_or_else(|| balancer.choose_node()),
            None => format!("https://{}", uri.host().unwrap_or_default()),
        })
    }

    async fn receive(&self, reply: Response<Chunks>) -> io::Result<Response<cellsync::Body>> {
        self.process.wait_until_running().await;
        let sim = self.world.sim.clone();
        let carry = move |chunk| carry(&sim, chunk, Fault::ReplyCut);
        Ok(reply.map(|chunks| chunks.map_ok(carry).try_flatten().boxed()))
    }

    fn repeat_later(&self, node: String, request: Request<Bytes>) {
        let world = self.world.clone();
        tokio::spawn(async move {
            world.sim.sleep_ms(0..25_000).await;
            let exchange = world.network.exchange(&node, request.map(Body::from));
            // Nobody waits for the reply, so a held poll isn't held for long.
            timeout(Duration::from_secs(10), exchange).await
        });
    }

    /// The node's own reply. It comes in one chunk, except for a held poll's.
    async fn deliver(&self, node: &str, request: Request<Bytes>) -> io::Result<Response<Chunks>> {
        let (world, path) = (&self.world, request.uri().path().to_owned());
        let is_held = !hold_of(&request).is_zero();
        let check = self.observer.reply_check(&path);
        let request =
            request.map(|body| Body::from_stream(carry(&world.sim, body, Fault::RequestCut)));
        let (head, chunks) = world.network.open(node, request).await?.into_parts();
        let mut chunks = chunks.inspect_ok(move |chunk| check(chunk)).boxed();
        let mut reply = Response::from_parts(head, Bytes::new());
        if !is_held {
            *reply.body_mut() = chunks.try_collect::<Vec<_>>().await?.concat().into();
            // Served again later, a closed cloud's refusal would rightly be taken for a fork.
            if !world.is_unrestored.load(Relaxed) {
                self.replies.lock().insert(path.clone(), reply.clone());
            }
            chunks = one_chunk(reply.body().clone());
        }
        tracing::debug!("link: {node}{path}: {} {:.200?}", reply.status(), reply.body());
        if world.balancer.is_some() {
            self.connections.put_back(node, &reply);
        }
        Ok(reply.map(|_| chunks))
    }
}

fn one_chunk(bytes: Bytes) -> Chunks {
    stream::iter([Ok(bytes)]).boxed()
}

/// Some of `bytes`, perhaps with a flipped bit, in pieces that take time to arrive.
fn carry(sim: &Sim, bytes: Bytes, cut: Fault) -> Chunks {
    let (sim, mut bytes) = (sim.clone(), Vec::from(bytes));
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
