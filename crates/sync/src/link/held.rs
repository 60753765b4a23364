//! Telling a held poll from one whose node is lost, by the zeros that keep it alive.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_protocol::routes::{KEEP_ALIVE_HEADER, KEEP_ALIVE_INTERVAL};
use tokio::time::{Instant, timeout};

use super::{Link, Request};
use crate::failure::{Attempt, Failure};
use crate::reply::{Held, Reply};

/// How late a zero may be. The first may have waited for a handshake.
const LATE_ZERO: Duration = Duration::from_millis(2500);
/// How long a path that has kept its zeros back is taken to go on doing so.
const LACK_LASTS: Duration = Duration::from_secs(600);
/// After so many holds in a row have missed their first zero, none is expected. With one, the loss of a
/// region's next writer would go unseen for a minute. Each more costs a path with no zeros a handshake.
const MOST_MISSES: u32 = 2;

/// What a poll asks of the cloud, if that should wait for a change.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    pub length: Duration,
    /// The time between two zeros.
    pub keep_alive: Duration,
}

impl Link {
    /// Whether a hold of this `length` may follow a cut. Only its first zero shows that it is held.
    pub fn may_resume(&self, length: Duration) -> bool {
        length > KEEP_ALIVE_INTERVAL && self.missed_zeros.load(Relaxed) == 0
    }

    /// How long a held poll may go with no byte, if its node `has_zeros` for it or not.
    pub(super) fn longest_silence(
        &self,
        hold: Hold,
        has_zeros: bool,
        patience: Duration,
    ) -> Duration {
        match self.is_cloud_busy() {
            _ if !has_zeros || hold.length <= KEEP_ALIVE_INTERVAL => {
                hold.length.min(KEEP_ALIVE_INTERVAL) + patience
            }
            true => hold.keep_alive + patience,
            false => hold.keep_alive + LATE_ZERO,
        }
    }

    /// Sends a held poll, and waits for its reply to begin.
    pub(super) async fn send_held(
        &self,
        url: &str,
        request: &Request,
        hold @ Hold { length, keep_alive }: Hold,
        patience: Duration,
    ) -> Attempt<Reply> {
        let sent = Instant::now();
        let silence = |has_zeros| self.longest_silence(hold, has_zeros, patience);
        let misses = self.missed_zeros.load(Relaxed);
        let expects_zeros = misses < MOST_MISSES;
        let reply = timeout(silence(expects_zeros), self.send(url, request)).await;
        // A proxy that buffers and a node of 0.4.0 look like a lost node, but every time.
        let Ok(reply) = reply else {
            // The polls of several regions that miss theirs together count once.
            self.missed_zeros.fetch_max(MOST_MISSES.min(misses + 1), Relaxed);
            return Err(Failure::Stalled);
        };
        let reply = reply?;
        let has_zeros =
            reply.headers().get(KEEP_ALIVE_HEADER) == Some(&keep_alive.as_secs().into());
        let mut lacked = self.lacked_zeros.lock();
        if sent.elapsed() < silence(true) {
            // A busy region's polls end before their first zero, so the lack of one shows nothing.
            lacked.take_if(|then| has_zeros || then.elapsed() > LACK_LASTS);
            if lacked.is_none() {
                self.missed_zeros.store(0, Relaxed);
            }
        } else if !expects_zeros {
            *lacked = Some(Instant::now());
            self.missed_zeros.store(MOST_MISSES, Relaxed);
        }
        let held = Held { until: sent + length, silence: silence(has_zeros) };
        Ok(Reply::new(reply, patience, Some(held)))
    }
}
