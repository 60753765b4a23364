//! Measuring the recall that a region loses to its codes, from the originals.

use cellsync_kernels::{Isa, dense};

use crate::{Anchors, Metric, Scorer};

/// Recall is averaged over these numbers of hits, which steadies it and still centres on ten.
const TOPS: std::ops::RangeInclusive<usize> = 5..=15;

#[derive(Clone, Copy, Debug)]
struct Neighbour {
    exact: f32,
    estimate: f32,
    /// How far rounding may have moved `exact`.
    rounding: f32,
}

/// What some queries found in some records. Samples of a region's groups add up to the region's.
#[derive(Clone, Debug, Default)]
pub struct RecallSample {
    /// For each query, the best by their codes and the best by their originals, by rising exact distance.
    neighbours: Vec<Vec<Neighbour>>,
}

impl RecallSample {
    /// Runs `queries` over the original `points` and their `codes`. A hundred of the region's own
    /// points make good queries, at about 10 microseconds a record: each skips itself.
    pub fn take(
        anchors: &Anchors,
        queries: &[f32],
        points: &[f32],
        codes: &[&[u8]],
    ) -> RecallSample {
        let (space, mut scorer) = (anchors.space(), Scorer::default());
        let length = |point| dense::dot(Isa::best(), point, point).sqrt();
        let neighbours = queries.chunks(space.width()).map(|query| {
            scorer.set_query(anchors, query);
            let neighbour = |(point, code): (_, &&[u8])| {
                let exact = space.distance(query, point);
                let size = if space.metric() == Metric::Dot {
                    length(query) * length(point)
                } else {
                    exact
                };
                let estimate = scorer.distance(anchors, code);
                Neighbour { exact, estimate, rounding: 4.0 * f32::EPSILON * size }
            };
            let others =
                points.chunks(space.width()).zip(codes).filter(|&(point, _)| point != query);
            best_of(others.map(neighbour).collect())
        });
        RecallSample { neighbours: neighbours.collect() }
    }

    /// Joins samples by different queries.
    pub(crate) fn of_all(samples: Vec<RecallSample>) -> RecallSample {
        RecallSample { neighbours: samples.into_iter().flat_map(|it| it.neighbours).collect() }
    }

    /// Adds a sample of other records by the same queries.
    #[must_use]
    pub fn merge(mut self, other: RecallSample) -> RecallSample {
        self.neighbours.resize(self.neighbours.len().max(other.neighbours.len()), Vec::new());
        for (ours, theirs) in self.neighbours.iter_mut().zip(other.neighbours) {
            *ours = best_of([std::mem::take(ours), theirs].concat());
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
                missed +=
                    by_code[..top].iter().filter(|hit| hit.exact > last + hit.rounding).count();
                asked += top;
            }
        }
        missed as f32 / asked.max(1) as f32
    }
}

/// Those that are in a top by either distance, by rising exact distance.
fn best_of(mut all: Vec<Neighbour>) -> Vec<Neighbour> {
    let top = *TOPS.end();
    if all.len() > 2 * top {
        all.select_nth_unstable_by(top, |a, b| a.exact.total_cmp(&b.exact));
        all[top..].select_nth_unstable_by(top, |a, b| a.estimate.total_cmp(&b.estimate));
        all.truncate(2 * top);
        all.shrink_to_fit();
    }
    all.sort_by(|a, b| a.exact.total_cmp(&b.exact));
    all
}
