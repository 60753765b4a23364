//! Vectors that are tiny, and vectors whose dimensions differ in strength.

use cellsync_index::Original;

use super::*;

impl Model {
    /// Coded together, as captures are. That is quicker than [`Model::of`].
    pub(super) fn captured(metric: Metric, vectors: &[Vec<f32>]) -> Model {
        let mut model = Model::new(vectors[0].len(), metric);
        model.points = vectors.iter().map(|vector| model.project(vector)).enumerate().collect();
        let originals = Vec::from_iter(model.points.iter().map(|(id, point)| Original {
            id: id.to_string(),
            payload: payload(*id),
            point: point.clone(),
            terms: Default::default(),
        }));
        let mut change = model.index.begin();
        change.upsert_originals(&originals, &|_| None).unwrap();
        change.commit(&[]).unwrap();
        model
    }
}

#[test]
fn recall_holds_under_l2_down_to_the_least_distance_that_the_limits_allow() {
    for scale in [3e-21, 5e-21, 2e-20, 3e-18] {
        let mut source = Source::new();
        let centres = source.blob(40, 384);
        let mut vectors = source.around(&centres, 3050, 1.0);
        vectors.iter_mut().flatten().for_each(|value| *value *= scale);
        let (queries, stored) = vectors.split_at(50);
        let (recall, _) = Model::captured(Metric::L2, stored).measure(queries, 10);
        assert!(recall >= 0.96, "{scale:e}: {recall}");
    }
}

#[test]
fn copies_of_the_query_do_not_make_a_search_score_every_row() {
    let _no_page_fails = UNREADABLE_PAGES.lock();
    let mut vectors = Source::new().topics(3000);
    vectors[..12].fill(vec![0.0; DIM]);
    let snapshot = Model::of(Metric::L2, &vectors).index.snapshot();
    let found = find(&[&snapshot], &[0.0; DIM], 10);
    assert!(found.hits.iter().all(|hit| hit.distance == 0.0));
    assert!(found.work.rescored < 1000, "{:?}", found.work);
}

#[test]
fn a_filter_keeps_its_hits_at_any_width_where_the_first_dimensions_vary_most() {
    let filter: Filter = serde_json::from_str(r#"{"half":0}"#).unwrap();
    for dim in [192, 384, 896, 960, 1536, 1792, 3072, 4032] {
        let mut vectors = Source::new().blob(330, dim);
        for (at, value) in vectors.iter_mut().flat_map(|it| it.iter_mut().enumerate()) {
            *value /= (1.0 + at as f32 / 10.0).sqrt();
        }
        let (queries, stored) = vectors.split_at(30);
        let mut model = Model::captured(Metric::L2, stored);
        model.points.retain(|id, _| id % 2 == 0);
        let (snapshot, mut right) = (model.index.snapshot(), 0);
        for point in &Vec::from_iter(queries.iter().map(|query| model.project(query))) {
            let distance = |id: &usize| model.space.distance(point, &model.points[id]);
            let mut distances = Vec::from_iter(model.points.keys().map(distance));
            let tenth = *distances.select_nth_unstable_by(9, f32::total_cmp).1;
            let found = search(&[&snapshot], Query { point, k: 10, filter: Some(&filter) });
            right += ids(&found).iter().filter(|id| distance(id) <= tenth).count();
        }
        assert!(right >= 294, "{dim}: {right} of 300");
    }
}
