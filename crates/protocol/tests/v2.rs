//! The messages of format 2.

use cellsync_protocol::v1::{Action, Position};
use cellsync_protocol::v2::{
    self, Frame, Message, Receipt, Receipts, Scope, SeqSet, Timestamp, UploadHead, VectorHash,
    Write, WriteId,
};
use cellsync_protocol::{
    self as format_1, Collection, Dtype, Kind, MAX_FRAME_WRITES, PackedVectors, StreamId, WireError,
};
use minicbor::{Decode, Encode};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

const STREAM: StreamId = StreamId([7; 12]);

fn deletes(times: impl IntoIterator<Item = u64>) -> Frame {
    let write = |time| Write { key: "k".into(), time, payload: None };
    Frame {
        first: WriteId { stream: STREAM, seq: 1 },
        scope: Scope::WriteRegions,
        writes: times.into_iter().map(write).collect(),
        vectors: PackedVectors::default(),
    }
}

proptest! {
    #[test]
    fn a_frame_keeps_times_in_any_order(times in prop::collection::vec(any::<u64>(), 1..=64), shift in 0..12) {
        let frame = deletes(times.into_iter().map(|time| time << shift));
        prop_assert_eq!(v2::open(&v2::seal(&frame)), Ok(frame));
    }

    #[test]
    fn tightly_packed_floats_arrive_bit_for_bit(mut bits: Vec<u32>, looks_compressed: bool) {
        if looks_compressed {
            bits.splice(0..0, [0x28, 0xb5, 0x2f, 0xfd].map(|byte: u32| byte.rotate_right(1)));
        }
        let values = Vec::from_iter(bits.iter().copied().map(f32::from_bits));
        let packed = PackedVectors::pack_tightly(&values, Dtype::F32);
        let back = packed.unpack(values.len(), Dtype::F32)?;
        prop_assert_eq!(Vec::from_iter(back.into_iter().map(f32::to_bits)), bits);
        prop_assert!(packed.unpack(values.len() + 1, Dtype::F32).is_err());
    }

    #[test]
    fn a_set_of_sequence_numbers_agrees_with_a_list(bounds: Vec<(u8, u8)>) {
        let ranges = Vec::from_iter(bounds.iter().map(|&(a, b)| u64::from(a)..u64::from(b)));
        let set: SeqSet = minicbor::decode(&minicbor::to_vec(SeqSet::from_iter(ranges.clone()))?)?;
        let missing = Vec::from_iter(set.missing(0..256).into_iter().flatten());
        for seq in 0..256 {
            let is_listed = ranges.iter().any(|seqs| seqs.contains(&seq));
            prop_assert_eq!((set.contains(seq), missing.contains(&seq)), (is_listed, !is_listed));
        }
    }
}

#[test]
fn a_frame_of_eight_captures_is_no_longer_than_it_was_without_timestamps() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let values = Vec::from_iter((0..8 * 384).map(|_| rng.sample::<f32, _>(StandardNormal) / 20.));
    let (key, payload, seq) = ("k".repeat(16), "p".repeat(80), 9000);
    let old_write = cellsync_protocol::v1::Write {
        key: key.clone(),
        action: Action::Add { payload: payload.clone() },
    };
    let old = format_1::seal(&cellsync_protocol::v1::Frame {
        first: Position { stream: STREAM, seq },
        after: Some(Position { stream: STREAM, seq: seq - 1 }),
        writes: vec![old_write; 8],
        vectors: PackedVectors::pack(&values, Dtype::F32),
    });
    let time = |second: u64| (1_800_000_000 + second) * 1000 * v2::TIME_UNITS_PER_MS;
    let write =
        |second| Write { key: key.clone(), time: time(second), payload: Some(payload.clone()) };
    let new = v2::seal(&Frame {
        first: WriteId { stream: STREAM, seq },
        scope: Scope::Home,
        writes: (0..8).map(write).collect(),
        vectors: PackedVectors::pack_tightly(&values, Dtype::F32),
    });
    assert!(new.len() <= old.len(), "{} bytes against {}", new.len(), old.len());
}

#[test]
fn a_frame_with_too_many_writes_is_malformed() {
    let sealed = v2::seal(&deletes(0..=MAX_FRAME_WRITES as u64));
    assert!(matches!(v2::open::<Frame>(&sealed), Err(WireError::Malformed(_))));
    assert!(matches!(Frame::count_writes(&sealed), Err(WireError::Malformed(_))));
}

#[test]
fn a_frames_writes_and_adds_are_counted_without_opening_it() {
    let mut frame = deletes([5, 1 << 60, 0, 7 * v2::TIME_UNITS_PER_MS, 3]);
    (frame.writes[1].payload, frame.writes[4].payload) = (Some("".into()), Some("null".into()));
    let mut sealed = v2::seal(&frame);
    assert_eq!(Frame::count_writes(&sealed), Ok((5, 2)));
    sealed[20] ^= 1;
    assert_eq!(Frame::count_writes(&sealed), Err(WireError::Damaged));
}

#[test]
fn a_field_of_a_later_release_is_skipped_and_a_missing_one_is_an_error() {
    #[derive(Encode, Decode)]
    struct Later(#[n(0)] Vec<Receipt>, #[n(5)] String);
    impl Message for Later {
        const KIND: Kind = Kind::ReceiptsV2;
    }
    #[derive(Encode, Decode)]
    struct Short(#[cbor(n(0), with = "minicbor::bytes")] [u8; 8]);
    impl Message for Short {
        const KIND: Kind = Kind::UploadHeadV2;
    }

    let receipts = vec![Receipt::Cleared { timestamp: Timestamp::of_cloud(9) }];
    let later = v2::seal(&Later(receipts.clone(), "news".into()));
    assert_eq!(v2::open(&later), Ok(Receipts { receipts, of_format_1: None }));
    assert!(v2::open::<UploadHead>(&v2::seal(&Short([1; 8]))).is_err());
}

#[test]
fn the_cloud_beats_a_device_at_the_same_time_and_loses_to_its_next() {
    let (cloud, stream) = (Timestamp::of_cloud(5), StreamId([255; 12]));
    assert!(cloud.beats(Timestamp::of_device(5, stream)) && cloud.beats(cloud));
    assert!(!Timestamp::of_device(5, stream).beats(cloud));
    assert!(Timestamp::of_device(6, STREAM).beats(cloud));
    assert!(!Timestamp::of_device(0, stream).beats(Timestamp::NONE));
}

#[test]
fn a_vector_hashes_as_it_is_uploaded() {
    let (vector, near) = ([0.1, 0.2], [0.1, 0.200_000_1]);
    assert_ne!(VectorHash::of(&vector, Dtype::F32), VectorHash::of(&near, Dtype::F32));
    let uploaded = PackedVectors::pack(&vector, Dtype::F16).unpack(2, Dtype::F16).unwrap();
    assert_eq!(VectorHash::of(&vector, Dtype::F16), VectorHash::of(&uploaded, Dtype::F16));
}

#[test]
fn under_l2_every_vector_arrives_whole() {
    let metric = cellsync_codec::Metric::L2;
    let collection = Collection { id: 1, dim: 4, metric, model: None, dtype: Dtype::F16 };
    let values = [0.1, -0.7, 0.3, 0.9, 300.01, -299.93, 300.2, -300.07];
    let packed = PackedVectors::pack_captures(&values, &collection);
    assert_eq!(packed.unpack(8, Dtype::F16).unwrap(), values);
}

#[test]
fn only_a_vector_that_half_precision_would_blur_arrives_whole_and_bad_remainders_do_no_harm() {
    let (metric, model) = Default::default();
    let collection = Collection { id: 1, dim: 4, metric, model, dtype: Dtype::F16 };
    let usual = [0.1, -0.7, 0.3, 0.9];
    let blurred = [300.01, 299.93, 300.2, 300.07, 1e-7, -3e-7, 2e-9, 0.0];
    let values = [&usual[..], &blurred].concat();
    let packed = PackedVectors::pack_captures(&values, &collection);
    let expected = [&Dtype::F16.round(&usual)[..], &blurred].concat();
    assert_eq!(packed.unpack(12, Dtype::F16).unwrap(), expected);
    let plain = PackedVectors::pack_tightly(&usual, Dtype::F16);
    assert_eq!(PackedVectors::pack_captures(&usual, &collection), plain);

    let bytes = postcard::to_stdvec(&packed).unwrap();
    let header = bytes.windows(4).position(|it| it == [0x50, 0x2a, 0x4d, 0x18]).unwrap();
    for bit in 0..8 * usize::from(bytes[header + 4]) {
        let mut bytes = bytes.clone();
        bytes[header + 8 + bit / 8] ^= 1 << (bit % 8);
        let packed: PackedVectors = postcard::from_bytes(&bytes).unwrap();
        let unpacked = packed.unpack(12, Dtype::F16).unwrap();
        assert_eq!(Dtype::F16.round(&unpacked), Dtype::F16.round(&values));
    }
}
