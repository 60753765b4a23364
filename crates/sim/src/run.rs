//! One run: work under faults, then healing, then proof that everything has converged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellsync::{Engine, Error, SyncOptions};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::fate::Fault;
use crate::model::Mode;
use crate::office::{Feed, Office};
use crate::tablet::Tablet;
use crate::world::{REGIONS, World};

/// Longer than any pause, and than any request or write can be on its way.
const SETTLING: Duration = Duration::from_secs(32);
const SYNC_TIME: Duration = Duration::from_secs(120);
const PROMISED_RECALL: f64 = 0.95;

pub(crate) struct Run {
    world: Arc<World>,
    cluster: Cluster,
    office: Office,
    tablets: Vec<Tablet>,
    feeds: [Feed; REGIONS.len()],
}

impl Run {
    pub fn new(world: &Arc<World>) -> Run {
        let (cluster, office) = (Cluster::new(world), Office(world.clone()));
        Run {
            world: world.clone(),
            cluster,
            office,
            tablets: Vec::new(),
            feeds: Default::default(),
        }
    }

    pub async fn play(&mut self) -> Result<()> {
        self.set_up().await.context("setting up")?;
        self.work_under_faults().await?;
        self.converge().await.context("after healing")?;
        if self.cluster.go_back() {
            self.restore().await.context("after the store went back to a backup")?;
        } else if self.world.forgetful
            && !self.world.fate.has_struck(Fault::ClockJumped)
            && self.world.fate.chance(0.3)
        {
            self.tablets.iter_mut().for_each(Tablet::stop);
            self.cluster.check_erasure().await?;
        }
        self.office.verify().await?;
        self.tablets.iter_mut().try_for_each(Tablet::verify)
    }

    async fn set_up(&mut self) -> Result<()> {
        let world = self.world.clone();
        self.cluster.heal().await?;
        self.office.set_up().await?;
        for (region, feed) in REGIONS.iter().zip(&mut self.feeds) {
            self.office.follow(region, feed).await?;
        }
        for number in 0..world.fate.among(1..4) {
            let (name, regions) = (format!("t{number}"), world.any_assignment());
            let token = self.office.enrol(&name, &regions, false).await?.context("enrolling")?;
            self.tablets.push(Tablet::new(&world, name, regions, token));
        }
        Ok(())
    }

    async fn work_under_faults(&mut self) -> Result<()> {
        let (world, office) = (&self.world, &self.office);
        world.fate.unleash();
        let follow = async |(region, feed): (&&str, &mut Feed)| {
            while !world.is_over() {
                world.fate.wait_ms(0..1500).await;
                office.follow(region, feed).await?;
            }
            Ok(())
        };
        let end = async {
            world.fate.wait_ms(10_000..60_000).await;
            world.end();
            Ok(())
        };
        tokio::try_join!(
            biased;
            end,
            self.cluster.suffer(),
            office.work(),
            office.work(),
            try_join_all(REGIONS.iter().zip(&mut self.feeds).map(follow)),
            try_join_all(self.tablets.iter_mut().map(Tablet::work)),
        )
        .map(drop)
    }

    async fn converge(&mut self) -> Result<()> {
        self.cluster.heal().await?;
        self.tablets.iter_mut().for_each(Tablet::heal);
        sleep(SETTLING).await;
        try_join_all(self.tablets.iter_mut().map(Tablet::settle_enrolment)).await?;
        // The first round uploads what the second must find everywhere.
        for _ in 0..2 {
            for tablet in &mut self.tablets {
                let engine = running(tablet)?;
                tablet.scrub(&engine)?;
                tablet.sync(&engine, SYNC_TIME).await??;
                tablet.look(&engine)?;
            }
        }

        let mut lost = BTreeSet::new();
        for (region, feed) in REGIONS.into_iter().zip(&mut self.feeds) {
            while !self.office.follow(region, feed).await? {}
            if !feed.has_gaps {
                lost.extend(self.world.model(region).missing_from_feed());
            }
            if !self.world.forgetful {
                let again = self.office.whole_feed(region).await?;
                ensure!(again == *self.world.model(region).feed(), "{region}'s feed has changed");
            }
            let (version, tags) = self.office.everything(region).await?.sure()?;
            let info = self.office.info(region).await?.sure()?;
            let is_miscounted = info.version == version && info.count != tags.len() as u64;
            ensure!(!is_miscounted, "{region} counts {} of {} records", info.count, tags.len());
            for (id, &tag) in (0..3).filter_map(|_| self.world.fate.pick(&tags)) {
                self.office.check_record(region, id, tag).await?;
            }
        }

        for tablet in &mut self.tablets {
            let engine = running(tablet)?;
            tablet.check_losses(&lost)?;
            let status = tablet.sync(&engine, SYNC_TIME).await??;
            ensure!(status.complete, "a sync left holes");
            ensure!(status.regions == tablet.regions, "{} has other regions", tablet.name);
            ensure!(status.versions.len() == status.regions.len(), "it kept a region that it left");
            let contents = tablet.look(&engine)?;
            let recall = tablet.recall(&engine, &contents)?;
            ensure!(recall >= PROMISED_RECALL, "{} has a recall of {recall}", tablet.name);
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
            forks.insert(region, self.office.reuse_versions(region).await?);
        }
        try_join_all(self.tablets.iter_mut().map(Tablet::settle_enrolment)).await?;
        let mut issued = 0;
        for tablet in &mut self.tablets {
            let engine = running(tablet)?;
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

    /// The model describes the history that was lost, so here tablets are held to the cloud.
    async fn restore(&mut self) -> Result<()> {
        let issued = self.meet_old_store().await?;
        // The operator repeats the assignments that were lost, so captures for them are taken.
        for tablet in self.tablets.iter().filter(|tablet| tablet.is_reassigned) {
            for regions in [&REGIONS[..1], &REGIONS[1..], &tablet.regions] {
                self.office.assign(&tablet.name, regions).await.sure()?;
            }
        }
        self.office.call::<Value>("POST", "restore", json!({})).await.sure()?;
        for tablet in &mut self.tablets {
            running(tablet)?.sync(SyncOptions::within(SYNC_TIME)).await?;
        }

        let mut lost = BTreeSet::new();
        for region in REGIONS.into_iter().filter(|_| !self.world.forgetful) {
            let fed = self.office.whole_feed(region).await?;
            let owed = self.world.model(region).standing_captures();
            lost.extend(owed.into_iter().filter(|(_, tag)| !fed.contains(tag)));
        }
        for tablet in &mut self.tablets {
            let engine = running(tablet)?;
            engine.sync(SyncOptions::within(SYNC_TIME)).await?;
            let (contents, status) = tablet.contents(&engine)?;
            for &region in &tablet.regions {
                ensure!(status.versions[region] > issued, "a restore reused a version");
                let (_, cloud) = self.office.search(region).await?.sure()?;
                let lacks = cloud.keys().find(|id| !contents[region].contains_key(*id));
                ensure!(lacks.is_none(), "{} lacks {lacks:?}", tablet.name);

                let fed = match self.world.forgetful {
                    true => None,
                    false => Some(self.office.whole_feed(region).await?),
                };
                let holds = self.world.model(region).mode != Mode::Shares;
                for (id, tag) in
                    contents[region].iter().filter(|&(id, tag)| cloud.get(id) != Some(tag))
                {
                    ensure!(id.starts_with(&tablet.name), "{} still has {id}", tablet.name);
                    let is_kept = holds && fed.as_ref().is_none_or(|fed| fed.contains(tag));
                    lost.extend((!is_kept).then(|| (id.clone(), *tag)));
                }
            }
            tablet.check_losses(&lost)?;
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

fn running(tablet: &mut Tablet) -> Result<Engine> {
    tablet.engine()?.context("a healthy tablet doesn't start")
}
