//! What makes search quick, all of which can be made again from the records: the leaves, their
//! planes, and the stop rule that calibration chose for them.

mod maintenance;
mod planes;

use std::ops::Range;
use std::sync::Arc;

use cellsync_codec::Space;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::maintenance::Maintenance;
use self::planes::Elders;
use crate::Result;
use crate::blob_store::{Blob, BlobId, BlobStore};
use crate::leaves::{Assignment, Totals, Tree};
use crate::planes::Centres;
use crate::records::{Records, Row};
use crate::search::{Calibrated, Part, StopRule};

/// A small blob, and the version of its content. One of a version that isn't read is made again.
struct Saved {
    id: BlobId,
    format: u32,
    /// The oldest version that is still read.
    oldest_format: u32,
}

/// The tree's totals and its [`Drift`].
/// Its version is also that of the tree's own blobs. Version 10 has shorter posting lists.
const LEAVES: Saved = Saved { id: BlobId { kind: 64, number: 0 }, format: 10, oldest_format: 8 };
/// The trials of version 5 searched without planes.
const CALIBRATION: Saved =
    Saved { id: BlobId { kind: 64, number: 1 }, format: 6, oldest_format: 6 };

/// A stop rule no longer holds once one row in this many has been added since its calibration, or
/// one in that many has come in bulk.
const ADDED_ONE_IN: usize = 4;
const LOOSE_ONE_IN: usize = 16;

/// Its estimate of recall is no longer given once one row in this many has been added.
const UNMEASURED_ONE_IN: usize = 32;

/// What has happened to the leaves since they were last rebuilt.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Drift {
    /// The [`churn`] at that time, plus the rows that have got such leaves as a rebuild makes.
    rebuilt_at: u64,
    /// Rows added in bulk. A nearer leaf may exist.
    loose: usize,
}

/// A calibration, and the index as it then was.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Calibration {
    result: Calibrated,
    /// [`Drift::rebuilt_at`].
    rebuilt_at: u64,
    end: Row,
    loose: usize,
}

/// Immutable once shared, and cheap to clone. Each change also goes to the blob store.
#[derive(Clone, Debug)]
pub(crate) struct SearchIndex {
    tree: Tree,
    drift: Drift,
    calibration: Option<Calibration>,
    /// Counts the changes that leave a job of [`Maintenance`] out of date.
    generation: u64,
    /// What the last planes were centred on.
    centres: Option<Arc<Centres>>,
    elders: Elders,
}

/// How many rows have ever been added, plus how many have died. It only grows, so it serves as the index's clock.
fn churn(records: &Records) -> u64 {
    2 * u64::from(records.end()) - records.count() as u64
}

impl SearchIndex {
    /// Maps what was saved, reading little. What is unusable is made again from `records`.
    pub fn load(space: &Space, records: &Records, store: &mut BlobStore) -> Result<SearchIndex> {
        let saved = LEAVES.read::<(Totals, Drift)>(store);
        let (tree, drift, calibration) = match saved {
            Some((totals, mut drift)) => {
                // Leaves of an earlier format are smaller, so they serve only until a rebuild.
                if (Saved { oldest_format: LEAVES.format, ..LEAVES }).read::<()>(store).is_none() {
                    drift.rebuilt_at = 0;
                }
                (Tree::read(space, totals, store), drift, CALIBRATION.read(store))
            }
            None => (Tree::clear(space, store), Drift::default(), None),
        };
        let mut index = SearchIndex {
            tree,
            drift,
            calibration,
            generation: 0,
            centres: None,
            elders: Elders::default(),
        };
        index.tree.has_gaps |= index.tree.totals.rows < records.count();
        if index.tree.has_gaps || saved.is_some_and(|(totals, _)| totals != index.tree.totals) {
            index.finish(records, store)?;
        }
        Ok(index)
    }

    /// Makes new rows searchable, at the promised recall: one row or millions.
    pub fn insert(
        &mut self,
        rows: Range<Row>,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let rows = Vec::from_iter(rows.filter(|&row| records.is_live(row)));
        if rows.is_empty() && !self.tree.has_gaps {
            return Ok(());
        }
        let loaded = self.tree.insert(&rows, records, store)?;
        self.drift.loose += loaded.loose;
        self.drift.rebuilt_at += loaded.settled as u64;
        self.note_added(rows.len(), records);
        self.finish(records, store)
    }

    /// Each point's leaf and about its `k` nearest rows, or nothing if there are no leaves.
    pub fn survey(&self, points: &[&[f32]], k: usize) -> Vec<(Assignment, Vec<Row>)> {
        if self.tree.is_empty() { Vec::new() } else { self.tree.survey(points, k) }
    }

    /// [`SearchIndex::insert`] for live rows with the assignments of a survey, since which nothing
    /// has changed.
    pub fn insert_at(
        &mut self,
        rows: &[Row],
        assignments: &[Assignment],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        self.tree.insert_at(rows, assignments, records, store)?;
        self.note_added(rows.len(), records);
        // Gaps wait for the insert that follows, or its rows would be taken for lost and put in twice.
        self.save_totals(store)
    }

    /// A large addition leaves any job of [`Maintenance`] out of date.
    fn note_added(&mut self, added: usize, records: &Records) {
        self.generation += u64::from(added * LOOSE_ONE_IN >= records.count());
    }

    /// Ends every change: no gap may reach a snapshot.
    fn finish(&mut self, records: &Records, store: &mut BlobStore) -> Result<()> {
        // Filling them may split a leaf of a damaged branch, which leaves more.
        while self.tree.has_gaps {
            self.drift.loose += self.tree.fill_gaps(records, store)?;
        }
        self.save_totals(store)
    }

    fn save_totals(&self, store: &mut BlobStore) -> Result<()> {
        LEAVES.write(&(self.tree.totals, self.drift), store)
    }

    /// Leaves searches to score every live row. The result must never be written.
    pub fn drop_leaves(&mut self) {
        (self.tree.branches, self.tree.totals) = Default::default();
    }

    /// See [`Tree::unplaned_rows`].
    pub fn unplaned_rows(&self) -> usize {
        self.tree.unplaned_rows()
    }

    /// Frees the leaves of a rebuild that won't be finished.
    pub fn drop_unused_leaves(&self, store: &mut BlobStore) {
        self.tree.drop_unused_blobs(store);
    }

    /// Compaction has moved one of its blobs.
    pub fn moved(&mut self, id: BlobId, blob: Blob) {
        self.tree.moved(id, blob);
    }

    /// The blobs of the leaves that fail their checksums. It reads them all.
    pub fn damaged(&self, store: &mut BlobStore) -> Vec<BlobId> {
        self.tree.damaged(store)
    }

    /// Makes up for blobs that failed their checksums.
    pub fn repair(
        &mut self,
        damaged: &[BlobId],
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        damaged.iter().for_each(|&id| store.remove(id));
        self.tree.forget(damaged, store);
        self.generation += 1;
        self.finish(records, store)
    }

    /// The last calibration, unless the index has outgrown it.
    fn calibrated(&self, records: &Records) -> Option<Calibrated> {
        let Calibration { result, end, loose, .. } = self.calibration?;
        let added = records.end().saturating_sub(end) as usize;
        let loosened = self.drift.loose.saturating_sub(loose);
        ((ADDED_ONE_IN * added).max(LOOSE_ONE_IN * loosened) <= records.count()).then_some(result)
    }

    /// Keeps a calibration of the index as it now is.
    fn save_calibration(
        &mut self,
        result: Calibrated,
        rebuilt_at: u64,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<()> {
        let (loose, end) = (self.drift.loose, records.end());
        CALIBRATION
            .write(self.calibration.insert(Calibration { result, rebuilt_at, end, loose }), store)
    }

    /// The share of stored rows' true top ten that calibration saw a search find, if its trials were
    /// drawn from nearly all of today's rows.
    pub fn estimated_recall(&self, records: &Records) -> Option<f32> {
        let added = records.end().saturating_sub(self.calibration?.end) as usize;
        let calibrated = self.calibrated(records)?;
        (UNMEASURED_ONE_IN * added <= records.count()).then_some(calibrated.recall)
    }

    /// What a search needs.
    pub fn part<'a>(&'a self, records: &'a Records) -> Part<'a> {
        let rule = self.calibrated(records).map_or(StopRule::USUAL, |it| it.rule);
        let rows = self.tree.totals.rows;
        Part {
            records,
            branches: &self.tree.branches,
            rows,
            rule: rule.among(rows),
            has_originals: false,
        }
    }
}

impl Saved {
    /// Any bytes that follow the value are ignored.
    fn read<T: DeserializeOwned>(&self, store: &mut BlobStore) -> Option<T> {
        let blob = store.get(self.id).filter(|_| store.is_intact(self.id))?;
        let (format, value) = postcard::from_bytes::<(u32, T)>(&blob).ok()?;
        (self.oldest_format..=self.format).contains(&format).then_some(value)
    }

    fn write(&self, value: &impl Serialize, store: &mut BlobStore) -> Result<()> {
        let bytes = postcard::to_stdvec(&(self.format, value)).expect("numbers always serialize");
        store.put(self.id, &bytes).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use cellsync_codec::Metric;
    use cellsync_host::MemoryDisk;

    use super::*;
    use crate::Index;

    #[test]
    fn leaves_of_format_8_are_read_and_todays_are_unknown_to_release_0_4_0() {
        let space = Space::new(64, Metric::L2, 1).unwrap();
        let mut index = Index::open(MemoryDisk::new(1), Path::new("/index"), space).unwrap();
        let change = index.begin();
        let release_0_2_0 = Saved { format: 8, oldest_format: 8, ..LEAVES };
        release_0_2_0.write(&(), change.store).unwrap();
        assert_eq!(LEAVES.read(change.store), Some(()));
        LEAVES.write(&(), change.store).unwrap();
        assert_eq!(Saved { format: 9, ..LEAVES }.read::<()>(change.store), None);
    }
}
