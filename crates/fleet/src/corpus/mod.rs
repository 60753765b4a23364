//! The cloud's corpus as it grows: what importing, changing and retraining full regions cost.

mod flood;
mod meter;
mod results;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::RngExt;
use rand_distr::Zipf;

use crate::check::check;
use crate::data::Vectors;
use crate::flags::{Deployment, Source, count};
use crate::harness::{Client, Cloud, Harness, for_each};
use crate::history::{Imported, Time};
use crate::traffic::{Rows, arrivals, insert, random, read_back};
pub use results::Results;
use results::{Size, Work};

/// The most changes that are under way at once.
const WRITERS: usize = 64;

#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// Decides the vectors and the changes
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The numbers of regions at which the corpus is changed and retrained, rising
    #[arg(long, default_value = "1", value_delimiter = ',', value_parser = count())]
    regions: Vec<usize>,
    /// Vectors in each region
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(100..1 << 24))]
    vectors: u64,
    #[command(flatten)]
    source: Source,
    /// Inserts and deletes in an hour, each a write of its own. The first regions get the most
    #[arg(long, default_value_t = 30_000, value_parser = count())]
    changes_per_hour: usize,
    /// Seconds of changes at each size. The cloud is watched at rest for a sixth of that
    #[arg(long, default_value_t = 60, value_parser = count())]
    churn_s: usize,
    /// At each size, also upsert this many records into a new region as fast as the cloud takes them
    #[arg(long, default_value_t = 0)]
    upserts: u32,
    /// Cloud nodes to start
    #[arg(long, default_value_t = 1, value_parser = count())]
    nodes: usize,
    #[command(flatten)]
    pub deployment: Deployment,
}

struct Corpus<'a> {
    plan: &'a Plan,
    harness: &'a Harness,
    cloud: Cloud<'a>,
    vectors: Arc<dyn Vectors>,
    rows: Rows,
    offices: Vec<Client>,
}

/// Grows a corpus, and checks what it holds in the end.
pub fn run(plan: &Plan) -> Result<Results> {
    ensure!(plan.regions.is_sorted_by(|a, b| a < b), "--regions must rise");
    Harness::run(&plan.deployment, |harness| drive(plan, harness))
}

fn drive(plan: &Plan, harness: &Harness) -> Result<Results> {
    let vectors = plan.source.open(plan.seed)?;
    let cloud = Cloud::open(harness, plan.nodes, vectors.dim())?;
    let mut results = Results { nodes: cloud.endpoints.len(), ..Results::default() };
    let mut corpus = Corpus { plan, harness, cloud, vectors, rows: Rows(0), offices: Vec::new() };
    for &regions in &plan.regions {
        let size = Mutex::new(Size { vectors: regions as u64 * plan.vectors, ..Size::default() });
        let import = corpus.grow_to(regions, &size)?;
        let rest = corpus.measure("rest", || {
            std::thread::sleep(Duration::from_secs(plan.churn_s as u64) / 6);
            Ok(())
        })?;
        let churn = corpus.churn(&size)?;
        let retrain = corpus.measure("retrain", || corpus.cloud.retrain())?;
        let mut size = Size { works: vec![import, rest, churn, retrain], ..size.into_inner() };
        if plan.upserts > 0 {
            let region = format!("{}flood-{regions}", plan.deployment.prefix);
            let rows = corpus.rows.take(plan.upserts.into());
            let flood = || flood::flood(&corpus, &region, rows).map(|waits| size.reads = waits);
            size.works.push(corpus.measure("upserts", flood)?);
        }
        results.sizes.push(size);
    }
    harness.log("checking each region");
    for office in &corpus.offices {
        read_back(office, [])?;
        results.verdicts.merge(check(&office.recorder.history.lock(), &*corpus.vectors).verdicts);
    }
    Ok(results)
}

impl Corpus<'_> {
    /// Imports as many regions at once as there are nodes.
    fn grow_to(&mut self, regions: usize, size: &Mutex<Size>) -> Result<Work> {
        let new = (self.offices.len()..regions).map(|i| (i, self.rows.take(self.plan.vectors)));
        let (new, clock, mut offices) = (Vec::from_iter(new), self.harness.clock, Vec::new());
        let import = |_, (index, rows): &(usize, Range<u64>)| {
            let (began, name) = (clock.now(), format!("region-{index}"));
            let office = self.cloud.create_region(
                &name,
                false,
                &self.vectors,
                Imported::new(rows.clone()),
            )?;
            size.lock().imports.add(clock.now() - began);
            Ok(office)
        };
        let work = self.measure("import", || {
            for_each(&new, self.cloud.endpoints.len(), import).map(|made| offices = made)
        })?;
        self.offices.extend(offices);
        Ok(work)
    }

    /// Inserts and deletes single records, and waits until each can be synced.
    fn churn(&mut self, size: &Mutex<Size>) -> Result<Work> {
        let (plan, clock) = (self.plan, self.harness.clock);
        let (rows, end) = (self.rows.take(Rows::PLENTY), Duration::from_secs(plan.churn_s as u64));
        let end = clock.now() + end;
        let dues =
            arrivals(clock, plan.changes_per_hour as f64 / 3600.0, random(plan.seed, rows.end));
        let changes = Vec::from_iter(dues.take_while(|&due| due < end).zip(rows));
        let regions = Zipf::new(self.offices.len() as f64, 1.0)?;
        let change = |_, &(due, row): &(Time, u64)| {
            let mut random = random(plan.seed, row);
            let office = &self.offices[random.sample(regions) as usize - 1];
            clock.sleep_until(due);
            let written = match random.random() {
                true => office.change(vec![insert(row, 0)], Vec::new()),
                false => {
                    let id = random.random_range(0..plan.vectors).to_string();
                    office.change(Vec::new(), vec![id])
                }
            };
            written.with_context(|| format!("can't write to {}", office.recorder.region))?;
            size.lock().confirmed.add(clock.now() - due);
            office.region().with_context(|| format!("can't read {}", office.recorder.region))?;
            size.lock().published.add(clock.now() - due);
            Ok(())
        };
        self.measure("churn", || for_each(&changes, WRITERS, change).map(drop))
    }

    fn measure(&self, name: &str, work: impl FnOnce() -> Result<()>) -> Result<Work> {
        self.harness.log(name);
        let work = meter::measure(self.harness.clock, &self.cloud, name, work)?;
        self.harness.log(work.row().join("  "));
        Ok(work)
    }
}
