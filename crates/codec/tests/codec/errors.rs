//! How far a code's distance is from its original's.

use cellsync_codec::{Metric, Scorer};
use rand::RngExt;

use crate::region::Region;
use crate::{near, nested, seeded};

#[test]
fn a_distance_has_the_error_that_the_scorer_states() {
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        for dim in [16, 64, 384, 960] {
            for shape in ["bursts", "offset", "marks", "lopsided", "copies"] {
                let random = &mut seeded(dim as u64);
                let centre =
                    near(&vec![0.0; dim], if shape == "offset" { 30.0 } else { 0.0 }, random);
                let last = if shape == "copies" { 0.0 } else { 0.02 };
                let mut vectors = nested(&centre, &[(8, 1.0), (10, 0.7), (5, last)], random);
                for (at, value) in vectors.iter_mut().flat_map(|it| it.iter_mut().enumerate()) {
                    match shape {
                        "marks" if random.random_bool(0.3) => *value = -9999.0,
                        "lopsided" => *value /= 1.0 + at as f32,
                        _ => {}
                    }
                }
                let (region, scorer) = (Region::captured(metric, &vectors), &mut Scorer::default());
                let (anchors, mut errors) = (&region.anchors, Vec::new());
                for (vector, noise) in vectors.iter().step_by(10).zip([0.0, 0.01, 2.0].repeat(20)) {
                    let query = region.project(&near(vector, noise, random));
                    scorer.set_query(anchors, &query);
                    for (code, point) in region.codes.iter().zip(&region.points) {
                        let distance = scorer.distance(anchors, code);
                        let off = (distance - region.space.distance(&query, point)).abs();
                        errors.push(
                            off / scorer.error(anchors, code, distance).max(f32::MIN_POSITIVE),
                        );
                    }
                }
                let past = errors.iter().filter(|&&it| it > 4.0).count();
                errors.sort_by(f32::total_cmp);
                let median = errors[errors.len() / 2];
                assert!(
                    past < errors.len() / 50 && (0.1..1.0).contains(&median),
                    "{metric} in {dim}, {shape}: {past}, {median}"
                );
            }
        }
    }
}
