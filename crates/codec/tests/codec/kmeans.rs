//! Clusters are balanced and repeatable, and the nearest centres are the true ones.

use cellsync_codec::kmeans::{Centroids, members};

use crate::{nested, on_threads, seeded};

const WIDTH: usize = 64;

fn points(offset: f32, levels: &[(usize, f32)]) -> Vec<f32> {
    nested(&[offset; WIDTH], levels, &mut seeded(1)).concat()
}

fn sizes(centroids: &Centroids, points: &[f32]) -> Vec<usize> {
    members(centroids.count(), &centroids.assign(points)).iter().map(Vec::len).collect()
}

#[test]
fn the_nearest_centres_are_exact_even_where_eight_bits_cannot_tell() {
    for (offset, spread) in [(0.0, 1.0), (0.0, 0.001), (1000.0, 0.1)] {
        let points = points(offset, &[(5, 1.0), (101, spread)]);
        let centres = Vec::from_iter(points.chunks(WIDTH).step_by(7).flatten().copied());
        let centroids = Centroids::new(WIDTH, centres.clone());
        for n in [1, 2, 20, centroids.count()] {
            for (point, found) in points.chunks(WIDTH).zip(centroids.nearest(&points, n).chunks(n))
            {
                let distance = |centre: &[f32]| {
                    point.iter().zip(centre).map(|(a, b)| (a - b).powi(2)).sum::<f32>()
                };
                let mut exact = Vec::from_iter(centres.chunks(WIDTH).map(distance));
                exact.sort_by(f32::total_cmp);
                for (&(number, found), exact) in found.iter().zip(exact) {
                    assert!((found - exact).abs() <= exact * 1e-5);
                    assert!(
                        (distance(centroids.centre(number as usize)) - exact).abs() <= exact * 1e-5
                    );
                }
            }
        }
    }
}

#[test]
fn uneven_topics_give_even_clusters() {
    let mut uneven = points(1000.0, &[(40, 1.0), (25, 0.3)]);
    uneven.extend(points(1001.0, &[(3000, 0.05)]));
    let sizes = sizes(&Centroids::train(WIDTH, &uneven, 40, 1), &uneven);
    assert!(sizes.len() == 40 && sizes.iter().all(|size| (10..300).contains(size)), "{sizes:?}");
}

#[test]
fn copies_and_few_points_leave_no_cluster_empty() {
    for (levels, k) in [
        ([(1, 1.0), (1, 0.0)], 8),
        ([(1, 1.0), (500, 0.0)], 8),
        ([(5, 1.0), (99, 0.0)], 64),
        ([(9, 1.0), (1, 0.0)], 20),
    ] {
        let points = points(3.0, &levels);
        let centroids = Centroids::train(WIDTH, &points, k, 2);
        assert_eq!(sizes(&centroids, &points), vec![levels[1].0; levels[0].0]);
    }
}

#[test]
fn threads_change_nothing_and_refining_moves_few_points() {
    let points = points(0.0, &[(100, 1.0), (700, 0.5)]);
    let [one, four] =
        [1, 4].map(|threads| on_threads(threads, || Centroids::train(WIDTH, &points, 50, 3)));
    assert_eq!(one.centres(), four.centres());
    let (before, after) = (one.assign(&points), one.refine(&points, 3, 4).assign(&points));
    let moved = before.iter().zip(after).filter(|(before, after)| before.0 != after.0).count();
    assert!(moved < before.len() / 10, "{moved} moved");
}

#[test]
fn points_whose_distances_overflow_still_get_a_cluster() {
    let mut points = points(0.0, &[(100, 1.0)]);
    points.iter_mut().for_each(|value| *value *= 1e21);
    let centroids = Centroids::train(WIDTH, &points, 30, 5);
    assert_eq!(sizes(&centroids, &points).iter().sum::<usize>(), 100);
}
