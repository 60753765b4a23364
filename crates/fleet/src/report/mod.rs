//! The results of a shift change, as text, as JSON and as a page.

mod chart;
mod latency;
mod page;
mod summary;

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::check::Verdicts;
use crate::harness::Footprint;
use crate::link::{Quality, Usage};
pub use latency::{Latencies, Searches};
pub use summary::{Table, row, verdict_table, wait_table};

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub setting: Setting,
    pub verdicts: Verdicts,
    pub idle: Searches,
    /// From the reconnection until the tablet had caught up.
    pub catching_up: Searches,
    /// From the reconnection until it had also drained.
    pub shift: Searches,
    /// The searches of that time by kind of query. Only these include filtered ones.
    pub kinds: Vec<(String, Searches)>,
    pub adds: Latencies,
    pub tablets: Vec<TabletReport>,
    slice: Duration,
    /// One entry for each `slice` of time from the reconnection.
    timeline: Vec<Slice>,
}

/// What all the tablets had in common.
#[derive(Debug, Serialize, Deserialize)]
pub struct Setting {
    pub data: String,
    pub dim: usize,
    pub nodes: usize,
    pub captures: u32,
    pub changes: u32,
    pub link: Quality,
    pub raw_time: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TabletReport {
    pub name: String,
    pub region: String,
    pub shares: bool,
    pub vectors: u64,
    pub memory_cap_mb: Option<u32>,
    /// What its link had been through by then.
    pub caught_up: Option<Usage>,
    pub drained: Option<Usage>,
    pub usage: Usage,
    pub reopened_in: Option<Duration>,
    pub footprint: Option<Footprint>,
    pub disk_bytes: u64,
    /// That one search read from the disk.
    pub most_pages: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slice {
    /// Captures not yet confirmed, on the tablets that were still on their way.
    pub pending: u64,
    pub searches: Latencies,
}

impl Report {
    pub fn new(setting: Setting, kinds: impl Iterator<Item = String>, slice: Duration) -> Report {
        Report {
            setting,
            verdicts: Verdicts::default(),
            idle: Searches::default(),
            catching_up: Searches::default(),
            shift: Searches::default(),
            kinds: kinds.map(|name| (name, Searches::default())).collect(),
            adds: Latencies::default(),
            tablets: Vec::new(),
            slice,
            timeline: Vec::new(),
        }
    }

    /// Adds another part of the same shift change.
    pub fn merge(&mut self, other: Report) -> Result<()> {
        ensure!(self.slice == other.slice, "the reports differ in their captures or links");
        self.verdicts.merge(other.verdicts);
        self.idle.merge(&other.idle);
        self.catching_up.merge(&other.catching_up);
        self.shift.merge(&other.shift);
        for (name, theirs) in other.kinds {
            match self.kinds.iter_mut().find(|ours| ours.0 == name) {
                Some((_, ours)) => ours.merge(&theirs),
                None => self.kinds.push((name, theirs)),
            }
        }
        self.adds.merge(&other.adds);
        self.tablets.extend(other.tablets);
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), Slice::default());
        for (ours, theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            ours.pending += theirs.pending;
            ours.searches.merge(&theirs.searches);
        }
        Ok(())
    }

    pub fn slice_index(&self, since_reconnection: Duration) -> usize {
        since_reconnection.div_duration_f64(self.slice) as usize
    }

    pub fn slice_at(&mut self, since_reconnection: Duration) -> &mut Slice {
        let index = self.slice_index(since_reconnection);
        self.timeline.resize(self.timeline.len().max(index + 1), Slice::default());
        &mut self.timeline[index]
    }
}
