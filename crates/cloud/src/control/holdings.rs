//! Which regions a reassigned tablet has, as far as its polls have shown.
//!
//! A tablet may miss any number of orders, and may get a new token meanwhile. The orders alone then
//! don't show that it still searches an old region. It shows that by polling with one of the region's
//! versions, which begins a [move](super::moves) out of it. Another tablet of its name has no such version.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Control, Device, Edit, MoveEdit};

/// What is known of one tablet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Holdings {
    /// Its own regions that it has polled with a complete version.
    held: BTreeSet<String>,
    /// Its earlier regions that it may still search.
    left: BTreeSet<String>,
    /// Those that it was ordered to drop instead.
    dropped: BTreeSet<String>,
    /// Whether it has been seen to hold its first region since that changed. Release 0.5.0 drops this.
    #[serde(default)]
    has_arrived: bool,
    /// The slot that last changed its regions or its token.
    pub slot: u64,
}

impl Control {
    /// A reassigned device's regions that it hasn't been seen to hold.
    pub(super) fn lacked_regions(&self, name: &str) -> Vec<String> {
        let Some((device, holdings)) = self.devices.get(name).zip(self.holdings.get(name)) else {
            return Vec::new();
        };
        device.regions.iter().filter(|&it| !holdings.held.contains(it)).cloned().collect()
    }

    /// The slot that last changed a reassigned device's regions or its token.
    pub fn reassigned_slot(&self, name: &str) -> Option<u64> {
        self.holdings.get(name).map(|holdings| holdings.slot)
    }

    /// The edit that serves `region` again to a device which turns out to search it still.
    pub fn resumed_move(&self, name: &str, region: &str) -> Option<Edit> {
        let is_due = self.holdings.get(name)?.left.contains(region)
            && !self.may_download(name, region)
            && !self.drops_first(name)
            && !self.lacked_regions(name).is_empty();
        is_due.then(|| Edit::Move(name.into(), MoveEdit::Arrived(region.into())))
    }

    /// Whether it is news that a device holds its own `region`.
    pub(super) fn awaits_holding(&self, name: &str, region: &str) -> bool {
        self.holdings.get(name).is_some_and(|Holdings { held, left, dropped, .. }| {
            let has_old_regions = !left.is_empty() || !dropped.is_empty();
            !held.contains(region) || (has_old_regions && self.lacked_regions(name).is_empty())
        })
    }

    /// Whether some folder of a device is known to have heard of its present first region.
    pub fn has_arrived(&self, name: &str) -> bool {
        self.holdings.get(name).is_some_and(|holdings| holdings.has_arrived)
    }

    pub(super) fn may_search_old_regions(&self, name: &str) -> bool {
        self.holdings.get(name).is_some_and(|holdings| !holdings.left.is_empty())
    }

    /// The edit that repeats an order to drop `region`, for a device which turns out not to have heard it.
    pub fn repeated_drop(&self, name: &str, region: &str) -> Option<Edit> {
        let is_due = self.holdings.get(name)?.dropped.contains(region) && !self.drops_first(name);
        is_due.then(|| Edit::Move(name.into(), MoveEdit::DropFirst))
    }

    /// Whether a device that becomes `new` will show by its first polls that it has missed an order to
    /// drop. A new token would have it begin with its new regions.
    pub(super) fn will_show_missed_drop(&self, name: &str, new: &Device) -> bool {
        self.holdings.get(name).is_some_and(|holdings| !holdings.dropped.is_empty())
            && self.devices.get(name).is_some_and(|old| old.secret == new.secret)
            && !new.is_revoked()
    }

    /// Takes in that a device is about to become `new`.
    pub(super) fn reassign_holdings(&mut self, slot: u64, name: &str, new: &Device) {
        let Some(old) = self.devices.get(name).filter(|_| self.history.is_some()) else { return };
        let has_new_token = old.secret != new.secret;
        if old.regions == new.regions && !(has_new_token && self.holdings.contains_key(name)) {
            return;
        }
        let holdings = self.holdings.entry(name.into()).or_default();
        holdings.held.retain(|region| new.reads(region) && !has_new_token);
        holdings.left.extend(old.regions.iter().cloned());
        holdings.left.retain(|region| !new.reads(region));
        holdings.dropped.retain(|region| !new.reads(region));
        holdings.has_arrived &= old.regions.first() == new.regions.first();
        holdings.slot = slot;
    }

    pub(super) fn edit_holdings(&mut self, name: &str, edit: &MoveEdit) {
        let Some((device, holdings)) = self.devices.get(name).zip(self.holdings.get_mut(name))
        else {
            return;
        };
        match edit {
            MoveEdit::DropFirst => holdings.dropped.append(&mut holdings.left),
            MoveEdit::End => holdings.left.clear(),
            MoveEdit::Arrived(region) if device.reads(region) => {
                holdings.held.insert(region.clone());
                holdings.has_arrived |= device.regions.first() == Some(region);
                if device.regions.iter().all(|region| holdings.held.contains(region)) {
                    (holdings.left, holdings.dropped) = Default::default();
                }
            }
            MoveEdit::Arrived(_) => {}
        }
    }
}
