//! Testing rows by a few of their signs: those where the query is largest.
//!
//! A row whose residual is at a fair cosine with the query nearly always has the query's sign
//! there, while an unrelated row tosses a coin. So the signs are kept in two more forms:
//!
//! - A *plane* has one coordinate's sign for every row, in [`Line`]s of 512 rows. Planes lie
//!   `stride` lines apart, so line `l` of plane `c` is `planes[c * stride + l]`. An odd stride
//!   spreads them over the cache's sets. [`write_line`] makes them.
//! - A *row* has one code's signs and factors together. [`write_rows`] makes them.
//!
//! A search prepares a [`Query`]. For each line it finds the [`bin`] of the least cosine that a hit
//! would have in each group of 32 rows, and has [`Table::plan`] fill in a [`Test`]. Then [`count`]
//! runs a batch of tests, and [`products`] starts the survivors' estimates.

mod allowance;
mod bits;
mod count;
mod layout;
#[cfg(target_arch = "aarch64")]
mod neon;
mod products;
mod query;
mod roster;
mod table;
#[cfg(target_arch = "x86_64")]
mod x86;

use bytemuck::{Pod, Zeroable};

pub use self::count::{Test, count, count_while};
pub use self::layout::{row_bytes, row_factors, write_line, write_rows};
pub use self::products::{Products, products};
pub use self::query::Query;
pub use self::roster::{Marked, Roster};
pub use self::table::{
    BINS, CAREFUL_RISK, CHOICES, MOST_LOSS, NEAR_RISK, TENTHS, Table, bin, dithered_bin,
    length_per_scale, risk_of_tenths,
};

/// Rows in a [`Line`].
pub const LINE_ROWS: usize = 512;

/// Rows that share an allowance.
pub const GROUP_ROWS: usize = 32;

/// Groups in a [`Line`].
pub const GROUPS: usize = LINE_ROWS / GROUP_ROWS;

/// Planes are read in multiples of this.
pub const STEP: usize = 8;

/// The most planes that a test reads, if the width has as many.
pub const MOST_PLANES: usize = 248;

/// A cache line with a bit for each of 512 rows. Bit `i` of word `g` is row `32 * g + i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, align(64))]
pub struct Line(pub [u32; GROUPS]);

// SAFETY: it is 64 bytes of integers, with no padding.
unsafe impl Zeroable for Line {}
// SAFETY: as above.
unsafe impl Pod for Line {}
