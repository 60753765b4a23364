//! A node that is late beside others that have time gives up a share of its regions. Nothing here does IO.
//!
//! Each node has a *weight*, which it tells the others in its answers to pings, and its share of the
//! regions is in proportion to that. A change moves only regions from or to that node, and their tablets
//! follow. The weight falls quickly, and rises ever more slowly towards one that has proved too much, so
//! that regions don't go to and fro. See journal/a-late-node-gives-up-regions.md.

#[cfg(test)]
mod tests;

use std::time::Duration;

use cellsync_protocol::routes::rank;
use tokio::time::Instant;

pub(super) const FULL: f64 = 1.0;
/// A smaller weight is rounded to none, and a rise from none is to this.
const LEAST: f64 = 0.03;
/// Tasks that run this late stand in a queue. It is well short of what costs tablets their seats.
pub(super) const LATE: Duration = Duration::from_millis(40);
/// So many late rounds in a row make a cut, which takes about as long to show.
const ROUNDS_TO_STAND: u32 = 2;
/// A queue is draining by itself if the lateness falls to this part in a round, as after one pause.
const DRAINING: f64 = 0.75;
/// The parts of its weight that a cut leaves, at the least and at the most.
const DEEPEST_CUT: f64 = 0.5;
const SLIGHTEST_CUT: f64 = 0.8;
const GROWTH: f64 = 1.2;
/// The rounds with time to spare before a rise, after no relapse, one, two or more.
const ROUNDS_TO_RISE: [u32; 4] = [10, 40, 160, 320];

/// The claim of the node at `url` to `name`. The highest wins. Equal weights give the order of [`rank`].
pub(super) fn claim(url: &str, weight: f64, name: &str) -> (f64, u64) {
    let rank = rank(url, name);
    let uniform = ((rank >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    (weight / -uniform.ln(), rank)
}

/// A node's weight, with the bounds of those that other nodes may still go by.
#[derive(Clone, Copy)]
pub(super) struct Weight {
    pub now: f64,
    unsettled: Option<(f64, f64, Instant)>,
}

impl Default for Weight {
    fn default() -> Weight {
        Weight { now: FULL, unsettled: None }
    }
}

impl Weight {
    /// Changes it. Every node knows after `spreading`.
    pub fn set(&mut self, weight: f64, spreading: Duration) {
        if weight != self.now {
            let (least, most) = self.bounds();
            self.unsettled =
                Some((least.min(weight), most.max(weight), Instant::now() + spreading));
            self.now = weight;
        }
    }

    /// The least and the most that any node takes it for.
    pub fn bounds(&self) -> (f64, f64) {
        match self.unsettled {
            Some((least, most, until)) if Instant::now() < until => (least, most),
            _ => (self.now, self.now),
        }
    }
}

/// How a node has fared in one round, beside the others.
#[derive(Clone, Copy, Debug)]
pub(super) enum Round {
    /// It is far slower than they are, with no load to speak of.
    Starved,
    /// Its tablets are too many for it, and the others have room. Its tasks ran this late.
    Late(Duration),
    /// It should have neither fewer regions nor more.
    Full,
    Spare,
    /// It has time to spare, and most others have none.
    Needed,
}

/// What a node remembers in order to choose its weight.
#[derive(Default)]
pub(super) struct Shedding {
    last_lateness: Duration,
    late_rounds: u32,
    /// The rounds in a row with time to spare, and those of them since the last rise.
    spare_rounds: u32,
    rounds_at_weight: u32,
    /// What its weight was, if the last change was a rise that it has yet to prove.
    before_rise: Option<f64>,
    /// The same for the rise that led to its last relapse, until it has carried as much.
    before_relapse: Option<f64>,
    relapses: usize,
}

impl Shedding {
    /// The weight that follows a `round` at this one.
    pub fn after(&mut self, round: Round, weight: f64) -> f64 {
        let lateness = if let Round::Late(lateness) = round { lateness } else { Duration::ZERO };
        let is_draining =
            lateness < std::mem::replace(&mut self.last_lateness, lateness).mul_f64(DRAINING);
        self.late_rounds = if let Round::Late(_) = round { self.late_rounds + 1 } else { 0 };
        if !matches!(round, Round::Spare | Round::Needed) {
            (self.spare_rounds, self.rounds_at_weight) = (0, 0);
        }
        match round {
            Round::Starved => self.cut(weight, 0.0),
            Round::Late(_) if self.late_rounds >= ROUNDS_TO_STAND && !is_draining => {
                let part = LATE.div_duration_f64(lateness).cbrt();
                self.cut(weight, part.clamp(DEEPEST_CUT, SLIGHTEST_CUT))
            }
            Round::Late(_) | Round::Full => weight,
            Round::Spare => self.rise_if_due(weight, false),
            Round::Needed => self.rise_if_due(weight, true),
        }
    }

    fn cut(&mut self, weight: f64, part: f64) -> f64 {
        if let Some(carried) = self.before_rise.take() {
            self.before_relapse = Some(carried);
            self.relapses = (self.relapses + 1).min(ROUNDS_TO_RISE.len() - 1);
        }
        self.late_rounds = 0;
        Some(weight * part).filter(|&rest| rest >= LEAST).unwrap_or(0.0)
    }

    fn rise_if_due(&mut self, weight: f64, is_needed: bool) -> f64 {
        self.spare_rounds = self.spare_rounds.saturating_add(1);
        self.rounds_at_weight = self.rounds_at_weight.saturating_add(1);
        let patience = ROUNDS_TO_RISE[self.relapses];
        let is_proved = self.rounds_at_weight >= patience;
        if is_proved && self.before_relapse.is_none_or(|it| weight >= raised(it)) {
            (self.before_rise, self.before_relapse, self.relapses) = (None, None, 0);
        }
        let is_safe = self.before_relapse.is_none_or(|it| raised(weight) <= it);
        let is_due = is_proved
            || (is_safe && self.rounds_at_weight >= ROUNDS_TO_RISE[0])
            || (is_needed && self.spare_rounds >= patience);
        if !is_due || weight == FULL {
            return weight;
        }
        (self.rounds_at_weight, self.before_rise) = (0, Some(weight));
        raised(weight)
    }
}

fn raised(weight: f64) -> f64 {
    FULL.min(weight * GROWTH + LEAST)
}
