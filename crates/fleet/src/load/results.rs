//! What the cloud took from the light clients, second by second.

use std::fmt;
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};
use serde::{Deserialize, Serialize};

use super::route::Setback;
use crate::check::Verdicts;
use crate::report::{Latencies, Table, row, verdict_table, wait_table};

/// Seconds in a row of the printed timeline.
const SPELL: usize = 5;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Results {
    clients: usize,
    regions: usize,
    nodes: usize,
    /// From when an upload's last byte was first due to leave until it was confirmed.
    confirmations: Latencies,
    /// From when a sentry's capture was due until it was confirmed.
    sentries: Latencies,
    pub(super) polls: Latencies,
    pub(super) drained: Latencies,
    seconds: Vec<Tally>,
    pub verdicts: Verdicts,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Tally {
    captures: u64,
    bytes: u64,
    refused: u64,
    failed: u64,
    /// Among the sentries' captures that were due in that time.
    longest_wait: Duration,
}

impl Tally {
    fn plus(self, other: &Tally) -> Tally {
        Tally {
            captures: self.captures + other.captures,
            bytes: self.bytes + other.bytes,
            refused: self.refused + other.refused,
            failed: self.failed + other.failed,
            longest_wait: self.longest_wait.max(other.longest_wait),
        }
    }
}

impl Results {
    pub(super) fn new(clients: usize, regions: usize, nodes: usize) -> Results {
        Results { clients, regions, nodes, ..Results::default() }
    }

    pub(super) fn confirm(&mut self, at: Duration, captures: u64, bytes: usize, wait: Duration) {
        self.confirmations.add(wait);
        self.count(at.as_secs(), &Tally { captures, bytes: bytes as u64, ..Tally::default() });
    }

    pub(super) fn confirm_sentry(&mut self, due: Duration, wait: Duration) {
        self.sentries.add(wait);
        self.count(due.as_secs(), &Tally { longest_wait: wait, ..Tally::default() });
    }

    pub(super) fn suffer(&mut self, at: Duration, setback: &Setback) {
        let refused = u64::from(matches!(setback, Setback::Refused { .. }));
        self.count(at.as_secs(), &Tally { refused, failed: 1 - refused, ..Tally::default() });
    }

    /// Adds another part of the same run.
    pub fn merge(&mut self, other: Results) {
        self.clients += other.clients;
        self.regions += other.regions;
        self.confirmations.merge(&other.confirmations);
        self.sentries.merge(&other.sentries);
        self.polls.merge(&other.polls);
        self.drained.merge(&other.drained);
        (0..).zip(&other.seconds).for_each(|(second, tally)| self.count(second, tally));
        self.verdicts.merge(other.verdicts);
    }

    fn count(&mut self, second: u64, tally: &Tally) {
        let second = second as usize;
        self.seconds.resize(self.seconds.len().max(second + 1), Tally::default());
        self.seconds[second] = self.seconds[second].plus(tally);
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line = |name: String, seconds: &[Tally]| {
            let sum = seconds.iter().fold(Tally::default(), Tally::plus);
            let rate = |total| total / seconds.len().max(1) as u64;
            let (captures, bytes) = (HumanCount(rate(sum.captures)), DecimalBytes(rate(sum.bytes)));
            let [refused, failed] = [sum.refused, sum.failed].map(HumanCount);
            let wait = format!("{:.1} s", sum.longest_wait.as_secs_f64());
            row([&name, &captures, &bytes, &refused, &failed, &wait])
        };
        let mut timeline = vec![row([
            &"Confirmed",
            &"captures/s",
            &"bytes/s",
            &"refused",
            &"failed",
            &"a sentry's longest wait",
        ])];
        let spells = (0..).step_by(SPELL).zip(self.seconds.chunks(SPELL));
        timeline.extend(spells.map(|(start, seconds)| line(format!("from {start} s"), seconds)));
        timeline.push(line("the whole run".into(), &self.seconds));

        let waits = wait_table([
            ("an upload's confirmation", &self.confirmations),
            ("a sentry's capture", &self.sentries),
            ("a poll", &self.polls),
            ("a client's drain", &self.drained),
        ]);
        writeln!(f, "\nClients {}, regions {}, nodes {}", self.clients, self.regions, self.nodes)?;
        write!(f, "\n{}\n{waits}\n{}", Table(timeline), verdict_table(&self.verdicts))
    }
}
