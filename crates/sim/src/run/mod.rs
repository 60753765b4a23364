//! One run: work under faults, then healing, then proof that everything has converged.

mod files;
mod operations;
mod races;
mod restore;
mod scenarios;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::admin::{Admin, Feed};
use crate::cluster::Cluster;
use crate::model::{Mode, Tag};
use crate::tablet::{SYNC_TIME, Tablet};
use crate::world::{REGIONS, World};

/// Longer than any pause, and than any request or write can be on its way.
const SETTLING: Duration = Duration::from_secs(32);
const SPARE: &str = "spare";
const PROMISED_RECALL: f64 = 0.95;

pub(crate) struct Run {
    pub world: Arc<World>,
    pub cluster: Cluster,
    pub admin: Admin,
    pub tablets: Vec<Tablet>,
    feeds: [Feed; REGIONS.len()],
    /// The token of a tablet that is never switched on, to be revoked after a backup.
    spare_token: String,
    /// The captures that had been sent when the second region was deleted.
    sent_before_deletion: BTreeSet<Tag>,
}

impl Run {
    pub fn new(world: &Arc<World>) -> Run {
        let (cluster, admin) = (Cluster::new(world), Admin(world.clone()));
        Run {
            world: world.clone(),
            cluster,
            admin,
            tablets: Vec::new(),
            feeds: Default::default(),
            spare_token: String::new(),
            sent_before_deletion: BTreeSet::new(),
        }
    }

    pub async fn play(&mut self) -> Result<()> {
        self.set_up().await.context("setting up")?;
        self.work_under_faults().await?;
        self.heal().await?;
        self.catch_up().await.context("after healing")?;
        self.play_scenario().await?;
        self.check_convergence().await.context("after healing")?;
        if self.cluster.has_backup() {
            self.restore().await.context("after the store went back to a backup")?;
        } else if self.world.short_retention && self.world.sim.chance(0.3) {
            self.tablets.iter_mut().for_each(Tablet::stop);
            self.cluster.check_erasure().await?;
        }
        self.admin.check_no_region_was_made().await?;
        self.admin.verify().await?;
        self.tablets.iter_mut().try_for_each(Tablet::verify)?;
        self.world.network.drain().await;
        Ok(())
    }

    async fn set_up(&mut self) -> Result<()> {
        let world = self.world.clone();
        self.cluster.heal().await?;
        self.admin.set_up().await?;
        for (region, feed) in REGIONS.iter().zip(&mut self.feeds) {
            self.admin.follow(region, feed).await?;
        }
        self.spare_token =
            self.admin.enrol(SPARE, &REGIONS[..1], false).await?.context("enrolling")?;
        for number in 0..world.sim.range(1..4) {
            let (name, regions) = (format!("t{number}"), world.any_assignment());
            let token = self.admin.enrol(&name, &regions, false).await?.context("enrolling")?;
            self.tablets.push(Tablet::new(&world, name, regions, token));
        }
        Ok(())
    }

    async fn work_under_faults(&mut self) -> Result<()> {
        let (world, admin) = (&self.world, &self.admin);
        let feeds = REGIONS.iter().zip(&mut self.feeds);
        tokio::try_join!(
            biased;
            world.fault_period(10_000..60_000),
            self.cluster.inject_faults(),
            admin.work(),
            admin.work(),
            try_join_all(feeds.map(|(region, feed)| admin.follow_with_breaks(region, feed))),
            try_join_all(self.tablets.iter_mut().map(Tablet::work)),
        )
        .map(drop)
    }

    /// Mends what the faults have left broken, and waits until none can still have an effect.
    pub async fn heal(&mut self) -> Result<()> {
        self.cluster.heal().await?;
        self.tablets.iter_mut().try_for_each(Tablet::heal)?;
        sleep(SETTLING).await;
        Ok(())
    }

    /// Brings every tablet in step with all the others.
    async fn catch_up(&mut self) -> Result<()> {
        try_join_all(self.tablets.iter_mut().map(Tablet::settle_enrolment)).await?;
        for tablet in &mut self.tablets {
            tablet.sync_past_a_bad_sector().await?;
        }
        // The first round uploads what the second must find everywhere.
        for _ in 0..2 {
            for tablet in &mut self.tablets {
                // A sync must not need the daily check to have run.
                tablet.catch_up().await?;
                let engine = tablet.healthy_engine()?;
                tablet.scrub(&engine)?;
                tablet.catch_up().await?;
            }
        }
        Ok(())
    }

    async fn check_convergence(&mut self) -> Result<()> {
        let mut lost = BTreeSet::new();
        for (region, feed) in REGIONS.into_iter().zip(&mut self.feeds) {
            while !self.admin.follow(region, feed).await? {}
            self.admin.acknowledge(region, feed).await.required()?;
            // Only an acknowledgement lets a held capture expire.
            let gap = feed.last_gap.filter(|_| self.world.model(region).mode != Mode::Holds);
            let may_have_expired = |tag| {
                let sent = self.world.first_sent_at(tag);
                sent.zip(gap).is_some_and(|(sent, gap)| self.world.has_expired(sent, gap))
            };
            let missing = self.world.model(region).missing_from_feed();
            lost.extend(missing.into_iter().filter(|&(_, tag)| !may_have_expired(tag)));
            if !self.world.short_retention {
                let again = self.admin.whole_feed(region).await?;
                ensure!(again == self.world.model(region).feed(), "{region}'s feed has changed");
            }
            let (version, tags) = self.admin.everything(region).await?.required()?;
            self.admin.check_pages(region).await?;
            let searched = self.admin.search_all_regions().await?;
            ensure!(searched.contains(&region), "a healthy cloud's search leaves out {region}");
            let info = self.admin.info(region).await?.required()?;
            let is_miscounted = info.version == version && info.count != tags.len() as u64;
            ensure!(!is_miscounted, "{region} counts {} of {} records", info.count, tags.len());
            for (id, &tag) in (0..3).filter_map(|_| self.world.sim.pick(&tags)) {
                self.admin.check_record(region, id, tag).await?;
            }
        }

        for tablet in &mut self.tablets {
            let engine = tablet.healthy_engine()?;
            tablet.check_losses(&lost)?;
            let status = tablet.sync(&engine, SYNC_TIME).await??;
            ensure!(status.complete, "a sync left holes");
            ensure!(status.regions == tablet.regions, "{} has other regions", tablet.name);
            ensure!(status.versions.len() == status.regions.len(), "it kept a region that it left");
            let contents = tablet.check_view(&engine)?;
            let recall = tablet.recall(&engine, &contents)?;
            ensure!(recall >= PROMISED_RECALL, "{} has a recall of {recall}", tablet.name);
        }
        Ok(())
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.tablets.iter_mut().for_each(Tablet::stop);
        self.cluster.stop();
    }
}
