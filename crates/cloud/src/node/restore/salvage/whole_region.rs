//! Salvaging a rollback or a deletion of the region. Both spare the restored store's own writes.

use std::collections::BTreeSet;

use cellsync_admin::Action;
use cellsync_protocol::v2::Timestamp;
use cellsync_region::carried::{Removal, Writer};
use cellsync_region::history::Undo;
use cellsync_region::{Act, Head, LoggedAct, Salvaged, SlotActs};
use futures::TryStreamExt;

use super::{Progress, Salvage};
use crate::Result;
use crate::node::restore::own_writes::{Later, WriteId};

impl Salvage<'_> {
    /// Salvages a slot that has a rollback or a deletion.
    pub(super) async fn commit_whole(&mut self, slot: SlotActs) -> Result<()> {
        let slots = [slot];
        if slots[0].acts.iter().any(|logged| matches!(logged.act, Act::Rollback { .. })) {
            // A rollback has up to two steps, and a commit makes the first that is still due.
            self.commit(&slots).await?;
        }
        self.commit(&slots).await?;
        self.published_ids.take();
        Ok(())
    }

    /// Adds a rollback or a deletion to `commit`, in which it is alone.
    pub(super) async fn take_whole(
        &self,
        head: &Head,
        logged: &LoggedAct,
        commit: &mut Salvaged,
        progress: &mut Progress,
    ) -> Result<()> {
        let origin = logged.first_version();
        let is_new = !self.own.names.contains(&WriteId::Origin(origin));
        if let Act::Rollback { to, until } = logged.act {
            let lost = Undo { to, until: until.min(logged.version - 1) };
            if let Some(step) = self.rollback_step(head, lost, origin, progress).await? {
                commit.roll_back(step, origin);
                progress.carried.rollbacks += u64::from(is_new);
            }
        } else if is_new && !self.is_rehearsal {
            match !progress.is_past_own && self.own.has_more_than(&progress.passed) {
                true => self.delete_older_part(logged, commit, progress).await?,
                false => commit.delete_region(logged.timestamps.clone(), origin),
            }
            progress.carried.deleted_regions += 1;
        }
        progress.origins.insert(logged.version, origin);
        progress.passed.insert(WriteId::Origin(origin));
        Ok(())
    }

    /// What is still to do of a `lost` rollback. The restored store's own writes lie between the
    /// backup's and the salvaged ones, so the salvaged ones are undone first, and then the backup's.
    async fn rollback_step(
        &self,
        head: &Head,
        lost: Undo,
        origin: u64,
        progress: &mut Progress,
    ) -> Result<Option<Undo>> {
        let Undo { to, until } = lost;
        // What was salvaged has other versions here than it had in the lost store.
        let mut salvaged = progress.origins.range(to + 1..).filter(|(it, _)| **it <= until);
        let first = salvaged.find_map(|(_, origin)| self.own.version_of(*origin));
        let first = first.filter(|_| self.own.version_of(origin).is_none());
        let step = match (first, self.lost.fork_version) {
            (_, None) => None,
            (Some(first), _) => {
                let slot = self.log.slot_leaving(head, first - 1).await?;
                let is_in_between =
                    progress.origins.range(until + 1..).any(|(_, it)| *it != origin)
                        || self.has_office_written(slot).await?;
                (!is_in_between).then(|| Undo::to(first - 1))
            }
            (None, Some(fork)) => {
                let is_done = self.own.has_rollback(origin, to) || self.own.rolled_back.has(to + 1);
                if to >= until.min(fork) || is_done {
                    return Ok(None);
                }
                if !self.keeps(to).await? {
                    progress.expired_rollbacks.push(to);
                    return Ok(None);
                }
                // The writes of a history that the lost store had replaced are neither's to keep.
                let is_unclear = progress.is_past_own && self.has_office_written(self.fork).await?;
                (!is_unclear).then(|| Undo { to, until: until.min(fork) })
            }
        };
        progress.refused_rollbacks.extend(step.is_none().then_some(to));
        Ok(step)
    }

    async fn keeps(&self, version: u64) -> Result<bool> {
        let Some(served) = &self.served else { return Ok(true) };
        Ok(version >= served.publication.published(u64::MAX).await?.manifest.version
            || served.publication.keeps(version, &served.replay).await?)
    }

    async fn has_office_written(&self, after_slot: u64) -> Result<bool> {
        let found = self.log.admin_writes(after_slot).await?;
        Ok(!found.is_whole || found.writes.iter().any(|(_, by)| by.action != Action::Restore))
    }

    /// Makes a lost `deletion` a delete of each id, which yields to later writes as any lost delete does.
    async fn delete_older_part(
        &self,
        deletion: &LoggedAct,
        commit: &mut Salvaged,
        progress: &Progress,
    ) -> Result<()> {
        let published = self.published_ids.get_or_try_init(|| self.list_ids()).await?;
        let (mut ids, mut under_captures) = (Vec::new(), Vec::new());
        for id in BTreeSet::from_iter(published.iter().chain(self.own.ids())) {
            match self.later(id, Timestamp::NONE, progress) {
                Later::Nothing => ids.push(id.clone()),
                Later::HeldCaptures => {
                    let whole = Removal::whole(id.clone(), Writer::BackOffice);
                    under_captures
                        .push((Removal { ends_capture: false, ..whole }, Timestamp::NONE));
                }
                Later::Writes => {}
            }
        }
        let first_kept = match self.own.first_new_capture(&progress.passed) {
            Some((slot, at)) => {
                Some((slot, self.log.log().read(slot, slot).await?[0].entry.captures + at))
            }
            None => None,
        };
        let mut held_until = deletion.timestamps.by_device().clone();
        for (device, time) in self.own.new_held_captures(&progress.passed) {
            if let Some(until) = held_until.get_mut(device) {
                *until = time.saturating_sub(1).min(*until);
            }
        }
        held_until.retain(|_, until| *until > 0);
        let origin = deletion.first_version();
        commit.remove(under_captures, origin);
        let (spared, timestamps) =
            (self.own.first_new_captures(&progress.passed), deletion.timestamps.clone());
        commit.delete_older_part(ids, first_kept, held_until, spared, timestamps, origin);
        Ok(())
    }

    /// The ids of the region's records, and of the captures that the backup holds.
    async fn list_ids(&self) -> Result<Vec<String>> {
        let Some(served) = &self.served else { return Ok(Vec::new()) };
        served.catch_up().await?;
        let records = served.publication.clone().export();
        let ids = records.map_ok(|some| Vec::from_iter(some.into_iter().map(|it| it.id)));
        let mut ids = ids.try_concat().await?;
        let mut slots = self.log.acts(self.log.log().floor().await?..=self.fork);
        while let Some(slot) = slots.try_next().await? {
            for logged in slot.acts {
                if let Act::Upload(run) = logged.act
                    && !run.shared
                {
                    ids.extend(run.writes.into_iter().filter(|it| it.is_add).map(|it| it.id));
                }
            }
        }
        Ok(ids)
    }
}

/// Whether `act` needs a commit of its own.
pub(super) fn is_whole(act: &Act) -> bool {
    matches!(act, Act::DeleteRegion) || matches!(act, Act::Rollback { to, until } if to < until)
}
