//! Telling a call that is stuck from one that is slow.
//!
//! After a network fault, a connection may wait half a minute to retransmit while new ones work.
//! Sending its call again mends that. But repeating every slow call would double the load on a store
//! that is only busy, so it takes evidence from the other calls.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

/// An answer is quick if it takes less. A stalled node's heartbeats get several quick answers in
/// this time, so as long without one is an outage.
pub(super) const QUICK: Duration = Duration::from_secs(2);
/// The share that a swamped store still gives one call.
const SLOWEST_BYTES_PER_S: u64 = 1 << 10;

#[derive(Debug)]
pub(super) struct Progress {
    state: Mutex<State>,
    /// Not a `watch` channel: that wakes its waiters in a random order, which no seed replays.
    changed: Notify,
}

#[derive(Clone, Copy, Debug)]
struct State {
    under_way: usize,
    /// The last quick answer, or the first call after a pause if that is later.
    waiting_since: Instant,
    first_after_outage: Instant,
    /// When the last read was answered, however slowly, and how long it took.
    last_answer: (Instant, Duration),
    /// A call has failed, and no write has succeeded since.
    is_failing: bool,
    /// The node has stood aside.
    is_unfit: bool,
    /// The node may not write yet.
    only_reads: bool,
    /// A slow transfer is never taken for a stuck one.
    is_patient: bool,
    /// The first and the last of the writes that have failed since one succeeded.
    failed_writes: Option<(Instant, Instant)>,
}

/// A call that is under way, until this is dropped.
pub(super) struct Call<'a> {
    progress: &'a Progress,
    began: Instant,
    has_ended: bool,
}

impl Progress {
    pub fn new() -> Progress {
        let now = Instant::now();
        let state = State {
            under_way: 0,
            waiting_since: now,
            first_after_outage: now,
            last_answer: (now, Duration::ZERO),
            is_failing: false,
            is_unfit: false,
            only_reads: false,
            is_patient: false,
            failed_writes: None,
        };
        Progress { state: Mutex::new(state), changed: Notify::new() }
    }

    pub fn begin(&self) -> Call<'_> {
        let (mut state, began) = (self.state.lock(), Instant::now());
        if state.under_way == 0 {
            state.waiting_since = began;
        }
        state.under_way += 1;
        Call { progress: self, began, has_ended: false }
    }

    /// Notes the end of a write. Only its success ends a failure, as a store may refuse writes alone.
    pub fn wrote(&self, has_succeeded: bool) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.is_failing &= !has_succeeded;
        let first = state.failed_writes.map_or(now, |(first, _)| first);
        state.failed_writes = (!has_succeeded).then_some((first, now));
    }

    pub fn set_unfit(&self, is_unfit: bool) {
        self.state.lock().is_unfit = is_unfit;
    }

    pub fn make_patient(&self) {
        self.state.lock().is_patient = true;
    }

    /// Whether a call of `bytes` may be sent again while it is under way.
    pub fn may_repeat(&self, bytes: u64) -> bool {
        bytes <= SLOWEST_BYTES_PER_S || !self.state.lock().is_patient
    }

    pub fn set_only_reads(&self, only_reads: bool) {
        self.state.lock().only_reads = only_reads;
    }

    pub fn only_reads(&self) -> bool {
        self.state.lock().only_reads
    }

    /// Whether every write has failed for this long, or none may be made.
    pub fn has_failed_for(&self, time: Duration) -> bool {
        let state = self.state.lock();
        state.only_reads || state.failed_writes.is_some_and(|(first, last)| last - first >= time)
    }

    /// Whether the store is failing, or calls have waited for `patience` with no quick answer.
    pub fn is_stalled(&self, patience: Duration) -> bool {
        let state = self.state.lock();
        state.is_failing
            || state.is_unfit
            || state.only_reads
            || (state.under_way > 0 && state.waiting_since.elapsed() >= patience)
    }

    /// Notes the success of a read that `began` then.
    pub fn read(&self, began: Instant) {
        self.state.lock().last_answer = (Instant::now(), began.elapsed());
    }

    /// Resolves once no read has been answered for `least`, or for twice as long as the last took.
    pub async fn falls_silent(&self, least: Duration) {
        let began = Instant::now();
        loop {
            let (at, took) = self.state.lock().last_answer;
            let due = (began + least).max(at + least.max(2 * took));
            if Instant::now() >= due {
                return;
            }
            sleep_until(due).await;
        }
    }

    /// Resolves once a call of `bytes` that begins now should have ended: an outage is over, or
    /// others are answered quickly although it has had ample time.
    pub async fn passes_by(&self, bytes: u64) {
        if !self.may_repeat(bytes) {
            return std::future::pending().await;
        }
        let began = Instant::now();
        let due = began + QUICK + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        sleep(QUICK).await;
        loop {
            let changed = self.changed.notified();
            let state = *self.state.lock();
            if state.first_after_outage > began || state.waiting_since > due {
                return;
            }
            changed.await;
        }
    }
}

impl Call<'_> {
    pub fn end(mut self, has_succeeded: bool) {
        self.has_ended = true;
        let (mut state, now) = (self.progress.state.lock(), Instant::now());
        state.is_failing |= !has_succeeded;
        if has_succeeded && now - self.began < QUICK {
            if now - std::mem::replace(&mut state.waiting_since, now) >= QUICK {
                state.first_after_outage = now;
            }
            self.progress.changed.notify_waiters();
        }
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut state = self.progress.state.lock();
        state.under_way -= 1;
        // Its caller has given up on it.
        state.is_failing |= !self.has_ended && self.began.elapsed() >= QUICK;
    }
}
