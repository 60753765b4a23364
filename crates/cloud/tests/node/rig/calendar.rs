//! The calendars of a cluster's machines.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use cellsync_host::Clock;
use tokio::time::Instant;

const START_OF_2030_MS: u64 = 1_893_456_000_000;
const DAY_MS: i64 = 24 * 3_600_000;

/// One machine's. It agrees with the others' until it is set wrongly.
#[derive(Debug)]
pub struct Calendar {
    start_of_2030: Instant,
    error_days: AtomicI64,
}

impl Calendar {
    pub(super) fn new(start_of_2030: Instant, error_days: i64) -> Calendar {
        Calendar { start_of_2030, error_days: error_days.into() }
    }

    pub fn set_error_days(&self, days: i64) {
        self.error_days.store(days, Relaxed);
    }
}

impl Clock for Calendar {
    fn unix_ms(&self) -> u64 {
        let right = START_OF_2030_MS + self.start_of_2030.elapsed().as_millis() as u64;
        right.saturating_add_signed(self.error_days.load(Relaxed) * DAY_MS)
    }
}
