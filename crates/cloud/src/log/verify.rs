//! Reading a whole log back from the store.

use std::sync::Arc;

use futures::{StreamExt, stream};

use super::{Log, Piece, State, Tip};
use crate::store::{numbered, stored};
use crate::{Error, Result};

const PARALLEL_SLOTS: usize = 4;

impl<S: State> Log<S> {
    /// Checks the checkpoints, the chain and the `pieces` of each entry, and returns the tip with
    /// the number of slots read. The first fault is an [`Error::Damaged`].
    pub async fn verify(&self, pieces: fn(&S::Entry) -> Vec<Piece>) -> Result<(Arc<Tip<S>>, u64)> {
        let store = &self.context.store;
        for slot in store.list_numbers(&self.checkpoints()).await? {
            store.get_value::<Tip<S>>(&numbered(&self.checkpoints(), slot)).await?;
        }
        // A view of its own has nothing in memory that could hide a loss.
        let log = &Log::<S>::new(self.context.clone(), self.folder.clone());
        let listed = log.slots.list().await?.pop().unwrap_or(0);
        let tip = log.refresh().await?;
        if listed > tip.slot {
            return Err(stored::damaged(&self.folder, &format!("lacks slot {}", tip.slot + 1)));
        }
        let check = |number| async move {
            let slot = log.read(number, number).await?.remove(0);
            log.pieces(&slot, &pieces(&slot.entry)).await.map(|_| slot)
        };
        let mut slots =
            stream::iter(log.floor().await?..=tip.slot).map(check).buffered(PARALLEL_SLOTS);
        let (mut parent, mut count) = (None, 0);
        while let Some(slot) = slots.next().await {
            parent = match slot {
                Ok(slot) if parent.is_some_and(|parent| parent != slot.parent) => {
                    let fault = format!("has a slot {} from another history", slot.number);
                    return Err(stored::damaged(&self.folder, &fault));
                }
                Ok(slot) => Some(slot.digest),
                Err(Error::Gone(_)) => None,
                Err(error) => return Err(error),
            };
            count += u64::from(parent.is_some());
        }
        Ok((tip, count))
    }
}
