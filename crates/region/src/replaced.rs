//! Which capture a promotion means, if it names only an id and that id has had several.
//!
//! Only the highest can be live. A job that has reviewed it sends the very same request as one that has
//! reviewed only an earlier one, and any reader may have read the feed. So the id is skipped.
//!
//! Nodes of 0.3.0 go by notes of what the feed has handed out, so those are kept up while one may run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_store::log::Slot;
use cellsync_store::{Error, Result, leading_number, numbered};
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
        let has_had_reader = reads.count().is_some();
        match self.raise(reads, end).await {
            // With too low a count, a node of 0.3.0 only skips more. With none, it would share a correction.
            Err(error) if has_had_reader => {
                tracing::warn!(%error, "couldn't note how far a feed was read");
                Ok(())
            }
            noted => noted,
        }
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
    /// Takes those captures out of `found` whose ids have had another.
    pub(super) async fn drop_replacements(&self, head: &Head, found: &mut Found) -> Result<()> {
        let live =
            BTreeMap::from_iter(found.live().map(|(it, _)| (it.record.id.clone(), it.place)));
        if live.is_empty() {
            return Ok(());
        }
        for Fed { id, place } in self.fed(live.keys().cloned().collect(), head).await? {
            if place != live[&id] {
                found.highest.remove(&id);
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
        let (mut fed, mut passed) = (Vec::new(), slot.entry.captures);
        for (op, acts) in slot.entry.ops.iter().zip(acts) {
            let writes = acts.into_iter().flat_map(|act| match act {
                Act::Upload(run) if run.effect != Effect::InFirstMode => run.writes,
                _ => Vec::new(),
            });
            let adds = (passed..).zip(writes.filter(|write| write.is_add));
            let adds = adds.filter(|(_, add)| wanted.ids.contains(&add.id));
            fed.extend(adds.map(|(place, add)| Fed { id: add.id, place }));
            passed += adds_in(op);
        }
        Ok(fed)
    }
}
