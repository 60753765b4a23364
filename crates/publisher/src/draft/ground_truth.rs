//! The exact nearest neighbours of a few of a region's own records, for its recall check.

use std::collections::BTreeSet;
use std::iter::{once, repeat_n};
use std::sync::Arc;

use cellsync_codec::{Probes, Space, least_sample, probes, trial_probes, weak_probes};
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
    /// The queries of the [trial](super::trial), until they are [taken](GroundTruth::take_trial).
    trial: Vec<Probes>,
    /// The serial numbers of originals that stand for the rest. Where many tie, those may be rivals too.
    sampled: Vec<u128>,
    nearest: Nearest,
    /// How many nearest originals each query needs.
    depths: Vec<usize>,
    /// The lowest serial number that each query is asked of.
    floors: Vec<u128>,
    width: usize,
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
        // Long vectors need more blocks for each half to show its weak directions.
        let (space, tuning) = (shared.space.clone(), &shared.tuning);
        let entries: u64 = originals.runs().iter().map(|run| run.entries).sum();
        let needed = 5 * least_sample(&space) * blocks.len() / (2 * entries as usize).max(1);
        let read = QUERIES.max(needed.min(tuning.batch_bytes / tuning.block_bytes));
        let read = originals.read(blobs, spread(&blocks, read)).await?;
        let mut truth = shared.offload(move || GroundTruth::of_sample(&space, &read)).await?;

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

    fn of_sample(space: &Space, read: &[Entry]) -> Result<GroundTruth> {
        let points = |some| points_of(space, &spread(some, SAMPLED.max(2 * least_sample(space))));
        let mut trial = trial_probes(space, &points(read)?);
        // The last few records that an older kind leaves would hide the weak directions of its successors.
        let newer = &read[read.len() / 2..];
        let of_newer = weak_probes(space, &points(newer)?);
        let newer_count = of_newer.as_ref().map_or(0, |it| it.points.len() / space.width());
        trial.extend(of_newer);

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
        let mut floors = vec![0; depths.len() - newer_count];
        floors.resize(depths.len(), newer.first().map_or(0, |entry| entry.0));
        let (nearest, width) = (vec![Vec::new(); depths.len()], space.width());
        Ok(GroundTruth { queries, trial, sampled, nearest, depths, floors, width })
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
            let asked = candidates.into_iter().map(|at| at as usize);
            let scored = asked.filter(|&at| originals[at].0 >= self.floors[number]).map(score);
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
        self.floors.truncate(checked);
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
