//! Each format gives back what was put in, is as small as promised, and survives any bytes.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::{Cell, Key, Metric, Record};
use cellsync_protocol::v1::*;
use cellsync_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

fn collection() -> Collection {
    Collection { id: 7, dim: 3, metric: Metric::L2, model: Some("m".into()), dtype: Dtype::F32 }
}

fn token() -> Token {
    Token {
        collection: collection(),
        device: "t1".into(),
        regions: vec!["r".into()],
        secret: [9; 32],
    }
}

fn frame() -> Frame {
    let first = Position { stream: StreamId([1; 12]), seq: 4 };
    let add = Write { key: "a".into(), action: Action::Add { payload: "{}".into() } };
    let writes = vec![add, Write { key: "b".into(), action: Action::Delete }];
    Frame { first, after: None, writes, vectors: PackedVectors::pack(&[1., 2., 3.], Dtype::F32) }
}

fn pack() -> Pack<'static> {
    let inserted = vec![Record { id: "a", payload: "1", code: &[1, 2, 3] }];
    Pack {
        from: 1,
        to: 2,
        new_anchors: vec![Anchor { id: 3, bytes: &[4; 9] }],
        dropped_anchors: vec![1],
        moves: Some(Moves::encode(&[(0, 1), (0, 2), (1, 1), (0, 1)])),
        cells: vec![CellDelta { cell: 1, age: 0, removed: vec![Key(5)], inserted }],
    }
}

/// Gives any body a valid envelope, as a faulty peer would, so that the decoders see it.
fn resealed(sealed: &[u8], edit: impl FnOnce(&mut [u8])) -> Vec<u8> {
    let mut bytes = sealed[..sealed.len() - 8].to_vec();
    edit(&mut bytes[HEADER_BYTES..]);
    let checksum = xxhash_rust::xxh3::xxh3_64(&bytes);
    [bytes.as_slice(), &checksum.to_le_bytes()].concat()
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1), failure_persistence: None, cases: 2000, ..Default::default()
    })]

    #[test]
    fn floats_arrive_bit_for_bit(bits in vec(any::<u32>(), 0..300)) {
        let values: Vec<f32> = bits.iter().map(|&b| f32::from_bits(b)).collect();
        let packed = PackedVectors::pack(&values, Dtype::F32);
        let back = packed.unpack(values.len(), Dtype::F32).unwrap();
        prop_assert_eq!(back.iter().map(|x| x.to_bits()).collect::<Vec<_>>(), bits);
        prop_assert!(packed.unpack(values.len() + 1, Dtype::F32).is_err());
        prop_assert!(packed.unpack(values.len(), Dtype::F16).is_err());
    }

    #[test]
    fn halves_arrive_rounded(values in vec(-6e4f32..6e4, 0..300)) {
        let back = PackedVectors::pack(&values, Dtype::F16).unpack(values.len(), Dtype::F16);
        let rounded: Vec<f32> = values.iter().map(|&x| half::f16::from_f32(x).to_f32()).collect();
        prop_assert_eq!(back.unwrap(), rounded);
    }

    #[test]
    fn moves_come_back_in_order(pairs in vec((0..2 as Cell, 0..2000 as Cell), 0..1500)) {
        let moves = Moves::encode(&pairs);
        let mut reader = moves.reader().unwrap();
        for &(old, new) in &pairs {
            prop_assert_eq!(reader.next_from(old), Some(new));
        }
        prop_assert_eq!(reader.next_from(0), None);
    }

    #[test]
    fn a_merged_pack_does_what_its_parts_do(
        history in vec(vec((0..6usize, proptest::option::of(0..3 as Cell)), 1..4), 2..8),
    ) {
        const IDS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
        const CODES: [u8; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
        type Region<'a> = BTreeMap<(Cell, Key), Record<'a>>;
        fn apply<'a>(region: &mut Region<'a>, versions: &mut [u64; 3], pack: &Pack<'a>) {
            for delta in &pack.cells {
                for &key in &delta.removed {
                    assert!(region.remove(&(delta.cell, key)).is_some());
                }
                for record in &delta.inserted {
                    assert!(region.insert((delta.cell, record.key()), *record).is_none());
                }
                versions[delta.cell as usize] = pack.to - delta.age;
            }
        }

        let (mut region, mut versions, mut packs) = (Region::new(), [0; 3], Vec::new());
        let mut start = None;
        for (from, writes) in history.iter().enumerate() {
            let mut cells: Vec<CellDelta> =
                (0..3).map(|cell| CellDelta { cell, ..Default::default() }).collect();
            for (id, cell) in writes.iter().copied().collect::<BTreeMap<_, _>>() {
                let record = Record { id: IDS[id], payload: "", code: &CODES[from..=from] };
                if let Some(&(old, key)) = region.keys().find(|(_, key)| *key == record.key()) {
                    cells[old as usize].removed.push(key);
                }
                if let Some(cell) = cell {
                    cells[cell as usize].inserted.push(record);
                }
            }
            cells.retain(|delta| delta.removed.len() + delta.inserted.len() > 0);
            let pack = Pack { from: from as u64, to: from as u64 + 1, cells, ..Default::default() };
            apply(&mut region, &mut versions, &pack);
            packs.push(pack);
            start.get_or_insert((region.clone(), versions));
        }
        let (mut merged, mut merged_versions) = start.unwrap();
        apply(&mut merged, &mut merged_versions, &Pack::merge(&packs[1..]).unwrap());
        prop_assert_eq!((merged, merged_versions), (region, versions));
    }

    #[test]
    fn a_mangled_body_is_decoded_or_refused(edits in vec(any::<(usize, u8)>(), 1..5)) {
        let mangle = |body: &mut [u8]| edits.iter().for_each(|&(at, to)| body[at % body.len()] = to);
        if let Ok(frame) = open::<Frame>(&resealed(&seal(&frame()), mangle))
            && let Ok(values) = frame.vectors.unpack(3, Dtype::F32)
        {
            prop_assert_eq!(values.len(), 3);
        }
        let bytes = resealed(&seal(&pack()), mangle);
        if let Ok(Pack { moves: Some(moves), .. }) = open(&bytes) {
            let mut reader = moves.reader().unwrap();
            prop_assert!((0..1000).any(|_| reader.next_from(0).is_none()));
        }
    }
}

#[test]
fn every_cut_and_every_flipped_bit_is_noticed() {
    let sealed = seal(&pack());
    assert_eq!(open::<Pack>(&sealed).unwrap(), pack());
    for end in 0..sealed.len() {
        assert_eq!(open::<Pack>(&sealed[..end]), Err(WireError::Cut));
    }
    for bit in 0..8 * sealed.len() {
        let mut flipped = sealed.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(open::<Pack>(&flipped).is_err(), "bit {bit}");
    }
}

#[test]
fn other_data_is_named_for_what_it_is() {
    assert_eq!(open::<Pack>(b"<html>Log in to the Wi-Fi</html>"), Err(WireError::Foreign));
    let mut newer = seal(&frame());
    newer[4] = FORMAT + 1;
    assert_eq!(open::<Frame>(&newer), Err(WireError::Format(FORMAT + 1)));
    assert!(matches!(open::<Poll>(&seal(&frame())), Err(WireError::Malformed(_))));
}

#[test]
fn a_token_survives_copying_but_not_cutting_and_never_shows_its_secret() {
    let text = token().expose();
    assert_eq!(format!(" {text}\r\n").parse(), Ok(token()));
    assert_eq!(text[..text.len() - 2].parse::<Token>(), Err(TokenError));
    let escaping = Token { regions: vec!["../x".into()], ..token() };
    assert_eq!(escaping.expose().parse::<Token>(), Err(TokenError));
    assert_eq!(format!("{:?}", token()), r#"Token { device: "t1", .. }"#);
}

#[test]
fn eight_embeddings_pack_to_under_85_percent() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let values: Vec<f32> =
        (0..8 * 384).map(|_| rng.sample::<f32, _>(StandardNormal) / 20.).collect();
    let sealed = seal(&Frame { vectors: PackedVectors::pack(&values, Dtype::F32), ..frame() });
    assert!(sealed.len() * 100 < values.len() * 4 * 85, "{} bytes", sealed.len());
}

#[test]
fn scattered_deletes_take_under_16_bytes_each() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let cells: BTreeSet<Cell> = (0..200).map(|_| rng.random_range(0..2048)).collect();
    let delta =
        |&cell: &Cell| CellDelta { cell, age: 9000, removed: vec![Key(1)], inserted: vec![] };
    let pack = Pack { cells: cells.iter().map(delta).collect(), ..Default::default() };
    assert!(seal(&pack).len() <= 16 * cells.len());
}

#[test]
fn a_frame_is_refused_before_it_has_made_too_many_writes() {
    let with = |count| {
        let writes = vec![Write { key: String::new(), action: Action::Delete }; count];
        open::<Frame>(&seal(&Frame { writes, ..frame() }))
    };
    assert!(with(MAX_FRAME_WRITES).is_ok() && with(MAX_FRAME_WRITES + 1).is_err());
}

#[test]
fn a_payload_may_have_any_value_under_the_key_by_which_serde_json_marks_raw_text() {
    for value in ["1", r#""no JSON""#, r#""1", "b": 2"#, "[{}]"] {
        check_payload(&format!(r#"[{{"$serde_json::private::RawValue": {value}}}]"#)).unwrap();
    }
    let too_deep = "[".repeat(128) + &"]".repeat(128);
    for bad in ["1e999", r#""\ud800""#, r#"{"\ud800": 1}"#, "{1: 1}", "1 1", &too_deep] {
        assert!(check_payload(bad).is_err(), "{bad}");
    }
}
