//! Erasing the part of a region's log that is both published and past its retention.
//!
//! A held capture is nowhere else in the cloud, so its slot also stays until the back office has
//! acknowledged it. Release 0.1.0 kept a `bookmark` that any read of the feed moved. That proves
//! nothing, so it is ignored.

use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::Digest;
use cellsync_store::log::{ATTEMPTS, Slot};
pub(super) use cellsync_store::overtaken;
use cellsync_store::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::entry::{Entry, Op};
use super::timestamps::KnownTimes;
use super::{Cursor, Head, Region, Ticket, Write};

/// How a long search for held captures is split.
const SEARCHED_AT_ONCE: u64 = 256;
const PARALLEL_SEARCHES: usize = 4;

/// The captures that the feed has after its acknowledged cursor.
pub struct Unacknowledged {
    pub captures: u64,
    /// Of the oldest.
    pub age: Duration,
}

/// Whether the slot with this `number`, which can't be read, may hold a capture that is still needed.
pub(super) fn may_hold_unacknowledged(head: &Head, acknowledged: Cursor, number: u64) -> bool {
    head.state.may_hold_captures_from(number)
        && number >= acknowledged.slot().max(head.state.deleted_slot)
}

impl Region {
    /// Collects the slots up to `published_slot` that have passed their retention.
    pub async fn collect(self: &Arc<Self>, published_slot: u64) -> Result<()> {
        let head = self.head().await?;
        let expired_before = self.context.expired_before_ms();
        let acknowledged = self.acknowledged().await?;
        let mut released = acknowledged.passed();
        if let Some(deletion) = self.kept_slot(head.state.deleted_slot).await? {
            released = released.max(deletion.entry.captures);
        }
        let is_needed = |number: u64, entry: Option<&Entry>| {
            let is_needed = match entry {
                Some(entry) => entry.holds_captures_past(released),
                None => may_hold_unacknowledged(&head, acknowledged, number),
            };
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
        // They have ids in clear text, and the collection that raised the floor may have left them.
        self.collect_conflicts(raised).await
    }

    /// Notes that the back office has every capture before `cursor`, so that they may expire.
    pub async fn acknowledge(self: &Arc<Self>, cursor: Cursor) -> Result<()> {
        let head = self.head().await?;
        let is_foreign = cursor.slot() > head.slot
            || cursor.passed() > head.state.captures
            || self.kept_slot(cursor.slot()).await?.is_some_and(|slot| !cursor.is_in(&slot, &head));
        if is_foreign {
            return Err(Error::Gone("the cursor is not from this history".into()));
        }
        if cursor.passed() > self.acknowledged().await?.passed() {
            // A slot is what a revocation can overtake. The copy is for earlier releases.
            let head = self.submit(Write::Acknowledge(cursor)).await?.head;
            self.context
                .store
                .put_value(&self.acknowledged_path(), &head.state.acknowledged)
                .await?;
        }
        Ok(())
    }

    /// Empties the region, and returns the version that does so.
    pub async fn delete(self: &Arc<Self>, ticket: Ticket, times: KnownTimes) -> Result<u64> {
        for _ in 0..ATTEMPTS {
            let head = self.head().await?;
            if let Some(version) = head.state.answer_to(ticket.request) {
                return Ok(version);
            }
            let captures = head.state.captures;
            if self.holds_unacknowledged(&head).await.map_err(overtaken)? {
                return Err(Error::Conflict(
                    "the region has held captures that are not acknowledged: read its feed to the \
                     end, and acknowledge the last cursor"
                        .into(),
                ));
            }
            let write = Write::Delete { ticket, captures, times: times.clone() };
            if let Some(version) = self.submit(write).await?.version {
                return Ok(version);
            }
        }
        Err(self.log.contended())
    }

    /// What is not acknowledged, if any of that is held. It reads only a few slots.
    pub async fn unacknowledged(&self) -> Result<Option<Unacknowledged>> {
        let (head, acknowledged) = (self.head().await?, self.acknowledged().await?);
        let first = acknowledged.slot().max(head.state.deleted_slot).max(self.log.floor().await?);
        let last = head.state.last_held_slot.unwrap_or(head.slot);
        if first > last || !self.slot(last).await?.entry.holds_captures_past(acknowledged.passed())
        {
            return Ok(None);
        }
        let passed = acknowledged.passed().max(self.slot(first).await?.entry.captures);
        let oldest = self.slot(self.seek(passed, first..last).await?).await?;
        let age_ms = self.context.steady_unix_ms().saturating_sub(oldest.steady_unix_ms());
        let captures = head.state.captures - passed;
        Ok(Some(Unacknowledged { captures, age: Duration::from_millis(age_ms) }))
    }

    /// Whether a capture that was held since the region's last deletion is not acknowledged.
    async fn holds_unacknowledged(&self, head: &Head) -> Result<bool> {
        let acknowledged = self.acknowledged().await?;
        let is_needed = |slot: &Slot<Entry>| slot.entry.holds_captures_past(acknowledged.passed());
        let first = acknowledged.slot().max(head.state.deleted_slot).max(self.log.floor().await?);
        let last = head.state.last_held_slot.unwrap_or(head.slot);
        if acknowledged.passed() >= head.state.captures || first > last {
            return Ok(false);
        }
        if self.kept_slot(last).await?.is_some_and(|slot| is_needed(&slot)) {
            return Ok(true);
        }
        // Only slots from an older release are many. Reading them may outlast a request, so each
        // attempt notes how far it got.
        let searched = self.folder.clone().join("searched");
        let first = first.max(self.searched_slot(&searched).await?);
        let parts = (first..=last).step_by(SEARCHED_AT_ONCE as usize).map(|start| async move {
            let end = last.min(start + SEARCHED_AT_ONCE - 1);
            Ok::<_, Error>((end, self.log.find(start..=end, is_needed).await?))
        });
        let mut parts = stream::iter(Vec::from_iter(parts)).buffered(PARALLEL_SEARCHES);
        while let Some((end, found)) = parts.try_next().await? {
            if found.is_some() {
                return Ok(true);
            }
            if end < last
                && let Some(slot) = self.kept_slot(end).await?
            {
                self.context.store.put_value(&searched, &(slot.number, slot.digest)).await?;
            }
        }
        Ok(false)
    }

    /// The slot that the note at `path` names, or 0 if that isn't among this history's kept slots.
    async fn searched_slot(&self, path: &Path) -> Result<u64> {
        let read = async {
            let stored = self.context.store.get_value::<(u64, Digest)>(path).await?;
            let (number, digest) = stored.unwrap_or_default();
            Ok(self.kept_slot(number).await?.filter(|slot| slot.digest == digest).map(|_| number))
        };
        match read.await {
            Err(Error::Damaged(_)) => Ok(0),
            read => read.map(Option::unwrap_or_default),
        }
    }

    /// The acknowledged cursor, or the feed's start if that isn't in this history's kept slots.
    pub(super) async fn acknowledged(&self) -> Result<Cursor> {
        let if_kept = async |cursor: Cursor| {
            let (slot, head) = (self.kept_slot(cursor.slot()).await?, self.seen().await?);
            Ok(slot.filter(|slot| cursor.is_in(slot, &head)).map(|_| cursor))
        };
        let read = async {
            let logged = self.seen().await?.state.acknowledged;
            let stored =
                match self.context.store.get_value::<Cursor>(&self.acknowledged_path()).await {
                    Err(Error::Damaged(_)) => None,
                    stored => stored?.filter(|stored| stored.passed() > logged.passed()),
                };
            match if_kept(stored.unwrap_or_default()).await? {
                None => if_kept(logged).await,
                further => Ok(further),
            }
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
