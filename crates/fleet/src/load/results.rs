//! What the cloud took from the light clients, kept so that the parts of a run can be joined.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::activity::{self, Course, Spent};
use super::clients::RAMP;
use super::nodes::NodeLog;
use super::online::Period;
use super::{Layout, Plan};
use crate::check::Verdicts;
use crate::harness::{Cloud, Endpoint};
use crate::link::{Quality, Usage};
use crate::report::{Latencies, Report};

/// The resolution of a region's stalls.
const TICK: Duration = Duration::from_millis(250);
const STALLS_KEPT: usize = 100;
pub const STARVED_AFTER: Duration = Duration::from_secs(120);

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Results {
    pub(super) setting: Setting,
    pub(super) clients: u64,
    /// From an upload's last byte until its captures were confirmed, through any retries.
    pub(super) confirmations: Waits,
    /// Link-up time between a client's confirmations, less the time to send what they confirmed.
    pub(super) stalls: Waits,
    /// The longest of those on good links that began once all had reconnected.
    pub(super) longest_stalls: Vec<Stall>,
    /// From the first try of a connection until it can take a request.
    pub(super) handshakes: Latencies,
    /// Those that the cloud wasn't asked to hold, until their replies began.
    pub(super) polls: Latencies,
    pub(super) courses: Vec<Course>,
    /// In link-up time.
    pub(super) caught_up: Latencies,
    pub(super) drained: Latencies,
    /// Each client's longest link-up time with captures to send and none confirmed.
    pub(super) longest_waits: Latencies,
    /// The clients for which that was over [`STARVED_AFTER`].
    pub(super) starved: u64,
    pub(super) catch_up_bytes: u64,
    pub(super) cuts: u64,
    pub(super) lost_replies: u64,
    /// Steps that need a tablet's records, so that a light client took them with no download.
    pub(super) skipped_comparisons: u64,
    /// Captures that the feed has before their client's previous one.
    pub(super) reordered: u64,
    pub(super) seconds: Vec<Tally>,
    /// For each region, the ticks in which it confirmed an upload.
    region_ticks: Vec<BTreeSet<u32>>,
    pub(super) nodes: Vec<NodeLog>,
    /// When the run itself froze some of them.
    pub(super) lost_at: Option<Duration>,
    pub(super) feeds_read: usize,
    pub(super) are_logs_checked: bool,
    /// How long `/v1/status` took during the shift change.
    pub(super) statuses: Latencies,
    pub(super) online: Vec<Period>,
    pub(super) driver_cores: f64,
    pub(super) driver_lateness: Latencies,
    /// The real tablets among the clients.
    pub(super) tablets: Option<Report>,
    pub verdicts: Verdicts,
}

/// What all the parts have in common.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    pub regions: usize,
    #[serde(default)]
    pub all_clients: u64,
    pub nodes: usize,
    /// Those that the clients were given.
    pub urls: usize,
    pub tls: bool,
    pub captures: u64,
    pub link: Quality,
}

/// Waits that are the cloud's doing alone, and those that a link's fault may have caused.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    pub on_good_links: Latencies,
    pub after_link_faults: Latencies,
}

impl Waits {
    fn add(&mut self, wait: Duration, met_link_fault: bool) {
        if met_link_fault { &mut self.after_link_faults } else { &mut self.on_good_links }
            .add(wait);
    }

    fn merge(&mut self, other: &Waits) {
        self.on_good_links.merge(&other.on_good_links);
        self.after_link_faults.merge(&other.after_link_faults);
    }
}

/// One client's stall, when it ended, and what the client did meanwhile.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stall {
    pub length: Duration,
    pub end: Duration,
    pub spent: Spent,
}

/// A reply that confirmed some of a client's captures.
pub struct Confirmation {
    pub at: Duration,
    pub region: usize,
    pub captures: u64,
    pub bytes: u64,
    /// There is none if they came in an upload that was cut short.
    pub wait: Option<Duration>,
    pub stall: Duration,
    /// What the client has done since its last confirmation.
    pub spent: Spent,
    /// Whether the client's link was cut, or lost a reply, since its last confirmation.
    pub met_link_fault: bool,
    pub is_last: bool,
}

/// What happened in one second, or in several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Tally {
    pub captures: u64,
    pub bytes: u64,
    pub connections: u64,
    pub refused: u64,
    pub failed: u64,
    pub polls: u64,
    pub refused_polls: u64,
    pub drained: u64,
    pub spent: Spent,
    pub driver_cpu: Duration,
    pub stand_in_cpu: Duration,
    /// These three are gauges, so a sum of seconds has to be divided by their number.
    pub sockets: u64,
    /// Above what it was before the clients were made.
    pub driver_heap_bytes: u64,
    pub stand_in_heap_bytes: u64,
    /// On a good link.
    pub longest_stall: Duration,
}

impl Tally {
    pub fn plus(self, other: &Tally) -> Tally {
        Tally {
            captures: self.captures + other.captures,
            bytes: self.bytes + other.bytes,
            connections: self.connections + other.connections,
            refused: self.refused + other.refused,
            failed: self.failed + other.failed,
            polls: self.polls + other.polls,
            refused_polls: self.refused_polls + other.refused_polls,
            drained: self.drained + other.drained,
            spent: activity::add(self.spent, &other.spent),
            driver_cpu: self.driver_cpu + other.driver_cpu,
            stand_in_cpu: self.stand_in_cpu + other.stand_in_cpu,
            sockets: self.sockets + other.sockets,
            driver_heap_bytes: self.driver_heap_bytes + other.driver_heap_bytes,
            stand_in_heap_bytes: self.stand_in_heap_bytes + other.stand_in_heap_bytes,
            longest_stall: self.longest_stall.max(other.longest_stall),
        }
    }
}

impl Results {
    pub(super) fn new(plan: &Plan, layout: &Layout, cloud: &Cloud) -> Results {
        let setting = Setting {
            regions: layout.regions.len(),
            all_clients: layout.clients as u64,
            nodes: cloud.endpoints.len(),
            urls: cloud.for_tablets.len(),
            tls: cloud.for_tablets.iter().all(Endpoint::has_tls),
            captures: layout.backlog,
            link: plan.shift.link(),
        };
        let region_ticks = vec![BTreeSet::new(); setting.regions];
        Results { setting, clients: plan.clients as u64, region_ticks, ..Results::default() }
    }

    pub(super) fn confirm(&mut self, confirmation: Confirmation) {
        let Confirmation {
            at,
            region,
            captures,
            bytes,
            wait,
            stall,
            spent,
            met_link_fault,
            is_last,
        } = confirmation;
        wait.into_iter().for_each(|wait| self.confirmations.add(wait, met_link_fault));
        self.stalls.add(stall, met_link_fault);
        if !met_link_fault && at >= stall + 2 * RAMP {
            self.note_stall(Stall { length: stall, end: at, spent });
        }
        self.region_ticks[region].insert(at.div_duration_f64(TICK) as u32);
        let longest_stall = if met_link_fault { Duration::ZERO } else { stall };
        let tally =
            Tally { captures, bytes, drained: is_last.into(), longest_stall, ..Tally::default() };
        self.count(at.as_secs(), &tally);
    }

    fn note_stall(&mut self, stall: Stall) {
        let place = self.longest_stalls.partition_point(|it| it.length >= stall.length);
        self.longest_stalls.insert(place, stall);
        self.longest_stalls.truncate(STALLS_KEPT);
    }

    pub(super) fn finish_client(
        &mut self,
        caught_up: Usage,
        drained: Usage,
        in_all: Usage,
        longest_wait: Duration,
    ) {
        self.longest_waits.add(longest_wait);
        self.starved += u64::from(longest_wait > STARVED_AFTER);
        self.caught_up.add(caught_up.up_time);
        self.drained.add(drained.up_time);
        self.catch_up_bytes += caught_up.bytes_down;
        self.cuts += in_all.cuts;
        self.lost_replies += in_all.lost_replies;
    }

    /// Adds another part of the same run.
    pub fn merge(&mut self, other: Results) -> Result<()> {
        ensure!(
            self.setting == other.setting,
            "the loads differ in their clouds, captures or links"
        );
        self.clients += other.clients;
        self.confirmations.merge(&other.confirmations);
        self.stalls.merge(&other.stalls);
        other.longest_stalls.into_iter().for_each(|stall| self.note_stall(stall));
        self.handshakes.merge(&other.handshakes);
        self.polls.merge(&other.polls);
        self.courses.extend(other.courses);
        self.caught_up.merge(&other.caught_up);
        self.drained.merge(&other.drained);
        self.longest_waits.merge(&other.longest_waits);
        self.starved += other.starved;
        self.feeds_read += other.feeds_read;
        self.are_logs_checked &= other.are_logs_checked;
        self.catch_up_bytes += other.catch_up_bytes;
        self.reordered += other.reordered;
        self.cuts += other.cuts;
        self.lost_replies += other.lost_replies;
        self.skipped_comparisons += other.skipped_comparisons;
        (0..).zip(&other.seconds).for_each(|(second, tally)| self.count(second, tally));
        self.region_ticks
            .iter_mut()
            .zip(other.region_ticks)
            .for_each(|(ours, theirs)| ours.extend(theirs));
        if self.nodes.is_empty() {
            (self.nodes, self.lost_at) = (other.nodes, other.lost_at);
        }
        self.statuses.merge(&other.statuses);
        self.online.iter_mut().zip(&other.online).for_each(|(ours, theirs)| ours.merge(theirs));
        self.driver_cores += other.driver_cores;
        self.driver_lateness.merge(&other.driver_lateness);
        self.verdicts.merge(other.verdicts);
        self.tablets.as_mut().zip(other.tablets).map_or(Ok(()), |(ours, theirs)| ours.merge(theirs))
    }

    /// When the first node was lost, by the run itself or otherwise.
    pub(super) fn loss(&self) -> Option<Duration> {
        self.lost_at.or(self.nodes.iter().filter_map(NodeLog::lost_at).min())
    }

    pub(super) fn sum(&self, span: &Range<usize>) -> Tally {
        self.seconds[span.clone()].iter().fold(Tally::default(), Tally::plus)
    }

    /// The seconds from when every client has begun to upload until one in a hundred has drained.
    pub(super) fn peak(&self) -> Range<usize> {
        let mut drained = 0;
        let end = self.seconds.iter().position(|tally| {
            drained += tally.drained;
            100 * drained >= self.clients
        });
        // The last second is not a whole one.
        let end = end.unwrap_or(self.seconds.len().saturating_sub(1));
        (2 * RAMP.as_secs() as usize).min(end)..end
    }

    /// The longest time within these seconds in which some region confirmed no upload.
    pub(super) fn longest_region_stall(&self, seconds: &Range<usize>) -> Duration {
        let [start, end] = [seconds.start, seconds.end]
            .map(|second| Duration::from_secs(second as u64).div_duration_f64(TICK) as u32);
        let longest_gap = |ticks: &BTreeSet<u32>| {
            let ticks = [start].into_iter().chain(ticks.range(start..end).copied()).chain([end]);
            ticks.clone().zip(ticks.skip(1)).map(|(earlier, later)| later - earlier).max()
        };
        let used = self.region_ticks.iter().filter(|ticks| !ticks.is_empty());
        TICK * used.filter_map(longest_gap).max().unwrap_or(0)
    }

    pub(super) fn count(&mut self, second: u64, tally: &Tally) {
        let second = second as usize;
        self.seconds.resize(self.seconds.len().max(second + 1), Tally::default());
        self.seconds[second] = self.seconds[second].plus(tally);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A part whose one client had a confirmation in each of these seconds, and drained in the last.
    fn part(seconds: &[u64]) -> Results {
        let mut results =
            Results { clients: 1, region_ticks: vec![BTreeSet::new()], ..Results::default() };
        for second in seconds {
            results.confirm(Confirmation {
                at: Duration::from_secs(*second),
                region: 0,
                captures: 1,
                bytes: 1,
                wait: None,
                stall: Duration::ZERO,
                spent: Spent::default(),
                met_link_fault: false,
                is_last: Some(second) == seconds.last(),
            });
        }
        results
    }

    #[test]
    fn a_region_stalls_only_while_no_part_hears_from_it() {
        let mut results = part(&[11, 20, 30]);
        assert_eq!(results.longest_region_stall(&results.peak()), Duration::from_secs(10));
        results.merge(part(&[14, 27, 50])).unwrap();
        assert_eq!(results.peak(), 10..30);
        assert_eq!(results.longest_region_stall(&results.peak()), Duration::from_secs(7));
    }
}
