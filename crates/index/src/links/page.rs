//! A page of lines and links.
use crate::records::Row;
use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

pub(crate) const PAGE_ROWS: usize = 1 << 13;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Span {
    pub start: u32,
    pub count: u16,
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Head {
    pub square: f32,
    scale: u16,
    along: u16,
    start: u32,
    count: u16,
    pub centre: u16,
}

impl Head {
    pub fn new(
        square: f32,
        scale: f32,
        along: f32,
        centre: u16,
        Span { start, count }: Span,
    ) -> Head {
        let short = |value: f32| (value.to_bits().saturating_add(1 << 15) >> 16) as u16;
        Head { square, scale: short(scale), along: short(along), start, count, centre }
    }
    #[inline(always)]
    pub fn scale(&self) -> f32 {
        f32::from_bits(u32::from(self.scale) << 16)
    }
    #[inline(always)]
    pub fn along(&self) -> f32 {
        f32::from_bits(u32::from(self.along) << 16)
    }
    #[inline(always)]
    pub fn span(&self) -> Span {
        Span { start: self.start, count: self.count }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Page {
    pub lines: Bytes,
    pub links: Bytes,
    pub bits: usize,
}

impl Page {
    #[inline(always)]
    pub fn line(&self, row: Row, bytes: usize) -> &[u8] {
        &self.lines[row as usize % PAGE_ROWS * bytes..][..bytes]
    }
    #[inline(always)]
    pub fn packed(&self, span: Span) -> &[u8] {
        let start = span.start as usize * self.bits;
        &self.links[start / 8..(start + usize::from(span.count) * self.bits).div_ceil(8)]
    }
    #[inline(always)]
    pub fn targets(&self, span: Span) -> impl Iterator<Item = Row> {
        let (bits, links) = (self.bits, &self.links[..]);
        (span.start as usize..span.start as usize + usize::from(span.count)).map(move |at| {
            let bit = at * bits;
            let word = u64::from_le_bytes(*links[bit / 8..].first_chunk().unwrap());
            (word >> (bit % 8) & ((1 << bits) - 1)) as Row
        })
    }
}

pub(super) fn pack(rows: &[Row], bits: usize, out: &mut Vec<u8>) {
    let (mut word, mut used) = (0_u64, 0);
    for &row in rows {
        word |= u64::from(row) << used;
        used += bits;
        while used >= 8 {
            out.push(word as u8);
            word >>= 8;
            used -= 8;
        }
    }
    out.extend(word.to_le_bytes());
}
