//! All that the table has of one region.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cellsync_codec::{CellSum, Key};
use cellsync_protocol::v2::{IdCheck, SeqSet, VectorHash};
use cellsync_protocol::{Digest, Held};
use minicbor::{Decode, Encode};

use super::{Reread, Slot, Staged, Tracked, Unseen, WriteState, Writes};
use crate::log::Segment;
use crate::upgrade::Remains;

mod doubts;

/// A region's adds, and what its receipts have said.
#[derive(Debug, Default)]
pub struct Home {
    pub adds: Writes,
    /// The deletes that an earlier release made in this region alone. They share the adds' numbers.
    pub deletes: Writes,
    pub facts: Tracked<HomeFacts>,
    /// Receipts whose version is being installed.
    pub staged: Tracked<Option<Staged>>,
    /// The records that were hidden at some point, so that an open needn't look up every write.
    pub hidden: Tracked<Option<HiddenKeys>>,
    /// What is left to know about the writes of an earlier release.
    pub remains: Tracked<Remains>,
    /// The size of each segment of the log, as of the last add or scan.
    pub(super) segments: BTreeMap<Segment, u64>,
    pub(super) unsaved_segments: BTreeSet<Segment>,
    /// The vectors of the region's records under this device's name.
    pub(super) vectors: BTreeMap<Key, VectorHash>,
    pub(super) unsaved_vectors: BTreeSet<Key>,
    /// The count and sum of the live captures' keys.
    pub(super) live: CellSum,
    /// How many adds are [held](WriteState::is_held).
    pub(super) held: usize,
    /// A version that has all the [forgotten deletes](Reread::ForgottenDeletes), if this open knows one.
    pub(super) doubts_until: Option<u64>,
    /// Whether the last node that was asked couldn't settle a doubt that no upload waits for.
    pub are_doubts_put_off: bool,
    /// What searches have yet to be shown.
    pub news: News,
    /// Bytes of the log that may have become free since the last expiry.
    pub(super) garbage_bytes: u64,
    /// The segments that the last expiry has left worth compacting.
    pub to_compact: VecDeque<Segment>,
}

/// The few values of a [`Home`] that are saved whole.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct HomeFacts {
    /// The version up to which receipts have been applied.
    #[n(0)]
    pub receipts_through: u64,
    /// The last manifest that was to be installed with its receipts. It outlives the replica.
    #[n(1)]
    pub installed: Option<Held>,
    /// Why all receipts must be read again, if they must.
    #[n(2)]
    pub reread: Option<Reread>,
    /// Whether the device has stopped searching the region, whatever is left of its replica.
    #[n(3)]
    pub has_left: bool,
    /// How many held captures to search, as the last poll said.
    #[n(4)]
    pub keep_captures: Option<u64>,
    /// The stretches of the log that may have adds with no entry in the journal.
    #[n(5)]
    pub unseen: Vec<Unseen>,
    /// The writes up to this number were made by an earlier release. Their times are their numbers
    /// until they are lifted, so they don't compare with another region's.
    #[n(6)]
    pub converted_through: u64,
    /// The store's time when the region was last found in step.
    #[n(7)]
    pub in_step_ms: Option<u64>,
    /// The numbers of the adds that the region held when it confirmed them.
    #[n(8)]
    pub held: Option<SeqSet>,
    // Release 0.4.0 has used the index 10.
    /// The adds whose keys a receipt has named for another id, by number, each with its own id's check.
    #[n(11)]
    pub twins: Option<BTreeMap<u64, IdCheck>>,
    /// The numbers of the adds that release 0.3.0 may have ended wrongly, until the cloud has been
    /// asked. There is none in the folder of a release up to 0.4.0.
    #[n(12)]
    pub doubted_ends: Option<SeqSet>,
    /// The adds up to this number may have arrived while the region held its captures, as far as
    /// the device has heard. It is `u64::MAX` for as long as the region does.
    #[n(13)]
    pub may_be_held_through: Option<u64>,
    /// How often the device has heard that the region has stopped holding them.
    #[n(14)]
    pub ended_holds: Option<u64>,
}

/// The records that local writes hid in one version of a region.
#[derive(Clone, Debug, Encode, Decode)]
pub struct HiddenKeys {
    /// The version's content digest.
    #[n(0)]
    pub content: Digest,
    /// Only writes with later times may hide other records of that version.
    #[n(1)]
    pub time: u64,
    #[n(2)]
    pub keys: Vec<u64>,
}

/// What has changed in a region since its view was last made.
#[derive(Debug, Default)]
pub struct News {
    /// The keys of captures that have stopped being live.
    pub ended: Vec<Key>,
    /// The numbers of captures that have become live, and aren't new.
    pub revived: Vec<u64>,
    /// The keys whose records may have to be hidden or shown.
    pub touched: Vec<Key>,
    /// The numbers of adds that have another place in the log.
    pub moved: Vec<u64>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.ended.is_empty()
            && self.revived.is_empty()
            && self.touched.is_empty()
            && self.moved.is_empty()
    }
}

impl Home {
    /// Changes the state of the add at a position.
    pub(super) fn set_state(&mut self, position: usize, state: WriteState) {
        let before = self.adds.slots[position];
        if before.state == state {
            return;
        }
        self.adds.edit(position).state = state;
        self.held -= usize::from(before.state.is_held());
        if before.is_live() {
            self.live.remove(before.key.0);
            self.news.ended.push(before.key);
        }
        self.garbage_bytes += before.location.bytes();
        self.count_in(Slot { state, ..before }, false);
    }

    /// Counts an add in the state that it has just been given.
    pub(super) fn count_in(&mut self, slot: Slot, is_new: bool) {
        self.held += usize::from(slot.state.is_held());
        self.news.touched.push(slot.key);
        if slot.is_live() {
            self.live.add(slot.key.0);
            if !is_new {
                self.news.revived.push(slot.number);
                self.distrust_hidden();
            }
        }
    }

    /// Notes that an earlier write may have begun to hide a record.
    pub(super) fn distrust_hidden(&mut self) {
        if self.hidden.is_some() {
            *self.hidden.edit() = None;
        }
    }

    /// Whether an earlier release made this write.
    pub(super) fn is_converted(&self, slot: &Slot) -> bool {
        slot.number <= self.facts.converted_through
    }

    /// The count and sum of the keys of the live captures up to `number`.
    pub fn live_upto(&self, number: u64) -> CellSum {
        let mut live = self.live;
        let later = self.adds.after(number).iter().filter(|slot| slot.is_live());
        later.for_each(|slot| live.remove(slot.key.0));
        live
    }

    /// The capture that the device holds under a key, as its own or as a record of the region.
    pub fn capture(&self, key: Key) -> Option<&Slot> {
        use WriteState::{Live, Promoted, Shared, Unreadable};
        let newest = self.adds.newest(key).filter(|slot| !slot.is_expired);
        newest.filter(|slot| matches!(slot.state, Live | Shared | Promoted | Unreadable))
    }

    /// The hash of the vector of the region's record, if the receipts have given it. They say nothing
    /// while they may be from before a delete that has been forgotten.
    pub fn vector_of_record(&self, key: Key) -> Option<VectorHash> {
        self.vectors.get(&key).copied().filter(|_| !self.doubts_own_records())
    }
}
