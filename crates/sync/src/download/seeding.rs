//! A seeding's turn in the lane of downloads.
//!
//! It keeps the turn to its end, as the disk bounds its time. Uploads go on beside it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{PollKind, Turn};
use crate::budget::Budget;
use crate::decide::Answer;
use crate::failure::{Attempt, Failure};
use crate::orders::Order;
use crate::{Error, LocalError, Region, Syncer, Tablet};

/// How often a seeding asks for the turn, and then looks whether a sync waits for it.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// How often a seeding that keeps a sync waiting asks for a wipe in its place.
const WIPE_POLL_INTERVAL: Duration = Duration::from_secs(5);

impl<T: Tablet> Syncer<T> {
    /// Runs `install`, which seeds the region `name`, while nothing is downloaded. If that region
    /// isn't the device's, it first asks the cloud once whether the device has been moved.
    ///
    /// `install` is told to stop if this future is dropped, or the cloud orders a wipe.
    pub async fn seed(
        &self,
        name: &str,
        install: impl FnOnce(&T, &CancellationToken) -> Result<(), LocalError> + Send + 'static,
    ) -> Result<(), Error> {
        let mut turn = self.interrupt_downloads().await;
        if !self.tablet.regions().assigned().iter().any(|region| **region.name() == *name) {
            match self.poll_for_orders().await {
                Ok(Answer::Wipe) => return self.wipe_in(&mut turn).await,
                Ok(Answer::Reply(reply)) if self.calls_for_assigning(&reply.standing) => {
                    let first = self.first_region();
                    own_error(self.reassign(&mut turn, &first, reply.standing).await)?;
                }
                // Then `install` refuses the bundle.
                Ok(Answer::Reply(_)) | Err(_) => {}
            }
        }
        // The next sync finds what the seeding has left of it.
        turn.lane().work.remove(name);

        let (first, stop) = (self.first_region(), CancellationToken::new());
        let _stop_if_dropped = stop.clone().drop_guard();
        let told = stop.clone();
        let outcome = {
            let work = move |tablet: &T, _: &T::Region| install(tablet, &told);
            let mut installed = pin!(self.offload_in(&mut turn, &first, work));
            tokio::select! {
                biased;
                outcome = &mut installed => Some(outcome),
                () = self.until_wipe_is_ordered() => {
                    stop.cancel();
                    _ = installed.await;
                    None
                }
            }
        };
        let Some(outcome) = outcome else { return self.wipe_in(&mut turn).await };
        self.recheck_held_polls();
        outcome.map_err(Error::Local)
    }

    /// Takes the turn from any download, which may have hours to go.
    async fn interrupt_downloads(&self) -> Turn<T::Region> {
        let mut lane = pin!(self.downloads.clone().lock_owned());
        loop {
            match timeout(LOOK_INTERVAL, &mut lane).await {
                Ok(lane) => {
                    return Turn { lane: Some(lane), budget: Budget::default(), is_awaited: false };
                }
                Err(_) => self.seeding_waits.notify_waiters(),
            }
        }
    }

    async fn poll_for_orders(&self) -> Attempt<Answer> {
        let (region, budget) = (self.first_region(), Budget::default());
        let (_, poll) = self.next_poll(&region, &budget).await?;
        self.poll(&region, &poll, PollKind::Plain, &budget).await
    }

    /// Polls only while a sync waits for the turn, so an app that doesn't sync sends nothing.
    async fn until_wipe_is_ordered(&self) {
        loop {
            sleep(LOOK_INTERVAL).await;
            // Beside this and the turn, each that waits for the lane has a reference to it.
            if Arc::strong_count(&self.downloads) > 2 {
                if matches!(self.poll_for_orders().await, Ok(Answer::Wipe)) {
                    return;
                }
                sleep(WIPE_POLL_INTERVAL).await;
            }
        }
    }

    async fn wipe_in(&self, turn: &mut Turn<T::Region>) -> Result<(), Error> {
        own_error(self.obey(turn, &self.first_region(), Order::Wipe).await)
    }
}

/// Obeying an order makes no request, so it fails only for the device's own reasons.
fn own_error(outcome: Attempt<()>) -> Result<(), Error> {
    outcome.map_err(|failure| match failure {
        Failure::Lasting(error) => error,
        Failure::Local(error) => Error::Local(error),
        failure => Error::Local(failure.to_string().into()),
    })
}
