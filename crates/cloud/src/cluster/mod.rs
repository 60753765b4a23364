//! Which nodes are alive, and which of them should write a region.
//!
//! Racing writers are slow and each node's cache is small, so a region's requests go to one node,
//! chosen by rendezvous hashing. That is for speed only. Nodes may disagree about it, and any that
//! gets no work done by the writer does it itself. A node that is [late](weight) has fewer regions, and
//! one that is [unfit](fitness) has none.
//!
//! Each run of a node rewrites `nodes/RUN`, twice a second if [pings](heartbeat) leave any doubt. No
//! clocks are compared: a node is dead once it has shown no sign of life over several of this node's
//! own successful beats.

mod absence;
mod crowds;
mod fitness;
mod forward;
mod heartbeat;
mod pace;
mod relays;
mod running;
mod upgrade;
mod weight;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use absence::Absence;
use axum::http::HeaderValue;
use cellsync_protocol::Digest;
use cellsync_store::context::Context;
use cellsync_store::log::Coalesced;
use cellsync_store::{Format, Store, date_ms};
pub(crate) use crowds::Crowds;
use fitness::{Condition, Fitness};
pub(crate) use forward::{Forwarded, PEER_KEY};
pub use forward::{NoPeers, Peers};
use futures::future::try_join_all;
pub(crate) use heartbeat::PING_PATH;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
pub use relays::Progress;
use relays::Relays;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weight::{FULL, Weight, claim};
use xxhash_rust::xxh3::xxh3_64;

use crate::admission::Seats;
use crate::{Error, Result};

const FOLDER: &str = "nodes";
const BEATS_TO_DEATH: u32 = 5;
/// A dead node shows in the status for this long.
const BEATS_TO_REMOVAL: u32 = 1200;

/// What a node says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeInfo {
    pub url: String,
    pub build: String,
    /// Known only to those who can read the store, so a request that carries it is from a node of
    /// this cluster, and is meant for this run.
    key: Digest,
}

impl NodeInfo {
    fn has_key(&self, key: &HeaderValue) -> bool {
        // Comparing hashes takes the same time wherever the keys differ.
        Digest::of(key.as_bytes()) == Digest::of(self.key.to_string().as_bytes())
    }
}

/// What a node writes to show that it is alive.
#[derive(Serialize, Deserialize)]
struct Heartbeat {
    info: NodeInfo,
    /// Random, so that each one changes the object.
    change: [u8; 8],
    /// The newest store format that the node reads. Only release 0.4.0 goes by it.
    format: u8,
    /// Without it, the restores of 0.4.0 would refuse a store on which this node runs.
    spares_restores: bool,
}

/// Another node.
pub(crate) struct Peer {
    info: NodeInfo,
    liveness: Mutex<Liveness>,
    pings: Coalesced<()>,
    relays: Relays,
}

struct Liveness {
    e_tag: Option<String>,
    /// When its object was last seen to change.
    changed: Instant,
    /// Its object had already outlasted any rest when this node first saw it.
    was_stale: bool,
    missed_beats: u32,
    /// When it answered the last ping, if it said that it was steady.
    steady: Option<Instant>,
    /// When it last answered anything that this node asked.
    answered: Instant,
    /// It was seen to beat. One that came with a copy of some other cluster's store never does.
    proven: bool,
    /// It has answered a ping of this node's.
    has_had_ping: bool,
    /// How the last ping failed, unless that was by silence.
    ping_failure: Option<std::io::ErrorKind>,
    /// It failed to answer this node, and hasn't answered a ping since.
    suspect: bool,
    /// It was found stuck, which no ping can disprove.
    absence: Absence,
    /// When it last committed a write for this node.
    committed: Instant,
    /// What it last said of itself, and when.
    said: Option<(Condition, Instant)>,
    weight: Weight,
    /// It has found this node stuck.
    passes_this_over: bool,
}

impl Peer {
    pub fn url(&self) -> &str {
        &self.info.url
    }

    fn is_alive(&self) -> bool {
        self.liveness.lock().missed_beats < BEATS_TO_DEATH
    }

    fn stands_aside(&self) -> bool {
        self.liveness.lock().said.is_some_and(|(condition, _)| condition.stands_aside)
    }

    fn lacks_seats(&self) -> bool {
        self.liveness.lock().said.is_some_and(|(condition, _)| condition.lacks_seats)
    }

    fn weight(&self) -> Weight {
        self.liveness.lock().weight
    }

    fn passes_this_over(&self) -> bool {
        self.liveness.lock().passes_this_over
    }

    fn takes_requests(&self) -> bool {
        let is_able = self.is_alive() && !self.stands_aside();
        let liveness = self.liveness.lock();
        is_able && liveness.proven && !liveness.suspect && liveness.absence.is_over()
    }
}

/// One node's view of its cluster.
pub(crate) struct Cluster {
    context: Arc<Context>,
    /// Heartbeats don't queue behind the node's other calls.
    store: Store,
    transport: Arc<dyn Peers>,
    info: NodeInfo,
    path: Path,
    /// Absent until the first listing.
    peers: Mutex<Option<BTreeMap<Path, Arc<Peer>>>>,
    /// When this node last looked for a reason to beat. It is absent once it leaves.
    watched: Mutex<Option<Instant>>,
    has_newcomer: AtomicBool,
    has_left: AtomicBool,
    /// When this node started, or last had a reason to doubt which nodes are alive.
    doubted: Mutex<Instant>,
    fitness: Mutex<Fitness>,
    seats: Arc<Seats>,
    /// The number of the next request that this node relays. Each run starts at its own.
    next_relay: AtomicU64,
    /// How many copies of each relayed request this node works on.
    in_hand: Mutex<BTreeMap<u64, u32>>,
}

impl Cluster {
    pub fn new(context: Arc<Context>, transport: Arc<dyn Peers>, seats: Arc<Seats>) -> Cluster {
        let (url, key) = (context.name.clone(), Digest(context.host.random()));
        let info = NodeInfo { url, build: env!("CARGO_PKG_VERSION").into(), key };
        let path = Path::from_iter([FOLDER, &Digest(context.host.random()).to_string()]);
        Cluster {
            store: context.store.with_own_queue(),
            next_relay: xxh3_64(path.as_ref().as_bytes()).into(),
            context,
            transport,
            info,
            path,
            peers: Mutex::default(),
            watched: Mutex::default(),
            has_newcomer: AtomicBool::default(),
            has_left: AtomicBool::default(),
            doubted: Mutex::new(Instant::now()),
            fitness: Mutex::default(),
            seats,
            in_hand: Mutex::default(),
        }
    }

    /// The node that should write `region`, unless that is this one.
    pub fn writer(&self, region: &str) -> Option<Arc<Peer>> {
        self.writer_by(region, |own| own.now, |theirs| theirs.now)
    }

    /// Whether this node can suppose that no other writes `region`: it is the writer, and every node
    /// has had time to see that.
    pub fn is_sole_writer(&self, region: &str) -> bool {
        self.doubted.lock().elapsed() >= self.time_to_agree()
            && self.is_recent(*self.watched.lock())
            && self.writer_by(region, |own| own.bounds().0, |theirs| theirs.bounds().1).is_none()
    }

    /// The writer, given how to read this node's weight and the others'.
    fn writer_by(
        &self,
        region: &str,
        own: fn(Weight) -> f64,
        theirs: fn(Weight) -> f64,
    ) -> Option<Arc<Peer>> {
        // Nodes of release 0.5.0 know of no weights, and all must agree.
        let has_weights = self.is_of_one_build();
        let claim = |url: &str, weight| claim(url, if has_weights { weight } else { FULL }, region);
        let own = (!self.stands_aside()).then(|| claim(&self.info.url, own(self.weight())));
        let peers = self.peers.lock();
        let able = peers.as_ref()?.values().filter(|peer| peer.takes_requests());
        let claims = able.map(|peer| (claim(peer.url(), theirs(peer.weight())), peer));
        let (best, peer) = claims.reduce(|best, next| if next.0 > best.0 { next } else { best })?;
        (Some(best) > own).then(|| peer.clone())
    }

    /// How long it takes all nodes to see a change of writers.
    fn time_to_agree(&self) -> Duration {
        self.beats(2 * BEATS_TO_DEATH)
    }

    /// Whether this node is shutting down.
    pub fn has_left(&self) -> bool {
        self.has_left.load(Relaxed)
    }

    /// The URL of the node that should write `region`.
    pub fn writer_url(&self, region: &str) -> String {
        self.writer(region).map_or_else(|| self.info.url.clone(), |peer| peer.info.url.clone())
    }

    /// The URL that a device should upload to: that of the writer of the name that it is `placed_by`.
    /// But one that has a seat here is not sent to wait for another.
    pub fn upload_url(&self, placed_by: &str) -> String {
        let home = self.writer(placed_by).filter(|peer| self.stands_aside() || !peer.lacks_seats());
        home.map_or_else(|| self.info.url.clone(), |peer| peer.info.url.clone())
    }

    /// Every node that has beaten lately, by URL, and whether it still does.
    pub fn members(&self) -> Vec<(NodeInfo, bool)> {
        let mut runs: Vec<_> =
            self.peers().iter().map(|p| (p.info.clone(), p.is_alive())).collect();
        runs.push((self.info.clone(), true));
        runs.sort_by_key(|(info, alive)| (info.url.clone(), !alive));
        runs.dedup_by(|a, b| a.0.url == b.0.url);
        runs
    }

    /// How many nodes beat, this one included.
    pub fn nodes_up(&self) -> usize {
        self.members().iter().filter(|(_, alive)| *alive).count()
    }

    /// Says that this node is alive, and sees who else is.
    pub async fn beat(&self) -> Result<()> {
        if self.store.only_reads() {
            return self.read_heartbeats(0).await;
        }
        let beat = async {
            let (info, change) = (self.info.clone(), self.context.host.random());
            let heartbeat =
                Heartbeat { info, change, format: Format::NEWEST as u8, spares_restores: true };
            self.store.put_value(&self.path, &heartbeat).await?;
            self.read_heartbeats(1).await
        };
        let patience = self.beats(2 * BEATS_TO_DEATH);
        let late = |_| Error::Unavailable("the store is too slow for a heartbeat".into());
        tokio::time::timeout(patience, beat).await.map_err(late)?
    }

    /// Reads the others' heartbeats, `beats` of this node's own after it last did.
    pub async fn read_heartbeats(&self, beats: u32) -> Result<()> {
        let mut listed = self.store.list(&Path::from(FOLDER)).await?;
        let newest_ms = listed.iter().map(date_ms).max().unwrap_or(0);
        listed.retain(|object| object.location != self.path);
        let known = self.peers.lock().clone();
        let observe = listed.into_iter().map(|object| {
            let age = Duration::from_millis(newest_ms - date_ms(&object));
            self.observe(object, age, known.as_ref(), beats)
        });
        let peers = try_join_all(observe).await?.into_iter().flatten().collect();
        *self.peers.lock() = Some(peers);
        Ok(())
    }

    /// Tells the others to stop sending requests here.
    pub async fn leave(&self) -> Result<()> {
        self.has_left.store(true, Relaxed);
        self.store.delete(&self.path).await?;
        // Its next answers send them to the store.
        self.watched.lock().take();
        Ok(())
    }

    async fn observe(
        &self,
        ObjectMeta { location, e_tag, .. }: ObjectMeta,
        age: Duration,
        known: Option<&BTreeMap<Path, Arc<Peer>>>,
        beats: u32,
    ) -> Result<Option<(Path, Arc<Peer>)>> {
        let Some(peer) = known.and_then(|known| known.get(&location)) else {
            let Heartbeat { info, .. } = match self.store.get_value(&location).await {
                Ok(Some(heartbeat)) => heartbeat,
                Ok(None) | Err(Error::Damaged(_)) => return Ok(None),
                Err(error) => return Err(error),
            };
            let (now, proven) = (Instant::now(), known.is_some());
            let liveness = Liveness {
                e_tag,
                changed: now,
                was_stale: age >= self.longest_rest(),
                missed_beats: 0,
                steady: None,
                answered: now,
                proven,
                has_had_ping: false,
                ping_failure: None,
                suspect: false,
                absence: Absence::default(),
                committed: now,
                said: None,
                weight: Weight::default(),
                passes_this_over: false,
            };
            let peer = Peer {
                info,
                liveness: Mutex::new(liveness),
                pings: Coalesced::default(),
                relays: Relays::default(),
            };
            return Ok(Some((location, Arc::new(peer))));
        };
        let changed = {
            let mut liveness = peer.liveness.lock();
            liveness.missed_beats += beats;
            if liveness.e_tag != e_tag {
                (liveness.e_tag, liveness.changed) = (e_tag, Instant::now());
                (liveness.missed_beats, liveness.proven, liveness.was_stale) = (0, true, false);
            }
            liveness.changed
        };
        if !peer.is_alive() && changed.elapsed() >= self.beats(BEATS_TO_REMOVAL) {
            self.store.delete(&location).await?;
        }
        Ok(Some((location, peer.clone())))
    }

    fn peers(&self) -> Vec<Arc<Peer>> {
        self.peers.lock().iter().flat_map(BTreeMap::values).cloned().collect()
    }
}
