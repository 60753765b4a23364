//! Erasing the part of a region's log that is both published and past its retention.
//!
//! A held capture is nowhere else in the cloud, so its slot also stays until the back office has
//! read it: the *bookmark* is the furthest cursor that it has come back with.

use std::sync::Arc;

use object_store::path::Path;

use super::state::{Entry, Op};
use super::{Cursor, Region, Write};
use crate::{Error, Result};

impl Region {
    /// Collects the slots up to `published_slot` that have passed their retention.
    pub async fn collect(self: &Arc<Self>, published_slot: u64) -> Result<()> {
        let head = self.head().await?;
        let expired_before = self.context.expired_before_ms();
        let read = self.captures_read().await?;
        let is_unread = |entry: &Entry| {
            let is_unread = entry.holds_captures() && entry.captures_after() > read;
            if is_unread {
                tracing::warn!(log = %self.folder, "erasure waits for held captures to be read");
            }
            is_unread
        };
        let last = published_slot.min(head.slot);
        let keep_from = self.log.first_since(expired_before, last, is_unread).await?;
        if keep_from > head.slot && head.slot > 0 {
            let newest = self.log.read(head.slot, head.slot).await?;
            if !matches!(newest[0].entry.ops[..], [Op::Pad]) {
                self.write(Write::Pad).await?;
            }
        }
        let floor = self.log.floor().await?;
        self.log.collect(keep_from).await?;
        // Only then, because a backup that is under way notices a collection by its floor.
        if self.log.floor().await? > floor {
            self.collect_archives(&head.state).await?;
        }
        Ok(())
    }

    /// Notes that the back office has every capture before `cursor`. A race may leave the bookmark
    /// behind, which only keeps them until its next read.
    pub async fn mark_read(&self, cursor: Cursor) -> Result<()> {
        if cursor.passed() > self.captures_read().await? {
            self.context.store.put_value(&self.bookmark(), &cursor).await?;
        }
        Ok(())
    }

    /// How many captures are before the bookmark, or 0 if it isn't in this history's kept slots.
    async fn captures_read(&self) -> Result<u64> {
        let read = async {
            let bookmark = self.context.store.get_value::<Cursor>(&self.bookmark()).await?;
            let Some(cursor) = bookmark else { return Ok(0) };
            let slot = self.log.read(cursor.slot(), cursor.slot()).await?.remove(0);
            Ok(if cursor.is_in(&slot) { cursor.passed() } else { 0 })
        };
        match read.await {
            Err(Error::Gone(_) | Error::Damaged(_)) => Ok(0),
            read => read,
        }
    }

    fn bookmark(&self) -> Path {
        self.folder.clone().join("bookmark")
    }
}
