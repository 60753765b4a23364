//! Limits how often devices' requests send a node to the store.
//!
//! A quick store would otherwise get a read for nearly every poll and a commit for nearly every
//! upload, and charge for each. While a node is quiet nobody waits. Once it is busy, each region
//! waits for its turn, and all that arrives meanwhile shares it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The turns that a quiet spell saves up.
const BURST: u32 = 100;
/// However many regions a node has, each gets a turn this often.
const MAX_WAIT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Pacer {
    gap: Duration,
    /// When all the turns given so far would have ended, one `gap` each.
    busy_until: Mutex<Instant>,
}

impl Pacer {
    pub fn new(gap: Duration) -> Pacer {
        Pacer { gap, busy_until: Mutex::new(Instant::now()) }
    }

    /// Waits for the next turn.
    pub async fn turn(&self) {
        let (now, saved) = (Instant::now(), self.gap * BURST);
        let wait = {
            let mut busy_until = self.busy_until.lock();
            *busy_until = (*busy_until + self.gap).clamp(now, now + saved + MAX_WAIT);
            busy_until.saturating_duration_since(now + saved)
        };
        if !wait.is_zero() {
            sleep(wait).await;
        }
    }
}
