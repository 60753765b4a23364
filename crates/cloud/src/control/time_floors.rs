//! The least times of the back office's writes to devices' ids.
//!
//! A write that a restore has lost may be sent again. It must beat nothing that is written after the
//! restore, whether or not its device is enrolled by then, and however many restores follow.

use cellsync_region::{DeviceTimes, RegionState};

use super::History;

/// The floors of a history in the making.
#[derive(Clone, Default)]
pub(crate) struct TimeFloors {
    /// The floor of every name.
    everyone: u64,
    /// The floors that earlier histories gave to single devices.
    devices: DeviceTimes,
    /// The times that devices are known to have used.
    used: DeviceTimes,
}

fn raise<'a>(times: &mut DeviceTimes, others: impl Iterator<Item = (&'a str, u64)>) {
    for (device, time) in others {
        let known = times.entry(device.into()).or_default();
        *known = time.max(*known);
    }
}

impl TimeFloors {
    /// Takes in a region of the restored store or of the lost one.
    pub fn note(&mut self, state: &RegionState) {
        raise(&mut self.used, state.highest_times());
    }

    /// Keeps the floors of a history that the new one follows.
    pub fn inherit(&mut self, history: Option<&History>) {
        let Some(History { time_floor, device_floors, .. }) = history else { return };
        self.everyone = self.everyone.max(*time_floor);
        raise(&mut self.devices, device_floors.iter().map(|(name, time)| (&**name, *time)));
    }

    /// Passes the writes that may have been lost by the time `now`. A calendar that is ahead raises
    /// only the floor of its own device.
    pub fn pass_losses(&mut self, now: u64) {
        self.everyone = self.everyone.max(now);
        raise(&mut self.devices, self.used.iter().map(|(name, time)| (&**name, *time)));
    }

    pub fn apply_to(mut self, history: &mut History) {
        self.devices.retain(|_, time| *time > self.everyone);
        (history.time_floor, history.device_floors) = (self.everyone, self.devices);
    }
}

impl History {
    pub fn time_floor_of(&self, device: &str) -> u64 {
        self.device_floors.get(device).copied().unwrap_or(self.time_floor)
    }
}
