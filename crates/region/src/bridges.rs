//! Giving up the slots that keep the rest of a log from being read or published.

use std::sync::Arc;

use cellsync_store::log::Slot;
use cellsync_store::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::Region;
use super::carried::Carried;
use super::entry::{Entry, Op};
use super::replay::WINDOW;

impl Region {
    /// Puts [bridges](cellsync_store::log::Log::bridge) in the place of those slots, given the last that is
    /// `published`, and returns their numbers. Their writes are lost, so only a restore may do this.
    pub async fn give_up_unreadable_slots(&self, published: u64) -> Result<Vec<u64>> {
        let (floor, mut last) = (self.log.floor().await?, self.log.last_stored().await?);
        let first = floor.max(published.min(self.log.start_of_reading().await?) + 1);
        let check = |number| async move {
            Result::Ok((!self.is_usable(number, published).await?).then_some(number))
        };
        let checks = stream::iter(first..=last).map(check).buffered(WINDOW as usize);
        let unreadable: Vec<_> = checks.try_collect().await?;
        let unreadable = Vec::from_iter(unreadable.into_iter().flatten());
        let Some(&earliest) = unreadable.first() else { return Ok(unreadable) };
        // A log that begins with missing slots may only have lost its floor.
        if earliest == floor && self.log.lacks_first_slot().await? {
            return Ok(Vec::new());
        }
        tracing::warn!(log = %self.folder, slots = ?unreadable, "giving up slots that can't be read");

        // Devices then hear that the cloud lacks their writes, and send them again.
        if let Some(&unpublished) = unreadable.iter().find(|&&number| number > published) {
            self.log.forget_slot(unpublished).await?;
        }
        while unreadable.contains(&last) && self.log.readable_slot(last).await?.is_none() {
            self.log.drop_last(last).await?;
            last -= 1;
        }
        for &number in unreadable.iter().filter(|&&number| number <= last) {
            self.bridge(number).await?;
        }
        Ok(unreadable)
    }

    /// Whether a slot can be read, with all that publishing it would take.
    async fn is_usable(&self, number: u64, published: u64) -> Result<bool> {
        let Some(slot) = self.log.readable_slot(number).await? else { return Ok(false) };
        if number <= published {
            return Ok(true);
        }
        match self.bodies(&slot, &slot.entry.sources(false)).await {
            Err(Error::Damaged(_)) => Ok(false),
            bodies => bodies.map(|_| true),
        }
    }

    /// Its entry only leads on to the version and to the place in the feed that the next slot starts from.
    /// Some slot from this `number` on has a sound entry.
    async fn bridge(&self, number: u64) -> Result<()> {
        let mut at = number;
        let known = loop {
            match self.log.readable_slot(at).await? {
                Some(slot) => break slot,
                None if at < self.log.last_stored().await? => at += 1,
                None => {
                    return Err(Error::Unavailable(format!(
                        "{} has changed meanwhile",
                        self.folder
                    )));
                }
            }
        };
        let (reached, captures, digest) = match at - number {
            0 => (version_after(&known), known.entry.captures_after(), Some(known.digest)),
            ahead => {
                (known.entry.version, known.entry.captures, (ahead == 1).then_some(known.parent))
            }
        };
        let before = self.log.readable_slot(number - 1).await?;
        let entry = Entry {
            version: before.as_ref().map_or(reached, version_after),
            captures,
            recent_requests: known.entry.recent_requests,
            ops: vec![Op::Carried(Carried::Jump { version: reached })],
            authors: Vec::new(),
            verdicts: Vec::new(),
            acknowledged: None,
        };
        self.log.bridge(number, entry, digest).await
    }
}

fn version_after(slot: &Arc<Slot<Entry>>) -> u64 {
    slot.entry.ops.iter().fold(slot.entry.version, |version, op| op.version_after(version))
}
