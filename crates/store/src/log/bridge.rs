//! Giving up slots that can't be read, so that the sound ones behind them can be.
//!
//! A *bridge* takes the place of such a slot, and passes for it in the chain. No later slot changes.

use std::sync::Arc;

use cellsync_protocol::Digest;

use super::past_damage::unless_damaged;
use super::{Body, Log, Slot, State, Tip};
use crate::store::numbered;
use crate::{Error, Result};

impl<S: State> Log<S> {
    /// A slot, unless it is missing or its entry is damaged. Nothing shows whether it is committed.
    pub async fn readable_slot(&self, number: u64) -> Result<Option<Arc<Slot<S::Entry>>>> {
        unless_damaged(self.slots.get(number).await)
    }

    /// The number of the last slot that is stored, damaged or not.
    pub async fn last_stored(&self) -> Result<u64> {
        Ok(self.slots.list().await?.pop().unwrap_or(0))
    }

    /// Whether the slot at the floor is missing.
    pub async fn lacks_first_slot(&self) -> Result<bool> {
        Ok(!self.slots.exists(self.floor().await?).await?)
    }

    /// The last slot that a reader can do without, thanks to a checkpoint.
    pub async fn start_of_reading(&self) -> Result<u64> {
        match self.load_checkpoint().await {
            // The slot of one of them is damaged.
            Err(Error::Damaged(_)) => {
                let saved = self.context.store.list_numbers(&self.checkpoints()).await?;
                Ok(saved.first().map_or(0, |slot| slot.saturating_sub(1)))
            }
            saved => Ok(saved?.0.slot),
        }
    }

    /// Removes the checkpoints that have taken in the slot with this `number`, if the log can be read
    /// without them.
    pub async fn forget_slot(&self, number: u64) -> Result<()> {
        let (store, folder, floor) = (&self.context.store, self.checkpoints(), self.floor().await?);
        let saved = store.list_numbers(&folder).await?;
        let (earlier, later) = saved.split_at(saved.partition_point(|&slot| slot < number));
        let mut has_start = floor == 1;
        for &slot in earlier.iter().filter(|&&slot| slot >= floor) {
            let saved = store.get_versioned::<Tip<S>>(&numbered(&folder, slot)).await;
            has_start |= unless_damaged(saved)?.is_some();
        }
        if has_start {
            store.delete_all(later.iter().map(|&slot| numbered(&folder, slot)).collect()).await?;
        }
        Ok(())
    }

    /// Stores a bridge with `entry` as the slot with this `number`. It passes for the slot whose `digest`
    /// is given.
    pub async fn bridge(&self, number: u64, entry: S::Entry, digest: Option<Digest>) -> Result<()> {
        let parent = self.readable_slot(number - 1).await?.map(|it| it.digest).unwrap_or_default();
        let (slot, ..) = Slot::seal(&self.context, (number, parent), entry, Body::default());
        self.context.store.put(&self.slot_path(number), slot.sealed_as_bridge(digest)).await?;
        self.forget();
        Ok(())
    }

    /// Removes the last stored slot, which has this `number`.
    pub async fn drop_last(&self, number: u64) -> Result<()> {
        self.slots.delete(number).await?;
        self.forget();
        Ok(())
    }

    fn forget(&self) {
        self.tip.lock().take();
        self.slots.forget();
    }
}
