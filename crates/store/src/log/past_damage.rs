//! Reading a log past damage, where its [last entry is all of its state](State::IS_LAST_ENTRY).
//!
//! Such a log needs only its newest slot. If that is the unreadable one, an earlier state *stands in*
//! for it, under its number and with no digest. The next append then follows as usual, so nothing is
//! removed, and a sound copy can be put back at any time.

use std::sync::Arc;

use cellsync_protocol::Digest;

use super::{Log, State, Tip};
use crate::store::numbered;
use crate::{Error, Result};

impl<S> Tip<S> {
    /// Whether its slot can't be read, so that other nodes may have another state for it.
    pub fn is_stand_in(&self) -> bool {
        self.slot > 0 && self.digest == Digest::default()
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
        let last = listed.unwrap_or(0).max(first);
        let saved = store.list_numbers(&self.checkpoints()).await?;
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

    /// Whether a slot still needs its stand-in.
    pub(super) async fn is_unreadable(&self, number: u64) -> Result<bool> {
        self.context.store.check_identity().await?;
        Ok(unless_damaged(self.slots.get(number).await)?.is_none())
    }
}

fn unless_damaged<T>(read: Result<Option<T>>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read,
    }
}
