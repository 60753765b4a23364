//! Reads the pages of format 1, which serve until upkeep has converted them.
//!
//! One starts with a slot for each row and one more: the offset of the row's record and the length
//! of its code. A record is its code, 32 bits of its digest and its text. A row that was dead when
//! the page was written has a slot and no bytes.

const SLOT_BYTES: usize = 6;

fn offset_and_code_len(page: &[u8], index: usize) -> Option<(usize, usize)> {
    let &[a, b, c, d, low, high] = page.get(index * SLOT_BYTES..)?.first_chunk()?;
    Some((u32::from_le_bytes([a, b, c, d]) as usize, u16::from_le_bytes([low, high]).into()))
}

pub(super) fn code(page: &[u8], index: usize) -> Option<&[u8]> {
    let (offset, len) = offset_and_code_len(page, index)?;
    page.get(offset..)?.get(..len).filter(|code| !code.is_empty())
}

/// What follows the code.
pub(super) fn entry(page: &[u8], index: usize) -> Option<&[u8]> {
    let (offset, code_len) = offset_and_code_len(page, index)?;
    let (end, _) = offset_and_code_len(page, index + 1)?;
    page.get(offset..end)?.get(code_len..)
}
