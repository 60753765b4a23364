//! What an index should hold, and random changes to both.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use cellsync_codec::{
    Anchors, Cell, CellSum, Encoded, Key, Member, Metric, Record, Space, encode_group,
};
use cellsync_host::MemoryDisk;
use cellsync_index::{Filter, Index, MAX_K, Plan, Query, Result, SearchRequest, Snapshot, search};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const DIR: &str = "/index";
const DIM: usize = 16;
const CELLS: Cell = 300;

pub fn space() -> Space {
    Space::new(DIM, Metric::L2, 7).unwrap()
}

pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

/// A point near one of a few centres.
pub fn random_point(rng: &mut ChaCha8Rng) -> Vec<f32> {
    let centre = rng.random_range(0..DIM);
    let value = |axis| rng.random::<f32>() + if axis == centre { 20.0 } else { 0.0 };
    let vector: Vec<f32> = (0..DIM).map(value).collect();
    let mut point = vec![0.0; space().width()];
    space().project(&vector, &mut point).unwrap();
    point
}

/// The codes that all records draw from, and their anchors.
pub static POOL: LazyLock<Encoded> = LazyLock::new(|| {
    let rng = &mut rng(0);
    let points: Vec<f32> = (0..2000).flat_map(|_| random_point(rng)).collect();
    encode_group(&Anchors::new(space()), 0, &[], &points)
});

pub fn open(disk: &Arc<MemoryDisk>) -> Index {
    Index::open(disk.clone(), Path::new(DIR), space()).unwrap()
}

pub fn faults(disk: &Arc<MemoryDisk>) -> Vec<String> {
    Index::verify(disk.clone(), Path::new(DIR), space()).unwrap()
}

/// Runs all the upkeep that is due.
pub fn settle(index: &mut Index) -> Result<()> {
    for _ in 0..10_000 {
        if !index.is_busy() {
            return Ok(());
        }
        index.maintain()?;
    }
    panic!("upkeep never ends");
}

#[derive(Clone, Debug, PartialEq)]
pub struct Stored {
    pub cell: Cell,
    pub payload: String,
    pub code: &'static [u8],
}

/// One commit's content.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    pub records: BTreeMap<String, Stored>,
    pub note: Vec<u8>,
    /// Whether damage may have taken records from the index that the model still has.
    pub may_have_lost_records: bool,
}

/// What one commit does, in this order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Change {
    pub inserts: usize,
    pub removals: usize,
    pub regroups: bool,
}

impl Change {
    pub fn inserting(inserts: usize) -> Change {
        Change { inserts, ..Change::default() }
    }

    pub fn removing(removals: usize) -> Change {
        Change { removals, ..Change::default() }
    }

    pub fn random(rng: &mut ChaCha8Rng) -> Change {
        let mut size = || [0, 1, 1, 3, 20, 150, 700].choose(rng).copied().unwrap();
        Change { inserts: size(), removals: size(), regroups: rng.random_ratio(1, 8) }
    }
}

/// Where a regrouping sends a record. One in sixteen goes.
fn new_cell(key: Key, salt: u64) -> Option<Cell> {
    let hash = (key.0 ^ salt).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    (!hash.is_multiple_of(16)).then_some((hash / 16) as Cell % CELLS)
}

fn record<'a>(id: &'a str, stored: &'a Stored) -> Record<'a> {
    Record { id, payload: &stored.payload, code: stored.code }
}

impl Model {
    /// Makes a change to the model and to the index. After an error the model has it all.
    pub fn apply(&mut self, index: &mut Index, change: Change, seed: u64) -> Result<()> {
        let rng = &mut rng(seed);
        let mut transaction = index.begin();
        let mut outcome = Ok(());
        if change.inserts > 0 {
            for (id, anchor) in &POOL.anchors {
                if transaction.anchors().get(*id).is_none() {
                    outcome = outcome.and(transaction.add_anchor(*id, anchor));
                }
            }
        }
        for _ in 0..change.inserts {
            let id = format!("owner/{}", rng.random::<u64>());
            let padding = "é".repeat(rng.random_range(0..40));
            let payload = format!(r#"{{"n":{},"text":"{padding}"}}"#, rng.random_range(0..100));
            let payload = if rng.random() { payload } else { String::new() };
            let code = POOL.codes.choose(rng).unwrap();
            let stored = Stored { cell: rng.random_range(0..CELLS), payload, code };
            outcome = outcome.and(transaction.insert(stored.cell, record(&id, &stored)));
            self.records.insert(id, stored);
        }
        let ids: Vec<_> = self.records.keys().cloned().collect();
        let chosen: BTreeSet<_> =
            (0..change.removals.min(ids.len())).filter_map(|_| ids.choose(rng)).collect();
        let chosen = if change.removals < ids.len() { chosen } else { ids.iter().collect() };
        let removals =
            chosen.iter().map(|&id| (self.records.remove(id).unwrap().cell, Key::of(id)));
        let removed = transaction.remove_all(Vec::from_iter(removals));
        let check = |count| assert!(count == chosen.len() || self.may_have_lost_records);
        outcome = outcome.and(removed.map(check));
        if change.regroups {
            let moved = |id: &String, stored: &mut Stored| {
                new_cell(Key::of(id), seed).inspect(|&cell| stored.cell = cell).is_some()
            };
            self.records.retain(moved);
            outcome = outcome.and(transaction.regroup(|member| new_cell(member.key, seed)));
        }
        self.note = seed.to_le_bytes().to_vec();
        outcome.and(transaction.commit(&self.note).map(drop))
    }

    /// The records of the model that `snapshot` has.
    pub fn within(&self, snapshot: &Snapshot) -> Model {
        let mut kept = self.clone();
        kept.records.retain(|id, _| snapshot.get(id).is_some());
        kept
    }

    /// Asserts that every way of reading `snapshot` shows exactly the model.
    #[track_caller]
    pub fn check(&self, snapshot: &Snapshot) {
        assert_eq!((snapshot.count(), snapshot.note()), (self.records.len(), &self.note[..]));
        let mut members = Vec::new();
        let mut sums = vec![CellSum::default(); CELLS.into()];
        for (id, stored) in &self.records {
            let record = record(id, stored);
            assert_eq!(snapshot.get(id), Some(record.into()));
            members.push(Member { key: record.key(), digest: record.digest(), cell: stored.cell });
            sums[usize::from(stored.cell)].add(record.digest());
        }
        members.sort();
        assert!(snapshot.members().eq(members), "the members differ");
        let mut cells = snapshot.cells().to_vec();
        cells.resize(CELLS.into(), CellSum::default());
        assert!(cells == sums, "the cells differ");
        assert!(self.records.is_empty() || snapshot.may_have_ids_of("owner"));
        assert!(!snapshot.may_have_ids_of("another"));
        self.check_search(snapshot);
        assert!(!snapshot.is_damaged());
    }

    /// Asserts that a search gives as many hits as it can, all different and all of the model.
    #[track_caller]
    pub fn check_search(&self, snapshot: &Snapshot) {
        let point = random_point(&mut rng(self.records.len() as u64));
        let hits = search(&[snapshot], Query { point: &point, k: MAX_K, filter: None }).hits;
        for hit in &hits {
            let stored = self.records.get(&hit.record.id).expect("a removed record was found");
            assert_eq!(hit.record.as_record(), record(&hit.record.id, stored));
        }
        let ids: BTreeSet<_> = hits.iter().map(|hit| &hit.record.id).collect();
        assert_eq!((ids.len(), hits.len()), (self.records.len().min(MAX_K), ids.len()));

        let filter = Filter::try_from(serde_json::json!({"n": {"lt": 5}})).unwrap();
        let hits =
            search(&[snapshot], Query { point: &point, k: MAX_K, filter: Some(&filter) }).hits;
        let matches = self.records.values().filter(|stored| filter.matches(&stored.payload));
        assert_eq!(hits.len(), matches.count());
        self.check_words(snapshot);
    }

    /// Asserts that a search for a word finds just the records that have it.
    #[track_caller]
    fn check_words(&self, snapshot: &Snapshot) {
        let request = SearchRequest::default().text("EEEEEEE").k(MAX_K);
        let plan = Plan::new(request, snapshot.anchors().space(), None).unwrap();
        let hits = plan.search(&[(&"".into(), snapshot)], |_| {}).hits;
        let holders =
            self.records.iter().filter(|(_, stored)| stored.payload.contains(r#""ééééééé""#));
        let found = BTreeSet::from_iter(hits.iter().map(|(_, hit)| &hit.id));
        assert_eq!(found, holders.map(|(id, _)| id).collect());
    }
}

/// A disk with an index that has had a few commits of different sizes, and all its upkeep.
pub fn used_disk(records: usize) -> (Arc<MemoryDisk>, Model) {
    let (disk, mut model) = (MemoryDisk::new(0), Model::default());
    let mut index = open(&disk);
    for (seed, inserts) in (1000..).zip([records * 3 / 4, records / 4, 9, 1]) {
        let change = Change { inserts, removals: inserts / 50, regroups: false };
        model.apply(&mut index, change, seed).unwrap();
    }
    settle(&mut index).unwrap();
    (disk, model)
}
