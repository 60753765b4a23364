//! How the two stores of a restore have parted, going by their logs rather than by their marks, or by
//! which of them the operator has called lost.

use cellsync_admin::Action;
use cellsync_store::log::Tip;

use super::lost_region::LostRegion;
use super::lost_store::{LostStore, Report, RestoredStore};
use crate::control::{Control, Edit, Edited, Entry};
use crate::node::Cloud;
use crate::{Error, Result};

/// The logs can't show which of the two has happened.
pub(super) const COPY_IS_AHEAD: &str = "the copy has writes that the lost store lacks. If it was made \
    from a snapshot that has served since, restore that snapshot itself. Otherwise the lost store has \
    gone back, and the copy's writes count as the later ones";

impl Cloud {
    /// Notes a loss if the `lost` store, whose state is `theirs`, is known not to be the last that served.
    pub(super) async fn note_signs_of_later_writes(
        &self,
        lost: &Cloud,
        theirs: &Control,
        report: &mut Report,
    ) -> Result<()> {
        let what = "the latest writes";
        if let Some(gone) = lost.slot_gone_from_lost_store(theirs, self).await? {
            let (slot, log) = (gone.position.slot, gone.log);
            report.note_loss(
                what,
                format!("the lost store has gone back from slot {slot} of {log}"),
            )?;
        }
        if lost.context.store.is_unrestored().await? {
            report.note_loss(what, "the lost store is itself a backup")?;
        }
        // Otherwise this store is the last that served, and only takes in an old one.
        let own = &self.control.refresh().await?.state;
        if own.restored_version() > theirs.restored_version()
            && (self.context.store.has_copied_history().await? || self.has_gone_back(own).await?)
        {
            let cause =
                "an earlier restore has replaced the lost store, so give the last that served";
            report.note_loss(what, cause)?;
        }
        Ok(())
    }

    /// Whether this store is marked as a mere copy, and yet has taken writes that the `lost` one
    /// lacks, with no restore of that to explain it.
    pub(super) async fn is_copy_ahead(
        &self,
        own: &Tip<Control>,
        lost: &LostStore<'_>,
        regions: &[LostRegion],
    ) -> Result<bool> {
        // Release 0.2.0 named no history, so only the regions show its restores.
        let is_replaced = lost.control.state.restored_version() > own.state.restored_version()
            || regions.iter().any(|region| region.was_restored);
        if lost.restored != RestoredStore::Copy || is_replaced {
            return Ok(false);
        }
        let Some(common) = lost.common else { return Ok(own.slot > lost.control.slot) };
        let decided = self.control.find(common + 1..=own.slot, |slot| is_decision(&slot.entry));
        Ok(regions.iter().any(|region| region.backup_goes_on) || decided.await?.is_some())
    }

    /// What operators have decided in the restored store after the `common` slot, up to `tip`, as far
    /// as that holds against the `lost` store.
    pub(super) async fn edited_since(
        &self,
        common: Option<u64>,
        tip: &Tip<Control>,
        lost: &LostStore<'_>,
    ) -> Result<Edited> {
        let mut edited = Edited::default();
        let Some(common) = common else {
            match lost.restored {
                RestoredStore::Copy => {}
                RestoredStore::Successor => edited = Edited::all_of(&tip.state),
                // A token that the lost store has never ended is still good, or else newer.
                RestoredStore::Snapshot => edited.keep_tokens_of(&tip.state),
            }
            return Ok(edited);
        };
        for number in common + 1..=tip.slot {
            let slot = self.control.read(number, number).await?.remove(0);
            if slot.entry.author.is_none_or(|by| by.action != Action::Restore) {
                edited.note(&slot.entry);
            }
        }
        if lost.restored == RestoredStore::Copy && common < tip.slot {
            match lost.edited_since_loss(common).await? {
                Some(later) => edited.yield_to(&later),
                None => edited = Edited::default(),
            }
        }
        Ok(edited)
    }
}

impl LostStore<'_> {
    /// Whether the restored store, whose control log ends at `own_slot`, has all its slots and more.
    pub fn is_behind(&self, own_slot: u64, regions: &[LostRegion]) -> bool {
        self.common == Some(self.control.slot)
            && regions.iter().all(|region| region.common == Some(region.head.slot))
            && (own_slot > self.control.slot || regions.iter().any(|region| region.backup_goes_on))
    }

    /// What it has decided after the slot `common`, if a restore has accepted a loss since. Otherwise
    /// it has taken in all that the history which it replaced had decided.
    pub async fn edited_since_loss(&self, common: u64) -> Result<Option<Edited>> {
        let (mut edited, mut has_lost) = (Edited::default(), false);
        for number in common + 1..=self.control.slot {
            let slot = match self.cloud.control.read(number, number).await {
                // The examination has listed that as a loss.
                Err(Error::Damaged(_)) => continue,
                slots => slots?.remove(0),
            };
            has_lost |= slot.entry.edits.iter().any(|edit| matches!(edit, Edit::MayLackTokens));
            edited.note(&slot.entry);
        }
        Ok(has_lost.then_some(edited))
    }
}

/// Whether a slot of the control log comes from a request, and not from a restore or a switch of format.
fn is_decision(entry: &Entry) -> bool {
    match entry.author {
        Some(by) => by.action != Action::Restore,
        None => entry.edits.iter().any(|edit| !matches!(edit, Edit::History(_))),
    }
}
