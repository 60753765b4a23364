//! A region kept in plain maps, and served over a link that can be cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cellsync_codec::{Anchors, Cell, Key, Member, Metric, Record, Space, encode_group};
use cellsync_protocol::*;
use cellsync_replica::{Error, Result, Sink, Source};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CELLS: Cell = 8;

/// The payload of every tenth record, and a filter that matches those.
pub const NEAR: &str = r#"{"near":true}"#;

fn payload(id: &str) -> &'static str {
    if id.ends_with('0') { NEAR } else { "" }
}

pub fn collection() -> Collection {
    Collection { id: 1, dim: 16, metric: Metric::L2, model: None, dtype: Dtype::F32 }
}

pub fn space() -> Space {
    collection().space().unwrap()
}

pub struct Origin {
    rng: ChaCha8Rng,
    anchors: Anchors,
    records: BTreeMap<Key, (Cell, String, Vec<u8>)>,
    cell_versions: [u64; CELLS as usize],
    pub manifest: Manifest,
    pack: Vec<u8>,
    /// Each connection is cut after this many bytes.
    pub cut_after: usize,
    pub bytes_sent: AtomicUsize,
    pub records_sent: AtomicUsize,
}

impl Origin {
    pub fn new(ids: Range<usize>) -> Origin {
        let mut origin = Origin {
            rng: ChaCha8Rng::seed_from_u64(1),
            anchors: Anchors::new(space()),
            records: BTreeMap::new(),
            cell_versions: [0; _],
            manifest: Manifest::default(),
            pack: Vec::new(),
            cut_after: usize::MAX,
            bytes_sent: 0.into(),
            records_sent: 0.into(),
        };
        origin.publish(0..0, ids, false);
        origin
    }

    /// Makes the next version, and returns the step from the last.
    pub fn publish(&mut self, deleted: Range<usize>, added: Range<usize>, retrain: bool) -> Step {
        let (from, to) = (self.manifest.version, self.manifest.version + 1);
        let mut cells: Vec<_> =
            (0..CELLS).map(|cell| CellDelta { cell, ..Default::default() }).collect();
        for key in deleted.map(|id| Key::of(&id.to_string())) {
            cells[self.records.remove(&key).unwrap().0 as usize].removed.push(key);
        }
        let moves = retrain.then(|| {
            let mut moved =
                |cell: &mut Cell| (std::mem::replace(cell, self.rng.random_range(0..CELLS)), *cell);
            Moves::encode(&self.records.values_mut().map(|r| moved(&mut r.0)).collect::<Vec<_>>())
        });

        let mut points = vec![0.; added.len() * space().width()];
        for point in points.chunks_mut(space().width()) {
            space().project(&self.rng.random::<[f32; 16]>(), point).unwrap();
        }
        let first_free = self.anchors.iter().last().map_or(0, |(id, _)| id + 1);
        let encoded = encode_group(&self.anchors, first_free, &[], &points);
        for (id, anchor) in &encoded.anchors {
            self.anchors.insert(*id, anchor.clone()).unwrap();
        }
        let ids: Vec<String> = added.map(|id| id.to_string()).collect();
        for (id, code) in ids.iter().zip(&encoded.codes) {
            let cell = self.rng.random_range(0..CELLS);
            self.records.insert(Key::of(id), (cell, id.clone(), code.clone()));
            cells[cell as usize].inserted.push(Record { id, payload: payload(id), code });
        }

        cells.retain(|delta| retrain || delta.removed.len() + delta.inserted.len() > 0);
        cells.iter().for_each(|delta| self.cell_versions[delta.cell as usize] = to);
        let new_anchors =
            encoded.anchors.iter().map(|(id, bytes)| Anchor { id: *id, bytes }).collect();
        self.pack = seal(&Pack { from, to, new_anchors, moves, cells, ..Default::default() });
        self.manifest = Manifest {
            version: to,
            epoch: self.manifest.epoch + u32::from(retrain),
            count: self.records.len() as u64,
            content: content_digest(self.table().cells, self.anchors.digest()),
            parent: self.manifest.digest(),
            ..Default::default()
        };
        let route = Route::Pack { digest: Digest::of(&self.pack), bytes: self.pack.len() as u64 };
        Step { route, ..self.comparison() }
    }

    pub fn comparison(&self) -> Step {
        let target = self.manifest.clone();
        Step { target, route: Route::Compare, receipts_after: None, restored: false, first: None }
    }

    pub fn cell(&self, cell: Cell) -> Vec<Record<'_>> {
        let members = self.records.values().filter(|record| record.0 == cell);
        members.map(|(_, id, code)| Record { id, payload: payload(id), code }).collect()
    }

    pub fn all(&self) -> Vec<Record<'_>> {
        (0..CELLS).flat_map(|cell| self.cell(cell)).collect()
    }

    /// In order.
    fn members(&self, cells: &CellSet) -> BTreeSet<Member> {
        let member = |cell, it: Record| Member { key: it.key(), digest: it.digest(), cell };
        cells
            .iter()
            .flat_map(|cell| self.cell(cell).into_iter().map(move |it| member(cell, it)))
            .collect()
    }

    fn table(&self) -> Table {
        let state = |cell: Cell| {
            let mut state =
                CellState { version: self.cell_versions[cell as usize], ..Default::default() };
            self.cell(cell).iter().for_each(|record| state.sum.add(record.digest()));
            state
        };
        Table {
            cells: (0..CELLS).map(state).collect(),
            anchors: self.anchors.iter().map(|(id, a)| (id, Table::anchor_hash(a))).collect(),
            // Overstated, so that a few hundred records take many batches and several parts.
            mean_record_bytes: 100_000,
        }
    }

    fn answer(&self, resource: &Resource) -> Vec<u8> {
        match resource {
            Resource::Pack(_) => self.pack.clone(),
            Resource::Receipts { .. } => panic!("a replica asks for receipts of format 2"),
            Resource::ReceiptsV2 { .. } => v2::seal(&v2::Receipts::default()),
            Resource::Table { .. } => seal(&self.table()),
            Resource::Anchors { ids, .. } => {
                let anchor = |&id| Anchor { id, bytes: self.anchors.get(id).unwrap() };
                seal(&AnchorList(ids.iter().map(anchor).collect()))
            }
            Resource::Members { cells, .. } => {
                let digests = |cell| self.cell(cell).into_iter().map(|r| r.digest().to_le_bytes());
                let list = |&cell| CellMembers { cell, digests: digests(cell).collect() };
                seal(&MemberLists(cells.iter().map(list).collect()))
            }
            Resource::Sketch { set, symbols, .. } => {
                let members = match set {
                    MemberSet::InCells(cells) | MemberSet::Regrouped(cells) => self.members(cells),
                    MemberSet::Matching(wanted) => {
                        let all = self.members(&CellSet::of(&Vec::from_iter(0..CELLS))).into_iter();
                        all.filter(|it| payload(&self.records[&it.key].1) == wanted).collect()
                    }
                };
                seal(&Sketch::of(members.into_iter().map(|it| set.sketched(it)), symbols.clone()))
            }
            Resource::Keyed { keys, .. } => {
                self.records_sent.fetch_add(keys.len(), Relaxed);
                let lists =
                    keys.iter().map(|key| &self.records[key]).map(|(cell, id, code)| CellRecords {
                        cell: *cell,
                        records: vec![Record { id, payload: payload(id), code }],
                    });
                seal(&KeyedRecords::new(lists.collect(), &self.anchors))
            }
            Resource::Cells { cells, .. } => seal(&CellList::encode(&Vec::from_iter(
                self.members(cells).iter().map(|it| it.cell),
            ))),
            Resource::Proof { picks, .. } => seal(&Proof::of(picks.iter().flat_map(|pick| {
                let all = self.cell(pick.cell);
                pick.positions
                    .iter()
                    .cloned()
                    .flatten()
                    .map(move |at| Proof::hash(&all[at as usize]))
            }))),
            Resource::Records { picks, .. } => {
                let list = |pick: &Pick| {
                    let all = self.cell(pick.cell);
                    let positions = pick.positions.iter().cloned().flatten();
                    let records: Vec<_> = positions.map(|at| all[at as usize]).collect();
                    self.records_sent.fetch_add(records.len(), Relaxed);
                    CellRecords { cell: pick.cell, records }
                };
                seal(&RecordLists(picks.iter().map(list).collect()))
            }
        }
    }
}

#[async_trait::async_trait]
impl Source for Origin {
    fn has_sketches(&self) -> bool {
        true
    }

    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        let answer = self.answer(resource);
        let rest = answer.get(offset as usize..).unwrap_or_default();
        let sent = &rest[..rest.len().min(self.cut_after)];
        self.bytes_sent.fetch_add(sent.len(), Relaxed);
        sink(sent)?;
        if sent.len() < rest.len() { Err(Error::Source("cut".into())) } else { Ok(()) }
    }
}
