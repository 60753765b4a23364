//! Lets many callers share one read, but only a read that began after each of them arrived.
//!
//! Joining a read that is under way would be cheaper, and wrong: it can miss a write that was
//! confirmed before the caller asked.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{Log, Tip};

/// Each caller that shared a read puts off the next by this much. So a crowd costs the store a
/// bounded number of requests, and a lone caller never waits.
const REST_PER_SHARER: Duration = Duration::from_millis(4);
const MAX_REST: Duration = Duration::from_millis(60);

/// The rounds of one repeated read.
///
/// Its callers are woken all at once. Passing a lock from each to the next would take a trip through
/// the scheduler for each, which on a busy node is slower than they arrive.
pub struct Coalesced<T> {
    state: Mutex<State<T>>,
    led: Notify,
}

struct State<T> {
    rounds_begun: u64,
    /// The callers since the last round began.
    arrivals: u32,
    has_leader: bool,
    last: Option<Round<T>>,
}

struct Round<T> {
    number: u64,
    outcome: T,
    began: Instant,
    rested: Instant,
}

/// The caller that makes a round. If it gives up, another takes over.
struct Leader<'a, T>(&'a Coalesced<T>);

impl<T> Drop for Leader<'_, T> {
    fn drop(&mut self) {
        self.0.state.lock().has_leader = false;
        self.0.led.notify_waiters();
    }
}

impl<T> Default for Coalesced<T> {
    fn default() -> Self {
        let state = State { rounds_begun: 0, arrivals: 0, has_leader: false, last: None };
        Coalesced { state: Mutex::new(state), led: Notify::new() }
    }
}

impl<T: Clone> Coalesced<T> {
    /// The outcome of `read`, or of another caller's that began after this call.
    pub async fn run<F: Future<Output = T>>(&self, read: impl FnOnce() -> F) -> T {
        self.run_after(async {}, read).await
    }

    /// The same, but if it comes to `read`, that first waits for `turn` while more callers gather.
    pub async fn run_after<F: Future<Output = T>>(
        &self,
        turn: impl Future,
        read: impl FnOnce() -> F,
    ) -> T {
        let begun_before = {
            let mut state = self.state.lock();
            state.arrivals += 1;
            state.rounds_begun
        };
        let (_leader, rested) = loop {
            let led = self.led.notified();
            {
                let mut state = self.state.lock();
                if let Some(round) = state.last.as_ref().filter(|last| last.number > begun_before) {
                    return round.outcome.clone();
                }
                if !std::mem::replace(&mut state.has_leader, true) {
                    break (Leader(self), state.last.as_ref().map(|round| round.rested));
                }
            }
            led.await;
        };
        if let Some(rested) = rested.filter(|&rested| rested > Instant::now()) {
            tokio::time::sleep_until(rested).await;
        }
        turn.await;
        let (number, sharers) = {
            let mut state = self.state.lock();
            state.rounds_begun += 1;
            (state.rounds_begun, std::mem::take(&mut state.arrivals).saturating_sub(1))
        };
        let began = Instant::now();
        // Boxed, so that the thousands who only wait don't each carry room for it.
        let outcome = Box::pin(read()).await;
        let rested = Instant::now() + (REST_PER_SHARER * sharers).min(MAX_REST);
        self.state.lock().last = Some(Round { number, outcome: outcome.clone(), began, rested });
        outcome
    }
}

impl<S: super::State> Log<S> {
    /// A tip that covers every append that returned more than `age` ago, if this node has read one.
    pub fn read_within(&self, age: Duration) -> Option<Arc<Tip<S>>> {
        self.read_if(|began| began.elapsed() < age)
    }

    /// The newest tip, if the last read succeeded and the time when it began `is_recent`.
    pub(super) fn read_if(&self, is_recent: impl Fn(Instant) -> bool) -> Option<Arc<Tip<S>>> {
        let counts = |last: &Round<crate::Result<_>>| last.outcome.is_ok() && is_recent(last.began);
        let has_read = self.refreshes.state.lock().last.as_ref().is_some_and(counts);
        self.seen().filter(|_| has_read)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::SeqCst;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_only_a_read_that_began_after_them() {
        let (coalesced, value, reads) =
            (Coalesced::default(), AtomicU64::new(0), AtomicU64::new(0));
        let read = || async {
            reads.fetch_add(1, SeqCst);
            let seen = value.load(SeqCst);
            sleep(Duration::from_secs(2)).await;
            seen
        };
        let latecomers = async {
            sleep(Duration::from_secs(1)).await;
            value.store(1, SeqCst);
            join_all((0..50).map(|_| coalesced.run(read))).await
        };
        let (first, later) = tokio::join!(coalesced.run(read), latecomers);
        assert_eq!((first, later), (0, vec![1; 50]));
        assert_eq!(reads.load(SeqCst), 2);
    }
}
