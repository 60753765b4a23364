//! Comparing two histories of one log, such as a backup and the store that went on after it.

use std::sync::Arc;

use super::{Log, Slot, State, Tip};
use crate::store::stored;
use crate::{Error, Result};

/// Another history of a log, which may be damaged.
pub struct Divergence<S> {
    /// What its readable slots add up to.
    pub tip: Arc<Tip<S>>,
    /// The newest slot that both have, unless they part before a slot that both still keep.
    pub common: Option<u64>,
    /// The first damage that `tip` leaves out.
    pub fault: Option<Error>,
}

impl<S: State> Log<S> {
    /// Compares this history, which is sound, with the `other`.
    pub async fn compare(&self, other: &Log<S>) -> Result<Divergence<S>> {
        let own = self.refresh().await?;
        let whole = async {
            other.check_end().await?;
            other.refresh().await
        };
        let (whole, last) = match whole.await {
            Ok(tip) => (Some(tip.clone()), tip.slot),
            Err(Error::Damaged(_)) => (None, other.slots.list().await?.pop().unwrap_or(0)),
            Err(error) => return Err(error),
        };
        let common = self.last_common_slot(&own, other, last).await?;
        if let Some(tip) = whole {
            return Ok(Divergence { tip, common, fault: None });
        }

        let mut tip = match other.load_checkpoint().await {
            Err(Error::Damaged(_)) => Arc::default(),
            saved => saved?.0,
        };
        if common == Some(own.slot) && tip.slot < own.slot {
            tip = own;
        }
        let floor = other.floor().await?;
        let mut fault = (tip.slot + 1 < floor)
            .then(|| stored::damaged(&other.folder, "has no usable checkpoint"));
        for number in floor.max(tip.slot + 1)..=last {
            let log = if Some(number) <= common { self } else { other };
            match log.read(number, number).await {
                Ok(slots) if number == tip.slot + 1 && slots[0].parent != tip.digest => {
                    fault.get_or_insert(stored::damaged(&other.folder, "has a broken chain"));
                    break;
                }
                Ok(slots) => Arc::make_mut(&mut tip).advance(&slots[0]),
                Err(error @ (Error::Damaged(_) | Error::Gone(_))) => _ = fault.get_or_insert(error),
                Err(error) => return Err(error),
            }
        }
        Ok(Divergence { tip, common, fault })
    }

    /// What the slots that can be read add up to. Past any damage it is no state to act on.
    pub async fn readable_state(&self) -> Result<S> {
        match self.refresh().await {
            Err(Error::Damaged(_)) => {}
            tip => return Ok(tip?.state.clone()),
        }
        let mut tip = match self.load_checkpoint().await {
            Err(Error::Damaged(_)) => Tip::default(),
            saved => Tip::clone(&saved?.0),
        };
        for number in self.slots.list().await? {
            if let Some(slot) = self.first_readable((number > tip.slot).then_some(number)).await? {
                tip.advance(&slot);
            }
        }
        Ok(tip.state)
    }

    /// Each digest covers all the slots before it, so the histories agree up to some slot.
    async fn last_common_slot(
        &self,
        own: &Tip<S>,
        other: &Log<S>,
        their_last: u64,
    ) -> Result<Option<u64>> {
        let (own_floor, their_floor) = tokio::try_join!(biased; self.floor(), other.floor())?;
        let (oldest, last) = (own_floor.max(their_floor) - 1, own.slot.min(their_last));
        if oldest > last {
            return Ok(None);
        }
        let (mut common, mut differs) = (oldest, last + 1);
        loop {
            let middle = common.midpoint(differs);
            let candidates = (middle + 1..differs).chain((common + 1..=middle).rev());
            let Some(theirs) = other.first_readable(candidates).await? else { break };
            match self.read(theirs.number, theirs.number).await?[0].digest == theirs.digest {
                true => common = theirs.number,
                false => differs = theirs.number,
            }
        }
        // A slot that is damaged or collected is known by the next one.
        for number in [differs - 1, oldest].into_iter().filter(|&number| number >= common) {
            let digest = match number == own.slot {
                true => own.digest,
                false => self.read(number + 1, number + 1).await?[0].parent,
            };
            let is_shared = match number == their_last {
                true => other.first_readable([number]).await?.is_some_and(|s| s.digest == digest),
                false => {
                    other.first_readable([number + 1]).await?.is_some_and(|s| s.parent == digest)
                }
            };
            if is_shared {
                return Ok(Some(number));
            }
        }
        Ok((common > oldest || oldest == 0).then_some(common))
    }

    async fn first_readable(
        &self,
        numbers: impl IntoIterator<Item = u64>,
    ) -> Result<Option<Arc<Slot<S::Entry>>>> {
        for number in numbers {
            match self.slots.get(number).await {
                Ok(None) | Err(Error::Damaged(_)) => {}
                found => return found,
            }
        }
        Ok(None)
    }

    /// Fails if slots are stored beyond the end, as when one in the middle is missing.
    pub async fn check_end(&self) -> Result<()> {
        let listed = self.slots.list().await?.pop().unwrap_or(0);
        match self.refresh().await?.slot {
            end if end < listed => Err(self.gap_at(end + 1)),
            _ => Ok(()),
        }
    }
}
