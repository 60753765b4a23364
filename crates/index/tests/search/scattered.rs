//! Hits that lie in leaves about other things, while the nearest leaves are full of fair ones.

use cellsync_codec::Metric;
use rand::seq::SliceRandom;

use crate::{Model, Source};

const DIM: usize = 384;

#[test]
fn rare_faults_are_found_under_every_asset_beside_unrelated_rows() {
    let mut source = Source::new();
    let [assets, faults, mut rows] = [250, 100, 500].map(|count| source.blob(count, DIM));
    let [faulty, queries] = [1200, 100].map(|count| {
        let shown = source.around(&assets, count, 0.25);
        source.plus(shown, 1.4, &faults)
    });
    rows.extend(source.around(&assets, 50_000, 0.25).into_iter().chain(faulty));
    Model::of(Metric::Cosine, &rows).assert_recall(&queries);
}

#[test]
fn a_thing_that_recurs_is_found_under_every_subject() {
    let mut source = Source::new();
    let [subjects, things] = [200, 50].map(|count| source.blob(count, DIM));
    let [mut rows, queries] = [1000, 100].map(|count| {
        let shown = source.around(&subjects, count, 0.37);
        source.plus(shown, 1.14, &things)
    });
    rows.extend(source.around(&subjects, 99_000, 1.2));
    rows.shuffle(&mut source.0);
    Model::of(Metric::Cosine, &rows).assert_recall(&queries);
}

/// Its leaf is wide, so the centroid is short, and many others have a greater product with it.
#[test]
fn a_noisy_row_is_found_by_its_own_vector_under_dot() {
    let mut source = Source::new();
    let kinds = source.blob(2, DIM);
    let clusters = source.around(&kinds, 400, 1.0);
    let mut rows = [1.5, 2.7, 4.0].map(|noise| source.around(&clusters, 1000, noise)).concat();
    rows.extend(source.around(&clusters, 70_000, 0.35));
    for row in &mut rows {
        let length = row.iter().map(|value| value * value).sum::<f32>().sqrt();
        row.iter_mut().for_each(|value| *value /= length);
    }
    let mut model = Model::of(Metric::Dot, &rows);
    model.settle();
    model.assert_finds((0..3000).step_by(5));
}
