//! Finding the slots of a region's log that may mention some captures' ids.
//!
//! The index is derived from the log, and a region's writer keeps it up. A *segment* covers an
//! aligned range of 32, 1,024 or 32,768 slots, and lists a fingerprint of each id with its slot.
//! It is named by its last slot's digest, so rivals store the same bytes, and a segment of another
//! history is never read.

mod repeats;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_protocol::split_capture_id;
use cellsync_store::context::Era;
use cellsync_store::limits::Reservation;
use cellsync_store::log::Slot;
use cellsync_store::{Error, Result};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::entry::{Entry, Op};
use super::id_writes::Wanted;
use super::replay::WINDOW;
use super::{Region, Replay};

/// The segments of one level that make one of the next.
const FAN_OUT: u64 = 32;
const LARGEST_SPAN: u64 = FAN_OUT.pow(3);
/// Segments aren't merged past this many ids, so that reading one takes little memory.
const MAX_SEGMENT_IDS: usize = 1 << 20;
/// It is in each name. Earlier releases' segments leave out patches, or imports and rollbacks too.
const EDITION: u8 = 4;
const PARALLEL_SEGMENTS: usize = 4;
/// The segments or the slots that a search reads at once.
const PARALLEL_READS: usize = 64;

/// Stands for an id. Two ids may have the same, which costs a needless read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(pub(super) [u8; 4]);

impl Fingerprint {
    /// Stands for every id, in a slot that has an import, a rollback or the region's deletion.
    pub const WHOLE_REGION: Fingerprint = Fingerprint([0; 4]);

    pub fn of(id: &str) -> Fingerprint {
        Fingerprint((xxh3_64(id.as_bytes()) as u32).to_le_bytes())
    }
}

/// The slots `last - len + 1` to `last`, where `len` is a power of [`FAN_OUT`] that divides `last`.
#[derive(Clone, Copy)]
pub struct Span {
    last: u64,
    len: u64,
}

#[derive(Serialize, Deserialize)]
enum Segment {
    /// Each with how far its slot is before the span's last.
    Ids(Vec<(Fingerprint, u16)>),
    /// There are too many ids, so the segments of the level below are read instead.
    Split,
}

/// A few spans that cover `slots`, newest first. The oldest may start before them, but by half of
/// its length at most, so that a commit which checks a few slots never has to index thousands.
pub fn spans(slots: RangeInclusive<u64>) -> impl Iterator<Item = Span> {
    let (first, mut last) = slots.into_inner();
    std::iter::from_fn(move || {
        let mut len = 1;
        let longest = LARGEST_SPAN.min(2 * (last + 1).saturating_sub(first));
        while len * FAN_OUT <= longest && last.is_multiple_of(len * FAN_OUT) {
            len *= FAN_OUT;
        }
        let span = (last >= first.max(1)).then_some(Span { last, len })?;
        last -= len;
        Some(span)
    })
}

/// The [`spans`] of `slots` in groups that are worth reading side by side. The first has those that
/// reach back to the slot `needed`. Most searches end soon after, so each later group is of one size.
fn groups_of_spans(slots: RangeInclusive<u64>, needed: u64) -> Vec<Vec<Span>> {
    let is_alike = |newer: &Span, older: &Span| {
        older.last >= needed || older.len <= newer.len.min(FAN_OUT.pow(2))
    };
    Vec::from_iter(spans(slots)).chunk_by(is_alike).map(Vec::from).collect()
}

impl Span {
    /// Those that it is made of, newest first, as far back as the slot `first`.
    fn parts(self, first: u64) -> impl Iterator<Item = Span> {
        let len = self.len / FAN_OUT;
        let parts = (0..FAN_OUT).map(move |back| Span { last: self.last - back * len, len });
        parts.take_while(move |part| part.last >= first)
    }
}

impl Replay {
    /// The slots of `span`, from `floor` on, that may mention one of `wanted`. The newest is first.
    pub async fn slots_mentioning(
        &self,
        span: Span,
        floor: u64,
        wanted: &BTreeSet<Fingerprint>,
    ) -> Result<Vec<u64>> {
        if span.len == 1 {
            return Ok(vec![span.last]);
        }
        let Some(ids) = self.cached_ids(span, floor).await? else {
            return Box::pin(self.slots_in_spans(span.parts(floor).collect(), floor, wanted)).await;
        };
        let wanted = Vec::from_iter(wanted.iter().map(|id| u32::from_be_bytes(id.0)));
        let search = move || {
            let is_wanted =
                |id: &Fingerprint| wanted.binary_search(&u32::from_be_bytes(id.0)).is_ok();
            let found = ids.iter().filter(|(id, _)| is_wanted(id));
            let mut slots = Vec::from_iter(found.map(|&(_, back)| span.last - u64::from(back)));
            slots.dedup();
            slots.retain(|&slot| slot >= floor);
            slots
        };
        Ok(self.region.context.host.offload(search).await)
    }

    /// The ids of a span's segment, unless that is split. A span's slots change only if the store
    /// goes back, so the cache needs no digest.
    async fn cached_ids(
        &self,
        span: Span,
        floor: u64,
    ) -> Result<Option<Arc<[(Fingerprint, u16)]>>> {
        let Era { restored, rewinds } = self.region.context.sightings.era();
        let name = (self.region.folder.as_ref(), restored, rewinds, span.last, span.len);
        if let Some(ids) = self.cache.get(&name) {
            return Ok(ids);
        }
        let ids: Option<Arc<[_]>> = match self.segment(span, floor).await? {
            Segment::Ids(ids) => Some(ids.into()),
            Segment::Split => None,
        };
        self.cache.insert(&name, ids.clone(), ids.as_deref().map_or(0, size_of_val));
        Ok(ids)
    }

    async fn slots_in_spans(
        &self,
        spans: Vec<Span>,
        floor: u64,
        wanted: &BTreeSet<Fingerprint>,
    ) -> Result<Vec<u64>> {
        let reads =
            Vec::from_iter(spans.into_iter().map(|it| self.slots_mentioning(it, floor, wanted)));
        stream::iter(reads).buffered(PARALLEL_READS).try_concat().await
    }

    /// What `read` makes of each of the kept `slots` that may mention a `wanted` id, newest first.
    pub(super) fn search_log<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        wanted: &'a Wanted,
        slots: RangeInclusive<u64>,
        floor: u64,
        read: impl Fn(Arc<Slot<Entry>>) -> F + Copy + Send + 'a,
    ) -> BoxStream<'a, Result<T>> {
        let read = move |number| async move {
            let slot = self.slot(number).await?;
            let _room = self.room_for(&slot, |op| wanted.may_be_in(op)).await;
            read(slot).await
        };
        let first = floor.max(*slots.start());
        let search = move |spans| async move {
            let mut numbers = self.slots_in_spans(spans, floor, &wanted.fingerprints).await?;
            numbers.retain(|&number| number >= first);
            Result::Ok(stream::iter(numbers).map(read).buffered(PARALLEL_READS))
        };
        stream::iter(groups_of_spans(first..=*slots.end(), wanted.last_slot))
            .then(search)
            .try_flatten()
            .boxed()
    }

    /// Waits for the memory that the bodies of a slot's `chosen` ops take.
    async fn room_for(
        &self,
        slot: &Slot<Entry>,
        chosen: impl Fn(&Op) -> bool,
    ) -> Option<Reservation> {
        let sources = slot.entry.ops.iter().filter(|op| chosen(op)).flat_map(|op| op.sources(true));
        let bytes = sources.map(|source| source.piece.len as usize).sum();
        self.region.context.jobs.log_searches.memory(self.region.folder.as_ref(), bytes).await
    }

    /// Builds the segments of the slots that this node has seen since it last did, so that a promotion
    /// seldom has to. Until those complete a segment, it makes no call of the store.
    pub async fn update_id_index(&self) -> Result<()> {
        let (indexed, head) = (self.region.indexed_slot.load(Relaxed), self.region.seen().await?);
        let last = head.slot / FAN_OUT * FAN_OUT;
        if last <= indexed {
            return Ok(());
        }
        // After a failure the next segment is tried, so that damage isn't read again every few seconds.
        self.region.indexed_slot.store(last, Relaxed);
        let floor = self.region.log.floor().await?;
        for span in spans(floor..=last).filter(|span| span.len > 1 && span.last > indexed) {
            let path = self.segment_path(span).await?;
            if self.region.context.store.get_range(&path, 0..1).await?.is_none() {
                self.segment(span, floor).await?;
            }
        }
        Ok(())
    }

    /// A span's segment. It may lack the slots before `floor`, which are gone for good.
    fn segment(&self, span: Span, floor: u64) -> BoxFuture<'_, Result<Segment>> {
        let load_or_build = async move {
            if span.len == 1 {
                let ids = match self.region.take_own_ids(span.last) {
                    Some(ids) => ids,
                    None => self.read_ids(span.last).await?,
                };
                return Ok(Segment::Ids(ids.into_iter().map(|id| (id, 0)).collect()));
            }
            let (store, path) = (&self.region.context.store, self.segment_path(span).await?);
            match store.get_value(&path).await {
                Ok(Some(segment)) => return Ok(segment),
                Ok(None) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
            let segment = self.merge_parts(span, floor).await?;
            // It is only a cache, and a store that only reads must still be searched.
            if let Err(error) = store.put_value(&path, &segment).await {
                tracing::warn!(%error, "a segment of the index of ids can't be stored");
            }
            Ok(segment)
        };
        load_or_build.boxed()
    }

    async fn read_ids(&self, slot: u64) -> Result<Vec<Fingerprint>> {
        let _turn = self.region.context.jobs.indexed_slots.acquire().await;
        let slot = self.slot(slot).await?;
        let _room = self.room_for(&slot, |op| !matches!(op, Op::StoredUpload { .. })).await;
        self.fingerprints(slot).await
    }

    async fn merge_parts(&self, span: Span, floor: u64) -> Result<Segment> {
        let is_lowest = span.len == FAN_OUT;
        let load = |part: Span| self.segment(part, floor).map(move |found| Ok((part, found?)));
        let loads: Vec<_> = span.parts(floor).map(load).collect();
        let at_once = if is_lowest { WINDOW as usize } else { PARALLEL_SEGMENTS };
        let merge = |merged, (part, segment): (Span, Segment)| async move {
            let (Segment::Ids(mut all), Segment::Ids(ids)) = (merged, segment) else {
                return Ok::<_, Error>(Segment::Split);
            };
            let offset = (span.last - part.last) as u16;
            all.extend(ids.into_iter().map(|(id, back)| (id, back + offset)));
            let fits = is_lowest || all.len() <= MAX_SEGMENT_IDS;
            Ok(if fits { Segment::Ids(all) } else { Segment::Split })
        };
        stream::iter(loads).buffered(at_once).try_fold(Segment::Ids(Vec::new()), merge).await
    }

    async fn segment_path(&self, Span { last, len }: Span) -> Result<Path> {
        let digest = self.region.log.digest_of(last).await?;
        Ok(self.region.id_index().join(format!("{last:016}-{len}-{digest}-{EDITION}")))
    }
}

/// Whether a write to `id` can concern a capture.
pub(super) fn is_capture_id(id: &str) -> bool {
    split_capture_id(id).is_some()
}

impl Region {
    /// Removes the segments whose slots have all been collected.
    pub(super) async fn collect_id_index(&self, floor: u64) -> Result<()> {
        self.context.store.delete_numbered_before(&self.id_index(), floor).await
    }

    fn id_index(&self) -> Path {
        self.folder.clone().join("ids")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn few_spans_cover_each_slot_once(first in 1..100_000u64, count in 0..100_000u64) {
            let mut next = first + count - 1;
            for (at, span) in spans(first..=next).enumerate() {
                prop_assert!(span.last == next && next >= first && (at as u64) < 5 * FAN_OUT);
                prop_assert!(span.len <= 2 * (next + 1 - first));
                next -= span.len;
            }
            prop_assert!(next < first);
        }
    }
}
