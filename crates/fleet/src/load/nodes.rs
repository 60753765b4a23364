//! The nodes during the shift change: their metrics, their status, and the loss of one.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::results::Tally;
use super::{Plan, Shared};
use crate::harness::{Endpoint, Metrics, StandIn, for_each};
use crate::shift::Shift;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// As often as an operator who watches a shift change might ask.
const STATUS_EVERY: Duration = Duration::from_secs(15);
const STATUS_TIMEOUT: Duration = Duration::from_secs(30);

/// What one node answered, by the time since the reconnection.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeLog {
    pub url: String,
    samples: Vec<(Duration, Metrics)>,
    /// Whether it had stopped answering by the end.
    is_lost: bool,
}

impl NodeLog {
    /// When it last answered, if it was lost.
    pub fn lost_at(&self) -> Option<Duration> {
        self.is_lost.then(|| self.samples.last().map_or(Duration::ZERO, |sample| sample.0))
    }

    /// Its heap when the clients reconnected.
    pub fn first_heap_bytes(&self) -> u64 {
        self.samples.first().map_or(0, |sample| sample.1.heap_bytes)
    }

    /// How its counters grew within these seconds, and over how long.
    pub fn growth(&self, seconds: &Range<usize>) -> Option<(Metrics, Duration)> {
        let mut within =
            self.samples.iter().filter(|(at, _)| seconds.contains(&(at.as_secs() as usize)));
        let heap_bytes = within.clone().map(|(_, metrics)| metrics.heap_bytes).max()?;
        let (first, last) = (within.next()?, within.next_back()?);
        Some((Metrics { heap_bytes, ..last.1.since(first.1) }, last.0 - first.0))
    }
}

/// Does `work`, while it samples each node and stand-in, times the status, and loses a node if that is planned.
pub fn watch_during(
    plan: &Plan,
    shift: &Shift,
    shared: &Shared,
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (cloud, is_over) = (&shift.cloud, AtomicBool::new(false));
    let goes_on = || {
        std::thread::sleep(SAMPLE_EVERY);
        !is_over.load(Relaxed)
    };
    // One part's samples are enough.
    let is_first = plan.shift.part.number() == 1;
    let watched = if is_first { &cloud.endpoints[..] } else { &[] };
    let stand_ins = cloud.stand_in.iter().filter(|_| is_first).flat_map(StandIn::all);
    let watch_stand_in = &|endpoint: &Endpoint| {
        let mut last = StandIn::usage_of(endpoint).ok();
        while goes_on() {
            // A gateway may be lost with its node.
            let Ok(now) = StandIn::usage_of(endpoint) else { continue };
            let stand_in_cpu = now.cpu.saturating_sub(last.replace(now).unwrap_or(now).cpu);
            let tally =
                Tally { stand_in_cpu, stand_in_heap_bytes: now.heap_bytes, ..Tally::default() };
            shared.results.lock().count(shared.elapsed().as_secs(), &tally);
        }
    };
    let watch = || {
        for_each(watched, usize::MAX, |_, node| {
            let mut log = NodeLog { url: node.url.clone(), samples: Vec::new(), is_lost: false };
            while log.samples.is_empty() && !log.is_lost || goes_on() {
                let metrics = cloud.metrics_of(node);
                log.is_lost = metrics.is_err();
                log.samples.extend(metrics.map(|metrics| (shared.elapsed(), metrics)));
            }
            Ok(log)
        })
    };
    let time_the_status = || {
        let mut due = STATUS_EVERY;
        while let Some(node) = watched.first().filter(|_| goes_on()) {
            let asked = shared.elapsed();
            if asked >= due {
                // A failure counts as the longest wait.
                let status = cloud.read_page(node, "/v1/status", STATUS_TIMEOUT);
                let wait = status.map_or(STATUS_TIMEOUT, |_| shared.elapsed() - asked);
                shared.results.lock().statuses.add(wait);
                due = asked + STATUS_EVERY;
            }
        }
    };
    let lose_node = || -> Result<()> {
        let Some(moment) = plan.lose_node_at_s.filter(|_| !cloud.nodes.is_empty()) else {
            return Ok(());
        };
        let lost = || cloud.nodes.iter().rev().take(plan.lost_nodes);
        while shared.elapsed().as_secs() < moment.into() {
            if !goes_on() {
                return Ok(());
            }
        }
        shift.harness.log(format_args!("losing {} of the nodes", plan.lost_nodes));
        shared.results.lock().lost_at = Some(shared.elapsed());
        lost().try_for_each(|node| node.server.freeze())?;
        while goes_on() {}
        // The calls that still wait for them fail at once, and go to the others.
        lost().for_each(|node| node.server.kill());
        Ok(())
    };
    let (worked, logs, lost) = std::thread::scope(|scope| {
        let (watching, losing) = (scope.spawn(watch), scope.spawn(lose_node));
        scope.spawn(time_the_status);
        stand_ins.for_each(|endpoint| drop(scope.spawn(move || watch_stand_in(endpoint))));
        let worked = work();
        is_over.store(true, Relaxed);
        (
            worked,
            watching.join().expect("watching doesn't panic"),
            losing.join().expect("nor does losing"),
        )
    });
    shared.results.lock().nodes = logs?;
    worked.and(lost)
}
