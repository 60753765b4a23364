//! How many devices may upload to a node at once. Nothing here does IO.
//!
//! Past a node's capacity, more seats only lengthen a queue: for its processors, its link or its store.
//! So the limit follows the delay in that queue, as a network's congestion control does. There is no
//! limit until the delay stands above its target. See journal/seats-and-appointments.md.

use std::time::Duration;

use tokio::time::Instant;

/// So few devices overload nothing, so no node gives fewer seats.
pub(super) const LEAST_SEATS: usize = 32;
/// The target for the lateness of tasks. A request is woken about ten times.
pub(super) const LATE_TASKS: Duration = Duration::from_millis(120);
/// The target for what load adds to a confirmation. A stream keeps its link full through 3 s in all.
const LATE_CONFIRMATIONS: Duration = Duration::from_secs(2);
/// A queue that is gone after so many rounds was a burst. A cut takes about as long to show.
const ROUNDS_TO_STAND: u32 = 2;
/// The burst after the loss of another node lasts about this long: its tablets' probes and handshakes,
/// and the first reads of its regions.
const TAKEOVER: Duration = Duration::from_secs(10);
/// Load can make other nodes seem lost too, so that is an excuse only once in this time.
const BETWEEN_TAKEOVERS: Duration = Duration::from_secs(120);
/// A queue is draining by itself if its delay falls to this part in a round.
const DRAINING: f64 = 0.85;
/// The parts of the seats that a cut leaves, at the least and at the most.
const DEEPEST_CUT: f64 = 0.5;
const SLIGHTEST_CUT: f64 = 0.95;
/// How much the seats grow in a round with no delay at all.
const GROWTH: f64 = 0.4;
/// Below this load they double instead, up to what the node has shown it can take.
const LIGHT_LOAD: f64 = 0.5;
/// How much of that showing each later round keeps.
const PROOF_DECAY: f64 = 0.99;
/// A delay is none of the load's doing if so many cuts, of half the seats in all, leave it this near.
const CUTS_IN_VAIN: u32 = 3;
const PLATEAU_SPREAD: f64 = 0.2;
/// Longer delays may be level only because timeouts end them.
const HIGHEST_PLATEAU: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct SeatLimit {
    limit: Option<usize>,
    /// Uploads that began before it say nothing of the seats that it has left.
    last_cut: Option<Instant>,
    /// How long this round's uploads took, of those that began since.
    delays: Vec<Duration>,
    /// How many uploads this round has confirmed, and the most that a recent one has.
    confirmed: usize,
    most_confirmed: usize,
    /// The part of a confirmation's delay that is none of the load's doing.
    unloaded_delay: Duration,
    plateau: Plateau,
    /// The delay as a multiple of its target, in the last round that showed any.
    load: f64,
    late_rounds: u32,
    takeover_began: Option<Instant>,
}

/// A stretch of rounds with about one delay: the seats at its start, and the cuts since.
#[derive(Default)]
struct Plateau {
    delay: Duration,
    seated: usize,
    cuts: u32,
}

impl Plateau {
    /// Notes a round, and says whether fewer seats have left the delay as it was.
    fn outlasts_cuts(&mut self, delay: Duration, seated: usize) -> bool {
        if delay.abs_diff(self.delay) > self.delay.mul_f64(PLATEAU_SPREAD) {
            *self = Plateau { delay, seated, cuts: 0 };
        }
        let is_futile =
            self.cuts >= CUTS_IN_VAIN && 2 * seated <= self.seated && delay < HIGHEST_PLATEAU;
        if is_futile {
            *self = Plateau::default();
        }
        is_futile
    }
}

impl SeatLimit {
    pub fn get(&self) -> usize {
        self.limit.unwrap_or(usize::MAX)
    }

    /// So many seats were lately no more than the node could carry, as none confirms an upload in each round.
    pub fn proven(&self) -> usize {
        self.most_confirmed.max(LEAST_SEATS)
    }

    /// Notes the end of an upload that `began` to be logged then.
    pub fn note_upload(&mut self, began: Instant, is_confirmed: bool) {
        self.confirmed += usize::from(is_confirmed);
        // A refusal is quick however long the queue is.
        let is_telling = is_confirmed || began.elapsed() > LATE_CONFIRMATIONS;
        if is_telling && self.last_cut.is_none_or(|cut| cut <= began) {
            self.delays.push(began.elapsed());
        }
    }

    /// Puts off the first cut, as another node was lost. One that has a limit already was short before.
    pub fn begin_takeover(&mut self) {
        if self.limit.is_none() && !self.began_takeover_within(BETWEEN_TAKEOVERS) {
            self.takeover_began = Some(Instant::now());
        }
    }

    fn began_takeover_within(&self, time: Duration) -> bool {
        self.takeover_began.is_some_and(|began| began.elapsed() < time)
    }

    /// Ends a round in which so many devices were `seated`, and tasks ran this late.
    pub fn end_round(&mut self, seated: usize, is_anyone_waiting: bool, lateness: Duration) {
        self.most_confirmed =
            self.confirmed.max((self.most_confirmed as f64 * PROOF_DECAY) as usize);
        let of_tasks = lateness.div_duration_f64(LATE_TASKS);
        let load = match self.load_of_confirmations(seated) {
            Some(of_confirmations) => of_confirmations.max(of_tasks),
            None if of_tasks > 1.0 => of_tasks,
            None => return,
        };
        let is_draining = load < DRAINING * std::mem::replace(&mut self.load, load);
        let scaled = |factor: f64| LEAST_SEATS.max((seated as f64 * factor).ceil() as usize);
        self.late_rounds = if load > 1.0 { self.late_rounds + 1 } else { 0 };
        if load <= 1.0 {
            self.plateau = Plateau::default();
            // The cuts may have been for other work, such as the arrival of a fleet.
            let regained = if load < LIGHT_LOAD { self.proven().min(2 * seated) } else { 0 };
            let grown = scaled(1.0 + GROWTH * (1.0 - load).powi(2)).max(regained);
            self.limit = self.limit.filter(|_| is_anyone_waiting).map(|limit| limit.max(grown));
        } else if self.late_rounds >= ROUNDS_TO_STAND
            && !is_draining
            && !self.began_takeover_within(TAKEOVER)
        {
            // A saturated node's delay is in proportion to its seats. The root keeps a cut from
            // overshooting, as that delay is seen late.
            let cut = scaled(load.cbrt().recip().clamp(DEEPEST_CUT, SLIGHTEST_CUT));
            self.limit = Some(cut.min(self.get()));
            self.plateau.cuts += 1;
            (self.last_cut, self.late_rounds) = (Some(Instant::now()), 0);
        }
    }

    /// It goes by the lower quartile. A standing queue delays every upload, while a slow write, a slow
    /// region or a lost node leaves some quick.
    fn load_of_confirmations(&mut self, seated: usize) -> Option<f64> {
        let mut delays = std::mem::take(&mut self.delays);
        // A store that is down is no busier for the seats, and they are wanted the moment it is back.
        if std::mem::take(&mut self.confirmed) == 0 || delays.is_empty() {
            return None;
        }
        let rank = (delays.len() - 1) / 4;
        let delay = *delays.select_nth_unstable(rank).1;
        let is_unloaded =
            self.plateau.outlasts_cuts(delay, seated) || seated.min(self.get()) <= LEAST_SEATS;
        self.unloaded_delay = match self.unloaded_delay {
            _ if is_unloaded => delay,
            // More seats do lengthen it, so it was misjudged or no longer holds.
            known if delay > known * 3 / 2 => Duration::ZERO,
            known => known.min(delay),
        };
        let unloaded = self.unloaded_delay;
        Some((delay - unloaded).div_duration_f64(LATE_CONFIRMATIONS + unloaded / 2))
    }
}
