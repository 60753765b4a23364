//! The timed part of a shift change: an idle spell to compare with, then the reconnection.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{Member, Region, Shift};
use crate::harness::{Client, Footprint, for_each, pages_read_by_searches};
use crate::history::{RegionState, Time};
use crate::link::{Network, Usage};
use crate::traffic::{arrivals, capture, insert, random};

const STATUS_EVERY: Duration = Duration::from_millis(200);
/// About twice as often as a real region changes.
const CHANGE_EVERY: Duration = Duration::from_secs(30);
/// For each timed search, this many look for a record that was inserted, deleted or captured.
const PROBES_PER_SEARCH: f64 = 0.1;

/// What was seen from outside the history.
pub struct Observed {
    pub idle: Range<Time>,
    pub reconnected: Time,
    pub tablets: Vec<Progress>,
}

/// One tablet's way back into step.
#[derive(Default)]
pub struct Progress {
    pub caught_up: Option<Milestone>,
    pub drained: Option<Milestone>,
    /// When it had done both, or was given up on.
    pub ended: Time,
    pub usage: Usage,
    /// From the start after its crash to its first answer.
    pub reopened_in: Option<Duration>,
    pub footprint: Option<Footprint>,
    pub disk_bytes: u64,
    /// The most pages that its searches read from the disk between two timed answers.
    pub most_pages: Option<u64>,
    pub last_error: Option<String>,
}

#[derive(Clone, Copy)]
pub struct Milestone {
    pub at: Time,
    pub usage: Usage,
}

/// The random streams of one tablet.
#[derive(Clone, Copy)]
enum Stream {
    IdleSearches,
    Searches,
    Adds,
    Probes,
    Targets,
    Crash,
}

impl Shift<'_> {
    /// Searches the idle tablets, and then follows each until it has caught up and drained.
    /// `alongside` starts at the reconnection, and the regions keep changing until it has ended too.
    pub fn reconnect<T>(&self, alongside: impl FnOnce() -> T) -> Result<(Observed, T)> {
        let Shift { plan, harness, members, regions, .. } = self;
        let technicians = members.iter().enumerate().map(|(index, member)| Technician {
            shift: self,
            index,
            member,
            asked: AtomicU64::new(index as u64 * self.mix.period() / members.len() as u64),
            added: AtomicU64::new(0),
            done: AtomicBool::new(false),
        });
        let technicians = Vec::from_iter(technicians);

        self.cloud.barrier("idle", plan.part)?;
        harness.log(format_args!("searching idle tablets for {} s", plan.idle_s));
        let idle =
            harness.clock.now()..harness.clock.now() + Duration::from_secs(plan.idle_s.into());
        for_each(&technicians, usize::MAX, |_, technician| {
            technician.search(Stream::IdleSearches, |&due| due < idle.end);
            Ok(())
        })?;

        let state = |office: &Client| office.with_retries(|| office.region());
        let heads: Result<Vec<_>, _> = regions.iter().map(|region| state(&region.office)).collect();
        let heads = heads.context("can't read the regions' versions")?;
        self.cloud.barrier("reconnect", plan.part)?;
        let backlog = u64::from(plan.captures) * members.len() as u64;
        let bar = harness.begin(format_args!("reconnecting at {} kbps", plan.kbps), backlog);
        let reconnected = harness.clock.now();
        let follow = || {
            for_each(&technicians, usize::MAX, |_, technician| {
                technician.reconnect(heads[technician.member.region], &bar)
            })
        };
        let (beside, tablets) = self.while_changing(|| {
            std::thread::scope(|scope| {
                let following = scope.spawn(follow);
                (alongside(), following.join().expect("following doesn't panic"))
            })
        });
        Ok((Observed { idle, reconnected, tablets: tablets? }, beside))
    }

    /// Does `work` while each region's back office inserts a record, and deletes its last, again
    /// and again. The regions take turns.
    pub fn while_changing<T>(&self, work: impl FnOnce() -> T) -> T {
        let (clock, is_over) = (self.harness.clock, AtomicBool::new(false));
        let keep_changing = |index: usize, region: &Region| {
            let mut due =
                clock.now() + CHANGE_EVERY * (index as u32 + 1) / self.regions.len() as u32;
            while !is_over.load(Relaxed) {
                if clock.now() >= due {
                    let row = region.next_row.fetch_add(1, Relaxed);
                    // The cloud may refuse writes, and that is no reason to lose the histories.
                    region.office.change(vec![insert(row, 0)], vec![insert(row - 1, 0).id]).ok();
                    due = clock.now() + CHANGE_EVERY;
                }
                std::thread::sleep(STATUS_EVERY);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            scope.spawn(|| for_each(&self.regions, usize::MAX, keep_changing));
            let value = work();
            is_over.store(true, Relaxed);
            value
        })
    }
}

struct Technician<'a> {
    shift: &'a Shift<'a>,
    index: usize,
    member: &'a Member,
    /// Its place in the round of queries.
    asked: AtomicU64,
    /// Captures saved since it reconnected.
    added: AtomicU64,
    done: AtomicBool,
}

impl Technician<'_> {
    fn reconnect(&self, head: RegionState, bar: &ProgressBar) -> Result<Progress> {
        self.member.process.link.switch_to(Network::Radio);
        std::thread::scope(|scope| {
            let go_on = |_: &Time| !self.done.load(Relaxed);
            let searching = scope.spawn(move || self.search(Stream::Searches, go_on));
            scope.spawn(|| self.probe());
            let adding = scope.spawn(|| self.add());
            let progress = self.watch(head, bar);
            self.done.store(true, Relaxed);
            let most_pages = searching.join().expect("searching doesn't panic");
            let progress = adding.join().expect("adding doesn't panic").and(progress)?;
            Ok(Progress { most_pages, ..progress })
        })
    }

    /// Follows the tablet's status until it has caught up and drained, and crashes it if planned.
    fn watch(&self, head: RegionState, bar: &ProgressBar) -> Result<Progress> {
        let Shift { plan, harness, .. } = self.shift;
        let process = &self.member.process;
        let raw_time = self.shift.raw_time();
        let give_up = harness.clock.now() + 4 * raw_time + Duration::from_secs(300);
        let crash_after = raw_time.mul_f64(self.random(Stream::Crash).random_range(0.1..0.7));
        let mut crash_at = (self.index < plan.crashes).then(|| harness.clock.now() + crash_after);
        let (mut progress, mut backlog) = (Progress::default(), u64::from(plan.captures));
        let mut used = process.server.footprint().unwrap_or_default();
        while progress.caught_up.and(progress.drained).is_none() && harness.clock.now() < give_up {
            std::thread::sleep(STATUS_EVERY);
            if crash_at.take_if(|moment| *moment <= harness.clock.now()).is_some() {
                progress.reopened_in = Some(process.crash()?);
                used = Footprint::default();
            }
            // Uploads go in order, so the captures that it held are the first to be confirmed.
            let newer = self.added.load(Relaxed);
            let status = process.tablet.client.status();
            let status =
                status.with_context(|| format!("{} has no status", process.tablet.name))?;
            let left = status.pending.saturating_sub(newer).min(backlog);
            bar.inc(std::mem::replace(&mut backlog, left) - left);

            let now = Milestone { at: harness.clock.now(), usage: process.link.usage() };
            let current = status.version >= Some(head.version) && status.epoch >= Some(head.epoch);
            progress.caught_up = progress.caught_up.or(current.then_some(now));
            progress.drained = progress.drained.or((backlog == 0).then_some(now));
            if let Some(sample) = process.server.footprint() {
                progress.footprint =
                    Some(progress.footprint.unwrap_or_default().plus(used, sample));
                used = sample;
            }
            (progress.ended, progress.usage, progress.last_error) =
                (now.at, now.usage, status.last_error);
        }
        Ok(Progress { disk_bytes: process.disk_bytes(), ..progress })
    }

    /// Timed searches for the queries of the mix. Gives [`Progress::most_pages`], up to any crash.
    fn search(&self, stream: Stream, go_on: impl FnMut(&Time) -> bool) -> Option<u64> {
        let process = self.member.process.server.id();
        let pages_so_far = || pages_read_by_searches(process?);
        let (mut pages, mut most) = (pages_so_far(), None);
        for due in self.arrivals(self.shift.plan.searches_per_s, stream).take_while(go_on) {
            let (query, filter) = self.shift.mix.search(self.asked.fetch_add(1, Relaxed));
            self.member.process.tablet.client.search_among(query, filter, due);
            let before = std::mem::replace(&mut pages, pages_so_far());
            most = most.max(pages.zip(before).map(|(now, before)| now.saturating_sub(before)));
        }
        most
    }

    /// Searches for the very vectors of records that changed, which other queries seldom meet.
    fn probe(&self) {
        let region = &self.shift.regions[self.member.region];
        let deleted = region.deleted.iter().map(|&(_, row)| row);
        let rows = deleted.chain(region.inserted.clone()).chain(self.member.captures.clone());
        let (rows, mut random) = (Vec::from_iter(rows), self.random(Stream::Targets));
        let rate = self.shift.plan.searches_per_s * PROBES_PER_SEARCH;
        for due in self.until_done(rate, Stream::Probes) {
            let Some(&row) = rows.choose(&mut random) else {
                return;
            };
            self.member.process.tablet.client.search(row, due);
        }
    }

    /// Adds captures one at a time, and looks for each at once.
    fn add(&self) -> Result<()> {
        let tablet = &self.member.process.tablet;
        let dues = self.until_done(self.shift.plan.adds_per_s, Stream::Adds);
        for (_, row) in dues.zip(self.member.spare.clone()) {
            let added = tablet.client.add(vec![capture(&tablet.name, row)]);
            added.with_context(|| format!("{} can't add", tablet.name))?;
            self.added.fetch_add(1, Relaxed);
            tablet.client.search(row, self.shift.harness.clock.now());
        }
        Ok(())
    }

    /// Gives each moment when it has come, and stops soon after the tablet is done.
    fn until_done(&self, per_second: f64, stream: Stream) -> impl Iterator<Item = Time> {
        let clock = self.shift.harness.clock;
        self.arrivals(per_second, stream).take_while(move |&due| {
            while clock.now() < due && !self.done.load(Relaxed) {
                clock.sleep_until(due.min(clock.now() + STATUS_EVERY));
            }
            !self.done.load(Relaxed)
        })
    }

    fn arrivals(&self, per_second: f64, stream: Stream) -> impl Iterator<Item = Time> + use<> {
        arrivals(self.shift.harness.clock, per_second, self.random(stream))
    }

    fn random(&self, stream: Stream) -> ChaCha8Rng {
        random(self.shift.plan.seed, self.member.spare.start + stream as u64)
    }
}
