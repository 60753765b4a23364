//! Seats and appointments: which devices this node serves now.
//!
//! Captures need a seat, and a node gives as many as it [keeps up with](super::seat_limit). Any other
//! device is [told when to return](book). One that has waited its share takes the oldest seat.
//!
//! Those who wait cost time too, just by being online. So once they outnumber the seated, the node is
//! *packed*, and serves them only on *visits*.

mod book;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use book::{Book, Lane};
use parking_lot::{Mutex, MutexGuard};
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
/// Arrivals alone fill this much of a node's time at twice its capacity, and seats are few meanwhile. So
/// it is packed only once those who wait have outnumbered the seated for longer.
const OUTNUMBERED_FOR: Duration = Duration::from_secs(10);
/// What a tablet's link carries in a second, by which a seat is kept for a download.
const LINK_BYTES_PER_SECOND: u64 = 25_000;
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
    book: Book,
    limit: SeatLimit,
    lateness: Duration,
    round_began: Option<Instant>,
    /// When captures were last refused.
    last_refusal: Option<Instant>,
    /// When an upload was last confirmed, or the seats in use were last few.
    last_progress: Option<Instant>,
    outnumbered_since: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Place {
    since: Instant,
    /// When its device counts as gone, unless it is heard from.
    lapses: Instant,
}

impl Place {
    fn new() -> Place {
        let since = Instant::now();
        Place { since, lapses: since + SEAT_KEPT }
    }
}

/// What a device asks for, other than to have captures logged.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Errand {
    /// Or any other upload with no captures, such as one of deletes.
    Survey,
    Poll,
    /// What a poll has named, perhaps at another node or before a long wait for a survey.
    Download,
    /// By a device that has so many regions.
    HeldPoll {
        regions: usize,
    },
    LongDownload {
        bytes: u64,
    },
}

impl Seats {
    /// Whether `device` has a seat, which it then keeps for a while longer.
    pub fn renew(&self, device: &str) -> bool {
        self.current().keep_seat(xxh3_64(device.as_bytes()), SEAT_KEPT)
    }

    /// Gives `device` a seat for its captures, or else the time until its appointment.
    pub fn ask(&self, device: &str) -> Result<(), Duration> {
        let (device, mut state) = (xxh3_64(device.as_bytes()), self.current());
        if state.take_seat(device) {
            return Ok(());
        }
        state.last_refusal = Some(Instant::now());
        Err(state.keep_waiting(device, Lane::Uploads))
    }

    /// Whether an [`Errand`] needs a seat or an appointment now.
    pub fn is_packed(&self) -> bool {
        self.is_packed_in(&self.current())
    }

    /// Those who were sent away may never return, so their number alone doesn't show that it is.
    fn is_packed_in(&self, state: &State) -> bool {
        let arriving = self.handshakes.tablets_waiting();
        state.outnumbered_since.is_some_and(|since| since.elapsed() >= OUTNUMBERED_FOR)
            && state.waiting.len() + arriving > state.seated.len()
            && (state.is_short() || arriving > 0)
    }

    /// Lets `device` run an errand, or else gives the time until its appointment.
    pub fn let_in(&self, device: &str, errand: Errand) -> Result<(), Duration> {
        let (device, mut state) = (xxh3_64(device.as_bytes()), self.current());
        if !self.is_packed_in(&state) {
            return Ok(());
        }
        let is_seated = state.seated.contains_key(&device);
        match errand {
            Errand::LongDownload { bytes } if is_seated || state.take_seat(device) => {
                let sending = Duration::from_secs(bytes / LINK_BYTES_PER_SECOND);
                state.keep_seat(device, sending.min(TURN) + SEAT_KEPT);
                Ok(())
            }
            Errand::LongDownload { .. } => Err(state.keep_waiting(device, Lane::Downloads)),
            _ if is_seated => Ok(()),
            Errand::Survey if state.book.lets_in(device, Lane::Uploads, false) => Ok(()),
            Errand::Survey => Err(state.keep_waiting(device, Lane::Uploads)),
            Errand::Poll if state.book.lets_in(device, Lane::Downloads, false) => Ok(()),
            Errand::Download if state.book.lets_in(device, Lane::Downloads, true) => Ok(()),
            Errand::HeldPoll { regions } if state.book.lets_hold(device, regions) => Ok(()),
            // It may want no seat, and idle devices must not keep a node packed by their number.
            Errand::Poll | Errand::Download | Errand::HeldPoll { .. } => {
                Err(state.book.book(device, Lane::Downloads))
            }
        }
    }

    /// The state, in a round that is not yet due to end.
    fn current(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if now - *state.round_began.get_or_insert(now) >= ROUND {
            state.end_round(self.handshakes.tablets_waiting());
        }
        state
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
        let state = self.current();
        (state.seated.len(), state.waiting.len())
    }

    /// Whether devices are being turned away, or lately were.
    pub fn are_short(&self) -> bool {
        let state = self.state.lock();
        state.is_short() || self.is_packed_in(&state)
    }

    /// Whether tablets may be what keeps this node late.
    pub fn may_be_overloaded(&self) -> bool {
        self.can_be_cut() || self.handshakes.is_backed_up()
    }

    fn can_be_cut(&self) -> bool {
        let state = self.current();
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
    fn is_short(&self) -> bool {
        self.last_refusal.is_some_and(|then| then.elapsed() < SHORTAGE)
    }

    /// Whether `device` has a seat, which it then keeps for this `time` at least.
    fn keep_seat(&mut self, device: u64, time: Duration) -> bool {
        let seat = self.seated.get_mut(&device);
        seat.map(|seat| seat.lapses = seat.lapses.max(Instant::now() + time)).is_some()
    }

    /// Seats `device` if there is room, or it has waited its share.
    fn take_seat(&mut self, device: u64) -> bool {
        let share = TURN.mul_f64(self.waiting.len() as f64 / self.limit.get() as f64);
        let is_its_turn = self.waiting.get(&device).is_some_and(|it| it.since.elapsed() > share);
        if self.seated.len() >= self.limit.get() && !is_its_turn {
            return false;
        }
        if self.seated.len() <= LEAST_SEATS {
            self.last_progress = Some(Instant::now());
        }
        self.waiting.remove(&device);
        self.seated.insert(device, Place::new());
        true
    }

    /// Keeps a place for `device` until its appointment, and gives the time until that.
    fn keep_waiting(&mut self, device: u64, lane: Lane) -> Duration {
        let wait = self.book.book(device, lane);
        let place = self.waiting.entry(device).or_insert_with(Place::new);
        // A tablet adds up to three eighths.
        place.lapses = place.lapses.max(Instant::now() + wait * 3 / 2 + SEAT_KEPT);
        wait
    }

    /// In a rush few get as far as asking for a seat, so those that are `arriving` count as waiting.
    fn end_round(&mut self, arriving: usize) {
        let now = Instant::now();
        self.round_began = Some(now);
        self.seated.retain(|_, seat| seat.lapses > now);
        self.waiting.retain(|_, place| place.lapses > now);
        self.limit.end_round(self.seated.len(), !self.waiting.is_empty(), self.lateness);
        if let excess @ 1.. = self.seated.len().saturating_sub(self.limit.get()) {
            let mut oldest = Vec::from_iter(self.seated.iter().map(|(&at, it)| (it.since, at)));
            for &(_, device) in &*oldest.select_nth_unstable(excess).0 {
                self.seated.remove(&device);
                self.waiting.insert(device, Place::new());
            }
        }
        // After a deep cut the seats say less of the node's capacity than what it has lately carried.
        let (seated, proven) = (self.seated.len(), self.limit.proven());
        let is_outnumbered = seated + self.waiting.len() + arriving > 2 * seated.max(proven);
        self.outnumbered_since = self.outnumbered_since.or(Some(now)).filter(|_| is_outnumbered);
        let is_idle = !self.is_short() && 2 * seated < proven;
        self.book.begin_round(proven, is_idle, arriving > 0);
    }
}
