//! The records of consecutive rows, in one blob.
//!
//! A page starts with a slot for each row and one more: the offset of the row's record and the
//! length of its code. A record is its code, 32 bits of its digest, its id's length, its id and its
//! payload. A row that was dead when the page was written has a slot and no bytes.

use cellsync_codec::Record;

const SLOT_BYTES: usize = 6;

/// The bytes that [`code`] reads to find a row.
#[inline]
pub(super) fn slot(page: &[u8], index: usize) -> Option<&[u8; SLOT_BYTES]> {
    page.get(index * SLOT_BYTES..)?.first_chunk()
}

#[inline]
fn offset_and_code_len(page: &[u8], index: usize) -> Option<(usize, usize)> {
    let &[a, b, c, d, low, high] = slot(page, index)?;
    Some((u32::from_le_bytes([a, b, c, d]) as usize, u16::from_le_bytes([low, high]).into()))
}

#[inline]
pub(super) fn code(page: &[u8], index: usize) -> Option<&[u8]> {
    let (offset, len) = offset_and_code_len(page, index)?;
    page.get(offset..offset + len).filter(|code| !code.is_empty())
}

/// All the bytes of a record, and how many of them are its code.
pub(super) fn record(page: &[u8], index: usize) -> Option<(&[u8], usize)> {
    let (offset, code_len) = offset_and_code_len(page, index)?;
    let (end, _) = offset_and_code_len(page, index + 1)?;
    Some((page.get(offset..end)?, code_len))
}

/// A record and its digest, if it is as it was written.
pub(super) fn checked(page: &[u8], index: usize) -> Option<(Record<'_>, u64)> {
    let (bytes, code_len) = record(page, index)?;
    let (code, rest) = bytes.split_at_checked(code_len)?;
    let (check, rest) = rest.split_first_chunk()?;
    let (&id_len, text) = rest.split_first()?;
    let (id, payload) = str::from_utf8(text).ok()?.split_at_checked(id_len.into())?;
    let record = Record { id, payload, code };
    let digest = record.digest();
    (digest as u32 == u32::from_le_bytes(*check)).then_some((record, digest))
}

/// A page in the making.
#[derive(Debug, Default)]
pub(super) struct PageWriter {
    /// Each row's offset in `records`, and the length of its code.
    slots: Vec<(usize, u16)>,
    records: Vec<u8>,
}

impl PageWriter {
    pub fn rows(&self) -> usize {
        self.slots.len()
    }

    pub fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    /// Adds the next row: a record and its digest, or nothing for a dead one.
    pub fn push(&mut self, row: Option<(Record<'_>, u64)>) {
        let code_len = row.map_or(0, |(record, _)| record.code.len() as u16);
        self.slots.push((self.records.len(), code_len));
        if let Some((Record { id, payload, code }, digest)) = row {
            let check = (digest as u32).to_le_bytes();
            for part in [code, &check, &[id.len() as u8], id.as_bytes(), payload.as_bytes()] {
                self.records.extend_from_slice(part);
            }
        }
    }

    /// Adds all the rows of `other`.
    pub fn append(&mut self, other: PageWriter) {
        let shift = self.records.len();
        self.slots.extend(other.slots.iter().map(|&(offset, len)| (offset + shift, len)));
        self.records.extend(other.records);
    }

    pub fn finish(&self) -> Vec<u8> {
        let slots_len = (self.rows() + 1) * SLOT_BYTES;
        let mut page = Vec::with_capacity(slots_len + self.records.len());
        for &(offset, code_len) in self.slots.iter().chain(&[(self.records.len(), 0)]) {
            page.extend(((slots_len + offset) as u32).to_le_bytes());
            page.extend(code_len.to_le_bytes());
        }
        page.extend(&self.records);
        page
    }
}
