//! Whether a node can work with the store, for a balancer that waits only a moment for the answer.
//!
//! All nodes share the store. If its slowness made their answers late, a balancer would drop them all.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cellsync_store::context::Context;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};

/// How long after one check the next may begin.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A check fails once the store has answered no read for this long, or for twice as long as the last took.
const CHECK_PATIENCE: Duration = Duration::from_secs(2);
/// How long an answer waits for a check, before it goes by the last.
const ANSWER_PATIENCE: Duration = Duration::from_millis(100);
/// One who asks this seldom waits for a new check, as the last tells it little.
const SELDOM: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Reachability {
    /// When the last check ended, and whether the store answered.
    last: Arc<Mutex<Option<(Instant, bool)>>>,
    /// When the last question came.
    asked: Mutex<Option<Instant>>,
    /// Held while a check runs.
    checking: Arc<tokio::sync::Mutex<()>>,
    /// When the node's fitness is next looked at for the held polls. The one that will do that holds the lock.
    pub(super) next_look: tokio::sync::Mutex<Option<Instant>>,
    /// Ends their holds.
    pub(super) found_unfit: tokio::sync::Notify,
}

impl Reachability {
    /// Whether the store answers reads. It is asked about once a second at most.
    pub async fn can_read(&self, context: &Context) -> bool {
        let is_watched =
            self.asked.lock().replace(Instant::now()).is_some_and(|at| at.elapsed() < SELDOM);
        if self.last.lock().is_none_or(|(ended, _)| ended.elapsed() >= CHECK_INTERVAL) {
            if let Ok(running) = self.checking.clone().try_lock_owned() {
                self.start_check(context, running);
            }
            let patience = if is_watched { ANSWER_PATIENCE } else { 2 * CHECK_PATIENCE };
            _ = timeout(patience, self.checking.lock()).await;
        }
        self.last.lock().is_some_and(|(_, has_answered)| has_answered)
    }

    fn start_check(&self, context: &Context, running: OwnedMutexGuard<()>) {
        let (store, last) = (context.store.with_own_queue(), self.last.clone());
        context.spawn(async move {
            let mut read = pin!(store.check_identity());
            let outcome = store.while_answering(CHECK_PATIENCE, &mut read).await;
            *last.lock() = Some((Instant::now(), matches!(outcome, Some(Ok(())))));
            drop(running);
            // A late answer still counts, and teaches the next check to wait longer.
            if outcome.is_none() && read.await.is_ok() {
                *last.lock() = Some((Instant::now(), true));
            }
        });
    }
}
