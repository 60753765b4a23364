//! Which page holds a row.
//!
//! Rows come in *blocks* of a fixed size, and a full block is one page, so finding a row takes a
//! shift. The last block is a few *fragments*, so that a small commit writes a small page.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::page::{self, PageWriter};
use super::{Row, kind};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore};

/// Rows in a block.
pub(super) const BLOCK_ROWS: Row = 1024;

/// The rows of a block that lie before `end`.
pub(super) fn block_rows(block: u32, end: Row) -> Range<Row> {
    block * BLOCK_ROWS..end.min((block + 1) * BLOCK_ROWS)
}

/// Immutable once shared, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub(super) struct Pages {
    /// By block. One without a record has no bytes.
    full: Arc<Vec<Bytes>>,
    /// Each with its first row, which is also its blob's number. They get ever shorter.
    fragments: Vec<(Row, Bytes)>,
    end: Row,
}

impl Pages {
    pub fn load(store: &BlobStore, end: Row) -> Pages {
        let page =
            |number| store.get(BlobId { kind: kind::LEGACY_PAGE, number }).unwrap_or_default();
        let full = Arc::new((0..end / BLOCK_ROWS).map(page).collect());
        Pages { full, fragments: store.list(kind::LEGACY_FRAGMENT), end }
    }

    pub fn moved(&mut self, id: BlobId, bytes: Bytes) {
        if id.kind == kind::LEGACY_PAGE {
            Arc::make_mut(&mut self.full)[id.number as usize] = bytes;
        } else if let Some(fragment) = self.fragments.iter_mut().find(|(row, _)| *row == id.number)
        {
            fragment.1 = bytes;
        }
    }

    pub fn end(&self) -> Row {
        self.end
    }

    /// A row's page, and its index in that page.
    #[inline]
    pub fn find(&self, row: Row) -> Option<(&[u8], usize)> {
        if let Some(page) = self.full.get((row / BLOCK_ROWS) as usize) {
            return Some((page, (row % BLOCK_ROWS) as usize));
        }
        let (first, page) = self.fragments.iter().rfind(|&&(first, _)| first <= row)?;
        (row < self.end).then(|| (&page[..], (row - first) as usize))
    }

    /// The blobs that a block's rows lie in, with their lengths.
    pub fn blobs(&self, block: u32) -> impl Iterator<Item = (BlobId, usize)> {
        let full = self.full.get(block as usize);
        let page =
            full.filter(|page| !page.is_empty()).map(|page| (kind::LEGACY_PAGE, block, page));
        let fragments = self.fragments.iter().filter(move |_| full.is_none());
        let all = page
            .into_iter()
            .chain(fragments.map(|(row, page)| (kind::LEGACY_FRAGMENT, *row, page)));
        all.map(|(kind, number, page)| (BlobId { kind, number }, page.len()))
    }

    /// Reads a block's blobs, and compares them with their checksums.
    pub fn is_intact(&self, block: u32, store: &BlobStore) -> bool {
        let is_intact = |kind, number| !store.is_damaged(BlobId { kind, number });
        if (block as usize) < self.full.len() {
            return is_intact(kind::LEGACY_PAGE, block);
        }
        self.fragments.iter().all(|&(first, _)| is_intact(kind::LEGACY_FRAGMENT, first))
    }

    /// Adds rows, which must fit in the last block.
    pub fn append(&mut self, rows: PageWriter, store: &mut BlobStore) -> Result<()> {
        let end = self.end + rows.rows() as Row;
        let mut first = self.end;
        for &(earlier, _) in self.fragments.iter().rev() {
            if end.is_multiple_of(BLOCK_ROWS) || first - earlier <= end - first {
                first = earlier;
            }
        }
        let mut page = self.copy(first..self.end, |_| true);
        page.append(rows);
        self.end = end;
        self.write(first, &page, store)
    }

    /// Writes a block again, with only the intact records that `keep` names.
    pub fn repack(
        &mut self,
        block: u32,
        keep: impl Fn(Row) -> bool,
        store: &mut BlobStore,
    ) -> Result<()> {
        let rows = block_rows(block, self.end);
        self.write(rows.start, &self.copy(rows, keep), store)
    }

    fn copy(&self, rows: Range<Row>, keep: impl Fn(Row) -> bool) -> PageWriter {
        let mut copy = PageWriter::default();
        for row in rows {
            let place = self.find(row).filter(|_| keep(row));
            copy.push(place.and_then(|(page, index)| page::checked(page, index)));
        }
        copy
    }

    /// Replaces the rows from `first` to the end of its block.
    fn write(&mut self, first: Row, page: &PageWriter, store: &mut BlobStore) -> Result<()> {
        let block = first / BLOCK_ROWS;
        if block as usize == self.full.len() {
            self.fragments.retain(|&(row, _)| row < first);
            store.remove_from(kind::LEGACY_FRAGMENT, first);
            if page.rows() < BLOCK_ROWS as usize {
                let id = BlobId { kind: kind::LEGACY_FRAGMENT, number: first };
                self.fragments.push((first, store.put(id, &page.finish())?));
                return Ok(());
            }
            Arc::make_mut(&mut self.full).push(Bytes::new());
        }
        let id = BlobId { kind: kind::LEGACY_PAGE, number: block };
        store.remove(id);
        let bytes = if page.has_records() { store.put(id, &page.finish())? } else { Bytes::new() };
        self.moved(id, bytes);
        Ok(())
    }
}
