//! Estimates from the top planes of codes.

use cellsync_codec::{Estimate, Metric, Outliner, Scorer, Screen};

use crate::region::Region;
use crate::{near, nested, seeded};

pub fn outlines(region: &Region, planes: usize) -> Vec<Vec<u8>> {
    let mut outliner = Outliner::new(&region.space, planes);
    Vec::from_iter(region.codes.iter().map(|code| {
        let mut outline = vec![0; Outliner::outline_bytes(&region.space, planes)];
        outliner.write(code, &mut outline).unwrap();
        outline
    }))
}

/// Each code's estimate and distance.
fn estimates(region: &Region, outlines: &[Vec<u8>], query: &[f32]) -> Vec<(Estimate, f32)> {
    let (point, scorer) = (region.project(query), &mut Scorer::default());
    scorer.set_query(&region.anchors, &point);
    let estimate = |outline: &Vec<u8>| scorer.estimate(&region.anchors, outline).unwrap();
    outlines.iter().map(estimate).zip(region.estimates(&point)).collect()
}

#[test]
fn an_outline_has_the_error_that_it_states_and_no_bias_for_the_query_s_own_neighbour() {
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        for (dim, offset) in [(20, 0.0), (100, 0.0), (384, 0.0), (384, 30.0), (1536, 0.0)] {
            let random = &mut seeded(dim as u64);
            let centre = near(&vec![0.0; dim], offset, random);
            let vectors = nested(&centre, &[(8, 1.0), (10, 0.7), (5, 0.02)], random);
            let region = Region::published(metric, &vectors);
            for (planes, noise) in [(2, 0.0), (2, 2.0), (4, 0.0), (4, 0.01), (4, 0.3), (4, 2.0)] {
                let (outlines, mut all, mut own) = (outlines(&region, planes), vec![], vec![]);
                for (row, vector) in vectors.iter().enumerate().step_by(5) {
                    let errors = estimates(&region, &outlines, &near(vector, noise, random));
                    let errors = errors.iter().map(|(it, distance)| {
                        (it.distance - distance) / it.error.max(f32::MIN_POSITIVE)
                    });
                    own.extend(errors.clone().nth(row));
                    all.extend(errors);
                }
                let bias = own.iter().sum::<f32>() / own.len() as f32;
                let variance = all.iter().map(|it| it * it).sum::<f32>() / all.len() as f32;
                let worst = all.iter().fold(0.0, |worst, it| it.abs().max(worst));
                assert!(
                    bias.abs() < 0.5 && variance < 1.2 && worst < 5.5,
                    "{metric:?} in {dim} at {offset}, {planes}, {noise}: {bias}, {variance}, {worst}"
                );
            }
        }
    }
}

#[test]
fn each_plane_nearly_halves_the_error_and_a_code_that_has_no_more_is_exact() {
    let vectors = nested(&[0.0; 128], &[(200, 1.0)], &mut seeded(1));
    let region = Region::captured(Metric::L2, &vectors);
    let error = |planes| -> f32 {
        let all = estimates(&region, &outlines(&region, planes), &vectors[0]);
        all.iter().map(|(estimate, _)| estimate.error).sum()
    };
    assert!(error(3) < 0.6 * error(2) && error(4) < 0.6 * error(3));

    let mut coarse = region;
    let len = cellsync_codec::CODE_HEADER_BYTES + 3 * coarse.space.width() / 8;
    coarse.codes.iter_mut().for_each(|code| code.truncate(len));
    for (estimate, distance) in estimates(&coarse, &outlines(&coarse, 4), &vectors[0]) {
        assert_eq!((estimate.distance, estimate.error), (distance, 0.0));
    }
}

#[test]
fn a_malformed_code_gets_no_outline_and_a_blank_outline_no_estimate() {
    let region = Region::of(Metric::Cosine, &nested(&[0.0; 128], &[(5, 1.0)], &mut seeded(1)));
    let (outline, scorer) =
        (&mut vec![0; Outliner::outline_bytes(&region.space, 4)], &mut Scorer::default());
    assert!(Outliner::new(&region.space, 4).write(&region.codes[0][1..], outline).is_err());
    scorer.set_query(&region.anchors, &region.points[0]);
    assert!(scorer.estimate(&region.anchors, outline).is_none());
}

#[test]
fn a_screen_gives_an_outline_of_four_planes_the_bound_of_its_code() {
    for metric in [Metric::Cosine, Metric::Dot] {
        let vectors = nested(&[0.0; 384], &[(20, 1.0), (5, 0.02)], &mut seeded(1));
        let (region, scorer) = (Region::published(metric, &vectors), &mut Scorer::default());
        scorer.set_query(&region.anchors, &region.points[0]);
        let mut screen = Screen::new(scorer, &region.anchors).unwrap();
        assert!(screen.reads_outlines(4) && !screen.reads_outlines(3));
        for (code, outline) in region.codes.iter().zip(outlines(&region, 4)) {
            assert_eq!(screen.bound_by_outline(&outline), screen.bound(code));
        }
    }
}
