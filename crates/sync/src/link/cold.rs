//! Sparing the cloud a returning fleet's probes, unless a caller has no time for that.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::Link;

/// A link is cold once nothing has arrived for this long, which no idle connection outlasts.
const COLD_AFTER: Duration = Duration::from_secs(90);

/// A sync that might be over before a cold link had left a lost node. No link is cold while one lasts.
pub struct Hurry<'a>(&'a Link);

impl Drop for Hurry<'_> {
    fn drop(&mut self) {
        self.0.hurries.fetch_sub(1, Relaxed);
    }
}

impl Link {
    /// Whether the next request needs a handshake, from a cloud whose load is unknown, and can wait for
    /// it. That is how a whole fleet returns.
    pub(super) fn is_cold(&self) -> bool {
        self.hurries.load(Relaxed) == 0
            && self.heard.lock().is_none_or(|heard| heard.elapsed() > COLD_AFTER)
    }

    /// Notes a sync that has only so much `time`, if that is short.
    pub fn hurry(&self, time: Duration) -> Option<Hurry<'_>> {
        (time <= self.stall_timeout).then(|| {
            self.hurries.fetch_add(1, Relaxed);
            self.hurried.notify_waiters();
            Hurry(self)
        })
    }

    /// Waits for a request's `first_probe` to be due. A short sync ends that, as it may be queued behind.
    pub(super) async fn until_may_probe(&self, first_probe: Instant) {
        let hurried = self.hurried.notified();
        if first_probe > Instant::now() && self.hurries.load(Relaxed) == 0 {
            _ = timeout_at(first_probe, hurried).await;
        }
    }
}
