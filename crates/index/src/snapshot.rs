//! One commit of an index, as readers see it.

use std::ops::Deref;

use bytes::Bytes;
use cellsync_codec::{Anchors, CellSum, Key, Member, Metric, Record};
use cellsync_kernels::{Isa, dense};

use crate::ReserveHandle;
use crate::records::{Outlines, Records, Row, StoredRecord};
use crate::search_index::SearchIndex;

/// Immutable, and cheap to clone. It stays readable whatever the writer does next.
/// To keep it for longer than a search, make it a [`LeanSnapshot`].
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(crate) records: Records,
    pub(crate) search_index: SearchIndex,
    pub(crate) note: Bytes,
    pub(crate) reserve: ReserveHandle,
}

/// A snapshot for work that outlasts a search. It has no outlines or planes, so
/// their memory is freed as soon as upkeep drops or replaces them. Its searches are only slower.
#[derive(Clone, Debug)]
pub struct LeanSnapshot(Snapshot);

impl From<Snapshot> for LeanSnapshot {
    fn from(mut snapshot: Snapshot) -> LeanSnapshot {
        snapshot.records.outlines = Outlines::default();
        snapshot.search_index.drop_planes();
        LeanSnapshot(snapshot)
    }
}

impl Deref for LeanSnapshot {
    type Target = Snapshot;

    fn deref(&self) -> &Snapshot {
        &self.0
    }
}

impl Snapshot {
    /// How many records a search covers.
    pub fn count(&self) -> usize {
        self.records.count()
    }

    /// What the writer stored with this commit. It is empty in a new index.
    pub fn note(&self) -> &[u8] {
        &self.note
    }

    /// The disk space that the index holds back, which can be borrowed without waiting for its writer.
    pub fn reserve(&self) -> &ReserveHandle {
        &self.reserve
    }

    /// The anchors that the records' codes need.
    pub fn anchors(&self) -> &Anchors {
        self.records.anchors()
    }

    /// Each cell's sum, by cell number. Cells past the end are empty.
    pub fn cells(&self) -> &[CellSum] {
        self.records.sums()
    }

    /// Every record's place, in [`Member`] order. It reads no record, unless the key table is
    /// damaged. Damage hides no record that a search could return, but may show its cell as 0.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        self.records.members()
    }

    /// What `read` makes of each `chosen` member and its record, in no order. It leaves out a record
    /// that is damaged.
    pub fn map_members<T>(
        &self,
        chosen: impl Fn(Member) -> bool,
        read: impl Fn(Member, Record<'_>) -> T,
    ) -> Vec<T> {
        let mut members =
            Vec::from_iter(self.records.members_with_rows().filter(|it| chosen(it.0)));
        members.sort_unstable_by_key(|&(_, row)| row);
        let (mut rest, mut made) = (members.iter(), Vec::with_capacity(members.len()));
        let rows = Vec::from_iter(members.iter().map(|&(_, row)| row));
        self.records.visit_in_passing(&rows, |row, record| {
            made.extend(rest.find(|it| it.1 == row).map(|it| read(it.0, record)));
        });
        made
    }

    /// The record with this id.
    pub fn get(&self, id: &str) -> Option<StoredRecord<'_>> {
        let rows = self.records.rows_of([Key::of(id)]);
        rows.into_iter().filter_map(|row| self.records.checked(row)).find(|record| record.id == id)
    }

    /// The point that one of its records' codes stands for, as a query.
    pub fn point_of(&self, record: &StoredRecord<'_>) -> Option<Vec<f32>> {
        let space = self.anchors().space();
        let mut point = vec![0.0; space.width()];
        self.anchors().decode(record.code, &mut point).ok()?;
        if space.metric() == Metric::Cosine {
            let length = dense::dot(Isa::best(), &point, &point).sqrt();
            point.iter_mut().for_each(|value| *value /= length);
        }
        Some(point)
    }

    /// Whether a record has this key, or one that can't be read may have. Without damage, it reads no record.
    pub fn contains(&self, key: Key) -> bool {
        !self.records.rows_of([key]).is_empty()
    }

    /// False if no id is of the form `OWNER/KEY`, and seldom true otherwise unless one was. It
    /// reads nothing, so it can spare many calls of [`Snapshot::contains`].
    pub fn may_have_ids_of(&self, owner: &str) -> bool {
        self.records.may_have_ids_of(owner)
    }

    /// The same commit, with these keys hidden from everything but `cells`. Nothing is written.
    /// It also hides any record that can't be read and may have one of the keys.
    pub fn without(&self, keys: impl IntoIterator<Item = Key>) -> Snapshot {
        self.without_rows(&self.records.rows_of(keys))
    }

    /// The same for ids of the form `OWNER/KEY` alone. It reads the records that have those keys.
    pub fn without_ids_of(&self, owner: &str, keys: impl IntoIterator<Item = Key>) -> Snapshot {
        let (mut rows, mut of_others) = (self.records.rows_of(keys), Vec::new());
        rows.sort_unstable();
        self.records.visit(rows.iter().copied(), |row, record| {
            let is_owned = record.id.split_once('/').is_some_and(|(it, _)| it == owner);
            of_others.extend((!is_owned).then_some(row));
        });
        rows.retain(|row| !of_others.contains(row));
        self.without_rows(&rows)
    }

    fn without_rows(&self, rows: &[Row]) -> Snapshot {
        let mut rest = self.clone();
        rest.records.hide(rows);
        rest
    }

    /// Whether [`Snapshot::without`] has hidden a record that it couldn't read, which may have any id.
    pub fn hides_unread_records(&self) -> bool {
        self.records.hides_unread
    }

    /// Whether upkeep has rebuilt the leaves and calibrated the search, as far as they need it.
    pub fn is_settled(&self) -> bool {
        self.search_index.is_settled(&self.records)
    }

    /// The same commit, for a disk of which nothing is assumed. A search checks all the leaves and
    /// shards that it reads, and not only those that it is the first to.
    pub fn distrusted(mut self) -> Snapshot {
        self.records.is_distrusted = true;
        self
    }

    /// Whether a page or a checksum has failed, which [`crate::Index::maintain`] has yet to make up for.
    /// If it is false after a read, that read has left nothing out.
    pub fn is_damaged(&self) -> bool {
        self.records.is_damaged()
    }

    /// The share of the true top ten that calibration saw a search find. There is none while the
    /// index has many records that it hasn't tried.
    pub fn estimated_recall(&self) -> Option<f32> {
        self.search_index.estimated_recall(&self.records)
    }
}
