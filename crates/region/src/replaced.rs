//! Which capture a promotion means, if it names only an id and that id has had several.
//!
//! Only the highest can be live. If the feed has not handed it out yet, the caller must have meant an
//! earlier one, so it is skipped. Otherwise it is taken, since a job that has chosen it sends the very
//! same request as one that has not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_store::{Error, Format, Result, leading_number, numbered};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::acts::Act;
use super::carried::Effect;
use super::id_index::spans;
use super::live_captures::{Found, Wanted, adds_in};
use super::replay::WINDOW;
use super::{Head, Region, Replay};

/// The one note of reads that is overwritten, and never removed.
const LATEST: &str = "latest";

/// An add in the feed.
struct Fed {
    id: String,
    /// The captures before it.
    place: u64,
    /// Whether a node that notes no reads may have handed it out.
    is_in_earlier_format: bool,
}

/// What the feed has handed out.
pub struct Reads {
    /// The counts of captures that have a note of their own, rising.
    counts: Vec<u64>,
    /// The count that was noted last, which may be a slow node's.
    latest: Option<u64>,
}

impl Reads {
    /// There is none if the feed has never had a reader.
    pub fn count(&self) -> Option<u64> {
        self.counts.last().copied().max(self.latest)
    }
}

impl Region {
    /// Notes that the feed is about to hand out its captures from `start` to `end`.
    pub(super) async fn note_page(&self, start: u64, end: u64) -> Result<()> {
        if start == end {
            return Ok(());
        }
        let (acknowledged, reads) = tokio::try_join!(biased; self.acknowledged(), self.reads())?;
        // What is acknowledged counts as handed out, once any reader is known.
        if end <= acknowledged.passed() && reads.count().is_some() {
            return Ok(());
        }
        self.raise(reads, end).await
    }

    /// Notes that the feed has had a reader in a lost history.
    pub async fn note_lost_reader(&self) -> Result<()> {
        self.raise(self.reads().await?, 0).await
    }

    async fn raise(&self, reads: Reads, count: u64) -> Result<()> {
        if reads.count() >= Some(count) {
            return Ok(());
        }
        let (store, folder) = (&self.context.store, self.reads_folder());
        // A name for each, so that a slow node can't take a later note back.
        let (own, latest) = (numbered(&folder, count), folder.clone().join(LATEST));
        tokio::try_join!(biased; store.put_value(&own, &()), store.put_value(&latest, &count))?;
        store.delete_all(reads.counts.iter().map(|&old| numbered(&folder, old)).collect()).await
    }

    /// A listing may miss both the note that a reader removes and the one that it adds. That reader
    /// has written the latest count before the removal, so it is read after the listing.
    pub async fn reads(&self) -> Result<Reads> {
        let (store, folder) = (&self.context.store, self.reads_folder());
        let notes = store.list(&folder).await?;
        let counts = notes.iter().filter_map(|note| leading_number(&note.location)).collect();
        let latest = match store.get_value(&folder.join(LATEST)).await {
            Err(Error::Damaged(_)) => None,
            latest => latest?,
        };
        Ok(Reads { counts, latest })
    }

    fn reads_folder(&self) -> Path {
        self.folder.clone().join("read")
    }
}

impl Replay {
    /// Takes those captures out of `found` that nobody has read, and that have replaced another.
    pub(super) async fn drop_replacements(&self, head: &Head, found: &mut Found) -> Result<()> {
        let live =
            BTreeMap::from_iter(found.live().map(|(it, _)| (it.record.id.clone(), it.place)));
        if live.is_empty() {
            return Ok(());
        }
        let (acknowledged, reads) =
            tokio::try_join!(biased; self.region.acknowledged(), self.region.reads())?;
        let read = acknowledged.passed().max(reads.count().unwrap_or(0));
        let unread = live.iter().filter(|(_, place)| **place >= read).map(|(id, _)| id.clone());
        let unread = BTreeSet::from_iter(unread);
        if unread.is_empty() {
            return Ok(());
        }
        let mut fed = self.fed(unread, head).await?;
        fed.sort_by(|a, b| (&a.id, a.place).cmp(&(&b.id, b.place)));
        for captures in fed.chunk_by(|a, b| a.id == b.id) {
            let id = &captures[0].id;
            let Some(newest) = captures.iter().find(|fed| fed.place == live[id]) else { continue };
            let may_be_meant = |fed: &Fed| {
                fed.place < newest.place && (reads.count().is_some() || fed.is_in_earlier_format)
            };
            if !newest.is_in_earlier_format && captures.iter().any(may_be_meant) {
                found.highest.remove(id);
            }
        }
        Ok(())
    }

    /// Every add of `ids` that the feed keeps.
    async fn fed(&self, ids: BTreeSet<String>, head: &Head) -> Result<Vec<Fed>> {
        let (wanted, floor) = (Arc::new(Wanted::new(&ids, 0)), self.region.log.floor().await?);
        let (slots, mut fed) = (floor.max(head.state.deleted_slot)..=head.slot, Vec::new());
        for span in spans(slots.clone()) {
            let mut numbers = self.slots_mentioning(span, floor, &wanted.fingerprints).await?;
            numbers.retain(|number| slots.contains(number));
            let reads = numbers.into_iter().map(|number| self.fed_in(wanted.clone(), number));
            let reads = stream::iter(Vec::from_iter(reads)).buffered(WINDOW as usize);
            fed.extend(reads.try_concat().await?);
        }
        Ok(fed)
    }

    async fn fed_in(&self, wanted: Arc<Wanted>, slot: u64) -> Result<Vec<Fed>> {
        let slot = self.slot(slot).await?;
        let acts = self.region.acts_by_op(&slot, |_, op| wanted.may_be_in(op)).await?;
        let is_in_earlier_format = slot.format < Some(Format::Third);
        let (mut fed, mut passed) = (Vec::new(), slot.entry.captures);
        for (op, acts) in slot.entry.ops.iter().zip(acts) {
            let writes = acts.into_iter().flat_map(|act| match act {
                Act::Upload(run) if run.effect != Effect::InFirstMode => run.writes,
                _ => Vec::new(),
            });
            let adds = (passed..).zip(writes.filter(|write| write.is_add));
            let adds = adds.filter(|(_, add)| wanted.ids.contains(&add.id));
            fed.extend(adds.map(|(place, add)| Fed { id: add.id, place, is_in_earlier_format }));
            passed += adds_in(op);
        }
        Ok(fed)
    }
}
