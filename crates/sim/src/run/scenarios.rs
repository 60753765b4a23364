//! Conditions that last, each played alone once the faults have healed.
//!
//! Among random faults a request may always fail, so only safety can be checked. Here the system
//! must also make progress, within a bound, while the condition still holds.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use tokio::time::timeout;

use super::Run;
use crate::faults::Fault;
use crate::model::Mode;
use crate::world::REGIONS;

/// For a read, a sync or a retrain beside writes that never pause.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// The faults that have one.
const SCENARIOS: [Fault; 12] = [
    Fault::OpenIndexBitFlipped,
    Fault::IndexSectorUnreadable,
    Fault::ShortLives,
    Fault::DeleteOnFullDisk,
    Fault::KeyReused,
    Fault::SteadyWrites,
    Fault::NodeLostStore,
    Fault::IdleTabletOnline,
    Fault::Wiped,
    Fault::RegionDeleted,
    Fault::ManyDeletesOnFullDisk,
    Fault::ManyOpens,
];

impl Run {
    /// Plays one, in most runs.
    pub(super) async fn play_scenario(&mut self) -> Result<()> {
        let sim = self.world.sim.clone();
        let number = sim.range(0..self.tablets.len() as u64) as usize;
        let tablet = &mut self.tablets[number];
        let scenario = sim.pick(SCENARIOS).filter(|&fault| sim.chance(0.8) && sim.allows(fault));
        let favoured = Vec::from_iter(SCENARIOS.into_iter().filter(|&it| sim.favours(it)));
        let scenario = sim.pick(favoured).or(scenario);
        let Some(scenario) = scenario else { return Ok(()) };
        sim.trace(format_args!("scenario: {}", scenario.meaning()));
        let played = match scenario {
            Fault::OpenIndexBitFlipped | Fault::IndexSectorUnreadable => {
                tablet.repair_while_open(scenario).await
            }
            Fault::ShortLives => tablet.live_briefly().await,
            Fault::DeleteOnFullDisk | Fault::ManyDeletesOnFullDisk => {
                tablet.delete_on_a_full_disk(scenario).await
            }
            Fault::ManyOpens => tablet.open_often().await,
            Fault::KeyReused => tablet.reuse_keys_on_a_new_image().await,
            Fault::SteadyWrites => self.read_beside_steady_writes(number).await,
            Fault::NodeLostStore => self.sync_past_a_lost_store().await,
            Fault::IdleTabletOnline => tablet.wait_for_news().await,
            Fault::Wiped => tablet.wipe().await,
            Fault::RegionDeleted => self.delete_a_region().await,
            _ => unreachable!("{scenario:?} has no scenario"),
        };
        played.with_context(|| format!("when {}", scenario.meaning()))?;
        self.catch_up().await.context("after a scenario")
    }

    async fn read_beside_steady_writes(&mut self, number: usize) -> Result<()> {
        let (admin, sim, tablet) = (&self.admin, &self.world.sim, &mut self.tablets[number]);
        let region = tablet.regions[0];
        sim.record(Fault::SteadyWrites);
        let writers = try_join_all((0..sim.range(2..6)).map(|_| admin.write_steadily(region)));
        let info = async { admin.info(region).await?.required() };
        let search = async { admin.everything(region).await?.required() };
        let retrain = async { admin.retrain().await.required() };
        let reads = async {
            sim.sleep_ms(0..2000).await;
            let engine = tablet.healthy_engine()?;
            tablet.add(&engine, 0.)?;
            tokio::try_join!(
                biased;
                bounded("a region's version", info),
                bounded("a search", search),
                bounded("a retrain", retrain),
                bounded("a sync", tablet.catch_up()),
            )
        };
        tokio::select! {
            biased;
            outcome = reads => outcome.map(drop)?,
            outcome = writers => outcome.map(drop)?,
        }
        // The writes that were cut off may still land.
        self.heal().await
    }

    /// Tablets must find their way to another node, even those that a balancer has tied to this one.
    async fn sync_past_a_lost_store(&mut self) -> Result<()> {
        if self.world.urls.len() == 1 {
            return Ok(());
        }
        self.cluster.cut_off_store(self.world.sim.range(0..self.world.urls.len() as u64) as usize);
        for tablet in &mut self.tablets {
            let engine = tablet.healthy_engine()?;
            tablet.add(&engine, 0.)?;
        }
        try_join_all(self.tablets.iter_mut().map(|tablet| tablet.catch_up())).await?;
        self.heal().await
    }

    /// A region goes only once nothing depends on it. Then its name is used again, by tablets that
    /// may still have its old replica or bundle.
    async fn delete_a_region(&mut self) -> Result<()> {
        let ([other, region, ..], admin) = (REGIONS, self.admin.clone());
        self.world.sim.record(Fault::RegionDeleted);
        let mut assignments = Vec::new();
        for tablet in &mut self.tablets {
            if tablet.regions.contains(&region) {
                ensure!(!admin.delete_region(region).await?, "it went though it had a tablet");
            }
            assignments.push(tablet.regions.clone());
            tablet.reassign(vec![other]).await?;
            if self.world.sim.chance(0.5) {
                tablet.catch_up().await?;
            } else {
                tablet.stop();
            }
        }
        // Damage to a tablet's log may have destroyed a capture before its upload.
        let has_arrived =
            |(id, _): &(String, _)| !self.tablets.iter().any(|t| t.is_near_log_damage(id));
        let has_unread = self.world.model(region).missing_from_feed().iter().any(has_arrived);
        if has_unread && self.world.model(region).mode == Mode::Holds {
            ensure!(
                !admin.delete_region(region).await?,
                "it went with captures that nobody had read"
            );
        }
        while !admin.follow(region, &mut self.feeds[1]).await? {}
        admin.acknowledge(region, &self.feeds[1]).await.required()?;
        ensure!(admin.delete_region(region).await?, "it stays though nothing depends on it");
        self.sent_before_deletion = self.tablets.iter().flat_map(|it| it.uploads()).collect();

        admin.create_region(region).await?;
        admin.change(region).await?;
        for (tablet, regions) in self.tablets.iter_mut().zip(assignments) {
            tablet.reassign(regions).await?;
        }
        Ok(())
    }
}

async fn bounded<T>(what: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(LONGEST_WAIT, work).await.map_err(|_| anyhow!("{what} hangs"))?
}
