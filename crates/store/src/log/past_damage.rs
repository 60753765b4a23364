//! Reading a log past damage, where its [last entry is all of its state](State::IS_LAST_ENTRY).
//!
//! Such a log needs only its newest slot. If that is the unreadable one, an earlier state *stands in*
//! for it, under its number and with no digest. The next append then follows as usual, so nothing is
//! removed, and a sound copy can be put back at any time.

use std::sync::Arc;

use cellsync_protocol::Digest;

use super::verify::OF_OTHER_HISTORY;
use super::{Log, Slot, State, Tip};
use crate::store::numbered;
use crate::{Error, Fault, Result};

pub(super) const PASSED_OVER: &str = ", which loses no write";

/// Whether a `fault` that verifying has found is of an object that nodes do without.
pub fn is_passed_over(fault: &str) -> bool {
    fault.ends_with(PASSED_OVER)
}

pub(super) fn passed_over(fault: Fault) -> Fault {
    fault.reworded(|fault| format!("{fault}{PASSED_OVER}"))
}

impl<S> Tip<S> {
    /// Whether its slot can't be read, so that other nodes may have another state for it.
    pub fn is_stand_in(&self) -> bool {
        self.slot > 0 && self.digest == Digest::default()
    }
}

impl<E> Slot<E> {
    /// Whether it was made without the slot before it, which may have been put back since.
    pub fn follows_stand_in(&self) -> bool {
        self.number > 1 && self.parent == Digest::default()
    }
}

impl<S: State> Log<S> {
    /// The newest tip, unless no kept slot or checkpoint is sound.
    pub(super) async fn read_past_damage(&self) -> Result<Option<Arc<Tip<S>>>> {
        self.forget_if_lost().await?;
        let (era, store) = (self.context.sightings.era(), &self.context.store);
        let (listed, floor) = (self.slots.list().await?.pop(), self.floor().await?);
        // Until the first collection, the empty state counts too.
        let first = if floor > 1 { floor } else { 0 };
        let saved = store.list_numbers(&self.checkpoints()).await?;
        // A checkpoint outlasts its slot, and what made that may no longer be there to make it again.
        let last = listed.max(saved.last().copied()).unwrap_or(0).max(first);
        for number in (first..=last).rev() {
            let mut tip = Tip::<S>::default();
            if let Some(slot) = unless_damaged(self.slots.get(number).await)? {
                tip.advance(&slot);
            } else if let Some(seen) = self.seen().filter(|seen| seen.slot == number) {
                tip.state = seen.state.clone();
            } else if saved.contains(&number)
                && let path = numbered(&self.checkpoints(), number)
                && let Some(saved) = unless_damaged(store.get_versioned::<Tip<S>>(&path).await)?
            {
                tip.state = saved.state;
            } else if number > 0 {
                continue;
            }
            if tip.slot != last {
                (tip.slot, tip.digest) = (last, Digest::default());
                tip.state.stand_in_for(last);
            }
            store.check_identity().await?;
            self.slots.forget();
            return Ok(Some(self.install(Arc::new(tip), era)));
        }
        Ok(None)
    }

    /// The fault that the log was `verified` with, if a node that has just started reads past it. Any
    /// other stays an error.
    pub async fn passed_over(&self, verified: Result<()>) -> Result<Option<Fault>> {
        match verified {
            Err(Error::Damaged(fault))
                if S::IS_LAST_ENTRY && !fault.ends_with(OF_OTHER_HISTORY) =>
            {
                let unread = Log::<S>::new(self.context.clone(), self.folder.clone());
                match unread.refresh().await {
                    Err(Error::Damaged(_)) => Err(Error::Damaged(fault)),
                    read => read.map(|_| Some(passed_over(fault))),
                }
            }
            verified => verified.map(|()| None),
        }
    }

    /// Whether a slot still needs its stand-in.
    pub(super) async fn is_unreadable(&self, number: u64) -> Result<bool> {
        self.context.store.check_identity().await?;
        Ok(unless_damaged(self.slots.get(number).await)?.is_none())
    }
}

pub(super) fn unless_damaged<T>(read: Result<Option<T>>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read,
    }
}
