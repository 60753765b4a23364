//! One group of codes beside its originals, kept as the cloud keeps a cell.

use cellsync_codec::{Anchors, Budget, Encoded, Metric, Scorer, Space, encode_group_within};

pub struct Region {
    pub space: Space,
    pub anchors: Anchors,
    pub points: Vec<Vec<f32>>,
    pub codes: Vec<Vec<u8>>,
    /// How many codes were replaced by finer ones.
    pub mended: usize,
    pub budget: Budget,
}

impl Region {
    pub fn new(dim: usize, metric: Metric) -> Region {
        let space = Space::new(dim, metric, 1).unwrap();
        let anchors = Anchors::new(space.clone());
        let budget = Budget { records: 1, extra_bits: 0 };
        Region { space, anchors, points: Vec::new(), codes: Vec::new(), mended: 0, budget }
    }

    pub fn of(metric: Metric, vectors: &[Vec<f32>]) -> Region {
        let mut region = Region::new(vectors[0].len(), metric);
        region.add(vectors);
        region
    }

    /// The same, as a tablet encodes its own captures.
    pub fn captured(metric: Metric, vectors: &[Vec<f32>]) -> Region {
        let mut region =
            Region { budget: Budget::default(), ..Region::new(vectors[0].len(), metric) };
        region.add(vectors);
        region
    }

    pub fn project(&self, vector: &[f32]) -> Vec<f32> {
        let mut point = vec![0.0; self.space.width()];
        self.space.project(vector, &mut point).unwrap();
        point
    }

    pub fn add(&mut self, vectors: &[Vec<f32>]) {
        self.add_beside(Vec::from_iter(0..self.points.len()), vectors);
    }

    /// Adds vectors that are encoded as another region's are, with no sight of the rest.
    pub fn take_in(&mut self, vectors: &[Vec<f32>]) {
        self.add_beside(Vec::new(), vectors);
    }

    fn add_beside(&mut self, mut settled: Vec<usize>, vectors: &[Vec<f32>]) {
        let first = self.points.len();
        self.points.extend(vectors.iter().map(|vector| self.project(vector)).collect::<Vec<_>>());
        let mut fresh = Vec::from_iter(first..self.points.len());
        let mut encoded = self.encode(&settled, &fresh);
        if !encoded.too_coarse.is_empty() {
            self.mended += encoded.too_coarse.len();
            fresh.extend(encoded.too_coarse.iter().rev().map(|&position| settled.remove(position)));
            encoded = self.encode(&settled, &fresh);
        }
        for (id, anchor) in encoded.anchors {
            self.anchors.insert(id, anchor).unwrap();
        }
        self.codes.resize(self.points.len(), Vec::new());
        assert_eq!(encoded.codes.len(), fresh.len());
        for (row, code) in fresh.into_iter().zip(encoded.codes) {
            self.anchors.check(&code).unwrap();
            self.codes[row] = code;
        }
    }

    fn encode(&self, settled: &[usize], fresh: &[usize]) -> Encoded {
        let first_free = self.anchors.iter().last().map_or(0, |(id, _)| id + 1);
        let settled = Vec::from_iter(settled.iter().map(|&row| &self.codes[row][..]));
        let fresh = Vec::from_iter(fresh.iter().flat_map(|&row| self.points[row].clone()));
        encode_group_within(&self.anchors, first_free, &settled, &fresh, self.budget)
    }

    pub fn estimates(&self, point: &[f32]) -> Vec<f32> {
        let mut scorer = Scorer::default();
        scorer.set_query(&self.anchors, point);
        self.codes.iter().map(|code| scorer.distance(&self.anchors, code)).collect()
    }

    /// Recall@10 when every code is scored. A hit that ties with the tenth counts.
    pub fn recall(&self, queries: &[Vec<f32>]) -> f64 {
        self.recall_without_best(queries, 0)
    }

    /// The same under a filter that leaves out each query's `hidden` best hits.
    pub fn recall_without_best(&self, queries: &[Vec<f32>], hidden: usize) -> f64 {
        let top = self.points.len().min(10);
        let best = |distances: &[f32], count: usize| {
            let mut rows = Vec::from_iter(0..distances.len());
            let last = count.saturating_sub(1);
            rows.select_nth_unstable_by(last, |&a, &b| distances[a].total_cmp(&distances[b]));
            rows[..count].to_vec()
        };
        let found = queries.iter().map(|query| {
            let query = self.project(query);
            let mut exact =
                Vec::from_iter(self.points.iter().map(|point| self.space.distance(&query, point)));
            let mut estimates = self.estimates(&query);
            for row in best(&estimates, hidden) {
                (exact[row], estimates[row]) = (f32::INFINITY, f32::INFINITY);
            }
            let tenth = exact[best(&exact, top)[top - 1]];
            let hits = best(&estimates, top);
            hits.into_iter().filter(|&row| exact[row] <= tenth + tenth.abs() * f32::EPSILON).count()
        });
        found.sum::<usize>() as f64 / (top * queries.len()) as f64
    }

    /// Bits a value, with headers and anchors.
    pub fn bits(&self) -> f64 {
        let anchors = self.anchors.iter().map(|(_, anchor)| anchor.len());
        let bytes: usize = self.codes.iter().map(Vec::len).chain(anchors).sum();
        (bytes * 8) as f64 / (self.codes.len() * self.space.width()) as f64
    }
}
