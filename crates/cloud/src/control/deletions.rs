//! Keeping a region from being deleted while a tablet is given to it.
//!
//! The two writes are in different logs. So a deletion is first announced in the control log, while
//! the region has no tablet. Whoever then gives it one calls that deletion off in the region's log,
//! where only one of the two can come first.

use cellsync_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::{Control, Entry};
use crate::audit::Author;
use crate::node::Cloud;
use crate::region::Ticket;
use crate::{Error, Result};

/// The newest request to delete a region, which may have ended long ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deletion {
    request: Digest,
    /// The last slot of the region's log at the time.
    slot: u64,
}

impl Control {
    /// Refuses a write that was checked against `earlier`, if a deletion of `region` has begun since.
    pub fn check_no_deletion_since(&self, earlier: &Control, region: &str) -> Result<()> {
        match self.deletions.get(region) == earlier.deletions.get(region) {
            true => Ok(()),
            false => Err(Error::Conflict(format!("the region {region} is being deleted"))),
        }
    }

    fn check_no_tablets(&self, region: &str) -> Result<()> {
        let mut readers = self.devices.iter().filter(|(_, d)| !d.is_revoked() && d.reads(region));
        let Some((name, _)) = readers.next() else { return Ok(()) };
        Err(Error::Conflict(format!(
            "the region has tablets, {} in all, such as {name}: reassign or revoke them first",
            1 + readers.count()
        )))
    }
}

impl Cloud {
    /// Deletes a region that has no tablets.
    pub async fn delete_region(&self, control: &Control, name: &str, ticket: Ticket) -> Result<()> {
        self.existing_region(control, name).await?;
        control.check_no_tablets(name)?;
        let region = self.region(name);
        let is_own = |deletion: &Deletion| deletion.request == ticket.request;
        if !control.deletions.get(name).is_some_and(is_own) {
            self.call_off_deletion(control, name, ticket.author).await?;
        }
        let slot = self.existing_region(control, name).await?.slot;
        let announce = |newest: &Control| {
            newest.check_no_tablets(name)?;
            if newest.deletions.get(name).is_some_and(is_own) {
                return Ok(Entry::default());
            }
            newest.check_no_deletion_since(control, name)?;
            let deletion = Some((name.into(), Deletion { request: ticket.request, slot }));
            Ok(Entry { deletion, ..Entry::default() })
        };
        self.append_entry(None, announce).await?;
        let writers = control.devices.iter().filter(|(_, device)| device.writes(name));
        let writers = Vec::from_iter(writers.map(|(device, _)| device));
        let times = self.highest_times(control, writers, Some(name)).await?;
        region.delete(ticket, times).await.map(drop)
    }

    /// After this, the deletion of a region that `control` announces has happened or never will.
    pub async fn call_off_deletion(&self, control: &Control, name: &str, by: Author) -> Result<()> {
        let Some(&Deletion { request, slot }) = control.deletions.get(name) else { return Ok(()) };
        let region = self.region(name);
        let head = region.head().await?;
        if head.state.deleted_slot <= slot {
            region.refuse(Ticket { request, since_slot: head.slot, author: by }).await?;
        }
        Ok(())
    }
}
