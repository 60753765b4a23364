//! The timestamps of the back office's writes to devices' ids.
//!
//! Such a write reads no calendar. It takes its device's highest time, so it beats every write that
//! the cloud has logged, and loses to what the device has written offline since.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_protocol::split_capture_id;
use cellsync_protocol::v2::Timestamp;
use serde::{Deserialize, Serialize};

use super::RegionState;

/// A time for each of some devices.
pub type DeviceTimes = BTreeMap<String, u64>;

/// The timestamp of each id that one of the back office's writes concerns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamps {
    /// The cloud's time for each device's ids. A time of 0 is left out.
    by_device: Arc<DeviceTimes>,
    /// The ids whose writes had a timestamp already, such as promoted captures.
    kept: Arc<BTreeMap<String, Timestamp>>,
}

impl Timestamps {
    /// Those of a write that follows `state`, given the highest times that were `read` in other regions.
    pub(super) fn new(read: &DeviceTimes, state: &RegionState) -> Timestamps {
        let raised =
            read.iter().map(|(device, &time)| (device, state.highest_time(device).max(time)));
        let by_device =
            raised.filter(|&(_, time)| time > 0).map(|(name, time)| (name.clone(), time));
        Timestamps { by_device: Arc::new(by_device.collect()), kept: Arc::default() }
    }

    /// As [`Timestamps::new`], for a write that may concern any id of the region.
    pub(super) fn of_whole_region(read: &DeviceTimes, state: &RegionState) -> Timestamps {
        let mut all = DeviceTimes::from_iter(state.devices.keys().map(|name| (name.clone(), 0)));
        all.extend(read.clone());
        Timestamps::new(&all, state)
    }

    pub(super) fn kept(ids: impl Iterator<Item = (String, Timestamp)>) -> Timestamps {
        let kept = ids.filter(|(_, timestamp)| *timestamp != Timestamp::NONE).collect();
        Timestamps { by_device: Arc::default(), kept: Arc::new(kept) }
    }

    /// The timestamp of the write to `id`.
    pub fn of(&self, id: &str) -> Timestamp {
        let time = || self.by_device.get(split_capture_id(id)?.0).copied();
        self.kept.get(id).copied().unwrap_or_else(|| Timestamp::of_cloud(time().unwrap_or(0)))
    }

    pub fn by_device(&self) -> &DeviceTimes {
        &self.by_device
    }

    /// Whether every id has [`Timestamp::NONE`].
    pub fn is_empty(&self) -> bool {
        self.by_device.is_empty() && self.kept.is_empty()
    }

    /// Each time, with its device.
    pub(super) fn times(&self) -> impl Iterator<Item = (&str, u64)> {
        let kept = self.kept.iter().filter_map(|(id, it)| Some((split_capture_id(id)?.0, it.time)));
        self.by_device.iter().map(|(device, &time)| (device.as_str(), time)).chain(kept)
    }
}
