//! How many originals a search reads.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_index::{Originals, Plan, SearchRequest};

use super::*;

#[derive(Debug)]
struct Counted {
    points: BTreeMap<Key, Vec<f32>>,
    reads: AtomicUsize,
}

impl Originals for Counted {
    fn visit(&self, keys: &[Key], visit: &mut dyn FnMut(usize, &[f32])) {
        self.reads.fetch_add(keys.len(), Relaxed);
        keys.iter().enumerate().for_each(|(at, key)| visit(at, &self.points[key]));
    }
}

/// The mean number that a search for `k` hits reads.
fn reads(model: &Model, queries: &[Vec<f32>], k: usize) -> f32 {
    let points = model.points.iter().map(|(id, point)| (Key::of(&id.to_string()), point.clone()));
    let counted = Counted { points: points.collect(), reads: 0.into() };
    for query in queries {
        let mut plan = Plan::new(SearchRequest::near(query).k(k), &model.space, None).unwrap();
        plan.set_originals(vec![Some(&counted)]);
        assert_eq!(plan.search(&[(&"r".into(), &model.index.snapshot())], |_| {}).hits.len(), k);
    }
    counted.reads.into_inner() as f32 / queries.len() as f32
}

#[test]
fn a_usual_search_reads_few_originals() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let mut source = Source::new();
        let subjects = source.blob(12, 384);
        let topics = source.around(&subjects, 250, 0.9);
        let vectors = source.around(&topics, 5100, 0.9);
        let (queries, stored) = vectors.split_at(100);
        let model = Model::captured(metric, stored);
        let means = [1, 10, 100].map(|k| reads(&model, queries, k));
        assert!(means[0] < 0.3 && means[1] < 3.0 && means[2] < 70.0, "{metric}: {means:?}");
    }
}

#[test]
fn thousands_of_copies_of_a_vector_cost_few_reads() {
    let mut vectors = Source::new().topics(6000);
    let copied = vectors[0].clone();
    vectors.iter_mut().step_by(2).for_each(|vector| vector.clone_from(&copied));
    let read = reads(&Model::captured(Metric::Cosine, &vectors), &[copied], 10);
    assert!((1.0..20.0).contains(&read), "{read}");
}
