//! What has become of each local write to one region. Nothing here does IO.
//!
//! The log says what was written, and the [`Ledger`] what the cloud has said since. A write is
//! *confirmed* once the cloud has logged it, and *covered* once the device has installed the
//! version that its receipt belongs to. Both happen in the order of the writes' numbers.

mod absent;
mod expiry;
mod faults;
mod fence;
mod ledger;
mod missed;
mod overtaken;
mod receipts;
mod repeats;
mod uploads;
mod written_off;

use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_codec::{CellSum, Key};
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

pub use faults::Retry;
pub use ledger::{HiddenKeys, Ledger, Skip, Staged};
pub use missed::{Event, Finds};
pub use overtaken::Successor;

use crate::log::{Contents, Line, Location, Stream};

/// Where a write stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteState {
    /// An add that is searched as a local capture.
    Live,
    /// An add that is now a record of the region.
    Shared,
    /// A held add that is no longer among the newest, or whose region the device has left.
    Evicted,
    /// An add whose id was then deleted or overwritten in the cloud.
    EndedByCloud,
    /// An add whose id this device then deleted.
    Deleted,
    /// A delete.
    Delete,
    /// An add that would be live, but can be neither read nor found in the index.
    Unreadable,
}

/// One write. With its share of the key table it takes about 30 bytes of heap.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    pub number: u64,
    pub key: Key,
    pub location: Location,
    pub state: WriteState,
}

impl Slot {
    pub fn is_live(&self) -> bool {
        self.state == WriteState::Live
    }

    pub fn line(&self) -> Line {
        let Slot { number, key, location, state } = *self;
        Line { number, key, location, is_delete: state == WriteState::Delete }
    }
}

impl From<Line> for Slot {
    fn from(Line { number, key, location, is_delete }: Line) -> Slot {
        Slot {
            number,
            key,
            location,
            state: if is_delete { WriteState::Delete } else { WriteState::Live },
        }
    }
}

/// The writes that are still kept.
#[derive(Debug, Default)]
pub struct WriteTable {
    /// By rising number.
    slots: Vec<Slot>,
    /// The position in `slots` of each key's newest write.
    newest: HashTable<u32>,
    /// The number of the last delete of each key that has been added again since.
    replaced_deletes: BTreeMap<Key, u64>,
    /// By rising base.
    streams: Vec<Stream>,
    ledger: Ledger,
    /// The highest number ever given to a write.
    last: u64,
    /// What `last` was when the ledger was last saved.
    saved: u64,
    /// The writes above this one count as pending. It follows a confirmation only once the ledger has
    /// been saved, so that no crash makes a write pending again.
    shown_confirmed: u64,
    /// The count and sum of the live captures' keys.
    live: CellSum,
    /// The keys of captures that have stopped being live, until [`WriteTable::take_ended`].
    ended: Vec<Key>,
    /// Bytes of the log that may have become free since [`WriteTable::forget`].
    garbage_bytes: u64,
    ledger_changed: bool,
    states_changed: bool,
    /// The keys of forgotten adds that the log's list lacks.
    unlisted: Vec<Key>,
    /// Writes that an older release dropped, until [`WriteTable::settle_written_off`].
    written_off: Vec<u64>,
    /// Whether the cloud has left an inquiry about such a write unanswered, since this open.
    is_unanswered: bool,
    fence: fence::Fence,
    repeats: repeats::Repeats,
    /// Whether the last marks showed that the cloud has gone back, and not how far.
    is_looking_back: bool,
}

impl WriteTable {
    /// Puts a log's writes and its ledger together. It also returns how many writes that the ledger
    /// knows are missing from the log.
    pub fn new(slots: Vec<Slot>, contents: &Contents, ledger: Ledger) -> (WriteTable, u64) {
        let begun = contents.segments.last().map_or(0, |segment| segment.first.saturating_sub(1));
        let last = ledger.written().max(begun).max(slots.last().map_or(0, |slot| slot.number));
        let (streams, saved) = (contents.streams.clone(), ledger.written());
        let mut table = WriteTable {
            slots,
            streams,
            shown_confirmed: ledger.confirmed,
            ledger,
            last,
            saved,
            states_changed: true,
            ..WriteTable::default()
        };
        table.restore_states();
        let missing = table.note_absent(contents);
        table.slots.shrink_to_fit();
        table.index_keys();
        table.drop_unused_streams();
        table.upgrade();
        table.note_unseen_successors();
        table.fence.last_at_open = table.last;
        table.ended.clear();
        let is_garbage = |slot: &&Slot| slot.state != WriteState::Live;
        table.garbage_bytes =
            table.slots.iter().filter(is_garbage).map(|slot| slot.location.bytes()).sum();
        (table, missing)
    }

    /// Takes over a ledger that is new, lost or of an older release.
    fn upgrade(&mut self) {
        if !std::mem::replace(&mut self.ledger.is_current, true) {
            self.ledger.forgotten_bytes = (!self.has_forgotten_some()).then_some(0);
            self.ledger.generation = (!self.ledger.offered).then_some(0);
            self.retry_skipped();
        }
    }

    fn index_keys(&mut self) {
        self.newest = HashTable::with_capacity(self.slots.len());
        self.replaced_deletes.clear();
        self.live = CellSum::default();
        self.slots.iter().filter(|slot| slot.is_live()).for_each(|slot| self.live.add(slot.key.0));
        (0..self.slots.len()).for_each(|position| self.make_newest(position));
    }

    fn make_newest(&mut self, position: usize) {
        let (slots, key) = (&self.slots, self.slots[position].key);
        let key_at = |position: &u32| slots[*position as usize].key;
        let entry = self.newest.entry(key.0, |at| key_at(at) == key, |at| key_at(at).0);
        let before = std::mem::replace(entry.or_insert(position as u32).get_mut(), position as u32);
        let is_add = self.slots[position].state != WriteState::Delete;
        match self.slots[before as usize] {
            _ if before as usize == position => {}
            Slot { state: WriteState::Delete, number, .. } => {
                if is_add {
                    self.replaced_deletes.insert(key, number);
                }
            }
            earlier @ Slot { number, .. } => {
                let skip = self.ledger.skipped.get(&number);
                let may_be_owed = skip.map_or(number > self.ledger.confirmed, Skip::may_be_owed);
                if is_add && earlier.is_live() {
                    self.suspect_retry(self.slots[position].number);
                }
                if let Some(add) = self.as_add(&self.slots[position]).filter(|_| may_be_owed) {
                    // If it has ended already, a delete that is forgotten lay between them.
                    let later = Successor::Kept(add);
                    self.ledger
                        .successors
                        .extend((!earlier.has_ended()).then_some((number, later)));
                    self.ledger.replaced.insert(number);
                }
                self.set_state(before as usize, WriteState::Deleted);
            }
        }
    }

    /// Drops the streams of which no write is kept.
    fn drop_unused_streams(&mut self) {
        let is_used = |i: &usize| {
            !self.within(self.streams[*i].base + 1..self.number_in(*i, u64::MAX) + 1).is_empty()
        };
        self.streams = (0..self.streams.len()).filter(is_used).map(|i| self.streams[i]).collect();
    }

    /// Takes in a write that has become durable.
    pub fn push(&mut self, stream: Stream, line: Line) {
        if self.streams.last() != Some(&stream) {
            self.streams.push(stream);
        }
        if self.slots.len() == self.slots.capacity() {
            // Doubling would waste megabytes of a tablet's heap.
            self.slots.reserve_exact(16 + self.slots.len() / 8);
        }
        self.slots.push(line.into());
        self.last = line.number;
        if !line.is_delete {
            if self.may_lack_write_to(line.key) {
                self.suspect_retry(line.number);
            }
            self.live.add(line.key.0);
        }
        self.make_newest(self.slots.len() - 1);
    }

    fn set_state(&mut self, position: usize, state: WriteState) {
        let slot = &mut self.slots[position];
        if slot.state == state {
            return;
        }
        if slot.state == WriteState::Live {
            self.live.remove(slot.key.0);
            self.ended.push(slot.key);
        } else if state == WriteState::Live {
            self.live.add(slot.key.0);
        }
        self.garbage_bytes += slot.location.bytes();
        slot.state = state;
        self.states_changed = true;
        self.ledger_changed |= state != WriteState::Deleted;
    }

    /// The keys of the captures that have stopped being live since the last call.
    pub fn take_ended(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.ended)
    }

    /// The highest number ever given to a write.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// How many captures are live.
    pub fn live(&self) -> usize {
        self.live.count as usize
    }

    /// The count and sum of the keys of the live captures up to `number`.
    pub fn live_upto(&self, number: u64) -> CellSum {
        let mut live = self.live;
        self.after(number)
            .iter()
            .filter(|slot| slot.is_live())
            .for_each(|slot| live.remove(slot.key.0));
        live
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The position in `slots` of the first write above `number`.
    fn position_after(&self, number: u64) -> usize {
        self.slots.partition_point(|slot| slot.number <= number)
    }

    /// The writes above `number`.
    pub fn after(&self, number: u64) -> &[Slot] {
        &self.slots[self.position_after(number)..]
    }

    fn positions(&self, numbers: Range<u64>) -> Range<usize> {
        let [start, end] =
            [numbers.start, numbers.end].map(|n| self.slots.partition_point(|s| s.number < n));
        start..end.max(start)
    }

    /// The writes with these numbers.
    pub fn within(&self, numbers: Range<u64>) -> &[Slot] {
        &self.slots[self.positions(numbers)]
    }

    /// The numbers of the live captures above `number`.
    pub fn live_after(&self, number: u64) -> impl Iterator<Item = u64> {
        self.after(number)
            .iter()
            .filter(|slot| slot.state == WriteState::Live)
            .map(|slot| slot.number)
    }

    fn position(&self, number: u64) -> Option<usize> {
        self.slots.binary_search_by_key(&number, |slot| slot.number).ok()
    }

    pub fn slot(&self, number: u64) -> Option<&Slot> {
        self.position(number).map(|position| &self.slots[position])
    }

    pub fn is_live(&self, number: u64) -> bool {
        self.slot(number).is_some_and(Slot::is_live)
    }

    /// The position among all the writes of the last one to a key.
    pub fn newest_position(&self, key: Key) -> Option<usize> {
        self.newest.find(key.0, |&at| self.slots[at as usize].key == key).map(|&at| at as usize)
    }

    /// The last write to a key.
    pub fn newest(&self, key: Key) -> Option<&Slot> {
        self.newest_position(key).map(|position| &self.slots[position])
    }

    /// The capture that the device holds under a key, as its own or as a record of the region.
    pub fn capture(&self, key: Key) -> Option<&Slot> {
        use WriteState::{Live, Shared, Unreadable};
        self.newest(key).filter(|slot| matches!(slot.state, Live | Shared | Unreadable))
    }

    /// Whether any write is no longer kept.
    pub fn has_forgotten_some(&self) -> bool {
        (self.slots.len() as u64) < self.last
    }

    /// Whether a record under this device's name, whose key has no write here, may be a capture that
    /// the region shares. If not, it is one that was promoted before its write was forgotten.
    pub fn may_lack_originals(&self) -> bool {
        self.ledger.lacks_shared || !self.has_forgotten_some() || self.has_absent(&(0..u64::MAX))
    }

    /// Whether a local write takes precedence over the region's record with this key.
    pub fn overrides(&self, key: Key) -> bool {
        self.absent_may_override(key) || self.newest(key).is_some_and(|it| self.hides_record(it))
    }

    fn hides_record(&self, slot @ &Slot { key, .. }: &Slot) -> bool {
        match slot.state {
            WriteState::Live => true,
            WriteState::Unreadable if self.is_unreadable(slot.number) => true,
            WriteState::Delete => slot.number > self.ledger.covered || self.is_withheld(slot),
            // A capture that was lost or let go may have come after a delete, which must still hold.
            WriteState::Evicted | WriteState::Unreadable => {
                self.replaced_deletes.get(&key).is_some_and(|&delete| delete > self.ledger.covered)
            }
            _ => false,
        }
    }

    fn stream_position(&self, number: u64) -> Option<usize> {
        self.streams.partition_point(|stream| stream.base < number).checked_sub(1)
    }

    /// The stream of a write that is still kept.
    pub fn stream_of(&self, slot: &Slot) -> Option<Stream> {
        self.stream_position(slot.number).map(|position| self.streams[position])
    }

    /// The number of a stream's write, or of its last if a copy of this folder has gone further.
    fn number_in(&self, stream: usize, seq: u64) -> u64 {
        let end = self.streams.get(stream + 1).map_or(self.last, |next| next.base);
        self.streams[stream].base.saturating_add(seq).min(end)
    }

    /// Records where compaction has put the writes with these numbers.
    pub fn relocate(&mut self, numbers: Range<u64>, locations: &[Location]) {
        let positions = self.positions(numbers);
        self.slots[positions]
            .iter_mut()
            .zip(locations)
            .for_each(|(slot, &location)| slot.location = location);
    }
}
