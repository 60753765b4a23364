//! Turns a shift change's histories into its report. Latency and recall come from the same searches.

use std::collections::BTreeMap;
use std::time::Duration;

use super::mix::Mix;
use super::reconnect::{Observed, Progress};
use super::{Shift, Writers};
use crate::check::{Promise, check};
use crate::history::{Call, Event, Party};
use crate::report::{Report, Setting, TabletReport};

/// The timeline has about this many slices in the raw time.
const SLICES: u32 = 100;

/// What can be checked in a region that has records which its history doesn't know of.
const DESPITE_UNKNOWN_RECORDS: [Promise; 5] = [
    Promise::ExactlyOnce,
    Promise::AlwaysSearches,
    Promise::ForwardVersions,
    Promise::DurableWrites,
    Promise::Convergence,
];

impl Shift<'_> {
    /// Checks every answer, and gathers the figures.
    pub fn report(&self, observed: &Observed, writers: Writers) -> Report {
        self.harness.log("checking every answer, and recall against exact search");
        let plan = self.plan;
        let setting = Setting {
            data: plan.source.data.as_ref().map_or("generated", |_| "real").to_owned(),
            dim: self.vectors.dim(),
            nodes: self.cloud.endpoints.len(),
            captures: plan.captures,
            changes: plan.changes,
            link: plan.link(),
            raw_time: self.raw_time(),
        };
        report(self, setting, observed, writers)
    }
}

fn report(shift: &Shift, setting: Setting, observed: &Observed, writers: Writers) -> Report {
    let slice = (setting.raw_time / SLICES).max(Duration::from_millis(500));
    let classes = shift.mix.classes().map(|class| class.name.clone());
    let mut report = Report::new(setting, classes, slice);
    for (index, region) in shift.regions.iter().enumerate() {
        let recorder = &region.office.recorder;
        let history = recorder.history.lock();
        let mut findings = check(&history, &*recorder.vectors);
        if history.shares && writers == Writers::AlsoUnrecorded {
            findings.verdicts.0.retain(|promise, _| DESPITE_UNKNOWN_RECORDS.contains(promise));
            findings.recalls.fill(None);
        }
        report.verdicts.merge(findings.verdicts);
        let mut events = BTreeMap::<Party, Vec<_>>::new();
        for (event, recall) in history.events.iter().zip(findings.recalls) {
            events.entry(event.party).or_default().push((event, recall));
        }
        let members = shift.members.iter().zip(&observed.tablets);
        for (member, progress) in members.filter(|(member, _)| member.region == index) {
            let tablet = &member.process.tablet;
            measure(&mut report, &shift.mix, &events[&tablet.client.party], progress, observed);
            let converged = progress.caught_up.and(progress.drained).is_some();
            report.verdicts.expect(Promise::Convergence, converged, || {
                format!(
                    "{} was given up on; its last error: {:?}",
                    tablet.name, progress.last_error
                )
            });
            report.tablets.push(TabletReport {
                name: tablet.name.clone(),
                region: history.region.clone(),
                shares: history.shares,
                vectors: shift.plan.vectors,
                memory_cap_mb: member.capped.then_some(shift.plan.memory_mb),
                caught_up: progress.caught_up.map(|milestone| milestone.usage),
                drained: progress.drained.map(|milestone| milestone.usage),
                usage: progress.usage,
                reopened_in: progress.reopened_in,
                footprint: progress.footprint,
                disk_bytes: progress.disk_bytes,
                most_pages: progress.most_pages,
            });
        }
    }
    report
}

/// Adds one tablet's searches, adds and backlog.
fn measure(
    report: &mut Report,
    mix: &Mix,
    events: &[(&Event, Option<f64>)],
    progress: &Progress,
    observed: &Observed,
) {
    let shift = observed.reconnected..progress.ended;
    let outage = events.iter().find(|(event, _)| matches!(event.call, Call::Outage));
    // While its process is down a tablet has no latency, and the time to reopen is reported apart.
    let was_down = |from, to| outage.is_some_and(|(down, _)| from <= down.ended && down.sent <= to);
    let mut pending = BTreeMap::new();
    for &(event, recall) in events {
        match (&event.call, recall) {
            (Call::Search { query, filter, due, answer: Ok(found), .. }, Some(recall)) => {
                let wait = event.ended.saturating_sub(*due);
                let in_shift = shift.contains(due) && !was_down(*due, event.ended);
                if let Some(class) = mix.class_of(*query, filter).filter(|_| in_shift) {
                    report.kinds[class].1.add(found.took, wait, recall);
                }
                // Filtered searches have a target of their own, so they stay out of the totals.
                if !filter.is_empty() {
                    continue;
                }
                if observed.idle.contains(due) {
                    report.idle.add(found.took, wait, recall);
                } else if in_shift {
                    report.shift.add(found.took, wait, recall);
                    report.slice_at(*due - shift.start).searches.add(found.took);
                    if progress.caught_up.is_none_or(|milestone| *due < milestone.at) {
                        report.catching_up.add(found.took, wait, recall);
                    }
                }
            }
            (Call::Add { .. }, _)
                if shift.contains(&event.sent) && !was_down(event.sent, event.ended) =>
            {
                report.adds.add(event.ended - event.sent);
            }
            (Call::Status(Ok(status)), _) if shift.contains(&event.sent) => {
                let since = event.sent - shift.start;
                pending.entry(report.slice_index(since)).or_insert((since, status.pending));
            }
            _ => {}
        }
    }
    for (since, pending) in pending.into_values() {
        report.slice_at(since).pending += pending;
    }
}
