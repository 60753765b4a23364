//! Which of a log's deletes may be made in another region too.
//!
//! Only one that the cloud lacks may: any other could be older than what it would end there.

use std::collections::BTreeSet;

use cellsync_codec::Key;
use cellsync_protocol::UploadReply;

use super::{Region, State};
use crate::table::{Slot, WriteState, WriteTable};

/// What the replies since the open have shown of a log's deletes.
#[derive(Debug, Default)]
pub(super) struct Standing {
    /// The unconfirmed deletes up to this one may have been logged all the same.
    unsure: u64,
    /// Until the marks are known, so may those of earlier opens: the folder may be a backup.
    knows_marks: bool,
    /// The region that an upload was told to follow the device to, and the last write confirmed then.
    moved: Option<(String, u64)>,
    reach: Reach,
}

/// Where a log's deletes are repeated, and how far that has got.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// The device's write regions, as the last reply named them.
    pub regions: Vec<String>,
    /// The deletes up to this one were confirmed by then, or have been repeated since.
    pub done: u64,
}

impl Standing {
    pub fn note_sent(&mut self, last: u64) {
        self.unsure = self.unsure.max(last);
    }

    /// Takes a reply that has logged nothing, and shows that the cloud lacks all above `confirmed`.
    pub fn take_marks(&mut self, confirmed: u64, reply: &UploadReply) {
        (self.unsure, self.knows_marks) = (0, true);
        if let Some([first, ..]) = reply.moved_to() {
            self.moved.take_if(|(name, _)| name != first);
            self.moved.get_or_insert((first.clone(), confirmed));
        }
        if let Some(regions) = reply.write_regions().filter(|names| *names != self.reach.regions) {
            self.reach = Reach { regions: regions.to_vec(), done: confirmed };
        }
    }
}

fn later_add<'a>(table: &'a WriteTable, delete: &Slot) -> Option<&'a Slot> {
    table.newest(delete.key).filter(|slot| slot.state != WriteState::Delete)
}

/// The readable deletes above `number`, but for those whose correction the back office may have copied.
fn repeatable_after(table: &WriteTable, number: u64) -> impl Iterator<Item = &Slot> {
    table.sendable_after(number).filter(|slot| {
        slot.state == WriteState::Delete
            && !table.is_unreadable(slot.number)
            && later_add(table, slot).is_none_or(|add| !table.is_confirmed(add.number))
    })
}

impl State {
    /// The last write that the cloud may have from an earlier open.
    fn last_unasked(&self) -> u64 {
        if self.in_flight.standing.knows_marks { 0 } else { self.last_at_open }
    }

    /// Whether the cloud has this write, or may have it.
    pub fn may_have_sent(&self, number: u64) -> bool {
        number <= self.table.ledger().confirmed.max(self.last_unasked())
            || self.in_flight.has_carried(number)
    }
}

impl Region {
    /// The deletes that the cloud lacked when the device was moved to `region`, unless only its marks
    /// can tell. If they couldn't follow at once, they may have been sent since.
    pub fn deletes_to_hand_to(&self, region: &str) -> Option<Vec<u64>> {
        let state = self.state();
        let (table, standing) = (&state.table, &state.in_flight.standing);
        let moved = standing.moved.as_ref().filter(|(name, _)| name == region);
        let unsure = standing.unsure.max(state.last_unasked());
        let is_sure = |number: &u64| moved.is_some() || *number > unsure;
        let lacked = repeatable_after(table, moved.map_or(table.ledger().confirmed, |it| it.1));
        lacked.map(|slot| Some(slot.number).filter(is_sure)).collect()
    }

    /// The keys of the unconfirmed ones that may be among them.
    pub fn keys_to_hand_on(&self) -> BTreeSet<Key> {
        let table = &self.state().table;
        repeatable_after(table, table.ledger().confirmed).map(|slot| slot.key).collect()
    }

    /// Notes that they have been handed on, or that the move was undone.
    pub fn note_handed(&self) {
        self.state().in_flight.standing.moved = None;
    }

    /// The last of its unsent deletes whose key has an unsent add in `other`.
    pub fn last_delete_before(&self, other: &Region) -> Option<u64> {
        let state = self.state();
        let deletes = repeatable_after(&state.table, state.table.ledger().confirmed);
        let deletes = Vec::from_iter(deletes.copied());
        drop(state);
        let table = &other.state().table;
        let is_added = |delete: &&Slot| {
            later_add(table, delete).is_some_and(|add| !table.is_confirmed(add.number))
        };
        deletes.iter().rfind(is_added).map(|delete| delete.number)
    }

    /// The write regions that its uploads have heard of.
    pub fn write_regions(&self) -> Vec<String> {
        self.state().in_flight.standing.reach.regions.clone()
    }

    /// The deletes that have yet to be repeated in those, and how it stands once they have been.
    pub fn deletes_to_repeat(&self, only_corrections: bool) -> (Vec<u64>, Reach) {
        let State { table, in_flight, .. } = &*self.state();
        let Reach { regions, done } = &in_flight.standing.reach;
        // One that was confirmed before it could be repeated may be older than a write there by now.
        let done = if regions.is_empty() { table.last() } else { *done };
        let due = repeatable_after(table, done.max(table.ledger().confirmed));
        let due = due.filter(|slot| !only_corrections || later_add(table, slot).is_some());
        let reach = Reach { regions: regions.clone(), done: table.last() };
        (due.map(|slot| slot.number).collect(), reach)
    }

    /// Notes that they have been, unless a reply has named other regions meanwhile.
    pub fn note_repeated(&self, reached: Reach) {
        let reach = &mut self.state().in_flight.standing.reach;
        if reach.regions == reached.regions {
            reach.done = reach.done.max(reached.done);
        }
    }

    /// Has the next upload with deletes ask for the write regions anew.
    pub fn forget_write_regions(&self) {
        self.state().in_flight.standing.reach = Reach::default();
    }
}
