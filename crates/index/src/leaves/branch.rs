//! Leaves, and the branches that a search finds them through.
//!
//! A branch is to its leaves' centroids what a leaf is to its records: one-bit codes around a centroid.
//! Its blob holds:
//!
//! | Bytes | Content |
//! | --- | --- |
//! | whole blocks | the codes of the leaves' centroids, for squared distance |
//! | as many again, under dot | the same, for the product |
//! | a multiple of 64 each | the coordinates of its own centroid, then of each leaf's |
//! | 20 each | the [`Head`] of its own centroid, then of each leaf's |
//! | 4 | how many leaves it has |

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use cellsync_codec::{Metric, Space};
use cellsync_kernels::signs::{LANES, block_bytes};

use super::centroid::{Centroid, Encoder, Shape, aligned};
use super::points::Points;
use super::posting_list::{Blocks, PostingList};
use crate::blob_store::{Blob, Check, Trust};
use crate::planes::Cover;
use crate::records::{Records, Row};

/// Some records around one centroid.
#[derive(Clone, Debug)]
#[repr(C, align(64))]
pub(crate) struct Leaf {
    pub centroid: Centroid,
    pub number: u32,
    /// One for each of `blobs`.
    checks: [Check; 2],
    radius: Radius,
    /// Two [`PostingList`]s: the *base*, and a short or empty *delta* that takes inserts so that the
    /// base needn't be written again.
    pub blobs: [Bytes; 2],
}

/// The bits of [`Leaf::radius`], or of NaN. It is never stored, so it can't fall behind the codes.
#[derive(Debug)]
struct Radius(AtomicU32);

impl Default for Radius {
    fn default() -> Radius {
        Radius(AtomicU32::new(f32::NAN.to_bits()))
    }
}

impl Clone for Radius {
    fn clone(&self) -> Radius {
        Radius(AtomicU32::new(self.0.load(Relaxed)))
    }
}

impl Leaf {
    /// Positions in [`Leaf::blobs`].
    pub const BASE: usize = 0;
    pub const DELTA: usize = 1;

    /// A leaf whose blobs are yet to be attached.
    pub fn bare(number: u32, centroid: Centroid) -> Leaf {
        let (checks, radius, blobs) = Default::default();
        Leaf { centroid, number, checks, radius, blobs }
    }

    /// Takes one of its blobs from where that lies, or does without it. It must have no new row.
    pub fn set(&mut self, which: usize, blob: Option<Blob>) {
        (self.blobs[which], self.checks[which]) = blob.map(Blob::into_parts).unwrap_or_default();
    }

    /// Takes a list that has just been written, and has this `radius`. The leaf's radius stays known,
    /// or the next search would have to fetch its base from the disk.
    pub fn put(&mut self, which: usize, blob: Option<Blob>, radius: f32) {
        self.set(which, blob);
        let others = if self.blobs[1 - which].is_empty() { Some(0.0) } else { self.radius() };
        *self.radius.0.get_mut() = others.map_or(f32::NAN, |it| it.max(radius)).to_bits();
    }

    /// A distance from its centroid that no row exceeds, once it has been learnt.
    #[inline]
    pub fn radius(&self) -> Option<f32> {
        Some(f32::from_bits(self.radius.0.load(Relaxed))).filter(|radius| !radius.is_nan())
    }

    /// Reads its radius from its codes. Returns false if they are damaged.
    pub fn learn_radius(&self, records: &Records) -> bool {
        let space = records.anchors().space();
        let [base, delta] = self.lists(space.width()).map(|list| list.radius(space));
        // The check comes last, since a page may fail as it is read.
        let is_intact = self.is_intact(Trust::NONE);
        if is_intact {
            self.radius.0.store(base.max(delta).to_bits(), Relaxed);
        }
        is_intact
    }

    #[inline]
    pub fn is_intact(&self, trust: Trust) -> bool {
        self.is_list_intact(Leaf::BASE, trust) && self.is_list_intact(Leaf::DELTA, trust)
    }

    #[inline]
    pub fn is_list_intact(&self, which: usize, trust: Trust) -> bool {
        self.blobs[which].is_empty() || self.checks[which].passes(&self.blobs[which], trust)
    }

    #[inline]
    pub fn list(&self, which: usize, width: usize) -> PostingList<'_> {
        PostingList::new(&self.blobs[which], width)
    }

    #[inline]
    pub fn lists(&self, width: usize) -> [PostingList<'_>; 2] {
        self.blobs.each_ref().map(|blob| PostingList::new(blob, width))
    }

    /// Its rows, live or dead.
    pub fn members(&self, width: usize) -> impl Iterator<Item = Row> {
        self.lists(width).into_iter().flat_map(PostingList::members)
    }

    /// How many rows it has, live or dead.
    pub fn len(&self, width: usize) -> usize {
        self.lists(width).iter().map(|list| list.rows.len()).sum()
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Head {
    number: u32,
    shape: Shape,
}

/// Some leaves that lie near each other.
#[derive(Clone, Debug)]
pub(crate) struct Branch {
    pub centroid: Centroid,
    pub number: u32,
    blob: Bytes,
    check: Check,
    by_distance: Bytes,
    by_product: Bytes,
    /// The positions of the leaves that are [loose](Shape::is_loose).
    pub loose: Vec<u32>,
    /// By rising number.
    pub leaves: Vec<Leaf>,
    /// Its planes. With them, its leaves' centroids are checked copies on the heap.
    pub cover: Option<Cover>,
}

impl Branch {
    /// The blob of a branch of one leaf or more.
    pub fn write(space: &Space, number: u32, leaves: &[Leaf]) -> Vec<u8> {
        let points = Points::of_centroids(space.width(), leaves.iter());
        let mut centroid = Centroid::of(space.metric(), points.iter());
        if space.metric() == Metric::Dot {
            centroid.shape.variance +=
                leaves.iter().map(|leaf| leaf.centroid.shape.variance).fold(0.0, f32::max);
        }
        let mut blob = Vec::new();
        for metric in metrics(space) {
            let mut encoder = Encoder::new(&centroid, space.width(), *metric);
            let mut blocks = Blocks::new(space.width());
            points.iter().for_each(|point| blocks.encode(&mut encoder, point));
            blob.append(&mut blocks.bytes);
        }
        let own = Leaf::bare(number, centroid);
        let all = || [&own].into_iter().chain(leaves);
        for leaf in all() {
            blob.extend_from_slice(&leaf.centroid.coordinates);
        }
        for leaf in all() {
            let head = Head { number: leaf.number, shape: leaf.centroid.shape };
            blob.extend_from_slice(bytemuck::bytes_of(&head));
        }
        blob.extend((leaves.len() as u32).to_le_bytes());
        blob
    }

    /// Reads an aligned blob without copying it. The leaves come bare.
    pub fn read(space: &Space, blob: &Bytes) -> Option<Branch> {
        let (body, count) = blob.split_last_chunk()?;
        let count = u32::from_le_bytes(*count) as usize;
        let heads_at = body.len().checked_sub((count + 1) * size_of::<Head>())?;
        let heads: &[Head] = bytemuck::try_cast_slice(&body[heads_at..]).ok()?;
        let mut rest = blob.slice(..heads_at);
        let mut take = |bytes| (bytes <= rest.len()).then(|| rest.split_to(bytes));

        let codes = count.div_ceil(LANES) * block_bytes(space.width());
        let by_distance = take(codes)?;
        let by_product = take(codes * (metrics(space).len() - 1))?;
        let mut leaves = heads.iter().map(|&Head { number, shape }| {
            Some(Leaf::bare(
                number,
                Centroid { shape, coordinates: take(shape.bytes(space.width()))? },
            ))
        });
        let Leaf { centroid, number, .. } = leaves.next()??;
        let leaves: Vec<Leaf> = leaves.collect::<Option<_>>()?;
        let loose = (0..).zip(&leaves).filter(|(_, leaf)| leaf.centroid.shape.is_loose());
        let loose = loose.map(|(position, _)| position).collect();
        let (blob, check) = (blob.clone(), Check::of(blob));
        let cover = None;
        Some(Branch {
            centroid,
            number,
            blob,
            check,
            by_distance,
            by_product,
            loose,
            leaves,
            cover,
        })
    }

    /// [`Branch::read`] of a blob that was written for `leaves`, with their blobs attached.
    pub fn read_for(space: &Space, blob: &Bytes, leaves: &[Leaf]) -> Option<Branch> {
        let mut branch = Branch::read(space, blob)?;
        let same = |(read, leaf): (&mut Leaf, &Leaf)| {
            read.blobs.clone_from(&leaf.blobs);
            read.checks.clone_from(&leaf.checks);
            read.radius.clone_from(&leaf.radius);
            read.number == leaf.number
        };
        let complete = branch.leaves.len() == leaves.len();
        (complete && branch.leaves.iter_mut().zip(leaves).all(same)).then_some(branch)
    }

    /// Takes any planes that were made for it or for its forerunner, unless it is damaged.
    pub fn covered(mut self, cover: Option<Cover>) -> Branch {
        let Some(mut cover) = cover else { return self };
        let coordinates = self.leaves.iter().map(|leaf| &leaf.centroid.coordinates[..]);
        let mut copy = aligned(&Vec::from_iter(coordinates).concat());
        if self.is_intact(Trust::NONE) {
            for Leaf { centroid, .. } in &mut self.leaves {
                centroid.coordinates = copy.split_to(centroid.coordinates.len());
            }
            cover.review(&self.leaves);
            self.cover = Some(cover);
        }
        self
    }

    /// Whether its own blob is still as it was read.
    pub fn is_intact(&self, trust: Trust) -> bool {
        self.check.passes(&self.blob, trust)
    }

    /// The blocks of the codes of its leaves' centroids.
    #[inline]
    pub fn codes(&self, metric: Metric) -> &[u8] {
        if metric == Metric::Dot { &self.by_product } else { &self.by_distance }
    }
}

/// Records are placed by squared distance, whatever they are searched by.
fn metrics(space: &Space) -> &'static [Metric] {
    if space.metric() == Metric::Dot { &[Metric::L2, Metric::Dot] } else { &[Metric::L2] }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_branch_reads_back_and_a_damaged_one_never_panics(
            offsets in prop::collection::vec(0.0_f32..20.0, 1..40),
            dot: bool,
            damage: (prop::sample::Index, u8),
        ) {
            let space = Space::new(64, if dot { Metric::Dot } else { Metric::L2 }, 1).unwrap();
            // The greater offsets make tight leaves, whose centroids are floats.
            let leaf = |(number, offset): (u32, &f32)| {
                let members = [[offset - 1.0; 64], [offset + 1.0; 64]];
                Leaf::bare(number, Centroid::of(space.metric(), members.iter().map(|m| &m[..])))
            };
            let leaves: Vec<Leaf> = (1..).zip(&offsets).map(leaf).collect();
            let mut blob = Branch::write(&space, 0, &leaves);
            let branch = Branch::read_for(&space, &aligned(&blob), &leaves).unwrap();
            for (read, leaf) in branch.leaves.iter().zip(&leaves) {
                prop_assert_eq!(&read.centroid.coordinates, &leaf.centroid.coordinates);
            }

            let at = damage.0.index(blob.len());
            blob[at] ^= damage.1;
            for bytes in [&blob[..], &blob[..at]] {
                let read = Branch::read(&space, &aligned(bytes));
                prop_assert!(read.is_none_or(|branch| branch.leaves.len() <= bytes.len() / 64));
                let list = PostingList::new(bytes, 64);
                prop_assert!((0..list.rows.len().div_ceil(LANES)).all(|at| !list.block(at).1.is_empty()));
            }
        }
    }
}
