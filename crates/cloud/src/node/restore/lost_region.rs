//! One region of a lost store: what can be grafted, what must be salvaged, and what is lost.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_admin::{Carried, RegionSettings};
use cellsync_codec::Key;
use cellsync_region::{Act, Head, Region};
use cellsync_store::log::{ATTEMPTS, Divergence};
use cellsync_store::overtaken;
use futures::TryStreamExt;

use super::lost_store::{LostStore, Report, RestoredStore, TOO_OLD};
use super::own_writes::{WriteId, WriteSet};
use super::rewrites::Rewrites;
use crate::control::Control;
use crate::node::verify::{lacks_log, short_log};
use crate::node::{Cloud, Served};
use crate::{Error, Result};

/// The part of a lost region's log that the restored store lacks.
pub(super) struct LostRegion {
    pub name: String,
    pub log: Arc<Region>,
    /// What its readable slots add up to.
    pub head: Head,
    /// The last slot that both logs have, unless they no longer reach back to that.
    pub common: Option<u64>,
    /// The first slot that is salvaged. It is past the end if there is none.
    pub first_salvaged: u64,
    /// The version before that slot, if the restored store has or is about to graft it.
    pub fork_version: Option<u64>,
    /// Whether one of the slots that it still keeps can't be read.
    pub has_hole: bool,
    /// The adds that it has held. They count as held even where a snapshot has shared them.
    pub held: WriteSet,
    /// Whether the restored store has slots that it lacks, other than a restore's.
    pub backup_goes_on: bool,
    /// Whether it has been restored since the logs parted.
    pub was_restored: bool,
    /// The settings that an operator has chosen in it since then.
    pub chosen: RegionSettings,
    /// As in [`Survey`].
    promoted: Vec<String>,
    rewrites: Rewrites,
    graft: Option<Graft>,
}

impl LostRegion {
    pub fn needs_salvage(&self) -> bool {
        self.first_salvaged <= self.head.slot
    }
}

struct Graft {
    backup: Head,
    end: Head,
    counts: Carried,
    /// The place in the feed of the first of the backup's captures whose promotion it undoes.
    first_unpromoted: Option<u64>,
}

/// What one reading of the lost slots has found.
#[derive(Default)]
struct Survey {
    /// The first slot that can't be grafted, and what the slots before it did.
    obstacle: Option<u64>,
    counts: Carried,
    damage: Vec<Error>,
    held: WriteSet,
    /// The ids that it promotes before it has held them itself.
    promoted: Vec<String>,
    has_restore: bool,
    chosen: RegionSettings,
    /// Each slot with a rollback, and the version that it went back to.
    rollbacks: Vec<(u64, u64)>,
}

impl Cloud {
    /// Reads all that the `lost` store has of a region and this one lacks. It writes nothing.
    pub(super) async fn examine_region(
        &self,
        name: &str,
        lost: &LostStore<'_>,
        report: &mut Report,
    ) -> Result<Option<LostRegion>> {
        let (own, log, what) = (self.region(name), lost.cloud.region(name), writes_to(name));
        let backup = own.head().await?;
        if backup.slot == 0 && self.control.refresh().await?.state.regions.contains(name) {
            report.note_loss("the backup's records", lacks_log(name))?;
        }
        // Before its log, as the lost store of a drill goes on publishing.
        let (published, _) = lost.cloud.last_published(&lost.control.state, name).await?;
        let Some(Divergence { tip: head, common, fault }) =
            report.unless_lost(&what, own.log().compare(log.log()).await)?
        else {
            return Ok(None);
        };
        let floor = log.log().floor().await?;
        if common.is_none() {
            report.note_loss(&what, TOO_OLD)?;
            // The lost slots are not known to come after the backup.
            if floor < own.log().floor().await? {
                return Ok(None);
            }
        }
        let (_, skipped) = lost.cloud.last_published(&lost.control.state, name).await?;
        log.set_skipped_rollbacks(skipped.clone());
        let start = common.unwrap_or(floor - 1);
        let theirs = &lost.control.state;
        let served = theirs.collection().map(|_| lost.cloud.served(theirs, name)).transpose()?;
        // An earlier run may have grafted slots, and have stopped before it could name anything.
        let first_grafted = backup.state.lost_times.start_of_graft_up_to(start);
        let kept = match common {
            Some(_) => version_before(&own, &backup, first_grafted.unwrap_or(start + 1)).await?,
            None => 0,
        };
        let mut rewrites = Rewrites::after(kept);
        if let Some(first) = first_grafted {
            let mut slots = log.acts(first.max(floor)..=start);
            while let Some(slot) = slots.try_next().await? {
                for logged in &slot.acts {
                    rewrites.note(logged, served.as_deref()).await?;
                }
            }
        }
        let survey =
            survey(&log, start, &head, &skipped, (&mut rewrites, served.as_deref())).await?;

        let mut graft = None;
        if common == Some(backup.slot) {
            let last = survey.obstacle.map_or(head.slot, |slot| slot - 1);
            let end = log.log().leads_on_from(backup.clone(), last).await?;
            if end.slot > backup.slot && log.has_archives_after(&backup, &end).await? {
                let captures = end.state.captures - backup.state.captures;
                let counts = Carried { captures, ..survey.counts };
                let first_unpromoted = self.first_held(name, &backup, &survey.promoted).await?;
                graft = Some(Graft { backup: backup.clone(), end, counts, first_unpromoted });
            }
        }
        let first_salvaged = graft.as_ref().map_or(start, |graft| graft.end.slot) + 1;
        let fork_version = match (&graft, common) {
            (Some(graft), _) => Some(graft.end.state.version),
            (None, Some(slot)) if slot < backup.slot => {
                Some(own.log().read(slot + 1, slot + 1).await.map_err(overtaken)?[0].entry.version)
            }
            (None, common) => common.map(|_| backup.state.version),
        };
        let backup_goes_on = match common {
            Some(common) => self.goes_on_after(name, common).await?,
            None => false,
        };
        let has_hole = !survey.damage.is_empty();
        let region = LostRegion {
            name: name.into(),
            log,
            head,
            common,
            first_salvaged,
            fork_version,
            has_hole,
            held: survey.held,
            backup_goes_on,
            was_restored: survey.has_restore,
            chosen: survey.chosen,
            promoted: survey.promoted,
            rewrites,
            graft,
        };

        let short = lost_end(&region, published, lost);
        for cause in fault.or(short).filter(|_| !has_hole).into_iter().chain(survey.damage) {
            report.note_loss(&what, cause)?;
        }
        for &(_, to) in survey.rollbacks.iter().filter(|(slot, _)| *slot < first_salvaged) {
            report.unless_lost(&rollbacks_of(name), self.check_backup_keeps(name, to).await)?;
        }
        let deleted_slot = region.head.state.deleted_slot;
        if common.is_none() && (backup.slot + 1..first_salvaged).contains(&deleted_slot) {
            report.note_loss(&what, "the region was deleted in the time that is gone")?;
        }
        if survey.rollbacks.last().is_some_and(|&(slot, _)| slot >= first_salvaged) {
            Box::pin(self.salvage(&region, lost, true, report)).await?;
        }
        Ok(Some(region))
    }

    /// The place of the first of `ids` in a region's feed. Past damage, it may be any.
    async fn first_held(&self, name: &str, head: &Head, ids: &[String]) -> Result<Option<u64>> {
        if ids.is_empty() || head.state.captures == 0 {
            return Ok(None);
        }
        let served = self.served(&self.control.refresh().await?.state, name)?;
        match served.replay.first_held(head, ids).await {
            Err(Error::Damaged(_)) => Ok(Some(0)),
            found => found.map_err(overtaken),
        }
    }

    /// Checks that a lost rollback to `version` can be made, if that reaches into the backup's versions.
    async fn check_backup_keeps(&self, name: &str, version: u64) -> Result<()> {
        let control = &self.control.refresh().await?.state;
        if control.collection().is_none() {
            return Ok(());
        }
        let served = self.served(control, name)?;
        let (publication, history) = (&served.publication, &served.replay);
        if version >= publication.published(u64::MAX).await?.manifest.version {
            return Ok(());
        }
        match publication.keeps(version, history).await? {
            true => publication.check_readable(version, history).await,
            false => Err(Error::gone(format!("version {version} is no longer kept"))),
        }
    }

    /// Whether this store's log goes on after the slot `common` with one that no restore has written.
    async fn goes_on_after(&self, name: &str, common: u64) -> Result<bool> {
        let own = self.region(name);
        if own.head().await?.slot == common {
            return Ok(false);
        }
        let next = own.acts(common + 1..=common + 1).try_next().await?.unwrap_or_default();
        Ok(!next.acts.iter().any(|it| matches!(it.act, Act::Jump | Act::Restore)))
    }

    /// The last slot that a region has published, and the versions of the rollbacks that it has
    /// skipped. A damaged publication says nothing.
    pub(super) async fn last_published(
        &self,
        control: &Control,
        name: &str,
    ) -> Result<(u64, Vec<u64>)> {
        if control.collection().is_none() {
            return Ok(Default::default());
        }
        let publication = &self.served(control, name)?.publication;
        let read = async {
            let slot = publication.published(u64::MAX).await?.slot;
            Ok((slot, publication.skipped_rollbacks(u64::MAX).await?))
        };
        match read.await {
            Err(Error::Damaged(_)) => Ok(Default::default()),
            read => read,
        }
    }

    pub(super) async fn carry_region(
        &self,
        mut region: LostRegion,
        lost: &LostStore<'_>,
        report: &mut Report,
    ) -> Result<()> {
        let own = self.region(&region.name);
        for _ in 0..ATTEMPTS {
            if let Some(Graft { backup, end, counts, first_unpromoted }) = &region.graft {
                if !own.graft(backup, &region.log, end, *first_unpromoted).await? {
                    // A running node has written first.
                    match Box::pin(self.examine_region(&region.name, lost, report)).await? {
                        Some(again) => region = again,
                        None => return Ok(()),
                    }
                    continue;
                }
                report.count(counts);
                region.common = Some(end.slot);
            }
            let written_since = Box::pin(self.salvage(&region, lost, false, report)).await?;
            report.left_out.extend(region.rewrites.left_out(&region.name, &written_since));
            let slots = region.head.state.deleted_slot..=region.head.slot;
            let faults =
                Box::pin(own.carry_conflicts(&region.log, slots, region.first_salvaged)).await?;
            // They hold no write, so they are reported and stop nothing.
            report
                .carried
                .faults
                .extend(faults.into_iter().map(|it| format!("the listing of a conflict: {it}")));
            if region.graft.is_none() && !region.promoted.is_empty() {
                let head = own.head().await?;
                if let Some(place) = self.first_held(&region.name, &head, &region.promoted).await? {
                    own.refuse_cursors_past(place, region.common.unwrap_or(head.slot)).await?;
                }
            }
            return Ok(());
        }
        Err(own.log().contended())
    }

    /// Publishes what was carried over. A running node may have collected what a rollback needs.
    pub(super) async fn check_rollbacks_were_made(
        &self,
        control: &Control,
        name: &str,
        lost_version: u64,
        report: &mut Report,
    ) -> Result<()> {
        let served = self.served(control, name)?;
        let (head, _) = served.catch_up().await?;
        for version in served.publication.skipped_rollbacks(head.state.version).await? {
            let is_carried = version > lost_version || head.state.lost_times.has_version(version);
            if is_carried && version > control.restored_version() {
                let cause =
                    format!("what the one that made version {version} needs is damaged or gone");
                report.note_loss(&rollbacks_of(name), cause)?;
            }
        }
        Ok(())
    }
}

/// The version that a log had before a `slot`, which may be the one after its `head`. It is 0 if that
/// can't be read.
async fn version_before(region: &Region, head: &Head, slot: u64) -> Result<u64> {
    if slot > head.slot {
        return Ok(head.state.version);
    }
    Ok(region.log().readable_slot(slot).await?.map_or(0, |slot| slot.entry.version))
}

/// What shows that a lost log, which looks whole, has lost its last slots.
fn lost_end(region: &LostRegion, published: u64, lost: &LostStore<'_>) -> Option<Error> {
    let (name, end) = (&region.name, region.head.slot);
    let is_copy = lost.restored == RestoredStore::Copy;
    if published > end {
        Some(Error::damaged(format!(
            "it has published slot {published}, but its log ends at {end}"
        )))
    } else if end == 0 && lost.control.state.regions.contains(name) {
        Some(lacks_log(name))
    } else if is_copy && region.backup_goes_on && region.common == Some(end) {
        Some(Error::damaged(format!("its log ends at {end}, before the backup's does")))
    } else {
        short_log(name, end, lost.audited.region_slots.get(name).copied().unwrap_or(0))
    }
}

/// Reads the slots after `start`, with their bodies, and has `rewrites` take them in too.
async fn survey(
    log: &Arc<Region>,
    start: u64,
    head: &Head,
    skipped: &[u64],
    (rewrites, served): (&mut Rewrites, Option<&Served>),
) -> Result<Survey> {
    let (mut slots, mut survey) = (log.acts(start + 1..=head.slot), Survey::default());
    let mut held_keys = BTreeSet::new();
    while let Some(slot) = slots.try_next().await? {
        let is_damaged = slot.acts.iter().any(|logged| matches!(logged.act, Act::Unreadable(_)));
        // Published again, a rollback that was skipped and refused might take effect.
        if is_damaged || skipped.contains(&slot.version) {
            survey.obstacle.get_or_insert(slot.number);
        }
        let (counts, one) = (&mut survey.counts, u64::from(survey.obstacle.is_none()));
        for logged in slot.acts {
            rewrites.note(&logged, served).await?;
            match logged.act {
                Act::Unreadable(error) => survey.damage.push(error),
                Act::Upload(run) => {
                    let held = run.writes.iter().filter(|it| it.is_add && !run.shared);
                    held_keys.extend(held.clone().map(|add| Key::of(&add.id)));
                    held.for_each(|add| survey.held.insert(WriteId::of(&run, add)));
                    counts.deletes += one * run.writes.iter().filter(|it| !it.is_add).count() as u64
                }
                Act::Settings(set) if slot.has_verdict => {
                    survey.chosen.captures = set.captures.or(survey.chosen.captures);
                    survey.chosen.keep_captures = set.keep_captures.or(survey.chosen.keep_captures);
                }
                Act::Upsert(it) if logged.is_promotion && !held_keys.contains(&Key::of(&it.id)) => {
                    survey.promoted.push(it.id)
                }
                Act::Restore => survey.has_restore = true,
                Act::Remove(_) => counts.deletes += one,
                Act::DeleteRegion => counts.deleted_regions += one,
                Act::Rollback { to, until } if to < until => {
                    counts.rollbacks += one;
                    survey.rollbacks.push((slot.number, to));
                }
                _ => {}
            }
        }
    }
    Ok(survey)
}

pub(super) fn rollbacks_of(region: &str) -> String {
    format!("the rollbacks of {region}")
}

pub(super) fn writes_to(region: &str) -> String {
    format!("the writes to {region}")
}
