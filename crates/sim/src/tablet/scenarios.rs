//! Lasting conditions that a tablet must work through, with no other fault to excuse it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellsync::{Engine, ErrorKind};
use cellsync_host::Disk;
use cellsync_protocol::MAX_UPLOAD_STREAMS;
use tokio::time::sleep;

use super::{RESERVE_BYTES, SYNC_TIME, Tablet, add_one};
use crate::admin::Admin;
use crate::faults::Fault;
use crate::model::Tag;
use crate::payload::Payload;

/// Several times what the largest region's download and its check need.
const MOST_SHORT_LIVES: u32 = 60;
/// From the confirmation of a delete until an online tablet no longer returns its record.
const DELETE_DELAY: Duration = Duration::from_secs(2);
/// A download may take half of the reserve, and needs three times its own size.
const LARGEST_STEP_ON_A_FULL_DISK: u64 = RESERVE_BYTES / 6;

impl Tablet {
    /// The index is damaged under the open device. Once its check has found that, it syncs with no
    /// restart.
    pub async fn repair_while_open(&mut self, damage: Fault) -> Result<()> {
        let engine = self.healthy_engine()?;
        for _ in
            0..self.world.sim.range(1..if damage == Fault::IndexSectorUnreadable { 4 } else { 30 })
        {
            self.damage_index(damage)?;
        }
        self.check_view(&engine)?;
        self.scrub(&engine)?;
        Admin(self.world.clone()).change(self.regions[0]).await?;
        self.catch_up().await.map(drop)
    }

    /// The app is killed soon after each start. Its syncs and its daily check must still end.
    pub async fn live_briefly(&mut self) -> Result<()> {
        let (world, region) = (self.world.clone(), self.regions[0]);
        world.sim.record(Fault::ShortLives);
        let engine = self.healthy_engine()?;
        self.add(&engine, 0.)?;
        let admin = Admin(world.clone());
        admin.change(region).await?;
        let wanted = admin.info(region).await?.required()?.version;
        self.stop();
        if world.sim.chance(0.3) {
            self.lose_indexes()?;
        } else {
            (0..5).try_for_each(|_| self.damage_index(Fault::IndexBitFlipped))?;
        }
        self.clock.skip_days(2);
        self.has_default_pace = true;

        let mut left = String::new();
        for _ in 0..MOST_SHORT_LIVES {
            let engine = self.healthy_engine()?;
            world.sim.sleep_ms(1200..1900).await;
            self.check_view(&engine)?;
            let (status, faults) = (engine.status(), self.folder_faults()?);
            let is_in_step = status.versions.get(region).is_some_and(|&version| version >= wanted);
            if is_in_step && status.complete && status.pending == 0 && faults.is_empty() {
                self.has_default_pace = false;
                self.damaged_indexes.clear();
                return Ok(());
            }
            left = format!("{faults:?}, {status:?}");
        }
        bail!("{} never finishes in short lives: {left}", self.name)
    }

    /// The app writes in more lives than one upload can name, and little of that lasts.
    pub async fn open_often(&mut self) -> Result<()> {
        let (world, region) = (self.world.clone(), self.regions[0]);
        world.sim.record(Fault::ManyOpens);
        self.bundle = None;
        for _ in 0..=MAX_UPLOAD_STREAMS {
            self.stop();
            let (engine, tag) = (self.healthy_engine()?, world.new_tag());
            let ids = add_one(&engine, &world, &format!("k{tag}"), tag)?;
            self.wrote(region, &[(&ids[0], Some(tag))], true);
            if world.sim.chance(0.8) {
                engine.delete(&ids)?;
                self.wrote(region, &[(&ids[0], None)], true);
            }
        }
        self.catch_up().await?;
        sleep(self.retention().min(Duration::from_secs(10))).await;
        let engine = self.healthy_engine()?;
        self.finish_upkeep(&engine)?;
        self.stop();
        let engine = self.healthy_engine()?;
        self.add(&engine, 0.)
    }

    /// Another app takes every free byte. Deletes still take effect, the cloud's and its own.
    pub async fn delete_on_a_full_disk(&mut self, fault: Fault) -> Result<()> {
        let (world, region) = (self.world.clone(), self.regions[0]);
        self.catch_up().await?;
        let (engine, admin) = (self.healthy_engine()?, Admin(world.clone()));
        self.finish_upkeep(&engine)?;
        self.disk.set_capacity(Some(self.disk.used_bytes()));
        self.has_been_full = true;
        // That excuses no failure of a delete.
        self.has_small_disk = false;
        let rounds = if fault == Fault::ManyDeletesOnFullDisk { world.sim.range(2..6) } else { 1 };
        for _ in 0..rounds {
            if world.sim.chance(0.3) {
                self.delete(&engine)?;
            }
            if world.sim.chance(0.3) {
                // It may refuse this download, which must not hold up the next.
                admin.import(region, 1).await?;
                drop(self.sync(&engine, SYNC_TIME).await?);
            }
            if admin.delete_one_of(region, &self.check_view(&engine)?[region]).await? {
                world.sim.record(fault);
                self.sync_on_a_full_disk(&engine).await?;
            }
        }
        self.disk.set_capacity(None);
        self.catch_up().await.map(drop)
    }

    /// Only a step that is too large for the reserve may be refused, as one that gives many records
    /// new codes is. Then the tablet says so, and its own deletes still work.
    async fn sync_on_a_full_disk(&mut self, engine: &Engine) -> Result<()> {
        self.observer.largest_step.store(0, Relaxed);
        if let Err(error) = self.sync(engine, SYNC_TIME).await? {
            let bytes = self.observer.largest_step.load(Relaxed);
            let is_excused =
                error.kind() == ErrorKind::DiskFull && bytes > LARGEST_STEP_ON_A_FULL_DISK;
            ensure!(is_excused, "{} fails to take a step of {bytes} bytes: {error}", self.name);
            let shown = engine.status().last_error.unwrap_or_default();
            ensure!(shown.contains("disk is full"), "its status says {shown:?}");
            self.delete(engine)?;
        }
        self.check_view(engine).map(drop)
    }

    /// The tablet is re-imaged, and its app makes the same keys again.
    pub async fn reuse_keys_on_a_new_image(&mut self) -> Result<()> {
        self.stop();
        self.empty_disk();
        self.catch_up().await?;
        let engine = self.healthy_engine()?;
        (0..5).try_for_each(|_| self.add_again(&engine))
    }

    /// The tablet is online, with nothing to do. A delete reaches it promptly, and a revocation stops
    /// a poll that was already waiting.
    pub async fn wait_for_news(&mut self) -> Result<()> {
        let (world, region) = (self.world.clone(), self.regions[0]);
        let admin = Admin(world.clone());
        world.sim.record(Fault::IdleTabletOnline);
        self.stop();
        self.has_default_pace = true;
        let engine = self.healthy_engine()?;
        self.has_default_pace = false;
        // Long enough, at times, for a held poll to need a keep-alive.
        world.sim.sleep_ms(10_000..70_000).await;
        if world.sim.chance(0.3) {
            self.revoke(false).await?;
        }
        admin.delete_one_of(region, &self.check_view(&engine)?[region]).await?;
        let sent = world.model(region).sent();
        sleep(DELETE_DELAY).await;
        self.check_view(&engine)?;
        if self.revoked_at.is_some() {
            return self.replace_token().await;
        }
        let version = engine.status().versions[region];
        world.model(region).covers(sent, version).context("a delete is slow to arrive")?;
        Ok(())
    }

    /// A wipe leaves nothing on the disk but the unconfirmed captures, which a new token uploads.
    pub async fn wipe(&mut self) -> Result<()> {
        self.world.sim.record(Fault::Wiped);
        self.revoke(true).await?;
        let (engine, first_unconfirmed) = (self.healthy_engine()?, self.world.new_tag());
        self.add(&engine, 0.)?;
        ensure!(self.sync(&engine, SYNC_TIME).await?.is_err(), "a wiped tablet syncs");
        self.finish_upkeep(&engine)?;
        let contents = self.check_view(&engine)?;
        let mut left: BTreeSet<Tag> =
            contents.values().flat_map(|all| all.values().copied()).collect();
        for (path, size) in self.disk.files() {
            left.extend(Payload::tags_in(&self.disk.open(&path)?.map(0..size)?));
        }
        // A capture that damage kept from being sent is unconfirmed too, and may have no other copy.
        let unsent = &self.captures_near_log_damage() - &self.uploads();
        left.retain(|tag| !unsent.contains(tag));
        let kept = left.split_off(&first_unconfirmed);
        let shown = contents.values().flat_map(|all| all.values());
        let shown = shown.filter(|tag| !unsent.contains(tag)).count();
        ensure!(shown > 0 && shown == kept.len(), "it searches {shown} of the captures {kept:?}");
        ensure!(left.is_empty(), "{} still has the records {left:?}", self.name);
        // An app that kept its bundle would bring the records back itself.
        self.bundle = None;
        self.replace_token().await
    }
}
