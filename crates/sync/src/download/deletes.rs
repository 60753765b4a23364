//! Fetching the deletes of the versions that a device has no room for.

use std::sync::Arc;

use cellsync_protocol::{DeletesPage, Resource};

use super::Turn;
use crate::failure::Attempt;
use crate::remote::Remote;
use crate::{Region, Syncer, Tablet};

impl<T: Tablet> Syncer<T> {
    /// Gives a region the deletes up to the head that a poll has last named with a step.
    pub(super) async fn fetch_later_deletes(
        &self,
        turn: &mut Turn<T::Region>,
        region: &Arc<T::Region>,
    ) -> Attempt<()> {
        let Some(head) = self.heads.lock().get(region.name()).copied() else { return Ok(()) };
        let budget = &turn.budget.clone();
        let remote = Remote { link: &self.link, region: &**region, host: &self.host, budget };
        while let Some(resource @ Resource::Deletes { start, .. }) =
            self.offload_in(turn, region, move |_, region| region.deletes_to_fetch(head)).await
        {
            let page: DeletesPage = remote.message(&resource).await?;
            let goes_on = page.next.is_none_or(|next| next > start);
            let take = move |_: &T, region: &T::Region| region.take_deletes(&resource, page);
            if !goes_on || !self.offload_in(turn, region, take).await {
                break;
            }
        }
        Ok(())
    }
}
