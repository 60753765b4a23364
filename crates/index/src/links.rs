//! Each row's links to some rows near it.
//!
//! A row whose leaves are about another topic is hard for a scan to find, but it is usually near a
//! row that the scan does find. Links are only hints: one that is dead, damaged or out of date wastes
//! a little time. A blob holds the links of [`PAGE_ROWS`] rows, each as three little-endian bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::Result;
use crate::blob_store::{BlobId, BlobStore};
use crate::records::Row;

/// Links a row. Unused ones lead back to the row itself.
pub(crate) const DEGREE: usize = 10;
pub(crate) const PAGE_ROWS: Row = 2048;

/// Three bytes name no row from here on.
pub(crate) const LINKABLE_ROWS: Row = 1 << 24;

/// The kinds of blob: the links that searches follow, and the lists of nearest rows that they are made from.
pub(crate) const LINKS: u8 = 34;
pub(crate) const NEAREST: u8 = 35;

/// How many of its nearest rows a row links to in any case.
const OWN_CHOICES: usize = 2;

type Stored = [[u8; 3]; DEGREE];

/// The blobs of one kind. Immutable once shared, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Links<const KIND: u8 = LINKS> {
    /// By number. One that is missing has no bytes.
    pages: Arc<Vec<Bytes>>,
}

impl<const KIND: u8> Links<KIND> {
    pub fn load(store: &BlobStore) -> Self {
        let mut links = Links::default();
        store.list(KIND).into_iter().for_each(|(page, bytes)| links.set(page, bytes));
        links
    }

    /// Follows a blob that the store has moved, or with no bytes one that it has dropped.
    pub fn moved(&mut self, id: BlobId, bytes: Bytes) {
        if id.kind == KIND {
            self.set(id.number, bytes);
        }
    }

    fn set(&mut self, page: u32, bytes: Bytes) {
        let pages = Arc::make_mut(&mut self.pages);
        pages.resize(pages.len().max(page as usize + 1), Bytes::new());
        pages[page as usize] = bytes;
    }

    /// The bytes of a row's links, found without touching them, if it has any.
    #[inline]
    pub fn bytes(&self, row: Row) -> Option<&[u8]> {
        let page = self.pages.get((row / PAGE_ROWS) as usize)?;
        page.get((row % PAGE_ROWS) as usize * size_of::<Stored>()..)?.get(..size_of::<Stored>())
    }

    /// The rows that a row links to.
    #[inline]
    pub fn of(&self, row: Row) -> impl Iterator<Item = Row> {
        let links = self.bytes(row).unwrap_or_default().as_chunks().0.iter();
        links.map(|&[a, b, c]| Row::from_le_bytes([a, b, c, 0]))
    }

    /// Stores a page, from the links of each of its rows.
    pub fn put(&mut self, page: u32, rows: &[Vec<Row>], store: &mut BlobStore) -> Result<()> {
        let mut bytes = Vec::with_capacity(rows.len() * size_of::<Stored>());
        for (row, links) in (page * PAGE_ROWS..).zip(rows) {
            let links = links.iter().copied().filter(|&link| link < LINKABLE_ROWS);
            for link in links.chain(std::iter::repeat(row)).take(DEGREE) {
                bytes.extend(&link.to_le_bytes()[..3]);
            }
        }
        self.set(page, store.put(BlobId { kind: KIND, number: page }, &bytes)?);
        Ok(())
    }

    pub fn clear(&mut self, store: &mut BlobStore) {
        store.remove_from(KIND, 0);
        self.pages = Arc::default();
    }
}

impl Links<NEAREST> {
    /// The links of `rows`, given the nearest rows of all that lie before `end`.
    ///
    /// The rows that are hard to find are outliers, which are nobody's nearest. So most links are
    /// reversed: a row links to those that have it nearest.
    pub fn links_of(&self, rows: Range<Row>, end: Row) -> Vec<Vec<Row>> {
        let mut reversed = Vec::new();
        for from in 0..end {
            for (rank, to) in (0_u8..).zip(self.of(from)) {
                if rows.contains(&to) {
                    reversed.push((to, rank, from));
                }
            }
        }
        reversed.sort_unstable();
        let links = |row: Row| {
            let theirs = reversed[reversed.partition_point(|link| link.0 < row)..].iter();
            let theirs = theirs.take_while(|link| link.0 == row).map(|link| link.2);
            let mut links = Vec::with_capacity(DEGREE);
            for link in self.of(row).take(OWN_CHOICES).chain(theirs).chain(self.of(row)) {
                if links.len() < DEGREE && link != row && !links.contains(&link) {
                    links.push(link);
                }
            }
            links
        };
        rows.map(links).collect()
    }
}
