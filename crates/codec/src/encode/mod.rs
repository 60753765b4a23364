//! Choosing an anchor and a width for each point.
//!
//! [`density`] finds how large an error each point can bear, [`ties`] tries that on the group's own
//! records, [`placement`] finds the anchor that makes it cheapest, and [`viterbi`] writes the bits.
//! All pairs of a group are compared, so exact
//! copies are taken as one point, and a group that is still big is cut into parts.

mod axes;
mod budget;
mod copies;
mod density;
mod directions;
mod length;
mod placement;
mod rivals;
mod shells;
mod spare_bits;
mod ties;
mod viterbi;

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::code::{Code, anchor_of, set_anchor};
use crate::kmeans::{self, Centroids};
use crate::{AnchorId, Anchors, Metric, Space};

pub use budget::Budget;
use copies::Copies;
use density::Neighbourhood;
pub use rivals::likely_rivals;
pub use spare_bits::lack_spare_bits;

/// The most pairs that are compared without cutting a group into parts.
const MAX_PAIRS: usize = 1 << 22;
/// The size that parts aim for.
const PART_POINTS: usize = 1000;
/// The most parts of one cut.
const MAX_PARTS: usize = 256;
/// Cuts by k-means before a group is taken to have no structure left.
const MAX_CUTS: usize = 12;
/// A settled code is too coarse once its error is this many times what a fresh one may have.
const SLACK: f32 = 1.6;
/// A point that a fresh one has crowded can bear at least this share of that one's error.
const LIKENESS: f32 = 0.8;

/// The outcome of [`encode_group`].
#[derive(Clone, Debug, Default)]
pub struct Encoded {
    /// One code for each fresh point, in order.
    pub codes: Vec<Vec<u8>>,
    /// New anchors that those codes need, with consecutive rising ids.
    pub anchors: Vec<(AnchorId, Bytes)>,
    /// Positions of settled codes whose neighbourhood now seems too dense for them, rising. To mend
    /// one, encode the group again with its original among the fresh points, and take the new code
    /// if it [is clearly finer](Anchors::is_clearly_finer).
    pub too_coarse: Vec<usize>,
    /// Those of them that only seem to nearly tie for a query. Their new codes are needed if they then prove hard.
    pub doubted: Vec<usize>,
    /// For each fresh point, whether it takes part in many near-ties.
    pub is_hard: Vec<bool>,
}

impl Encoded {
    /// Moves the new anchors to the ids from `first` on, so that groups can be encoded in parallel.
    /// `first` must be above the ids of the old anchors.
    pub fn renumber(&mut self, first: AnchorId) {
        let Some(&(old_first, _)) = self.anchors.first() else { return };
        let repoint = |code: &mut [u8]| {
            if let Some(id) = anchor_of(code).filter(|&id| id >= old_first) {
                set_anchor(code, id - old_first + first);
            }
        };
        self.codes.iter_mut().for_each(|code| repoint(code));
        for ((id, anchor), new_id) in self.anchors.iter_mut().zip(first..) {
            let mut bytes = anchor.to_vec();
            repoint(&mut bytes);
            (*id, *anchor) = (new_id, bytes.into());
        }
    }
}

/// Encodes `fresh` points finely enough to tell them from each other and from the `settled` codes
/// of the same group, usually a cell. A group may have any size and shape, but it should hold the
/// fresh points' nearest neighbours. New anchors take the ids from `first_free` on, which must be
/// above all of `anchors`. Malformed settled codes are ignored.
pub fn encode_group(
    anchors: &Anchors,
    first_free: AnchorId,
    settled: &[&[u8]],
    fresh: &[f32],
) -> Encoded {
    encode_group_within(anchors, first_free, settled, fresh, Budget::default())
}

/// [`encode_group`], for a region with the given `budget`.
pub fn encode_group_within(
    anchors: &Anchors,
    first_free: AnchorId,
    settled: &[&[u8]],
    fresh: &[f32],
    budget: Budget,
) -> Encoded {
    if fresh.is_empty() {
        return Encoded::default();
    }
    let fresh = Copies::among(fresh.chunks(anchors.space().width()));
    let settled = Copies::among(settled.iter().copied());
    let group = Group::new(anchors, &settled, &fresh, budget);
    let Encoded { codes, anchors, too_coarse, doubted, is_hard } =
        encode(anchors, first_free, group, MAX_CUTS);
    let (crowded, doubted) = (BTreeSet::from_iter(too_coarse), BTreeSet::from_iter(doubted));
    let positions = |kinds: BTreeSet<usize>| {
        (0..settled.kinds.len()).filter(|&at| kinds.contains(&settled.kinds[at])).collect()
    };
    Encoded {
        codes: fresh.kinds.iter().map(|&kind| codes[kind].clone()).collect(),
        anchors,
        too_coarse: positions(&crowded | &doubted),
        doubted: positions(&doubted - &crowded),
        is_hard: fresh.kinds.iter().map(|&kind| is_hard[kind]).collect(),
    }
}

/// Distinct fresh points, and after them the decoded settled ones.
struct Group {
    width: usize,
    points: Vec<f32>,
    members: Vec<Member>,
    /// How many are fresh.
    fresh: usize,
    /// What every tolerance is divided by.
    fineness: f32,
    /// [`Budget::spare_bits`].
    spare_bits: usize,
    /// How many times its tolerance a settled code's error may be.
    slack: f32,
    /// Whether its codes are a region's. Others have spare bits, and need no search for shells.
    is_in_region: bool,
    /// Whether an island counts as a crowd. Only under l2 does a shell fall into many cells, and narrow
    /// codes all have a bit to spare for that.
    heeds_islands: bool,
    /// How far apart the members are for a query that lacks any huge dimensions or directions.
    distance_without_huge: Option<f32>,
}

/// What is known of a point besides its place. Only a settled one has more than the first three.
#[derive(Clone, Copy, Default)]
struct Member {
    fingerprint: u16,
    /// How many of the caller's points or codes it stands for.
    copies: u32,
    /// What its tolerance is divided by. That is 1 outside [thin shells](shells).
    thinness: f32,
    /// Its place among the distinct settled codes.
    position: usize,
    anchor: Option<AnchorId>,
    /// Roughly its distance to that anchor.
    reach: f32,
    /// Roughly its distance to its original.
    error: f32,
}

impl Group {
    fn new(anchors: &Anchors, settled: &Copies<u8>, fresh: &Copies<f32>, budget: Budget) -> Group {
        let (width, mut members) = (anchors.space().width(), Vec::new());
        let mut points =
            Vec::with_capacity((fresh.distinct.len() + settled.distinct.len()) * width);
        for &(point, copies) in &fresh.distinct {
            members.push(Member {
                fingerprint: fingerprint(point),
                copies,
                thinness: 1.0,
                ..Member::default()
            });
            points.extend_from_slice(point);
        }
        let mut point = vec![0.0; width];
        for (position, &(bytes, copies)) in settled.distinct.iter().enumerate() {
            let code = anchors
                .decode(bytes, &mut point)
                .and_then(|()| Code::parse(anchors.space(), bytes));
            if let Ok(code @ Code { anchor, fingerprint, .. }) = code {
                let (reach, error) = (code.reach(anchors.space()), code.error(anchors.space()));
                let error = if underflows(anchors.space(), &point) { 0.0 } else { error };
                members.push(Member {
                    fingerprint,
                    copies,
                    thinness: 1.0,
                    position,
                    anchor,
                    reach,
                    error,
                });
                points.extend_from_slice(&point);
            }
        }
        let count = members.iter().map(|member| member.copies as usize).sum();
        let (fineness, spare_bits) = (budget.fineness(width, count), budget.spare_bits());
        let fresh = fresh.distinct.len();
        let group = Group {
            width,
            points,
            members,
            fresh,
            fineness,
            spare_bits,
            slack: SLACK * (1 << budget.awaited_bits.min(16)) as f32,
            is_in_region: budget.records > 0,
            heeds_islands: anchors.space().metric() == Metric::L2 && width > budget::NARROW,
            distance_without_huge: None,
        };
        let space = anchors.space();
        let without_longest = (space.metric() == Metric::Dot)
            .then(|| directions::distance_without_longest(space, &group));
        let distances = [axes::distance_without_huge(space, &group), without_longest.flatten()];
        Group { distance_without_huge: distances.into_iter().flatten().reduce(f32::min), ..group }
    }

    fn len(&self) -> usize {
        self.members.len()
    }

    fn point(&self, position: usize) -> &[f32] {
        &self.points[position * self.width..][..self.width]
    }

    fn length(&self, position: usize) -> f32 {
        dense::dot(Isa::best(), self.point(position), self.point(position)).sqrt()
    }

    /// What the tolerance of one member is divided by.
    fn fineness_of(&self, position: usize) -> f32 {
        self.fineness * self.members[position].thinness
    }

    /// The points at `positions`, which rise.
    fn part(&self, positions: &[usize]) -> Group {
        Group {
            points: Vec::from_iter(positions.iter().map(|&i| self.point(i))).concat(),
            members: positions.iter().map(|&i| self.members[i]).collect(),
            fresh: positions.partition_point(|&i| i < self.fresh),
            ..*self
        }
    }

    /// The positions of each part. Near points share one, for as long as `cuts` remain.
    fn cut(&self, cuts: usize) -> Vec<Vec<usize>> {
        let all = Vec::from_iter(0..self.len());
        if cuts > 0 {
            let k = self.len().div_ceil(PART_POINTS).min(MAX_PARTS);
            let sample =
                Vec::from_iter(all.iter().copied().step_by((self.len() / (k * 128)).max(1)));
            let centroids =
                Centroids::train_for(self.width, &self.part(&sample).points, k, 5, cuts as u64);
            let parts = kmeans::members(centroids.count(), &centroids.assign(&self.points));
            if parts.iter().all(|part| part.len() < self.len()) {
                return parts;
            }
        }
        all.chunks(PART_POINTS).map(<[usize]>::to_vec).collect()
    }
}

/// A short hash of an original point, by which its exact copies are known.
pub(crate) fn fingerprint(point: &[f32]) -> u16 {
    xxh3_64(bytemuck::cast_slice(point)) as u16
}

/// Whether a point is too short for its distances to say what code it needs, so that it gets the
/// finest. Only under dot can its scores still be told apart.
fn underflows(space: &Space, point: &[f32]) -> bool {
    space.metric() == Metric::Dot
        && dense::dot(Isa::best(), point, point) < f32::MIN_POSITIVE
        && point.iter().any(|&value| value != 0.0)
}

fn distance(a: &[f32], b: &[f32]) -> f32 {
    dense::squared_distance(Isa::best(), a, b).sqrt()
}

fn encode(anchors: &Anchors, first_free: AnchorId, mut group: Group, cuts: usize) -> Encoded {
    if group.fresh * group.len() <= MAX_PAIRS {
        let (mut neighbourhoods, nearest_fresh) =
            density::survey(&group, &Vec::from_iter(0..group.fresh));
        if group.is_in_region && anchors.space().metric() != Metric::Dot {
            shells::mark(anchors.space(), &mut group, &mut neighbourhoods);
        }
        let too_coarse = too_coarse(&group, &neighbourhoods, &nearest_fresh);
        let doubted = match group.is_in_region {
            true => ties::mark(anchors.space(), &group, &mut neighbourhoods),
            false => Vec::new(),
        };
        let is_hard = neighbourhoods.iter().map(|around| around.is_hard).collect();
        let encoded = placement::encode(anchors, first_free, &group, &neighbourhoods);
        return Encoded { too_coarse, doubted, is_hard, ..encoded };
    }
    let mut parts = group.cut(cuts);
    parts.retain(|part| part.first().is_some_and(|&first| first < group.fresh));
    let encode_part =
        |part: &Vec<usize>| encode(anchors, first_free, group.part(part), cuts.saturating_sub(1));
    let outcomes: Vec<_> = parts.par_iter().map(encode_part).collect();
    let (codes, is_hard) = (vec![Vec::new(); group.fresh], vec![false; group.fresh]);
    let mut whole = Encoded { codes, is_hard, ..Encoded::default() };
    for (part, mut outcome) in parts.into_iter().zip(outcomes) {
        outcome.renumber(first_free + whole.anchors.len() as AnchorId);
        whole.anchors.extend(outcome.anchors);
        whole.too_coarse.extend(outcome.too_coarse);
        whole.doubted.extend(outcome.doubted);
        for (position, coded) in
            part.into_iter().zip(outcome.codes.into_iter().zip(outcome.is_hard))
        {
            (whole.codes[position], whole.is_hard[position]) = coded;
        }
    }
    whole
}

/// The settled codes that fresh points have crowded. Only those near one are surveyed, and only if
/// that one can bear little error itself.
fn too_coarse(
    group: &Group,
    fresh: &[Neighbourhood],
    nearest_fresh: &[(f32, usize)],
) -> Vec<usize> {
    let exceeds = |i: usize, tolerance: f32| group.members[i].error > group.slack * tolerance;
    let suspect = |&i: &usize| {
        let (distance, nearest) = nearest_fresh[i];
        let distance = distance.sqrt().min(group.distance_without_huge.unwrap_or(f32::INFINITY));
        exceeds(i, density::least_tolerance(distance) / group.fineness_of(i))
            && exceeds(i, LIKENESS * fresh[nearest].tolerance)
    };
    let suspects: Vec<_> = (group.fresh..group.len()).filter(suspect).collect();
    too_coarse_among(group, &suspects, MAX_CUTS)
}

/// Those of the `suspects`, which rise, whose codes are too coarse. Many are surveyed in parts.
fn too_coarse_among(group: &Group, suspects: &[usize], cuts: usize) -> Vec<usize> {
    if suspects.len() * group.len() <= MAX_PAIRS {
        let surveyed = suspects.iter().zip(density::survey(group, suspects).0);
        return surveyed
            .filter(|(i, around)| group.members[**i].error > group.slack * around.tolerance)
            .map(|(&i, _)| group.members[i].position)
            .collect();
    }
    let in_part = |part: &Vec<usize>| {
        let is_suspect = |&at: &usize| suspects.binary_search(&part[at]).is_ok();
        let suspects = Vec::from_iter((0..part.len()).filter(is_suspect));
        too_coarse_among(&group.part(part), &suspects, cuts.saturating_sub(1))
    };
    group.cut(cuts).par_iter().flat_map_iter(in_part).collect()
}
