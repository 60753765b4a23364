//! Telling the codes of releases before 0.4.0 from later ones.

use cellsync_codec::{Budget, Metric, lack_spare_bits};

use crate::region::Region;
use crate::{nested, seeded};

fn seems_old(region: &Region) -> bool {
    let codes = Vec::from_iter(region.codes.iter().map(Vec::as_slice));
    lack_spare_bits(&region.anchors, &codes, Budget::of_region(region.space.dim(), 1, 0))
}

#[test]
fn only_codes_as_wide_as_earlier_releases_made_lack_the_spare_bits() {
    let shapes: [&[_]; 3] = [&[(600, 1.0)], &[(20, 1.0), (30, 0.3)], &[(6, 1.0), (100, 0.01)]];
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        for (dim, shape) in [16, 100, 384].into_iter().flat_map(|dim| shapes.map(|it| (dim, it))) {
            let vectors = nested(&vec![0.0; dim], shape, &mut seeded(1));
            assert!(seems_old(&Region::of(metric, &vectors)), "{metric:?} {dim} {shape:?}");
            assert!(!seems_old(&Region::published(metric, &vectors)), "{metric:?} {dim} {shape:?}");
            let mut trickled = Region::published(metric, &vectors[..1]);
            vectors[1..].chunks(7).for_each(|few| trickled.add(few));
            assert!(!seems_old(&trickled), "{metric:?} {dim} {shape:?}");
        }
    }
}
