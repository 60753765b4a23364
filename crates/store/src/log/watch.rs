//! Waiting for a log to change.

use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Log, State};

/// How often a log that other nodes may append to is looked at, while anyone waits.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

impl<S: State> Log<S> {
    /// Resolves once `is_over` holds. That is tested whenever this node sees news, and about
    /// once a second. While `others_write`, all who wait share one `GET` a second.
    pub async fn watch(&self, is_over: impl Fn() -> bool, others_write: impl Fn() -> bool) {
        // When this waiter is done, the next takes its place.
        let look_for_all = async {
            let mut due = self.next_look.lock().await;
            while !is_over() {
                sleep_until(*due).await;
                *due = Instant::now() + LOOK_INTERVAL;
                if others_write() && Box::pin(self.look_for_next_slot()).await.is_err() {
                    sleep(LOOK_INTERVAL).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = until(&self.news, &is_over) => {}
            () = look_for_all => {}
        }
    }

    /// Resolves once `is_over` holds, which is tested at every new tip that this node sees.
    pub async fn watch_every_slot(&self, is_over: impl Fn() -> bool) {
        until(&self.advanced, is_over).await;
    }

    async fn look_for_next_slot(&self) -> crate::Result<()> {
        let next = self.seen().map_or(1, |tip| tip.slot + 1);
        if self.slots.get(next).await?.is_some() {
            self.refresh().await?;
        }
        Ok(())
    }
}

async fn until(changes: &Notify, is_over: impl Fn() -> bool) {
    loop {
        let changed = changes.notified();
        if is_over() {
            return;
        }
        changed.await;
    }
}
