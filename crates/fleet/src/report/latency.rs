//! Latencies, kept so that those of several runs can be joined.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Counts by microseconds, rounded up to three digits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies(BTreeMap<u64, u64>);

impl Latencies {
    pub fn add(&mut self, time: Duration) {
        let micros = time.as_micros() as u64;
        let step = 10_u64.pow(micros.max(1).ilog10().saturating_sub(2));
        *self.0.entry(micros.next_multiple_of(step)).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Latencies) {
        other.0.iter().for_each(|(&micros, count)| *self.0.entry(micros).or_default() += count);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The least time within which that share of them finished, or 0 if there are none.
    pub fn micros(&self, share: f64) -> u64 {
        let (rank, mut seen) = ((self.count() as f64 * share).ceil() as u64, 0);
        let reached = self.0.iter().find(|(_, count)| {
            seen += *count;
            seen >= rank
        });
        reached.map_or(0, |(&micros, _)| micros)
    }
}

/// The timed searches of one phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Searches {
    /// By the tablet's own `took_us`.
    pub took: Latencies,
    /// By the client, over HTTP, from when each was due.
    pub wait: Latencies,
    recall_sum: f64,
}

impl Searches {
    pub fn add(&mut self, took: Duration, wait: Duration, recall: f64) {
        self.took.add(took);
        self.wait.add(wait);
        self.recall_sum += recall;
    }

    pub fn merge(&mut self, other: &Searches) {
        self.took.merge(&other.took);
        self.wait.merge(&other.wait);
        self.recall_sum += other.recall_sum;
    }

    pub fn recall(&self) -> f64 {
        self.recall_sum / self.took.count().max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_never_flatter() {
        let mut latencies = Latencies::default();
        (1..=10_000).for_each(|micros| latencies.add(Duration::from_micros(micros + 1)));
        assert_eq!(latencies.micros(0.05), 501);
        assert_eq!(latencies.micros(0.99), 9_910);
        assert_eq!(latencies.micros(1.0), 10_100);
    }
}
