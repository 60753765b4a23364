//! Waiting for a log to change.

use std::time::Duration;

use tokio::time::sleep;

use super::{Log, State};

/// How often a log that other nodes may append to is looked at, while anyone waits.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

impl<S: State> Log<S> {
    /// Resolves once `is_over` holds. That is tested whenever this node sees a new tip, and about
    /// once a second. While `others_write`, all who wait share one `GET` a second.
    pub async fn watch(&self, is_over: impl Fn() -> bool, others_write: impl Fn() -> bool) {
        let on_each_tip = async {
            loop {
                let advanced = self.advanced.notified();
                if is_over() {
                    return;
                }
                advanced.await;
            }
        };
        // When this waiter is done, the next takes its place.
        let look_for_all = async {
            let mut due = self.next_look.lock().await;
            while !is_over() {
                tokio::time::sleep_until(*due).await;
                *due = tokio::time::Instant::now() + LOOK_INTERVAL;
                if others_write() && Box::pin(self.look_for_next_slot()).await.is_err() {
                    sleep(LOOK_INTERVAL).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = on_each_tip => {}
            () = look_for_all => {}
        }
    }

    async fn look_for_next_slot(&self) -> crate::Result<()> {
        let next = self.seen().map_or(1, |tip| tip.slot + 1);
        if self.slots.get(next).await?.is_some() {
            self.refresh().await?;
        }
        Ok(())
    }
}
