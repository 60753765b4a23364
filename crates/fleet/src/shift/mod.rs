//! The shift change: tablets that were offline across a retrain reconnect together, while their
//! technicians go on searching and adding.

mod measure;
mod mix;
pub mod plan;
mod reconnect;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::index::sample;

use crate::data::Vectors;
use crate::harness::{
    Client, Cloud, Confinement, Harness, MemoryCap, TabletProcess, allowed_cores, for_each,
};
use crate::history::Imported;
use crate::link::Network;
use crate::report::Report;
use crate::traffic::{Rows, capture, insert, random, read_feed, read_records, uneven_regions};
use mix::Mix;
use plan::{Plan, Preset};

const CAPTURES_PER_ADD: usize = 50;
/// How many of a region's inserts, and of its deletes, are read back at the end.
const READ_BACK: usize = 100;
/// Small regions are imported side by side, up to this many records in all.
const IMPORTED_AT_ONCE: u64 = 40_000;

pub struct Shift<'a> {
    plan: &'a Plan,
    pub harness: &'a Harness,
    pub cloud: Cloud<'a>,
    pub vectors: Arc<dyn Vectors>,
    mix: Mix,
    regions: Vec<Region>,
    members: Vec<Member>,
}

/// Who uploads captures to a shift change's regions.
#[derive(Clone, Copy, PartialEq)]
pub enum Writers {
    /// Its own tablets, whose every call is in the histories.
    OnlyRecorded,
    /// Others too. In a region that shares, their captures are hits that no history explains.
    AlsoUnrecorded,
}

struct Region {
    office: Client,
    /// What changes while its tablets are away: the rows inserted, and the ids and rows deleted.
    inserted: Range<u64>,
    deleted: Vec<(String, u64)>,
    /// The row of its next insert after that.
    next_row: AtomicU64,
}

struct Member {
    process: TabletProcess,
    region: usize,
    /// The rows that it captures offline.
    captures: Range<u64>,
    /// Rows for its captures after that.
    spare: Range<u64>,
    capped: bool,
}

/// Runs a shift change and checks it.
pub fn run(plan: &Plan) -> Result<Report> {
    ensure!(plan.regions <= plan.tablets, "there must be a tablet for each region");
    Harness::run(&plan.deployment, |harness| {
        let shift = Shift::set_up(plan, harness)?;
        shift.stay_offline()?;
        let (observed, ()) = shift.reconnect(|| ())?;
        shift.read_back(read_feed)?;
        harness.shut_down()?;
        Ok(shift.report(&observed, Writers::OnlyRecorded))
    })
}

impl<'a> Shift<'a> {
    /// Starts the cloud, imports the regions, and gives each tablet its first download.
    pub fn set_up(plan: &'a Plan, harness: &'a Harness) -> Result<Shift<'a>> {
        let mut shift = Shift::open(plan, harness)?;
        shift.import_and_download().map(|()| shift)
    }

    /// Only starts the cloud.
    pub fn open(plan: &'a Plan, harness: &'a Harness) -> Result<Shift<'a>> {
        ensure!(u64::from(plan.changes) <= plan.vectors, "--changes must not exceed --vectors");
        let vectors = plan.source.open(plan.seed)?;
        let mix = Mix::new(plan, &*vectors)?;
        let cloud = Cloud::open(harness, plan.nodes, vectors.dim())?;
        let (regions, members) = (Vec::new(), Vec::new());
        Ok(Shift { plan, harness, cloud, vectors, mix, regions, members })
    }

    /// Puts every tablet on a cable, so that it soon has nothing left to do.
    pub fn plug_in(&self) {
        self.members.iter().for_each(|member| member.process.link.switch_to(Network::Wired));
    }

    /// The back office's client of each region.
    pub fn offices(&self) -> impl Iterator<Item = &Client> {
        self.regions.iter().map(|region| &region.office)
    }

    /// Syncs each tablet once more, and reads each region's state, feed and some of its records.
    pub fn read_back(&self, read_feed: impl Fn(&Client) -> Result<()> + Sync) -> Result<()> {
        self.harness.log("syncing once more, and reading the cloud's feed");
        self.plug_in();
        self.each_tablet(|_, member| member.process.tablet.sync())?;
        self.each_region(|region| {
            let inserted = region.inserted.clone().take(READ_BACK).map(|row| insert(row, 0).id);
            let deleted = region.deleted.iter().take(READ_BACK).map(|(id, _)| id.clone());
            read_records(&region.office, &Vec::from_iter(inserted.chain(deleted)))?;
            read_feed(&region.office)
        })
    }

    pub fn import_and_download(&mut self) -> Result<()> {
        let (plan, harness) = (self.plan, self.harness);
        // Rows that are sure to be used come first, so that real files cover them.
        let mut rows = Rows::of_part(plan.part);
        let mut spare = Rows(rows.0 + (1 << 35));
        let mut take_rows =
            || (rows.take(plan.vectors), rows.take(plan.changes.into()), spare.take(Rows::PLENTY));
        let regions = Vec::from_iter((0..plan.regions).map(|_| take_rows()));
        let at_once = (IMPORTED_AT_ONCE / plan.vectors.max(1)).clamp(1, threads() as u64);
        let import = |index, (imported, inserted, spare): &(Range<u64>, Range<u64>, Range<u64>)| {
            let mut random = random(plan.seed, imported.start);
            let to_delete = sample(&mut random, plan.vectors as usize, plan.changes as usize);
            let deleted =
                to_delete.iter().map(|i| (i.to_string(), imported.start + i as u64)).collect();
            let (name, shares) = (plan.part.name("region", index), plan.mode.shares(index));
            let imported =
                Imported { rows: imported.clone(), with_payloads: plan.preset != Preset::Bench };
            let office = self.cloud.create_region(&name, shares, &self.vectors, imported)?;
            Ok(Region { office, inserted: inserted.clone(), deleted, next_row: spare.start.into() })
        };
        self.regions = for_each(&regions, at_once as usize, import)?;

        let homes = uneven_regions(plan.tablets, plan.regions).into_iter();
        let seats = homes.map(|home| (home, rows.take(plan.captures.into()), spare.take(1 << 16)));
        let seats = Vec::from_iter(seats);
        let bar = harness.begin("first downloads, on a fast link", plan.tablets as u64);
        self.members = for_each(&seats, threads(), |index, (region, captures, spare)| {
            let name = plan.part.name("tablet", index);
            let confinement = self.confinement(index, &name)?;
            let capped = confinement.memory.is_some();
            let link = (plan.link(), plan.seed ^ (plan.part.number() << 32) ^ index as u64);
            let recorder = &self.regions[*region].office.recorder;
            let process =
                TabletProcess::start(harness, &self.cloud, recorder, &name, confinement, link)?;
            process.tablet.sync()?;
            process.tablet.settle()?;
            bar.inc(1);
            let (region, captures, spare) = (*region, captures.clone(), spare.clone());
            Ok(Member { process, region, captures, spare, capped })
        })?;
        Ok(())
    }

    fn confinement(&self, index: usize, name: &str) -> Result<Confinement> {
        let allowed = allowed_cores()?;
        let cores = allowed.iter().rev().cycle().skip(index * self.plan.cores);
        let cap = u64::from(self.plan.memory_mb) * 1_000_000;
        let memory = (cap > 0).then(|| MemoryCap::new(name, cap)).transpose();
        if let (0, Err(error)) = (index, &memory) {
            self.harness.log(format_args!("running with no memory cap: {error:#}"));
        }
        let cores = cores.take(self.plan.cores).copied().collect();
        Ok(Confinement { cores, memory: memory.ok().flatten() })
    }

    fn go_offline(&self) -> Result<()> {
        let leave = |member: &Member| member.process.link.switch_to(Network::Offline);
        if self.plan.mixed_epochs {
            self.members.iter().step_by(2).for_each(leave);
            self.retrain("first-retrain")?;
            let stays = |index| index % 2 == 1;
            self.each_tablet(
                |i, member| if stays(i) { member.process.tablet.sync() } else { Ok(()) },
            )?;
        }
        self.members.iter().for_each(leave);
        Ok(())
    }

    /// Three days offline: captures on the tablets, and changes in the cloud.
    pub fn stay_offline(&self) -> Result<()> {
        self.go_offline()?;
        let Plan { captures, changes, tablets, .. } = *self.plan;
        let news = format_args!("offline: {captures} captures on each tablet");
        let bar = self.harness.begin(news, u64::from(captures) * tablets as u64);
        self.each_tablet(|_, Member { process: TabletProcess { tablet, .. }, captures, .. }| {
            for rows in Vec::from_iter(captures.clone()).chunks(CAPTURES_PER_ADD) {
                let records = rows.iter().map(|&row| capture(&tablet.name, row)).collect();
                tablet.client.add(records).with_context(|| format!("{} can't add", tablet.name))?;
                bar.inc(rows.len() as u64);
            }
            Ok(())
        })?;
        drop(bar);
        self.harness.log(format_args!("offline: {changes} inserts and deletes in each region"));
        let half = changes as usize / 2;
        self.each_region(|region| region.change(0..half, self.plan.changes_per_write))?;
        self.retrain("retrain")?;
        self.each_region(|region| {
            region.change(half..changes as usize, self.plan.changes_per_write)
        })?;
        self.each_tablet(|_, member| member.process.tablet.settle())
    }

    fn retrain(&self, occasion: &str) -> Result<()> {
        self.cloud.barrier(&format!("before-{occasion}"), self.plan.part)?;
        self.harness.log("retraining");
        if self.plan.part.number() == 1 {
            self.cloud.retrain()?;
        }
        self.cloud.barrier(&format!("after-{occasion}"), self.plan.part)
    }

    /// How long a link takes to carry a tablet's captures as bare float32.
    fn raw_time(&self) -> Duration {
        let vector_bytes = self.vectors.dim() * size_of::<f32>();
        self.plan.link().time_for(u64::from(self.plan.captures) * vector_bytes as u64)
    }

    fn each_tablet(&self, work: impl Fn(usize, &Member) -> Result<()> + Sync) -> Result<()> {
        for_each(&self.members, threads(), work).map(drop)
    }

    fn each_region(&self, work: impl Fn(&Region) -> Result<()> + Sync) -> Result<()> {
        for_each(&self.regions, threads(), |_, region| work(region)).map(drop)
    }
}

impl Region {
    /// Makes some of its planned inserts and deletes, as many small writes.
    fn change(&self, span: Range<usize>, per_write: usize) -> Result<()> {
        for indexes in Vec::from_iter(span).chunks(per_write) {
            let rows = Vec::from_iter(indexes.iter().map(|&i| self.inserted.start + i as u64));
            let delete = Vec::from_iter(indexes.iter().map(|&i| self.deleted[i].0.clone()));
            self.write(&rows, &delete)?;
        }
        Ok(())
    }

    fn write(&self, rows: &[u64], delete: &[String]) -> Result<()> {
        // An attempt that failed may yet take effect, so the next must be told apart from it.
        let mut revision = 0;
        let written = self.office.with_retries(|| {
            let upsert = rows.iter().map(|&row| insert(row, revision)).collect();
            revision += 1;
            self.office.change(upsert, delete.to_vec())
        });
        written.map(drop).with_context(|| format!("can't write to {}", self.office.recorder.region))
    }
}

/// How many tablets or regions are prepared at once.
fn threads() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| cores.get().clamp(2, 16))
}
