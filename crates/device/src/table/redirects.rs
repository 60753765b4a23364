//! The adds that a new folder [saves again](crate::engine::stale_token) for another region.

use cellsync_sync::Statuses;

use super::{Slot, Table, WriteState};

impl Table {
    /// The adds to `region` that no copy of the folder has sent there, going by a survey's `statuses`.
    pub fn unsent_adds(&self, region: &str, statuses: &Statuses) -> Vec<u64> {
        let home = self.home(region);
        let (logged, _) = home.adds.logged_and_missing(statuses);
        let slots = home.adds.provisional_positions().map(|at| &home.adds.slots[at]);
        let unsent = slots.filter(|it| !home.is_converted(it) && !logged.contains(&it.number));
        unsent.map(|slot| slot.number).collect()
    }

    /// If an add that arrives in `region` is one that another region had, it ends there. A folder
    /// gives no time twice, and an open that replays the log gets here too, so the move is atomic.
    pub(super) fn end_earlier_place(&mut self, region: &str, add: &Slot) {
        if self.heard.history.is_some() {
            return;
        }
        for (_, home) in self.homes.iter_mut().filter(|(name, _)| &***name != region) {
            let Some(newest) = home.adds.newest_position(add.key) else { continue };
            let is_same = |it: &Slot| (it.time, it.content_hash) == (add.time, add.content_hash);
            let found = home.adds.slots[..=newest].iter().rposition(is_same);
            if let Some(at) = found.filter(|&at| !home.is_converted(&home.adds.slots[at])) {
                home.set_state(at, WriteState::Replaced);
                home.adds.expire(at);
            }
        }
    }
}
