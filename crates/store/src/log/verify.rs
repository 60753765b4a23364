//! Reading a whole log back from the store.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use tokio::sync::Semaphore;

use super::past_damage::PASSED_OVER;
use super::{Log, Piece, Slot, State, Tip};
use crate::store::{numbered, stored};
use crate::{Error, Result};

pub(super) const OF_OTHER_HISTORY: &str = "from another history";
const PARALLEL_SLOTS: usize = 32;
/// The bodies that are in memory at once take this much, unless one alone is longer.
const BODY_BYTES: u32 = 64 << 20;

impl<S: State> Log<S> {
    /// Checks the checkpoints, the chain and the `pieces` of each entry, and returns the tip with
    /// the number of slots read. The first fault is an [`Error::Damaged`].
    pub async fn verify(&self, pieces: fn(&S::Entry) -> Vec<Piece>) -> Result<(Arc<Tip<S>>, u64)> {
        self.verify_with(pieces, |_| async { Ok(()) }).await
    }

    /// The same, and `check_more` of each slot.
    pub async fn verify_with<F: Future<Output = Result<()>>>(
        &self,
        pieces: fn(&S::Entry) -> Vec<Piece>,
        check_more: impl Fn(Arc<Slot<S::Entry>>) -> F,
    ) -> Result<(Arc<Tip<S>>, u64)> {
        let store = &self.context.store;
        for slot in store.list_numbers(&self.checkpoints()).await? {
            store.get_versioned::<Tip<S>>(&numbered(&self.checkpoints(), slot)).await?;
        }
        // A view of its own has nothing in memory that could hide a loss.
        let log = &Log::<S>::new(self.context.clone(), self.folder.clone());
        log.check_end().await?;
        log.verify_slots(1, pieces, check_more).await
    }

    /// Checks the chain and the `pieces` of each entry from the slot `first` on, and returns the tip.
    pub async fn verify_from(
        &self,
        first: u64,
        pieces: fn(&S::Entry) -> Vec<Piece>,
    ) -> Result<Arc<Tip<S>>> {
        Ok(self.verify_slots(first, pieces, |_| async { Ok(()) }).await?.0)
    }

    /// Has `check` done on those slots from `first` on that are sound, with their `pieces`, for a log that
    /// is read [past damage](super::past_damage). Neighbours among them must be of one history.
    pub async fn verify_sound_slots<F: Future<Output = Result<()>>>(
        &self,
        first: u64,
        pieces: fn(&S::Entry) -> Vec<Piece>,
        check: impl Fn(Arc<Slot<S::Entry>>) -> F,
    ) -> Result<Arc<Tip<S>>> {
        Ok(self.read_back(first, pieces, check, S::IS_LAST_ENTRY).await?.0)
    }

    /// [`Log::verify_from`], and `check_more` of each slot. It also returns the number of slots read.
    pub async fn verify_slots<F: Future<Output = Result<()>>>(
        &self,
        first: u64,
        pieces: fn(&S::Entry) -> Vec<Piece>,
        check_more: impl Fn(Arc<Slot<S::Entry>>) -> F,
    ) -> Result<(Arc<Tip<S>>, u64)> {
        self.read_back(first, pieces, check_more, false).await
    }

    async fn read_back<F: Future<Output = Result<()>>>(
        &self,
        first: u64,
        pieces: fn(&S::Entry) -> Vec<Piece>,
        check_more: impl Fn(Arc<Slot<S::Entry>>) -> F,
        skips_unreadable: bool,
    ) -> Result<(Arc<Tip<S>>, u64)> {
        let (tip, check_more) = (self.refresh().await?, &check_more);
        let room = &Semaphore::new(BODY_BYTES as usize);
        let read = |number| async move {
            let (slot, start) =
                self.slots.get_with_start(number).await?.ok_or_else(|| self.gap_at(number))?;
            let mut pieces = pieces(&slot.entry);
            // Most bodies are so short that they came with their entry.
            pieces.retain(|piece| piece.cut(&start, 0).is_none());
            let bytes = pieces.iter().map(|piece| piece.len).sum::<u64>().min(BODY_BYTES.into());
            let _room = room.acquire_many(bytes as u32).await;
            self.pieces(&slot, &pieces).await?;
            Ok(Arc::new(slot))
        };
        let check = |number| async move {
            match read(number).await {
                Ok(slot) => check_more(slot.clone()).await.map(|()| Some(slot)),
                Err(Error::Damaged(fault)) if skips_unreadable => {
                    tracing::warn!("{fault}{PASSED_OVER}");
                    Ok(None)
                }
                Err(error) => Err(error),
            }
        };
        let check = |number| check(number).map(move |slot| (number, slot));
        let mut slots = stream::iter(first.max(self.floor().await?)..=tip.slot)
            .map(check)
            .buffered(PARALLEL_SLOTS);
        let (mut parent, mut count) = (None, 0);
        while let Some((number, slot)) = slots.next().await {
            let Some(slot) = slot.transpose() else {
                parent = None;
                continue;
            };
            // The floor is read only after a fault, which is none in a slot that was collected.
            parent = match slot {
                Ok(slot) if parent.is_none_or(|parent| parent == slot.parent) => Some(slot.digest),
                Ok(slot) if S::IS_LAST_ENTRY && slot.follows_stand_in() => Some(slot.digest),
                Ok(slot) if number <= self.floor().await? => Some(slot.digest),
                Ok(_) => {
                    let fault = format!("has a slot {number} {OF_OTHER_HISTORY}");
                    return Err(stored::damaged(&self.folder, &fault));
                }
                Err(Error::Damaged(_) | Error::Gone(_)) if number < self.floor().await? => None,
                Err(error) => return Err(error),
            };
            count += u64::from(parent.is_some());
        }
        Ok((tip, count))
    }
}
