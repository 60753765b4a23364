//! Seats and appointments: which devices may upload captures to this node now.
//!
//! A node gives as many seats as it [keeps up with](super::seat_limit). Any other device is told when
//! to return, and costs nothing until then. One that has waited its share takes the oldest seat.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::HandshakeQueue;
use super::seat_limit::{LATE_TASKS, LEAST_SEATS, SeatLimit};

/// How often the limit is judged.
const ROUND: Duration = Duration::from_secs(1);
/// A seat is kept for this long with no upload, which outlasts most cuts of a link.
const SEAT_KEPT: Duration = Duration::from_secs(10);
/// About how long a device has its seat while others wait. Changing over wastes a few seconds.
const TURN: Duration = Duration::from_secs(120);
/// The longest appointment. A tablet of 0.4.0 sends no delete of its own meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A refusal costs about as much as an upload, and only a device that returns can fill a free seat. So
/// appointments are spaced for one return in so many of the uploads that the node has shown it can take.
const UPLOADS_PER_RETURN: f64 = 12.0;
/// A node is short of seats for this long after it has refused one.
const SHORTAGE: Duration = Duration::from_secs(10);
/// A node whose store is only full confirms some upload within this time.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

/// How often the lateness of tasks is sampled.
const TICK: Duration = Duration::from_millis(20);
/// One pause of the whole machine, however long, is no overload.
const LONGEST_TICK: Duration = Duration::from_millis(420);
/// About how far back the mean lateness looks.
const AVERAGED_OVER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Seats {
    state: Mutex<State>,
    pub handshakes: Arc<HandshakeQueue>,
}

#[derive(Default)]
struct State {
    /// Both are by the hash of a device's name.
    seated: BTreeMap<u64, Place>,
    waiting: BTreeMap<u64, Place>,
    limit: SeatLimit,
    lateness: Duration,
    round_began: Option<Instant>,
    last_refusal: Option<Instant>,
    /// When an upload was last confirmed, or the seats in use were last few.
    last_progress: Option<Instant>,
    /// Since when some device has been waiting.
    crowded_since: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Place {
    since: Instant,
    /// When its device counts as gone, unless it is heard from.
    lapses: Instant,
    has_appointment: bool,
}

impl Place {
    fn new() -> Place {
        let since = Instant::now();
        Place { since, lapses: since + SEAT_KEPT, has_appointment: false }
    }
}

impl Seats {
    /// Whether `device` has a seat, which it then keeps for a while longer.
    pub fn renew(&self, device: &str) -> bool {
        let mut state = self.state.lock();
        state.end_round_if_due();
        let seat = state.seated.get_mut(&xxh3_64(device.as_bytes()));
        seat.map(|seat| seat.lapses = Instant::now() + SEAT_KEPT).is_some()
    }

    /// Gives `device` a seat, or else the time until its appointment.
    pub fn ask(&self, device: &str) -> Result<(), Duration> {
        let (device, state) = (xxh3_64(device.as_bytes()), &mut *self.state.lock());
        let mut place = state.waiting.remove(&device).unwrap_or_else(Place::new);
        let rivals_per_seat = (state.waiting.len() + 1) as f64 / state.limit.get() as f64;
        let is_its_turn = place.since.elapsed() > TURN.mul_f64(rivals_per_seat);
        if state.seated.len() < state.limit.get() || is_its_turn {
            if state.seated.len() <= LEAST_SEATS {
                state.last_progress = Some(Instant::now());
            }
            state.seated.insert(device, Place::new());
            return Ok(());
        }
        let rounds =
            UPLOADS_PER_RETURN * (state.waiting.len() + 1) as f64 / state.limit.proven() as f64;
        // A shortage that has just begun may be a burst's, so no wait is much longer than it has lasted.
        let lasted = state.crowded_since.get_or_insert(Instant::now()).elapsed();
        let mut wait = ROUND.mul_f64(rounds).min(LONGEST_WAIT).min(ROUND + 2 * lasted);
        if !std::mem::replace(&mut place.has_appointment, true) {
            // Those who were refused together must not return together.
            wait = wait.mul_f64(device as f64 / u64::MAX as f64);
        }
        // A tablet adds up to three eighths.
        place.lapses = Instant::now() + wait * 3 / 2 + SEAT_KEPT;
        state.waiting.insert(device, place);
        state.last_refusal = Some(Instant::now());
        Err(wait)
    }

    /// Notes the end of an upload of `device` that `began` to be logged then.
    pub fn note_upload(&self, device: &str, began: Instant, is_confirmed: bool) {
        {
            let mut state = self.state.lock();
            state.limit.note_upload(began, is_confirmed);
            state.last_progress = state.last_progress.max(is_confirmed.then(Instant::now));
        }
        self.renew(device);
    }

    /// Notes that devices and regions are about to move between nodes, as when one has stopped answering.
    pub fn note_takeover(&self) {
        self.state.lock().limit.begin_takeover();
    }

    /// How many devices have a seat, and how many wait for one.
    pub fn counts(&self) -> (usize, usize) {
        let mut state = self.state.lock();
        state.end_round_if_due();
        (state.seated.len(), state.waiting.len())
    }

    /// Whether a device has lately been refused one.
    pub fn are_short(&self) -> bool {
        self.state.lock().last_refusal.is_some_and(|then| then.elapsed() < SHORTAGE)
    }

    /// Whether tablets may be what keeps this node late.
    pub fn may_be_overloaded(&self) -> bool {
        self.can_be_cut() || self.handshakes.is_backed_up()
    }

    fn can_be_cut(&self) -> bool {
        let mut state = self.state.lock();
        state.end_round_if_due();
        state.seated.len().min(state.limit.get()) > LEAST_SEATS
    }

    /// Whether uploads may be what slows this node's calls of the store, which some still get through.
    pub fn may_fill_link(&self) -> bool {
        let last_progress = self.state.lock().last_progress;
        last_progress.is_some_and(|then| then.elapsed() < LONGEST_SILENCE) && self.can_be_cut()
    }

    /// How late this node's tasks have lately run, on average.
    pub fn lateness(&self) -> Duration {
        self.state.lock().lateness
    }

    /// Handshakes that wait count too, though they cost no seat: they have their own share of the time.
    pub fn are_tasks_late(&self) -> bool {
        self.lateness() > LATE_TASKS || self.handshakes.is_backed_up()
    }

    /// Measures how late tasks run. Never returns.
    pub async fn watch_lateness(&self) {
        loop {
            let began = Instant::now();
            sleep(TICK).await;
            self.note_tick(began.elapsed());
            self.handshakes.fit_rounds_of(self.lateness().min(LATE_TASKS));
        }
    }

    fn note_tick(&self, tick: Duration) {
        let tick = tick.min(LONGEST_TICK);
        let (weight, mean) =
            (tick.div_duration_f32(AVERAGED_OVER), &mut self.state.lock().lateness);
        *mean = mean.mul_f32(1.0 - weight) + tick.saturating_sub(TICK).mul_f32(weight);
    }
}

impl State {
    fn end_round_if_due(&mut self) {
        let now = Instant::now();
        if now - *self.round_began.get_or_insert(now) < ROUND {
            return;
        }
        self.round_began = Some(now);
        self.seated.retain(|_, seat| seat.lapses > now);
        self.waiting.retain(|_, place| place.lapses > now);
        self.crowded_since.take_if(|_| self.waiting.is_empty());
        self.limit.end_round(self.seated.len(), !self.waiting.is_empty(), self.lateness);
        if let excess @ 1.. = self.seated.len().saturating_sub(self.limit.get()) {
            let mut oldest = Vec::from_iter(self.seated.iter().map(|(&at, it)| (it.since, at)));
            for &(_, device) in &*oldest.select_nth_unstable(excess).0 {
                self.seated.remove(&device);
                self.waiting.insert(device, Place::new());
            }
        }
    }
}
