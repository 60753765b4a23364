//! Telling a slow link from a client that stalls or trickles.

use std::time::Duration;

use tokio::time::{Instant, timeout};

/// The time that each byte earns. That is 4 kbps, a sixteenth of the slowest link that must work.
const PER_BYTE: Duration = Duration::from_millis(2);

/// How much longer a server will wait for one transfer's client. Only bytes win time back.
#[derive(Debug)]
pub struct Pace {
    patience: Duration,
    left: Duration,
}

impl Pace {
    /// No silence may be longer than `patience`.
    pub fn new(patience: Duration) -> Pace {
        Pace { patience, left: patience }
    }

    /// Waits for the client's next step, unless it has been too slow.
    pub async fn wait_for<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        let began = Instant::now();
        let outcome = timeout(self.left, step).await.ok();
        self.left = self.left.saturating_sub(began.elapsed());
        outcome
    }

    /// Notes that the client has sent or taken `bytes`.
    pub fn moved(&mut self, bytes: usize) {
        let earned = PER_BYTE.saturating_mul(bytes.try_into().unwrap_or(u32::MAX));
        self.left = self.patience.min(self.left + earned);
    }
}
