//! Spaces refuse bad vectors clearly, and keep the scores of good ones.

use cellsync_codec::{MAX_MAGNITUDE, Metric, Space, SpaceError, VectorError};

use crate::region::Region;
use crate::{near, seeded};

#[test]
fn scores_survive_projection() {
    for dim in [2, 3, 64, 100, 384, 1000, 4096] {
        let [a, b] = [1, 2].map(|seed| near(&vec![0.01; dim], 2.0, &mut seeded(seed)));
        let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
        let (aa, ab, bb) = (dot(&a, &a), dot(&a, &b), dot(&b, &b));
        for (metric, exact) in [
            (Metric::Cosine, ab / (aa * bb).sqrt()),
            (Metric::L2, aa + bb - 2.0 * ab),
            (Metric::Dot, ab),
        ] {
            let region = Region::new(dim, metric);
            let distance = region.space.distance(&region.project(&a), &region.project(&b));
            assert!((region.space.score(distance) - exact).abs() < 1e-4, "{dim} {metric}");
        }
    }
}

#[test]
fn cosine_takes_any_finite_length() {
    let region = Region::new(3, Metric::Cosine);
    let plain = region.project(&[1.0, -1.0, 0.0]);
    for length in [f32::from_bits(1), 1e-30, 1e-19, 1e19, f32::MAX] {
        assert!(region.space.distance(&region.project(&[length, -length, 0.0]), &plain) < 1e-12);
    }
}

#[test]
fn the_largest_vectors_have_finite_scores() {
    for metric in [Metric::L2, Metric::Dot] {
        let region = Region::of(metric, &[vec![MAX_MAGNITUDE; 4096], vec![-MAX_MAGNITUDE; 4096]]);
        assert!(region.estimates(&region.points[0]).iter().all(|distance| distance.is_finite()));
    }
}

#[test]
fn bad_vectors_are_named() {
    use VectorError::{Length, NotFinite, TooLarge, Zero};
    let [cosine, l2] = [Metric::Cosine, Metric::L2].map(|metric| Space::new(3, metric, 0).unwrap());
    for (space, vector, outcome) in [
        (&cosine, &[1.0, 2.0][..], Err(Length { expected: 3, found: 2 })),
        (&cosine, &[1.0, f32::NAN, f32::INFINITY], Err(NotFinite { position: 1 })),
        (&cosine, &[0.0, -0.0, 0.0], Err(Zero)),
        (&l2, &[0.0, 0.0, f32::NEG_INFINITY], Err(NotFinite { position: 2 })),
        (&l2, &[-2e15, 0.0, 0.0], Err(TooLarge { position: 0, value: -2e15 })),
        (&l2, &[0.0; 3], Ok(())),
    ] {
        assert_eq!(space.check(vector), outcome);
        assert_eq!(space.project(vector, &mut [0.0; 64]), outcome);
    }
    for dim in [0, 1, 4097] {
        assert_eq!(Space::new(dim, Metric::L2, 0).unwrap_err(), SpaceError(dim));
    }
}

#[test]
fn metrics_go_by_their_names() {
    for name in ["cosine", "l2", "dot"] {
        assert_eq!(name.parse::<Metric>().unwrap().to_string(), name);
    }
    assert!("euclid".parse::<Metric>().unwrap_err().to_string().contains("cosine, l2 or dot"));
}
