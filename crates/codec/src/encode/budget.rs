//! Spending more bits where they are cheap, and fewer where they are scarce.

/// Up to this width a bit is cheap, and even a featureless crowd shows contrast: all get one more.
pub(super) const NARROW: usize = 256;
/// The bits that a group of fewer than so many points gets on top. These are a region's first: they
/// cost little, each miss counts for much, and their nearest may lie in another index.
const FEW: [(usize, u8); 3] = [(64, 4), (128, 2), (256, 1)];
/// A region of this many values has over 450 MB of codes: 1.4M records of 384.
const LEAN_VALUES: u64 = 1 << 29;
/// How much more error its codes may have. Embeddings lie near the step from 7 bits to 6, so this
/// saves them 20 bytes. Featureless clusters, which need the seventh bit, lie well above it.
const THRIFT: f32 = 1.085;

/// The bits that codes get on top outside a region. No recall check gives them more where they need
/// them, and they cross no link. Their originals, which lie beside them, take eight times as much as these.
const SPARE_BITS: usize = 4;

/// The bits that a region's codes get on top, for queries whose scores lie closer together than its records'
/// own do. No code is replaced for lacking them: see journal/near-ties.md.
const REGION_SPARE_BITS: u8 = 2;
/// Shorter vectors need none, as most of their codes' error falls in the padding.
const PADDED_DIM: usize = 12;

/// What a group's region can afford, and what it needs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    /// The region's records, with all that are being added. Codes get leaner once those nearly
    /// fill a tablet's memory. It is 0 for codes of no region, such as a tablet's own captures.
    pub records: u64,
    /// More bits for every value. Each one halves the loss of recall.
    pub extra_bits: u8,
    /// More bits for the fresh points alone. Unlike `extra_bits`, these make no settled code too coarse.
    pub fresh_bits: u8,
    /// So many of `extra_bits` are still on their way to the settled codes, which are not too coarse for that.
    pub awaited_bits: u8,
}

impl Budget {
    /// That of a region with so many `records` of `dim` values, whose recall checks have called for `extra_bits`.
    pub fn of_region(dim: usize, records: u64, extra_bits: u8) -> Budget {
        let fresh_bits = if dim < PADDED_DIM { 0 } else { REGION_SPARE_BITS };
        Budget { records, extra_bits, fresh_bits, awaited_bits: 0 }
    }

    /// What tolerances are divided by, in a group of `count` points.
    pub(super) fn fineness(self, width: usize, count: usize) -> f32 {
        let few = FEW.iter().find(|&&(limit, _)| count < limit).map_or(0, |&(_, bits)| bits);
        let fineness = (1 << (self.extra_bits.min(16) + few + u8::from(width <= NARROW))) as f32;
        if self.records >= LEAN_VALUES / width as u64 { fineness / THRIFT } else { fineness }
    }

    /// The bits that a code gets beyond its needs, as far as the widest code allows.
    pub(super) fn spare_bits(self) -> usize {
        usize::from(self.fresh_bits) + if self.records == 0 { SPARE_BITS } else { 0 }
    }
}
