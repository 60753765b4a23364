//! Deleting a region, by way of a [`Deletion`] that is first announced in the control log.

use cellsync_region::{Author, Ticket};

use super::Cloud;
use crate::Result;
use crate::control::{Control, Deletion, Entry};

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
