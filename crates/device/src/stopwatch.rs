//! Time that has passed for certain, however the calendar was set.

use std::time::Duration;

use cellsync_host::Host;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::table::{Reading, Steady};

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

/// The machine's time since its boot, or where the system doesn't tell, that of this open.
#[derive(Debug)]
pub struct SteadyClock {
    name: u64,
    opened: Instant,
}

impl SteadyClock {
    pub fn start(host: &Host, open: u64) -> SteadyClock {
        let boot = host.clock.uptime().and_then(|_| host.clock.boot());
        let name = boot.map_or(open, |(boot, _)| xxh3_64(boot.as_bytes()));
        SteadyClock { name, opened: Instant::now() }
    }

    pub fn read(&self, host: &Host) -> Reading {
        let ms = host.clock.uptime().unwrap_or_else(|| self.opened.elapsed()).as_millis() as u64;
        Reading { calendar_ms: host.clock.unix_ms(), steady: Steady { clock: self.name, ms } }
    }
}
