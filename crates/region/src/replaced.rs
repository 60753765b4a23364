//! Which capture a promotion means, if it names only an id and that id has had several.
//!
//! Only the highest can be live. If the feed has not handed it out yet, the caller must have meant an
//! earlier one, so it is skipped. Otherwise it is taken, since a job that has chosen it sends the very
//! same request as one that has not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_store::log::Slot;
use cellsync_store::{Error, Format, Result, leading_number, numbered};
use futures::TryStreamExt;
use object_store::path::Path;

use super::acts::Act;
use super::carried::Effect;
use super::entry::Entry;
use super::live_captures::{Found, Wanted, adds_in};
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

/// How far the back office has got in the feed.
pub(super) struct HandedOut {
    /// A count of captures.
    acknowledged: u64,
    reads: Reads,
}

impl Reads {
    /// There is none if the feed has never had a reader.
    pub fn count(&self) -> Option<u64> {
        self.counts.last().copied().max(self.latest)
    }
}

impl Region {
    pub(super) async fn handed_out(&self) -> Result<HandedOut> {
        let (acknowledged, reads) = tokio::try_join!(biased; self.acknowledged(), self.reads())?;
        Ok(HandedOut { acknowledged: acknowledged.passed(), reads })
    }

    /// Notes that the feed is about to hand out its captures up to `end`, given what it had before.
    pub(super) async fn note_page(&self, before: HandedOut, end: u64) -> Result<()> {
        let HandedOut { acknowledged, reads } = before;
        // What is acknowledged counts as handed out, once any reader is known.
        if end <= acknowledged && reads.count().is_some() {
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
    /// What the feed has handed out, unless no capture can have been: it has had no reader, and all
    /// its slots are of releases that would have noted one.
    pub(super) async fn handed_out(&self, head: &Head) -> Result<Option<HandedOut>> {
        let is_all_noted = async {
            let oldest = self.region.log.floor().await?;
            Ok(oldest > head.slot
                || self.slot(oldest).await.is_ok_and(|it| !is_in_earlier_format(&it)))
        };
        let (handed_out, is_all_noted) =
            tokio::try_join!(biased; self.region.handed_out(), is_all_noted)?;
        Ok(Some(handed_out).filter(|it| it.reads.count().is_some() || !is_all_noted))
    }

    /// Takes those captures out of `found` that nobody has read, and that have replaced another.
    pub(super) async fn drop_replacements(
        &self,
        head: &Head,
        HandedOut { acknowledged, reads }: HandedOut,
        found: &mut Found,
    ) -> Result<()> {
        let live =
            BTreeMap::from_iter(found.live().map(|(it, _)| (it.record.id.clone(), it.place)));
        let read = acknowledged.max(reads.count().unwrap_or(0));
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
        let (wanted, floor) = (Wanted::new(&ids, 0, 0), self.region.log.floor().await?);
        let read = |slot| self.fed_in(&wanted, slot);
        self.search_log(&wanted, head.state.deleted_slot..=head.slot, floor, &read)
            .try_concat()
            .await
    }

    async fn fed_in(&self, wanted: &Wanted, slot: Arc<Slot<Entry>>) -> Result<Vec<Fed>> {
        let acts = self.region.acts_by_op(&slot, |_, op| wanted.may_be_in(op)).await?;
        let is_in_earlier_format = is_in_earlier_format(&slot);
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

/// Whether a release that noted no reads of the feed wrote it.
fn is_in_earlier_format(slot: &Slot<Entry>) -> bool {
    slot.format < Some(Format::Third)
}
