//! Recall on data and queries that are unlike those of the last calibration.

use cellsync_codec::Metric;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::{DIM, Model, Source, Vectors, find, ids};

/// A settled index of 20,000 rows, in topics that have noise of this length.
fn settled(source: &mut Source, metric: Metric, dim: usize, noise: f32) -> Model {
    let topics = source.blob(100, dim);
    let mut model = Model::of(metric, &source.around(&topics, 20_000, noise));
    model.settle();
    model
}

#[test]
fn new_topics_that_arrive_in_small_batches_are_found() {
    for (metric, batch) in [(Metric::Cosine, 1), (Metric::L2, 70), (Metric::Dot, 500)] {
        let mut source = Source::new();
        let mut model = settled(&mut source, metric, DIM, 0.9);
        let topics = source.blob(15, DIM);
        source.around(&topics, 900, 0.9).chunks(batch).for_each(|rows| model.add(rows));
        let queries = source.around(&topics, 100, 0.9);
        for k in [1, 30] {
            let (recall, _) = model.measure(&queries, k);
            assert!(recall >= 0.97, "{metric}, k {k}: {recall}");
        }
        model.reopen();
        model.assert_recall(&queries);
        // The sources are seeded alike, so these are on the old topics.
        let old = Source::new().blob(100, DIM);
        model.assert_recall(&source.around(&old, 100, 0.9));
    }
}

/// Only topics that lie apart can be passed over: see journal/stopping-by-proof.md.
#[test]
fn new_topics_do_not_widen_the_leaves_of_old_ones() {
    for (metric, batch) in [(Metric::Cosine, 1), (Metric::L2, 70), (Metric::Dot, 500)] {
        let mut source = Source::new();
        let mut model = settled(&mut source, metric, DIM, 0.4);
        let topics = source.blob(15, DIM);
        source.around(&topics, 900, 0.4).chunks(batch).for_each(|rows| model.add(rows));
        let queries = source.around(&Source::new().blob(100, DIM), 100, 0.4);
        let (_, scanned) = model.measure(&queries, 10);
        assert!(scanned < 6000, "{metric}: {scanned}");
        model.reopen();
        assert!(model.assert_recall(&queries) < 6000, "{metric}");
    }
}

/// Such leaves are so wide that anything fits their spread.
#[test]
fn a_new_topic_is_found_among_leaves_that_each_mix_many_topics() {
    let mut source = Source::new();
    let [large, small] = [150, 700].map(|count| source.blob(count, 384));
    let mut rows = source.around(&large, 30_000, 1.0);
    rows.extend(source.around(&small, 10_000, 1.0));
    rows.shuffle(&mut source.0);
    let mut model = Model::of(Metric::Cosine, &rows);
    model.settle();
    let topics = source.blob(30, 384);
    source.around(&topics, 3000, 0.9).chunks(300).for_each(|rows| model.add(rows));
    model.assert_recall(&source.around(&topics, 100, 0.9));
}

#[test]
fn too_many_strays_to_scan_get_leaves_of_their_own() {
    let mut source = Source::new();
    let [old, new] = [500, 45].map(|count| source.blob(count, 64));
    let mut model = Model::of(Metric::Cosine, &source.around(&old, 100_000, 0.4));
    model.settle();
    source.around(&new, 9000, 0.4).chunks(1000).for_each(|rows| model.add(rows));
    assert!(model.assert_recall(&source.around(&new, 50, 0.4)) < 6000);
}

/// TF-IDF vectors of so many `words`.
fn documents(source: &mut Source, count: usize, words: usize) -> Vectors {
    let document = |_| {
        let mut weights = vec![0.0; words];
        for _ in 0..25 {
            // Word `n` is drawn about `1 / n` as often as the first.
            let rank = (words as f32).powf(source.0.random());
            weights[rank as usize - 1] += 2.0 + rank.ln();
        }
        weights
    };
    (0..count).map(document).collect()
}

/// The vectors are turned off their axes, so that nothing shows them to be sparse.
#[test]
fn one_word_finds_the_documents_that_lean_on_it_most() {
    const WORDS: usize = 512;
    let turned = Model::new(WORDS, Metric::Dot);
    let documents = documents(&mut Source::new(), 60_000, WORDS);
    let documents = Vec::from_iter(documents.iter().map(|document| turned.project(document)));
    let word = |word| turned.project(&Vec::from_iter((0..WORDS).map(|at| f32::from(at == word))));
    let words = Vec::from_iter((0..WORDS).step_by(5).map(word));
    let mut model = Model::of(Metric::Cosine, &documents);
    model.assert_recall(&words);
    assert!(model.measure(&words, 1).0 >= 0.96);
}

#[test]
fn two_words_find_documents_that_lie_in_leaves_about_other_things() {
    const WORDS: usize = 128;
    let mut source = Source::new();
    let mut model = Model::of(Metric::Cosine, &documents(&mut source, 100_000, WORDS));
    let query = |_| {
        let mut weights = vec![0.0; WORDS];
        (0..2).for_each(|_| weights[source.0.random_range(..WORDS)] += 1.0);
        weights
    };
    let queries = Vec::from_iter((0..200).map(query));
    model.settle();
    let (recall, _) = model.measure(&queries, 10);
    assert!(recall >= 0.99, "{recall}");
}

#[test]
fn recall_is_estimated_only_for_rows_that_were_tried() {
    let mut source = Source::new();
    let mut model = settled(&mut source, Metric::Cosine, DIM, 0.9);
    assert!(model.index.snapshot().estimated_recall().is_some());
    model.add(&source.topics(1000));
    assert_eq!(model.index.snapshot().estimated_recall(), None);
    model.settle();
    assert!(model.index.snapshot().estimated_recall().is_some());
}

/// A rebuild has no centroid for such a topic, and scatters it over leaves that it doesn't fit.
#[test]
fn topics_too_small_for_a_leaf_are_found_after_a_rebuild() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let mut source = Source::new();
        let [common, rare] = [400, 20].map(|count| source.blob(count, 32));
        let mut rows = source.around(&common, 80_000, 0.5);
        rows.extend(source.around(&rare, 700, 0.6));
        rows.shuffle(&mut source.0);
        let mut model = Model::of(metric, &rows);
        model.settle();
        let (recall, _) = model.measure(&source.around(&rare, 150, 0.6), 10);
        assert!(recall >= 0.98, "{metric}: {recall}");
    }
}

/// Each a random one of `main`, plus `weight` times one of `minor`, plus noise of this length.
fn blends(
    source: &mut Source,
    [main, minor]: [&Vectors; 2],
    weight: f32,
    noise: f32,
    count: usize,
) -> Vectors {
    let mains = source.around(main, count, noise).into_iter();
    let sum = |(a, b): (Vec<f32>, Vec<f32>)| a.iter().zip(b).map(|(a, b)| a + weight * b).collect();
    mains.zip(source.around(minor, count, 0.0)).map(sum).collect()
}

/// Checks queries for a trait that 35 rows have with this `strength`. Each has enough of a subject for that
/// one's rows to be nearly as good. Copies of an unrelated index make the rows as many as a full tablet has.
fn assert_recall_of_rare_traits(strength: f32, noise: f32) {
    const ROWS: usize = 60_000;
    let mut source = Source::new();
    let [subjects, traits, other] = [ROWS / 100, ROWS / 35, 1].map(|count| source.blob(count, 256));
    let rows = blends(&mut source, [&subjects, &traits], strength, noise, ROWS);
    let [model, unrelated] = [rows, source.around(&other, ROWS / 3, 0.1)].map(|rows| {
        let mut model = Model::of(Metric::Cosine, &rows);
        model.settle();
        model
    });
    let queries = blends(&mut source, [&traits, &subjects], 0.8 * strength, 0.0, 60);
    let (recall, scanned) = model.measure_beside(&[&unrelated.index.snapshot(); 100], &queries, 10);
    assert!(recall >= 0.96, "recall is only {recall}, from {scanned} codes");
}

#[test]
fn a_rare_weak_trait_is_found_among_many_rows_of_narrow_subjects() {
    assert_recall_of_rare_traits(0.45, 0.35);
}

#[test]
fn a_rare_weak_trait_is_found_among_many_rows_of_small_wide_subjects() {
    assert_recall_of_rare_traits(0.7, 0.9);
}

/// The rows that share a trait lie in narrow leaves about any subject.
#[test]
fn a_query_for_a_weak_trait_finds_it_under_every_subject() {
    for (metric, strength) in [(Metric::Cosine, 0.35), (Metric::Dot, 0.6)] {
        let mut source = Source::new();
        let [subjects, traits] = [130, 1000].map(|count| source.blob(count, 256));
        let rows = blends(&mut source, [&subjects, &traits], strength, 0.3, 40_000);
        let mut model = Model::of(metric, &rows);
        model.assert_recall(&blends(&mut source, [&traits, &subjects], 0.3, 0.0, 60));
    }
}

#[test]
fn the_length_of_a_query_changes_only_the_scores_under_dot() {
    let mut source = Source::new();
    let model = settled(&mut source, Metric::Dot, 64, 0.7);
    let snapshot = model.index.snapshot();
    for point in source.blob(20, 64) {
        let usual = find(&[&snapshot], &point, 10);
        for scale in [-110, -93, -70, 40].map(|power| 2_f32.powi(power)) {
            let scaled = Vec::from_iter(point.iter().map(|value| value * scale));
            let found = find(&[&snapshot], &scaled, 10);
            assert_eq!(ids(&found), ids(&usual), "{scale}");
            assert_eq!(found.hits[0].distance, usual.hits[0].distance * scale);
        }
    }
}

#[test]
fn rows_whose_squares_underflow_are_found_under_dot() {
    let mut source = Source::new();
    let (topics, queries) = (source.blob(100, 64), source.blob(20, 64));
    for size in [1e-24, 1e-33] {
        let mut rows = source.around(&topics, 5000, 0.7);
        rows.iter_mut().flatten().for_each(|value| *value *= size);
        let mut model = Model::of(Metric::Dot, &rows);
        model.settle();
        let (recall, _) = model.measure(&queries, 10);
        assert!(recall >= 0.97, "{recall} at {size}");
    }
}
