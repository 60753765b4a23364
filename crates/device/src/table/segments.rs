//! The segments of a region's log, and bringing the table in line with what one turns out to hold.
//!
//! The journal hears of an add up to a second after the log has it. So after a crash, the end of the
//! newest segment has adds that the table lacks. If that end can't be read, it is [`Unseen`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use super::uploads::among;
use super::writes::runs;
use super::{Arrival, Deletion, Failure, Home, NewDelete, Reread, Retry, Slot, Table, WriteState};
use crate::log::{Fault, Gap, Line, Location, Place, Scan, Segment};
use crate::upgrade::Remains;

/// The numbers left free after an end that couldn't be read, for the adds that it may have.
pub const UNSEEN_WRITES: u64 = 1 << 26;

/// A stretch of a log that couldn't be read, and may have adds with no entry in the journal.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Unseen {
    #[n(0)]
    pub numbers: Range<u64>,
    #[n(1)]
    pub failure: Failure,
    /// Whether its file is longer than the journal knew it, which shows that it has adds.
    #[n(2)]
    pub is_written: bool,
    /// Every write that was made after it has a later time. Its adds get no later one.
    #[n(3)]
    pub latest_time: u64,
}

impl Unseen {
    /// Whether its bytes may well be intact.
    pub(super) fn may_return(&self) -> bool {
        self.failure.fault == Fault::Unreadable
    }

    pub(super) fn is_pending(&self) -> bool {
        self.is_written && self.may_return()
    }

    fn overlaps(&self, numbers: &Range<u64>) -> bool {
        self.numbers.start < numbers.end && numbers.start < self.numbers.end
    }
}

impl Home {
    /// The log's segments in order, each with its size.
    pub fn segments(&self) -> &BTreeMap<Segment, u64> {
        &self.segments
    }

    pub fn newest_segment(&self) -> Option<(Segment, u64)> {
        self.segments.last_key_value().map(|(segment, size)| (*segment, *size))
    }

    pub fn log_bytes(&self) -> u64 {
        self.segments.values().sum()
    }

    /// Notes a segment's size, or with none that it has been removed.
    pub fn set_segment(&mut self, segment: Segment, size: Option<u64>) {
        if self.segments.remove(&segment) != size {
            self.unsaved_segments.insert(segment);
        }
        self.segments.extend(size.map(|size| (segment, size)));
    }

    /// Makes sure that the next add's number lies in the newest segment's span, or starts another.
    pub fn skip_to_newest_segment(&mut self) {
        let begun = self.newest_segment().map_or(0, |(newest, _)| newest.first.saturating_sub(1));
        self.adds.last = self.adds.last.max(begun);
    }

    /// The numbers that a segment can hold.
    pub fn span(&self, segment: Segment) -> Range<u64> {
        let later = self.segments.range(segment..).map(|(it, _)| *it).find(|it| *it != segment);
        segment.first..later.map_or(u64::MAX, |next| next.first)
    }

    pub fn segment_of(&self, number: u64) -> Option<Segment> {
        let last = Segment { first: number, serial: u32::MAX };
        self.segments.range(..=last).next_back().map(|(segment, _)| *segment)
    }

    /// The adds that a segment still has to keep.
    pub fn places_in(&self, segment: Segment) -> impl Iterator<Item = Place> {
        let slots = self.adds.within(self.span(segment)).iter();
        slots.filter(|slot| !slot.is_expired).map(|slot| (slot.number, slot.location))
    }

    /// The last add of a segment that is known to have been synced.
    pub fn last_durable(&self, segment: Segment) -> u64 {
        let span = self.span(segment);
        // The next segment began after the last add that was synced, unless numbers were left free.
        if span.end.saturating_sub(span.start) < UNSEEN_WRITES {
            return span.end.saturating_sub(1);
        }
        let last = [&self.adds, &self.deletes].map(|it| it.within(span.clone()).last());
        last.into_iter()
            .flatten()
            .map(|slot| slot.number)
            .fold(span.start.saturating_sub(1), u64::max)
    }

    /// Whether a segment must stay as it is, for adds that the disk may yet give.
    pub fn is_pinned(&self, segment: Segment) -> bool {
        let span = self.span(segment);
        self.adds.notes.failures.range(span.clone()).any(|(_, it)| it.fault == Fault::Unreadable)
            || self.facts.unseen.iter().any(|it| it.may_return() && it.overlaps(&span))
    }

    /// Whether an entry with this number must stay in the log.
    pub fn may_need(&self, number: u64) -> bool {
        self.adds.slot(number).is_some_and(|slot| !slot.is_expired)
            || self.facts.unseen.iter().any(|unseen| unseen.numbers.contains(&number))
    }

    /// The segments that have adds which couldn't be read.
    pub fn to_retry(&self, retry: Retry, age_ms: u64) -> BTreeSet<Segment> {
        let known = self.adds.notes.failures.iter().map(|(number, failure)| (*number, failure));
        let unseen = self.facts.unseen.iter().map(|it| (it.numbers.start, &it.failure));
        let due =
            known.chain(unseen).filter(|(_, it)| retry == Retry::All || it.is_awaited(age_ms));
        due.filter_map(|(number, _)| self.segment_of(number)).collect()
    }

    /// The segments that compaction would halve, or shrink at all if `is_short`.
    pub fn worth_compacting(&self, is_short: bool) -> VecDeque<Segment> {
        let newest = self.newest_segment().map(|(newest, _)| newest);
        let is_worthwhile = |&(&segment, &size): &(&Segment, &u64)| {
            let kept: u64 = self.places_in(segment).map(|(_, location)| location.bytes()).sum();
            let is_closed = Some(segment) != newest;
            // Destroyed adds take no bytes, so a segment of those alone can't get any smaller.
            let would_shrink =
                kept < size || (is_closed && self.places_in(segment).next().is_none());
            would_shrink
                && !self.is_pinned(segment)
                && (is_short || (is_closed && kept <= size / 2))
        };
        self.segments().iter().filter(is_worthwhile).map(|(segment, _)| *segment).collect()
    }

    /// Notes where compaction has put a segment's adds. With no size it has been removed.
    pub fn take_compaction(&mut self, segment: Segment, moved: &[Place], size: Option<u64>) {
        let span = self.span(segment);
        if self.facts.unseen.iter().any(|unseen| unseen.overlaps(&span)) {
            self.facts.edit().unseen.retain(|unseen| !unseen.overlaps(&span));
        }
        moved.iter().for_each(|&(number, location)| self.relocate(number, location));
        self.set_segment(segment, size);
    }

    fn relocate(&mut self, number: u64, location: Location) {
        let has_moved = |&at: &usize| {
            !self.adds.slots[at].is_expired && self.adds.slots[at].location != location
        };
        if let Some(at) = self.adds.position(number).filter(has_moved) {
            self.adds.edit(at).location = location;
            self.news.moved.push(number);
        }
    }

    /// Drops the unsent add that a `found` one of an earlier release repeats, with no delete between
    /// them. That release logged a retry anew if the first try was missing.
    fn drop_first_try(&mut self, found: &Line) {
        let Some(at) = self.adds.newest_position(found.key) else { return };
        let first = self.adds.slots[at];
        if (first.number + 1..=self.facts.converted_through).contains(&found.number)
            && first.content_hash == found.content_hash
            && !self.adds.is_confirmed(first.number)
            && self.deletes.within(first.number..found.number).iter().all(|it| it.key != found.key)
        {
            self.set_state(at, WriteState::Replaced);
            self.adds.expire(at);
        }
    }

    /// Takes the unseen stretches within `span` out of the facts.
    fn take_unseen(&mut self, span: &Range<u64>) -> Vec<Unseen> {
        let (mut within, mut others) = (Vec::new(), Vec::new());
        for unseen in &self.facts.unseen {
            let Range { start, end } = unseen.numbers;
            let part = |numbers: Range<u64>| {
                (!numbers.is_empty()).then(|| Unseen { numbers, ..unseen.clone() })
            };
            within.extend(part(start.max(span.start)..end.min(span.end)));
            others.extend(
                [start..end.min(span.start), start.max(span.end)..end].into_iter().flat_map(part),
            );
        }
        if !within.is_empty() {
            self.facts.edit_lazily().unseen = others;
        }
        within
    }
}

impl Table {
    /// Has an open look for every add that the table lacks, since the journal has lost entries.
    pub fn distrust(&mut self, regions: &[String]) {
        let failure = Failure { fault: Fault::Destroyed, since_ms: self.clock.now.age_ms };
        for region in regions {
            self.add_home(region);
            let home = self.home_mut(region);
            let mut lacking = RangeSet::from_iter(std::iter::once(1..u64::MAX));
            let known = [runs(&home.adds.slots), runs(&home.deletes.slots)].concat();
            let unseen = home.facts.unseen.iter().map(|unseen| unseen.numbers.clone());
            known.into_iter().chain(unseen).for_each(|numbers| lacking.remove(numbers));
            let unseen = among(&lacking, &(0..home.adds.last + 1)).into_iter();
            let latest_time = u64::MAX;
            let unseen =
                unseen.map(|numbers| Unseen { numbers, failure, is_written: false, latest_time });
            home.facts.edit().unseen.extend(unseen);
            home.reread(Reread::Missed);
            home.distrust_hidden();
        }
    }

    /// Takes in what a segment was found to hold below the number `end`, or with no `scan` that it is
    /// missing or won't open. Returns descriptions of its damage, and reports any that is news.
    pub fn take_scan(
        &mut self,
        region: &str,
        segment: Segment,
        end: u64,
        scan: Option<&Scan>,
        calendar_ms: u64,
    ) -> Vec<String> {
        let (age_ms, home) = (self.clock.now.age_ms, self.home_mut(region));
        let span = segment.first..end.min(home.span(segment).end);
        let (lines, fault) = scan.map_or((&[][..], Fault::Unreadable), |it| (&it.lines, it.fault));
        let unseen = home.take_unseen(&span);
        // Nothing is appended to a segment whose end is unseen.
        let is_closed =
            unseen.iter().any(|it| it.numbers.end == home.adds.last + 1 && it.may_return());
        let tail = (home.adds.last + 1).max(span.start)..if is_closed { 0 } else { span.end };
        // The journal was saved as the region was left, after its last add.
        let was_written_to = !home.facts.has_left;
        let has_grown = scan.is_some_and(|it| home.segments.get(&segment) < Some(&it.size));

        let mut missing = BTreeSet::from_iter(home.places_in(segment).map(|(number, _)| number));
        missing.split_off(&span.end);
        for line in lines {
            // A file from another copy of the folder may have other adds under the same numbers.
            let is_known = home.adds.slot(line.number).is_some_and(|slot| slot.key == line.key);
            if is_known && missing.remove(&line.number) {
                home.relocate(line.number, line.location);
                home.note_readable(line.number);
            }
        }
        missing.retain(|&number| home.note_fault(number, fault, age_ms));
        self.adopt(region, lines, &unseen, &tail);

        let whole = [Gap { numbers: span.clone(), bytes: 0 }];
        let gaps = scan.map_or(&whole[..], |scan| &scan.gaps);
        let unread = RangeSet::from_iter(
            gaps.iter().map(|it| it.numbers.clone()).filter(|it| !it.is_empty()),
        );
        let mut left = Vec::new();
        for earlier in &unseen {
            let is_same = [fault, Fault::Destroyed].contains(&earlier.failure.fault);
            let failure =
                if is_same { earlier.failure } else { Failure { fault, since_ms: age_ms } };
            let parts = among(&unread, &earlier.numbers).into_iter();
            left.extend(parts.map(|numbers| Unseen { numbers, failure, ..*earlier }));
        }
        if !tail.is_empty() && (has_grown || (scan.is_none() && was_written_to)) {
            left.extend(self.note_unread_tail(
                region,
                among(&unread, &tail),
                fault,
                has_grown,
                calendar_ms,
            ));
        }
        let (has_changed, home) = (left != unseen, self.home_mut(region));
        let is_news = !missing.is_empty() || (has_changed && !left.is_empty());
        if has_changed || !left.is_empty() {
            let facts = if has_changed { home.facts.edit() } else { home.facts.edit_lazily() };
            facts.unseen.extend(left);
        }
        if scan.is_none() || fault == Fault::Unreadable {
            return Vec::new();
        }

        let is_needed = |Gap { numbers, .. }: &&Gap| {
            (!tail.is_empty() && numbers.end > tail.start)
                || home.adds.within(numbers.clone()).iter().any(|slot| !slot.is_expired)
                || home.facts.unseen.iter().any(|unseen| unseen.overlaps(numbers))
        };
        let of_region = format!("the capture log of region {region}");
        let mut damage =
            Vec::from_iter(gaps.iter().filter(is_needed).map(|Gap { numbers, bytes }| {
                format!("{of_region} has {bytes} damaged bytes from write {} on", numbers.start)
            }));
        let cut_off = missing.iter().filter(|number| !unread.contains(number)).count();
        damage.extend((cut_off > 0).then(|| format!("{of_region} has lost {cut_off} writes")));
        // A drive may blank a sector that it can't read, which then looks like a call that was torn.
        let is_blank = |it: &&Unseen| {
            it.is_pending()
                && scan.is_some_and(|scan| scan.ends_blank)
                && !unread.overlaps(&it.numbers)
                && lines.iter().all(|line| !it.numbers.contains(&line.number))
        };
        for Unseen { numbers, .. } in unseen.iter().filter(is_blank) {
            self.report(format!("{of_region} may have lost writes from {} on", numbers.start));
        }
        if is_news || has_grown {
            damage.iter().for_each(|description| self.report(description.clone()));
        }
        damage
    }

    /// Notes the unread stretches beyond the last add that the journal knew.
    fn note_unread_tail(
        &mut self,
        region: &str,
        stretches: Vec<Range<u64>>,
        fault: Fault,
        is_written: bool,
        calendar_ms: u64,
    ) -> Vec<Unseen> {
        let (failure, mut unseen) =
            (Failure { fault, since_ms: self.clock.now.age_ms }, Vec::new());
        for Range { start, mut end } in stretches {
            if end == u64::MAX {
                // The next segment cuts off an end that is destroyed.
                end = start + if fault == Fault::Unreadable { UNSEEN_WRITES } else { 0 };
            }
            if start < end {
                let latest_time = self.clock.edit().tick(calendar_ms);
                let adds = &mut self.home_mut(region).adds;
                (adds.last, adds.is_end_unsaved) = (adds.last.max(end - 1), true);
                unseen.push(Unseen { numbers: start..end, failure, is_written, latest_time });
            }
        }
        unseen
    }

    /// Takes in the lines that have no entry: those of stretches that were `unseen`, and those of the
    /// `tail`, which came after all that the journal has.
    fn adopt(&mut self, region: &str, lines: &[Line], unseen: &[Unseen], tail: &Range<u64>) {
        let found = lines.iter().filter_map(|line| {
            let stretch = unseen.iter().find(|unseen| unseen.numbers.contains(&line.number))?;
            // A calendar that has gone back since mustn't put later writes before it.
            let line = Line { time: line.time.min(stretch.latest_time), ..line.clone() };
            Some((Remains::take_back(self.home(region), line)?, stretch))
        });
        let found = Vec::from_iter(found);
        let retried = self.retried(&found);
        let found = found.into_iter().filter(|(line, _)| !retried.contains(&line.number));
        let mut has_found = false;
        for (line, _) in found {
            let is_followed = Remains::has_newer_write(self, line.key);
            self.home_mut(region).drop_first_try(&line);
            self.adopt_line(region, &line, Arrival::Found);
            // An earlier release's write may be lifted, but never above a later one.
            let Home { adds, deletes, .. } = self.home_mut(region);
            for writes in [adds, deletes].into_iter().filter(|_| is_followed) {
                writes.make_final(line.number..line.number + 1);
            }
            has_found = true;
        }
        if has_found {
            let home = self.home_mut(region);
            home.adds.restore_order();
            home.deletes.restore_order();
            home.reread(Reread::Missed);
        }
        for line in lines.iter().filter(|line| tail.contains(&line.number)) {
            self.adopt_line(region, line, Arrival::New);
        }
    }

    fn adopt_line(&mut self, region: &str, line: &Line, arrival: Arrival) {
        let Some(key) = line.deleted_key.clone() else {
            return self.insert_add(region, line, arrival);
        };
        let slot = Slot::of_delete(line.number, line.key, line.time);
        let deletion = (!self.is_plain).then(|| Deletion { key, settled_in: Vec::new() });
        self.insert_delete(Some(region), line.stream, NewDelete { slot, deletion });
        self.clock.edit_lazily().observe(line.time);
        let home = self.home_mut(region);
        home.adds.last = home.adds.last.max(line.number);
        home.distrust_hidden();
    }

    /// The numbers of those `found` adds that the app has made again while they were unseen: the next
    /// write of the key has the same content. No request has carried them, so they are left out.
    fn retried(&self, found: &[(Line, &Unseen)]) -> BTreeSet<u64> {
        let mut next = BTreeMap::from_iter(
            found
                .iter()
                .map(|(line, stretch)| (line.key, (line, stretch.latest_time, None::<&Slot>))),
        );
        for slot in self.logs().flat_map(|(_, writes)| &writes.slots).filter(|_| !found.is_empty())
        {
            if let Some((_, time, next)) = next.get_mut(&slot.key)
                && slot.time > *time
                && next.is_none_or(|next| slot.time < next.time)
            {
                *next = Some(slot);
            }
        }
        let is_retried = |(line, _, next): &(&Line, u64, Option<&Slot>)| {
            next.is_some_and(|next| next.content_hash == line.content_hash)
        };
        next.into_values().filter(is_retried).map(|(line, ..)| line.number).collect()
    }
}
