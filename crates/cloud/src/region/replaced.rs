//! Which capture a promotion means, if it names only an id and that id has had several.
//!
//! Only the newest can be live, and it is taken only if the caller can't have meant another. The
//! cloud goes by what the feed has handed out, and by what the back office has acknowledged: a job
//! reads a page, promotes from it, and then acknowledges it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::acts::Act;
use super::id_index::spans;
use super::live_captures::{Found, Wanted, adds_in};
use super::replay::WINDOW;
use super::{Head, Region, Replay};
use crate::Result;
use crate::store::{Format, numbered};

/// An add in the feed.
struct Fed {
    id: String,
    /// The captures before it.
    place: u64,
    /// Whether a node that notes no reads may have handed it out.
    is_in_earlier_format: bool,
}

impl Region {
    /// Notes that the feed is about to hand out its captures from `start` to `end`.
    pub(super) async fn note_page(&self, start: u64, end: u64) -> Result<()> {
        if start == end {
            return Ok(());
        }
        // A reader that goes back over what is acknowledged may choose any of that again.
        let goes_back = start < self.acknowledged().await?.passed();
        self.note_read(if goes_back { 0 } else { end }).await
    }

    /// Notes that the feed has had a reader, who has seen `count` captures at least.
    pub async fn note_read(&self, count: u64) -> Result<()> {
        let (store, folder) = (&self.context.store, self.reads_folder());
        let noted = store.list_numbers(&folder).await?;
        if noted.last().is_some_and(|&last| last >= count) {
            return Ok(());
        }
        // A name for each, so that a slow node can't take a later note back.
        store.put_value(&numbered(&folder, count), &()).await?;
        // The first stays, so that no listing finds none.
        store.delete_all(noted.iter().skip(1).map(|&old| numbered(&folder, old)).collect()).await
    }

    /// How many captures the feed has handed out. There is none if it has never had a reader.
    pub async fn read_count(&self) -> Result<Option<u64>> {
        Ok(self.context.store.list_numbers(&self.reads_folder()).await?.pop())
    }

    fn reads_folder(&self) -> Path {
        self.folder.clone().join("read")
    }
}

impl Replay {
    /// Takes those captures out of `found` that may have replaced the one that was `named`.
    pub(super) async fn drop_doubtful(
        &self,
        head: &Head,
        found: &mut Found,
        named: &[String],
    ) -> Result<()> {
        let live = found.last.iter().filter_map(|(id, held)| Some((id, held.as_ref()?.place)));
        let live = BTreeMap::from_iter(live.map(|(id, place)| (id.clone(), place)));
        if live.is_empty() {
            return Ok(());
        }
        let (acknowledged, read) =
            tokio::try_join!(biased; self.region.acknowledged(), self.region.read_count())?;
        // The captures that a job may be at: it has read them, and not yet acknowledged them.
        let open = acknowledged.passed()..read.unwrap_or(0);
        let are_all_open = live.values().all(|place| open.contains(place));
        let first_slot = if are_all_open { acknowledged.slot() } else { 0 };

        let mut rivals = BTreeMap::<String, usize>::new();
        for earlier in self.fed(live.keys().cloned().collect(), first_slot, head).await? {
            let newest = live[&earlier.id];
            let may_be_read = read.is_some() || earlier.is_in_earlier_format;
            let is_done_with = open.contains(&newest) && earlier.place < open.start;
            if earlier.place < newest && may_be_read && !is_done_with {
                *rivals.entry(earlier.id).or_default() += 1;
            }
        }
        // A job that has chosen each of an id's open captures names it once for each.
        let mut mentions = BTreeMap::<&String, usize>::new();
        named.iter().for_each(|id| *mentions.entry(id).or_default() += 1);
        for (id, rivals) in rivals {
            if !open.contains(&live[&id]) || mentions[&id] <= rivals {
                found.last.insert(id, None);
            }
        }
        Ok(())
    }

    /// Every add of `ids` that the feed keeps, from `first_slot` on.
    async fn fed(&self, ids: BTreeSet<String>, first_slot: u64, head: &Head) -> Result<Vec<Fed>> {
        let (wanted, floor) = (Arc::new(Wanted::new(&ids, 0)), self.region.log.floor().await?);
        let (slots, mut fed) =
            (floor.max(first_slot).max(head.state.deleted_slot)..=head.slot, Vec::new());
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
                Act::Upload(run) => run.writes,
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
