//! Erasing the part of a region's log that is both published and past its retention.
//!
//! A held capture is nowhere else in the cloud, so its slot also stays until the back office has
//! acknowledged it. Release 0.1.0 kept a `bookmark` that any read of the feed moved. That proves
//! nothing, so it is ignored.

use std::sync::Arc;

use object_store::path::Path;

use super::state::{Entry, Op};
use super::{Cursor, Region, Ticket, Write};
pub(super) use crate::error::overtaken;
use crate::log::{ATTEMPTS, Slot};
use crate::store::Format;
use crate::{Error, Result};

impl Region {
    /// Collects the slots up to `published_slot` that have passed their retention.
    pub async fn collect(self: &Arc<Self>, published_slot: u64) -> Result<()> {
        let head = self.head().await?;
        let expired_before = self.context.expired_before_ms();
        let mut released = self.acknowledged().await?.passed();
        if let Some(deletion) = self.kept_slot(head.state.deleted_slot).await? {
            released = released.max(deletion.entry.captures);
        }
        let is_needed = |entry: &Entry| {
            let is_needed = entry.holds_captures_past(released);
            if is_needed {
                tracing::warn!(log = %self.folder, "erasure waits for held captures to be acknowledged");
            }
            is_needed
        };
        let last = published_slot.min(head.slot);
        let keep_from = self.log.first_since(expired_before, last, is_needed).await?;
        if keep_from > head.slot && head.slot > 0 {
            let newest = self.log.read(head.slot, head.slot).await?;
            if !matches!(newest[0].entry.ops[..], [Op::Pad]) {
                self.write(Write::Pad).await?;
            }
        }
        let floor = self.log.floor().await?;
        self.log.collect(keep_from).await?;
        // Only then, because a backup that is under way notices a collection by its floor.
        let raised = self.log.floor().await?;
        if raised > floor {
            self.collect_archives(&head.state).await?;
            self.collect_id_index(raised).await?;
        }
        Ok(())
    }

    /// Notes that the back office has every capture before `cursor`, so that they may expire. Of
    /// two calls at once the earlier cursor may win, which only keeps captures for longer.
    pub async fn acknowledge(&self, cursor: Cursor) -> Result<()> {
        let head = self.head().await?;
        let is_foreign = cursor.slot() > head.slot
            || cursor.passed() > head.state.captures
            || self.kept_slot(cursor.slot()).await?.is_some_and(|slot| !cursor.is_in(&slot));
        if is_foreign {
            return Err(Error::Gone("the cursor is not from this history".into()));
        }
        if cursor.passed() > self.acknowledged().await?.passed() {
            self.context.store.put_value(&self.acknowledged_path(), &cursor).await?;
        }
        Ok(())
    }

    /// Empties the region, and returns the version that does so. The store must have the current
    /// format.
    pub async fn delete(self: &Arc<Self>, ticket: Ticket) -> Result<u64> {
        assert!(self.context.store.format() >= Format::Second, "the caller switches the format");
        for _ in 0..ATTEMPTS {
            let head = self.head().await?;
            if let Some(version) = head.state.answer_to(ticket.request) {
                return Ok(version);
            }
            let (acknowledged, captures) = (self.acknowledged().await?, head.state.captures);
            let is_needed = |entry: &Entry| entry.holds_captures_past(acknowledged.passed());
            let unchecked = acknowledged.slot().max(head.state.deleted_slot)..=head.slot;
            if acknowledged.passed() < captures
                && (self.log.find(unchecked, |slot| is_needed(&slot.entry)).await)
                    .map_err(overtaken)?
                    .is_some()
            {
                return Err(Error::Conflict(
                    "the region has held captures that are not acknowledged: read its feed to the \
                     end, and acknowledge the last cursor"
                        .into(),
                ));
            }
            if let Some(version) = self.submit(Write::Delete { ticket, captures }).await?.version {
                return Ok(version);
            }
        }
        Err(self.log.contended())
    }

    /// The acknowledged cursor, or the feed's start if that isn't in this history's kept slots.
    async fn acknowledged(&self) -> Result<Cursor> {
        let read = async {
            let stored = self.context.store.get_value(&self.acknowledged_path()).await?;
            let cursor: Cursor = stored.unwrap_or_default();
            Ok(self.kept_slot(cursor.slot()).await?.filter(|s| cursor.is_in(s)).map(|_| cursor))
        };
        match read.await {
            Err(Error::Damaged(_)) => Ok(Cursor::default()),
            read => read.map(Option::unwrap_or_default),
        }
    }

    /// A slot, unless it has been collected or its number is 0.
    async fn kept_slot(&self, number: u64) -> Result<Option<Arc<Slot<Entry>>>> {
        if number == 0 {
            return Ok(None);
        }
        match self.log.read(number, number).await {
            Err(Error::Gone(_)) => Ok(None),
            slots => Ok(slots?.pop()),
        }
    }

    fn acknowledged_path(&self) -> Path {
        self.folder.clone().join("acknowledged")
    }
}
