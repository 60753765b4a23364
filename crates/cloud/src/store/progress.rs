//! Telling a call that is stuck from one that is slow.
//!
//! After a network fault, a connection may wait half a minute to retransmit while new ones work.
//! Sending its call again mends that. But repeating every slow call would double the load on a store
//! that is only busy, so it takes evidence from the other calls.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// An answer is quick if it takes less. Heartbeats get several quick answers in this time, so as
/// long without one is an outage.
const QUICK: Duration = Duration::from_secs(2);
/// The share that a swamped store still gives one call.
const SLOWEST_BYTES_PER_S: u64 = 1 << 10;

#[derive(Debug)]
pub(super) struct Progress {
    answers: Mutex<QuickAnswers>,
    /// Not a `watch` channel: that wakes its waiters in a random order, which no seed replays.
    changed: Notify,
}

#[derive(Clone, Copy, Debug)]
struct QuickAnswers {
    last: Instant,
    first_after_outage: Instant,
}

impl Progress {
    pub fn new() -> Progress {
        let now = Instant::now();
        let answers = Mutex::new(QuickAnswers { last: now, first_after_outage: now });
        Progress { answers, changed: Notify::new() }
    }

    /// Notes the success of a call that `began` then.
    pub fn answered(&self, began: Instant) {
        if began.elapsed() < QUICK {
            let (mut answers, now) = (self.answers.lock(), Instant::now());
            if now - std::mem::replace(&mut answers.last, now) >= QUICK {
                answers.first_after_outage = now;
            }
            self.changed.notify_waiters();
        }
    }

    /// Resolves once a call of `bytes` that begins now should have ended: an outage is over, or
    /// others are answered quickly although it has had ample time.
    pub async fn passes_by(&self, bytes: u64) {
        let began = Instant::now();
        let due = began + QUICK + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        sleep(QUICK).await;
        loop {
            let changed = self.changed.notified();
            let answers = *self.answers.lock();
            if answers.first_after_outage > began || answers.last > due {
                return;
            }
            changed.await;
        }
    }
}
