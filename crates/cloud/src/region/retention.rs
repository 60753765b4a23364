//! Erasing the part of a region's log that is both published and past its retention.

use std::sync::Arc;

use super::state::Op;
use super::{Region, Write};
use crate::Result;

impl Region {
    /// Collects the slots up to `published_slot` that have passed their retention.
    pub async fn collect(self: &Arc<Self>, published_slot: u64) -> Result<()> {
        let head = self.head().await?;
        let expired_before = self.context.expired_before_ms();
        let keep_from = self.log.first_since(expired_before, published_slot.min(head.slot)).await?;
        if keep_from > head.slot && head.slot > 0 {
            let newest = self.log.read(head.slot, head.slot).await?;
            if !matches!(newest[0].entry.ops[..], [Op::Pad]) {
                self.write(Write::Pad).await?;
            }
        }
        let floor = self.log.floor().await?;
        self.log.collect(keep_from).await?;
        // Only then, because a backup that is under way notices a collection by its floor.
        if self.log.floor().await? > floor {
            self.collect_archives(&head.state).await?;
        }
        Ok(())
    }
}
