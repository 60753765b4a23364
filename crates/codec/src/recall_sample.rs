//! Measuring the recall that a region loses to its codes, from the originals.

use crate::{Anchors, Scorer};

/// Each query's nearest originals that are kept. Farther ones seldom reach the top ten.
const KEPT: usize = 32;
/// Recall is averaged over these numbers of hits, which steadies it and still centres on ten.
const TOPS: std::ops::RangeInclusive<usize> = 5..=15;

#[derive(Clone, Copy, Debug)]
struct Neighbour {
    exact: f32,
    estimate: f32,
}

/// What some queries found in some records. Samples of a region's groups add up to the region's.
#[derive(Clone, Debug, Default)]
pub struct RecallSample {
    /// For each query, by rising exact distance.
    neighbours: Vec<Vec<Neighbour>>,
}

impl RecallSample {
    /// Runs `queries` over the original `points` and their `codes`. A hundred of the region's own
    /// points make good queries, at about 2 microseconds a record: each skips itself.
    pub fn take(
        anchors: &Anchors,
        queries: &[f32],
        points: &[f32],
        codes: &[&[u8]],
    ) -> RecallSample {
        let (space, mut scorer) = (anchors.space(), Scorer::default());
        let neighbours = queries.chunks(space.width()).map(|query| {
            let others =
                points.chunks(space.width()).zip(codes).filter(|&(point, _)| point != query);
            let mut nearest =
                Vec::from_iter(others.map(|(point, code)| (space.distance(query, point), code)));
            if nearest.len() > KEPT {
                nearest.select_nth_unstable_by(KEPT, |a, b| a.0.total_cmp(&b.0));
                nearest.truncate(KEPT);
            }
            scorer.set_query(anchors, query);
            let neighbour = |(exact, code): (f32, &&[u8])| Neighbour {
                exact,
                estimate: scorer.distance(anchors, code),
            };
            nearest.into_iter().map(neighbour).collect()
        });
        RecallSample::default().merge(RecallSample { neighbours: neighbours.collect() })
    }

    /// Adds a sample of other records by the same queries.
    #[must_use]
    pub fn merge(mut self, other: RecallSample) -> RecallSample {
        self.neighbours.resize(self.neighbours.len().max(other.neighbours.len()), Vec::new());
        for (ours, theirs) in self.neighbours.iter_mut().zip(other.neighbours) {
            ours.extend(theirs);
            ours.sort_by(|a, b| a.exact.total_cmp(&b.exact));
            ours.truncate(KEPT);
        }
        self
    }

    /// The share of the true top ten that scoring every code would miss. Ties count as found.
    pub fn loss(&self) -> f32 {
        let (mut missed, mut asked) = (0, 0);
        for by_truth in &self.neighbours {
            let mut by_code = by_truth.clone();
            by_code.sort_by(|a, b| a.estimate.total_cmp(&b.estimate));
            for top in TOPS.take_while(|&top| top <= by_truth.len()) {
                let last = by_truth[top - 1].exact;
                missed += by_code[..top]
                    .iter()
                    .filter(|hit| hit.exact > last + last.abs() * f32::EPSILON)
                    .count();
                asked += top;
            }
        }
        missed as f32 / asked.max(1) as f32
    }
}
