//! Reassignments that are under way.
//!
//! A tablet searches its old regions until it holds all its new ones, which can take hours. Until
//! then it may still download from the old ones, or it would go on returning their deleted records.

use serde::{Deserialize, Serialize};

use super::{Control, Device, Edit};

/// A reassignment whose tablet doesn't hold all its new regions yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Move {
    /// Its regions that it has yet to poll with a complete version.
    awaited: Vec<String>,
    /// The regions that it searches meanwhile.
    leaving: Vec<String>,
    /// Whether it lets go of those at once instead.
    drop_first: bool,
    /// The slot that began it, which tells it from the device's other moves. Release 0.3.0 drops it.
    #[serde(default)]
    slot: u64,
}

/// A change to a device's [`Move`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum MoveEdit {
    DropFirst,
    /// The device holds this region. Release 0.3.0 ignores it for any but a new one.
    Arrived(String),
    /// The device has no use for its old regions.
    End,
}

impl Control {
    /// Whether a device may download a region: one of its own, or one that it is still leaving.
    pub fn may_download(&self, name: &str, region: &str) -> bool {
        self.devices.get(name).is_some_and(|device| device.reads(region))
            || self.moves.get(name).is_some_and(|it| it.leaving.iter().any(|old| old == region))
    }

    /// The slot of the move for which alone a device may download `region`, if that is so.
    pub fn move_out_of(&self, name: &str, region: &str) -> Option<u64> {
        self.moves
            .get(name)
            .filter(|it| it.leaving.iter().any(|old| old == region))
            .map(|it| it.slot)
    }

    pub fn drops_first(&self, name: &str) -> bool {
        self.moves.get(name).is_some_and(|it| it.drop_first)
    }

    /// The edit that notes that a device holds `region`, if its move waits for that.
    pub fn arrival(&self, name: &str, region: &str) -> Option<Edit> {
        let awaits = |it: &Move| it.awaited.iter().any(|new| new == region);
        let is_awaited =
            self.moves.get(name).is_some_and(awaits) || self.awaits_holding(name, region);
        is_awaited.then(|| Edit::Move(name.into(), MoveEdit::Arrived(region.into())))
    }

    /// The edit that ends a device's move, if it has one. An order to drop the old regions stays, for
    /// a tablet that is upgraded before it has arrived.
    pub fn end_of_move(&self, name: &str) -> Option<Edit> {
        let is_moving = self.moves.contains_key(name) || self.may_search_old_regions(name);
        (is_moving && !self.drops_first(name)).then(|| Edit::Move(name.into(), MoveEdit::End))
    }

    /// A request's `edits`, with those that keep each changed device's move right.
    ///
    /// Every release must replay an edit alike, so what [`Control::follow_reassignment`] lacks is
    /// logged beside it.
    pub fn keeping_moves(&self, edits: Vec<Edit>) -> Vec<Edit> {
        let with_move = |edit: Edit| {
            let Edit::Device(name, new) = &edit else { return vec![edit] };
            let is_in_force = self.drops_first(name) && !self.will_show_missed_drop(name, new);
            let order = is_in_force.then(|| Edit::Move(name.clone(), MoveEdit::DropFirst));
            [edit].into_iter().chain(order).collect()
        };
        edits.into_iter().flat_map(with_move).collect()
    }

    /// Takes in that a device is about to become `new`.
    pub(super) fn follow_reassignment(&mut self, slot: u64, name: &str, new: &Device) {
        // The logs of 0.2.0 have no history, and its reassignments began no move.
        let Some(old) = self.devices.get(name).filter(|_| self.history.is_some()) else { return };
        if old.regions == new.regions && old.secret == new.secret {
            return;
        }
        let last = self.moves.remove(name).unwrap_or_default();
        let is_awaited = |region: &&String| !old.reads(region) || last.awaited.contains(region);
        let awaited = Vec::from_iter(new.regions.iter().filter(is_awaited).cloned());
        let searched = last.leaving.iter().chain(&old.regions);
        let leaving = Vec::from_iter(searched.filter(|region| !new.reads(region)).cloned());
        // A new token may be another tablet's, which has no claim to the old regions.
        if old.secret == new.secret && !awaited.is_empty() && !leaving.is_empty() {
            self.moves.insert(name.into(), Move { awaited, leaving, drop_first: false, slot });
        }
    }

    pub(super) fn edit_move(&mut self, name: &str, edit: &MoveEdit) {
        let resumes =
            matches!(edit, MoveEdit::Arrived(it) if self.resumed_move(name, it).is_some());
        let mut edited = self.moves.remove(name).unwrap_or_default();
        match edit {
            MoveEdit::DropFirst => {
                let awaited =
                    self.devices.get(name).map(|it| it.regions.clone()).unwrap_or_default();
                edited = Move { awaited, drop_first: true, ..Move::default() };
            }
            MoveEdit::End => edited.awaited.clear(),
            MoveEdit::Arrived(region) if resumes => {
                edited.leaving.push(region.clone());
                (edited.awaited, edited.slot) =
                    (self.lacked_regions(name), self.holdings[name].slot);
            }
            MoveEdit::Arrived(region) => edited.awaited.retain(|new| new != region),
        }
        if !edited.awaited.is_empty() {
            self.moves.insert(name.into(), edited);
        }
    }
}
