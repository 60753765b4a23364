//! Copies of a tablet's folder, as an app's backup or a second tablet from the same image has them.

use std::sync::Arc;

use cellsync_host::MemoryDisk;

use super::Tablet;
use crate::faults::Fault;

impl Tablet {
    pub fn copy_disk(&self) -> Arc<MemoryDisk> {
        self.disk.copy(self.world.sim.seed())
    }

    /// Whether its folder has saved any add for the region that the back office has put first.
    pub fn has_log_of_its_first(&self) -> bool {
        let folder = std::path::Path::new(super::FOLDER).join("captures").join(self.regions[0]);
        self.disk.files().iter().any(|(path, size)| path.starts_with(&folder) && *size > 0)
    }

    /// Stops the device, and gives it another disk. Its battery may have gone flat meanwhile.
    pub fn replace_disk(&mut self, disk: Arc<MemoryDisk>) {
        self.stop();
        self.disk = disk;
        if self.world.sim.allows(Fault::CalendarFlat) && self.world.sim.chance(0.5) {
            self.world.sim.record(Fault::CalendarFlat);
            self.clock.reset();
        }
    }

    /// How far its calendar is ahead of a right one.
    pub fn calendar_error_ms(&self) -> i64 {
        self.clock.error_ms()
    }

    /// Sets its calendar ahead by up to a year.
    pub fn skip_days(&self) {
        self.clock.skip_days(self.world.sim.range(1..365));
    }
}
