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
    pub async fn run<F: Future<Output = T>>(&self, read: impl FnOnce() -> F) -> T {
        self.run_after(async {}, read).await
    }

    /// The same, but if it comes to `read`, that first waits for `turn` while more callers gather.
    pub async fn run_after<F: Future<Output = T>>(
        &self,
        turn: impl Future,
        read: impl FnOnce() -> F,
    ) -> T {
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
        turn.await;
        let number = self.rounds_begun.fetch_add(1, SeqCst) + 1;
        // Boxed, so that the thousands who only wait don't each carry room for it.
        let outcome = Box::pin(read()).await;
        *last = Some(Round { number, outcome: outcome.clone(), ended: Instant::now(), sharers: 0 });
        outcome
    }
}

#[cfg(test)]
mod tests {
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
