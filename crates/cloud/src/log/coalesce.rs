//! Lets many callers share one read, but only a read that began after each of them arrived.
//!
//! Joining a read that is under way would be cheaper, and wrong: it can miss a write that was
//! confirmed before the caller asked.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

/// Each caller that shared a read puts off the next by this much. So a crowd costs the store a
/// bounded number of requests, and a lone caller never waits.
const REST_PER_SHARER: Duration = Duration::from_millis(4);
const MAX_REST: Duration = Duration::from_millis(60);

/// The rounds of one repeated read.
pub(crate) struct Coalesced<T> {
    rounds_begun: AtomicU64,
    last: Mutex<Option<Round<T>>>,
}

struct Round<T> {
    number: u64,
    outcome: T,
    ended: Instant,
    sharers: u32,
}

impl<T> Default for Coalesced<T> {
    fn default() -> Self {
        Coalesced { rounds_begun: AtomicU64::new(0), last: Mutex::new(None) }
    }
}

impl<T: Clone> Coalesced<T> {
    /// The outcome of `read`, or of another caller's that began after this call.
    pub async fn run(&self, read: impl Future<Output = T>) -> T {
        let begun_before = self.rounds_begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if let Some(round) = last.as_mut() {
            if round.number > begun_before {
                round.sharers += 1;
                return round.outcome.clone();
            }
            let rested = round.ended + (REST_PER_SHARER * round.sharers).min(MAX_REST);
            if rested > Instant::now() {
                tokio::time::sleep_until(rested).await;
            }
        }
        let number = self.rounds_begun.fetch_add(1, SeqCst) + 1;
        let outcome = read.await;
        *last = Some(Round { number, outcome: outcome.clone(), ended: Instant::now(), sharers: 0 });
        outcome
    }
}
