//! Bounds from the heads of codes.

use cellsync_codec::{Metric, Scorer, Screen};

use crate::region::Region;
use crate::{near, nested, seeded};

/// Each code's bound and distance.
fn bounds(region: &Region, query: &[f32]) -> Vec<(f32, f32)> {
    let (point, scorer) = (region.project(query), &mut Scorer::default());
    scorer.set_query(&region.anchors, &point);
    let mut screen = Screen::new(scorer, &region.anchors).unwrap();
    region.codes.iter().map(|code| screen.bound(code)).zip(region.estimates(&point)).collect()
}

#[test]
fn a_screen_keeps_the_hits_and_rules_out_most_other_codes() {
    // A burst of five is lost as one, so only the sum over all the sets is steady.
    let mut lost = 0;
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        for dim in [100, 320, 384] {
            let random = &mut seeded(dim as u64);
            let vectors = nested(&vec![0.0; dim], &[(12, 1.0), (10, 0.7), (5, 0.02)], random);
            for region in [Region::of(metric, &vectors), Region::captured(metric, &vectors)] {
                let (mut too_high, mut kept) = (0, 0);
                for (vector, noise) in vectors.iter().step_by(10).zip([0.0, 0.01, 2.0].repeat(20)) {
                    let mut all = bounds(&region, &near(vector, noise, random));
                    all.sort_by(|a, b| a.1.total_cmp(&b.1));
                    lost += all[..10].iter().filter(|one| one.0 > all[9].1).count();
                    too_high += all.iter().filter(|one| one.0 > one.1).count();
                    kept += all.iter().filter(|one| one.0 <= all[9].1).count();
                }
                assert!(too_high < 60 * vectors.len() / 100, "{metric:?} in {dim}: {too_high}");
                assert!(kept < 60 * vectors.len() / 2, "{metric:?} in {dim}: kept {kept}");
            }
        }
    }
    assert!(lost <= 20, "lost {lost} of 10,800");
}

#[test]
fn a_screen_reads_only_a_head_and_never_rules_out_a_malformed_code() {
    for dim in [128, 320, 384] {
        let vectors = nested(&vec![0.0; dim], &[(50, 1.0)], &mut seeded(1));
        let (region, scorer) = (Region::of(Metric::Cosine, &vectors), &mut Scorer::default());
        scorer.set_query(&region.anchors, &region.points[0]);
        let mut screen = Screen::new(scorer, &region.anchors).unwrap();
        for code in &region.codes[1..] {
            let mut head = screen.head(code).to_vec();
            head.resize(code.len(), 0x5a);
            assert!(screen.bound(code).is_finite());
            assert_eq!(screen.bound(&head), screen.bound(code));
            assert_eq!(screen.bound(&code[1..]), f32::NEG_INFINITY);
        }
    }
}
