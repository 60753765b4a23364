//! Properties of what is stored: trees against a map in memory, and parts against noise.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::storage::{BlobWriter, Edits, Tree};

#[derive(Clone, Debug)]
enum Operation {
    Update(Edits),
    Append(Edits),
    Trim(u128),
    /// With the help of a copy of some earlier state.
    Rewrite(Index),
}

fn operation() -> impl Strategy<Value = Operation> {
    let value = proptest::option::weighted(
        0.7,
        proptest::collection::vec(any::<u8>(), 0..200).prop_map(Bytes::from),
    );
    // Keys crowd together in a few places, of which one is the very end.
    let edits = (
        prop_oneof![Just(0), Just(400), Just(800), Just(u128::MAX - 499)],
        proptest::collection::btree_map(0..500u128, value, 0..120),
    )
        .prop_map(|(base, edits)| {
            edits.into_iter().map(|(key, value)| (base + key, value)).collect::<Edits>()
        });
    prop_oneof![
        4 => edits.clone().prop_map(Operation::Update),
        3 => edits.prop_map(Operation::Append),
        1 => (0..600u128).prop_map(Operation::Trim),
        2 => any::<Index>().prop_map(Operation::Rewrite),
    ]
}

async fn check(operations: Vec<Operation>) {
    let blobs = World::new(0, PublishTuning::tiny()).node().region(REGION).blobs.clone();
    let (mut tree, mut model, mut floor) = (Tree::default(), Edits::new(), 0);
    let mut states = vec![(Tree::default(), 0, Vec::new())];
    for operation in operations {
        let mut writer = BlobWriter::for_snapshot(&blobs, 1);
        if let Operation::Update(edits) | Operation::Append(edits) = &operation {
            model.extend(edits.clone());
        }
        match operation {
            Operation::Update(edits) => tree.update(&mut writer, edits).await.unwrap(),
            Operation::Append(edits) => tree.append(&mut writer, edits).await.unwrap(),
            Operation::Rewrite(at) => {
                let earlier = &at.get(&states).0;
                let mut copy = earlier.clone();
                copy.rewrite(&mut writer).await.unwrap();
                tree.rewrite_since(&mut writer, earlier, &copy).await.unwrap();
            }
            Operation::Trim(key) => {
                floor = floor.max(key);
                tree.trim(key);
            }
        }
        writer.flush().await.unwrap();
        let live = model.range(floor..).filter_map(|(&key, value)| Some((key, value.clone()?)));
        states.push((tree.clone(), floor, Vec::from_iter(live)));
    }

    // Every state is still readable, and from the store alone.
    let blobs = blobs.uncached();
    for (tree, floor, live) in states {
        let (mut scan, mut scanned) = (tree.scan(floor, 700), Vec::new());
        while let Some(entries) = scan.next(&blobs).await.unwrap() {
            scanned.extend(entries);
        }
        assert_eq!(scanned, live);
        let keys = Vec::from_iter((floor..1300).step_by(3).chain([u128::MAX]));
        let wanted = Vec::from_iter(live.into_iter().filter(|entry| keys.contains(&entry.0)));
        assert_eq!(tree.get_many(&blobs, &keys).await.unwrap(), wanted);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 256, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_tree_is_a_sorted_map(operations in proptest::collection::vec(operation(), 1..16)) {
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(check(operations));
    }

    #[test]
    fn no_import_part_causes_a_panic(noise in proptest::collection::vec(any::<u8>(), 0..200)) {
        let mut body = [b"CSIP\x01", noise.as_slice()].concat();
        body.extend(xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes());
        let checked = crate::check_part(&body, &collection().space().unwrap());
        prop_assert!(matches!(checked, Ok(()) | Err(Error::Invalid(_))));
    }
}
