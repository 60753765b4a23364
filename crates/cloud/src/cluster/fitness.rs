//! A node that can't do a writer's work stands aside, and has no regions until it can.
//!
//! It judges itself, so that all nodes agree, and only against the others: when the store is slow
//! for all, moving regions would only add to the trouble. Nor is load a reason, as that would go with
//! the regions. A node that is only slow gives up [a share of them](super::weight), unless it runs beside
//! nodes of another build, which may not know of that.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cellsync_store::{MOST_TRIAL_BYTES, Store};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::absence::Absence;
use super::weight::Weight;
use super::{Cluster, Peer};

/// The least time for which a node goes without regions.
pub(super) const BEATS_AWAY: u32 = 20;
/// A node is starved if its tasks mostly run this late.
const STARVED: Duration = Duration::from_millis(200);
/// The lateness of a node that has time to spare.
const PROMPT: Duration = Duration::from_millis(40);
/// Lateness is the median of so many samples, so that one pause of the machine doesn't count.
const SAMPLES: usize = 5;
const BEATS_TO_NOTICE: u32 = 3;
/// A region may be too busy for any node, and a store slow for each in turn. So only one node in so
/// many is away at a time.
const NODES_PER_ABSENT: usize = 4;
/// So many trials in a row must fail beside another node's quick ones.
const FAILURES_TO_LEAVE: u32 = 2;
/// A node's trials and their copies take turns with so many names.
const TRIAL_NAMES: usize = 9;
/// How long what another node has said of itself holds. A starved node gets few answers in time.
const BEATS_OF_HEARSAY: u32 = 20;
/// After a slow trial, so many quick ones count for nothing. The store may be slow at random.
const TRIALS_IN_DOUBT: u32 = 3;

/// What a node says of itself, in answer to a ping.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Condition {
    pub stands_aside: bool,
    /// It has processor time and seats to spare.
    pub is_prompt: bool,
    is_starved: bool,
    pub lacks_seats: bool,
    /// Release 0.5.0 gives neither of these.
    pub lateness_ms: u64,
    pub weight: Option<f64>,
    /// Some of its own calls of the store have gone wrong.
    has_trouble: bool,
    /// The size of a trial that it has just made, if the store was quick about it.
    quick_bytes: Option<u64>,
}

impl Condition {
    pub fn is_overloaded(&self) -> bool {
        self.is_starved || self.lacks_seats
    }
}

/// What a node knows of its own condition.
#[derive(Default)]
pub(super) struct Fitness {
    /// Why it stands aside, if it does.
    aside_for: Option<&'static str>,
    absence: Absence,
    pub weight: Weight,
    lateness: VecDeque<Duration>,
    /// Since when it has been starved for no load that it knows of.
    starved_since: Option<Instant>,
    /// When it last stood aside.
    left: Option<Instant>,
    /// The size of the last trial, unless that was quick enough.
    failed_bytes: Option<u64>,
    /// The size of the last trial if it was quick, and until when that holds.
    quick: Option<(u64, Instant)>,
    /// How many more quick trials count for nothing.
    doubted_trials: u32,
    /// The longest trial that was asked for since the last.
    asked_bytes: Option<u64>,
    /// When the store was last seen to be slow or failing for this node.
    store_stalled: Option<Instant>,
}

impl Fitness {
    fn lateness(&self) -> Duration {
        let mut samples = Vec::from(self.lateness.clone());
        samples.sort();
        samples.into_iter().rev().nth(SAMPLES / 2).unwrap_or_default()
    }
}

impl Cluster {
    /// Whether this node has left its regions to the others.
    pub fn stands_aside(&self) -> bool {
        self.reason_to_stand_aside().is_some()
    }

    pub fn reason_to_stand_aside(&self) -> Option<&'static str> {
        self.fitness.lock().aside_for
    }

    /// Whether clients would fare better at the other nodes. A store that refuses the writes of all is
    /// no reason to leave this one, which still serves reads.
    pub fn should_be_avoided(&self) -> bool {
        self.stands_aside()
            || (self.store.refuses_writes()
                && self.heirs().iter().any(|(_, said)| !said.has_trouble))
    }

    /// Whether at least half of the other nodes say that they could take more work.
    pub fn others_have_time(&self) -> bool {
        self.are_half_of_others(|_, said| said.is_prompt)
    }

    /// One sample for each beat misses pauses that keep in step, which the mean shows.
    fn lateness(&self, fitness: &Fitness) -> Duration {
        fitness.lateness().max(self.seats.lateness())
    }

    fn is_starved(&self, fitness: &Fitness) -> bool {
        self.lateness(fitness) >= STARVED
    }

    /// Whether this node is starved for no load that it knows of, while half of the others have time.
    pub(super) fn is_slowest(&self) -> bool {
        let Some(since) = self.fitness.lock().starved_since else { return false };
        // The others may have fallen behind together with this one, and take a moment to notice.
        let is_since = |peer: &Peer| {
            peer.liveness
                .lock()
                .said
                .is_some_and(|(_, at)| at >= since + self.beats(BEATS_TO_NOTICE))
        };
        self.are_half_of_others(|peer, said| said.is_prompt && is_since(peer))
    }

    /// Whether at least half of the other nodes could take regions, and pass a `test`.
    pub(super) fn are_half_of_others(&self, test: impl Fn(&Peer, &Condition) -> bool) -> bool {
        let alive = self.peers().iter().filter(|peer| peer.is_alive()).count();
        2 * self.heirs().iter().filter(|(peer, said)| test(peer, said)).count() >= alive.max(1)
    }

    /// Gives up regions and takes them back, as this node's condition calls for. It never returns.
    pub(super) async fn keep_fit(&self) {
        tokio::join!(biased; self.watch_own_pace(), self.watch_store(), self.keep_weight_fitted());
    }

    pub(super) fn condition(&self) -> Condition {
        let (lacks_seats, fitness) = (self.seats.are_short(), self.fitness.lock());
        let quick = fitness.quick.filter(|(_, until)| Instant::now() < *until);
        Condition {
            stands_aside: fitness.aside_for.is_some(),
            is_prompt: fitness.lateness() <= PROMPT && !self.seats.are_tasks_late() && !lacks_seats,
            is_starved: self.is_starved(&fitness),
            lacks_seats,
            lateness_ms: self.lateness(&fitness).as_millis() as u64,
            weight: Some(fitness.weight.now),
            has_trouble: self.store.trouble().is_some() || fitness.failed_bytes.is_some(),
            quick_bytes: quick.map(|(bytes, _)| bytes),
        }
    }

    /// The trial that `peer` should make, to show whether this node's trouble is its own.
    pub(super) fn trial_for(&self, peer: &Peer) -> Option<u64> {
        let bytes = self.store.trouble().filter(|_| !self.stands_aside())?;
        let (witness, _) = self.heirs().into_iter().min_by_key(|(_, said)| said.has_trouble)?;
        (witness.info.key == peer.info.key).then_some(bytes)
    }

    pub(super) fn note_asked_trial(&self, bytes: Option<u64>) {
        let mut fitness = self.fitness.lock();
        fitness.asked_bytes = fitness.asked_bytes.max(bytes);
    }

    /// Whether the store has just been quick to take `bytes` from this node. If not, it is tried.
    pub(super) fn is_quick_here(&self, bytes: u64) -> bool {
        let bytes = Some(bytes.min(MOST_TRIAL_BYTES));
        let is_quick = self.condition().quick_bytes >= bytes;
        self.note_asked_trial(bytes.filter(|_| !is_quick));
        is_quick
    }

    /// Whether this node has been in good order for `time`. Otherwise it would do no better than a
    /// writer that keeps it waiting.
    pub(super) fn has_been_well_for(&self, time: Duration) -> bool {
        let fitness = self.fitness.lock();
        !self.is_starved(&fitness)
            && !self.seats.are_short()
            && fitness.store_stalled.is_none_or(|stalled| stalled.elapsed() >= time)
            && !self.store.is_stalled(self.beats(1))
    }

    async fn watch_own_pace(&self) {
        loop {
            let (began, tick) = (Instant::now(), self.beats(1) / 32);
            sleep(tick).await;
            let lateness = began.elapsed().saturating_sub(tick);
            {
                let mut fitness = self.fitness.lock();
                fitness.lateness.push_front(lateness);
                fitness.lateness.truncate(SAMPLES);
                let is_starved = self.is_starved(&fitness) && !self.seats.may_be_overloaded();
                fitness.starved_since = is_starved.then(|| fitness.starved_since.unwrap_or(began));
                if self.store.is_stalled(self.beats(1)) {
                    fitness.store_stalled = Some(Instant::now());
                }
            }
            self.judge();
            if lateness < STARVED {
                sleep(self.beats(1)).await;
            }
        }
    }

    async fn watch_store(&self) {
        let run = self.path.filename().expect("a run has a name");
        let path = |number| Path::from_iter(["probes", &format!("{run}-{number}")]);
        let (mut paths, mut failures) = (Vec::from_iter((0..TRIAL_NAMES).map(path)), 0);
        loop {
            sleep(self.beats(if self.stands_aside() { 4 } else { 1 })).await;
            let (failed, asked) = {
                let mut fitness = self.fitness.lock();
                (fitness.failed_bytes, fitness.asked_bytes.take())
            };
            // A trial would only burden a store that is slow for all, or a link that is full.
            let is_worth_it = |&bytes: &u64| {
                self.stands_aside()
                    || (self.is_quick_elsewhere(bytes) && !self.seats.may_fill_link())
            };
            let failed = failed.filter(|_| self.stands_aside());
            let own = self.store.trouble().max(failed).filter(is_worth_it);
            let Some(bytes) = own.max(asked) else {
                (self.fitness.lock().failed_bytes, failures) = (None, 0);
                continue;
            };
            // A stall of the whole store may begin or end during the trial.
            let was_witnessed = self.is_quick_elsewhere(bytes);
            // Only one that could put this node aside is worth copies, which burden a full link.
            let names = if was_witnessed { TRIAL_NAMES } else { 1 };
            let took = self.store.trial(&paths[..names], bytes).await;
            paths.rotate_left(1);
            {
                let (mut fitness, quick) = (self.fitness.lock(), Store::quick_time(bytes));
                let until = Instant::now() + self.beats(1) + quick;
                let is_quick = took.is_some_and(|took| took <= quick);
                fitness.quick = (is_quick && fitness.doubted_trials == 0).then_some((bytes, until));
                fitness.doubted_trials = if is_quick {
                    fitness.doubted_trials.saturating_sub(1)
                } else {
                    TRIALS_IN_DOUBT
                };
                fitness.failed_bytes = took.is_none().then_some(bytes);
            }
            let has_failed_alone =
                took.is_none() && was_witnessed && self.is_quick_elsewhere(bytes);
            failures = if has_failed_alone { failures + 1 } else { 0 };
            if failures >= FAILURES_TO_LEAVE && !self.seats.may_fill_link() {
                self.stand_aside("its calls of the store fail or hang, and another node's don't");
            } else if took.is_none() && own.is_none() {
                sleep(self.beats(BEATS_AWAY)).await;
            }
        }
    }

    fn judge(&self) {
        let (heirs, peers) = (self.heirs(), self.peers());
        let alive = Vec::from_iter(peers.iter().filter(|peer| peer.is_alive()));
        let is_mended = {
            let fitness = self.fitness.lock();
            // A long absence must not leave this node idle beside others that are overloaded.
            let is_needed = !self.is_starved(&fitness)
                && 2 * heirs.iter().filter(|(_, said)| said.is_overloaded()).count() > heirs.len()
                && fitness.left.is_some_and(|left| left.elapsed() >= self.beats(BEATS_AWAY));
            (fitness.absence.is_over() || is_needed) && fitness.failed_bytes.is_none()
        };
        let is_slowest = !self.is_of_one_build() && self.is_slowest();
        if self.stands_aside() {
            // Several may have left at the same moment.
            let ahead = alive.iter().filter(|it| it.stands_aside() && it.info.key < self.info.key);
            let is_surplus = ahead.count() > alive.len() / NODES_PER_ABSENT;
            if heirs.is_empty() || is_surplus || (is_mended && !is_slowest) {
                self.set_aside(None);
                tracing::info!("this node takes its regions back");
            }
            return;
        }
        let passing_over = heirs.iter().filter(|(peer, _)| peer.passes_this_over()).count();
        if is_slowest {
            self.stand_aside("it is far slower than the others");
        } else if 2 * passing_over > alive.len() {
            self.stand_aside("most other nodes get no work done by it");
        }
    }

    fn stand_aside(&self, reason: &'static str) {
        let alive = Vec::from_iter(self.peers().into_iter().filter(|peer| peer.is_alive()));
        let absent = alive.iter().filter(|peer| peer.stands_aside()).count();
        if !self.stands_aside() && absent <= alive.len() / NODES_PER_ABSENT {
            {
                let mut fitness = self.fitness.lock();
                fitness.absence.begin(self.beats(BEATS_AWAY));
                fitness.left = Some(Instant::now());
            }
            self.set_aside(Some(reason));
            tracing::warn!("this node leaves its regions to the others for now: {reason}");
        }
    }

    fn set_aside(&self, reason: Option<&'static str>) {
        self.fitness.lock().aside_for = reason;
        self.store.set_unfit(reason.is_some());
    }

    fn is_quick_elsewhere(&self, bytes: u64) -> bool {
        let is_fresh = |peer: &Peer| self.is_recent(peer.liveness.lock().said.map(|(_, at)| at));
        self.heirs().iter().any(|(peer, said)| said.quick_bytes >= Some(bytes) && is_fresh(peer))
    }

    /// The nodes that could take this one's regions, and what they have said. Those of earlier
    /// releases say nothing, and would go on passing requests to this one.
    fn heirs(&self) -> Vec<(Arc<Peer>, Condition)> {
        let heard = |peer: Arc<Peer>| {
            let (said, at) = peer.liveness.lock().said?;
            (at.elapsed() < self.beats(BEATS_OF_HEARSAY)).then_some((peer, said))
        };
        self.peers().into_iter().filter(|peer| peer.takes_requests()).filter_map(heard).collect()
    }
}
