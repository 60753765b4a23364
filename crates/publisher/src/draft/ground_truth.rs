//! The exact nearest neighbours of a few of a region's own records, for its recall check.

use std::collections::BTreeSet;
use std::iter::once;
use std::sync::Arc;

use cellsync_codec::{Probes, Space, probes};
use cellsync_store::{Error, Result};
use rayon::prelude::*;

use super::candidates;
use crate::Shared;
use crate::metadata::{POINTS_PER_TASK, points_of};
use crate::storage::{Blobs, Entry, Tree};

const QUERIES: usize = 128;
/// How many originals the [`probes`] are chosen from.
const SAMPLED: usize = 2048;
/// How many of each query's nearest originals have their codes tried, itself included.
const NEIGHBOURS: usize = 33;

/// For each query, the distances and serial numbers of its nearest originals so far.
pub type Nearest = Vec<Vec<(f32, u128)>>;

pub struct GroundTruth {
    /// Some of the region's own points, and then any [`probes`].
    pub queries: Arc<[Probes]>,
    /// The serial numbers of originals that stand for the rest. Where many tie, those may be rivals too.
    sampled: Vec<u128>,
    nearest: Nearest,
}

impl GroundTruth {
    /// Chooses its queries among all `originals`, and searches those below the serial number `end`.
    pub async fn new(
        shared: &Shared,
        blobs: &Blobs,
        originals: &Tree,
        end: u64,
    ) -> Result<GroundTruth> {
        let blocks = originals.block_ranges(blobs).await?;
        let sample = spread(&originals.read(blobs, spread(&blocks, QUERIES)).await?, SAMPLED);
        let space = shared.space.clone();
        let mut truth = shared.offload(move || GroundTruth::of_sample(&space, &sample)).await?;

        let mut scan = originals.scan(0, shared.tuning.batch_bytes / 2).before(end.into());
        let mut next = scan.next(blobs).await?;
        while let Some(originals) = next {
            let space = shared.space.clone();
            let search = move || {
                // A few go first, so that each query has a limit for the rest.
                let (first, rest) = originals.split_at(originals.len().min(POINTS_PER_TASK));
                for originals in [first, rest] {
                    let search = |some| Ok(truth.search(&space, &points_of(&space, some)?, some));
                    let tasks = originals.par_chunks(POINTS_PER_TASK).map(search);
                    tasks.collect::<Result<Vec<_>>>()?.into_iter().for_each(|more| truth.add(more));
                }
                Ok::<_, Error>(truth)
            };
            (truth, next) = tokio::try_join!(biased; shared.offload(search), scan.next(blobs))?;
        }
        Ok(truth)
    }

    fn of_sample(space: &Space, sample: &[Entry]) -> Result<GroundTruth> {
        let probes = probes(space, &points_of(space, sample)?);
        let sampled = sample.iter().map(|entry| entry.0).filter(|_| !probes.is_empty()).collect();
        let own = Probes { points: points_of(space, &spread(sample, QUERIES))?, weight: 1.0 };
        let queries = once(own).chain(probes).collect();
        Ok(GroundTruth { queries, sampled, nearest: Nearest::new() })
    }

    /// Those of some `originals`, which have these `points`, that are worth an [`GroundTruth::add`].
    pub fn search(&self, space: &Space, points: &[f32], originals: &[Entry]) -> Nearest {
        let queries = Vec::from_iter(self.queries.iter().map(|kind| &kind.points[..])).concat();
        let limit = |number| {
            let furthest =
                self.nearest.get(number).and_then(|found: &Vec<_>| found.get(NEIGHBOURS - 1));
            furthest.map_or(f32::INFINITY, |&(distance, _)| distance)
        };
        let width = space.width();
        let limits = Vec::from_iter((0..queries.len() / width).map(limit));
        let nearest = |((query, &limit), candidates): ((&[f32], &f32), Vec<u32>)| {
            let score = |at: usize| {
                (space.distance(query, &points[at * width..][..width]), originals[at].0)
            };
            let scored = candidates.into_iter().map(|at| score(at as usize));
            let mut found = Vec::from_iter(scored.filter(|one| one.0 <= limit));
            keep_nearest(&mut found);
            found
        };
        let candidates = candidates::within(space, &queries, &limits, points);
        queries.chunks(width).zip(&limits).zip(candidates).map(nearest).collect()
    }

    pub fn add(&mut self, more: Nearest) {
        self.nearest.resize(more.len(), Vec::new());
        for (found, more) in self.nearest.iter_mut().zip(more) {
            found.extend(more);
            keep_nearest(found);
        }
    }

    /// The serial numbers of all the originals whose codes are to be tried, rising.
    pub fn serials(&self) -> Vec<u128> {
        let nearest = self.nearest.iter().flatten().map(|found| found.1);
        Vec::from_iter(BTreeSet::from_iter(nearest.chain(self.sampled.iter().copied())))
    }
}

/// Up to `count` of `items`, evenly spaced.
pub fn spread<T: Clone>(items: &[T], count: usize) -> Vec<T> {
    let count = count.min(items.len());
    (0..count).map(|number| items[number * items.len() / count].clone()).collect()
}

/// Keeps the nearest, with the furthest of them last if there are enough.
fn keep_nearest(found: &mut Vec<(f32, u128)>) {
    if found.len() >= NEIGHBOURS {
        found.select_nth_unstable_by(NEIGHBOURS - 1, |a, b| a.0.total_cmp(&b.0));
        found.truncate(NEIGHBOURS);
        found.shrink_to_fit();
    }
}
