//! A second bit for each value of a row, which halves the error of its estimate.
//!
//! That spares most of the full codes that a search would score, so it is worth its memory where those
//! are on the disk. The bit says whether the value is large, and is stored times the value's sign `s`,
//! as `t`. A residual is then estimated by `gain * scale * (s + SPREAD * t)`, and no longer by `scale * s`.

use std::fmt;

use cellsync_codec::Metric;
use cellsync_kernels::planes::{self, GROUP_ROWS, GROUPS, Query, row_bytes};
use cellsync_kernels::signs::Factors;
use cellsync_kernels::{Isa, dense};
use rustc_hash::FxHashMap;

use super::{PlanedLeaf, Planes, slot_bytes};
use crate::leaves::{Leaf, Points};
use crate::records::{Records, Row};

/// Lloyd and Max's best four levels for a normal value: it is large from this many deviations, and
/// the levels are `1 ± SPREAD`.
const LARGE: f32 = 0.982;
const SPREAD: f32 = 0.538;

/// What is left of the error: 0.365 of a residual's length, against 0.756, and a little to spare.
const ERROR_LEFT: f32 = 0.5;

/// A full code is taken for damaged if it gives a scale that differs from its leaf's by this share.
const MOST_MISMATCH: f32 = 0.02;

/// A gain is stored in these units. Zero marks a row that has no second bits.
const GAIN_UNIT: f32 = 1.0 / 32768.0;

/// For each slot of some [`Planes`]: `t`, the products of the estimate's change with the centroid less the
/// centre and with the centroid as bfloat16, and the gain.
pub(crate) struct Magnitudes {
    width: usize,
    slots: Vec<u8>,
}

const fn stride(width: usize) -> usize {
    row_bytes(width) + size_of::<u16>()
}

/// What its signs have given for a row.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rough {
    pub slot: u32,
    pub scale: f32,
    /// `<s, u>`.
    pub product: f32,
    /// Its leaf's, as in [`super::Tail`].
    pub along: f32,
    /// The part of its standard error that comes from having only the signs.
    pub error: f32,
}

impl Magnitudes {
    /// About how much memory those of so many rows take.
    pub fn heap_bytes(width: usize, rows: usize) -> usize {
        rows * stride(width) / 16 * 17
    }

    /// Those of the `planes` of a branch that has these `leaves`. It reads the full codes only of the
    /// rows that the branch's `former` planes lack, or have another one-bit code for.
    pub fn derive(
        planes: &Planes,
        leaves: &[Leaf],
        records: &Records,
        former: Option<(&Planes, &Magnitudes)>,
    ) -> Magnitudes {
        let width = planes.centre.len();
        let mut made = Magnitudes { width, slots: vec![0; planes.rows.len() * stride(width)] };
        let former = former.filter(|(former, _)| former.centre == planes.centre);
        let former_slots = former.iter().flat_map(|(former, _)| {
            let slots = former.leaves.iter().flat_map(|leaf| slots_of(former, leaf));
            slots.map(|slot| (former.rows[slot], slot))
        });
        let former_slots = FxHashMap::from_iter(former_slots);
        let kept = |slot: usize| {
            let ((former, magnitudes), &old) = former.zip(former_slots.get(&planes.rows[slot]))?;
            (code_of(former, old) == code_of(planes, slot)).then(|| magnitudes.slot(old))
        };
        for planed in &planes.leaves {
            let mut new = Vec::new();
            for slot in slots_of(planes, planed) {
                match kept(slot) {
                    Some(kept) => made.slot_mut(slot).copy_from_slice(kept),
                    None => new.push(slot),
                }
            }
            if let Ok(at) = leaves.binary_search_by_key(&planed.number, |leaf| leaf.number) {
                made.write(planes, &new, &leaves[at], records);
            }
        }
        made
    }

    #[inline]
    fn slot(&self, slot: usize) -> &[u8] {
        &self.slots[slot * stride(self.width)..][..stride(self.width)]
    }

    fn slot_mut(&mut self, slot: usize) -> &mut [u8] {
        &mut self.slots[slot * stride(self.width)..][..stride(self.width)]
    }

    /// Fills some `slots` of one `leaf`.
    fn write(&mut self, planes: &Planes, slots: &[usize], leaf: &Leaf, records: &Records) {
        let (width, dot) = (self.width, |a: &[f32], b: &[f32]| dense::dot(Isa::best(), a, b));
        let stretch = if records.anchors().space().metric() == Metric::Dot { 1.0 } else { 2.0 };
        let rows = Vec::from_iter(slots.iter().map(|&slot| Row::from_le_bytes(planes.rows[slot])));
        let [mut centroid, mut residual, mut signs, mut second] =
            [(); 4].map(|()| vec![0.0; width]);
        leaf.centroid.decode(&mut centroid);
        // Far from the origin, the products with each are too alike to be rounded apart.
        let gap = Vec::from_iter(centroid.iter().zip(&*planes.centre).map(|(c, m)| c - m));
        for (&slot, point) in slots.iter().zip(Points::of_rows(records, &rows).iter()) {
            for ((residual, point), centroid) in residual.iter_mut().zip(point).zip(&centroid) {
                *residual = point - centroid;
            }
            let (code, out) = (code_of(planes, slot), self.slot_mut(slot));
            let (scale, square) =
                (planes::row_factors(code, width).scale, dot(&residual, &residual));
            let large = LARGE * (square / width as f32).sqrt();
            let runs = signs.as_chunks_mut::<8>().0.iter_mut().zip(second.as_chunks_mut::<8>().0);
            for (run, ((signs, second), values)) in
                runs.zip(residual.as_chunks::<8>().0).enumerate()
            {
                let is_large = |bit: usize| u8::from(values[bit].abs() > large) << bit;
                out[run] = !(code[run] ^ (0..8).map(is_large).fold(0, |all, bit| all | bit));
                (*signs, *second) = (SIGNS[usize::from(code[run])], SIGNS[usize::from(out[run])]);
            }
            let with_signs = dot(&residual, &signs);
            let gain = with_signs / (with_signs + SPREAD * dot(&residual, &second));
            let is_sound = (stretch * square / with_signs / scale - 1.0).abs() < MOST_MISMATCH;
            let change = |with: &[f32]| {
                scale * ((gain - 1.0) * dot(&signs, with) + gain * SPREAD * dot(&second, with))
            };
            let half = |value: f32| (value.to_bits().wrapping_add(0x8000) >> 16) as u16;
            let gain = if is_sound { (gain / GAIN_UNIT).round() as u16 } else { 0 };
            let tail = [half(change(&gap)), half(change(&centroid)), gain];
            out[width / 8..].copy_from_slice(tail.map(u16::to_le_bytes).as_flattened());
        }
    }

    /// For each of the `rows`, what to add to its estimate and what to take off its error. The `query`
    /// is less `pull` times the centre.
    pub fn refine<'a>(
        &'a self,
        (query, pull): (&Query, f32),
        rows: &'a [Rough],
        products: &'a mut Vec<f32>,
    ) -> impl Iterator<Item = (f32, f32)> + use<'a> {
        let slots = Vec::from_iter(rows.iter().map(|row| row.slot));
        planes::products(Isa::best(), query, &self.slots, stride(self.width), &slots, products);
        rows.iter().zip(products).map(move |(row, product)| {
            let bytes = self.slot(row.slot as usize);
            let Factors { scale: with_gap, add: with_centroid } =
                planes::row_factors(bytes, self.width);
            let gain = u16::from_le_bytes(*bytes.last_chunk().expect("a slot ends with its gain"));
            let gain = f32::from(gain) * GAIN_UNIT;
            let with_query = row.scale * ((gain - 1.0) * row.product + gain * SPREAD * *product);
            let change = (row.along - pull) * with_centroid + pull * with_gap - with_query;
            if gain > 0.0 { (change, (1.0 - ERROR_LEFT) * row.error) } else { (0.0, 0.0) }
        })
    }
}

impl fmt::Debug for Magnitudes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Magnitudes({} bytes)", self.slots.len())
    }
}

/// Those that have a row.
fn slots_of(planes: &Planes, leaf: &PlanedLeaf) -> impl Iterator<Item = usize> {
    (leaf.first_group as usize..).take(leaf.groups as usize).flat_map(|group| {
        let count = planes.groups[group / GROUPS].counts[group % GROUPS];
        (group * GROUP_ROWS..).take(count.into())
    })
}

/// A slot's signs and factors.
fn code_of(planes: &Planes, slot: usize) -> &[u8] {
    let width = planes.centre.len();
    &planes.codes()[slot * slot_bytes(width)..][..row_bytes(width)]
}

/// The bits of each byte as ±1.
static SIGNS: [[f32; 8]; 256] = {
    let (mut all, mut at) = ([[-1.0; 8]; 256], 0);
    while at < 256 * 8 {
        if (at / 8) >> (at % 8) & 1 == 1 {
            all[at / 8][at % 8] = 1.0;
        }
        at += 1;
    }
    all
};
