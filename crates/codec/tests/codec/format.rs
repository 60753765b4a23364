//! Stored codes mean the same on every processor and in every release.

use cellsync_codec::{Anchors, Metric, Scorer, Space};
use xxhash_rust::xxh3::xxh3_64;

/// A header as `docs/codes.md` lays it out, and then arbitrary planes.
fn code(anchor: u32, scale: f32, stretch: f32, bits: usize) -> Vec<u8> {
    let planes = Vec::from_iter((0..bits * 48).map(|i| (i * i / 7 + bits) as u8));
    [
        &anchor.to_le_bytes(),
        &scale.to_le_bytes()[2..],
        &stretch.to_le_bytes()[2..],
        &[0xab, 0xcd],
        &planes,
    ]
    .concat()
}

#[test]
fn points_codes_and_scores_keep_their_exact_bits() {
    let (mut values, mut scores) = (Vec::new(), Vec::new());
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let space = Space::new(380, metric, 7).unwrap();
        let (mut query, mut point) = ([0.0; 384], [0.0; 384]);
        space
            .project(&Vec::from_iter((0..380).map(|i| (i % 17) as f32 / 3.0 - 2.5)), &mut query)
            .unwrap();
        let (mut anchors, mut scorer) = (Anchors::new(space), Scorer::default());
        anchors.insert(3, code(u32::MAX, 0.0625, 0.0, 4).into()).unwrap();
        scorer.set_query(&anchors, &query);
        values.extend(query);
        for bits in [0, 1, 6, 7, 13] {
            let code = code(3, 0.046875, 0.25, bits);
            anchors.decode(&code, &mut point).unwrap();
            values.extend(point);
            scores.push(scorer.distance(&anchors, &code));
        }
    }
    // The first is fixed for ever. Scores are never stored, but must not depend on the processor.
    let hashes = [values, scores].map(|floats| xxh3_64(bytemuck::cast_slice(&floats)));
    assert_eq!(hashes, [0x366089a7d0cbfb30, 0xe1076a1ef29f2cd7]);
}
