use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;

use cellsync_codec::{Key, Metric, Record, Space, encode_group};
use cellsync_host::MemoryDisk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Index;
use crate::leaves::posting_list::Entry;
use crate::leaves::{LeafPosition, Rebuild, Tree};
use crate::records::Row;

const WIDTH: usize = 64;
const ROWS: Row = 8000;

/// A row's topic and its trait are its remainders by these, so every topic has every trait.
const TOPICS: Row = 41;
const TRAITS: Row = 12;

fn point(row: Row, trait_size: f32) -> Vec<f32> {
    let parts =
        [(row % TOPICS, 1.0), (100 + row % TRAITS, trait_size), (200 + row, trait_size / 2.0)];
    let mut point = vec![0.0; WIDTH];
    for (seed, size) in parts {
        let mut random = ChaCha8Rng::seed_from_u64(seed.into());
        point.iter_mut().for_each(|value| *value += size * random.random_range(-1.0..1.0));
    }
    point
}

fn add(index: &mut Index, rows: Range<Row>, trait_size: f32) {
    let mut change = index.begin();
    for row in rows {
        let encoded = encode_group(change.anchors(), row, &[], &point(row, trait_size));
        encoded.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
        let record = Record { id: &row.to_string(), payload: "", code: &encoded.codes[0] };
        change.insert(0, record).unwrap();
    }
    change.commit(&[]).unwrap();
}

fn loaded(trait_size: f32) -> Index {
    let space = Space::new(WIDTH, Metric::L2, 1).unwrap();
    let mut index = Index::open(MemoryDisk::new(1), Path::new("/index"), space).unwrap();
    add(&mut index, 0..ROWS, trait_size);
    index
}

fn settled(mut index: Index) -> Index {
    while index.is_busy() {
        index.maintain().unwrap();
    }
    index
}

/// The rows of each residual list.
fn lists(index: &Index) -> BTreeSet<BTreeSet<Row>> {
    let snapshot = index.snapshot();
    let branches = snapshot.search_index.part(&snapshot.records).branches;
    let lists = branches.iter().filter(|it| it.is_residual).flat_map(|branch| &branch.leaves);
    let entries = lists.map(|list| list.lists(WIDTH).into_iter().flat_map(|it| it.entries()));
    let seconds = entries.map(|entries| entries.inspect(|entry| assert!(!entry.is_primary)));
    seconds.map(|entries| entries.map(|entry| entry.row).collect()).collect()
}

/// The share of `rows` that are in a list of many topics, most of whose rows have their trait.
fn share_listed_by_trait(index: &Index, rows: Range<Row>) -> f32 {
    let mut listed = 0;
    for list in lists(index) {
        let topics = BTreeSet::from_iter(list.iter().map(|row| row % TOPICS));
        let alike = |row: Row| list.iter().filter(|&other| other % TRAITS == row % TRAITS).count();
        let is_listed = |&&row: &&Row| topics.len() >= 8 && 2 * alike(row) > list.len();
        listed += list.range(rows.clone()).filter(is_listed).count();
    }
    listed as f32 / rows.len() as f32
}

#[test]
fn rows_of_many_topics_that_share_a_trait_share_a_list_whenever_they_arrive() {
    let mut index = settled(loaded(0.4));
    let rebuilt = share_listed_by_trait(&index, 0..ROWS);
    add(&mut index, ROWS..ROWS + 400, 0.4);
    let inserted = share_listed_by_trait(&index, ROWS..ROWS + 400);
    assert!(rebuilt > 0.6 && inserted > 0.6, "{rebuilt} and {inserted}");
}

#[test]
fn rows_that_their_leaves_describe_well_get_no_second_copy() {
    let copies: usize = lists(&settled(loaded(0.02))).iter().map(BTreeSet::len).sum();
    assert!(copies < ROWS as usize / 10, "{copies}");
}

#[test]
fn a_hint_carries_the_residual_lists_and_their_deltas() {
    let (mut maker, mut follower) = (settled(loaded(0.4)), loaded(0.4));
    [&mut maker, &mut follower].into_iter().for_each(|index| add(index, ROWS..ROWS + 100, 0.4));
    let mut change = follower.begin();
    change.follow_hint(&maker.snapshot().leaf_hint().unwrap()).unwrap();
    assert!(change.commit(&[]).unwrap().is_settled());
    assert!(!lists(&maker).is_empty() && lists(&follower) == lists(&maker));
}

#[test]
fn an_index_whose_rows_have_all_died_drops_its_lists_and_takes_new_rows() {
    let mut index = settled(loaded(0.4));
    let mut change = index.begin();
    (0..ROWS).for_each(|row| assert!(change.remove(0, Key::of(&row.to_string())).unwrap()));
    change.commit(&[]).unwrap();
    let mut index = settled(index);
    assert!(lists(&index).is_empty());
    add(&mut index, ROWS..2 * ROWS, 0.4);
    assert!(share_listed_by_trait(&settled(index), ROWS..2 * ROWS) > 0.6);
}

#[test]
fn only_leaves_that_hold_second_copies_themselves_count_as_an_older_releases() {
    let mut index = loaded(0.02);
    let (records, change) = (index.snapshot().records, index.begin());
    let mut tree = Tree::clear(records.anchors().space(), change.store);
    tree.insert(&Vec::from_iter(0..ROWS), &records, change.store).unwrap();
    // The second turn rebuilds what the first has left.
    for _ in 0..2 {
        let mut rest = ControlFlow::Continue(Rebuild::new(&tree, &records, change.store));
        while let ControlFlow::Continue(rebuild) = rest {
            rest = rebuild.step(&mut tree, &records, change.store).unwrap();
        }
        assert!(!tree.predates_residual_lists());
        Arc::make_mut(&mut tree.branches).retain(|branch| !branch.is_residual);
        let spilled = (LeafPosition::default(), vec![Entry { row: 0, is_primary: false }]);
        // With no arrivals, a merge moves the delta into the base.
        for arrivals in [spilled, Default::default()] {
            tree.merge(&[arrivals], &records, change.store).unwrap();
        }
        assert!(tree.predates_residual_lists());
    }
}
