//! The fault test: many writers and readers race on a few records, while nodes and tablets are
//! killed, paused and given old or empty disks. Then everything heals, and must converge.

mod clients;
mod curation;
mod nemesis;
mod results;
mod wipe;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::check::check;
use crate::data::{Clusters, Shape, Vectors};
use crate::flags::{Deployment, Mode, count};
use crate::harness::{
    Client, Cloud, Confinement, Endpoint, Harness, Tablet, TabletProcess, for_each,
};
use crate::history::{Call, Imported};
use crate::link::{Network, Quality};
use crate::traffic::{Rows, read_back, uneven_regions};
use clients::{Pace, RegionClients};
pub use results::Results;
use wipe::LostTablet;

/// Quick enough to keep up with the writers, and far less reliable than a real link.
const LINK: Quality = Quality {
    kbps: 4_000,
    delay: Duration::from_millis(2),
    cut_every: Some(Duration::from_secs(3)),
    cut_for: Duration::from_millis(200),
    lost_replies: 0.05,
};
/// A writer gives up on its node after this, so that some writes have unknown outcomes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// How many of a region's ids are read back at the end, besides those of writes that failed.
const READ_BACK: usize = 400;

#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// Decides the data, the traffic and the faults, though not how threads interleave
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long the load and the faults go on
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Mean seconds between faults; 0 for none, when something else causes them
    #[arg(long, default_value_t = 2)]
    fault_every_s: u32,
    /// Seconds between retrains; 0 for none
    #[arg(long, default_value_t = 10)]
    retrain_every_s: u32,
    /// Cloud nodes to start
    #[arg(long, default_value_t = 3, value_parser = count())]
    nodes: usize,
    /// Tablet processes to start
    #[arg(long, default_value_t = 4, value_parser = count())]
    tablets: usize,
    /// Also drive this running tablet, which is enrolled in region-0 and takes CELLSYNC_LOCAL_KEY.
    /// It is taken to be down whenever it doesn't answer
    #[arg(long, value_name = "NAME=URL")]
    remote_tablet: Vec<String>,
    /// Regions. The first have the most tablets
    #[arg(long, default_value_t = 2, value_parser = count())]
    regions: usize,
    /// Vectors in each region at the start
    #[arg(long, default_value_t = 10_000, value_parser = count())]
    vectors: usize,
    /// Values in a vector
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(32..=4096))]
    dim: u16,
    /// What regions do with captures
    #[arg(long, value_enum, default_value_t = Mode::Mixed)]
    mode: Mode,
    #[command(flatten)]
    pub deployment: Deployment,
}

/// Everything that a fault test has running.
struct Fleet<'a> {
    plan: &'a Plan,
    harness: &'a Harness,
    cloud: Cloud<'a>,
    regions: Vec<RegionClients>,
    /// Each with the index of its region.
    processes: Vec<(usize, TabletProcess)>,
    remote: Vec<Tablet>,
    lost: Option<LostTablet>,
}

/// Runs a fault test and checks it.
pub fn run(plan: &Plan) -> Result<Results> {
    ensure!(plan.regions <= plan.tablets, "there must be a tablet for each region");
    let harness = Harness::new(&plan.deployment)?;
    let cloud = Cloud::open(&harness, plan.nodes, plan.dim.into())?;
    let (regions, processes, remote) = Default::default();
    let mut fleet =
        Fleet { plan, harness: &harness, cloud, regions, processes, remote, lost: None };
    let outcome = fleet.set_up().and_then(|()| fleet.run_faults());
    let outcome = outcome.and_then(|mut results| {
        if let Some(lost) = &fleet.lost {
            results.verdicts.merge(lost.check()?);
        }
        fleet.heal().map(|()| results)
    });
    harness.shut_down()?;
    let mut results = outcome?;

    harness.log("checking every answer");
    for region in &fleet.regions {
        let recorder = &region.office.recorder;
        let history = recorder.history.lock();
        results.verdicts.merge(check(&history, &*recorder.vectors).verdicts);
        results.count(&history);
    }
    Ok(results)
}

impl Fleet<'_> {
    fn set_up(&mut self) -> Result<()> {
        let (plan, harness) = (self.plan, self.harness);
        let shape = Shape { topics: 100, axes: 12, ..Shape::embeddings(plan.dim.into()) };
        let vectors: Arc<dyn Vectors> = Arc::new(Clusters::new(shape, plan.seed));
        let mut rows = Rows(0);
        for index in 0..plan.regions {
            let (name, imported) =
                (format!("region-{index}"), Imported::new(rows.take(plan.vectors as u64)));
            let shares = plan.mode.shares(index);
            let office = self.cloud.create_region(&name, shares, &vectors, imported.clone())?;
            self.regions.push(RegionClients::new(office, imported, rows.take(Rows::PLENTY)));
        }
        for spec in &plan.remote_tablet {
            let (name, url) = spec.split_once('=').context("--remote-tablet takes NAME=URL")?;
            let key =
                std::env::var("CELLSYNC_LOCAL_KEY").context("CELLSYNC_LOCAL_KEY isn't set")?;
            let tablet = Tablet::remote(
                name,
                &self.regions[0].office.recorder,
                Endpoint::resolve(url)?,
                &key,
            );
            tablet.sync()?;
            self.remote.push(tablet);
        }
        let (office, first_row) = (&self.regions[0].office, rows.take(Rows::PLENTY).start);
        self.lost = Some(LostTablet::start(harness, &self.cloud, office, first_row)?);
        // These start empty, so their first downloads meet the faults too.
        self.processes =
            for_each(&uneven_regions(plan.tablets, plan.regions), 4, |index, &home| {
                let (recorder, name) =
                    (&self.regions[home].office.recorder, format!("tablet-{index}"));
                let link = (LINK, plan.seed << 20 | index as u64);
                let process = TabletProcess::start(
                    harness,
                    &self.cloud,
                    recorder,
                    &name,
                    Confinement::default(),
                    link,
                )?;
                process.link.switch_to(Network::Radio);
                Ok((home, process))
            })?;
        Ok(())
    }

    fn tablets(&self) -> impl Iterator<Item = (&RegionClients, &Tablet)> {
        let own = self.processes.iter().map(|(home, process)| (*home, &process.tablet));
        let all = own.chain(self.remote.iter().map(|tablet| (0, tablet)));
        all.map(|(home, tablet)| (&self.regions[home], tablet))
    }

    /// Runs every client and the faults side by side, until the time is up.
    fn run_faults(&self) -> Result<Results> {
        let (results, retrains) = (Mutex::new(Results::new(self.harness.clock)), AtomicU64::new(0));
        type Job<'a> = Box<dyn Fn(&mut Pace) -> Result<()> + Sync + 'a>;
        let mut jobs: Vec<Job> = Vec::new();
        let client = |region: &RegionClients, nodes: &[_]| -> Client {
            self.cloud.client(&region.office.recorder, nodes, WRITE_TIMEOUT)
        };
        for region in &self.regions {
            for node in self.cloud.endpoints.chunks(1) {
                let (writer, reader) = (client(region, node), client(region, node));
                jobs.push(Box::new(move |pace| region.write(&writer, pace)));
                jobs.push(Box::new(move |pace| region.read(&reader, pace)));
            }
            let follower = client(region, &self.cloud.endpoints);
            jobs.push(Box::new(move |pace| region.follow_feed(&follower, pace)));
            let browser = client(region, &self.cloud.endpoints);
            jobs.push(Box::new(move |pace| region.browse_and_count(&browser, pace)));
        }
        for (region, tablet) in self.tablets() {
            jobs.push(Box::new(|pace| region.capture(tablet, pace)));
            jobs.push(Box::new(|pace| region.search(tablet, pace)));
            jobs.push(Box::new(|pace| region.browse_and_count(&tablet.client, pace)));
            jobs.push(Box::new(|pace| region.sync(tablet, pace)));
        }
        jobs.push(Box::new(|pace| {
            while pace.wait(Duration::from_secs(self.plan.retrain_every_s.into())) {
                // It fails if its node is killed, and the next one must cope with what it left.
                retrains.fetch_add(self.cloud.retrain().is_ok().into(), Relaxed);
            }
            Ok(())
        }));
        jobs.push(Box::new(|pace| nemesis::inject(self, pace, &results)));
        for region in &self.regions {
            for node in self.cloud.endpoints.chunks(1) {
                let (promoter, patcher) = (client(region, node), client(region, node));
                jobs.push(Box::new(move |pace| region.promote(&promoter, pace)));
                jobs.push(Box::new(move |pace| region.patch(&patcher, pace)));
            }
            let nodes = client(region, &self.cloud.endpoints);
            jobs.push(Box::new(move |pace| region.roll_back(&nodes, pace)));
        }
        if let Some(lost) = &self.lost {
            let nodes = client(&self.regions[0], &self.cloud.endpoints);
            jobs.push(Box::new(move |pace| lost.wipe(&nodes, pace)));
        }

        self.harness.log(format_args!("{} s of load and faults", self.plan.seconds));
        let end = self.harness.clock.now() + Duration::from_secs(self.plan.seconds.into());
        for_each(&jobs, usize::MAX, |index, job| {
            job(&mut Pace::new(self.harness.clock, end, self.plan.seed, index as u64))
        })?;
        drop(jobs);
        Ok(results.into_inner().ended(end, retrains.into_inner()))
    }

    /// With the faults over, every tablet must come into step, and the cloud must have everything.
    fn heal(&self) -> Result<()> {
        self.harness.log("healing, then reading everything back");
        self.processes.iter().for_each(|(_, process)| process.link.switch_to(Network::Wired));
        let tablets = Vec::from_iter(self.tablets());
        // The first round uploads each tablet's writes, and the second brings it the others'.
        for _ in 0..2 {
            for_each(&tablets, 8, |_, (_, tablet)| tablet.sync())?;
            for RegionClients { office, .. } in &self.regions {
                office.with_retries(|| office.region()).context("can't read a region")?;
            }
        }
        for_each(&tablets, 8, |_, (region, tablet)| {
            region
                .sample(READ_BACK)
                .iter()
                .for_each(|record| clients::probe(&tablet.client, record.row));
            Ok(())
        })?;
        for_each(&self.regions, 8, |_, region| {
            let mut ids =
                Vec::from_iter(region.sample(READ_BACK).into_iter().map(|record| record.id));
            for event in &region.office.recorder.history.lock().events {
                if let Call::Change { upsert, answer: Err(_), .. } = &event.call {
                    ids.extend(upsert.iter().map(|record| record.id.clone()));
                }
            }
            read_back(&region.office, &BTreeSet::from_iter(ids))
        })
        .map(drop)
    }
}
