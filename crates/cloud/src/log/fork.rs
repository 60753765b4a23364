//! Comparing two histories of one log, such as a backup and the store that went on after it.

use cellsync_protocol::Digest;

use super::{Log, State, Tip};
use crate::Result;
use crate::store::stored;

impl<S: State> Log<S> {
    /// The newest slot that both histories have, unless they part before a slot that both still keep.
    pub async fn last_common_slot(&self, other: &Log<S>) -> Result<Option<u64>> {
        let (own, theirs) = tokio::try_join!(biased; self.refresh(), other.refresh())?;
        let (own_floor, their_floor) = tokio::try_join!(biased; self.floor(), other.floor())?;
        let (mut common, last) = (own_floor.max(their_floor) - 1, own.slot.min(theirs.slot));
        if common > last
            || self.digest_of(common, &own).await? != other.digest_of(common, &theirs).await?
        {
            return Ok(None);
        }
        // Each digest covers all the slots before it, so the histories agree up to some slot.
        let mut differs = last + 1;
        while common + 1 < differs {
            let middle = common.midpoint(differs);
            let (own, theirs) =
                tokio::try_join!(biased; self.read(middle, middle), other.read(middle, middle))?;
            match own[0].digest == theirs[0].digest {
                true => common = middle,
                false => differs = middle,
            }
        }
        Ok(Some(common))
    }

    /// The digest of a slot up to `tip`, which may itself have been collected if the next has not.
    async fn digest_of(&self, number: u64, tip: &Tip<S>) -> Result<Digest> {
        match number == tip.slot {
            true => Ok(tip.digest),
            false => Ok(self.read(number + 1, number + 1).await?[0].parent),
        }
    }

    /// Fails if slots are stored beyond the end, as when one in the middle is missing.
    pub async fn check_end(&self) -> Result<()> {
        let listed = self.slots.list().await?.pop().unwrap_or(0);
        match self.refresh().await?.slot {
            end if end < listed => {
                Err(stored::damaged(&self.folder, &format!("lacks slot {}", end + 1)))
            }
            _ => Ok(()),
        }
    }
}
