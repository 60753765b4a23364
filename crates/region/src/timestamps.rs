//! The timestamps of the back office's writes to devices' ids.
//!
//! Such a write reads no calendar. It takes its device's highest time in the region, so it beats every write
//! that the cloud has logged, and loses to what the device has written offline since. A device with a
//! backlog has such a time for each id.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_protocol::split_capture_id;
use cellsync_protocol::v2::Timestamp;
use serde::{Deserialize, Serialize};

use super::RegionState;

/// A time for each of some devices.
pub type DeviceTimes = BTreeMap<String, u64>;

/// What a write has read of a device's times before its commit, which knows only its own region.
#[derive(Clone, Copy, Debug, Default)]
pub struct KnownTime {
    /// No write that a restore has lost is higher.
    pub floor: u64,
    /// The device's highest time in its other write regions. It is at least 1 if the device is enrolled.
    pub elsewhere: u64,
    /// That of its deletes there, which alone may yet come to this region.
    pub deletes_elsewhere: u64,
}

/// One for each of some devices.
pub type KnownTimes = BTreeMap<String, KnownTime>;

impl KnownTime {
    pub fn highest(self) -> u64 {
        self.floor.max(self.elsewhere)
    }

    /// The time of a delete after `state`, unless its id is ahead of a backlog. No other region counts,
    /// as a device's newer adds may have arrived there before its older ones here.
    fn of_delete(self, device: &str, state: &RegionState) -> u64 {
        match state.backlog(device) {
            Some(backlog) => backlog.time().max(self.floor),
            // A write of time 0 would get no receipt, by which its tablet knows the record.
            None => state.highest_time(device).max(self.floor).max(self.elsewhere.min(1)),
        }
    }

    /// The same for a record, which must also beat the deletes that only other regions have so far.
    fn of_record(self, device: &str, state: &RegionState) -> u64 {
        let yields_to_adds = self.deletes_elsewhere <= state.highest_own_time(device)
            && state.backlog(device).is_some_and(|backlog| backlog.awaits_adds());
        self.of_delete(device, state).max(if yields_to_adds { 0 } else { self.deletes_elsewhere })
    }
}

/// What a write that may concern any id does to those that it does.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sweep {
    Records,
    Deletes,
}

/// The timestamp of each id that one of the back office's writes concerns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamps {
    /// The cloud's time for each device's ids. A time of 0 is left out.
    by_device: Arc<DeviceTimes>,
    /// The ids that have a timestamp of their own, such as promoted captures.
    kept: Arc<BTreeMap<String, Timestamp>>,
    /// A time that every later write to these ids gets at least, whatever the region remembers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    floor: Option<u64>,
    /// The enrolled devices that get no more than the floor, and that the region had yet to hear of.
    /// They must learn that it was used.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    enrolled_at_floor: BTreeSet<String>,
}

impl Timestamps {
    fn new(
        read: &KnownTimes,
        state: &RegionState,
        time: impl Fn(KnownTime, &str) -> u64,
    ) -> Timestamps {
        let at_floor = read.iter().filter(|(device, known)| {
            known.floor > 0 && known.elsewhere > 0 && !state.devices.contains_key(*device)
        });
        let times = read.iter().map(|(device, &known)| (device.clone(), time(known, device)));
        Timestamps {
            by_device: Arc::new(times.filter(|&(_, time)| time > 0).collect()),
            kept: Arc::default(),
            floor: read.values().map(|known| known.floor).filter(|&floor| floor > 0).min(),
            enrolled_at_floor: at_floor.map(|(device, _)| device.clone()).collect(),
        }
    }

    /// Those of `writes` that follow `state`. Each is an id, and whether it gets a record.
    pub(super) fn of_ids(
        read: &KnownTimes,
        state: &RegionState,
        writes: &[(String, bool)],
    ) -> Timestamps {
        let all = Timestamps::new(read, state, |known, device| known.of_delete(device, state));
        let higher = writes.iter().filter_map(|(id, is_record)| {
            let (device, _) = split_capture_id(id)?;
            let ahead = state.backlog(device).and_then(|backlog| backlog.time_ahead(id));
            let least = is_record.then(|| read[device].of_record(device, state));
            let timestamp = Timestamp::of_cloud(ahead.max(least)?);
            (timestamp > all.of(id)).then(|| (id.clone(), timestamp))
        });
        Timestamps { kept: Arc::new(higher.collect()), ..all }
    }

    /// Those of a write that may concern any id of the region. It leaves the ids that are ahead of a
    /// backlog to the publisher.
    pub(super) fn of_whole_region(
        read: &KnownTimes,
        state: &RegionState,
        sweep: Sweep,
    ) -> Timestamps {
        let names = state.devices.keys().cloned();
        let mut all = KnownTimes::from_iter(names.map(|name| (name, KnownTime::default())));
        all.extend(read.clone());
        Timestamps::new(&all, state, |known, device| match sweep {
            Sweep::Records => known.of_record(device, state),
            Sweep::Deletes => known.of_delete(device, state),
        })
    }

    pub(super) fn kept(ids: impl Iterator<Item = (String, Timestamp)>) -> Timestamps {
        let kept = ids.filter(|(_, timestamp)| *timestamp != Timestamp::NONE).collect();
        Timestamps { kept: Arc::new(kept), ..Timestamps::default() }
    }

    /// The timestamp of the write to `id`.
    pub fn of(&self, id: &str) -> Timestamp {
        let time = || self.by_device.get(split_capture_id(id)?.0).copied();
        self.kept.get(id).copied().unwrap_or_else(|| Timestamp::of_cloud(time().unwrap_or(0)))
    }

    pub fn by_device(&self) -> &DeviceTimes {
        &self.by_device
    }

    /// It is 0 unless a restore has lost writes.
    pub(super) fn floor(&self) -> u64 {
        self.floor.unwrap_or(0)
    }

    pub(super) fn by_id(&self) -> &BTreeMap<String, Timestamp> {
        &self.kept
    }

    /// Whether a region has to note one of [its times](Self::times), even for a device that is new there.
    pub(super) fn is_notable(&self, device: &str, time: u64) -> bool {
        time > self.floor.unwrap_or(0) || self.enrolled_at_floor.contains(device)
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
