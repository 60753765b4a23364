//! How old a log's slots are.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{Log, Slot, State, Written};
use crate::Result;

impl<S: State> Log<S> {
    /// When the newest slot was written, if there is one.
    pub async fn last_written(&self) -> Result<Option<Written>> {
        let newest = self.refresh().await?.slot;
        Ok(self.slots.get(newest).await?.map(|slot| slot.written()))
    }

    /// The first kept slot up to `last` that was written at `steady_unix_ms` or later, or whose entry
    /// `is_needed`, or else `last + 1`.
    ///
    /// It reads each slot before that one, as any of them may be needed. One that a release before
    /// 0.2.0 has dated in the future goes with the next slot that has expired.
    pub async fn first_since(
        &self,
        steady_unix_ms: u64,
        last: u64,
        is_needed: impl Fn(&S::Entry) -> bool,
    ) -> Result<u64> {
        let expired = AtomicU64::new(0);
        let is_kept = |slot: &Slot<S::Entry>| {
            let has_expired = slot.steady_unix_ms() < steady_unix_ms;
            let is_young = !has_expired && !self.context.is_in_future(slot.steady_unix_ms());
            let is_kept = is_young || is_needed(&slot.entry);
            if has_expired && !is_kept {
                expired.store(slot.number, Relaxed);
            }
            is_kept
        };
        self.find(1..=last, is_kept).await?;
        Ok(self.floor().await?.max(expired.into_inner() + 1))
    }
}
