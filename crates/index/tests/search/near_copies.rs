//! Near-copies that share a leaf with records far from them.

use cellsync_codec::Metric;

use crate::{Model, Source, find, ids};

/// Each of 12 scenes has 100 frames and some other views. The second case's leaves are barely too
/// wide for a lookup table of their own.
#[test]
fn near_copies_at_the_centre_of_a_wide_leaf_are_found_by_their_own_vectors() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        for (dim, blur, views, width) in
            [(128, 0.01, 15, 0.7), (64, 0.03, 8, 0.9), (384, 0.01, 30, 0.6)]
        {
            let mut source = Source::new();
            let (scenes, others) = (source.blob(12, dim), source.blob(10, dim));
            let mut vectors = source.around(&scenes, 1300, blur);
            vectors.extend(source.around(&scenes, 12 * views, width));
            vectors.extend(source.around(&others, 3000, 0.6));
            for vector in &mut vectors {
                let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
                vector.iter_mut().for_each(|value| *value *= 3.0 / length);
            }
            let (queries, stored) = vectors.split_at(100);
            let mut model = Model::of(metric, stored);
            model.assert_recall(queries);
            let snapshot = model.index.snapshot();
            let is_lost =
                |id: &usize| !ids(&find(&[&snapshot], &model.points[id], 10)).contains(id);
            assert_eq!((0..1200).filter(is_lost).count(), 0, "{metric}, {dim}");
        }
    }
}
