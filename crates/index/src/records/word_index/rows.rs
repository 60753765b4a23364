//! The rows that have one term in one field, as they are stored.
//!
//! They start with the varint `4 * field + min(count, 3)`, and for 3 or more the varint `count`.
//! The count says which form follows.

use crate::records::field_index::{Bitmap, push_varint, set, take_varint};
use crate::records::set_bits;

/// From these counts on, the second and the third form are used. The third is a little longer at
/// first, but far quicker to read.
const LEAST_SPLIT_ROWS: usize = 48;
const LEAST_BITMAP_ROWS: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) enum Rows<'a> {
    Plain(&'a [[u8; 2]]),
    /// Elias-Fano: each row's low byte, and for the nth row the bit at n plus its high byte.
    Split {
        low: &'a [u8],
        high: &'a [[u8; 8]],
    },
    Bitmap(&'a [[u8; 8]]),
}

fn high_words(count: usize) -> usize {
    (count + 255).div_ceil(64)
}

fn words(bytes: &[[u8; 8]]) -> impl Iterator<Item = u64> {
    bytes.iter().copied().map(u64::from_le_bytes)
}

impl<'a> Rows<'a> {
    /// Reads a field's number and its rows.
    pub(super) fn take(bytes: &mut &'a [u8]) -> Option<(usize, Rows<'a>)> {
        let head = take_varint(bytes)?;
        let count = if head % 4 == 3 { take_varint(bytes)? } else { head % 4 };
        let rows = match count {
            ..LEAST_SPLIT_ROWS => Rows::Plain(bytes.split_off(..2 * count)?.as_chunks().0),
            LEAST_SPLIT_ROWS..LEAST_BITMAP_ROWS => Rows::Split {
                low: bytes.split_off(..count)?,
                high: bytes.split_off(..8 * high_words(count))?.as_chunks().0,
            },
            _ => Rows::Bitmap(bytes.split_off(..size_of::<Bitmap>())?.as_chunks().0),
        };
        Some((head / 4, rows))
    }

    /// Appends a field's number and its `rows`, which rise.
    pub(super) fn write(field: usize, rows: &[u16], out: &mut Vec<u8>) {
        push_varint(4 * field + rows.len().min(3), out);
        if rows.len() >= 3 {
            push_varint(rows.len(), out);
        }
        let wide = rows.iter().map(|&row| usize::from(row));
        match rows.len() {
            ..LEAST_SPLIT_ROWS => out.extend(rows.iter().flat_map(|row| row.to_le_bytes())),
            count @ LEAST_SPLIT_ROWS..LEAST_BITMAP_ROWS => {
                out.extend(rows.iter().map(|&row| row as u8));
                let bits = wide.enumerate().map(|(nth, row)| nth + (row >> 8));
                push_bits(8 * high_words(count), bits, out);
            }
            _ => push_bits(size_of::<Bitmap>(), wide, out),
        }
    }

    #[inline]
    pub fn for_each(self, mut visit: impl FnMut(u16)) {
        match self {
            Rows::Plain(rows) => rows.iter().for_each(|&row| visit(u16::from_le_bytes(row))),
            Rows::Split { low, high } => {
                set_bits(words(high)).enumerate().for_each(|(nth, bit)| {
                    let low = low.get(nth).copied().unwrap_or_default();
                    visit(u16::from_le_bytes([low, (bit as usize - nth) as u8]));
                })
            }
            Rows::Bitmap(bits) => set_bits(words(bits)).for_each(|row| visit(row as u16)),
        }
    }

    /// Sets the bits of its rows.
    pub fn mark(self, bits: &mut Bitmap) {
        match self {
            Rows::Bitmap(own) => bits.iter_mut().zip(words(own)).for_each(|(to, own)| *to |= own),
            _ => self.for_each(|row| set(bits, row)),
        }
    }
}

/// Appends `len` bytes, with those `bits` set.
fn push_bits(len: usize, bits: impl Iterator<Item = usize>, out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + len, 0);
    let bytes = &mut out[start..];
    bits.for_each(|bit| bytes[bit / 8] |= 1 << (bit % 8));
}
