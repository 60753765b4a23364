//! One group of codes beside its originals, kept as the cloud keeps a cell.

use cellsync_codec::{
    Anchors, Budget, Encoded, Metric, Probes, Scorer, Space, TrialQuery, encode_group_within,
    extra_bits_needed, trial_probes,
};

pub struct Region {
    pub space: Space,
    pub anchors: Anchors,
    pub points: Vec<Vec<f32>>,
    pub codes: Vec<Vec<u8>>,
    /// How many codes were replaced by finer ones.
    pub mended: usize,
    pub budget: Budget,
}

/// How well some queries were answered.
#[derive(Debug)]
pub struct Outcome {
    pub recall: f64,
    /// How far the worst hit's true score lies behind the true tenth's, on the scale of a cosine.
    pub mean_shortfall: f32,
    pub worst_shortfall: f32,
}

impl Region {
    pub fn new(dim: usize, metric: Metric) -> Region {
        let space = Space::new(dim, metric, 1).unwrap();
        let anchors = Anchors::new(space.clone());
        let budget = Budget { records: 1, extra_bits: 0, ..Budget::default() };
        Region { space, anchors, points: Vec::new(), codes: Vec::new(), mended: 0, budget }
    }

    pub fn of(metric: Metric, vectors: &[Vec<f32>]) -> Region {
        let mut region = Region::new(vectors[0].len(), metric);
        region.add(vectors);
        region
    }

    /// The same, with the spare bits that the cloud gives. Without them, a test shows the rules of need alone.
    pub fn published(metric: Metric, vectors: &[Vec<f32>]) -> Region {
        let mut region = Region {
            budget: Budget::of_region(vectors[0].len(), 1, 0),
            ..Region::new(vectors[0].len(), metric)
        };
        region.add(vectors);
        region
    }

    /// The same, with the bits that a first import's trial calls for.
    pub fn imported(metric: Metric, vectors: &[Vec<f32>]) -> Region {
        let mut region = Region::new(vectors[0].len(), metric);
        let points = Vec::from_iter(vectors.iter().map(|vector| region.project(vector)));
        let (space, budget) = (&region.space, Budget::of_region(vectors[0].len(), 1, 0));
        let with_hits = |kind: &Probes| {
            Vec::from_iter(kind.points.chunks(space.width()).map(|query| {
                let distances = Vec::from_iter(points.iter().map(|it| space.distance(query, it)));
                let mut rows = Vec::from_iter(0..points.len());
                rows.sort_by(|&a, &b| distances[a].total_cmp(&distances[b]));
                TrialQuery { point: query.to_vec(), hits: rows[kind.hidden..][..33].to_vec() }
            }))
        };
        let kinds = Vec::from_iter(trial_probes(space, &points.concat()).iter().map(with_hits));
        let extra_bits = extra_bits_needed(space, &points.concat(), &kinds, budget, 0.025, 0.025);
        region.budget = Budget { extra_bits, ..budget };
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
        let doubted = Vec::from_iter(encoded.doubted.iter().map(|&position| settled[position]));
        if !encoded.too_coarse.is_empty() {
            fresh.extend(encoded.too_coarse.iter().rev().map(|&position| settled.remove(position)));
            encoded = self.encode(&settled, &fresh);
        }
        for (id, anchor) in encoded.anchors {
            self.anchors.insert(id, anchor).unwrap();
        }
        self.codes.resize(self.points.len(), Vec::new());
        assert_eq!(encoded.codes.len(), fresh.len());
        for ((row, code), is_hard) in fresh.into_iter().zip(encoded.codes).zip(encoded.is_hard) {
            self.anchors.check(&code).unwrap();
            let is_finer = || self.anchors.is_clearly_finer(&code, &self.codes[row]).unwrap();
            if row < first && !(is_finer() && (is_hard || !doubted.contains(&row))) {
                continue;
            }
            self.mended += usize::from(row < first);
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
        self.outcome(queries, 0).recall
    }

    /// How `queries` fare when every code is scored, and a filter leaves out their `hidden` best hits.
    pub fn outcome(&self, queries: &[Vec<f32>], hidden: usize) -> Outcome {
        let top = self.points.len().min(10);
        let best = |distances: &[f32], count: usize| {
            let mut rows = Vec::from_iter(0..distances.len());
            let last = count.saturating_sub(1);
            rows.select_nth_unstable_by(last, |&a, &b| distances[a].total_cmp(&distances[b]));
            rows[..count].to_vec()
        };
        let (mut found, mut shortfalls) = (0, Vec::new());
        for query in queries {
            let query = self.project(query);
            let mut exact =
                Vec::from_iter(self.points.iter().map(|point| self.space.distance(&query, point)));
            let mut estimates = self.estimates(&query);
            for row in best(&estimates, hidden) {
                (exact[row], estimates[row]) = (f32::INFINITY, f32::INFINITY);
            }
            let tenth_row = best(&exact, top)[top - 1];
            let (tenth, hits) = (exact[tenth_row], best(&estimates, top));
            let ties = |row: &&usize| exact[**row] <= tenth + tenth.abs() * f32::EPSILON;
            found += hits.iter().filter(ties).count();
            let worst = hits.iter().map(|&row| exact[row]).fold(tenth, f32::max);
            shortfalls
                .push((worst - tenth) / self.unit_of_distance(&query, &self.points[tenth_row]));
        }
        Outcome {
            recall: found as f64 / (top * queries.len()) as f64,
            mean_shortfall: shortfalls.iter().sum::<f32>() / queries.len() as f32,
            worst_shortfall: shortfalls.into_iter().fold(0.0, f32::max),
        }
    }

    /// The change of distance that stands for a change of 1 in a cosine.
    fn unit_of_distance(&self, query: &[f32], record: &[f32]) -> f32 {
        let length = |point: &[f32]| point.iter().map(|value| value * value).sum::<f32>().sqrt();
        match self.space.metric() {
            Metric::Cosine => 2.0,
            Metric::Dot => length(query) * length(record),
            Metric::L2 => 2.0 * self.space.distance(query, record),
        }
    }

    /// Bits a value, with headers and anchors.
    pub fn bits(&self) -> f64 {
        let anchors = self.anchors.iter().map(|(_, anchor)| anchor.len());
        let bytes: usize = self.codes.iter().map(Vec::len).chain(anchors).sum();
        (bytes * 8) as f64 / (self.codes.len() * self.space.width()) as f64
    }
}
