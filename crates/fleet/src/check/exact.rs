//! Exact search over the float32 originals. It shares no code with the product's search.

use rayon::prelude::*;

use crate::data::{Vectors, normalize};

/// Rows scored against all the queries at a time.
const BLOCK_ROWS: usize = 256;

/// Cosine similarity.
pub fn cosine(a: &[f32], b: &[f32]) -> f32 {
    let dot = |a: &[f32], b: &[f32]| -> f64 {
        a.iter().zip(b).map(|(&x, &y)| f64::from(x) * f64::from(y)).sum()
    };
    (dot(a, b) / (dot(a, a) * dot(b, b)).sqrt()) as f32
}

/// A row's score, and its place in the list of rows that was searched.
pub type Neighbour = (f32, usize);

/// For each query, the best `k` of `rows` that reach that query's floor, best first.
pub fn nearest(
    vectors: &dyn Vectors,
    queries: &[u64],
    floors: &[f32],
    rows: &[u64],
    k: usize,
) -> Vec<Vec<Neighbour>> {
    if queries.is_empty() {
        return Vec::new();
    }
    let unit_queries = unit_rows(vectors, queries);
    let empty = || floors.iter().map(|&floor| Best { floor, found: Vec::new() }).collect();
    let blocks = rows.par_chunks(BLOCK_ROWS).enumerate();
    let shares = blocks.fold(empty, |mut best: Vec<Best>, (number, block)| {
        let scores = products(&unit_queries, &unit_rows(vectors, block), vectors.dim());
        for (best, scores) in best.iter_mut().zip(scores.chunks(block.len())) {
            best.offer(scores.iter().copied().zip(number * BLOCK_ROWS..), k);
        }
        best
    });
    let merged = shares.reduce(empty, |mut best, others| {
        best.iter_mut().zip(others).for_each(|(best, other)| best.offer(other.found, k));
        best
    });
    merged.into_iter().map(|best| best.found).collect()
}

struct Best {
    floor: f32,
    found: Vec<Neighbour>,
}

impl Best {
    fn offer(&mut self, offers: impl IntoIterator<Item = Neighbour>, k: usize) {
        self.found.extend(offers.into_iter().filter(|offer| offer.0 >= self.floor));
        self.found.sort_by(|a, b| b.0.total_cmp(&a.0));
        self.found.truncate(k);
        self.floor = self.found.get(k - 1).map_or(self.floor, |last| last.0);
    }
}

fn unit_rows(vectors: &dyn Vectors, rows: &[u64]) -> Vec<f32> {
    let mut values = vec![0.0; rows.len() * vectors.dim()];
    for (&row, out) in rows.iter().zip(values.chunks_mut(vectors.dim())) {
        vectors.fill(row, out);
        normalize(out);
    }
    values
}

/// The dot product of each query with each row, query by query.
fn products(queries: &[f32], rows: &[f32], dim: usize) -> Vec<f32> {
    let matrix = |values| {
        let shape = (<[f32]>::len(values) / dim, dim);
        ndarray::ArrayView2::from_shape(shape, values).expect("the rows are whole")
    };
    let product = matrix(queries).dot(&matrix(rows).t());
    product.as_standard_layout().into_owned().into_raw_vec_and_offset().0
}
