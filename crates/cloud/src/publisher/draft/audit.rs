//! Measuring the recall that a region loses to its codes, and making them finer if that is too much.
//!
//! Crowding near fresh records is mended as they are encoded. This catches what no one group
//! shows, such as a huge region without features, where all neighbours are about equally far.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::{Anchors, CellSum, Reading, Space};
use cellsync_protocol::CellState;
use rayon::prelude::*;

use super::Draft;
use super::pack::PackDraft;
use crate::publisher::edition::{Coded, IdHash, Original, Place};
use crate::publisher::outline::{POINTS_PER_TASK, points, project};
use crate::publisher::storage::{Entry, Tree, decode};
use crate::{Error, Result};

const QUERIES: usize = 128;
/// How many of each query's nearest originals have their codes tried, itself included.
const NEIGHBOURS: usize = 33;
/// A region is measured again once this fraction of it is new.
const RENEWAL: u64 = 4;
const MOST_EXTRA_BITS: u8 = 4;

/// For each query, the distances and serial numbers of its nearest originals so far.
type Nearest = Vec<Vec<(f32, u128)>>;

impl Draft {
    /// Measures the region if enough of it is new, and corrects it in this same version.
    pub(super) async fn audit(&mut self) -> Result<()> {
        let count = self.outline.count();
        let added = self.edition.next_serial - self.edition.codes.measured_at;
        if added < (count / RENEWAL).max(self.blobs.shared.tuning.cell_records) {
            return Ok(());
        }
        self.edition.codes.measured_at = self.edition.next_serial;
        let most_loss = self.blobs.shared.tuning.most_code_loss;
        loop {
            let loss = self.measure().await?;
            let codes = &mut self.edition.codes;
            codes.loss = Some(loss);
            // A bit halves a loss that is due to the codes. One that it didn't is due to the data.
            let is_stubborn =
                codes.corrected_loss.is_some_and(|before| (0.75..1.5).contains(&(loss / before)));
            if loss <= most_loss {
                codes.corrected_loss = None;
            }
            if loss <= most_loss || is_stubborn || codes.extra_bits == MOST_EXTRA_BITS {
                return Ok(());
            }
            (codes.extra_bits, codes.corrected_loss) = (codes.extra_bits + 1, Some(loss));
            tracing::info!(loss, codes.extra_bits, "encoding a region again, more finely");
            self.encode_anew().await?;
        }
    }

    async fn measure(&mut self) -> Result<f32> {
        self.flush().await?;
        let (blobs, trees, shared) = (&self.blobs, &self.edition.trees, &self.blobs.shared);
        let blocks = trees.originals.block_ranges(blobs).await?;
        let originals = trees.originals.read(blobs, spread(&blocks, QUERIES)).await?;
        let queries = Arc::new(to_points(&shared.space, &spread(&originals, QUERIES))?);
        drop(originals);

        let mut scan = trees.originals.scan(0, shared.tuning.batch_bytes / 2);
        let (mut nearest, mut next) = (Nearest::new(), scan.next(blobs).await?);
        while let Some(originals) = next {
            let (space, queries) = (shared.space.clone(), queries.clone());
            let search = move || {
                let tasks = originals
                    .par_chunks(POINTS_PER_TASK)
                    .map(|some| search(&space, &queries, some));
                Ok::<_, Error>(tasks.collect::<Result<Vec<_>>>()?.into_iter().fold(nearest, merge))
            };
            (nearest, next) = tokio::try_join!(biased; shared.offload(search), scan.next(blobs))?;
        }

        let serials: BTreeSet<u128> = nearest.into_iter().flatten().map(|found| found.1).collect();
        let originals = trees.originals.get_many(blobs, &Vec::from_iter(serials)).await?;
        let ids = originals
            .iter()
            .map(|(_, original)| Ok(IdHash::of(decode::<Original>(original)?.id).0));
        let ids: BTreeSet<u128> = ids.collect::<Result<_>>()?;
        let places = trees.catalog.get_many(blobs, &Vec::from_iter(ids)).await?;
        let keys =
            places.iter().map(|(id, place)| Ok(IdHash(*id).within(decode::<Place>(place)?.cell)));
        let keys: BTreeSet<u128> = keys.collect::<Result<_>>()?;
        let coded = trees.cells.get_many(blobs, &Vec::from_iter(keys)).await?;
        let anchors = self.outline.anchors.clone();
        let read = move || {
            let mut coded: Vec<Coded> =
                coded.iter().map(|(_, coded)| decode(coded)).collect::<Result<_>>()?;
            coded.sort_by_key(|coded| coded.serial);
            let codes: Vec<&[u8]> = coded.iter().map(|coded| coded.record.code).collect();
            Ok(Reading::take(&anchors, &queries, &to_points(anchors.space(), &originals)?, &codes)
                .loss())
        };
        shared.offload(read).await
    }

    /// Replaces every code and anchor. Devices compare cells to reach this version.
    async fn encode_anew(&mut self) -> Result<()> {
        let trees = &mut self.edition.trees;
        for tree in
            [&mut trees.catalog, &mut trees.cells, &mut trees.anchors, &mut trees.anchor_uses]
        {
            *tree = Tree::default();
        }
        let emptied = CellState { version: self.version, sum: CellSum::default() };
        Arc::make_mut(&mut self.outline.table).fill(emptied);
        self.outline.anchors = Anchors::new(self.blobs.shared.space.clone());
        self.anchor_uses.clear();
        self.edition.record_bytes = 0;
        self.pack = PackDraft::default();
        let arrivals = self.route_all(self.edition.trees.originals.clone(), false).await?;
        self.encode(arrivals).await
    }
}

/// Up to `count` of `items`, evenly spaced.
fn spread<T: Clone>(items: &[T], count: usize) -> Vec<T> {
    let count = count.min(items.len());
    (0..count).map(|number| items[number * items.len() / count].clone()).collect()
}

fn to_points(space: &Space, originals: &[Entry]) -> Result<Vec<f32>> {
    points(space.width(), originals, |(_, original), point| project(space, original, point))
}

fn search(space: &Space, queries: &[f32], originals: &[Entry]) -> Result<Nearest> {
    let points = to_points(space, originals)?;
    let nearest = |query| {
        let scored = points.chunks(space.width()).zip(originals);
        let mut found =
            Vec::from_iter(scored.map(|(point, entry)| (space.distance(query, point), entry.0)));
        keep_nearest(&mut found);
        found
    };
    Ok(queries.chunks(space.width()).map(nearest).collect())
}

fn merge(mut nearest: Nearest, more: Nearest) -> Nearest {
    nearest.resize(more.len(), Vec::new());
    for (found, more) in nearest.iter_mut().zip(more) {
        found.extend(more);
        keep_nearest(found);
    }
    nearest
}

fn keep_nearest(found: &mut Vec<(f32, u128)>) {
    if found.len() > NEIGHBOURS {
        found.select_nth_unstable_by(NEIGHBOURS, |a, b| a.0.total_cmp(&b.0));
        found.truncate(NEIGHBOURS);
        found.shrink_to_fit();
    }
}
