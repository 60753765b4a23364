//! Comparing two histories of one log, such as a backup and the store that went on after it.

use super::{Log, State};
use crate::Result;
use crate::store::stored;

impl<S: State> Log<S> {
    /// The newest slot that both histories have. If one of them has collected the slots that would
    /// tell, it is the newest that they may both have.
    pub async fn last_common_slot(&self, other: &Log<S>) -> Result<u64> {
        let (own, theirs) = tokio::try_join!(biased; self.refresh(), other.refresh())?;
        let (own_floor, their_floor) = tokio::try_join!(biased; self.floor(), other.floor())?;
        let last = own.slot.min(theirs.slot);
        // Each digest covers all the slots before it, so the histories agree up to some slot.
        let (mut common, mut differs) = ((own_floor.max(their_floor) - 1).min(last), last + 1);
        while common + 1 < differs {
            let middle = common.midpoint(differs);
            let (own, theirs) =
                tokio::try_join!(biased; self.read(middle, middle), other.read(middle, middle))?;
            match own[0].digest == theirs[0].digest {
                true => common = middle,
                false => differs = middle,
            }
        }
        Ok(common)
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
