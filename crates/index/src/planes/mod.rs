//! A branch's one-bit codes, laid out so that a search need read only a few signs of each.
//!
//! [`Planes`] are derived from checked leaves and kept on the heap, so they have no format and a search
//! needn't check them. They never change. A branch's [`Cover`] says which of its leaves have since.
//!
//! Planes are tested against the query less a *centre* `m`, since an offset that all records share
//! tells none apart. With `u = query - pull * m`, the distance of a row `r` from a centroid `c` is
//!
//! ```text
//! distance(query, c) + pull * lift - stretch * <u, r>
//! ```
//!
//! The row's *lift* doesn't depend on the query. Under dot, `pull` makes `u` shortest and `stretch` is
//! 1. Otherwise they are 1 and 2. So a hit needs a least cosine between `u` and `r`.

mod centred;
mod centres;
mod cover;
mod derive;

use std::fmt;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use cellsync_kernels::planes::{GROUPS, Line, Marked, Roster};

pub(crate) use self::centred::Centred;
pub(crate) use self::centres::Centres;
pub(crate) use self::cover::{Change, Cover};
use crate::lines::Lines;
use crate::records::Row;

/// The rows of one branch's leaves. Each has a *slot*, and 512 slots make a line.
pub(crate) struct Planes {
    pub centre: Arc<[f32]>,
    /// By rising number.
    pub leaves: Vec<PlanedLeaf>,
    /// One for each line.
    pub groups: Vec<Groups>,
    /// The least of their reciprocals.
    pub least_reciprocal: f32,
    /// The planes, and then each slot's code with its [`Tail`].
    memory: Lines,
    /// For finding the slots of a filter's matches.
    pub roster: Roster,
}

/// What the planes know of a leaf. Its rows fill whole groups, the nearest to its centroid first.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PlanedLeaf {
    pub number: u32,
    pub first_group: u32,
    pub groups: u32,
    /// As [`crate::leaves::Leaf::radius`].
    pub radius: f32,
    /// Its centroid's.
    pub length: f32,
    /// Lifts are partly estimated from the signs. This is the length of the vector whose product they estimate.
    pub unknown: f32,
    /// The length of the vector whose rounding is in its rows' [`Tail`]s.
    pub rounded: f32,
    /// The lift and the reciprocal length of its middle group, from which a search foresees its work.
    pub typical: [f32; 2],
}

/// The bounds of a line's groups of 32 slots.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Groups {
    /// The least lift.
    pub lifts: [f32; GROUPS],
    /// One over `stretch` times the greatest length.
    pub reciprocals: [f32; GROUPS],
    /// Positions in [`Planes::leaves`], which never fall.
    pub leaves: [u16; GROUPS],
    /// How many of the first slots have rows.
    pub counts: [u8; GROUPS],
}

/// What follows a slot's signs. Its estimate is
/// `offset + along * add - pull * shift - scale * <signs, u>`, in the terms of its leaf.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Tail {
    /// The scale, which is a bfloat16, and under it the leaf's position in [`Planes::leaves`].
    scale_and_leaf: u32,
    pub row: Row,
    pub add: f32,
    /// `scale * <signs, m>`.
    pub shift: f32,
}

/// The bytes from one slot's code to the next. In 384 dimensions that is one cache line.
pub(crate) const fn slot_bytes(width: usize) -> usize {
    width / 8 + size_of::<Tail>()
}

/// About how much memory the planes of so many rows take.
pub(crate) fn heap_bytes(width: usize, rows: usize) -> usize {
    rows * (width / 8 + slot_bytes(width) + size_of::<Row>()) / 16 * 17
}

impl Planes {
    /// The lines from one plane to the next. An odd number spreads the planes over the cache's sets.
    pub fn stride(&self) -> usize {
        self.groups.len() | 1
    }

    pub fn planes(&self) -> &[Line] {
        &self.memory[..self.centre.len() * self.stride()]
    }

    pub fn codes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.memory[self.centre.len() * self.stride()..])
    }
}

impl PlanedLeaf {
    /// Whether any of its slots is `marked`.
    pub fn has_any(&self, marked: &Marked) -> bool {
        let groups: &[u32] = bytemuck::cast_slice(&marked.lines);
        groups[self.first_group as usize..][..self.groups as usize].iter().any(|&group| group != 0)
    }

    /// The lines that have its rows.
    pub fn lines(&self) -> std::ops::Range<usize> {
        let (first, groups) = (self.first_group as usize, self.groups as usize);
        first / GROUPS..(first + groups).div_ceil(GROUPS)
    }
}

impl Tail {
    #[inline(always)]
    pub fn scale(&self) -> f32 {
        f32::from_bits(self.scale_and_leaf & !0xffff)
    }

    #[inline(always)]
    pub fn leaf(&self) -> usize {
        (self.scale_and_leaf & 0xffff) as usize
    }
}

impl fmt::Debug for Planes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Planes({} lines)", self.groups.len())
    }
}
