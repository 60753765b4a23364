//! Keeping a region from being deleted while a tablet is given to it.
//!
//! The two writes are in different logs. So a deletion is first announced in the control log, while
//! the region has no tablet. Whoever then gives it one calls that deletion off in the region's log,
//! where only one of the two can come first.

use cellsync_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::Control;
use crate::{Error, Result};

/// The newest request to delete a region, which may have ended long ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub request: Digest,
    /// The last slot of the region's log at the time.
    pub slot: u64,
}

impl Control {
    /// Refuses a write that was checked against `earlier`, if a deletion of `region` has begun since.
    pub fn check_no_deletion_since(&self, earlier: &Control, region: &str) -> Result<()> {
        match self.deletions.get(region) == earlier.deletions.get(region) {
            true => Ok(()),
            false => Err(Error::Conflict(format!("the region {region} is being deleted"))),
        }
    }

    pub fn check_no_tablets(&self, region: &str) -> Result<()> {
        let mut readers = self.devices.iter().filter(|(_, d)| !d.is_revoked() && d.reads(region));
        let Some((name, _)) = readers.next() else { return Ok(()) };
        Err(Error::Conflict(format!(
            "the region has tablets, {} in all, such as {name}: reassign or revoke them first",
            1 + readers.count()
        )))
    }
}
