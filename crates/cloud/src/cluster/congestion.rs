//! Telling that this node's own link is full.
//!
//! A full link drops or queues packets of every connection, so messages to most other nodes are
//! delayed, again and again. A node that is slow or stuck delays only the messages sent to it. A ping
//! with no answer counts for nothing, since its node may be gone. Nor does the time for which either
//! node wasn't running. See journal/a-full-network.md.
//!
//! Delays to one node don't show whose link is full. So with only one other node, the store is the
//! second witness.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cellsync_protocol::Digest;
use tokio::time::Instant;

/// TCP waits at least this long before it sends a lost packet again.
const RETRANSMISSION_TIME: Duration = Duration::from_millis(200);
/// How much each ping may raise the usual round trip, so that a longer route becomes usual in time.
const ROUND_TRIP_DRIFT: Duration = Duration::from_millis(1);
/// A running node notes that it is several times within this.
const LEAST_PAUSE: Duration = Duration::from_millis(100);

/// The round trip of a ping that meets no queue and no loss.
#[derive(Default)]
pub(super) struct UsualRoundTrip(Option<Duration>);

impl UsualRoundTrip {
    /// Learns from a ping that `took` so long, and says whether it was delayed by more than its nodes `paused`.
    pub fn is_exceeded_by(&mut self, took: Duration, paused: Duration) -> bool {
        took >= self.learn(took) + paused + RETRANSMISSION_TIME
    }

    pub fn learn(&mut self, took: Duration) -> Duration {
        *self.0.insert(self.0.map_or(took, |usual| took.min(usual + ROUND_TRIP_DRIFT)))
    }
}

/// The times for which this node's tasks haven't run.
#[derive(Default)]
pub(super) struct Pauses {
    last_ran: Option<Instant>,
    /// The last few, each with its end.
    recent: VecDeque<(Instant, Duration)>,
}

impl Pauses {
    const KEPT: usize = 16;

    pub fn note_running(&mut self) {
        if let Some(pause) = self.current() {
            self.recent.push_front((Instant::now(), pause));
            self.recent.truncate(Pauses::KEPT);
        }
        self.last_ran = Some(Instant::now());
    }

    /// The length of those that reach into the last `time`.
    pub fn within(&self, time: Duration) -> Duration {
        let ended = self.recent.iter().filter(|(end, _)| end.elapsed() <= time);
        ended.map(|&(_, pause)| pause).chain(self.current()).sum()
    }

    fn current(&self) -> Option<Duration> {
        self.last_ran.map(|at| at.elapsed()).filter(|&pause| pause >= LEAST_PAUSE)
    }
}

/// Recent delays of messages to other nodes, and what they show.
#[derive(Default)]
pub(super) struct Congestion {
    /// When each delay was seen, and the key of its node, or none for the store. The oldest is first.
    delays: VecDeque<(Instant, Option<Digest>)>,
    pub store_round_trip: UsualRoundTrip,
    pub pauses: Pauses,
    pub is_link_full: bool,
}

impl Congestion {
    pub fn note_delay(&mut self, node: Digest) {
        self.delays.push_back((Instant::now(), Some(node)));
    }

    pub fn has_delays_to_nodes(&self) -> bool {
        self.delays.iter().any(|(_, node)| node.is_some())
    }

    /// Notes how long a read of next to nothing `took`.
    pub fn note_store_read(&mut self, took: Duration) {
        if self.store_round_trip.is_exceeded_by(took, self.pauses.within(took)) {
            self.delays.push_back((Instant::now(), None));
        }
    }

    /// Judges the link to so many `peers` by the delays of the last `window`.
    pub fn judge(&mut self, peers: usize, window: Duration) {
        self.delays.retain(|(seen, _)| seen.elapsed() < window);
        let nodes = BTreeSet::from_iter(self.delays.iter().map(|(_, node)| node)).len();
        let ends = self.delays.front().zip(self.delays.back());
        // One pause of this machine delays all the pings that are under way.
        let has_lasted = ends.is_some_and(|(first, last)| last.0 - first.0 >= window / 5);
        self.is_link_full = has_lasted && nodes > (peers / 2).max(1);
    }
}
