//! Continuing a log with the slots of a store that went on from its end.
//!
//! A reader stops at the first slot that is missing. So a graft stores its first slot last, and
//! readers see all of it or nothing. Until then `FOLDER/graft` names the slot that it follows, so
//! that the slots of a graft that was interrupted can be told from damage, and removed.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::{Body, Log, READ_AHEAD, Slot, State, Tip, checkpoint};
use crate::store::{numbered, stored};
use crate::{Error, Result};

impl<S: State> Log<S> {
    /// How far this log's slots lead on from another store's `tip`, up to the slot `last`.
    pub async fn leads_on_from(&self, mut tip: Arc<Tip<S>>, last: u64) -> Result<Arc<Tip<S>>> {
        let reads = stream::iter(tip.slot + 1..=last).map(|number| self.slots.get(number));
        let mut reads = reads.buffered(READ_AHEAD as usize);
        while let Some(read) = reads.next().await {
            match read {
                Ok(Some(slot)) if slot.parent == tip.digest => {
                    Arc::make_mut(&mut tip).advance(&slot)
                }
                Ok(_) | Err(Error::Damaged(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(tip)
    }

    /// Appends the slots that lead from `tip` to `end` in the `other` store, and then `closing`, all
    /// at once. It returns false, and changes nothing, if another writer has appended first.
    pub async fn graft(
        &self,
        tip: &Tip<S>,
        other: &Log<S>,
        end: &Tip<S>,
        closing: S::Entry,
    ) -> Result<bool> {
        let (store, first) = (&self.context.store, tip.slot + 1);
        store.put_value(&self.graft_note(), &tip.slot).await?;
        let mut stripes = other.slots.stripes().await?;
        stripes.retain(|(number, _)| (first..=end.slot).contains(number));
        store.copy_from(&other.context.store, stripes.into_iter().map(|(_, path)| path)).await?;

        let place = (end.slot + 1, end.digest);
        let (closing, bytes, _) = Slot::seal(&self.context, place, closing, Body::default());
        let create = async |number: u64| match number == closing.number {
            true => self.slots.create(&closing, bytes.clone(), Vec::new()).await,
            false => self.copy_slot(other, number).await,
        };
        // With the second slot taken, no other writer gets past the first. But a slot is also free
        // once it is collected.
        let is_grafted = create(first + 1).await? && first >= self.floor().await? && {
            let rest = stream::iter(first + 2..=closing.number).map(&create);
            let rest = rest.buffer_unordered(READ_AHEAD as usize);
            rest.try_fold(true, async |all, one| Ok(all && one)).await? && create(first).await?
        };
        self.remove_unfinished_graft().await?;
        if !is_grafted || first < self.floor().await? {
            return Ok(false);
        }
        let grafted = self.refresh().await?;
        if grafted.slot < closing.number {
            return Err(Error::Unavailable(format!(
                "{} has lost slots while they were carried over: run this again",
                self.folder
            )));
        }
        checkpoint::save(store, &self.checkpoints(), &grafted).await.map(|()| true)
    }

    /// Puts back the slots after `tip`, up to `last`, as far as the `other` store has them.
    pub async fn copy_up_to(&self, tip: Arc<Tip<S>>, other: &Log<S>, last: u64) -> Result<()> {
        for number in tip.slot + 1..=other.leads_on_from(tip, last).await?.slot {
            self.copy_slot(other, number).await?;
        }
        Ok(())
    }

    /// Removes the slots after `tip`, which is one of the kept ones. It can be repeated.
    pub async fn cut_after(&self, tip: &Tip<S>) -> Result<()> {
        let (store, checkpoints) = (&self.context.store, self.checkpoints());
        checkpoint::save(store, &checkpoints, tip).await?;
        for number in
            store.list_numbers(&checkpoints).await?.into_iter().filter(|&it| it > tip.slot)
        {
            store.delete(&numbered(&checkpoints, number)).await?;
        }
        for number in self.slots.list().await?.into_iter().rev().filter(|&it| it > tip.slot) {
            self.slots.delete(number).await?;
        }
        self.refresh().await.map(drop)
    }

    /// Whether a graft onto the slot `base` is under way, or was interrupted.
    pub(super) async fn is_grafting_after(&self, base: u64) -> Result<bool> {
        Ok(self.context.store.get_value(&self.graft_note()).await? == Some(base))
    }

    /// Explains a broken chain, if a running node may have taken the first slot of a graft.
    ///
    /// Only a restore removes the rest. Of several nodes that did, a slow one would remove new slots.
    pub(super) async fn check_no_unfinished_graft(&self) -> Result<()> {
        let fault =
            "has slots of an unfinished restore: if that has stopped, run `cellsync restore` again";
        match self.has_graft_note().await? {
            true => Err(stored::damaged(&self.folder, fault)),
            false => Ok(()),
        }
    }

    pub(super) async fn has_graft_note(&self) -> Result<bool> {
        Ok(self.context.store.get(&self.graft_note()).await?.is_some())
    }

    /// Removes the slots of a graft that never got its first.
    pub async fn remove_unfinished_graft(&self) -> Result<()> {
        let (store, note) = (&self.context.store, self.graft_note());
        let Some(base) = store.get_value::<u64>(&note).await? else { return Ok(()) };
        let (first, second) = (self.slots.get(base + 1).await?, self.slots.get(base + 2).await?);
        let is_detached =
            second.is_some_and(|second| first.is_none_or(|first| first.digest != second.parent));
        // If the first is collected, the log has gone on, and the later slots are its own.
        if is_detached && base + 1 >= self.floor().await? {
            let later = self.slots.list().await?.into_iter().filter(|&number| number > base + 2);
            store.delete_all(later.map(|number| self.slot_path(number)).collect()).await?;
            self.slots.delete(base + 2).await?;
        }
        store.delete(&note).await
    }

    /// Whether this store has the `other`'s slot afterwards, and not one of its own.
    pub(super) async fn copy_slot(&self, other: &Log<S>, number: u64) -> Result<bool> {
        let (store, path) = (&self.context.store, self.slot_path(number));
        let bytes = other.context.store.get(&path).await?;
        let bytes =
            bytes.ok_or_else(|| Error::Unavailable(format!("{path} has gone meanwhile")))?;
        if store.create(&path, bytes.clone()).await? {
            return Ok(true);
        }
        let unsettled = || Error::Unavailable(format!("{path} can be neither created nor read"));
        Ok(store.get(&path).await?.ok_or_else(unsettled)? == bytes)
    }

    pub(super) fn slot_path(&self, number: u64) -> Path {
        numbered(&self.folder.clone().join("slots"), number)
    }

    fn graft_note(&self) -> Path {
        self.folder.clone().join("graft")
    }
}
