//! Recall with bit planes, on sets that were made to defeat them, and through changes and damage.

use std::collections::BTreeSet;

use cellsync_codec::Metric;
use cellsync_index::{Filter, Query, Snapshot, Stage, search};
use rand::RngExt;
use rand_distr::StandardNormal;

use crate::damage::blank;
use crate::{Model, Source, Vectors, find, ids};

const WIDE: usize = 384;
const ROWS: usize = 21_000;
const QUERIES: usize = 60;

type Kinds = Vec<(&'static str, Vectors)>;

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn plus(a: &[f32], weight: f32, b: &[f32]) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a + weight * b).collect()
}

fn times(vector: &[f32], factor: f32) -> Vec<f32> {
    vector.iter().map(|value| value * factor).collect()
}

fn unit(vector: &[f32]) -> Vec<f32> {
    times(vector, dot(vector, vector).sqrt().recip())
}

/// Equal, round clusters of unit vectors, among which hits are planted.
struct Subjects {
    source: Source,
    centres: Vectors,
    rows: Vectors,
    planted: usize,
}

impl Subjects {
    fn new(dim: usize) -> Subjects {
        Subjects::sized(dim, 40, ROWS)
    }

    fn sized(dim: usize, subjects: usize, rows: usize) -> Subjects {
        let mut source = Source::new();
        let centres = source.blob(subjects, dim);
        let mut subjects = Subjects { source, centres, rows: Vec::new(), planted: 0 };
        subjects.rows = subjects.draw(rows);
        subjects
    }

    fn draw(&mut self, count: usize) -> Vectors {
        self.source.around(&self.centres, count, 1.2).iter().map(|it| unit(it)).collect()
    }

    /// More rows of the query's own subject.
    fn beside(&mut self, query: &[f32], count: usize) -> Vectors {
        let own = self.centres.iter().max_by(|a, b| dot(a, query).total_cmp(&dot(b, query)));
        self.source.around(&[own.unwrap().clone()], count, 1.2)
    }

    fn store(&mut self, row: Vec<f32>) {
        self.rows[self.planted] = row;
        self.planted += 1;
    }

    /// Stores rows that resemble `like`, and have exactly this `score` for the query.
    fn plant(&mut self, query: &[f32], score: f32, like: &[Vec<f32>]) {
        for like in like {
            let rest = unit(&plus(like, -dot(like, query), query));
            self.store(plus(&times(query, score), (1.0 - score * score).sqrt(), &rest));
        }
    }

    /// Queries with `near` close hits, and the rest in other subjects, where they barely beat decoys.
    /// Those come in sets of exact `copies`.
    fn at_the_limit(&mut self, near: usize, copies: usize) -> Vectors {
        let (queries, far) = (self.draw(QUERIES), 10 - near);
        for query in &queries {
            let score = self.source.0.random_range(0.52..0.56);
            let [close, decoys] = [near, far].map(|count| self.beside(query, count));
            let hits = self.draw(far / copies).into_iter().flat_map(|hit| vec![hit; copies]);
            self.plant(query, 0.95, &close);
            self.plant(query, score, &decoys);
            self.plant(query, score + 0.005, &Vec::from_iter(hits));
        }
        queries
    }

    /// Traits, and a thing that has each. Each recurs so many `times` under any subjects.
    fn recurring(&mut self, times: usize) -> [Vectors; 2] {
        let traits = self.source.blob(QUERIES, self.centres[0].len());
        let mut things = Vec::new();
        for it in &traits {
            let subjects = self.source.around(&self.centres, times + 1, 0.0);
            let mut rows = Vec::from_iter(subjects.iter().map(|at| unit(&plus(at, 1.2, it))));
            things.extend(rows.pop());
            rows.into_iter().for_each(|row| self.store(row));
        }
        [traits, things]
    }
}

fn ties(dim: usize) -> (Vectors, Kinds) {
    let mut subjects = Subjects::new(dim);
    let ([_, five], [alone, twenty]) = (subjects.recurring(5), subjects.recurring(20));
    let kinds = vec![
        ("held out", subjects.draw(QUERIES)),
        ("at the limit", subjects.at_the_limit(0, 1)),
        ("five near", subjects.at_the_limit(5, 1)),
        ("nine near", subjects.at_the_limit(9, 1)),
        ("copies", subjects.at_the_limit(0, 5)),
        ("recurs five times", five),
        ("recurs twenty times", twenty),
        ("a trait alone", alone),
    ];
    (subjects.rows, kinds)
}

/// The same `change` to the rows and to the queries.
fn changed(
    (rows, kinds): (Vectors, Kinds),
    change: impl Fn(&[f32]) -> Vec<f32>,
) -> (Vectors, Kinds) {
    let all = |vectors: Vectors| Vec::from_iter(vectors.iter().map(|it| change(it)));
    (all(rows), kinds.into_iter().map(|(name, queries)| (name, all(queries))).collect())
}

fn settled(metric: Metric, rows: &[Vec<f32>]) -> Model {
    let mut model = Model::of(metric, rows);
    model.settle();
    model
}

/// The bytes that searches read in a `stage`, for each row and query.
fn bytes_per_row(model: &Model, queries: &[Vec<f32>], stage: Stage) -> f32 {
    let snapshot = model.index.snapshot();
    let work = queries.iter().map(|query| find(&[&snapshot], &model.project(query), 10).work);
    let bytes: usize = work.map(|work| work.bytes[stage as usize]).sum();
    bytes as f32 / (queries.len() * snapshot.count()) as f32
}

/// Checks each kind alone, and gives the share of the whole codes that the first kind reads.
#[track_caller]
fn assert_kinds(metric: Metric, (rows, kinds): &(Vectors, Kinds)) -> f32 {
    let model = settled(metric, rows);
    for (name, queries) in kinds {
        let recall = model.measure(queries, 10).0;
        assert!(recall >= 0.97, "{metric}, {name}: {recall}");
    }
    assert!(kinds.iter().any(|(_, queries)| bytes_per_row(&model, queries, Stage::Planes) > 0.0));
    model.measure(&kinds[0].1, 10).1 as f32 / rows.len() as f32
}

#[test]
fn hits_at_the_limit_and_rare_traits_are_found_from_few_whole_codes() {
    let set = ties(WIDE);
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        assert!(assert_kinds(metric, &set) < 0.15, "{metric}");
    }
}

/// So small an index takes a risk of 0.2%, and these hits are far likelier to be dropped than most.
#[test]
fn planes_drop_hardly_more_hits_at_the_limit_than_their_risk() {
    let mut subjects = Subjects::new(WIDE);
    let queries = Vec::from_iter((0..4).flat_map(|_| subjects.at_the_limit(0, 1)));
    for metric in [Metric::Cosine, Metric::L2] {
        let mut model = settled(metric, &subjects.rows);
        let with_planes = model.measure(&queries, 10).0;
        model.reopen();
        let loss = model.measure(&queries, 10).0 - with_planes;
        assert!(loss <= 0.004, "{metric}: {loss}");
    }
}

/// However many hits lie in far leaves, they only just beat the near rows that they push out, which is the
/// worst case for a risk that is spread.
#[test]
#[ignore = "only an index of half a million rows spreads its risk, so run it after a change to that"]
fn a_spread_risk_loses_no_more_than_its_budget_however_many_hits_lie_far() {
    let mut subjects = Subjects::sized(WIDE, 1400, 700_000);
    let kinds = [1, 3, 6, 10].map(|far| {
        let queries = Vec::from_iter((0..200).map(|at| {
            unit(&plus(&unit(&subjects.source.noise(WIDE)), 0.2, &unit(&subjects.centres[at * 7])))
        }));
        for query in &queries {
            let score = |rank: usize| 0.31 + 0.01 * rank as f32;
            for (rank, near) in subjects.beside(query, 10).chunks(1).enumerate() {
                subjects.plant(query, score(rank), near);
            }
            let hits = subjects.draw(far);
            subjects.plant(query, score(far - 1) + 0.004, &hits);
        }
        (far, queries)
    });
    let mut model = settled(Metric::Cosine, &subjects.rows);
    let with_planes = kinds.each_ref().map(|(_, queries)| model.measure(queries, 10).0);
    model.reopen();
    let mut losses = Vec::new();
    for ((far, queries), with_planes) in kinds.iter().zip(with_planes) {
        losses.push(model.measure(queries, 10).0 - with_planes);
        println!("{far} far hits: a recall of {with_planes}, after losing {losses:?}");
    }
    assert!(losses.iter().all(|&loss| loss <= 0.015), "{losses:?}");
}

#[test]
fn planes_keep_recall_at_narrow_and_poorly_mixed_widths() {
    for dim in [64, 448] {
        assert_kinds(Metric::Cosine, &ties(dim));
    }
}

#[test]
fn one_long_row_costs_neither_recall_nor_speed() {
    let mut set = ties(WIDE);
    set.0[ROWS - 1] = times(&set.0[ROWS - 1], 1000.0);
    assert!(assert_kinds(Metric::L2, &set) < 0.15);
}

#[test]
fn a_common_offset_costs_neither_recall_nor_speed_even_if_one_row_lacks_it() {
    let direction = unit(&Source::new().blob(50, WIDE)[49]);
    // The longer offset makes every leaf tight.
    for (metric, length) in [(Metric::Cosine, 2.0), (Metric::Dot, 2.0), (Metric::L2, 20.0)] {
        let flat = |it: &[f32]| unit(&plus(it, -dot(it, &direction), &direction));
        let mut set = changed(ties(WIDE), |it| plus(&flat(it), length, &direction));
        set.0[ROWS - 1] = flat(&set.0[ROWS - 1]);
        assert!(assert_kinds(metric, &set) < 0.2, "{metric}");
    }
}

#[test]
fn planes_keep_recall_when_the_rows_have_two_means() {
    let (gaps, (rows, kinds)) = (Source::new().blob(52, WIDE).split_off(50), ties(WIDE));
    let far = Vec::from_iter(rows.iter().map(|row| unit(&plus(row, 1.0, &gaps[1]))));
    let mut set = changed((rows, kinds), |it| unit(&plus(&unit(it), 1.0, &gaps[0])));
    set.0.extend(far);
    assert_kinds(Metric::Cosine, &set);
}

#[test]
fn planes_keep_recall_when_rows_and_queries_vary_in_length() {
    let (mut source, (mut rows, mut kinds)) = (Source::new(), ties(WIDE));
    for row in &mut rows {
        *row = times(row, (0.3 * source.0.sample::<f32, _>(StandardNormal)).exp());
    }
    for (name, factor) in [("short", 0.1), ("long", 10.0), ("opposite", -1.0)] {
        kinds.push((name, kinds[0].1.iter().map(|query| times(query, factor)).collect()));
    }
    let set = (rows, kinds);
    assert_kinds(Metric::L2, &set);
    assert_kinds(Metric::Dot, &set);
}

#[test]
fn planes_keep_recall_in_few_dimensions_of_many() {
    let mut source = Source::new();
    let axes = source.blob(12, WIDE);
    let mut draw = |count, noise: f32| {
        let mut one = || {
            let start = times(&source.noise(WIDE), noise);
            let weights = source.noise(axes.len());
            unit(&axes.iter().zip(weights).fold(start, |sum, (axis, it)| plus(&sum, it, axis)))
        };
        Vec::from_iter((0..count).map(|_| one()))
    };
    let kinds = vec![("held out", draw(QUERIES, 0.0)), ("outside", draw(QUERIES, 1.0))];
    assert_kinds(Metric::L2, &(draw(ROWS, 0.0), kinds));
}

#[test]
fn planes_keep_recall_among_sparse_vectors() {
    let mut source = Source::new();
    let mut draw = |count, words| {
        let mut one = || {
            let mut row = vec![0.0; WIDE];
            for _ in 0..words {
                let word = source.0.random::<f32>().powi(2) * WIDE as f32;
                row[word as usize] = 0.5 + source.0.random::<f32>();
            }
            unit(&row)
        };
        Vec::from_iter((0..count).map(|_| one()))
    };
    let kinds = [("held out", 5), ("two words", 2), ("one word", 1)];
    let kinds = Vec::from(kinds.map(|(name, words)| (name, draw(QUERIES, words))));
    assert_kinds(Metric::L2, &(draw(ROWS, 5), kinds));
}

#[test]
fn a_question_that_is_asked_in_many_ways_seldom_loses_its_hits_together() {
    let mut subjects = Subjects::new(WIDE);
    let questions = subjects.draw(200);
    for question in &questions {
        let (decoys, object) = (subjects.beside(question, 10), subjects.draw(1));
        let views = subjects.source.around(&object, 10, 0.02);
        subjects.plant(question, 0.6, &decoys);
        subjects.plant(question, 0.61, &views);
    }
    let model = settled(Metric::Cosine, &subjects.rows);
    let lost = questions
        .chunks(1)
        .filter(|question| model.measure(&subjects.source.around(question, 3, 0.02), 10).0 < 0.95);
    assert!(lost.count() <= 6);
}

#[test]
fn a_query_that_planes_cannot_help_reads_hardly_more_than_a_plain_scan() {
    let mut source = Source::new();
    let (mut model, queries) =
        (Model::of(Metric::Cosine, &source.blob(4 * ROWS, 128)), source.blob(QUERIES, 128));
    let bytes = |model: &Model| -> f32 {
        let stages = [Stage::Measure, Stage::Planes, Stage::Scan];
        stages.into_iter().map(|stage| bytes_per_row(model, &queries, stage)).sum()
    };
    model.settle();
    let with_planes = bytes(&model);
    assert!(model.measure(&queries, 10).0 >= 0.97);
    model.reopen();
    assert_eq!(bytes_per_row(&model, &queries, Stage::Planes), 0.0);
    assert!(with_planes < 1.1 * bytes(&model), "{with_planes} against {}", bytes(&model));
}

#[test]
fn planes_keep_recall_for_any_k_and_under_any_filter() {
    let (rows, kinds) = ties(WIDE);
    let model = settled(Metric::Cosine, &rows);
    let queries = Vec::from_iter(kinds.iter().flat_map(|(_, it)| it[..8].to_vec()));
    for k in [1, 100] {
        assert!(model.measure(&queries, k).0 >= 0.97, "{k}");
    }
    let snapshot = model.index.snapshot();
    let filters = [
        (serde_json::json!({"half": 1}), (|id| id % 2 == 1) as fn(usize) -> bool),
        (serde_json::json!({"fiftieth": {"lt": 6}}), |id| id % 50 < 6),
        (serde_json::json!({"n": {"gte": 300}}), |id| id >= 300),
    ];
    for (filter, passes) in filters {
        let (filter, mut right) = (Filter::try_from(filter).unwrap(), 0);
        for point in queries.iter().map(|query| model.project(query)) {
            let matches = model.points.iter().filter(|(id, _)| passes(**id));
            let mut nearest =
                Vec::from_iter(matches.map(|(&id, it)| (model.space.distance(&point, it), id)));
            nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
            let tied = nearest.iter().take_while(|it| it.0 <= nearest[9].0 + 1e-5);
            let truth = BTreeSet::from_iter(tied.map(|it| it.1));
            let found = search(&[&snapshot], Query { point: &point, k: 10, filter: Some(&filter) });
            right += ids(&found).iter().filter(|id| truth.contains(id)).count();
        }
        assert!(right * 100 >= 97 * 10 * queries.len(), "{filter:?}: {right}");
    }
}

#[test]
fn planes_outlast_commits_and_hide_no_new_record() {
    let mut subjects = Subjects::new(WIDE);
    let (mut model, queries) = (settled(Metric::Cosine, &subjects.rows), subjects.draw(QUERIES));
    let read = |model: &Model| bytes_per_row(model, &queries, Stage::Scan);
    let at_first = read(&model);
    model.add(&subjects.draw(20));
    assert!(read(&model) < at_first + 1.0);
    // These fill deltas, rewrite bases, split leaves and make loose ones.
    let (one, mut first) = (subjects.centres[..1].to_vec(), ROWS);
    for batch in 0..12 {
        model.add(&subjects.draw(40));
        model.add(&subjects.source.around(&one, 200, 1.2));
        model.add(&subjects.source.blob(5, WIDE));
        model.remove(|id| id < ROWS && id % 100 == batch);
        model.assert_finds((first..model.next_id).step_by(3));
        model.assert_finds((99..ROWS).step_by(700));
        first = model.next_id;
        assert!(bytes_per_row(&model, &queries[..5], Stage::Planes) > 0.0);
    }
    model.assert_recall(&queries);
    assert!(read(&model) < 2.0 * at_first);
    model.assert_finds((ROWS..model.next_id).step_by(3));
}

#[test]
fn a_search_after_a_small_commit_reads_no_leaf_that_has_planes() {
    let _alone = crate::UNREADABLE_PAGES.lock();
    let mut subjects = Subjects::new(WIDE);
    let mut model = settled(Metric::Cosine, &subjects.rows);
    model.add(&subjects.draw(20));
    // A search that read any of them would now have to score every record.
    blank(&model, "leaves", 1);
    let snapshot = model.index.snapshot();
    for id in ROWS..ROWS + 20 {
        let found = find(&[&snapshot], &model.points[&id], 10);
        assert!(ids(&found)[0] == id && (found.work.rescored as usize) < ROWS / 4);
    }
}

#[test]
fn a_few_records_are_searched_without_the_rest() {
    let mut subjects = Subjects::new(WIDE);
    let mut model = settled(Metric::Cosine, &subjects.rows);
    let filter = |json| Filter::try_from(json).unwrap();
    let (snapshot, none) = (model.index.snapshot(), Default::default());
    assert!(snapshot.few_passing(&filter(serde_json::json!({"half": 1})), &none).is_none());
    let few = snapshot.few_passing(&filter(serde_json::json!({"fiftieth": 7})), &none).unwrap();
    model.remove(|id| id == 7);
    let (narrowed, late) =
        (model.index.snapshot().only(&few), filter(serde_json::json!({"n": {"gte": 5000}})));
    assert_eq!(narrowed.count(), ROWS / 50 - 1);
    let other = settled(Metric::Cosine, &subjects.draw(5)).index.snapshot();
    for id in (57..ROWS).step_by(500) {
        for filter in [None, Some(&late).filter(|_| id >= 5000)] {
            let point = &model.points[&id];
            let found = search(&[&other, &narrowed], Query { point, k: 10, filter });
            let hits = ids(&found).into_iter().zip(&found.hits).filter(|(_, hit)| hit.part == 1);
            let hits = Vec::from_iter(hits.map(|(id, _)| id));
            assert!(hits[0] == id && hits.iter().all(|id| id % 50 == 7 && *id != 7), "{hits:?}");
            assert!(found.work.scanned <= 5 && found.work.rescored as usize <= ROWS / 50 + 5);
        }
    }
}

#[test]
fn damaged_leaves_get_no_planes_and_planes_need_no_leaves() {
    let mut subjects = Subjects::new(WIDE);
    let (mut model, queries) = (settled(Metric::Cosine, &subjects.rows), subjects.draw(QUERIES));
    let answers = |model: &Model, snapshot: &Snapshot| {
        Vec::from_iter(queries.iter().map(|it| ids(&find(&[snapshot], &model.project(it), 10))))
    };
    let snapshot = model.index.snapshot();
    let before = answers(&model, &snapshot);
    blank(&model, "leaves", 3);
    assert_eq!(answers(&model, &snapshot), before);

    model.settle();
    model.reopen();
    model.settle();
    model.reopen();
    blank(&model, "leaves", 7);
    while model.index.is_busy() {
        model.index.maintain().unwrap();
        model.assert_finds((0..ROWS).step_by(5000));
    }
    assert!(bytes_per_row(&model, &queries, Stage::Planes) > 0.0);
    model.assert_finds((0..ROWS).step_by(20));
}
