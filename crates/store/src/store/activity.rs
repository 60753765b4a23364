//! The signs that one call of the store is getting somewhere.
//!
//! A call's deadline counts from the last such sign, so a slow link ends no transfer that is moving.
//! The S3 client gives the signs. It finds its call through the task, as a listing has no other way.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::{Instant, sleep_until};

/// A call counts as failed in the metrics each time that it is told to slow down after so many times.
const USUAL_REFUSALS: u32 = 3;

tokio::task_local! {
    static CURRENT: Activity;
}

#[derive(Clone)]
pub struct Activity(Arc<Mutex<State>>);

struct State {
    active_until: Instant,
    /// The most bytes that any of the call's requests has moved.
    furthest_bytes: u64,
    refusals: u32,
    failures: Counter,
}

impl Activity {
    pub(super) fn new(failures: Counter) -> Activity {
        let state =
            State { active_until: Instant::now(), furthest_bytes: 0, refusals: 0, failures };
        Activity(Arc::new(Mutex::new(state)))
    }

    /// The activity of the call that this task is making, if it is making one.
    pub fn current() -> Option<Activity> {
        CURRENT.try_with(Activity::clone).ok()
    }

    /// Notes that a request has sent and received `bytes` in all. A repeat counts only once it gets
    /// further than the earlier ones, or a call that always sticks at one place would never end.
    pub fn note_moved(&self, bytes: u64) {
        let mut state = self.0.lock();
        if bytes > state.furthest_bytes {
            state.furthest_bytes = bytes;
            state.active_until = state.active_until.max(Instant::now());
        }
    }

    /// Notes that the store has asked for fewer requests, and that the call rests for `pause`.
    pub fn note_throttled(&self, pause: Duration) {
        let mut state = self.0.lock();
        state.active_until = state.active_until.max(Instant::now() + pause);
        state.refusals += 1;
        if state.refusals > USUAL_REFUSALS {
            state.failures.inc();
        }
        if state.refusals == USUAL_REFUSALS + 1 {
            tracing::warn!("the store keeps answering 503 or 429, so a call is waiting");
        }
    }

    /// The outcome of `call`, unless it gives no sign for `patience`.
    pub(super) async fn watch<F: Future>(&self, patience: Duration, call: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            outcome = CURRENT.scope(self.clone(), call) => Some(outcome),
            () = self.falls_quiet(patience) => None,
        }
    }

    /// Resolves once the call has given no sign for `time`.
    pub(super) async fn falls_quiet(&self, time: Duration) {
        loop {
            let due = self.0.lock().active_until + time;
            if Instant::now() >= due {
                return;
            }
            sleep_until(due).await;
        }
    }
}
