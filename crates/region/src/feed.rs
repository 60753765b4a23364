//! The captures feed: every confirmed add once, in order, read straight from the log.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use cellsync_protocol::Digest;
use cellsync_protocol::v2::WriteId;
use cellsync_store::log::Slot;
use cellsync_store::{Error, Result};
use futures::TryFutureExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::entry::{Entry, LoggedUpload, Op, Run};
use super::frames::first_frame;
use super::replay::captures;
use super::retention::overtaken;
use super::{Head, Order, Region, Replay};
use crate::history::RawRecord;

/// The most vector values in a page, whatever its limit.
const MAX_PAGE_VALUES: usize = 8 << 20;
/// A full page of an ordinary day's captures has about 70 slots.
const SLOTS_AT_ONCE: u64 = 96;

type Slots = Vec<Arc<Slot<Entry>>>;

/// A capture in the feed.
pub struct FeedEntry {
    /// When the cloud confirmed it, by the clock of the node that logged it.
    pub logged_unix_ms: u64,
    pub order: Order,
    pub record: RawRecord,
}

/// A place in the feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The captures before it.
    passed: u64,
    /// The next capture is in this slot or a later one.
    slot: u64,
    /// The start of that slot's digest. After a restore the same numbers mean other captures, or
    /// captures whose promotions are undone, so in a lost time it is salted.
    check: u32,
}

impl Cursor {
    fn new(passed: u64, slot: &Slot<Entry>, head: &Head) -> Cursor {
        let Digest([a, b, c, d, ..]) = slot.digest;
        let salt = head.state.lost_times.salt(slot.number, passed) as u32;
        Cursor { passed, slot: slot.number, check: u32::from_be_bytes([a, b, c, d]) ^ salt }
    }

    pub fn passed(self) -> u64 {
        self.passed
    }

    pub(super) fn slot(self) -> u64 {
        self.slot
    }

    /// Whether it was made from this very slot.
    pub(super) fn is_in(self, slot: &Slot<Entry>, head: &Head) -> bool {
        self == Cursor::new(self.passed, slot, head) && self.passed <= slot.entry.captures_after()
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:08x}", self.passed, self.slot, self.check)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor> {
        let parse = || {
            let [passed, slot, check] = text.split('-').collect::<Vec<_>>()[..] else {
                return None;
            };
            let check = u32::from_str_radix(check, 16).ok()?;
            Some(Cursor { passed: passed.parse().ok()?, slot: slot.parse().ok()?, check })
        };
        parse().ok_or_else(|| Error::invalid("after must be a cursor that this feed gave as next"))
    }
}

impl Replay {
    /// Up to `limit` captures, from the oldest that is kept or after a cursor, and the next cursor.
    /// There are none only at the end. With `distinct_ids` they end before an id's second capture, since
    /// a reader that cut the page there itself would count as having read the rest.
    pub async fn feed_entries(
        &self,
        head: &Head,
        after: Option<Cursor>,
        limit: usize,
        distinct_ids: bool,
    ) -> Result<(Vec<FeedEntry>, Cursor)> {
        match self.page(head, after, limit, distinct_ids).await {
            // A collection may have overtaken the read, and taken nothing that it needs.
            Err(Error::Unavailable(_)) => {
                self.page(&self.region.head().await?, after, limit, distinct_ids).await
            }
            page => page,
        }
    }

    /// The most captures that a page with this `limit` has.
    pub fn page_len(&self, limit: usize) -> usize {
        limit.min(MAX_PAGE_VALUES / self.collection.dim)
    }

    /// The cursor `count` captures further on, or else at the end, and whether there were that many.
    pub async fn skip(
        &self,
        head: &Head,
        after: Option<Cursor>,
        count: u64,
    ) -> Result<(Cursor, bool)> {
        let (cursor, slots) = self.resume(head, after).await?;
        let Some(first) = slots.first() else { return Ok((cursor, false)) };
        let passed = head.state.captures.min(cursor.passed.saturating_add(count));
        let slot =
            async { self.slot(self.region.seek(passed, first.number..head.slot).await?).await };
        let slot = slot.await.map_err(overtaken)?;
        Ok((Cursor::new(passed, &slot, head), passed - cursor.passed == count))
    }

    async fn page(
        &self,
        head: &Head,
        after: Option<Cursor>,
        limit: usize,
        distinct_ids: bool,
    ) -> Result<(Vec<FeedEntry>, Cursor)> {
        let (cursor, slots) = self.resume(head, after).await?;
        let page = self.page_from(head, (cursor, slots.clone()), limit, distinct_ids).await?;
        if !page.0.is_empty() || cursor.passed == head.state.captures {
            return Ok(page);
        }
        let start = self.past_bridges(head, cursor, slots).await.map_err(overtaken)?;
        self.page_from(head, start, limit, distinct_ids).await
    }

    async fn page_from(
        &self,
        head: &Head,
        (cursor, slots): (Cursor, Slots),
        limit: usize,
        distinct_ids: bool,
    ) -> Result<(Vec<FeedEntry>, Cursor)> {
        let limit = self.page_len(limit) as u64;
        let end = head.state.captures.min(cursor.passed + limit);
        if end == cursor.passed {
            return Ok((Vec::new(), cursor));
        }
        let read = |end| self.read_on(head, cursor, slots.clone(), end);
        let page = read(end).await?;
        let mut seen = BTreeSet::new();
        if distinct_ids
            && let Some(repeat) = page.0.iter().position(|it| !seen.insert(&it.record.id))
        {
            return read(cursor.passed + repeat as u64).await;
        }
        Ok(page)
    }

    /// Moves on to the slot with the next capture, past the places of any that a restore has given up.
    async fn past_bridges(
        &self,
        head: &Head,
        mut cursor: Cursor,
        mut slots: Slots,
    ) -> Result<(Cursor, Slots)> {
        while let Some(last) = slots.last().filter(|_| cursor.passed < head.state.captures) {
            match slots.iter().find(|slot| slot.entry.captures_after() > cursor.passed) {
                Some(next) if next.entry.captures <= cursor.passed => break,
                Some(bridge) => cursor = Cursor::new(bridge.entry.captures, bridge, head),
                None if last.number >= head.slot => break,
                None => {
                    slots =
                        self.following(head, last.number, cursor.passed..cursor.passed + 1).await?
                }
            }
        }
        Ok((cursor, slots))
    }

    /// The captures from `cursor`, whose first `slots` have been read, up to the `end`th.
    async fn read_on(
        &self,
        head: &Head,
        mut cursor: Cursor,
        mut slots: Slots,
        mut end: u64,
    ) -> Result<(Vec<FeedEntry>, Cursor)> {
        let (mut page, start) = (Vec::new(), cursor.passed);
        while let Some(last) = slots.last().map(|slot| slot.number) {
            // A page ends at a bridge, and the next begins after it.
            let mut reached = cursor.passed;
            for slot in &slots {
                end = if slot.entry.captures > reached { end.min(reached) } else { end };
                reached = reached.max(slot.entry.captures_after());
            }
            let wanted = cursor.passed..end;
            slots.retain(|slot| !overlap(&wanted, &slot.entry).is_empty());
            if let Some(newest) = slots.last() {
                cursor = Cursor::new(overlap(&wanted, &newest.entry).end, newest, head);
            }
            let reads = try_join_all(slots.into_iter().map(|slot| {
                let places =
                    slot.entry.captures.saturating_sub(start)..slot.entry.captures_after() - start;
                self.read(slot, wanted.clone()).map_err(|error| with_way_past(error, places))
            }));
            let following = self.following(head, last, cursor.passed..end);
            let (read, next) = tokio::try_join!(biased; reads, following).map_err(overtaken)?;
            page.extend(read.into_iter().flatten());
            slots = next;
        }
        Ok((page, cursor))
    }

    /// Checks a cursor, and reads the first slot that may have captures after it.
    pub(super) async fn resume(
        &self,
        head: &Head,
        after: Option<Cursor>,
    ) -> Result<(Cursor, Slots)> {
        let lost =
            || Error::Gone("the cursor is not from this history; read from the start".into());
        let cursor = after.unwrap_or_default();
        if cursor.slot > head.slot || cursor.passed > head.state.captures {
            return Err(lost());
        }
        if head.slot == 0 {
            return Ok((cursor, Vec::new()));
        }
        // By the store's floor, as this node may still remember slots that were collected.
        let floor = self.region.log.floor().await?.max(head.state.deleted_slot);
        let slot = self.slot(floor.max(cursor.slot).min(head.slot)).await.map_err(overtaken)?;
        let kept_from = slot.entry.captures.max(head.state.captures_at_deletion.unwrap_or(0));
        match after {
            None if kept_from > 0 => Ok((Cursor::new(kept_from, &slot, head), vec![slot])),
            _ if slot.number == cursor.slot && !cursor.is_in(&slot, head) => Err(lost()),
            // Its own slot is gone, but it can't have passed captures that came after that one.
            _ if slot.number > cursor.slot && cursor.passed > kept_from => Err(lost()),
            _ if cursor.passed < kept_from => Err(Error::gone(format!(
                "{} captures after the cursor have expired or were deleted; read from the start",
                kept_from - cursor.passed
            ))),
            _ => Ok((cursor, vec![slot])),
        }
    }

    /// About as many slots after `last` as have the `wanted` captures. One has the first of them.
    async fn following(&self, head: &Head, last: u64, wanted: Range<u64>) -> Result<Slots> {
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let per_slot = (head.state.captures - wanted.start) / (head.slot - last).max(1);
        let count = ((wanted.end - wanted.start) / per_slot.max(1) + 1).min(SLOTS_AT_ONCE);
        let slots = self.region.log.read(last + 1, head.slot.min(last + count)).await?;
        if slots.iter().any(|slot| slot.entry.captures_after() > wanted.start) {
            return Ok(slots);
        }
        Ok(vec![
            self.slot(self.region.seek(wanted.start, last + count + 1..head.slot).await?).await?,
        ])
    }

    pub async fn slot(&self, number: u64) -> Result<Arc<Slot<Entry>>> {
        self.region.slot(number).await
    }

    /// A slot's share of the `wanted` captures.
    async fn read(&self, slot: Arc<Slot<Entry>>, wanted: Range<u64>) -> Result<Vec<FeedEntry>> {
        let mut start = slot.entry.captures;
        let (mut picks, mut sources) = (Vec::new(), Vec::new());
        let uploads = slot.entry.ops.iter().filter(|op| op.upload().is_some());
        let runs = slot.entry.runs_with_frames().zip(uploads.flat_map(|op| op.sources(true)));
        for (at, ((_, run), source)) in runs.enumerate() {
            let end = start + run.adds();
            let pick = wanted.start.max(start)..wanted.end.min(end);
            if !pick.is_empty() {
                picks.push((at, start, pick.start - start..pick.end - start));
                sources.push(source);
            }
            start = end;
        }
        let bodies = self.region.bodies(&slot, &sources).await?;
        let collection = self.collection.clone();
        let decode = move || {
            let (runs, mut found) = (runs_with_uploads(&slot.entry), Vec::new());
            let entry = |(order, record)| FeedEntry { logged_unix_ms: slot.unix_ms, order, record };
            for ((at, start, pick), frames) in picks.into_iter().zip(bodies) {
                let run = &runs[at];
                let orders = run.orders(&frames, start, pick.end)?;
                let orders = orders.into_iter().skip(pick.start as usize);
                let records = captures(&run.upload.device, run.run, &frames, pick, &collection)?;
                found.extend(orders.zip(records).map(entry));
            }
            Ok(found)
        };
        self.region.context.host.offload(decode).await
    }
}

impl Region {
    /// The slot with the capture that has `passed` others before it. It is `among.end` at most.
    pub(super) async fn seek(&self, passed: u64, mut among: Range<u64>) -> Result<u64> {
        while !among.is_empty() {
            let middle = among.start.midpoint(among.end);
            match self.slot(middle).await?.entry.captures_after() > passed {
                true => among.end = middle,
                false => among.start = middle + 1,
            }
        }
        Ok(among.start)
    }

    pub(super) async fn slot(&self, number: u64) -> Result<Arc<Slot<Entry>>> {
        Ok(self.log.read(number, number).await?.remove(0))
    }
}

struct UploadedRun<'a> {
    upload: &'a LoggedUpload,
    run: &'a Run,
    /// See [`Order::of`].
    is_whole: bool,
}

/// The same runs as [`Entry::runs_with_frames`].
fn runs_with_uploads(entry: &Entry) -> Vec<UploadedRun<'_>> {
    let uploads =
        entry.ops.iter().filter_map(|op| Some((op.upload()?, !matches!(op, Op::Carried(_)))));
    let runs = uploads.flat_map(|(upload, is_whole)| {
        upload.runs.iter().map(move |run| UploadedRun { upload, run, is_whole })
    });
    runs.filter(|it| it.run.frames.is_some()).collect()
}

impl UploadedRun<'_> {
    /// Those of at least its first `count` adds, which come after `passed` captures of the feed.
    fn orders(&self, mut frames: &[u8], passed: u64, count: u64) -> Result<Vec<Order>> {
        let (&UploadedRun { upload, run, is_whole }, mut orders) = (self, Vec::new());
        while (orders.len() as u64) < count {
            let (frame, len) = first_frame(frames)?;
            frames = &frames[len..];
            for (seq, write) in (frame.first.seq..).zip(&frame.writes) {
                if seq >= run.first && write.payload.is_some() {
                    let (name, place) =
                        (WriteId { stream: run.stream, seq }, passed + orders.len() as u64);
                    orders.push(Order::of(
                        upload.timestamp(run, write.time),
                        name,
                        place,
                        is_whole,
                    ));
                }
            }
        }
        Ok(orders)
    }
}

/// Has an `error` say how a reader gets past the captures at these `places` after its cursor.
fn with_way_past(error: Error, Range { start, end }: Range<u64>) -> Error {
    let Error::Damaged(fault) = error else { return error };
    Error::damaged(format!(
        "{fault}. Copy that from a backup, or else read the {start} captures before it with `limit`, \
         and go on with `skip={end}`"
    ))
}

/// Those of the `wanted` captures that an entry has.
fn overlap(wanted: &Range<u64>, entry: &Entry) -> Range<u64> {
    wanted.start.max(entry.captures)..wanted.end.min(entry.captures_after())
}
