//! The exact nearest neighbours of a few of a region's own records, for its recall check.

use std::collections::BTreeSet;
use std::iter::{once, repeat_n};
use std::sync::Arc;

use cellsync_codec::{Probes, Space, least_sample, probes, trial_probes};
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

/// What a ground truth is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Check,
    /// A [trial](super::trial), and then the check.
    Trial,
}

pub struct GroundTruth {
    /// Some of the region's own points, and then any [`probes`].
    pub queries: Arc<[Probes]>,
    /// Further queries, until they are [taken](GroundTruth::take_trial).
    trial: Vec<Probes>,
    /// The serial numbers of originals that stand for the rest. Where many tie, those may be rivals too.
    sampled: Vec<u128>,
    nearest: Nearest,
    /// How many nearest originals each query needs.
    depths: Vec<usize>,
    width: usize,
}

impl GroundTruth {
    /// Chooses its queries among all `originals`, and searches those below the serial number `end`.
    pub async fn new(
        shared: &Shared,
        blobs: &Blobs,
        originals: &Tree,
        end: u64,
        purpose: Purpose,
    ) -> Result<GroundTruth> {
        let blocks = originals.block_ranges(blobs).await?;
        let (space, mut read) = (shared.space.clone(), QUERIES);
        if purpose == Purpose::Trial {
            // Long vectors need more blocks to show their weak directions. Half as many again is ample.
            let entries: u64 = originals.runs().iter().map(|run| run.entries).sum();
            let needed = 3 * least_sample(&space) * blocks.len() / (2 * entries as usize).max(1);
            read = read.max(needed.min(shared.tuning.batch_bytes / shared.tuning.block_bytes));
        }
        let read = originals.read(blobs, spread(&blocks, read)).await?;
        let mut truth =
            shared.offload(move || GroundTruth::of_sample(&space, &read, purpose)).await?;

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

    fn of_sample(space: &Space, read: &[Entry], purpose: Purpose) -> Result<GroundTruth> {
        let mut trial = Vec::new();
        if purpose == Purpose::Trial {
            let sample = spread(read, SAMPLED.max(2 * least_sample(space)));
            trial = trial_probes(space, &points_of(space, &sample)?);
        }
        let sample = &spread(read, SAMPLED);
        let probes = probes(space, &points_of(space, sample)?);
        let sampled = sample.iter().map(|entry| entry.0).filter(|_| !probes.is_empty()).collect();
        let own = Probes::new(points_of(space, &spread(sample, QUERIES))?, 1.0);
        let queries: Arc<[Probes]> = once(own).chain(probes).collect();
        let depths = queries
            .iter()
            .chain(&trial)
            .flat_map(|kind| repeat_n(kind.hidden + NEIGHBOURS, kind.points.len() / space.width()));
        let depths = Vec::from_iter(depths);
        let (nearest, width) = (vec![Vec::new(); depths.len()], space.width());
        Ok(GroundTruth { queries, trial, sampled, nearest, depths, width })
    }

    /// Those of some `originals`, which have these `points`, that are worth an [`GroundTruth::add`].
    pub fn search(&self, space: &Space, points: &[f32], originals: &[Entry]) -> Nearest {
        let kinds = self.queries.iter().chain(&self.trial);
        let (queries, width) =
            (Vec::from_iter(kinds.map(|it| &it.points[..])).concat(), self.width);
        let limit = |(found, depth): (&Vec<_>, &usize)| {
            found.get(depth - 1).map_or(f32::INFINITY, |&(distance, _)| distance)
        };
        let limits = Vec::from_iter(self.nearest.iter().zip(&self.depths).map(limit));
        let nearest = |(number, candidates): (usize, Vec<u32>)| {
            let query = &queries[number * width..][..width];
            let score = |at: usize| {
                (space.distance(query, &points[at * width..][..width]), originals[at].0)
            };
            let scored = candidates.into_iter().map(|at| score(at as usize));
            let mut found = Vec::from_iter(scored.filter(|one| one.0 <= limits[number]));
            keep_nearest(&mut found, self.depths[number]);
            found
        };
        let candidates = candidates::within(space, &queries, &limits, points);
        candidates.into_iter().enumerate().map(nearest).collect()
    }

    pub fn add(&mut self, more: Nearest) {
        for ((found, more), &depth) in self.nearest.iter_mut().zip(more).zip(&self.depths) {
            found.extend(more);
            keep_nearest(found, depth);
        }
    }

    /// Each kind of query of its trial, with the serial numbers of each query's best hits that aren't hidden.
    pub fn take_trial(&mut self) -> Vec<(Probes, Vec<Vec<u128>>)> {
        let count = |kind: &Probes| kind.points.len() / self.width;
        let checked = self.queries.iter().map(count).sum();
        self.depths.truncate(checked);
        let mut nearest = self.nearest.split_off(checked).into_iter();
        let with_hits = |kind: Probes| {
            let hits = Vec::from_iter(nearest.by_ref().take(count(&kind)).map(|mut found| {
                found.sort_by(|a, b| a.0.total_cmp(&b.0));
                found.into_iter().skip(kind.hidden).map(|(_, serial)| serial).collect()
            }));
            (kind, hits)
        };
        std::mem::take(&mut self.trial).into_iter().map(with_hits).collect()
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

/// Keeps the `depth` nearest, with the furthest of them last if there are enough.
fn keep_nearest(found: &mut Vec<(f32, u128)>, depth: usize) {
    if found.len() >= depth {
        found.select_nth_unstable_by(depth - 1, |a, b| a.0.total_cmp(&b.0));
        found.truncate(depth);
        found.shrink_to_fit();
    }
}
