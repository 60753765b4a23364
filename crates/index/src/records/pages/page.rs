//! The records of consecutive rows, in three blobs that differ in how often they are read.
//!
//! The *codes* lie back to back. The *texts* lie in groups of 16 rows: where each row's entry
//! starts, and then the entries, each 32 bits of the record's digest and its text. The *offsets* say
//! where each group starts in both, and how long its codes are. They take a byte a row and stay on
//! the heap, so nothing is read on the way to a code. A row that was dead when the page was written
//! has no code and an empty entry.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use cellsync_codec::{CODE_HEADER_BYTES, Record};
use cellsync_kernels::trellis::MAX_BITS;

use super::dictionaries::Dictionaries;
use super::legacy;
use super::text::{self, Dictionary, MAX_TEXT_BYTES};

const GROUP_ROWS: usize = 16;
const STARTS_BYTES: usize = GROUP_ROWS * size_of::<u16>();
const CHECK_BYTES: usize = size_of::<u32>();
const _: () = assert!((GROUP_ROWS - 1) * (CHECK_BYTES + MAX_TEXT_BYTES) <= u16::MAX as usize);
const _: () = assert!(MAX_BITS < 15);

/// The offsets of 16 rows.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Group {
    /// Four bits for each row: 0 if it has no code, or else one more than its code's bits a value.
    sizes: u64,
    codes_start: u32,
    texts_start: u32,
}

impl Group {
    /// The total length of the codes of its first `rows`.
    #[inline]
    fn code_bytes(&self, rows: usize, plane_bytes: usize) -> usize {
        const LOW_HALVES: u64 = 0x0F0F_0F0F_0F0F_0F0F;
        let sizes = self.sizes & !(u64::MAX << (4 * rows));
        let pairs = (sizes & LOW_HALVES) + (sizes >> 4 & LOW_HALVES);
        let sum = (pairs.wrapping_mul(0x0101_0101_0101_0101) >> 56) as usize;
        let is_present = sizes | sizes >> 1 | sizes >> 2 | sizes >> 3;
        let codes = (is_present & 0x1111_1111_1111_1111).count_ones() as usize;
        codes * CODE_HEADER_BYTES + (sum - codes) * plane_bytes
    }
}

/// Cheap to clone. No method panics, whatever the index or the bytes.
#[derive(Clone, Debug, Default)]
pub(super) struct Page {
    /// None in a legacy page, whose one blob stands in `codes`.
    groups: Option<Arc<[Group]>>,
    pub codes: Bytes,
    pub texts: Bytes,
    pub dictionary: Option<Arc<Dictionary>>,
}

impl Page {
    pub fn legacy(bytes: Bytes) -> Page {
        Page { codes: bytes, ..Page::default() }
    }

    /// `offsets` must have been checked. Without them, the page has no record.
    pub fn new(offsets: &[u8], codes: Bytes, texts: Bytes, dictionaries: &Dictionaries) -> Page {
        let (groups, number) = offsets.split_last_chunk().unwrap_or((&[], &[0; 4]));
        let groups = groups.chunks_exact(size_of::<Group>()).map(bytemuck::pod_read_unaligned);
        let dictionary = dictionaries.get(u32::from_le_bytes(*number));
        Page { groups: Some(groups.collect()), codes, texts, dictionary }
    }

    pub fn is_legacy(&self) -> bool {
        self.groups.is_none() && !self.codes.is_empty()
    }

    /// What [`Page::code`] reads to find a row.
    #[inline]
    pub fn group(&self, index: usize) -> Option<&Group> {
        self.groups.as_ref()?.get(index / GROUP_ROWS)
    }

    /// Each bit of a code's values takes `plane_bytes`.
    #[inline]
    pub fn code(&self, index: usize, plane_bytes: usize) -> Option<&[u8]> {
        let Some(groups) = &self.groups else { return legacy::code(&self.codes, index) };
        let (group, index) = (groups.get(index / GROUP_ROWS)?, index % GROUP_ROWS);
        let bits = ((group.sizes >> (4 * index) & 15) as usize).checked_sub(1)?;
        let start = group.codes_start as usize + group.code_bytes(index, plane_bytes);
        self.codes.get(start..start + CODE_HEADER_BYTES + bits * plane_bytes)
    }

    /// The texts of a row's group, found without touching them.
    pub fn group_texts(&self, index: usize) -> Option<&[u8]> {
        let next = self.group(index + GROUP_ROWS);
        let end = next.map_or(self.texts.len(), |next| next.texts_start as usize);
        self.texts.get(self.group(index)?.texts_start as usize..end)
    }

    fn entry(&self, index: usize) -> Option<&[u8]> {
        if self.groups.is_none() {
            return legacy::entry(&self.codes, index);
        }
        let (starts, entries) = self.group_texts(index)?.split_first_chunk::<STARTS_BYTES>()?;
        let start =
            |index| Some(usize::from(u16::from_le_bytes(*starts.as_chunks().0.get(index)?)));
        let index = index % GROUP_ROWS;
        entries.get(start(index)?..start(index + 1).unwrap_or(entries.len()))
    }

    /// The record that has this `code`, and its digest, if it is as it was written.
    pub fn record<'a>(
        &self,
        index: usize,
        code: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> Option<(Record<'a>, u64)> {
        let (check, stored) = self.entry(index)?.split_first_chunk()?;
        let (id, payload) = text::read(stored, self.dictionary.as_deref(), buffer)?;
        let record = Record { id, payload, code };
        let digest = record.digest();
        (digest as u32 == u32::from_le_bytes(*check)).then_some((record, digest))
    }
}

/// A page in the making.
#[derive(Debug, Default)]
pub(crate) struct PageWriter {
    codes: Vec<u8>,
    rows: Vec<NewRow>,
}

#[derive(Debug, Default)]
struct NewRow {
    /// It is 0 for a dead row.
    code_len: usize,
    check: u32,
    text: Vec<u8>,
}

impl PageWriter {
    pub(super) fn rows(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn codes(&self) -> &[u8] {
        &self.codes
    }

    pub(super) fn texts(&self) -> Vec<&[u8]> {
        self.rows.iter().map(|row| &row.text[..]).collect()
    }

    /// Adds the next row: a record with a well-formed code and its digest, or nothing for a dead one.
    pub fn push(&mut self, row: Option<(Record<'_>, u64)>) {
        let Some((record, digest)) = row else { return self.rows.push(NewRow::default()) };
        self.codes.extend(record.code);
        self.rows.push(NewRow {
            code_len: record.code.len(),
            check: digest as u32,
            text: text::of(record),
        });
    }

    /// Adds all the rows of `other`.
    pub(super) fn append(&mut self, other: PageWriter) {
        if self.rows.is_empty() {
            return *self = other;
        }
        self.codes.extend(other.codes);
        self.rows.extend(other.rows);
    }

    /// The blobs of its offsets and of its texts.
    pub(super) fn finish(
        &self,
        plane_bytes: usize,
        dictionary: Option<&Dictionary>,
    ) -> [Vec<u8>; 2] {
        let compressed = dictionary.map(|one| one.compress(self.texts().into_iter()));
        let (mut offsets, mut texts, mut codes_start) = (Vec::new(), Vec::new(), 0);
        for (rows, first) in self.rows.chunks(GROUP_ROWS).zip((0..).step_by(GROUP_ROWS)) {
            let mut group = Group { sizes: 0, codes_start, texts_start: texts.len() as u32 };
            let (mut starts, mut entries) = ([0; GROUP_ROWS], Vec::new());
            for (index, start) in starts.iter_mut().enumerate() {
                *start = entries.len() as u16;
                let Some(row) = rows.get(index).filter(|row| row.code_len > 0) else { continue };
                let bits = (row.code_len - CODE_HEADER_BYTES) / plane_bytes;
                group.sizes |= (bits as u64 + 1) << (4 * index);
                codes_start += row.code_len as u32;
                entries.extend(row.check.to_le_bytes());
                entries.extend(compressed.as_ref().map_or(&row.text, |all| &all[first + index]));
            }
            if !entries.is_empty() {
                texts.extend(starts.into_iter().flat_map(u16::to_le_bytes).chain(entries));
            }
            offsets.extend(bytemuck::bytes_of(&group));
        }
        offsets.extend(dictionary.map_or(0, |one| one.number).to_le_bytes());
        [offsets, texts]
    }
}

#[cfg(test)]
mod tests {
    use cellsync_codec::{MAX_ID_BYTES, MAX_PAYLOAD_BYTES};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn every_row_reads_back_whatever_the_sizes_around_it() {
        const PLANE_BYTES: usize = 48;
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for round in 0..60 {
            let is_largest = round % 3 == 0;
            let mut row = |_| {
                let mut len = |most| if is_largest { most } else { rng.random_range(0..=most) };
                let (id, payload) =
                    ("i".repeat(len(MAX_ID_BYTES)), "p".repeat(len(MAX_PAYLOAD_BYTES)));
                let code_len = CODE_HEADER_BYTES + PLANE_BYTES * len(MAX_BITS);
                let code: Vec<u8> = (0..code_len).map(|_| rng.random()).collect();
                (is_largest || rng.random_range(0..60) > round).then_some((id, payload, code))
            };
            let rows: Vec<_> = (0..1 + round).map(&mut row).collect();
            let records = rows.iter().map(|row| {
                let record =
                    row.as_ref().map(|(id, payload, code)| Record { id, payload, code })?;
                Some((record, record.digest()))
            });
            let mut writer = PageWriter::default();
            records.clone().for_each(|record| writer.push(record));
            let dictionary = Dictionary::new(1, b"ppppiiii".to_vec()).filter(|_| round % 2 == 1);
            let [offsets, texts] = writer.finish(PLANE_BYTES, dictionary.as_ref());
            let mut page =
                Page::new(&offsets, writer.codes.into(), texts.into(), &Dictionaries::default());
            page.dictionary = dictionary.map(Arc::new);
            for (index, record) in records.chain([None; 20]).enumerate() {
                let (code, buffer) = (page.code(index, PLANE_BYTES), &mut Vec::new());
                assert_eq!(code.is_some(), record.is_some());
                assert_eq!(code.and_then(|code| page.record(index, code, buffer)), record);
            }
        }
    }
}
