//! The end of some runs: the store goes back to a backup, and an operator restores it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellsync::{Error, SyncOptions};
use cellsync_cloud::Error::{Gone, Unavailable};
use cellsync_cloud::api::{Carried, Restore, Restored};
use futures::future::try_join_all;
use object_store::memory::InMemory;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::admin::Reply;
use crate::cluster::StoreBackup;
use crate::faults::Fault;
use crate::model::{Mode, Tag};
use crate::run::{Run, SPARE};
use crate::tablet::{SYNC_TIME, Tablet};
use crate::world::REGIONS;

/// Within this, every node knows that the cloud is closed, or that it is open again.
pub(super) const NEWS_OF_CLOSURE: Duration = Duration::from_secs(1);
/// How often an operator runs a restore that a running node's collection has overtaken.
const RESTORE_ATTEMPTS: u32 = 2;

/// Where the two histories part.
#[derive(Default)]
struct Fork {
    backup_time: Duration,
    /// Tablets had had all their writes confirmed by then.
    time: Duration,
    /// Whether nodes ran on the backup for a while before it was restored.
    has_served: bool,
    /// Every write after the fork has a higher tag.
    last_tag: Tag,
    /// The writes that the backup has replaced, less those that a rollback which was carried over
    /// has brought back.
    ended: BTreeSet<Tag>,
    /// Those of them that ended only as records, since a rollback undid their promotion.
    held_again: BTreeSet<Tag>,
    /// In each region, the ids that the lost history removed, as far as that was carried over.
    deleted: BTreeMap<&'static str, BTreeSet<String>>,
    /// The regions of which every tablet's confirmed writes were carried over.
    whole: BTreeSet<&'static str>,
    /// The highest version that any tablet has seen.
    issued: u64,
}

impl Fork {
    /// Checks what the cloud has `shown`, or a `tablet`.
    fn check_deletes(
        &self,
        region: &str,
        shown: &BTreeMap<String, Tag>,
        tablet: Option<&str>,
    ) -> Result<()> {
        let mut deleted = self.deleted.get(region).into_iter().flatten();
        let revived = deleted.find(|id| shown.get(*id).is_some_and(|&tag| tag < self.last_tag));
        ensure!(revived.is_none(), "{revived:?} is back, though its delete was carried over");
        let is_held = |id: &str, tag| {
            self.held_again.contains(tag) && tablet.is_some_and(|name| id.starts_with(name))
        };
        let ended = shown.iter().find(|&(id, tag)| self.ended.contains(tag) && !is_held(id, tag));
        ensure!(ended.is_none(), "{ended:?} is back, though the backup had ended it");
        Ok(())
    }
}

impl Run {
    pub async fn restore(&mut self) -> Result<()> {
        let (world, sim) = (self.world.clone(), self.world.sim.clone());
        self.admin.revoke(SPARE, false).await.required()?;
        self.tablets.iter_mut().for_each(Tablet::stop);
        let (lost, backup) = self.cluster.go_back();
        let (backup_time, time, last_tag) = (backup.taken_at, sim.elapsed(), world.new_tag());
        let mut fork = Fork { backup_time, time, last_tag, ..Fork::default() };
        world.is_unrestored.store(true, Relaxed);
        self.cluster.heal().await?;
        fork.has_served = sim.chance(0.6);
        if fork.has_served {
            self.meet_old_store(fork.time).await?;
        }
        let versions = self.tablets.iter().flat_map(|tablet| tablet.acknowledged.values());
        fork.issued = versions.max().copied().unwrap_or_default();

        // Tablets keep out of the way, so that the cloud is seen as the restore has left it.
        self.tablets.iter().for_each(|tablet| tablet.set_offline(true));
        let carried = self.run_restore_command(lost).await?;
        sleep(NEWS_OF_CLOSURE).await;
        fork.held_again.extend(backup.regions.iter().flat_map(|it| &it.held_again));
        match &carried {
            Some(carried) => self.note_carried(&mut fork, &backup, carried)?,
            None => fork.ended.extend(backup.regions.iter().flat_map(|it| &it.replaced)),
        }
        if sim.has_injected(Fault::RegionDeleted) && !fork.whole.contains(REGIONS[1]) {
            self.admin.create_region(REGIONS[1]).await?;
        }
        for (region, backup) in REGIONS.into_iter().zip(&backup.regions) {
            let (version, records) = self.admin.search(region).await?.required()?;
            ensure!(version > fork.issued, "a restore reused a version of {region}");
            fork.check_deletes(region, &records, None)?;
            world.model(region).restored(backup, fork.whole.contains(region), version, &records)?;
            self.admin.everything(region).await?.required()?;
        }
        world.is_unrestored.store(false, Relaxed);
        self.check_carried_feeds(&fork).await?;
        if carried.is_none() {
            try_join_all(self.tablets.iter_mut().map(Tablet::enrol_again)).await?;
        }
        for tablet in &mut self.tablets {
            (tablet.is_reenrolled, tablet.has_synced) = (false, false);
            tablet.set_offline(false);
        }

        if sim.chance(0.5) {
            tokio::try_join!(
                biased;
                world.fault_period(1000..15_000),
                self.cluster.inject_faults(),
                try_join_all(self.tablets.iter_mut().map(Tablet::work)),
            )?;
            self.heal().await?;
        }
        self.catch_up().await?;
        self.check_restored(&fork).await
    }

    /// Returns what it has carried over from the `lost` store, unless the operator did without that.
    async fn run_restore_command(&mut self, lost: Arc<InMemory>) -> Result<Option<Carried>> {
        let (admin, sim) = (self.admin.clone(), self.world.sim.clone());
        let reply = admin.call::<Value>("POST", "restore", json!({})).await;
        ensure!(
            matches!(reply, Reply::Refused(..)),
            "a restore undoes deletes without being told to"
        );
        if sim.chance(0.5) || !sim.allows(Fault::LostStoreCarriedOver) {
            let restore = || admin.call::<Value>("POST", "restore", json!({"accept_loss": true}));
            if self.interrupts(restore()).await {
                self.restart_nodes().await?;
            }
            return restore().await.required().map(|_| None);
        }
        sim.record(Fault::LostStoreCarriedOver);
        if self.interrupts(self.restore_after(&lost, false)).await {
            self.restart_nodes().await?;
        }
        // What lies beyond a retention can't be carried over, and the operator must accept that.
        let restored = match self.restore_after(&lost, false).await {
            Err(cellsync_cloud::Error::Conflict(why)) if why.contains("can't all be carried") => {
                let restored = self.restore_after(&lost, true).await?;
                let is_whole = restored.carried.iter().all(|carried| carried.faults.is_empty());
                ensure!(!is_whole, "a restore was refused for nothing: {why}");
                restored
            }
            restored => restored?,
        };
        sim.trace(format_args!("{restored:?}"));
        let carried = restored.carried.context("a restore doesn't say what it has carried over")?;
        if carried.faults.is_empty() && !self.world.short_retention && sim.chance(0.5) {
            let Restored { carried: mut again, left_out, .. } =
                self.restore_after(&lost, false).await?;
            let first = restored.left_out;
            ensure!(left_out == first, "a second restore leaves out {left_out:?}, not {first:?}");
            // It may list the snapshot's own writes once more.
            again.iter_mut().for_each(|again| again.kept.retain(|it| !carried.kept.contains(it)));
            ensure!(again == Some(Carried::default()), "a second restore carried {again:?}");
        }
        sleep(NEWS_OF_CLOSURE).await;
        ensure!(!admin.is_token_accepted(&self.spare_token).await?, "a revoked token works again");
        Ok(Some(carried))
    }

    /// Restores the store from the `lost` one, and again if a node's collection has overtaken that.
    pub(super) async fn restore_after(
        &self,
        lost: &Arc<InMemory>,
        accept_loss: bool,
    ) -> cellsync_cloud::Result<Restored> {
        let node = self.cluster.node().expect("the cluster has healed");
        let restore =
            || node.restore_after(lost.clone(), Restore { accept_loss, ..Restore::default() });
        for _ in 1..RESTORE_ATTEMPTS {
            match restore().await {
                Err(Gone(_) | Unavailable(_)) if self.world.short_retention => {}
                outcome => return outcome,
            }
        }
        restore().await
    }

    /// In some runs, starts a `restore` and gives it up. Says whether it was still under way then.
    pub(super) async fn interrupts(&self, restore: impl Future) -> bool {
        let sim = &self.world.sim;
        let is_planned = sim.allows(Fault::RestoreInterrupted) && sim.chance(0.3);
        is_planned && timeout(sim.millis(0..4000), restore).await.is_err()
    }

    pub(super) async fn restart_nodes(&mut self) -> Result<()> {
        self.world.sim.record(Fault::RestoreInterrupted);
        self.cluster.stop();
        self.cluster.heal().await
    }

    /// Holds each region to all of the lost history's removals. One is excused only if the restore
    /// has reported it, and it or its version has passed a retention.
    fn note_carried(&self, fork: &mut Fork, backup: &StoreBackup, carried: &Carried) -> Result<()> {
        let (world, mut faults) = (&self.world, carried.faults.clone());
        let has_expired = world.has_expired(backup.taken_at, world.sim.elapsed());
        let was_deleted = world.sim.has_injected(Fault::RegionDeleted);
        let is_too_old = |fault: &String| {
            let is_deletion = was_deleted && fault.ends_with("deleted in the time that is gone");
            has_expired && (is_deletion || fault.ends_with("the logs' retention"))
        };
        for (region, backup) in REGIONS.into_iter().zip(&backup.regions) {
            let model = world.model(region);
            let is_whole = !faults.iter().any(|it| it.contains(&format!(" to {region} can't")));
            let is_rollback = |fault: &mut String| {
                let target = fault.split_once("version ");
                let target = target.and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
                let Some(version) = target else { return false };
                let now = world.sim.elapsed();
                let age = model.age_of_version(version).unwrap_or(now);
                let has_left_log = world.has_expired(now - age, now);
                let lacks_version = if fault.ends_with("is no longer kept") {
                    // Versions expire before the restore, if a node runs on the snapshot, but never during it.
                    (has_expired && has_left_log)
                        || (fork.has_served && age > world.rollback_window)
                } else {
                    // One that goes back into the collected part of the lost log undoes unknown writes.
                    has_left_log && !is_whole && fault.contains("the one to version ")
                };
                fault.starts_with(&format!("the rollbacks of {region} "))
                    && model.has_rollbacks_after(backup)
                    && lacks_version
            };
            let lacks_rollback = faults.extract_if(.., is_rollback).count() > 0;
            fork.ended.extend(model.still_replaced(backup));
            fork.held_again.extend(model.held_again_since(backup));
            if is_whole {
                let removed = model.removed_by_rollbacks().filter(|_| !lacks_rollback);
                fork.whole.insert(region);
                fork.deleted.insert(region, model.deleted().into_iter().chain(removed).collect());
            } else {
                let mut deleted = model.deleted();
                let made_at = |id: &str| world.sim.elapsed() - model.age_of_last_write(id);
                deleted.retain(|id| !world.has_expired(made_at(id), fork.time));
                fork.deleted.insert(region, deleted);
            }
        }
        ensure!(faults.iter().all(is_too_old), "a restore lost {faults:?}");
        Ok(())
    }

    /// What the lost feed had is back at once, whatever has become of the tablets.
    async fn check_carried_feeds(&self, fork: &Fork) -> Result<()> {
        for &region in &fork.whole {
            let feed = self.admin.whole_feed(region).await?;
            let mut dropped = &self.world.model(region).feed() - &feed;
            dropped.retain(|&tag| !self.may_have_left_feed(tag, fork.time));
            ensure!(dropped.is_empty(), "the restore dropped {dropped:?} from {region}'s feed");
        }
        Ok(())
    }

    /// Whether a capture may have been logged before `time`, and have passed the retention since.
    fn may_have_left_feed(&self, tag: Tag, time: Duration) -> bool {
        let (world, now) = (&self.world, self.world.sim.elapsed());
        world.first_sent_at(tag).is_some_and(|at| at < time && world.has_expired(at, now))
    }

    /// Before the operator acts, a tablet may be refused or told of a fork, but keeps what it has.
    /// Once one has been told, the cloud takes no write.
    async fn meet_old_store(&mut self, put_back_at: Duration) -> Result<()> {
        let (admin, world, sim) = (self.admin.clone(), self.world.clone(), self.world.sim.clone());
        let mut forks = BTreeMap::new();
        for region in REGIONS {
            forks.insert(region, admin.reuse_versions(region).await?);
        }
        for tablet in &mut self.tablets {
            let engine = tablet.healthy_engine()?;
            let (before, was) = (tablet.check_view(&engine)?, engine.status());
            let outcome = engine.sync(SyncOptions::within(SYNC_TIME)).await;
            let (after, is) = tablet.contents(&engine)?;
            match &outcome {
                Ok(_) => {}
                Err(Error::Forked(_)) => {
                    // The snapshot may have filled the slot that a witness names, and collected it.
                    let may_lack_evidence = world.has_expired(put_back_at, sim.elapsed());
                    sleep(NEWS_OF_CLOSURE).await;
                    if admin.is_closed(REGIONS[0]).await? {
                        sim.record(Fault::CloudClosed);
                    } else {
                        ensure!(may_lack_evidence, "a fork leaves the cloud open");
                    }
                }
                Err(Error::Unauthorized(_)) if tablet.is_reenrolled => {}
                Err(error) => bail!("{} fails to sync: {error}", tablet.name),
            }
            for &region in &tablet.regions {
                let (old, new) = (was.versions[region], is.versions.get(region).copied());
                let new = new.with_context(|| format!("{} has dropped {region}", tablet.name))?;
                let has_followed = old > forks[region] && (new > old || outcome.is_ok());
                ensure!(!has_followed, "{} follows a fork of {region}", tablet.name);
                let is_changed = new == old && after[region] != before[region];
                ensure!(!is_changed, "{}'s {region} changed within one version", tablet.name);
            }
            tablet.check_view(&engine)?;
        }
        Ok(())
    }

    /// Each tablet has the new history, and that has what the tablets could send again.
    async fn check_restored(&mut self, fork: &Fork) -> Result<()> {
        let (mut feeds, mut clouds, mut lost) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for region in REGIONS {
            let (_, cloud) = self.admin.everything(region).await?.required()?;
            fork.check_deletes(region, &cloud, None)?;
            let feed = self.admin.whole_feed(region).await?;
            let model = self.world.model(region);
            let was_deleted =
                |tag| region == REGIONS[1] && self.sent_before_deletion.contains(&tag);
            // Only an acknowledgement lets a held capture expire, and none has followed the fork.
            let expiring_until = if model.mode == Mode::Holds { fork.time } else { Duration::MAX };
            let is_lost = |&(_, tag): &(String, Tag)| {
                !feed.contains(&tag)
                    && !self.may_have_left_feed(tag, expiring_until)
                    && !was_deleted(tag)
            };
            lost.extend(model.kept_captures().filter(is_lost));
            // A shared capture that nothing had replaced is a record again, once it is in the feed.
            for (id, tag) in
                model.standing_writes().into_iter().filter(|_| model.mode == Mode::Shares)
            {
                let is_missing = |tag| feed.contains(&tag) && cloud.get(&id) != Some(&tag);
                ensure!(!tag.is_some_and(is_missing), "the restored {region} lacks {id}");
            }
            feeds.insert(region, feed);
            clouds.insert(region, cloud);
        }

        for number in 0..self.tablets.len() {
            let engine = self.tablets[number].healthy_engine()?;
            let contents = self.tablets[number].check_view(&engine)?;
            let (tablet, status) = (&self.tablets[number], engine.status());
            ensure!(status.regions == tablet.regions, "{} has other regions", tablet.name);
            for &region in &tablet.regions {
                let (cloud, model) = (&clouds[region], self.world.model(region));
                let standing = model.standing_writes();
                fork.check_deletes(region, &contents[region], Some(&tablet.name))?;
                // Unless it is carried over, a delete that has outlived the tablet's retention,
                // or a wipe, is lost with the store.
                let is_kept = tablet.keeps_writes() || fork.whole.contains(region);
                // A delete that can no longer be sent again still holds on its own tablet.
                let is_hidden = |id: &str| {
                    !is_kept
                        && model.is_in_doubt(id)
                        && model.has_deleted(&tablet.name, id, cloud[id])
                };
                let lacks =
                    cloud.keys().find(|id| !contents[region].contains_key(*id) && !is_hidden(id));
                ensure!(lacks.is_none(), "{} lacks {lacks:?}", tablet.name);
                for (id, &tag) in &contents[region] {
                    let is_own = id.starts_with(&tablet.name);
                    ensure!(
                        !(is_own && is_kept && standing.get(id) == Some(&None)),
                        "{id} is back"
                    );
                    if cloud.get(id) != Some(&tag) {
                        ensure!(is_own, "{} still has {id}", tablet.name);
                        let acknowledged_until =
                            if fork.whole.contains(region) { fork.time } else { fork.backup_time };
                        let is_held = model.mode != Mode::Shares
                            && (feeds[region].contains(&tag)
                                || self.may_have_left_feed(tag, acknowledged_until));
                        let is_replaced = model.is_replaced_by_tablet(id, tag);
                        if !is_held && !tablet.had_let_go(tag, fork, is_replaced) {
                            lost.insert((id.clone(), tag));
                        }
                    }
                }
            }
            let is_carried = |tag| {
                let mut whole = fork.whole.iter();
                whole
                    .any(|region| self.world.model(region).captures_of(&tablet.name).contains(&tag))
            };
            lost.retain(|&(_, tag)| is_carried(tag) || !tablet.may_have_wiped(tag, fork));
            tablet.check_losses(&lost)?;
        }
        Ok(())
    }
}

impl Tablet {
    /// Whether an old disk may have brought back a capture that the tablet no longer had when it sent
    /// its later writes again. That was confirmed before the fork, and had then outlived the
    /// retention, or been replaced by the tablet itself and dropped from a full disk.
    fn had_let_go(&self, tag: Tag, fork: &Fork, is_replaced: bool) -> bool {
        let sent_at = self.world.first_sent_at(tag);
        sent_at.zip(self.rolled_back_at).is_some_and(|(sent_at, rolled_back_at)| {
            let has_expired = sent_at + self.retention() < rolled_back_at;
            self.uploads().contains(&tag)
                && sent_at < fork.time
                && (has_expired || (is_replaced && self.has_been_full))
        })
    }

    /// A wipe erases the confirmed captures, so an operator who does without the lost store loses them.
    fn may_have_wiped(&self, tag: Tag, fork: &Fork) -> bool {
        self.may_be_wiped()
            && self.uploads().contains(&tag)
            && self.world.first_sent_at(tag).is_some_and(|at| at < fork.time)
    }
}
