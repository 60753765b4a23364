//! Which regions have so many devices that their uploads and downloads would overload one node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::control::Control;

/// Counting takes milliseconds for a large fleet, and a stale count only misplaces some load.
const RECOUNT_INTERVAL: Duration = Duration::from_secs(10);

/// The regions with more devices than a limit.
pub(crate) struct Crowds {
    most_devices: usize,
    counted: Mutex<Option<(Instant, BTreeSet<String>)>>,
}

impl Crowds {
    pub fn new(most_devices: usize) -> Crowds {
        Crowds { most_devices, counted: Mutex::default() }
    }

    pub fn has(&self, control: &Control, region: &str) -> bool {
        let mut counted = self.counted.lock();
        counted.take_if(|(at, _)| at.elapsed() >= RECOUNT_INTERVAL);
        counted.get_or_insert_with(|| (Instant::now(), self.count(control))).1.contains(region)
    }

    fn count(&self, control: &Control) -> BTreeSet<String> {
        let mut counts = BTreeMap::<&String, usize>::new();
        for device in control.devices.values().filter(|device| !device.is_revoked()) {
            device.regions.iter().for_each(|region| *counts.entry(region).or_default() += 1);
        }
        counts.retain(|_, count| *count > self.most_devices);
        counts.into_keys().cloned().collect()
    }
}
