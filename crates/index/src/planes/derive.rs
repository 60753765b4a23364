//! Making a branch's planes from its leaves.

use std::sync::Arc;

use cellsync_codec::Metric;
use cellsync_host::fetch_all;
use cellsync_kernels::planes::{self, GROUP_ROWS, GROUPS, LINE_ROWS, Line, Query, Roster};
use cellsync_kernels::signs::{self, Factors, LANES, block_bytes};
use cellsync_kernels::{Isa, dense};

use super::{Groups, PlanedLeaf, Planes, Tail, slot_bytes};
use crate::leaves::{Centroid, Leaf};
use crate::lines::Lines;
use crate::records::{Records, Row};

/// A live row's code in its leaf.
struct Code<'a> {
    scale: f32,
    row: Row,
    block: &'a [u8],
    lane: usize,
}

impl Planes {
    /// Those of the live rows of some `leaves`, unless one is damaged.
    pub fn derive(leaves: &[Leaf], centre: Arc<[f32]>, records: &Records) -> Option<Planes> {
        let space = records.anchors().space();
        let width = space.width();
        fetch_all(leaves.iter().flat_map(|leaf| &leaf.blobs).map(|blob| &blob[..]), 0);
        // The leaves are read twice, so a check after both wouldn't vouch for the first reading.
        if !leaves.iter().all(|leaf| leaf.learn_radius(records)) {
            return None;
        }
        let codes = Vec::from_iter(leaves.iter().map(|leaf| live_codes(leaf, records)));
        let groups: usize = codes.iter().map(|codes| codes.len().div_ceil(GROUP_ROWS)).sum();
        let lines = groups.div_ceil(GROUPS);
        let code_lines = lines * LINE_ROWS * slot_bytes(width) / size_of::<Line>();
        let mut maker = Maker {
            metric: space.metric(),
            planes: Planes {
                centre,
                leaves: Vec::with_capacity(codes.len()),
                groups: vec![Groups::default(); lines],
                least_reciprocal: f32::MAX,
                memory: Lines::zeroed(width * (lines | 1) + code_lines),
                roster: Roster::default(),
            },
            centre: Query::default(),
            blocks: vec![0; LINE_ROWS / LANES * block_bytes(width)],
            rows: vec![None; lines * LINE_ROWS],
            groups: 0,
        };
        maker.centre.fill(Isa::best(), &maker.planes.centre);
        for (leaf, codes) in leaves.iter().zip(&codes) {
            maker.add(leaf, codes)?;
            // This comes last, since a page may fail as it is read.
            leaf.learn_radius(records).then_some(())?;
        }
        if !groups.is_multiple_of(GROUPS) {
            maker.write_line(lines - 1);
        }
        Some(Planes { roster: Roster::new(&maker.rows), ..maker.planes })
    }
}

/// The shortest first, so that a group's rows are about as long as its longest.
fn live_codes<'a>(leaf: &'a Leaf, records: &Records) -> Vec<Code<'a>> {
    let width = records.anchors().space().width();
    let mut codes = Vec::with_capacity(leaf.len(width));
    for list in leaf.lists(width) {
        for (at, row) in list.members().enumerate().filter(|&(_, row)| records.is_live(row)) {
            let (block, lane) = (list.block(at / LANES).0, at % LANES);
            codes.push(Code { scale: Factors::read(block, lane).scale, row, block, lane });
        }
    }
    codes.sort_unstable_by_key(|code| u64::from(code.scale.to_bits()) << 32 | u64::from(code.row));
    codes
}

/// Planes that are being filled, a leaf at a time.
struct Maker {
    metric: Metric,
    planes: Planes,
    centre: Query,
    /// The codes of the line that is being filled.
    blocks: Vec<u8>,
    /// Each slot's.
    rows: Vec<Option<Row>>,
    /// How many groups have been filled.
    groups: usize,
}

impl Maker {
    fn add(&mut self, leaf: &Leaf, codes: &[Code<'_>]) -> Option<()> {
        let (lifter, first_group) =
            (Lifter::new(self.metric, &leaf.centroid, &self.planes.centre), self.groups);
        let position = u16::try_from(self.planes.leaves.len()).ok()?;
        let mut typical = [f32::INFINITY, 1.0];
        for (at, codes) in codes.chunks(GROUP_ROWS).enumerate() {
            let bounds = self.add_group(codes, &lifter, position);
            if at == 0 || 2 * at <= leaf.len(self.planes.centre.len()) / GROUP_ROWS {
                typical = bounds;
            }
        }
        self.planes.leaves.push(PlanedLeaf {
            number: leaf.number,
            first_group: first_group as u32,
            groups: (self.groups - first_group) as u32,
            radius: leaf.radius()?,
            length: leaf.centroid.shape.square.sqrt(),
            unknown: lifter.unknown,
            rounded: lifter.rounded,
            typical,
        });
        Some(())
    }

    /// Returns its least lift and its reciprocal length.
    fn add_group(&mut self, codes: &[Code<'_>], lifter: &Lifter, leaf: u16) -> [f32; 2] {
        let (isa, width) = (Isa::best(), self.planes.centre.len());
        let (line, group, first) =
            (self.groups / GROUPS, self.groups % GROUPS, self.groups * GROUP_ROWS);
        let (block_bytes, slot_bytes) = (block_bytes(width), slot_bytes(width));
        let start = width * self.planes.stride();
        let slots: &mut [u8] = bytemuck::cast_slice_mut(&mut self.planes.memory[start..]);
        let slots = &mut slots[first * slot_bytes..][..GROUP_ROWS * slot_bytes];
        let blocks = self.blocks.chunks_mut(block_bytes).skip(group * GROUP_ROWS / LANES);
        let halves = codes.chunks(LANES).zip(slots.chunks_mut(LANES * slot_bytes));
        for (block, (codes, slots)) in blocks.zip(halves) {
            for (lane, code) in codes.iter().enumerate() {
                signs::copy_lane(code.block, code.lane, block, lane);
            }
            planes::write_rows(isa, width, block, slots, slot_bytes);
        }

        let chosen: [u32; GROUP_ROWS] = std::array::from_fn(|at| at as u32);
        let products = |query: Option<&Query>| {
            let mut products = vec![0.0; codes.len()];
            if let Some(query) = query {
                let chosen = &chosen[..codes.len()];
                planes::products(isa, query, slots, slot_bytes, chosen, &mut products);
            }
            products
        };
        let [shifts, offsets] = [Some(&self.centre), lifter.offset.as_ref()].map(products);
        let (mut least, mut longest) = (f32::INFINITY, f32::MIN_POSITIVE);
        for (at, (code, slot)) in codes.iter().zip(slots.chunks_mut(slot_bytes)).enumerate() {
            let Factors { mut add, scale } = planes::row_factors(slot, width);
            let shift = scale * shifts[at];
            // A tight leaf's codes are for a table of the query less the centroid, and these are not.
            if lifter.offset.is_some() {
                add += scale * offsets[at] + shift;
            }
            let scale_and_leaf = scale.to_bits() | u32::from(leaf);
            let tail = Tail { scale_and_leaf, row: code.row, add, shift };
            slot[width / 8..].copy_from_slice(bytemuck::bytes_of(&tail));
            self.rows[first + at] = Some(code.row);
            least = least.min(lifter.weight * add - shift + lifter.constant);
            longest = longest.max(scale);
        }
        let reciprocal = (longest * planes::length_per_scale(width)).recip();
        self.planes.least_reciprocal = self.planes.least_reciprocal.min(reciprocal);
        let groups = &mut self.planes.groups[line];
        (groups.lifts[group], groups.reciprocals[group]) = (least, reciprocal);
        groups.leaves[group..].fill(leaf);
        groups.counts[group] = codes.len() as u8;
        self.groups += 1;
        if group + 1 == GROUPS {
            self.write_line(line);
        }
        [least, reciprocal]
    }

    fn write_line(&mut self, line: usize) {
        let (width, stride) = (self.planes.centre.len(), self.planes.stride());
        let blocks = Vec::from_iter(self.blocks.chunks(block_bytes(width)));
        let planes = &mut self.planes.memory[line..width * stride];
        planes::write_line(Isa::best(), width, &blocks, planes, stride);
    }
}

/// What gives the lifts of one leaf's rows, as `weight * add - shift + constant`.
///
/// A lift has the row's product with `c - m`, or under dot with `-m`, which its signs only estimate.
/// But its product with `c` is known under dot, and on the sphere. That leaves `weight * c - m`.
struct Lifter {
    weight: f32,
    constant: f32,
    /// As in [`PlanedLeaf`].
    unknown: f32,
    rounded: f32,
    /// `c - m`, if the leaf is tight.
    offset: Option<Query>,
}

impl Lifter {
    fn new(metric: Metric, centroid: &Centroid, centre: &Arc<[f32]>) -> Lifter {
        let (isa, shape, mut point) = (Isa::best(), centroid.shape, vec![0.0; centre.len()]);
        centroid.decode(&mut point);
        let along = dense::dot(isa, &point, centre) / shape.square.max(f32::MIN_POSITIVE);
        let (weight, constant) = match metric {
            Metric::Dot => (along.clamp(0.0, 2.0), 0.0),
            Metric::Cosine if !shape.is_tight() => {
                let weight = along.clamp(0.0, 1.0);
                (weight, (1.0 - weight) * (1.0 - shape.square))
            }
            _ => (1.0, 0.0),
        };
        let less_centre = |weight: f32| {
            Vec::from_iter(point.iter().zip(centre.iter()).map(|(c, m)| weight * c - m))
        };
        let length = |vector: &[f32]| dense::dot(isa, vector, vector).sqrt();
        let offset = shape.is_tight().then(|| less_centre(1.0));
        let rounded = length(offset.as_deref().unwrap_or(centre));
        let offset = offset.map(|offset| {
            let mut query = Query::default();
            query.fill(isa, &offset);
            query
        });
        Lifter { weight, constant, unknown: length(&less_centre(weight)), rounded, offset }
    }
}
