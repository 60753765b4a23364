//! What a fault test did, how long writes had to wait, and the checker's verdicts.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use indicatif::HumanCount;
use serde::{Deserialize, Serialize};

use super::nemesis::Fault;
use crate::check::Verdicts;
use crate::harness::Clock;
use crate::history::{Call, Failure, History, Party, Time};
use crate::report::{Table, row, verdict_table};

/// Writes that paused for longer than this are listed.
const STALL: Duration = Duration::from_secs(1);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// Since 1970, to line the other times up with faults that something else caused.
    began: Duration,
    load: Range<Time>,
    retrains: u64,
    faults: Vec<(Fault, Range<Time>)>,
    /// Spells in which a region confirmed no write, though each node was being sent some.
    stalls: Vec<(String, Range<Time>)>,
    /// For each kind of call, how many succeeded and how many failed.
    calls: BTreeMap<String, [u64; 2]>,
    pub verdicts: Verdicts,
}

impl Results {
    pub fn new(clock: Clock) -> Results {
        let began = clock.began.duration_since(UNIX_EPOCH).unwrap_or_default();
        Results { began, load: clock.now()..clock.now(), ..Results::default() }
    }

    pub(super) fn record_fault(&mut self, fault: Fault, during: Range<Time>) {
        self.faults.push((fault, during));
    }

    pub fn ended(self, end: Time, retrains: u64) -> Results {
        Results { load: self.load.start..end, retrains, ..self }
    }

    /// Adds one region's calls and stalls.
    pub fn count(&mut self, history: &History) {
        let mut confirmations = vec![self.load.start, self.load.end];
        for event in &history.events {
            let (kind, succeeded) = match (&event.call, event.party) {
                (Call::Change { answer, .. }, _) => {
                    confirmations.extend(answer.is_ok().then_some(event.ended));
                    ("cloud: write", answer.is_ok())
                }
                (Call::Patch { answer, .. }, _) => ("cloud: patch", answer.is_ok()),
                (Call::Promote { answer, .. }, _) => ("cloud: promote", answer.is_ok()),
                (Call::Rollback { answer, .. }, _) => ("cloud: rollback", answer.is_ok()),
                (Call::Ack(answer), _) => ("cloud: ack", answer.is_ok()),
                (Call::Region(answer), _) => ("cloud: region", answer.is_ok()),
                (Call::Feed { answer, .. }, _) => ("cloud: feed", answer.is_ok()),
                (Call::Read { answer, .. }, _) => ("cloud: record", answer.is_ok()),
                (Call::Search { answer, .. }, Party::Cloud) => ("cloud: search", answer.is_ok()),
                (Call::Search { answer, .. }, _) => ("tablet: search", answer.is_ok()),
                (Call::Page { answer, .. }, party) => (
                    if party == Party::Cloud { "cloud: page" } else { "tablet: page" },
                    matches!(answer, Ok(_) | Err(Failure::Status(404, _))),
                ),
                (Call::Count { answer, .. }, _) => ("tablet: count", answer.is_ok()),
                (Call::Add { answer, .. }, _) => ("tablet: add", answer.is_ok()),
                (Call::Delete { answer, .. }, _) => ("tablet: delete", answer.is_ok()),
                (Call::Status(answer), _) => ("tablet: status", answer.is_ok()),
                (Call::Sync(answer), _) => ("tablet: sync", answer.is_ok()),
                (Call::Outage, _) => continue,
            };
            self.calls.entry(kind.to_owned()).or_default()[usize::from(!succeeded)] += 1;
        }
        confirmations.sort_unstable();
        let stalls = confirmations.windows(2).filter(|pair| pair[1] - pair[0] > STALL);
        self.stalls.extend(stalls.map(|pair| (history.region.clone(), pair[0]..pair[1])));
    }

    fn longest_stall<'a>(&self, spells: impl Iterator<Item = &'a Range<Time>> + Clone) -> String {
        let stalls = self.stalls.iter().map(|(_, stall)| stall);
        let met = stalls.filter(|stall| {
            spells.clone().any(|spell| stall.start < spell.end && spell.start < stall.end)
        });
        let longest = met.map(|stall| stall.end - stall.start).max();
        longest.map_or(format!("under {STALL:?}"), |longest| format!("{longest:.1?}"))
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut calls = vec![row([&"Calls", &"succeeded", &"failed"])];
        calls.extend(self.calls.iter().map(|(kind, &[succeeded, failed])| {
            row([kind, &HumanCount(succeeded), &HumanCount(failed)])
        }));
        calls.push(row([&"cloud: retrain", &self.retrains, &""]));

        let mut kinds = BTreeMap::<Fault, Vec<&Range<Time>>>::new();
        self.faults
            .iter()
            .for_each(|(fault, during)| kinds.entry(*fault).or_default().push(during));
        let mut faults = vec![row([&"Faults", &"times", &"longest wait for a write"])];
        faults.extend(kinds.iter().map(|(fault, spells)| {
            row([&fault.description(), &spells.len(), &self.longest_stall(spells.iter().copied())])
        }));
        let overall = self.longest_stall(std::iter::once(&self.load));
        faults.push(row([&"the whole test", &self.faults.len(), &overall]));
        write!(f, "\n{}\n{}\n{}", Table(calls), Table(faults), verdict_table(&self.verdicts))
    }
}
