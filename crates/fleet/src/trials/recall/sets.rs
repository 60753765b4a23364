//! The data sets that recall is measured on: the shapes that are hardest on codes and on routing.

use std::path::Path;

use anyhow::Result;
use cellsync_codec::Metric;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::LogNormal;

use crate::data::{Clusters, Files, Kind, Shape, Vectors};

const DIM: usize = 384;
const SEED: u64 = 4;

/// A region's vectors, and queries for them.
pub struct DataSet {
    /// How vectors are compared.
    pub metric: Metric,
    /// Values in a vector.
    pub dim: usize,
    /// The stored vectors, end to end, in the order that they arrive.
    pub vectors: Vec<f32>,
    /// The queries, end to end, one kind after another.
    pub queries: Vec<f32>,
    /// The kinds' names. Each has the same number of queries.
    pub kinds: Vec<String>,
    /// How many versions the vectors arrive in, as equal runs.
    pub versions: usize,
}

/// How much of a data set to make.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// Stored vectors.
    pub rows: u64,
    /// Queries.
    pub queries: u64,
}

/// A data set's name, and how to make it.
pub type Recipe = (&'static str, fn(Size) -> DataSet);

/// Every set that needs no download.
pub const SYNTHETIC: &[Recipe] = &[
    ("topics", |size| size.with_every_kind(&Clusters::new(Shape::embeddings(DIM), SEED))),
    ("hard clusters", |size| size.of(Shape::blobs(DIM, size.rows.div_ceil(200) as usize, 1.3))),
    ("modality gap", |size| size.of(Shape::embeddings(DIM)).across_a_gap()),
    ("topics of under ten records", Size::rare_topics),
    ("100 loose clusters", |size| size.of(Shape::blobs(DIM, 100, 0.7))),
    ("100 tight clusters", |size| size.of(Shape::blobs(DIM, 100, 0.1))),
    ("4,000 tight clusters", |size| size.of(Shape::blobs(DIM, 4000, 0.1))),
    ("no structure", |size| size.of(Shape::blobs(DIM, 1, 1000.0))),
    ("bursts of 2", |size| size.bursts(2, 0.002)),
    ("bursts of 7", |size| size.bursts(7, 0.002)),
    ("bursts of 30", |size| size.bursts(30, 0.01)),
    ("bursts of 5,000", |size| size.bursts(5000, 0.002)),
    ("bursts of 30, a frame a version", |size| size.bursts(30, 0.002).interleaved(30)),
    ("bursts of 30, dot", |size| size.bursts(30, 0.01).under(Metric::Dot)),
    ("exact copies, 4 each", |size| size.bursts(4, 0.0)),
    ("exact copies, 500 each", |size| size.bursts(500, 0.0)),
    ("common offset, cosine", |size| size.of(Shape::embeddings(DIM)).shifted(1.0)),
    ("common offset, l2", |size| size.of(Shape::embeddings(DIM)).shifted(1000.0).under(Metric::L2)),
    ("common offset, dot", |size| size.of(Shape::embeddings(DIM)).shifted(1.0).under(Metric::Dot)),
    ("varied lengths, l2", |size| size.of(Shape::embeddings(DIM)).stretched().under(Metric::L2)),
    ("varied lengths, dot", |size| size.of(Shape::embeddings(DIM)).stretched().under(Metric::Dot)),
    ("far queries", |size| size.of(Shape::embeddings(DIM)).with_far_queries()),
    ("2 dimensions, l2", |size| size.of(Shape::blobs(2, 20, 0.3)).stretched().under(Metric::L2)),
    ("8 dimensions", |size| size.of(Shape::blobs(8, 20, 0.5))),
    ("1,536 dimensions", |size| Size { rows: size.rows / 4, ..size }.of(Shape::embeddings(1536))),
    ("1 record", |size| Size { rows: 1, ..size }.of(Shape::embeddings(DIM))),
    ("100 records", |size| Size { rows: 100, ..size }.of(Shape::blobs(DIM, 3, 0.1))),
    ("sorted by topic", |size| size.in_phases(|_| 0.0)),
    ("drifting", |size| size.in_phases(|phase| phase as f32 * 0.01)),
];

impl Size {
    /// Up to this much of the real embeddings in `folder`.
    pub fn of_files(self, folder: &Path) -> Result<DataSet> {
        let files = Files::open(folder)?;
        Ok(Size { rows: self.rows.min(files.base_rows()), ..self }.with_every_kind(&files))
    }

    fn with_every_kind(self, source: &dyn Vectors) -> DataSet {
        let kinds = source.kinds();
        let count = kinds.iter().map(|kind| kind.count).fold(self.queries, u64::min);
        let queries = kinds.iter().map(|kind| source.rows(kind.first_row..kind.first_row + count));
        DataSet {
            queries: queries.flatten().collect(),
            kinds: kinds.into_iter().map(|kind| kind.name).collect(),
            ..self.take(source)
        }
    }

    /// One row in a hundred is of a topic with about four, and every query is about such a topic.
    fn rare_topics(self) -> DataSet {
        let rare = self.rows.div_ceil(100);
        let shape =
            Shape { topics: rare.div_ceil(4) as usize, skew: 0.0, ..Shape::embeddings(DIM) };
        let mut set = Size { rows: rare, ..self }.take(&Clusters::new(shape, !SEED));
        set.vectors
            .extend(Size { rows: self.rows - rare, ..self }.of(Shape::embeddings(DIM)).vectors);
        set
    }

    fn of(self, shape: Shape) -> DataSet {
        self.take(&Clusters::new(shape, SEED))
    }

    fn take(self, source: &dyn Vectors) -> DataSet {
        let (vectors, queries) = (source.rows(0..self.rows), source.queries(self.queries));
        let kinds = vec![Kind::HELD_OUT.to_owned()];
        DataSet { metric: Metric::Cosine, dim: source.dim(), vectors, queries, kinds, versions: 1 }
    }

    /// Half of the queries are one more frame of a stored burst, and the others are of no burst.
    fn bursts(self, frames: u64, noise: f32) -> DataSet {
        let source = Clusters::new(Shape::blobs(DIM, 15, 0.7).in_bursts(frames + 1, noise), SEED);
        let bursts = self.rows.div_ceil(frames);
        let frame = |burst: u64, frame: u64| source.row(burst % bursts * (frames + 1) + frame);
        let query = |i: u64| frame(i / 2, frames);
        let mut set = Size { rows: 0, queries: self.queries / 2 }.of(Shape::blobs(DIM, 15, 0.7));
        set.vectors = (0..self.rows).flat_map(|row| frame(row / frames, row % frames)).collect();
        set.queries.extend((0..self.queries).step_by(2).flat_map(query));
        set
    }

    /// Twenty versions, each of new topics that are moved by `shift` in every coordinate.
    fn in_phases(self, shift: fn(u64) -> f32) -> DataSet {
        const PHASES: u64 = 20;
        let size = Size { rows: self.rows / PHASES, queries: self.queries / PHASES };
        let shape = Shape { topics: 10, ..Shape::embeddings(DIM) };
        let mut whole =
            DataSet { versions: PHASES as usize, ..Size { rows: 0, queries: 0 }.of(shape) };
        for phase in 0..PHASES {
            let part = size.take(&Clusters::new(shape, phase)).shifted(shift(phase));
            whole.vectors.extend(part.vectors);
            whole.queries.extend(part.queries);
        }
        whole
    }
}

fn random_directions(dim: usize) -> Clusters {
    Clusters::new(Shape::blobs(dim, 1, 1000.0), !SEED)
}

impl Vectors for DataSet {
    fn dim(&self) -> usize {
        self.dim
    }

    fn fill(&self, row: u64, out: &mut [f32]) {
        out.copy_from_slice(&self.vectors[row as usize * self.dim..][..self.dim]);
    }
}

impl DataSet {
    /// How many vectors are stored.
    pub fn rows(&self) -> usize {
        self.vectors.len() / self.dim
    }

    /// Swaps the queries for random directions.
    fn with_far_queries(self) -> DataSet {
        let count = (self.queries.len() / self.dim) as u64;
        let queries = random_directions(self.dim).queries(count);
        DataSet { queries, kinds: vec!["random".to_owned()], ..self }
    }

    /// Makes the queries like text that searches photos. Each modality lies in a narrow cone of its
    /// own, and a query has noise and weighs the coordinates differently.
    fn across_a_gap(mut self) -> DataSet {
        let directions = random_directions(self.dim);
        let [stored_cone, query_cone, weights] = [0, 1, 2].map(|row| directions.row(row));
        let scale = (self.dim as f32).sqrt();
        for vector in self.vectors.chunks_mut(self.dim) {
            vector.iter_mut().zip(&stored_cone).for_each(|(value, axis)| *value += axis);
        }
        for (query, number) in self.queries.chunks_mut(self.dim).zip(3..) {
            let noise = directions.row(number);
            for (i, value) in query.iter_mut().enumerate() {
                let weight = (0.5 * scale * weights[i]).exp();
                *value = *value * weight + noise[i] + 1.5 * query_cone[i];
            }
        }
        self
    }

    fn under(self, metric: Metric) -> DataSet {
        DataSet { metric, ..self }
    }

    /// Adds `offset` to every value.
    fn shifted(mut self, offset: f32) -> DataSet {
        self.vectors.iter_mut().chain(&mut self.queries).for_each(|value| *value += offset);
        self
    }

    /// Gives the vectors lengths that span a factor of a thousand.
    fn stretched(mut self) -> DataSet {
        let mut random = ChaCha8Rng::seed_from_u64(SEED);
        let lengths = LogNormal::new(0.0, 1.2).expect("the deviation is positive");
        for vector in self.vectors.chunks_mut(self.dim).chain(self.queries.chunks_mut(self.dim)) {
            let length: f32 = random.sample(lengths);
            vector.iter_mut().for_each(|value| *value *= length);
        }
        self
    }

    /// Gives the rows to `versions` in turn.
    fn interleaved(self, versions: usize) -> DataSet {
        let version = |first| self.vectors.chunks(self.dim).skip(first).step_by(versions).flatten();
        DataSet { vectors: (0..versions).flat_map(version).copied().collect(), versions, ..self }
    }
}
