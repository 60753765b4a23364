//! A query, prepared for planes and rows.

use super::MOST_PLANES;
use crate::Isa;
use crate::simd::ROUNDER;

/// The values of 64 coordinates, by the bit and then the byte of their signs.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
pub(super) struct Levels(pub [[i8; 8]; 8]);

/// A query's largest coordinates, for [`count`](super::count), and its values in eight bits, for
/// [`products`](super::products).
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// The largest coordinates, largest first, each with whether it is positive.
    pub(super) largest: Vec<(u16, bool)>,
    pub(super) levels: Vec<Levels>,
    /// The sum of the levels.
    pub(super) sum: i32,
    /// What one level stands for.
    pub(super) step: f32,
    /// A hash of the values.
    hash: u32,
    /// Room for sorting.
    order: Vec<u64>,
}

impl Query {
    /// Prepares for `query`, whose length is a multiple of 64, up to 4,096.
    pub fn fill(&mut self, _: Isa, query: &[f32]) {
        assert!(!query.is_empty() && query.len().is_multiple_of(64) && query.len() <= 4096);
        let key = |(value, at): (&f32, u64)| u64::from(!value.abs().to_bits()) << 32 | at;
        self.order.clear();
        self.order.extend(query.iter().zip(0..).map(key));
        self.order.sort_unstable();
        let places = self.order.iter().take(MOST_PLANES).map(|&key| key as u16);
        self.largest.clear();
        self.largest.extend(places.map(|at| (at, query[usize::from(at)] >= 0.0)));

        self.hash = query.iter().fold(0, |sum, value| sum.wrapping_add(value.to_bits()));
        self.step = query[usize::from(self.largest[0].0)].abs().max(1e-30) / 127.0;
        let per_step = self.step.recip();
        self.levels.resize(query.len() / 64, Levels::default());
        self.sum = 0;
        for (levels, values) in self.levels.iter_mut().zip(query.as_chunks::<64>().0) {
            for (at, value) in values.iter().enumerate() {
                let level = (value * per_step + ROUNDER).to_bits() as i8;
                levels.0[at % 8][at / 8] = level;
                self.sum += i32::from(level);
            }
        }
    }

    /// Bytes for [`Table::allowed`](super::Table::allowed) and [`dithered_bin`](super::dithered_bin). They come
    /// from the low bits of the rotated values, so over the rotation they are fair draws. They differ by `line`,
    /// so that hits don't share their luck.
    #[inline]
    pub fn dithers(&self, line: u32) -> [u8; 2] {
        let [first, second, ..] =
            self.hash.wrapping_add(line).wrapping_mul(0x9e37_79b9).to_be_bytes();
        [first, second]
    }

    /// The most that a product can be off by, through the rounding of the query. As a rule it is
    /// off by 1% of the query's length.
    pub fn most_rounding(&self) -> f32 {
        self.step * self.width() as f32 / 2.0
    }

    pub(super) fn width(&self) -> usize {
        64 * self.levels.len()
    }
}
