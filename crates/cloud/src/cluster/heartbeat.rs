//! Hearing from the other nodes, without paying the store for it.
//!
//! Each beat, a node pings the others. One that answers that it is *steady* has shown all that a
//! heartbeat in the store would. Only while some node is in doubt do they beat in the store, where
//! a slow link between them, or a store that stalls for all, kills nobody.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::{HeaderMap, Request, StatusCode};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::forward::BEATS_OF_SILENCE;
use super::{Cluster, Peer};

pub(crate) const PING_PATH: &str = "/peer/v1/ping";
/// On a ping, the URL of the node that sends it. Release 0.1.0 doesn't say.
const SENDER: &str = "cellsync-node";
/// How long a steady answer holds, and how long a node is steady after it has last kept watch.
const BEATS_TO_DOUBT: u32 = 2;
/// With no doubt, a node still beats in the store this often.
const BEATS_BETWEEN_IDLE_WRITES: u32 = 240;

impl Peer {
    /// One that was never seen to beat may only be resting, and learns of this node from a ping
    /// alone. If it has had one and still doesn't beat, it belongs to another store.
    fn needs_pings(&self) -> bool {
        let is_alive = self.is_alive();
        let liveness = self.liveness.lock();
        is_alive || liveness.proven || !liveness.has_had_ping
    }
}

impl Cluster {
    /// Pings the other nodes. It never returns, and no silent one holds up the pings of the rest.
    pub async fn keep_pinging(&self) {
        let (mut beats, mut pings) = (interval(self.beats(1)), FuturesUnordered::new());
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let ping = |peer: Arc<Peer>| async move { self.ping(&peer).await };
        loop {
            tokio::select! {
                biased;
                Some(()) = pings.next() => {}
                _ = beats.tick() => {
                    pings.extend(self.peers().into_iter().filter(|peer| peer.needs_pings()).map(ping));
                }
            }
        }
    }

    /// Waits until there is a reason to beat in the store.
    pub async fn until_beat_is_due(&self) {
        let until = Instant::now() + self.beats(BEATS_BETWEEN_IDLE_WRITES);
        loop {
            *self.watched.lock() = Some(Instant::now());
            if self.has_newcomer.swap(false, Relaxed) || self.has_doubts() {
                *self.doubted.lock() = Instant::now();
                return;
            }
            if Instant::now() >= until {
                return;
            }
            sleep(self.beats(1) / 4).await;
        }
    }

    /// The answer to a ping. A node that is new waits to see this one beat in the store.
    ///
    /// A sender that this node takes for dead is told "not steady". Then both beat in the store and
    /// find each other, where each would otherwise go on writing the same regions.
    pub fn answer_ping(&self, is_from_newcomer: bool, headers: &HeaderMap) -> StatusCode {
        let is_unknown = headers.get(SENDER).is_some_and(|url| {
            let is_sender = |peer: &Arc<Peer>| *url == peer.info.url && peer.is_alive();
            !self.peers().iter().any(|peer| is_sender(peer) && peer.liveness.lock().proven)
        });
        self.has_newcomer.fetch_or(is_from_newcomer || is_unknown, Relaxed);
        let is_steady = !is_unknown && self.is_recent(*self.watched.lock()) && !self.is_stalled();
        if is_steady { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
    }

    async fn ping(&self, peer: &Peer) {
        let ping = || async {
            let path = format!("{PING_PATH}?new={}", !peer.liveness.lock().proven);
            let request = Request::get(path)
                .header(SENDER, &self.info.url)
                .body(Bytes::new())
                .expect("a URL is fit for a header");
            let answer = timeout(self.beats(BEATS_OF_SILENCE) / 2, self.send(peer, request)).await;
            let (status, mut liveness) = (answer.ok().and_then(Result::ok), peer.liveness.lock());
            let status = status.map(|answer| answer.status());
            liveness.steady =
                (liveness.proven && status == Some(StatusCode::OK)).then(Instant::now);
            if liveness.steady.is_some() {
                liveness.missed_beats = 0;
            }
            liveness.suspect &= status.is_none();
            liveness.has_had_ping |= status.is_some();
        };
        peer.pings.run(ping).await;
    }

    fn has_doubts(&self) -> bool {
        let is_doubted = |peer: &Arc<Peer>| peer.is_alive() && !self.is_steady(peer);
        self.is_stalled() || self.peers().iter().any(is_doubted)
    }

    pub(super) fn is_steady(&self, peer: &Peer) -> bool {
        self.is_recent(peer.liveness.lock().steady)
    }

    fn is_stalled(&self) -> bool {
        self.store.is_stalled(self.beats(1) / 2)
    }

    pub(super) fn is_recent(&self, time: Option<Instant>) -> bool {
        time.is_some_and(|time| time.elapsed() < self.beats(BEATS_TO_DOUBT))
    }

    pub(super) fn beats(&self, count: u32) -> Duration {
        self.context.tuning.heartbeat_interval * count
    }
}
