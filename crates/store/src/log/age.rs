//! How old a log's slots are.

use futures::future::join_all;

use super::{Log, READ_AHEAD, State, Written};
use crate::{Error, Result};

impl<S: State> Log<S> {
    /// When the newest slot was written, if there is one.
    pub async fn last_written(&self) -> Result<Option<Written>> {
        let newest = self.refresh().await?.slot;
        Ok(self.slots.get(newest).await?.map(|slot| slot.written()))
    }

    /// The first kept slot up to `last` that was written at `steady_unix_ms` or later, or that
    /// `is_needed` by its number and its entry, or else `last + 1`. A damaged slot has no entry.
    ///
    /// It reads each slot before that one, as any of them may be needed. One that is damaged, or that
    /// a release before 0.2.0 has dated in the future, goes with the next slot that has expired.
    pub async fn first_since(
        &self,
        steady_unix_ms: u64,
        last: u64,
        is_needed: impl Fn(u64, Option<&S::Entry>) -> bool,
    ) -> Result<u64> {
        let read = |number| async move {
            match self.slots.recall(number) {
                Some(slot) => Ok(Some(slot)),
                None => self.slots.get(number).await,
            }
        };
        let mut expired = 0;
        'search: for start in (self.floor().await?..=last).step_by(READ_AHEAD as usize) {
            let numbers = start..=last.min(start + READ_AHEAD - 1);
            for (number, slot) in numbers.clone().zip(join_all(numbers.map(read)).await) {
                let slot = match slot {
                    Err(Error::Damaged(_)) => None,
                    slot => slot?,
                };
                let written = slot.as_ref().map(|slot| slot.steady_unix_ms());
                let has_expired = written.is_some_and(|ms| ms < steady_unix_ms);
                let is_young =
                    !has_expired && written.is_some_and(|ms| !self.context.is_in_future(ms));
                if is_young || is_needed(number, slot.as_ref().map(|slot| &slot.entry)) {
                    break 'search;
                }
                if has_expired {
                    expired = number;
                }
            }
        }
        Ok(self.floor().await?.max(expired + 1))
    }
}
