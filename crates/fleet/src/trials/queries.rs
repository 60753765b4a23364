//! Queries whose true answers are known, and the times that searches take.

use std::time::Duration;

use crate::check::exact;
use crate::data::Vectors;
use anyhow::Result;
use serde::Serialize;

use crate::trials::TOP;
use crate::trials::tablet::{Answer, Tablet};

/// Queries under cosine, each with the score of its true tenth.
pub struct QuerySet<'a> {
    vectors: &'a dyn Vectors,
    queries: Vec<u64>,
    tenths: Vec<f32>,
}

impl<'a> QuerySet<'a> {
    /// For a tablet that should be searching exactly `held`.
    pub fn new(vectors: &'a dyn Vectors, queries: Vec<u64>, held: &[u64]) -> QuerySet<'a> {
        let nearest = exact::nearest(vectors, &queries, &vec![-1.0; queries.len()], held, TOP);
        QuerySet { vectors, queries, tenths: nearest.iter().map(|best| best[TOP - 1].0).collect() }
    }

    pub fn ask(&self, tablet: &mut Tablet) -> Result<Vec<Answer>> {
        tablet.search(self.vectors, &self.queries)
    }

    pub fn recall(&self, answers: &[Answer]) -> f64 {
        let mut found = 0;
        for ((&query, tenth), answer) in self.queries.iter().zip(&self.tenths).zip(answers) {
            let score =
                |&row: &u64| exact::cosine(&self.vectors.row(query), &self.vectors.row(row));
            found += answer.rows.iter().filter(|row| score(row) >= tenth - 1e-6).count();
        }
        found as f64 / (TOP * self.queries.len()) as f64
    }
}

/// Percentiles over the queries, of each one's median time.
#[derive(Clone, Copy, Serialize)]
pub struct Times {
    pub p50_us: u128,
    pub p99_us: u128,
}

impl Times {
    /// From one pass or more over the same queries.
    pub fn of(passes: &[Vec<Answer>]) -> Times {
        let median = |query: usize| percentile(passes.iter().map(|pass| pass[query].time), 50);
        let times = Vec::from_iter((0..passes[0].len()).map(median));
        let [p50_us, p99_us] =
            [50, 99].map(|share| percentile(times.iter().copied(), share).as_micros());
        Times { p50_us, p99_us }
    }
}

fn percentile(times: impl Iterator<Item = Duration>, share: usize) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort();
    times[(times.len() * share).div_ceil(100) - 1]
}
