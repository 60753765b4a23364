//! A machine's wall clock, which may jump either way.

use std::sync::Arc;

use cellsync_host::Clock;
use parking_lot::Mutex;

use crate::faults::Fault;
use crate::sim::Sim;

#[derive(Debug)]
pub(crate) struct WallClock {
    sim: Sim,
    offset_ms: Mutex<u64>,
}

impl WallClock {
    const START_MS: u64 = 1_900_000_000_000;
    const DAY_MS: u64 = 24 * 3_600_000;
    const MONTH_MS: u64 = 30 * WallClock::DAY_MS;

    pub fn new(sim: &Sim) -> Arc<WallClock> {
        Arc::new(WallClock { sim: sim.clone(), offset_ms: Mutex::new(WallClock::START_MS) })
    }

    /// How far it is ahead of a right calendar.
    pub fn error_ms(&self) -> i64 {
        self.offset_ms.lock().wrapping_sub(WallClock::START_MS) as i64
    }

    pub fn skip_days(&self, days: u64) {
        *self.offset_ms.lock() += days * WallClock::DAY_MS;
    }

    /// Sets the calendar back by years, as a flat battery does.
    pub fn reset(&self) {
        *self.offset_ms.lock() = self.sim.range(0..WallClock::START_MS / 2);
    }

    pub fn maybe_jump(&self, odds: f64) {
        if self.sim.injects(Fault::ClockJumped, odds) {
            let reach = WallClock::MONTH_MS >> self.sim.range(0..20);
            *self.offset_ms.lock() = WallClock::START_MS - reach + self.sim.range(0..2 * reach);
        }
    }
}

impl Clock for WallClock {
    fn unix_ms(&self) -> u64 {
        *self.offset_ms.lock() + self.sim.elapsed().as_millis() as u64
    }
}
