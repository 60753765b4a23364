//! Limits how many requests each device makes a second, so that a runaway one costs a node little.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// When each device's requests so far would have ended, at the steady rate.
#[derive(Default)]
pub(crate) struct Throttle(Mutex<BTreeMap<String, Instant>>);

impl Throttle {
    /// Far more than a tablet needs, even for a first download on a fast link.
    pub const PER_SECOND: u32 = 200;
    /// The seconds of that rate that a quiet spell saves up.
    const SAVED: Duration = Duration::from_secs(10);

    /// Counts a request of an enrolled device, unless that is over its rate.
    pub fn allows(&self, device: &str) -> bool {
        let (mut devices, now) = (self.0.lock(), Instant::now());
        let busy_until = devices.entry(device.into()).or_insert(now);
        let allowed = *busy_until < now + Self::SAVED;
        if allowed {
            *busy_until = now.max(*busy_until) + Duration::from_secs(1) / Self::PER_SECOND;
        }
        allowed
    }
}
