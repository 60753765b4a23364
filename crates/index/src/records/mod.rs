//! The records of one commit, by row.
//!
//! The truth is the *pages* of records, the anchors, and a liveness bit and a cell for each row. The
//! key table, the cells' sums and the field index follow from those, and a repair can make them again.

mod anchors;

mod cells;
mod column;
mod draft;
pub(crate) mod field_index;
mod keys;
mod outlines;
mod pages;
mod read;
mod repair;
mod stored;
mod upkeep;
pub(crate) mod word_index;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cellsync_codec::{Anchors, Cell, CellSum, Key, Member, Metric, Space};
use cellsync_host::Paging;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::blob_store::{BlobId, BlobStore, PageWatch, Trust, kind};
use crate::{Error, Result};
use cells::Cells;
use column::Column;
pub(crate) use draft::Draft;
use field_index::FieldIndex;
use keys::{Entry, Keys};
pub(crate) use outlines::{Outline, Outlines};
pub use pages::mean_compression_saving;
use pages::{Pages, STRIPE_ROWS};
pub use stored::StoredRecord;

/// A record's number on this device. It never changes and is never reused.
pub(crate) type Row = u32;

/// Reading over a gap this long costs less than another request to the disk.
const FETCH_GAP_BYTES: usize = 16 << 10;

/// The kinds of blob that an open reads whole.
const READ_AT_OPEN: [u8; 7] = {
    use kind::*;
    [ANCHORS, OFFSETS, DICTIONARY, LIVE, SUMS, DEAD_IN_PAGES, OWNERS]
};

/// What the records keep in each commit's label.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    dim: usize,
    metric: Metric,
    end: Row,
    indexed_end: Row,
    is_damaged: bool,
    anchors_swept_at: Option<usize>,
}

/// Immutable, and cheap to clone. No method panics, whatever the row or the bytes on disk.
#[derive(Clone, Debug)]
pub(crate) struct Records {
    pages: Pages,
    anchors: Anchors,
    pub outlines: Outlines,
    /// A bit for each row.
    live: Column<u64, { kind::LIVE }>,
    count: usize,
    cells: Cells,
    sums: Column<CellSum, { kind::SUMS }>,
    keys: Keys,
    field_index: FieldIndex,
    /// For each stripe, how many dead rows still take up space in it.
    dead_in_pages: Column<u16, { kind::DEAD_IN_PAGES }>,
    /// A bit for the hash of what comes before the first slash of each id.
    owners: Column<u64, { kind::OWNERS }>,
    /// Shared by all commits since the last repair, so that any reader can call for the next.
    is_damaged: Arc<AtomicBool>,
    /// Since its mapped bytes were last known to hold no zeros in the place of data.
    pub page_watch: PageWatch,
    /// See [`BlobStore::are_codes_on_disk`].
    are_codes_on_disk: Arc<AtomicBool>,
    /// See [`BlobStore::are_planed_leaves_on_disk`].
    pub are_planed_leaves_on_disk: Arc<AtomicBool>,
    /// See [`crate::Snapshot::distrusted`].
    pub is_distrusted: bool,
    /// See [`crate::Snapshot::hides_unread_records`].
    pub hides_unread: bool,
    /// See [`Records::narrow_to`].
    is_narrowed: bool,
    /// If the index makes its own anchors: how many rows were dead when it last dropped the unused.
    anchors_swept_at: Option<usize>,
}

impl Records {
    /// Maps the last commit. Unless it also returns true, it must be repaired before it is used.
    pub fn load(space: &Space, store: &BlobStore) -> Result<(Records, bool)> {
        let (dim, metric) = (space.dim(), space.metric());
        let head = postcard::from_bytes(&store.label().head);
        let head = head.unwrap_or(Head { dim, metric, ..Head::default() });
        if (head.dim, head.metric) != (dim, metric) {
            return Err(Error::Invalid(format!(
                "the index holds {} vectors of {} values, not {metric} vectors of {dim}",
                head.metric, head.dim
            )));
        }
        store.fetch_all(&READ_AT_OPEN);
        let mut anchors = Anchors::new(space.clone());
        let mut is_intact = true;
        for (_, group) in store.blobs(kind::ANCHORS) {
            is_intact &= anchors::load_group(&mut anchors, &group);
        }
        let mut live: Column<u64, _> = Column::load(store, &mut is_intact);
        // The last chunk may be lost, now or at an earlier open.
        live.pad_to(head.end.div_ceil(64) as usize);
        let records = Records {
            pages: Pages::load(space, store, head.end, &mut is_intact),
            anchors,
            outlines: Outlines::default(),
            count: count_set(&live),
            live,
            cells: Cells::load(store),
            sums: Column::load(store, &mut is_intact),
            keys: Keys::load(store),
            field_index: FieldIndex::load(store, head.indexed_end),
            dead_in_pages: Column::load(store, &mut is_intact),
            owners: Column::load(store, &mut is_intact),
            is_damaged: Arc::new(head.is_damaged.into()),
            page_watch: store.page_watch(),
            are_codes_on_disk: store.are_codes_on_disk(),
            are_planed_leaves_on_disk: store.are_planed_leaves_on_disk(),
            is_distrusted: false,
            hides_unread: false,
            is_narrowed: false,
            anchors_swept_at: head.anchors_swept_at,
        };
        Ok((records, is_intact))
    }

    /// An index that never had a record has no head, so opening one writes nothing.
    pub fn head(&self) -> Bytes {
        if self.end() == 0 {
            return Bytes::new();
        }
        let head = Head {
            dim: self.anchors.space().dim(),
            metric: self.anchors.space().metric(),
            end: self.end(),
            indexed_end: self.field_index.end,
            is_damaged: self.is_damaged(),
            anchors_swept_at: self.anchors_swept_at,
        };
        postcard::to_stdvec(&head).expect("plain data").into()
    }

    /// Takes one of the records' blobs from the blob store again.
    pub fn moved(&mut self, id: BlobId, store: &BlobStore) {
        let Some(blob) = store.blob(id) else { return };
        match id.kind {
            _ if pages::stripe_of(id).is_some() => self.pages.moved(id, blob.unchecked().clone()),
            kind::ANCHORS => drop(anchors::load_group(&mut self.anchors, &blob)),
            kind::SHARD => self.field_index.moved(id.number, blob),
            kind::WORDS => self.field_index.words_moved(id.number, blob.unchecked().clone()),
            kind::KEYS => self.keys.moved(id.number, blob),
            kind::CELLS => self.cells.set(id.number, Some(blob)),
            _ => {}
        }
    }

    pub fn anchors(&self) -> &Anchors {
        &self.anchors
    }

    /// One past the highest row ever given out.
    pub fn end(&self) -> Row {
        self.pages.end()
    }

    /// How many rows are live.
    pub fn count(&self) -> usize {
        self.count
    }

    /// One bit test.
    #[inline]
    pub fn is_live(&self, row: Row) -> bool {
        is_set(&self.live, row)
    }

    /// The liveness bits. Rows past their end are dead.
    pub fn live_words(&self) -> &[u64] {
        &self.live
    }

    /// How many rows are live in a range that starts and ends on words.
    fn count_among(&self, rows: Range<Row>) -> usize {
        let word = |row: Row| self.live.len().min(row as usize / 64);
        count_set(&self.live[word(rows.start)..word(rows.end)])
    }

    fn live_among(&self, rows: Range<Row>) -> impl Iterator<Item = Row> {
        rows.filter(|&row| self.is_live(row))
    }

    fn set_live(&mut self, row: Row, is_live: bool) {
        if self.is_live(row) != is_live {
            *self.live.at(row as usize / 64) ^= 1 << (row % 64);
            self.count = if is_live { self.count + 1 } else { self.count - 1 };
        }
    }

    /// Which earlier checks of whole blobs hold. A search checks the parts that it reads all the same.
    pub fn trust(&self) -> Trust {
        if self.is_distrusted { Trust::NONE } else { Trust::after(self.page_watch.count()) }
    }

    /// Calls for a repair, unless it may have read the zeros of failed pages. A later snapshot
    /// shares the call but not those zeros, and the writer checks their files when it maps them anew.
    pub fn note_damage(&self) {
        if !self.page_watch.has_lost_pages() {
            self.is_damaged.store(true, Ordering::Relaxed);
        }
    }

    /// Whether a checksum or a page has failed. Ask it after reading, to know if that can be trusted.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed) || self.page_watch.has_lost_pages()
    }

    pub fn sums(&self) -> &[CellSum] {
        &self.sums
    }

    /// The place of every row that a search can return, in order. An unreadable cell shows as 0.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        self.members_with_rows().map(|(member, _)| member)
    }

    /// The same, each with its row.
    pub fn members_with_rows(&self) -> impl Iterator<Item = (Member, Row)> {
        let cells = self.cells.by_stripe();
        if cells.contains(&None) {
            self.note_damage();
        }
        self.live_entries_from(Key(0)).map(move |entry| {
            let stripe = cells.get((entry.row / STRIPE_ROWS) as usize).copied().flatten();
            let cell = stripe.and_then(|stripe| stripe.get((entry.row % STRIPE_ROWS) as usize));
            let cell = cell.copied().unwrap_or(0);
            (Member { key: Key(entry.key), digest: entry.digest, cell }, entry.row)
        })
    }

    /// The live rows whose keys are `from` or more, in key order. It reads only as far as it is taken.
    pub fn rows_by_key(&self, from: Key) -> impl Iterator<Item = (Key, Row)> {
        self.live_entries_from(from).map(|entry| (Key(entry.key), entry.row))
    }

    /// Sorts rising `rows` into their cells. An unreadable cell shows as 0.
    pub fn by_cell(&self, rows: impl Iterator<Item = Row>) -> BTreeMap<Cell, Vec<Row>> {
        let mut cells: BTreeMap<Cell, Vec<Row>> = BTreeMap::new();
        for (stripe, rows) in &rows.chunk_by(|row| row / STRIPE_ROWS) {
            let stripe = self.cells.of_stripe(stripe).unwrap_or_default();
            for row in rows {
                let cell = stripe.get((row % STRIPE_ROWS) as usize).copied().unwrap_or(0);
                cells.entry(cell).or_default().push(row);
            }
        }
        cells
    }

    fn live_entries_from(&self, from: Key) -> impl Iterator<Item = Entry> {
        let (mut listed, mut scanned, mut last) = (self.keys.iter_from(from.0), None, None);
        let entries = std::iter::from_fn(move || {
            if scanned.is_none() {
                if let Some(entry) = listed.next()? {
                    last = Some(entry);
                    return last;
                }
                // Until the key table is mended, only a scan gives the right answer.
                self.note_damage();
                scanned = Some(self.entries_from_pages().0.into_iter());
            }
            scanned.as_mut()?.find(|entry| Some(*entry) > last && entry.key >= from.0)
        });
        entries.filter(|entry| self.is_live(entry.row))
    }

    /// What the key table should hold, and the live rows that can't be read.
    fn entries_from_pages(&self) -> (Vec<Entry>, Vec<Row>) {
        let (mut entries, mut unreadable, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        for row in self.live_among(0..self.end()) {
            match self.pages.record(row, &mut buffer) {
                Some((record, digest)) => entries.push(Entry { key: record.key().0, digest, row }),
                None => unreadable.push(row),
            }
        }
        entries.sort_unstable();
        (entries, unreadable)
    }

    /// The live rows that have any of these keys, and any others whose keys damage keeps it from knowing.
    pub fn rows_of(&self, keys: impl IntoIterator<Item = Key>) -> Vec<Row> {
        let (mut rows, mut unknown) = (Vec::new(), BTreeSet::new());
        // What this reads from the disk counts towards the next review of the page cache.
        Paging::default().watch(0, |_| {
            for key in keys {
                match self.keys.find(key.0) {
                    Some(entries) => rows.extend(entries.iter().map(|entry| entry.row)),
                    None => drop(unknown.insert(key)),
                }
            }
        });
        rows.retain(|&row| self.is_live(row));
        if !unknown.is_empty() {
            // Until the key table is mended, only a scan gives the right answer.
            self.note_damage();
            let (entries, unreadable) = self.entries_from_pages();
            let found = entries.into_iter().filter(|entry| unknown.contains(&Key(entry.key)));
            rows.extend(found.map(|entry| entry.row).chain(unreadable));
        }
        rows
    }

    pub fn may_have_ids_of(&self, owner: &str) -> bool {
        is_set(&self.owners, owner_bit(owner.split('/').next().unwrap_or_default()))
    }

    fn note_owner(&mut self, id: &str) {
        let bit = id.split_once('/').map(|(owner, _)| owner_bit(owner));
        if let Some(bit) = bit.filter(|&bit| !is_set(&self.owners, bit)) {
            *self.owners.at(bit as usize / 64) |= 1 << (bit % 64);
        }
    }

    /// Makes rows look dead to readers. The result must never be written.
    pub fn hide(&mut self, rows: &[Row]) {
        self.hides_unread |= self.is_damaged() && rows.iter().any(|&it| self.checked(it).is_none());
        rows.iter().for_each(|&row| self.set_live(row, false));
    }

    /// Hides all but a few `rows`, whose codes searches then keep in memory.
    pub fn narrow_to(&mut self, rows: &[Row]) {
        let kept = Vec::from_iter(rows.iter().filter(|&&row| self.is_live(row)));
        let words = self.live.len();
        (self.live, self.count, self.are_codes_on_disk) = Default::default();
        self.live.pad_to(words);
        kept.into_iter().for_each(|&row| self.set_live(row, true));
        self.is_narrowed = true;
    }
}

fn owner_bit(owner: &str) -> u32 {
    (xxh3_64(owner.as_bytes()) % 8192) as u32
}

#[inline]
pub(crate) fn is_set(words: &[u64], row: Row) -> bool {
    words.get(row as usize / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
}

/// The positions of the bits that are set, rising.
#[inline]
pub(crate) fn set_bits(words: impl Iterator<Item = u64>) -> impl Iterator<Item = u32> {
    words.enumerate().flat_map(|(at, mut word)| {
        std::iter::from_fn(move || {
            let bit = (word != 0).then(|| word.trailing_zeros())?;
            word &= word - 1;
            Some(64 * at as u32 + bit)
        })
    })
}

pub(crate) fn count_set(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}
