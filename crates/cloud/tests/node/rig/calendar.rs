//! The calendars of a cluster's machines.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use cellsync_host::Clock;
use tokio::time::Instant;

pub(super) const START_OF_2030_MS: u64 = 1_893_456_000_000;
pub(super) const DAY_MS: i64 = 24 * 3_600_000;

/// One machine's. It agrees with the others' until it is set wrongly.
#[derive(Debug)]
pub struct Calendar {
    start_of_2030: Instant,
    error_ms: AtomicI64,
    /// Which boot its machine is in.
    pub(super) boot: u64,
}

impl Calendar {
    pub(super) fn new(start_of_2030: Instant, error_ms: i64) -> Calendar {
        Calendar { start_of_2030, error_ms: error_ms.into(), boot: 0 }
    }

    pub fn set_error_days(&self, days: i64) {
        self.error_ms.store(days * DAY_MS, Relaxed);
    }
}

impl Clock for Calendar {
    fn unix_ms(&self) -> u64 {
        let right = START_OF_2030_MS + self.start_of_2030.elapsed().as_millis() as u64;
        right.saturating_add_signed(self.error_ms.load(Relaxed))
    }

    fn boot(&self) -> Option<(String, std::time::Duration)> {
        Some((self.boot.to_string(), self.start_of_2030.elapsed()))
    }
}
