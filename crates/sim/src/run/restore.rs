//! The end of some runs: the store goes back to a backup, and an operator restores it.
//!
//! The model describes the history that was lost, so here tablets are held to the cloud.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellsync::{Error, SyncOptions};
use cellsync_cloud::api::{Carried, Restore};
use futures::future::try_join_all;
use object_store::memory::InMemory;
use serde_json::{Value, json};

use crate::admin::Reply;
use crate::faults::Fault;
use crate::model::{Backup, Mode, Tag};
use crate::run::{Run, SPARE};
use crate::tablet::{SYNC_TIME, Tablet};
use crate::world::REGIONS;

/// Where the two histories part.
struct Fork {
    /// Tablets had had all their writes confirmed by then.
    time: Duration,
    /// The writes that the backup has replaced, less those that a rollback which was carried over
    /// has brought back.
    ended: BTreeSet<Tag>,
    /// In each region, the ids that the lost history removed, as far as that was carried over.
    deleted: BTreeMap<&'static str, BTreeSet<String>>,
    /// The regions of which every tablet's confirmed writes were carried over.
    whole: BTreeSet<&'static str>,
    /// The highest version that any tablet has seen.
    issued: u64,
}

impl Fork {
    fn check_deletes(&self, region: &str, shown: &BTreeMap<String, Tag>) -> Result<()> {
        let mut deleted = self.deleted.get(region).into_iter().flatten();
        let revived = deleted.find(|id| shown.contains_key(*id));
        ensure!(revived.is_none(), "{revived:?} is back, though its delete was carried over");
        Ok(())
    }
}

impl Run {
    pub async fn restore(&mut self) -> Result<()> {
        self.admin.revoke(SPARE, false).await.required()?;
        let (time, (lost, backups)) = (self.world.sim.elapsed(), self.cluster.go_back());
        let issued = self.meet_old_store().await?;
        // The operator repeats the assignments that were lost, so captures for them are taken.
        for tablet in self.tablets.iter().filter(|tablet| tablet.is_reassigned) {
            for regions in [&REGIONS[..1], &REGIONS[1..], &tablet.regions] {
                self.admin.assign(&tablet.name, regions).await.required()?;
            }
        }
        let carried = self.run_restore_command(lost).await?;
        let (ended, deleted, whole) = Default::default();
        let mut fork = Fork { time, ended, deleted, whole, issued };
        match carried {
            Some(carried) => self.note_carried(&mut fork, &backups, carried)?,
            None => fork.ended.extend(backups.into_iter().flat_map(|backup| backup.replaced)),
        }
        if self.world.sim.has_injected(Fault::RegionDeleted) && !fork.whole.contains(REGIONS[1]) {
            self.admin.create_region(REGIONS[1]).await?;
        }
        self.check_carried_feeds(&fork).await?;

        if self.world.sim.chance(0.5) {
            tokio::try_join!(
                biased;
                self.world.fault_period(1000..15_000),
                self.cluster.inject_faults(),
                try_join_all(self.tablets.iter_mut().map(Tablet::work_unmodelled)),
            )?;
            self.heal().await?;
            self.tablets.iter_mut().try_for_each(Tablet::end_bad_sector)?;
        } else {
            self.cluster.finish_upgrade().await;
        }
        // The first round uploads what the second must find everywhere.
        for _ in 0..2 {
            for tablet in &mut self.tablets {
                let engine = tablet.healthy_engine()?;
                tablet.scrub(&engine)?;
                engine.sync(SyncOptions::within(SYNC_TIME)).await?;
            }
        }
        self.check_restored(&fork).await
    }

    /// Returns what it has carried over from the `lost` store, unless the operator did without that.
    async fn run_restore_command(&self, lost: Arc<InMemory>) -> Result<Option<Carried>> {
        let (admin, sim) = (&self.admin, &self.world.sim);
        let reply = admin.call::<Value>("POST", "restore", json!({})).await;
        ensure!(
            matches!(reply, Reply::Refused(..)),
            "a restore undoes deletes without being told to"
        );
        if sim.chance(0.5) || !sim.allows(Fault::LostStoreCarriedOver) {
            admin
                .call::<Value>("POST", "restore", json!({"accept_loss": true}))
                .await
                .required()?;
            return Ok(None);
        }
        sim.record(Fault::LostStoreCarriedOver);
        let node = self.cluster.node().context("no node is running")?;
        let restore = |accept_loss| {
            node.restore_after(lost.clone(), Restore { accept_loss, ..Restore::default() })
        };
        // What lies beyond a retention can't be carried over, and the operator must accept that.
        let restored = match restore(false).await {
            Err(cellsync_cloud::Error::Conflict(why)) if why.contains("can't all be carried") => {
                let restored = restore(true).await?;
                let is_whole = restored.carried.iter().all(|carried| carried.faults.is_empty());
                ensure!(!is_whole, "a restore was refused for nothing: {why}");
                restored
            }
            restored => restored?,
        };
        sim.trace(format_args!("{restored:?}"));
        if restored.carried.as_ref().is_some_and(|carried| carried.faults.is_empty())
            && !self.world.short_retention
            && sim.chance(0.5)
        {
            let again = restore(false).await?.carried;
            ensure!(again == Some(Carried::default()), "a second restore carried {again:?}");
        }
        ensure!(!admin.is_token_accepted(&self.spare_token).await?, "a revoked token works again");
        restored.carried.context("a restore doesn't say what it has carried over").map(Some)
    }

    /// Holds each region to all of the lost history's removals, except those that the restore says
    /// it couldn't carry over. With a long retention, those can only be a lost rollback's or
    /// deletion's.
    fn note_carried(&self, fork: &mut Fork, backups: &[Backup], carried: Carried) -> Result<()> {
        let mut faults = carried.faults;
        for (region, backup) in REGIONS.into_iter().zip(backups) {
            let model = self.world.model(region);
            let rollbacks = format!("the rollbacks of {region} ");
            let is_rollbacks = |fault: &mut String| {
                fault.starts_with(&rollbacks) && model.has_rollbacks_after(backup)
            };
            let lacks_rollback = faults.extract_if(.., is_rollbacks).count() > 0;
            fork.ended.extend(model.still_replaced(backup));
            if !faults.iter().any(|fault| fault.contains(&format!(" {region} can't"))) {
                let removed = model.removed_by_rollbacks().filter(|_| !lacks_rollback);
                fork.whole.insert(region);
                fork.deleted.insert(region, model.deleted().into_iter().chain(removed).collect());
            }
            // The snapshot has taken writes, so a deletion of the region is listed and not repeated.
            let deletion =
                format!("the writes to {region} can't all be carried over: the region was");
            if self.world.sim.has_injected(Fault::RegionDeleted) {
                faults.retain(|fault| !fault.starts_with(&deletion));
            }
        }
        ensure!(faults.is_empty() || self.world.short_retention, "a restore lost {faults:?}");
        Ok(())
    }

    /// What the lost feed had is back at once, whatever has become of the tablets.
    async fn check_carried_feeds(&self, fork: &Fork) -> Result<()> {
        for &region in fork.whole.iter().filter(|_| !self.world.short_retention) {
            let feed = self.admin.whole_feed(region).await?;
            let dropped = &self.world.model(region).feed() - &feed;
            ensure!(dropped.is_empty(), "the restore dropped {dropped:?} from {region}'s feed");
        }
        Ok(())
    }

    /// Before the operator acts, a tablet may be refused or told of a fork, but keeps what it has.
    /// Returns the highest version that any has seen.
    async fn meet_old_store(&mut self) -> Result<u64> {
        self.tablets.iter_mut().for_each(Tablet::stop);
        self.cluster.heal().await?;
        let mut forks = BTreeMap::new();
        for region in REGIONS {
            forks.insert(region, self.admin.reuse_versions(region).await?);
        }
        try_join_all(self.tablets.iter_mut().map(Tablet::settle_enrolment)).await?;
        let mut issued = 0;
        for tablet in &mut self.tablets {
            let engine = tablet.healthy_engine()?;
            let (before, was) = tablet.contents(&engine)?;
            let outcome = engine.sync(SyncOptions::within(SYNC_TIME)).await;
            let (after, is) = tablet.contents(&engine)?;
            match &outcome {
                Ok(_) | Err(Error::Forked(_)) => {}
                Err(Error::Unauthorized(_)) if tablet.is_reassigned => {}
                Err(error) => bail!("{} fails to sync: {error}", tablet.name),
            }
            for &region in &tablet.regions {
                let (old, new) = (was.versions[region], is.versions[region]);
                ensure!(new >= old, "{} went back", tablet.name);
                let has_followed = old > forks[region] && (new > old || outcome.is_ok());
                ensure!(!has_followed, "{} follows a fork of {region}", tablet.name);
                let is_changed = new == old && after[region] != before[region];
                ensure!(!is_changed, "{}'s {region} changed within one version", tablet.name);
                issued = issued.max(new);
            }
        }
        Ok(issued)
    }

    /// Each tablet has the new history, and that has what the tablets could send again.
    async fn check_restored(&mut self, fork: &Fork) -> Result<()> {
        let (mut feeds, mut owed) = (BTreeMap::new(), BTreeMap::new());
        for region in REGIONS {
            owed.insert(region, self.world.model(region).standing_writes());
            fork.check_deletes(region, &self.admin.search(region).await?.required()?.1)?;
            let was_deleted =
                region == REGIONS[1] && self.world.sim.has_injected(Fault::RegionDeleted);
            if !self.world.short_retention && !was_deleted {
                feeds.insert(region, self.admin.whole_feed(region).await?);
            }
        }
        let sent: BTreeSet<_> = self.tablets.iter().flat_map(Tablet::uploads).collect();
        // A feed that forgets can't show what arrived, but nothing that never set off did.
        let is_in_feed = |region, tag| feeds.get(region).unwrap_or(&sent).contains(&tag);
        let mut lost = BTreeSet::new();
        for region in REGIONS {
            let model = self.world.model(region);
            lost.extend(model.kept_captures().filter(|&(_, tag)| !is_in_feed(region, tag)));
        }

        for tablet in &mut self.tablets {
            let engine = tablet.healthy_engine()?;
            let (contents, status) = tablet.contents(&engine)?;
            for region in &tablet.regions {
                ensure!(status.versions[*region] > fork.issued, "a restore reused a version");
                let (_, cloud) = self.admin.search(region).await?.required()?;
                fork.check_deletes(region, &contents[region])?;
                // A shared capture that nothing had replaced is a record again, once it is in the feed.
                let mut standing = owed[region].iter().filter_map(|(id, tag)| Some((id, (*tag)?)));
                let is_missing = |&(id, tag): &(&String, Tag)| {
                    feeds.get(region).is_some_and(|feed| feed.contains(&tag))
                        && cloud.get(id) != Some(&tag)
                };
                let missing = standing
                    .find(is_missing)
                    .filter(|_| self.world.model(region).mode == Mode::Shares);
                ensure!(missing.is_none(), "the restored {region} lacks {missing:?}");
                let lacks = cloud.keys().find(|id| !contents[region].contains_key(*id));
                ensure!(lacks.is_none(), "{} lacks {lacks:?}", tablet.name);

                let holds = self.world.model(region).mode != Mode::Shares;
                for (id, &tag) in &contents[region] {
                    let is_own = id.starts_with(&tablet.name);
                    // Unless it is carried over, a delete that has outlived the tablet's retention,
                    // or a wipe, is lost with the store.
                    let is_resent = !self.world.short_retention && !tablet.may_be_wiped();
                    let standing =
                        owed[region].get(id).filter(|_| is_resent || fork.whole.contains(*region));
                    let is_deleted = is_own && standing == Some(&None);
                    ensure!(!is_deleted && !fork.ended.contains(&tag), "{id} is back");
                    if cloud.get(id) != Some(&tag) {
                        ensure!(is_own, "{} still has {id}", tablet.name);
                        let is_held = holds && is_in_feed(region, tag);
                        let is_replaced = self.world.model(region).is_replaced_by_tablet(id, tag);
                        if !is_held && !tablet.had_let_go(tag, fork, is_replaced) {
                            lost.insert((id.clone(), tag));
                        }
                    }
                }
            }
            let is_carried =
                |tag| fork.whole.iter().any(|region| self.world.model(region).has_write(tag));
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
        self.first_sent(tag).zip(self.rolled_back_at).is_some_and(|(sent_at, rolled_back_at)| {
            let has_expired = sent_at + self.retention() < rolled_back_at;
            sent_at < fork.time && (has_expired || (is_replaced && self.has_been_full))
        })
    }

    /// A wipe erases the confirmed captures, so an operator who does without the lost store loses them.
    fn may_have_wiped(&self, tag: Tag, fork: &Fork) -> bool {
        self.may_be_wiped() && self.first_sent(tag).is_some_and(|sent_at| sent_at < fork.time)
    }
}
