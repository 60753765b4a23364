//! Any bytes may turn up as a code or an anchor. None may cause a panic or an endless loop.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_codec::{Anchors, Metric, Scorer, encode_group};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::region::Region;
use crate::{nested, seeded};

fn region(metric: Metric) -> Region {
    Region::of(metric, &nested(&[30.0; 70], &[(3, 1.0), (3, 0.05), (20, 0.001)], &mut seeded(1)))
}

fn damaged(bytes: &[u8], random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    match random.random_range(0..5) {
        0 => bytes.truncate(random.random_range(0..=bytes.len())),
        1 => bytes.resize(bytes.len() + 16 * random.random_range(0..16), random.random()),
        2 => bytes.fill_with(|| random.random()),
        3 if !bytes.is_empty() => bytes[0] = random.random_range(0..16),
        _ => bytes
            .iter_mut()
            .take(12)
            .skip(random.random_range(0..12))
            .take(2)
            .for_each(|byte| *byte = random.random()),
    }
    bytes
}

#[test]
fn checking_decoding_and_scoring_agree_on_what_is_malformed() {
    let mut verdicts = [0; 2];
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let region = region(metric);
        let (mut scorer, mut point) = (Scorer::default(), region.points[0].clone());
        for seed in 0..300 {
            let (mut random, mut anchors) = (seeded(seed), region.anchors.clone());
            for (id, anchor) in region.anchors.iter() {
                match random.random_range(0..12) {
                    0 => anchors.remove(id),
                    1..4 => _ = anchors.insert(id, damaged(anchor, &mut random).into()),
                    _ => {}
                }
            }
            let codes = Vec::from_iter(
                region.codes.sample(&mut random, 60).map(|code| damaged(code, &mut random)),
            );
            scorer.set_query(&anchors, &region.points[0]);
            for code in &codes {
                let sound = anchors.check(code).is_ok();
                scorer.prefetch(&anchors, code);
                let distance = scorer.distance(&anchors, code);
                assert_eq!(anchors.decode(code, &mut point).is_ok(), sound, "seed {seed}");
                assert!(
                    if sound { !distance.is_nan() } else { distance == f32::INFINITY },
                    "seed {seed}"
                );
                assert!(!sound || point.iter().all(|value| value.is_finite()), "seed {seed}");
                verdicts[usize::from(sound)] += 1;
            }
            let settled = Vec::from_iter(codes.iter().map(Vec::as_slice));
            let encoded = encode_group(&anchors, 1000, &settled, &region.points[..3].concat());
            encoded
                .anchors
                .into_iter()
                .for_each(|(id, anchor)| anchors.insert(id, anchor).unwrap());
            assert!(encoded.codes.iter().all(|code| anchors.check(code).is_ok()), "seed {seed}");
        }
    }
    assert!(verdicts.iter().all(|&count| count > 5000), "{verdicts:?}");
}

/// A code or an anchor with no residual.
fn link_to(parent: u32) -> Bytes {
    [&parent.to_le_bytes()[..], &[0; 6]].concat().into()
}

#[test]
fn chains_of_anchors_are_short_and_never_loop() {
    let Region { space, points, .. } = region(Metric::L2);
    let (mut anchors, mut scorer) = (Anchors::new(space), Scorer::default());
    assert!(anchors.insert(5, link_to(5)).is_err() && anchors.insert(5, link_to(6)).is_err());
    (0..20u32).for_each(|id| anchors.insert(id, link_to(id.wrapping_sub(1))).unwrap());
    scorer.set_query(&anchors, &points[0]);
    for id in 0..20 {
        let code = link_to(id);
        assert_eq!(anchors.check(&code).is_ok(), id < 6);
        assert_eq!(anchors.decode(&code, &mut points[0].clone()).is_ok(), id < 6);
        assert_eq!(scorer.distance(&anchors, &code).is_finite(), id < 6);
        assert!(anchors.needed_by(&code).eq((0..=id).rev().take(6)));
    }
}

#[test]
fn anchors_behave_as_a_map_whose_digest_ignores_history() {
    let Region { space, codes, .. } = region(Metric::L2);
    let (mut anchors, mut model, mut random) =
        (Anchors::new(space.clone()), BTreeMap::new(), seeded(2));
    for _ in 0..2000 {
        let before = (anchors.clone(), model.clone());
        let id =
            [100, 4000, u32::MAX - 100].choose(&mut random).unwrap() + random.random_range(0..100);
        if random.random_bool(0.4) {
            let anchor = Bytes::from(codes.choose(&mut random).unwrap().clone());
            anchors.insert(id, anchor.clone()).unwrap();
            model.insert(id, anchor);
        } else {
            anchors.remove(id);
            model.remove(&id);
        }
        assert_eq!(anchors.get(id), model.get(&id));
        assert_eq!(before.0.get(id), before.1.get(&id));
        assert_eq!(anchors.digest() == before.0.digest(), model == before.1);
    }
    assert!(anchors.iter().eq(model.iter().map(|(&id, anchor)| (id, anchor))));
    let mut rebuilt = Anchors::new(space);
    model.into_iter().rev().for_each(|(id, anchor)| rebuilt.insert(id, anchor).unwrap());
    assert_eq!(rebuilt.digest(), anchors.digest());
}
