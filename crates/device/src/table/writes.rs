//! The kept writes of one log, by number and by key.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_protocol::StreamId;
use cellsync_protocol::v2::{Timestamp, WriteId};
use hashbrown::HashTable;
use minicbor::{Decode, Encode};
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};

use super::Moment;
use super::held::Confirmations;
use super::spans::Shifts;
use crate::log::{Fault, Location, Stream};
use crate::{Conflict, Refused};

/// Where a write stands on the device. Whether the cloud has it is another matter. The journal stores
/// the position of a variant, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteState {
    /// An add that is searched as a local capture.
    Live,
    /// An add that would be live, but can be neither read nor found in the index.
    Unreadable,
    /// A confirmed add whose region the device has left. It is live again if the device comes back.
    Away,
    /// A held add that is no longer among the newest `keep_captures`.
    Evicted,
    /// An add that its region has shared, and that is now a record there.
    Shared,
    /// A held add that the back office has made a record of the region.
    Promoted,
    /// An add whose id was then deleted or overwritten in the cloud.
    EndedByCloud,
    /// An add or a delete whose place a later write of this device has taken.
    Replaced,
    /// The last delete of its key.
    Delete,
    /// A write that is about to leave the table.
    Forgotten,
}

impl WriteState {
    /// Whether this is the state of a capture that only the device can search.
    pub fn is_held(self) -> bool {
        matches!(self, WriteState::Live | WriteState::Unreadable | WriteState::Away)
    }
}

/// One write. With its share of the key table it takes about 48 bytes of heap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slot {
    /// Its place in its log, from 1.
    pub number: u64,
    /// The hash of its id.
    pub key: Key,
    /// In the folder's own order. The cloud gets [`Writes::time_of`].
    pub time: u64,
    /// An add's [content hash](crate::log::Add::content_hash).
    #[serde(with = "postcard::fixint::le")]
    pub content_hash: u64,
    /// Where an add lies in its segment.
    pub location: Location,
    pub state: WriteState,
    /// Whether an add's original or a delete's key is given up, so that it is never sent again.
    pub is_expired: bool,
}

impl Slot {
    pub fn is_live(&self) -> bool {
        self.state == WriteState::Live
    }

    /// What orders the writes to one key. An add that restores another has the same time.
    fn rank(&self) -> (u64, bool, u64) {
        (self.time, !self.is_expired, self.number)
    }
}

/// Why an add couldn't be read, and the device's age when that began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Failure {
    #[n(0)]
    pub fault: Fault,
    #[n(1)]
    pub since_ms: u64,
}

/// What a delete has beside its slot.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Deletion {
    /// The id, less the device's name. It is empty once the delete has expired.
    #[n(0)]
    pub key: String,
    /// The regions whose installed version has this delete or a later write to its id.
    #[n(1)]
    pub settled_in: Vec<String>,
}

/// What few writes have beside their slots, by their numbers.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Notes {
    #[n(0)]
    pub deletions: BTreeMap<u64, Deletion>,
    #[n(1)]
    pub failures: BTreeMap<u64, Failure>,
    #[n(2)]
    pub refusals: BTreeMap<u64, Refused>,
    /// The writes that have been counted as overruled.
    #[n(3)]
    pub overruled: BTreeSet<u64>,
    /// The times of the writes that were [lifted](super::lifts).
    #[cbor(n(4), default)]
    pub lifted: BTreeMap<u64, u64>,
    #[cbor(n(5), default)]
    pub conflicts: BTreeMap<u64, Conflict>,
    /// The held adds that another folder's have overwritten, which no receipt says.
    #[cbor(n(6), default)]
    pub overwritten: BTreeSet<u64>,
}

impl Notes {
    pub(super) fn within(&self, numbers: Range<u64>) -> Notes {
        fn part<T: Clone>(notes: &BTreeMap<u64, T>, numbers: &Range<u64>) -> BTreeMap<u64, T> {
            notes.range(numbers.clone()).map(|(number, note)| (*number, note.clone())).collect()
        }
        Notes {
            deletions: part(&self.deletions, &numbers),
            failures: part(&self.failures, &numbers),
            refusals: part(&self.refusals, &numbers),
            conflicts: part(&self.conflicts, &numbers),
            lifted: part(&self.lifted, &numbers),
            overwritten: self.overwritten.range(numbers.clone()).copied().collect(),
            overruled: self.overruled.range(numbers).copied().collect(),
        }
    }

    pub(super) fn extend(&mut self, other: Notes) {
        self.deletions.extend(other.deletions);
        self.failures.extend(other.failures);
        self.refusals.extend(other.refusals);
        self.overruled.extend(other.overruled);
        self.lifted.extend(other.lifted);
        self.overwritten.extend(other.overwritten);
        self.conflicts.extend(other.conflicts);
    }
}

/// The writes of one log. Everything here is found by a write's number.
#[derive(Debug, Default)]
pub struct Writes {
    /// By rising number.
    pub(super) slots: Vec<Slot>,
    /// The position in `slots` of each key's newest write.
    newest: HashTable<u32>,
    /// The highest number that was ever given out or left free.
    pub(super) last: u64,
    /// What `last` was when the device was opened.
    pub(super) last_at_open: u64,
    /// The highest number that this open's earlier requests may have got logged, and that of its last.
    pub(super) last_sent: u64,
    pub(super) last_in_flight: u64,
    pub(super) streams: RangeMap<u64, Stream>,
    /// The same in each of a table's logs.
    pub(super) shifts: Shifts,
    /// The writes whose times aren't final, and may still be lifted.
    pub(super) provisional: RangeSet<u64>,
    /// Exactly the unexpired writes that the cloud isn't known to have.
    pub(super) unconfirmed: RangeSet<u64>,
    /// Those, and the writes whose confirmation has yet to be saved.
    pub(super) pending: RangeSet<u64>,
    /// When each of the other writes was confirmed.
    pub(super) confirmed_at: RangeMap<u64, Moment>,
    pub(super) notes: Notes,
    /// The numbers of which the journal's word is out of date.
    pub(super) unsaved: RangeSet<u64>,
    /// Whether its word on `last` or `provisional` is.
    pub(super) is_end_unsaved: bool,
    pub confirmations: Confirmations,
}

/// The range that has only `number`.
pub(super) fn only(number: u64) -> Range<u64> {
    number..number + 1
}

/// The runs of consecutive numbers among these slots.
pub(super) fn runs<'a>(slots: impl IntoIterator<Item = &'a Slot>) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for &Slot { number, .. } in slots {
        match runs.last_mut() {
            Some(run) if run.end == number => run.end += 1,
            _ => runs.push(only(number)),
        }
    }
    runs
}

impl Writes {
    /// The highest number that was ever given out or left free.
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn all(&self) -> &[Slot] {
        &self.slots
    }

    /// The writes above `number`.
    pub fn after(&self, number: u64) -> &[Slot] {
        &self.slots[self.slots.partition_point(|slot| slot.number <= number)..]
    }

    pub(super) fn positions(&self, numbers: Range<u64>) -> Range<usize> {
        let [start, end] =
            [numbers.start, numbers.end].map(|n| self.slots.partition_point(|s| s.number < n));
        start..end.max(start)
    }

    /// The writes with these numbers.
    pub fn within(&self, numbers: Range<u64>) -> &[Slot] {
        &self.slots[self.positions(numbers)]
    }

    pub(super) fn position(&self, number: u64) -> Option<usize> {
        self.slots.binary_search_by_key(&number, |slot| slot.number).ok()
    }

    pub fn slot(&self, number: u64) -> Option<&Slot> {
        self.position(number).map(|position| &self.slots[position])
    }

    pub fn is_live(&self, number: u64) -> bool {
        self.slot(number).is_some_and(Slot::is_live)
    }

    /// The numbers of the live captures above `number`.
    pub fn live_after(&self, number: u64) -> impl Iterator<Item = u64> {
        self.after(number).iter().filter(|slot| slot.is_live()).map(|slot| slot.number)
    }

    /// The position among all the writes of the last one to a key.
    pub fn newest_position(&self, key: Key) -> Option<usize> {
        self.newest.find(key.0, |&at| self.slots[at as usize].key == key).map(|&at| at as usize)
    }

    /// The last write to a key.
    pub fn newest(&self, key: Key) -> Option<&Slot> {
        self.newest_position(key).map(|position| &self.slots[position])
    }

    pub fn write_id(&self, slot: &Slot) -> WriteId {
        self.streams.get(&slot.number).expect("each write has a stream").write_id(slot.number)
    }

    /// The time that a write has in the cloud.
    pub fn time_of(&self, slot: &Slot) -> u64 {
        self.notes.lifted.get(&slot.number).copied().unwrap_or_else(|| self.shifts.apply(slot.time))
    }

    pub fn timestamp(&self, slot: &Slot) -> Timestamp {
        Timestamp::of_device(self.time_of(slot), self.write_id(slot).stream)
    }

    /// Why the last read of an add failed, if it did.
    pub fn fault(&self, number: u64) -> Option<Fault> {
        self.notes.failures.get(&number).map(|failure| failure.fault)
    }

    /// Whether the cloud is known to have a write that is kept.
    pub fn is_confirmed(&self, number: u64) -> bool {
        !self.unconfirmed.contains(&number)
    }

    /// Whether a write's time may still be lifted.
    pub fn is_provisional(&self, number: u64) -> bool {
        self.provisional.contains(&number)
    }

    /// Whether any write of this stream is kept.
    pub fn has_stream(&self, id: StreamId) -> bool {
        self.streams.iter().any(|(_, stream)| stream.id == id)
    }

    /// The positions of a stream's writes with these sequence numbers.
    pub fn positions_in(&self, id: StreamId, seqs: Range<u64>) -> Vec<usize> {
        let runs = self.streams.iter().filter(|(_, stream)| stream.id == id);
        runs.flat_map(|(numbers, it)| self.positions(it.among(numbers, seqs.clone()))).collect()
    }

    /// The key of an unexpired delete.
    pub fn deleted_key(&self, number: u64) -> Option<&str> {
        self.notes.deletions.get(&number).map(|it| it.key.as_str()).filter(|key| !key.is_empty())
    }

    /// Whether this is a delete that the installed version of `region` has yet to show.
    pub(super) fn is_unsettled(&self, slot: &Slot, region: &str) -> bool {
        let is_open = |deletion: &Deletion| deletion.settled_in.iter().all(|it| it != region);
        slot.state == WriteState::Delete
            && self.notes.deletions.get(&slot.number).is_some_and(is_open)
    }

    /// A write to change, of which the journal will hear.
    pub(super) fn edit(&mut self, position: usize) -> &mut Slot {
        self.unsaved.insert(only(self.slots[position].number));
        &mut self.slots[position]
    }

    /// Takes in a write. If its number isn't the highest, [`Writes::restore_order`] must follow before
    /// any write is looked up by its number.
    pub(super) fn push(&mut self, slot: Slot, stream: Stream) {
        if self.slots.len() == self.slots.capacity() {
            // Doubling would waste megabytes of a tablet's heap.
            self.slots.reserve_exact(16 + self.slots.len() / 8);
        }
        self.slots.push(slot);
        self.streams.insert(only(slot.number), stream);
        self.unsaved.insert(only(slot.number));
        self.last = self.last.max(slot.number);
        self.index(self.slots.len() - 1);
    }

    pub(super) fn restore_order(&mut self) {
        if !self.slots.is_sorted_by_key(|slot| slot.number) {
            self.slots.sort_by_key(|slot| slot.number);
            self.index_all();
        }
    }

    fn index(&mut self, position: usize) {
        let (slots, key) = (&self.slots, self.slots[position].key);
        let key_at = |position: &u32| slots[*position as usize].key;
        let entry = self.newest.entry(key.0, |at| key_at(at) == key, |at| key_at(at).0);
        let newest = entry.or_insert(position as u32).into_mut();
        if slots[*newest as usize].rank() < slots[position].rank() {
            *newest = position as u32;
        }
    }

    pub(super) fn index_all(&mut self) {
        self.newest = HashTable::with_capacity(self.slots.len());
        (0..self.slots.len()).for_each(|position| self.index(position));
    }

    /// Notes that the cloud has these writes since a moment, or else that it lacks them.
    pub(super) fn set_confirmed(&mut self, numbers: Range<u64>, since: Option<Moment>) {
        self.unsaved.insert(numbers.clone());
        if let Some(moment) = since {
            self.unconfirmed.remove(numbers.clone());
            self.confirmed_at.insert(numbers, moment);
        } else {
            self.confirmed_at.remove(numbers.clone());
            self.pending.insert(numbers.clone());
            self.unconfirmed.insert(numbers);
        }
    }

    /// Gives up a write's content.
    pub(super) fn expire(&mut self, position: usize) {
        let slot = self.edit(position);
        (slot.is_expired, slot.location) = (true, Location::default());
        let number = slot.number;
        self.drop_notes(only(number));
        self.notes.deletions.entry(number).and_modify(|deletion| deletion.key = String::new());
    }

    /// Drops what only matters while these writes may still be sent.
    pub(super) fn drop_notes(&mut self, numbers: Range<u64>) {
        self.unconfirmed.remove(numbers.clone());
        self.pending.remove(numbers.clone());
        self.notes.failures.extract_if(numbers.clone(), |_, _| true).for_each(drop);
        self.notes.conflicts.extract_if(numbers.clone(), |_, _| true).for_each(drop);
        self.notes.overwritten.extract_if(numbers.clone(), |_| true).for_each(drop);
        self.notes.refusals.extract_if(numbers, |_, _| true).for_each(drop);
    }

    /// Removes the writes that are [`WriteState::Forgotten`], and indexes the others.
    pub(super) fn sweep(&mut self) {
        for slot in self.slots.extract_if(.., |slot| slot.state == WriteState::Forgotten) {
            self.notes.deletions.remove(&slot.number);
            self.notes.overruled.remove(&slot.number);
            self.notes.lifted.remove(&slot.number);
        }
        self.slots.shrink_to_fit();
        let is_used = |numbers: &Range<u64>| !self.within(numbers.clone()).is_empty();
        let streams = self.streams.iter().filter(|(numbers, _)| is_used(numbers));
        let moments = self.confirmed_at.iter().filter(|(numbers, _)| is_used(numbers));
        (self.streams, self.confirmed_at) = (
            streams.map(|(numbers, stream)| (numbers.clone(), *stream)).collect(),
            moments.map(|(numbers, moment)| (numbers.clone(), *moment)).collect(),
        );
        self.index_all();
    }
}
