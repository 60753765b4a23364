//! Which page holds a row.
//!
//! Rows come in *stripes* of a fixed size, and a full stripe is one page, so finding a row takes a
//! shift. The last stripe is a few *fragments*, so that a small commit writes a small page. Only
//! full stripes are compressed.

mod dictionaries;
mod legacy;
mod page;
mod text;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::{Record, Space};
use cellsync_kernels::prefetch;

use super::Row;
use crate::Result;
use crate::blob_store::{BlobId, BlobStore, kind};
use dictionaries::Dictionaries;
pub use dictionaries::mean_compression_saving;
use page::Page;
pub(super) use page::PageWriter;
use text::Dictionary;

/// Rows in a stripe.
pub(super) const STRIPE_ROWS: Row = 1024;

/// The rows of a stripe that lie before `end`.
pub(super) fn stripe_rows(stripe: u32, end: Row) -> Range<Row> {
    stripe * STRIPE_ROWS..end.min((stripe + 1) * STRIPE_ROWS)
}

/// The stripe that one of a page's blobs belongs to, or `None` for any other blob.
pub(super) fn stripe_of(id: BlobId) -> Option<u32> {
    let is_of = |kinds: Kinds| kinds.all().contains(&id.kind);
    is_of(FULL).then_some(id.number).or(is_of(FRAGMENT).then_some(id.number / STRIPE_ROWS))
}

/// The kinds of a page's blobs. It has either the legacy one or the other three.
#[derive(Clone, Copy)]
struct Kinds {
    legacy: u8,
    offsets: u8,
    codes: u8,
    texts: u8,
}

/// Numbered by stripe.
const FULL: Kinds = Kinds {
    legacy: kind::LEGACY_PAGE,
    offsets: kind::OFFSETS,
    codes: kind::CODES,
    texts: kind::TEXTS,
};
/// Numbered by first row.
const FRAGMENT: Kinds = Kinds {
    legacy: kind::LEGACY_FRAGMENT,
    offsets: kind::FRAGMENT_OFFSETS,
    codes: kind::FRAGMENT_CODES,
    texts: kind::FRAGMENT_TEXTS,
};

impl Kinds {
    fn all(self) -> [u8; 4] {
        [self.legacy, self.offsets, self.codes, self.texts]
    }
}

/// Immutable once shared, and cheap to clone.
#[derive(Clone, Debug)]
pub(super) struct Pages {
    /// By stripe. One without a record has no blobs.
    full: Arc<Vec<Page>>,
    /// Each with its first row. They get ever shorter.
    fragments: Vec<(Row, Page)>,
    end: Row,
    /// What each bit of a code's values takes.
    plane_bytes: usize,
    dictionaries: Dictionaries,
}

impl Pages {
    /// Reads the offsets and the dictionaries. Damage to those clears `is_intact`.
    pub fn load(space: &Space, store: &BlobStore, end: Row, is_intact: &mut bool) -> Pages {
        let dictionaries = Dictionaries::load(store, is_intact);
        let mut load = |kinds: Kinds, number| {
            let bytes = |kind| store.get(BlobId { kind, number }).unwrap_or_default();
            let Some(offsets) = store.blob(BlobId { kind: kinds.offsets, number }) else {
                return Page::legacy(bytes(kinds.legacy));
            };
            let offsets = offsets.checked().cloned();
            *is_intact &= offsets.is_some();
            Page::new(
                &offsets.unwrap_or_default(),
                bytes(kinds.codes),
                bytes(kinds.texts),
                &dictionaries,
            )
        };
        let full = Arc::new((0..end / STRIPE_ROWS).map(|stripe| load(FULL, stripe)).collect());
        // Legacy fragments come before any that were written since.
        let firsts = store.blobs(FRAGMENT.legacy).chain(store.blobs(FRAGMENT.offsets));
        let fragments = firsts.map(|(first, _)| (first, load(FRAGMENT, first))).collect();
        Pages { full, fragments, end, plane_bytes: space.width() / 8, dictionaries }
    }

    /// Takes one of a page's blobs from where it now lies.
    pub fn moved(&mut self, id: BlobId, bytes: Bytes) {
        let (kinds, page) = if FULL.all().contains(&id.kind) {
            (FULL, Arc::make_mut(&mut self.full).get_mut(id.number as usize))
        } else {
            let fragment = self.fragments.iter_mut().find(|(first, _)| *first == id.number);
            (FRAGMENT, fragment.map(|(_, page)| page))
        };
        match page {
            Some(page) if id.kind == kinds.texts => page.texts = bytes,
            Some(page) if id.kind != kinds.offsets => page.codes = bytes,
            _ => {}
        }
    }

    pub fn end(&self) -> Row {
        self.end
    }

    /// A row's page, and its index in that page.
    #[inline]
    fn find(&self, row: Row) -> Option<(&Page, usize)> {
        if let Some(page) = self.full.get((row / STRIPE_ROWS) as usize) {
            return Some((page, (row % STRIPE_ROWS) as usize));
        }
        let (first, page) = self.fragments.iter().rfind(|&&(first, _)| first <= row)?;
        (row < self.end).then(|| (page, (row - first) as usize))
    }

    /// Starts loading what [`Pages::code`] reads to find the row.
    #[inline]
    pub fn prefetch_offsets(&self, row: Row) {
        if let Some(group) = self.find(row).and_then(|(page, index)| page.group(index)) {
            prefetch(bytemuck::bytes_of(group));
        }
    }

    #[inline]
    pub fn code(&self, row: Row) -> Option<&[u8]> {
        self.find(row).and_then(|(page, index)| page.code(index, self.plane_bytes))
    }

    /// Bytes that hold a row's id and payload, found without touching them.
    pub fn texts_around(&self, row: Row) -> Option<&[u8]> {
        self.find(row).and_then(|(page, index)| page.group_texts(index))
    }

    /// A record and its digest, if it is as it was written. Its id and payload go in `buffer`.
    pub fn record<'a>(&'a self, row: Row, buffer: &'a mut Vec<u8>) -> Option<(Record<'a>, u64)> {
        let (page, index) = self.find(row)?;
        page.record(index, page.code(index, self.plane_bytes)?, buffer)
    }

    /// A stripe's pages, with the kinds and the number of their blobs.
    fn of_stripe(&self, stripe: u32) -> impl Iterator<Item = (Kinds, u32, &Page)> {
        let full = self.full.get(stripe as usize).map(|page| (FULL, stripe, page));
        let fragments = if full.is_some() { &[] } else { &self.fragments[..] };
        full.into_iter().chain(fragments.iter().map(|(first, page)| (FRAGMENT, *first, page)))
    }

    /// The blobs that a stripe's codes and texts lie in, with their lengths.
    pub fn blobs(&self, stripe: u32) -> impl Iterator<Item = (BlobId, usize)> {
        let blobs = self.of_stripe(stripe).flat_map(|(kinds, number, page)| {
            let codes = if page.is_legacy() { kinds.legacy } else { kinds.codes };
            [(codes, &page.codes), (kinds.texts, &page.texts)]
                .map(|(kind, bytes)| (BlobId { kind, number }, bytes.len()))
        });
        blobs.filter(|&(_, len)| len > 0)
    }

    /// Frees the memory of a stripe's codes.
    pub fn release_codes(&self, stripe: u32) {
        self.of_stripe(stripe).for_each(|(.., page)| cellsync_host::release(&page.codes));
    }

    /// The stripes that are still in format 1.
    pub fn legacy_stripes(&self) -> impl Iterator<Item = u32> {
        let is_legacy = |&stripe: &u32| self.of_stripe(stripe).any(|(.., page)| page.is_legacy());
        (0..self.end.div_ceil(STRIPE_ROWS)).filter(is_legacy)
    }

    /// Reads a stripe's blobs, and compares them with their checksums.
    pub fn is_intact(&self, stripe: u32, store: &BlobStore) -> bool {
        self.of_stripe(stripe).all(|(kinds, number, _)| {
            kinds.all().into_iter().all(|kind| !store.is_damaged(BlobId { kind, number }))
        })
    }

    /// Leaves no damaged or unused dictionary in the blob store.
    pub fn repair_dictionaries(&mut self, store: &mut BlobStore) -> Result<()> {
        self.drop_unused_dictionaries(store);
        self.dictionaries.mend(store)
    }

    fn drop_unused_dictionaries(&mut self, store: &mut BlobStore) {
        let used = self.full.iter().filter_map(|page| Some(page.dictionary.as_ref()?.number));
        self.dictionaries.retain(&used.collect(), store);
    }

    /// Adds rows, which must fit in the last stripe.
    pub fn append(&mut self, rows: PageWriter, store: &mut BlobStore) -> Result<()> {
        let end = self.end + rows.rows() as Row;
        let mut first = self.end;
        for &(earlier, _) in self.fragments.iter().rev() {
            if end.is_multiple_of(STRIPE_ROWS) || first - earlier <= end - first {
                first = earlier;
            }
        }
        let mut page = self.copy(first..self.end, |_| true);
        page.append(rows);
        self.end = end;
        self.write(first, &page, store)
    }

    /// Writes a stripe again, with only the intact records that `keep` names.
    pub fn repack(
        &mut self,
        stripe: u32,
        keep: impl Fn(Row) -> bool,
        store: &mut BlobStore,
    ) -> Result<()> {
        let rows = stripe_rows(stripe, self.end);
        self.write(rows.start, &self.copy(rows, keep), store)
    }

    fn copy(&self, rows: Range<Row>, keep: impl Fn(Row) -> bool) -> PageWriter {
        let (mut copy, mut buffer) = (PageWriter::default(), Vec::new());
        for row in rows {
            copy.push(if keep(row) { self.record(row, &mut buffer) } else { None });
        }
        copy
    }

    /// Replaces the rows from `first` to the end of its stripe.
    fn write(&mut self, first: Row, rows: &PageWriter, store: &mut BlobStore) -> Result<()> {
        let stripe = first / STRIPE_ROWS;
        if stripe as usize == self.full.len() {
            self.fragments.retain(|&(row, _)| row < first);
            FRAGMENT.all().into_iter().for_each(|kind| store.remove_from(kind, first));
            if rows.rows() < STRIPE_ROWS as usize {
                let page = self.put(FRAGMENT, first, rows, None, store)?;
                self.fragments.push((first, page));
                return Ok(());
            }
            Arc::make_mut(&mut self.full).push(Page::default());
        }
        FULL.all().into_iter().for_each(|kind| store.remove(BlobId { kind, number: stripe }));
        let former = self.full[stripe as usize].dictionary.clone();
        let dictionary = self.dictionaries.choose(stripe, &rows.texts(), former.clone(), store)?;
        let is_former_left = former
            .is_some_and(|old| dictionary.as_ref().is_none_or(|new| new.number != old.number));
        Arc::make_mut(&mut self.full)[stripe as usize] = match rows.codes() {
            [] => Page::default(),
            _ => self.put(FULL, stripe, rows, dictionary.as_deref(), store)?,
        };
        if is_former_left {
            self.drop_unused_dictionaries(store);
        }
        Ok(())
    }

    fn put(
        &self,
        kinds: Kinds,
        number: u32,
        rows: &PageWriter,
        dictionary: Option<&Dictionary>,
        store: &mut BlobStore,
    ) -> Result<Page> {
        let [offsets, texts] = rows.finish(self.plane_bytes, dictionary);
        let mut put = |kind, bytes| store.put(BlobId { kind, number }, bytes);
        let (codes, texts) = (put(kinds.codes, rows.codes())?, put(kinds.texts, &texts)?);
        put(kinds.offsets, &offsets)?;
        Ok(Page::new(&offsets, codes, texts, &self.dictionaries))
    }
}
