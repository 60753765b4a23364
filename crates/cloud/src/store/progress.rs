//! Telling a call that is stuck from one that is slow.
//!
//! After a network fault, a connection may wait half a minute to retransmit while new ones work.
//! Sending its call again mends that. But repeating every slow call would double the load on a store
//! that is only busy, so it takes evidence from the other calls.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// An answer is quick if it takes less. Heartbeats get several quick answers in this time, so as
/// long without one is an outage.
const QUICK: Duration = Duration::from_secs(2);
/// The share that a swamped store still gives one call.
const SLOWEST_BYTES_PER_S: u64 = 1 << 10;

#[derive(Clone, Debug)]
pub(super) struct Progress(watch::Sender<QuickAnswers>);

#[derive(Debug)]
struct QuickAnswers {
    last: Instant,
    first_after_outage: Instant,
}

impl Progress {
    pub fn new() -> Progress {
        let now = Instant::now();
        Progress(watch::Sender::new(QuickAnswers { last: now, first_after_outage: now }))
    }

    /// Notes the success of a call that `began` then.
    pub fn answered(&self, began: Instant) {
        if began.elapsed() < QUICK {
            self.0.send_modify(|answers| {
                let now = Instant::now();
                if now - std::mem::replace(&mut answers.last, now) >= QUICK {
                    answers.first_after_outage = now;
                }
            });
        }
    }

    /// Resolves once a call of `bytes` that begins now should have ended: an outage is over, or
    /// others are answered quickly although it has had ample time.
    pub async fn passes_by(&self, bytes: u64) {
        let began = Instant::now();
        let due = began + QUICK + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        sleep(QUICK).await;
        let passed =
            |answers: &QuickAnswers| answers.first_after_outage > began || answers.last > due;
        _ = self.0.subscribe().wait_for(passed).await;
    }
}
