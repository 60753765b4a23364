//! Waiting for a change to a region that is in step, through cuts of the link.

use std::io::ErrorKind;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellsync_protocol::routes;
use cellsync_protocol::v2::Poll;
use tokio::time::{Instant, sleep};

use super::{HeldReply, PollKind};
use crate::backoff::Backoff;
use crate::budget::Budget;
use crate::failure::{Attempt, Failure};
use crate::hold::keep_alive;
use crate::link::Hold;
use crate::queue::Goal;
use crate::{Region, Syncer, Tablet};

/// A path that ends holds sooner may still answer an ordinary poll.
const LEAST_HELD: Duration = Duration::from_secs(2);
/// Most cuts are over by then. A longer one is an outage, which the status must show.
const LONGEST_CUT: Duration = Duration::from_secs(8);

impl<T: Tablet> Syncer<T> {
    /// Has the cloud hold a poll until the region changes. After a cut it *resumes* the hold, which
    /// spares the store the reads of an ordinary poll. After any other failure it gives nothing: an
    /// ordinary poll follows, and reports any trouble.
    pub(crate) async fn hold_poll(
        &self,
        region: &Arc<T::Region>,
        settings: String,
        is_current: &(impl Fn() -> bool + Sync),
    ) -> Option<HeldReply<T::Region>> {
        let (mut backoff, mut cut_at) = (Backoff::default(), None::<Instant>);
        loop {
            let (sent, resumed) = (Instant::now(), cut_at.map(|_| Arc::default()));
            let failure = match self.hold_once(region, settings.clone(), resumed.clone()).await {
                Ok(reply) => return reply,
                Err(failure) => failure,
            };
            if !matches!(failure, Failure::Cut(_)) || failure.costly_symptom().is_some() {
                return None;
            }
            if resumed.is_none_or(|is_held| is_held.get().is_some()) {
                backoff.reset();
                cut_at = (sent.elapsed() >= LEAST_HELD).then(Instant::now);
            }
            let length = self.hold_length.lock().get(Instant::now());
            if cut_at?.elapsed() >= LONGEST_CUT || !self.link.may_resume(length) {
                return None;
            }
            sleep(backoff.after(&self.host, &failure)).await;
            if !is_current() || !self.is_followed(region) {
                return None;
            }
        }
    }

    /// Sends one held poll, and gives its reply unless the device has outgrown it.
    async fn hold_once(
        &self,
        region: &Arc<T::Region>,
        settings: String,
        resumed: Option<Arc<OnceLock<()>>>,
    ) -> Attempt<Option<HeldReply<T::Region>>> {
        let (mut interrupted, is_held) = (self.link.interrupted.notified(), resumed.clone());
        let interrupted = async {
            // Until its reply begins, a resumed poll has a deadline of its own.
            while (interrupted.await, is_held.as_ref().is_some_and(|it| it.get().is_none())).1 {
                interrupted = self.link.interrupted.notified();
            }
        };
        let (regions, budget) = (self.tablet.regions(), Budget::default());
        let (cursor, poll) = self.next_poll(region, &budget).await?;
        let (length, sent) = (self.hold_length.lock().get(Instant::now()), Instant::now());
        let hold = Hold { length, keep_alive: keep_alive(self.followed().len()) };
        let (kind, sent_ms) =
            (PollKind::Held { hold, settings, resumed }, self.host.clock.unix_ms());
        let reply = tokio::select! {
            biased;
            () = interrupted => return Err(Failure::Cut(ErrorKind::Interrupted.into())),
            () = self.until_outdated(region, &poll) => return Ok(None),
            reply = self.poll(region, &poll, kind, &budget) => reply,
        };
        let failed = |failure: &Failure| match failure {
            // The device's own wait for a zero is no proxy's limit.
            Failure::Stalled if sent.elapsed() < length.min(routes::KEEP_ALIVE_INTERVAL) => {}
            _ => self.hold_length.lock().failed(length, sent.elapsed(), Instant::now()),
        };
        // The reply may have waited while the tablet slept.
        let named_ms = sent_ms + sent.elapsed().min(length).as_millis() as u64;
        Ok(Some(HeldReply { regions, cursor, answer: reply.inspect_err(failed)?, named_ms }))
    }

    /// Resolves when a held poll no longer tells the truth about the device, or holds it back.
    async fn until_outdated(&self, region: &T::Region, poll: &Poll) {
        let is_drained = || !self.has_uploads(&Goal::default());
        let (version, was_pending) = (region.version(), poll.health.pending > 0 && !is_drained());
        loop {
            let changed = self.changed.notified();
            let is_damaged = region.version() < version;
            // Only an ordinary poll clears what another sync has reported.
            if is_damaged
                || (was_pending && is_drained())
                || (poll.health.pending_files.is_some() && !self.tablet.has_unsent_files())
                || region.needs_settling()
                || self.has_download_error(region)
            {
                return;
            }
            changed.await;
        }
    }
}
