//! The table as the journal stores it. Each entry gives a part of the table as it stood, and
//! replaces whatever earlier entries said of that part. So replaying them decides nothing.

use std::collections::BTreeSet;
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_protocol::v2::VectorHash;
use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use super::home::HomeFacts;
use super::spans::Span;
use super::writes::runs;
use super::{
    Clock, Heard, HiddenKeys, Home, Moment, NewDelete, Notes, Report, Slot, Staged, Table, Tracked,
    WriteState, Writes,
};
use crate::log::{Segment, Stream};
use crate::upgrade::Remains;

/// The most slots or vectors in one entry, which keeps a record within a sector or two.
const ENTRY_ROWS: usize = 96;
const ENTRY_SPANS: usize = 24;

/// Names one of the device's logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum LogName<Region = String> {
    /// The adds to a region.
    #[n(0)]
    Adds(#[n(0)] Region),
    /// The deletes, or those that an earlier release made in one region.
    #[n(1)]
    Deletes(#[n(0)] Option<Region>),
}

impl<Region> LogName<Region> {
    /// The one region where the log's writes belong, unless they belong in every write region.
    pub fn home(self) -> Option<Region> {
        match self {
            LogName::Adds(region) => Some(region),
            LogName::Deletes(region) => region,
        }
    }

    pub fn map<'a, T>(&'a self, convert: impl Fn(&'a Region) -> T) -> LogName<T> {
        match self {
            LogName::Adds(region) => LogName::Adds(convert(region)),
            LogName::Deletes(region) => LogName::Deletes(region.as_ref().map(convert)),
        }
    }
}

/// One part of the table.
#[derive(Clone, Debug, Encode, Decode)]
pub enum Entry {
    /// With it come some spans by their starts, each unless it is gone. Release 0.3.0 skips those.
    #[n(0)]
    Clock(#[n(0)] Clock, #[n(1)] Option<Vec<(u64, Option<Span>)>>),
    #[n(1)]
    Heard(#[n(0)] Heard),
    #[n(2)]
    Reports(#[n(0)] Vec<Report>),
    /// Writes of one stream, by rising number.
    #[n(3)]
    Writes {
        #[n(0)]
        log: LogName,
        #[n(1)]
        stream: Stream,
        /// When the cloud was found to have them, if it was.
        #[n(2)]
        confirmed: Option<Moment>,
        #[cbor(n(3), with = "packed")]
        slots: Vec<Slot>,
        #[n(4)]
        notes: Notes,
    },
    /// No write with one of these numbers is kept, unless a later entry gives it.
    #[n(4)]
    Forgotten {
        #[n(0)]
        log: LogName,
        #[n(1)]
        numbers: Range<u64>,
    },
    /// How far a log has got.
    #[n(5)]
    End {
        #[n(0)]
        log: LogName,
        /// The highest number that was given out or left free.
        #[n(1)]
        last: u64,
        /// The writes whose times aren't final.
        #[n(2)]
        provisional: Vec<Range<u64>>,
    },
    #[n(6)]
    Home(#[n(0)] String, #[n(1)] HomeFacts),
    /// A segment of a region's log and its size. One that has been removed has none.
    #[n(7)]
    Segment(#[n(0)] String, #[n(1)] Segment, #[n(2)] Option<u64>),
    #[n(8)]
    Staged(#[n(0)] String, #[n(1)] Option<Staged>),
    #[n(9)]
    Hidden(#[n(0)] String, #[n(1)] Option<HiddenKeys>),
    /// For some of the device's ids, the vector of the region's record.
    #[n(10)]
    Vectors(#[n(0)] String, #[n(1)] Vec<(u64, Option<VectorHash>)>),
    #[n(11)]
    Remains(#[n(0)] String, #[n(1)] Remains),
}

impl Entry {
    /// Whether it gives any write another time in the cloud than it has in the folder.
    pub fn moves_times(&self) -> bool {
        match self {
            Entry::Clock(_, Some(spans)) => {
                spans.iter().any(|(_, span)| span.is_some_and(|span| span.shift != 0))
            }
            Entry::Writes { notes, .. } => !notes.lifted.is_empty(),
            _ => false,
        }
    }
}

/// Slots are nearly all of a journal, so they are packed in postcard, with each number and time as
/// the difference from the one before.
mod packed {
    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};

    use super::Slot;

    pub fn encode<C, W: encode::Write>(
        slots: &[Slot],
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let mut packed = slots.to_vec();
        for (slot, before) in packed.iter_mut().skip(1).zip(slots) {
            slot.number -= before.number;
            slot.time = slot.time.wrapping_sub(before.time);
        }
        to.bytes(&postcard::to_stdvec(&packed).map_err(encode::Error::custom)?)?.ok()
    }

    pub fn decode<C>(from: &mut Decoder<'_>, _: &mut C) -> Result<Vec<Slot>, decode::Error> {
        let mut slots: Vec<Slot> =
            postcard::from_bytes(from.bytes()?).map_err(decode::Error::custom)?;
        for at in 1..slots.len() {
            slots[at].number = slots[at].number.saturating_add(slots[at - 1].number);
            slots[at].time = slots[at].time.wrapping_add(slots[at - 1].time);
        }
        Ok(slots)
    }
}

impl Writes {
    fn is_unsaved(&self) -> bool {
        self.is_end_unsaved || !self.unsaved.is_empty()
    }

    fn take_entries(&mut self, log: &LogName, all: bool, take: &mut dyn FnMut(Entry)) {
        let is_due = if all { self.last > 0 } else { self.is_unsaved() };
        let (unsaved, _) = (std::mem::take(&mut self.unsaved), self.is_end_unsaved = false);
        if !is_due {
            return;
        }
        let everything = RangeSet::from_iter(std::iter::once(0..u64::MAX));
        for numbers in if all { everything } else { unsaved } {
            let slots = self.within(numbers.clone());
            if !all && (slots.len() as u64) < numbers.end - numbers.start {
                take(Entry::Forgotten { log: log.clone(), numbers });
            }
            self.take_rows(log, slots, take);
        }
        let provisional = self.provisional.iter().cloned().collect();
        take(Entry::End { log: log.clone(), last: self.last, provisional });
    }

    fn take_rows(&self, log: &LogName, mut slots: &[Slot], take: &mut dyn FnMut(Entry)) {
        while let Some(Slot { number, .. }) = slots.first() {
            let (of_stream, &stream) =
                self.streams.get_key_value(number).expect("each write has a stream");
            // These share the first one's confirmation, or its lack of one.
            let confirmed = self.confirmed_at.get_key_value(number);
            let alike = confirmed
                .map(|(numbers, _)| numbers.clone())
                .or_else(|| self.confirmed_at.gaps(&(*number..u64::MAX)).next());
            let end = alike.map_or(of_stream.end, |numbers| numbers.end.min(of_stream.end));
            let count = slots.iter().take(ENTRY_ROWS).take_while(|it| it.number < end).count();
            let notes = self.notes.within(*number..slots[count - 1].number + 1);
            let (log, confirmed) = (log.clone(), confirmed.map(|(_, moment)| *moment));
            take(Entry::Writes { log, stream, confirmed, slots: slots[..count].to_vec(), notes });
            slots = &slots[count..];
        }
    }

    fn replay_rows(
        &mut self,
        stream: Stream,
        confirmed: Option<Moment>,
        slots: Vec<Slot>,
        notes: Notes,
    ) {
        let (Some(first), Some(last)) = (slots.first(), slots.last()) else { return };
        let numbers = first.number..last.number + 1;
        self.last = self.last.max(last.number);
        self.drop_notes(numbers.clone());
        self.streams.insert(numbers.clone(), stream);
        match confirmed {
            Some(moment) => self.confirmed_at.insert(numbers.clone(), moment),
            None => {
                self.confirmed_at.remove(numbers.clone());
                self.unconfirmed.extend(runs(slots.iter().filter(|slot| !slot.is_expired)));
            }
        }
        self.notes.extend(notes);
        if self.slots.capacity() < self.slots.len() + slots.len() {
            self.slots.reserve_exact(slots.len() + self.slots.len() / 8);
        }
        if self.slots.last().is_none_or(|last| last.number < numbers.start) {
            return self.slots.extend(slots);
        }
        // The forgotten writes between them stay for now, so that none has to be moved.
        let mut at = self.positions(numbers).start;
        for slot in slots {
            at += self.slots[at..].iter().take_while(|it| it.number < slot.number).count();
            match self.slots.get_mut(at) {
                Some(earlier) if earlier.number == slot.number => *earlier = slot,
                _ => self.slots.insert(at, slot),
            }
        }
    }

    fn replay_forgotten(&mut self, numbers: Range<u64>) {
        if !numbers.is_empty() {
            let positions = self.positions(numbers.clone());
            self.slots[positions].iter_mut().for_each(|slot| slot.state = WriteState::Forgotten);
            self.drop_notes(numbers);
        }
    }
}

impl Home {
    fn take_entries(&mut self, region: &str, all: bool, take: &mut dyn FnMut(Entry)) {
        let name = || region.to_owned();
        let staged = self.staged.take(all).filter(|it| !all || it.is_some());
        let hidden = self.hidden.take(all).filter(|it| !all || it.is_some());
        let remains = self.remains.take(all).filter(|it| !all || *it != Remains::default());
        let whole = [
            remains.map(|remains| Entry::Remains(name(), remains)),
            self.facts.take(all).map(|facts| Entry::Home(name(), facts)),
            staged.map(|staged| Entry::Staged(name(), staged)),
            hidden.map(|hidden| Entry::Hidden(name(), hidden)),
        ];
        whole.into_iter().flatten().for_each(&mut *take);

        let unsaved = std::mem::take(&mut self.unsaved_segments);
        for segment in if all { self.segments.keys().copied().collect() } else { unsaved } {
            take(Entry::Segment(name(), segment, self.segments.get(&segment).copied()));
        }
        let unsaved = std::mem::take(&mut self.unsaved_vectors);
        let keys: BTreeSet<_> = if all { self.vectors.keys().copied().collect() } else { unsaved };
        for keys in Vec::from_iter(keys).chunks(ENTRY_ROWS) {
            let vectors = keys.iter().map(|key| (key.0, self.vectors.get(key).copied()));
            take(Entry::Vectors(name(), vectors.collect()));
        }
        self.adds.take_entries(&LogName::Adds(name()), all, take);
        self.deletes.take_entries(&LogName::Deletes(Some(name())), all, take);
    }
}

impl Table {
    /// Whether anything has changed that is worth a save.
    pub fn is_unsaved(&self) -> bool {
        let is_home_unsaved = |home: &Home| {
            home.facts.is_due()
                || home.remains.is_due()
                || home.staged.is_due()
                || home.hidden.is_due()
                || !home.unsaved_segments.is_empty()
                || !home.unsaved_vectors.is_empty()
        };
        self.clock.is_due()
            || self.spans.is_due()
            || self.heard.is_due()
            || self.reports.is_due()
            || self.logs().any(|(_, writes)| writes.is_unsaved())
            || self.homes.values().any(is_home_unsaved)
    }

    /// Hands over what has changed since the last call of this or of [`Table::take_snapshot`].
    pub fn take_changes(&mut self, take: &mut dyn FnMut(Entry)) {
        self.take_entries(false, take);
    }

    /// Hands over the whole table.
    pub fn take_snapshot(&mut self, take: &mut dyn FnMut(Entry)) {
        self.take_entries(true, take);
    }

    fn take_entries(&mut self, all: bool, take: &mut dyn FnMut(Entry)) {
        let spans = self.spans.take(all);
        spans.chunks(ENTRY_SPANS).for_each(|it| take(Entry::Clock(*self.clock, Some(it.into()))));
        let clock = self.clock.take(all).filter(|_| spans.is_empty());
        let whole = [
            clock.map(|clock| Entry::Clock(clock, None)),
            self.heard.take(all).map(Entry::Heard),
            self.reports.take(all).map(Entry::Reports),
        ];
        whole.into_iter().flatten().for_each(&mut *take);
        self.homes.iter_mut().for_each(|(name, home)| home.take_entries(name, all, take));
        self.deletes.take_entries(&LogName::Deletes(None), all, take);
    }

    /// The entries that save deletes which have been [planned](Table::plan_deletes).
    pub fn entries_of_deletes(&self, stream: Stream, deletes: &[NewDelete]) -> Vec<Entry> {
        let (mut planned, mut entries) = (Writes::default(), Vec::new());
        planned.provisional = self.deletes.provisional.clone();
        deletes.iter().for_each(|delete| planned.push_delete(stream, delete.clone()));
        planned.take_entries(&LogName::Deletes(None), false, &mut |entry| entries.push(entry));
        entries
    }

    /// Takes in an entry of the journal. [`Table::finish_replay`] must follow the last.
    pub fn replay(&mut self, entry: Entry) {
        match entry {
            Entry::Clock(clock, spans) => {
                self.clock = Tracked::saved(clock);
                self.spans.replay(spans.unwrap_or_default());
            }
            Entry::Heard(heard) => self.heard = Tracked::saved(heard),
            Entry::Reports(reports) => self.reports = Tracked::saved(reports),
            Entry::Writes { log, stream, confirmed, slots, notes } => {
                self.replayed_log(&log).replay_rows(stream, confirmed, slots, notes)
            }
            Entry::Forgotten { log, numbers } => self.replayed_log(&log).replay_forgotten(numbers),
            Entry::End { log, last, provisional } => {
                let writes = self.replayed_log(&log);
                writes.last = writes.last.max(last);
                writes.provisional = provisional.into_iter().filter(|it| !it.is_empty()).collect();
            }
            Entry::Home(region, facts) => self.replayed(&region).facts = Tracked::saved(facts),
            Entry::Staged(region, staged) => self.replayed(&region).staged = Tracked::saved(staged),
            Entry::Hidden(region, hidden) => self.replayed(&region).hidden = Tracked::saved(hidden),
            Entry::Remains(region, it) => self.replayed(&region).remains = Tracked::saved(it),
            Entry::Segment(region, segment, size) => {
                let segments = &mut self.replayed(&region).segments;
                segments.remove(&segment);
                segments.extend(size.map(|size| (segment, size)));
            }
            Entry::Vectors(region, hashes) => {
                let vectors = &mut self.replayed(&region).vectors;
                for (key, hash) in hashes {
                    _ = match hash {
                        Some(hash) => vectors.insert(Key(key), hash),
                        None => vectors.remove(&Key(key)),
                    };
                }
            }
        }
    }

    fn replayed(&mut self, region: &str) -> &mut Home {
        self.homes.entry(region.into()).or_default()
    }

    fn replayed_log(&mut self, log: &LogName) -> &mut Writes {
        let log = log.map(String::as_str);
        log.home().into_iter().for_each(|region| _ = self.replayed(region));
        self.log_mut(log)
    }

    /// Works out all that the entries leave out.
    pub fn finish_replay(&mut self) {
        let mut latest = 0;
        for writes in self.logs_mut() {
            writes.sweep();
            writes.pending = writes.unconfirmed.clone();
            latest = writes.slots.iter().map(|slot| slot.time).fold(latest, u64::max);
        }
        self.clock.edit_lazily().observe(latest);
        self.share_shifts();
        for home in self.homes.values_mut() {
            home.adds.last = home.adds.last.max(home.deletes.last);
            for slot in &home.adds.slots {
                home.held += usize::from(slot.state.is_held());
                slot.is_live().then(|| home.live.add(slot.key.0));
            }
        }
        // A delete is saved before it takes effect, so a crash may have come between.
        for at in 0..self.deletes.slots.len() {
            let delete = self.deletes.slots[at];
            if self.deletes.newest_position(delete.key) == Some(at) {
                self.apply_delete(None, &delete);
            } else if delete.state == WriteState::Delete {
                self.deletes.edit(at).state = WriteState::Replaced;
            }
        }
        self.homes.values_mut().for_each(|home| home.news = Default::default());
    }
}
