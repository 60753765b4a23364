//! Noticing nodes that can't read a store format.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use cellsync_store::Format;
use tokio::time::{Instant, sleep};

use super::{BEATS_TO_DEATH, Cluster, Peer};
use crate::Result;

impl Peer {
    fn is_from_before_0_4(&self) -> bool {
        ["0.1.", "0.2.", "0.3."].iter().any(|release| self.info.build.starts_with(release))
    }
}

impl Cluster {
    /// The newest format that every live node reads, as far as this one knows.
    pub fn shared_format(&self) -> Format {
        let alive = self.peers().into_iter().filter(|peer| peer.is_alive());
        alive.map(|peer| peer.format).min().unwrap_or(Format::NEWEST)
    }

    /// Whether every live node is of 0.4.0 or later, as far as this one knows.
    pub fn is_of_one_release(&self) -> bool {
        self.peers().iter().all(|peer| !peer.is_alive() || !peer.is_from_before_0_4())
    }

    /// Whether every live node runs this very build, as far as this one knows.
    pub fn is_of_one_build(&self) -> bool {
        self.peers().iter().all(|peer| !peer.is_alive() || peer.info.build == self.info.build)
    }

    /// Waits until each heartbeat from before 0.4.0 has shown whether its node runs. One that came with
    /// a copy of the store passes for alive at first.
    pub async fn settle_other_releases(&self) {
        let deadline = Instant::now() + self.beats(2 * BEATS_TO_DEATH);
        let is_in_doubt = |peer: &Arc<Peer>| {
            peer.is_from_before_0_4() && peer.is_alive() && !self.is_steady(peer)
        };
        while self.peers().iter().any(is_in_doubt) && Instant::now() < deadline {
            sleep(self.beats(1)).await;
        }
    }

    /// The URL of a live node that can't read `format`, by the store's heartbeats. One that was
    /// killed a moment ago, or that came with a copy of the store, gets time to show it.
    pub async fn find_node_lacking(&self, format: Format) -> Result<Option<String>> {
        self.read_heartbeats(0).await?;
        // A node's caller will ask again, but a command has to wait until a resting node would have stirred.
        let is_command = self.watched.lock().is_none();
        let rest = if is_command { self.longest_rest() } else { Duration::ZERO };
        let deadline = Instant::now() + rest + self.beats(2 * BEATS_TO_DEATH);
        let is_in_doubt = || {
            self.lacking(format)
                .any(|peer| (is_command || peer.is_alive()) && !self.is_steady(&peer))
        };
        while is_in_doubt() && Instant::now() < deadline {
            sleep(self.beats(1)).await;
            // A command that works on the store directly has no beats of its own to count by.
            if self.watched.lock().is_none() {
                self.read_heartbeats(1).await?;
            }
        }
        Ok(self.lacking(format).next().map(|peer| peer.info.url.clone()))
    }

    /// How long this node has run since it last saw a live one that can't read the newest format.
    pub fn time_without_older_nodes(&self) -> Duration {
        self.last_lacked.lock().elapsed()
    }

    pub(super) fn note_older_nodes(&self) {
        if self.shared_format() < Format::NEWEST {
            *self.last_lacked.lock() = Instant::now();
        }
    }

    /// Whether a node of this release has taken over `peer`'s address, as an upgrade does.
    pub(super) fn is_replaced(&self, peer: &Peer) -> bool {
        let is_heir = |other: &Arc<Peer>| {
            other.info.url == peer.info.url && other.format > peer.format && self.is_steady(other)
        };
        peer.info.url == self.info.url || self.peers().iter().any(is_heir)
    }

    fn lacking(&self, format: Format) -> impl Iterator<Item = Arc<Peer>> {
        self.peers().into_iter().filter(move |peer| peer.format < format && self.may_run(peer))
    }

    /// A node that no ping reaches never hears of this one. So it rests, and looks like a dead one.
    fn may_run(&self, peer: &Peer) -> bool {
        let (may_rest, is_untrusted) = {
            let liveness = peer.liveness.lock();
            (
                !liveness.was_stale && liveness.changed.elapsed() < self.longest_rest(),
                liveness.ping_failure == Some(ErrorKind::InvalidData),
            )
        };
        peer.is_alive() || is_untrusted || (may_rest && !self.is_replaced(peer))
    }
}
