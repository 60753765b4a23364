//! Payloads whose fields let a filter pass any share of the records, at random or by topic.

use std::fmt::{self, Display};
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use cellsync_codec::kmeans::Centroids;
use cellsync_index::Filter;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::corpus::Corpus;

/// Each field is a number under this.
const GRADES: usize = 10_000;
pub const FIELDS: [&str; 3] = ["random", "topic", "cluster"];
const CLUSTERS: usize = 50;

/// A payload's `tags` list those of these that its random grade is under. Filters with these limits
/// test for a value, as most filters do, and others for a range.
const TAGS: [usize; 4] = [10, 100, 1000, 5000];

/// Each row's fields. The first is random, the second is its rank by nearness to the first row, and
/// the third goes by its cluster.
pub struct Grades(Vec<[usize; 3]>);

impl Grades {
    pub fn of(corpus: &Corpus) -> Result<Grades> {
        let (rows, mut random) = (corpus.base.rows, ChaCha8Rng::seed_from_u64(2));
        let product =
            |row| corpus.vector(row).iter().zip(corpus.vector(0)).map(|(a, b)| a * b).sum();
        let mut order: Vec<(f32, usize)> = (0..rows).map(|row| (product(row), row)).collect();
        order.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut grades = vec![[0; 3]; rows];
        for (rank, (_, row)) in order.into_iter().enumerate() {
            grades[row] = [random.random_range(..GRADES), rank * GRADES / rows, 0];
        }
        let all = Vec::from_iter(0..rows);
        let sample = corpus.points(&Vec::from_iter((0..rows).step_by(100)))?;
        let (clusters, share) =
            (Centroids::train(corpus.space.width(), &sample, CLUSTERS, 1), GRADES / CLUSTERS);
        for piece in all.chunks(1 << 14) {
            for (&row, (cluster, _)) in piece.iter().zip(clusters.assign(&corpus.points(piece)?)) {
                grades[row][2] = cluster as usize * share + grades[row][0] % share;
            }
        }
        Ok(Grades(grades))
    }

    pub fn payload(&self, row: usize) -> String {
        let [random, topic, cluster] = self.0[row];
        let tags = Vec::from_iter(TAGS.into_iter().filter(|&tag| random < tag));
        json!({"random": random, "topic": topic, "cluster": cluster, "tags": tags}).to_string()
    }

    pub fn passes(&self, row: usize, cut: Cut) -> bool {
        self.0[row][cut.field] < cut.under
    }
}

/// The rows with the lowest grades in one of [`FIELDS`].
#[derive(Clone, Copy)]
pub struct Cut {
    field: usize,
    under: usize,
}

impl Cut {
    pub fn new(field: usize, percent: f32) -> Cut {
        Cut { field, under: (percent * GRADES as f32 / 100.0).round() as usize }
    }

    pub fn filter(self) -> Result<Filter> {
        Ok(Filter::try_from(match self.field == 0 && TAGS.contains(&self.under) {
            true => json!({"tags": self.under}),
            false => json!({FIELDS[self.field]: {"lt": self.under}}),
        })?)
    }
}

impl FromStr for Cut {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cut> {
        let (name, percent) = text.split_once(':').context("write FIELD:PERCENT")?;
        let field = FIELDS.iter().position(|&field| field == name);
        let field = field.with_context(|| format!("the fields are {}", FIELDS.join(", ")))?;
        let cut = Cut::new(field, percent.parse()?);
        ensure!((1..=GRADES).contains(&cut.under), "the percentage must be from 0.01 to 100");
        Ok(cut)
    }
}

impl Display for Cut {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}:{}", FIELDS[self.field], self.under as f32 * 100.0 / GRADES as f32)
    }
}
