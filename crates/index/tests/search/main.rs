//! Recall and the other promises of search, on every shape of data, through every kind of change.

mod damage;
mod drift;
mod mixtures;
mod near_copies;
mod odd_scales;
mod originals;
mod planes;
mod scattered;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use cellsync_codec::{Key, Metric, Record, Space, encode_group};
use cellsync_host::MemoryDisk;
use cellsync_index::{Filter, Found, Index, MAX_K, Query, Snapshot, Stage, search};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

const DIM: usize = 128;

/// An unreadable page makes every search under way in the process score all its rows instead.
static UNREADABLE_PAGES: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

type Vectors = Vec<Vec<f32>>;

/// Seeded vectors.
struct Source(ChaCha8Rng);

impl Source {
    fn new() -> Source {
        Source(ChaCha8Rng::seed_from_u64(7))
    }

    /// Of about unit length.
    fn noise(&mut self, dim: usize) -> Vec<f32> {
        (0..dim).map(|_| self.0.sample::<f32, _>(StandardNormal) / (dim as f32).sqrt()).collect()
    }

    fn blob(&mut self, count: usize, dim: usize) -> Vectors {
        (0..count).map(|_| self.noise(dim)).collect()
    }

    /// Each a random one of `centres`, plus noise of this length.
    fn around(&mut self, centres: &[Vec<f32>], count: usize, length: f32) -> Vectors {
        let mut one = || {
            let centre = &centres[self.0.random_range(..centres.len())];
            centre.iter().zip(self.noise(centre.len())).map(|(c, n)| c + length * n).collect()
        };
        (0..count).map(|_| one()).collect()
    }

    /// Overlapping topics within subjects, as in text embeddings.
    fn topics(&mut self, count: usize) -> Vectors {
        let subjects = self.blob(12, DIM);
        let topics = self.around(&subjects, count / 20, 0.9);
        self.around(&topics, count, 0.9)
    }

    fn stretch(&mut self, vectors: &mut Vectors) {
        for vector in vectors {
            let length = self.0.sample::<f32, _>(StandardNormal).exp();
            vector.iter_mut().for_each(|value| *value *= length);
        }
    }
}

/// An index, beside the exact points that it should hold.
struct Model {
    disk: Arc<MemoryDisk>,
    space: Space,
    index: Index,
    points: BTreeMap<usize, Vec<f32>>,
    next_id: usize,
}

impl Model {
    fn new(dim: usize, metric: Metric) -> Model {
        let (disk, space) = (MemoryDisk::new(1), Space::new(dim, metric, 1).unwrap());
        let index = Index::open(disk.clone(), Path::new("/index"), space.clone()).unwrap();
        Model { disk, space, index, points: BTreeMap::new(), next_id: 0 }
    }

    fn of(metric: Metric, vectors: &[Vec<f32>]) -> Model {
        let mut model = Model::new(vectors[0].len(), metric);
        model.add(vectors);
        model
    }

    fn reopen(&mut self) {
        self.disk.restart();
        self.index =
            Index::open(self.disk.clone(), Path::new("/index"), self.space.clone()).unwrap();
    }

    fn project(&self, vector: &[f32]) -> Vec<f32> {
        let mut point = vec![0.0; self.space.width()];
        self.space.project(vector, &mut point).unwrap();
        point
    }

    /// One commit. Each point is coded alone, which is nearly exact, so any loss is the search's.
    fn add(&mut self, vectors: &[Vec<f32>]) {
        let points: Vectors = vectors.iter().map(|vector| self.project(vector)).collect();
        let mut change = self.index.begin();
        for point in points {
            let encoded = encode_group(change.anchors(), self.next_id as u32, &[], &point);
            for (id, anchor) in &encoded.anchors {
                change.add_anchor(*id, anchor).unwrap();
            }
            let (id, payload) = (self.next_id.to_string(), payload(self.next_id));
            change
                .insert(0, Record { id: &id, payload: &payload, code: &encoded.codes[0] })
                .unwrap();
            self.points.insert(self.next_id, point);
            self.next_id += 1;
        }
        change.commit(&[]).unwrap();
    }

    fn remove(&mut self, doomed: impl Fn(usize) -> bool) {
        let mut change = self.index.begin();
        for (id, _) in self.points.extract_if(.., |&id, _| doomed(id)) {
            assert!(change.remove(0, Key::of(&id.to_string())).unwrap());
        }
        change.commit(&[]).unwrap();
    }

    fn settle(&mut self) {
        for _ in 0..5000 {
            if !self.index.is_busy() {
                return;
            }
            self.index.maintain().unwrap();
        }
        panic!("upkeep never ends");
    }

    /// The mean recall and the mean number of codes scanned. Every answer must be well formed.
    fn measure(&self, queries: &[Vec<f32>], k: usize) -> (f32, usize) {
        self.measure_beside(&[], queries, k)
    }

    /// [`Model::measure`] of searches that also cover `others`, which must hold no hits.
    fn measure_beside(&self, others: &[&Snapshot], queries: &[Vec<f32>], k: usize) -> (f32, usize) {
        let (snapshot, k) = (self.index.snapshot(), k.min(self.points.len()));
        let mut parts: Vec<&Snapshot> = vec![&snapshot];
        parts.extend(others);
        let (mut right, mut scanned) = (0, 0);
        for query in queries.iter().map(|query| self.project(query)) {
            let distance = |point: &Vec<f32>| self.space.distance(&query, point);
            let mut distances: Vec<f32> = self.points.values().map(distance).collect();
            let kth = *distances.select_nth_unstable_by(k - 1, f32::total_cmp).1;
            let found = find(&parts, &query, k);
            assert!(found.hits.is_sorted_by_key(|hit| hit.distance));
            let ids: BTreeSet<usize> = ids(&found).into_iter().collect();
            assert_eq!(ids.len(), k);
            right += ids
                .iter()
                .filter(|id| distance(&self.points[id]) <= kth + 1e-5 * kth.abs())
                .count();
            scanned += found.work.scanned as usize;
        }
        (right as f32 / (k * queries.len()) as f32, scanned / queries.len())
    }

    /// Checks the promise as the index stands and after its upkeep, and gives the codes scanned.
    #[track_caller]
    fn assert_recall(&mut self, queries: &[Vec<f32>]) -> usize {
        let at_once = self.measure(queries, 10);
        self.settle();
        let settled = self.measure(queries, 10);
        assert!(at_once.0 >= 0.96 && settled.0 >= 0.96, "{at_once:?}, then {settled:?}");
        settled.1
    }

    /// Checks that each of these records is the first hit for its own point.
    #[track_caller]
    fn assert_finds(&self, wanted: impl Iterator<Item = usize>) {
        let snapshot = self.index.snapshot();
        for id in wanted {
            assert_eq!(ids(&find(&[&snapshot], &self.points[&id], 1)), [id]);
        }
    }
}

fn payload(id: usize) -> String {
    format!(r#"{{"n":{id},"half":{},"fiftieth":{}}}"#, id % 2, id % 50)
}

fn find<'a>(parts: &[&'a Snapshot], point: &[f32], k: usize) -> Found<'a> {
    search(parts, Query { point, k, filter: None })
}

fn ids(found: &Found<'_>) -> Vec<usize> {
    found.hits.iter().map(|hit| hit.record.id.parse().unwrap()).collect()
}

/// Holds the last 300 of `vectors` out as queries, and gives the codes scanned.
#[track_caller]
fn assert_recall(metric: Metric, vectors: &[Vec<f32>]) -> usize {
    let (stored, queries) = vectors.split_at(vectors.len() - 300);
    Model::of(metric, stored).assert_recall(queries)
}

#[test]
fn topics_are_found_and_those_that_lie_apart_by_scanning_a_small_share() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let mut source = Source::new();
        assert_recall(metric, &source.topics(20_000));
        // Those are too small for leaves of their own, which these have.
        let topics = source.blob(100, DIM);
        assert_recall(metric, &source.around(&topics, 20_000, 0.9));
        assert!(assert_recall(metric, &source.around(&topics, 20_000, 0.4)) < 4000, "{metric}");
    }
}

#[test]
fn recall_holds_without_any_structure() {
    for dim in [2, 8, DIM] {
        assert_recall(Metric::L2, &Source::new().blob(10_000, dim));
    }
}

#[test]
fn recall_holds_in_tight_clusters_and_bursts() {
    for (clusters, noise) in [(5, 0.02), (40, 0.1), (400, 0.02), (1500, 0.02)] {
        let mut source = Source::new();
        let centres = source.blob(clusters, DIM);
        assert_recall(Metric::Cosine, &source.around(&centres, 10_000, noise));
    }
}

#[test]
fn recall_holds_with_a_large_offset() {
    let mut vectors = Source::new().topics(10_000);
    vectors.iter_mut().flatten().for_each(|value| *value += 2.0);
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        assert_recall(metric, &vectors);
    }
}

#[test]
fn recall_holds_when_lengths_vary_widely() {
    let mut source = Source::new();
    let mut vectors = source.topics(10_000);
    source.stretch(&mut vectors);
    assert_recall(Metric::L2, &vectors);
    assert_recall(Metric::Dot, &vectors);
    let mut model = Model::new(DIM, Metric::Dot);
    vectors[300..].chunks(400).for_each(|batch| model.add(batch));
    model.assert_recall(&vectors[..300]);
}

#[test]
fn recall_holds_for_queries_far_from_easy_data() {
    let mut source = Source::new();
    let centres = source.blob(600, DIM);
    let mut model = Model::of(Metric::Cosine, &source.around(&centres, 15_000, 0.3));
    model.settle();
    model.assert_recall(&source.blob(600, DIM));
}

#[test]
fn recall_holds_for_queries_about_several_topics_at_once() {
    let mut source = Source::new();
    let vectors = source.topics(20_900);
    let (stored, held_out) = vectors.split_at(20_000);
    let mixed = |three: &[Vec<f32>]| (0..DIM).map(|i| three.iter().map(|v| v[i]).sum()).collect();
    let queries: Vectors = held_out.chunks(3).map(mixed).collect();
    Model::of(Metric::Cosine, stored).assert_recall(&queries);
}

#[test]
#[allow(clippy::disallowed_methods, reason = "searches must contend for the helper threads")]
fn an_answer_depends_on_neither_earlier_queries_nor_a_restart_nor_threads() {
    let _none = UNREADABLE_PAGES.lock();
    let mut source = Source::new();
    let mut model = Model::of(Metric::Cosine, &source.blob(40_000, DIM));
    model.settle();
    let points: Vectors = source.blob(40, DIM).iter().map(|query| model.project(query)).collect();
    let answer = |snapshot: &Snapshot, point: &[f32]| {
        let found = find(&[snapshot], point, 10);
        (ids(&found), found.work.scanned)
    };
    let answers = |model: &Model| {
        let snapshot = model.index.snapshot();
        Vec::from_iter(points.iter().map(|point| answer(&snapshot, point)))
    };
    let with_planes = answers(&model);
    model.reopen();
    let without = answers(&model);
    assert!(without.iter().all(|(_, scanned)| *scanned >= 30_000), "too short to be shared");
    assert_ne!(with_planes, without);

    let assert_answers = |model: &Model, first: &[(Vec<usize>, u32)]| {
        let snapshot = model.index.snapshot();
        std::thread::scope(|scope| {
            for easy in model.points.values().take(3) {
                scope.spawn(|| {
                    for (point, first) in points.iter().zip(first).rev() {
                        answer(&snapshot, easy);
                        assert_eq!(&answer(&snapshot, point), first);
                    }
                });
            }
        });
    };
    model.reopen();
    assert_answers(&model, &without);
    model.settle();
    assert_answers(&model, &with_planes);
}

#[test]
fn thousands_of_exact_copies_cost_neither_recall_nor_a_full_scan() {
    let mut source = Source::new();
    let mut vectors = source.topics(4000);
    let queries = vectors[..100].to_vec();
    vectors.extend(source.around(&queries[..2], 12_000, 0.0));
    let mut model = Model::of(Metric::Cosine, &vectors);
    model.assert_recall(&queries);
    assert!(model.measure(&queries[..2], 10).1 < 8000);
}

#[test]
fn any_k_gets_that_many_hits_or_all_there_are() {
    let vectors = Source::new().topics(10_020);
    let (queries, stored) = vectors.split_at(20);
    let mut model = Model::new(DIM, Metric::Cosine);
    let point = model.project(&queries[0]);
    assert!(find(&[&model.index.snapshot()], &point, 10).hits.is_empty());
    assert!(find(&[], &point, 10).hits.is_empty());
    for batch in [&stored[..1], &stored[1..7], &stored[7..700], &stored[700..]] {
        model.add(batch);
        for k in [1, 10, 100, MAX_K] {
            assert!(model.measure(queries, k).0 >= 0.95, "k {k} of {}", model.points.len());
        }
    }
    model.remove(|id| id != 5000);
    assert_eq!(ids(&find(&[&model.index.snapshot()], &point, 10)), [5000]);
    model.remove(|_| true);
    model.settle();
    model.add(&stored[..3]);
    assert_eq!(model.measure(queries, 10).0, 1.0);
}

#[test]
fn an_index_that_grows_topic_by_topic_finds_each_row_at_once() {
    let mut source = Source::new();
    let (mut model, mut queries) = (Model::new(DIM, Metric::Cosine), Vec::new());
    for subject in source.blob(10, DIM) {
        let topics = source.around(&[subject], 50, 0.9);
        for size in [1, 1, 30, 200, 1, 700, 67] {
            model.add(&source.around(&topics, size, 0.9));
            model.assert_finds((model.next_id - size..model.next_id).step_by(7));
        }
        queries.extend(source.around(&topics, 30, 0.9));
    }
    model.assert_recall(&queries);
}

#[test]
fn a_delta_on_every_topic_is_found_at_once_and_writes_little() {
    let vectors = Source::new().topics(21_001);
    let mut model = Model::of(Metric::Cosine, &vectors[..20_000]);
    model.settle();
    model.add(&vectors[20_000..21_000]);
    model.assert_finds(20_000..21_000);
    let before = model.disk.counters().bytes_written;
    model.add(&vectors[21_000..]);
    assert!(model.disk.counters().bytes_written - before < 64 << 10);
}

#[test]
fn deleting_half_keeps_recall_and_gives_back_the_work() {
    let mut source = Source::new();
    let mut vectors = source.topics(20_300);
    let queries = vectors.split_off(20_000);
    vectors.sort_by(|a, b| a[0].total_cmp(&b[0]));
    for doomed in [|id| id % 2 == 0, |id| id < 10_000] as [fn(usize) -> bool; 2] {
        let mut model = Model::of(Metric::Cosine, &vectors);
        model.settle();
        // Every query measures each leaf, and each group that its planes have.
        let measured = |model: &Model| -> usize {
            let snapshot = model.index.snapshot();
            let work = queries.iter().map(|it| find(&[&snapshot], &model.project(it), 10).work);
            work.map(|work| work.bytes[Stage::Measure as usize]).sum()
        };
        let before = model.measure(&queries, 10).1;
        model.remove(doomed);
        let at_once = model.measure(&queries, 10).1;
        model.assert_recall(&queries);
        let left: Vectors = model.points.keys().map(|&id| vectors[id].clone()).collect();
        let mut fresh = Model::of(Metric::Cosine, &left);
        fresh.assert_recall(&queries);
        let (aged, fresh) = (measured(&model), measured(&fresh));
        assert!(2 * aged <= 3 * fresh, "{aged} against {fresh}");
        assert!(2 * at_once <= 3 * before, "{at_once} at once, and {before} before");
    }
}

#[test]
fn changes_and_restarts_in_the_middle_of_upkeep_lose_no_row() {
    let vectors = Source::new().topics(9000);
    let mut model = Model::of(Metric::Cosine, &vectors[..6000]);
    for (step, batch) in vectors[6000..].chunks(50).enumerate() {
        model.index.maintain().unwrap();
        model.add(batch);
        model.remove(|id| id % 97 == step);
        if step == 12 || step == 50 {
            model.reopen();
        }
    }
    model.settle();
    model.reopen();
    model.assert_finds(model.points.keys().copied());
    assert_eq!(model.index.snapshot().count(), model.points.len());
}

#[test]
fn several_parts_answer_as_one_index() {
    let vectors = Source::new().topics(15_100);
    let whole = Model::of(Metric::Cosine, &vectors[..15_000]);
    let mut parts = Vec::new();
    for range in [0..10_000, 10_000..14_990, 14_990..15_000, 0..0] {
        let mut model = Model::new(DIM, Metric::Cosine);
        model.next_id = range.start;
        model.add(&vectors[range]);
        model.settle();
        parts.push(model.index.snapshot());
    }
    let parts: Vec<&Snapshot> = parts.iter().collect();
    let mut right = 0;
    for point in vectors[14_900..].iter().map(|vector| whole.project(vector)) {
        let mut exact: Vec<usize> = (0..15_000).collect();
        exact.select_nth_unstable_by_key(9, |id| {
            whole.space.distance(&point, &whole.points[id]).to_bits()
        });
        let found = find(&parts, &point, 10);
        assert!(
            found
                .hits
                .iter()
                .all(|hit| parts[hit.part].get(&hit.record.id).as_ref() == Some(&hit.record))
        );
        right += ids(&found).iter().filter(|id| exact[..10].contains(id)).count();
    }
    assert!(right >= 1920, "{right}");
}

#[test]
fn flipped_bits_give_no_wrong_record_and_are_mended() {
    let mut source = Source::new();
    let vectors = source.topics(6000);
    let mut model = Model::of(Metric::Cosine, &vectors);
    for round in 0..8 {
        model.settle();
        for (path, size) in model.disk.files().into_iter().filter(|(_, size)| *size > 100_000) {
            (0..1 << round).for_each(|_| {
                model.disk.flip_bit(&path, source.0.random_range(..8 * size)).unwrap()
            });
        }
        model.reopen();
        let snapshot = model.index.snapshot();
        for point in model.points.values().step_by(40) {
            for hit in find(&[&snapshot], point, 10).hits {
                let id = hit.record.id.parse().unwrap();
                assert_eq!(hit.record.payload, payload(id));
                assert!(
                    (hit.distance - model.space.distance(point, &model.points[&id])).abs() < 0.01
                );
            }
        }
        while !model.index.scrub(1 << 20).unwrap() {}
        let snapshot = model.index.snapshot();
        model.points.retain(|id, _| snapshot.get(&id.to_string()).is_some());
        model.assert_finds(model.points.keys().copied().step_by(3));
    }
}

#[test]
fn asking_for_everything_finds_every_live_record_in_the_leaves() {
    let mut source = Source::new();
    for round in 0..60 {
        let dim = source.0.random_range(2..20);
        let mut model = Model::new(dim, [Metric::Cosine, Metric::L2, Metric::Dot][round % 3]);
        let centres = source.blob(1 + round % 7, dim);
        for step in 0..8 {
            let size = 1 << source.0.random_range(0..9);
            model.add(&source.around(&centres, size, [0.0, 0.01, 1.0][step % 3]));
            let one_in = source.0.random_range(2..6);
            model.remove(|id| id % one_in == 1);
            (0..step % 4).for_each(|_| model.index.maintain().unwrap());
            let snapshot = model.index.snapshot();
            let found = find(&[&snapshot], &model.project(&source.noise(dim)), MAX_K);
            assert!(
                ids(&found).iter().collect::<BTreeSet<_>>().into_iter().eq(model.points.keys())
            );
            assert_eq!(found.work.rescored as usize, model.points.len());
        }
    }
}

#[test]
fn a_filter_applies_before_the_top_k_wherever_its_matches_lie() {
    let mut source = Source::new();
    let mut vectors = source.topics(40_060);
    let queries = vectors.split_off(40_000);
    let axis = queries[0].clone();
    let along = |vector: &Vec<f32>| vector.iter().zip(&axis).map(|(a, b)| a * b).sum::<f32>();
    vectors.sort_by(|a, b| along(a).total_cmp(&along(b)));
    let mut model = Model::of(Metric::Cosine, &vectors);
    model.settle();
    let snapshot = model.index.snapshot();
    type Matches = fn(&usize) -> bool;
    let filters: [(_, Matches); 6] = [
        (r#"{"half": 1}"#, |id| id % 2 == 1),
        (r#"{"fiftieth": 7}"#, |id| id % 50 == 7),
        (r#"{"n": {"lt": 13000}}"#, |&id| id < 13_000),
        (r#"{"n": {"gte": 14000}, "half": 0}"#, |&id| id >= 14_000 && id % 2 == 0),
        (r#"{"n": [3, 39999]}"#, |id| [3, 39_999].contains(id)),
        (r#"{"n": -1}"#, |_| false),
    ];
    for (json, matches) in filters {
        let filter: Filter = serde_json::from_str(json).unwrap();
        let (mut right, mut all) = (0, 0);
        for point in queries.iter().map(|query| model.project(query)) {
            let mut exact: Vec<usize> = (0..40_000).filter(matches).collect();
            exact
                .sort_by_cached_key(|id| model.space.distance(&point, &model.points[id]).to_bits());
            exact.truncate(10);
            let found =
                ids(&search(&[&snapshot], Query { point: &point, k: 10, filter: Some(&filter) }));
            assert!(found.len() == exact.len() && found.iter().all(matches), "{json}");
            right += found.iter().filter(|id| exact.contains(id)).count();
            all += exact.len();
        }
        assert!(100 * right >= 96 * all, "{json}: {right} of {all}");
    }
}

#[test]
fn every_row_of_a_small_part_is_found_beside_a_large_one() {
    let vectors = Source::new().topics(26_000);
    let mut region = Model::of(Metric::Cosine, &vectors[..20_000]);
    region.settle();
    let mut own = Model::new(DIM, Metric::Cosine);
    for batch in vectors[20_000..].chunks(250) {
        own.add(batch);
        own.settle();
    }
    let parts = [region.index.snapshot(), own.index.snapshot()];
    for (id, point) in &own.points {
        let found = find(&parts.each_ref(), point, 10);
        assert_eq!((found.hits[0].part, ids(&found)[0]), (1, *id));
    }
}

#[test]
fn recall_holds_for_new_scenes_among_stored_bursts() {
    let mut source = Source::new();
    let subjects = source.blob(2, DIM);
    let scenes = source.around(&subjects, 800, 0.7);
    let mut model = Model::new(DIM, Metric::Cosine);
    for _ in 0..10 {
        model.add(&source.around(&scenes, 2400, 0.002));
    }
    model.assert_recall(&source.around(&subjects, 300, 0.7));
}

/// Its other frames are in leaves of their own, and only those have exact estimates.
#[test]
fn frames_of_a_burst_in_wide_leaves_do_not_shut_out_the_rest() {
    let mut source = Source::new();
    let scene = source.blob(1, DIM);
    let mut model = Model::of(Metric::Cosine, &source.blob(600, DIM));
    model.add(&source.around(&scene, 40, 0.002));
    model.add(&source.around(&scene, 4200, 0.002));
    model.assert_recall(&source.around(&scene, 200, 1.0));
}

/// Some rows of the smallest topics end in leaves about other things, far down the ranking.
#[test]
fn every_record_of_many_small_topics_is_found_by_its_own_vector() {
    let mut source = Source::new();
    let mut vectors = Vec::new();
    for (rank, topic) in source.blob(1500, DIM).into_iter().enumerate() {
        vectors.extend(source.around(&[topic], 12 + 2000 / (rank + 1), 0.8));
    }
    vectors.shuffle(&mut source.0);
    let (imported, later) = vectors.split_at(28_000);
    let mut model = Model::of(Metric::Cosine, imported);
    model.assert_finds(0..model.next_id);
    model.settle();
    later.chunks(500).for_each(|batch| model.add(batch));
    model.assert_finds(0..model.next_id);
}

#[test]
fn sparse_matches_are_scored_when_ranking_would_read_more() {
    let mut source = Source::new();
    let model = Model::of(Metric::Cosine, &source.blob(100_000, 64));
    let filter = Filter::try_from(serde_json::json!({"fiftieth": 7})).unwrap();
    let (snapshot, mut right) = (model.index.snapshot(), 0);
    for point in &Vec::from_iter(source.blob(30, 64).iter().map(|query| model.project(query))) {
        let mut exact = Vec::from_iter((7..100_000).step_by(50));
        exact.sort_by_cached_key(|id| model.space.distance(point, &model.points[id]).to_bits());
        let found = search(&[&snapshot], Query { point, k: 10, filter: Some(&filter) });
        assert!(found.work.rescored >= 2000 && found.work.scanned < 10_000, "{:?}", found.work);
        let ids = BTreeSet::from_iter(ids(&found));
        assert_eq!(ids.len(), 10);
        right += exact[..10].iter().filter(|id| ids.contains(id)).count();
    }
    assert!(right >= 291, "{right} of 300");
}

#[test]
fn too_many_matches_to_score_are_found_far_from_the_query() {
    const MATCHES: usize = 31_000;
    let mut source = Source::new();
    let mut vectors = source.blob(200_000, 16);
    vectors.sort_by(|a, b| a[0].total_cmp(&b[0]));
    let model = Model::of(Metric::L2, &vectors);
    let filter = Filter::try_from(serde_json::json!({"n": {"lt": MATCHES}})).unwrap();
    let (snapshot, mut right) = (model.index.snapshot(), 0);
    for point in model.points.values().rev().step_by(2000).take(50) {
        let mut exact = Vec::from_iter(0..MATCHES);
        let distance = |id: &usize| model.space.distance(point, &model.points[id]);
        exact.select_nth_unstable_by(10, |a, b| distance(a).total_cmp(&distance(b)));
        let found = search(&[&snapshot], Query { point, k: 10, filter: Some(&filter) });
        assert!(found.work.rescored < MATCHES as u32 / 4);
        right += ids(&found).iter().filter(|id| exact[..10].contains(id)).count();
    }
    assert!(right >= 485, "{right} of 500");
}
