//! Recall on seeded mixtures of every shape of data, for each kind of query alone.

use cellsync_codec::Metric;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Model, Source, Vectors, find, ids};

/// How many queries each kind has, and how many of its rows are sought by their own vectors.
const QUERIES: usize = 40;

/// How the rows reach the index.
#[derive(Clone, Copy, Debug)]
enum Route {
    /// All at once, and then upkeep settles.
    Replica,
    /// In batches, with upkeep between all but the last few.
    Captures,
}

/// Some rows of one shape, and the queries whose hits they are.
struct Kind {
    name: &'static str,
    rows: Vectors,
    queries: Vectors,
}

impl Kind {
    fn held_out(name: &'static str, mut rows: Vectors) -> Kind {
        Kind { name, queries: rows.split_off(rows.len() - QUERIES), rows }
    }
}

impl Source {
    fn between(&mut self, least: f32, most: f32) -> f32 {
        least * (most / least).powf(self.0.random())
    }

    /// Directions for `rows` to share, in groups of one size between the two.
    fn shared_by(&mut self, rows: usize, [least, most]: [f32; 2], dim: usize) -> Vectors {
        let each = self.between(least, most) as usize;
        self.blob(rows.div_ceil(each), dim)
    }

    /// Adds `weight` times a random one of `others` to each of `vectors`.
    pub(crate) fn plus(
        &mut self,
        mut vectors: Vectors,
        weight: f32,
        others: &[Vec<f32>],
    ) -> Vectors {
        for vector in &mut vectors {
            let other = &others[self.0.random_range(..others.len())];
            vector.iter_mut().zip(other).for_each(|(value, other)| *value += weight * other);
        }
        vectors
    }

    /// About `rows` in all. Every share, size, width and weight is drawn.
    fn mixture(&mut self, rows: usize, dim: usize) -> Vec<Kind> {
        let weights = [(); 3].map(|()| self.between(1.0, 20.0));
        let [tight, wide, weak] =
            weights.map(|it| QUERIES + (rows as f32 * it / weights.iter().sum::<f32>()) as usize);
        let [noise, blurred, faulty, recurring, frames] =
            [(); 5].map(|()| 2 * QUERIES + (rows as f32 * self.between(0.001, 0.03)) as usize);
        let [assets, sites, subjects] =
            [tight, wide, weak].map(|rows| self.shared_by(rows, [100.0, 1000.0], dim));
        let [faults, things, traits] =
            [faulty, recurring, weak].map(|rows| self.shared_by(rows, [4.0, 50.0], dim));
        let [narrow, broad, blur, strong, faint, haze] =
            [(0.1, 0.4), (0.8, 2.5), (0.8, 3.0), (1.3, 3.0), (0.35, 0.7), (0.15, 0.9)]
                .map(|(least, most)| self.between(least, most));

        let faulty = self.around(&assets, faulty, narrow);
        let recurring = self.around(&sites, recurring, 0.3 * broad);
        let weak = self.around(&subjects, weak, haze);
        let sought = self.around(&traits, QUERIES, 0.0);
        let scenes = self.around(&sites, frames.div_ceil(12), broad);
        vec![
            Kind::held_out("tight clusters", self.around(&assets, tight, narrow)),
            Kind::held_out("wide clusters", self.around(&sites, wide, broad)),
            Kind::held_out("noise", self.blob(noise, dim)),
            Kind::held_out("blurred rows", self.around(&assets, blurred, blur)),
            Kind::held_out("strong traits", self.plus(faulty, strong, &faults)),
            Kind::held_out("recurring things", self.plus(recurring, 0.95 * broad, &things)),
            Kind::held_out("bursts", self.around(&scenes, frames, 0.15 * broad)),
            Kind {
                name: "weak traits",
                rows: self.plus(weak, faint, &traits),
                queries: self.plus(sought, 0.8 * faint, &subjects),
            },
        ]
    }
}

fn load(metric: Metric, rows: &[Vec<f32>], route: Route) -> Model {
    let mut model = Model::new(rows[0].len(), metric);
    let (batch, unsettled) = match route {
        Route::Replica => (rows.len(), 0),
        Route::Captures => (rows.len() / 10, rows.len() / 12),
    };
    let (early, late) = rows.split_at(rows.len() - unsettled);
    for rows in early.chunks(batch) {
        rows.chunks(2000).for_each(|rows| model.add(rows));
        model.settle();
    }
    late.chunks(250).for_each(|rows| model.add(rows));
    model
}

/// Prints the figures of one mixture, and returns those that break a promise. Any six seeds in a row have
/// each metric by each route, and in every other six the vectors' lengths vary.
fn failures(seed: u64, rows: usize) -> Vec<String> {
    let mut source = Source(ChaCha8Rng::seed_from_u64(seed));
    let metric = [Metric::Cosine, Metric::L2, Metric::Dot][seed as usize % 3];
    let route = [Route::Replica, Route::Captures][seed as usize % 2];
    let longest = [1.0, 1.5][seed as usize / 6 % 2];
    let dim = [96, 128, 256, 384][source.0.random_range(..4_usize)];
    let mut kinds = source.mixture(rows, dim);
    for vector in kinds.iter_mut().flat_map(|kind| kind.rows.iter_mut().chain(&mut kind.queries)) {
        let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        let scale = source.between(1.0, longest) / length;
        vector.iter_mut().for_each(|value| *value *= scale);
    }
    let mut all = Vec::new();
    for kind in &mut kinds {
        all.extend(kind.rows.drain(..).map(|row| (kind.name, row)));
    }
    all.shuffle(&mut source.0);
    let (names, vectors): (Vec<_>, Vectors) = all.into_iter().unzip();
    let model = load(metric, &vectors, route);
    let snapshot = model.index.snapshot();

    // Under dot, ten longer rows may rightly outrank a row for its own vector.
    let is_lost = |id: &usize| {
        let point = &model.points[id];
        let distance = |id: &usize| model.space.distance(point, &model.points[id]);
        let hits = ids(&find(&[&snapshot], point, 10));
        !hits.contains(id) && hits.iter().any(|hit| distance(hit) > distance(id))
    };
    let check = |Kind { name, queries, .. }: &Kind| {
        let (recall, scanned) = model.measure(queries, 10);
        let own = (0..names.len()).filter(|&id| names[id] == *name);
        let lost = own.rev().take(QUERIES).filter(is_lost).count();
        let line = format!(
            "seed {seed}, {rows} rows of {dim}, {metric}, {route:?}, {name}: \
             recall {recall:.3} from {scanned} codes, {lost} lost"
        );
        println!("{line}");
        (recall < 0.95 || lost > 0).then_some(line)
    };
    kinds.iter().filter_map(check).collect()
}

#[track_caller]
fn assert_promises(seeds: std::ops::Range<u64>, rows: usize) {
    let failures = Vec::from_iter(seeds.flat_map(|seed| failures(seed, rows)));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn every_kind_of_query_keeps_recall_in_small_mixtures() {
    assert_promises(6..12, 1200);
    assert_promises(135..138, 30_000);
}

#[test]
#[ignore = "takes minutes"]
fn every_kind_of_query_keeps_recall_in_middling_mixtures() {
    let sizes = [3000, 30_000, 100_000].into_iter().flat_map(|rows| [rows; 12]);
    let failures = Vec::from_iter((120..).zip(sizes).flat_map(|(seed, rows)| failures(seed, rows)));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[ignore = "takes minutes"]
fn every_kind_of_query_keeps_recall_in_large_mixtures() {
    assert_promises(244..248, 700_000);
}

#[test]
#[ignore = "takes minutes, and up to 16 GB"]
fn every_kind_of_query_keeps_recall_in_a_full_tablets_mixture() {
    assert_promises(360..361, 2_000_000);
}
