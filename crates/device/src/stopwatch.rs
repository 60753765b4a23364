//! Time that has passed for certain, however the calendar was set.

use std::time::Duration;

use cellsync_host::Host;
use tokio::time::Instant;

#[derive(Debug)]
pub struct Stopwatch {
    running: Instant,
    /// This goes on while the tablet sleeps.
    uptime: Option<Duration>,
}

impl Stopwatch {
    pub fn start(host: &Host) -> Stopwatch {
        Stopwatch { running: Instant::now(), uptime: host.clock.uptime() }
    }

    /// The time since the last call, or since the start.
    pub fn lap(&mut self, host: &Host) -> Duration {
        let then = std::mem::replace(self, Stopwatch::start(host));
        let uptime = self.uptime.zip(then.uptime).map(|(now, then)| now.saturating_sub(then));
        uptime.unwrap_or_default().max(self.running - then.running)
    }
}
