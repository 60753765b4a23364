//! Rate limits, by the generic cell rate algorithm: a limiter only remembers when the work that it
//! has let in would have ended, had that come at the steady rate.
//!
//! They follow tokio's clock, so that a simulation can run them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// How often something may happen.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    /// The mean time from one turn to the next.
    pub interval: Duration,
    /// The turns that a quiet spell saves up.
    pub burst: u32,
    /// Nobody is made to wait longer, even if that exceeds the rate.
    pub max_wait: Duration,
}

impl Rate {
    /// Takes a turn, and returns the time until it comes.
    fn reserve(&self, busy_until: &mut Instant) -> Duration {
        let (now, free_until) = (Instant::now(), self.free_until());
        *busy_until = (now.max(*busy_until) + self.interval).min(free_until + self.max_wait);
        busy_until.saturating_duration_since(free_until)
    }

    fn free_until(&self) -> Instant {
        Instant::now() + self.interval * self.burst
    }
}

/// Makes its callers wait.
#[derive(Debug)]
pub struct RateLimiter {
    rate: Rate,
    busy_until: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(rate: Rate) -> RateLimiter {
        RateLimiter { rate, busy_until: Mutex::new(Instant::now()) }
    }

    /// For the calls of the store that devices cause. A quick store would otherwise get a read for
    /// nearly every poll and a commit for nearly every upload, and charge for each. Once a node is
    /// busy each region waits for its turn, and all that arrives meanwhile shares it.
    pub fn for_store_calls(interval: Duration) -> RateLimiter {
        RateLimiter::new(Rate { interval, burst: 100, max_wait: Duration::from_millis(500) })
    }

    /// Takes a turn, and returns the time until it comes.
    pub fn reserve(&self) -> Duration {
        self.rate.reserve(&mut self.busy_until.lock())
    }

    /// Waits for the next turn.
    pub async fn turn(&self) {
        let wait = self.reserve();
        if !wait.is_zero() {
            sleep(wait).await;
        }
    }
}

/// Refuses a device that asks too often, so that a runaway one costs a node little.
#[derive(Default)]
pub struct DeviceRateLimiter(Mutex<BTreeMap<String, Instant>>);

impl DeviceRateLimiter {
    /// Far more than a tablet needs, even for a first download on a fast link.
    pub const PER_SECOND: u32 = 200;
    const RATE: Rate = Rate {
        interval: Duration::from_millis(1000 / Self::PER_SECOND as u64),
        burst: 10 * Self::PER_SECOND,
        max_wait: Duration::from_secs(1),
    };

    /// Counts a request of an enrolled device, unless that is over its rate.
    pub fn allows(&self, device: &str) -> bool {
        let mut devices = self.0.lock();
        let busy_until = devices.entry(device.into()).or_insert_with(Instant::now);
        let has_turn = *busy_until < Self::RATE.free_until();
        if has_turn {
            Self::RATE.reserve(busy_until);
        }
        has_turn
    }
}
