//! Which capture a promotion means, if it names only an id and that id has had several.
//!
//! Only the newest can be live, and it is taken only if the caller can't have meant another. The
//! cloud goes by what the feed has handed out, and by what the back office has acknowledged: a job
//! reads a page, promotes from it, and then acknowledges it. Where the caller may have meant either,
//! the promotion is refused, as one guess shares a rejected capture and the other drops a chosen one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::acts::Act;
use super::id_index::spans;
use super::live_captures::{Found, Wanted, adds_in};
use super::replay::WINDOW;
use super::{Head, Region, Replay};
use crate::store::{Format, leading_number, numbered};
use crate::{Error, Result};

/// It is there, followed by the page's start, while the latest page began before the acknowledged cursor.
const WENT_BACK: &str = "again-";

/// An add in the feed.
struct Fed {
    id: String,
    /// The captures before it.
    place: u64,
    /// Whether a node that notes no reads may have handed it out.
    is_in_earlier_format: bool,
}

/// What the feed has handed out.
pub(crate) struct Reads {
    /// Counts of captures, rising. There are none if it has never had a reader.
    counts: Vec<u64>,
    /// Where a reader has gone back to, who may choose again from what is acknowledged.
    went_back: Vec<u64>,
}

impl Reads {
    pub fn count(&self) -> Option<u64> {
        self.counts.last().copied()
    }
}

impl Region {
    /// Notes that the feed is about to hand out its captures from `start` to `end`.
    pub(super) async fn note_page(&self, start: u64, end: u64) -> Result<()> {
        if start == end {
            return Ok(());
        }
        let (acknowledged, reads) = tokio::try_join!(biased; self.acknowledged(), self.reads())?;
        let store = &self.context.store;
        let mark = |start: u64| self.reads_folder().join(format!("{WENT_BACK}{start}"));
        let goes_back = (start < acknowledged.passed()).then_some(start);
        if goes_back.is_some() && !reads.went_back.contains(&start) {
            store.put_value(&mark(start), &()).await?;
        }
        let earlier = reads.went_back.iter().copied().filter(|&old| Some(old) != goes_back);
        store.delete_all(earlier.map(mark).collect()).await?;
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
        store.put_value(&numbered(&folder, count), &()).await?;
        // The first stays, so that no listing finds none.
        store
            .delete_all(reads.counts.iter().skip(1).map(|&old| numbered(&folder, old)).collect())
            .await
    }

    pub async fn reads(&self) -> Result<Reads> {
        let notes = self.context.store.list(&self.reads_folder()).await?;
        let names = || notes.iter().map(|note| &note.location);
        let start_in = |name: &Path| name.filename()?.strip_prefix(WENT_BACK)?.parse().ok();
        let went_back = names().filter_map(start_in).collect();
        Ok(Reads { counts: names().filter_map(leading_number).collect(), went_back })
    }

    fn reads_folder(&self) -> Path {
        self.folder.clone().join("read")
    }
}

impl Replay {
    /// Takes those captures out of `found` that have replaced the one that was `named`, and fails if
    /// it can't tell.
    pub(super) async fn drop_replacements(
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
        let (acknowledged, reads) =
            tokio::try_join!(biased; self.region.acknowledged(), self.region.reads())?;
        let (done, read) = (acknowledged.passed(), reads.count().unwrap_or(0));
        // The first capture that a job may be at.
        let open = reads.went_back.iter().fold(done, |open, &start| open.min(start));
        let is_usual = open == done && live.values().all(|place| (open..read).contains(place));
        let first_slot = if is_usual { acknowledged.slot() } else { 0 };

        let mut fed = self.fed(live.keys().cloned().collect(), first_slot, head).await?;
        fed.sort_by(|a, b| (&a.id, a.place).cmp(&(&b.id, b.place)));
        let mut mentions = BTreeMap::<&String, usize>::new();
        named.iter().for_each(|id| *mentions.entry(id).or_default() += 1);
        for captures in fed.chunk_by(|a, b| a.id == b.id) {
            let id = &captures[0].id;
            let Some(newest) = captures.iter().find(|fed| fed.place == live[id]) else { continue };
            let may_be_meant = |fed: &&Fed| {
                fed.place < newest.place && (reads.count().is_some() || fed.is_in_earlier_format)
            };
            let rivals = Vec::from_iter(captures.iter().filter(may_be_meant));
            let is_open = |fed: &&&Fed| fed.place >= open || newest.place < open;
            let is_unread = newest.place >= read.max(done) && !newest.is_in_earlier_format;
            if is_unread && !rivals.is_empty() {
                found.last.insert(id.clone(), None);
            } else if mentions[id] <= rivals.iter().filter(is_open).count() {
                // A job that has chosen each of the captures on its page names the id once for each.
                return Err(Error::Conflict(format!(
                    "{id:?} has had several captures, and any may be meant: promote it with the \
                     cursor after the one that you chose (\"cursor\", or --cursor), or upgrade the \
                     Python package, which passes that by itself"
                )));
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
