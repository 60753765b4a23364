//! The parts of a snapshot that are read whole: its cell table, anchors and centroids.

mod old_codes;

use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::kmeans::Centroids;
use cellsync_codec::{AnchorId, Anchors, Cell, CodeError, Space};
use cellsync_protocol::CellState;
use cellsync_store::{Error, Result};
use rayon::prelude::*;

use super::snapshot::{Coded, Original, Snapshot, floats};
use super::storage::{Blobs, Entry, decode};

/// How many points one thread takes at a time.
pub const POINTS_PER_TASK: usize = 512;

/// A snapshot's cells and anchors. It is cheap to clone.
#[derive(Clone)]
pub struct RegionMetadata {
    /// By cell.
    pub table: Arc<Vec<CellState>>,
    pub anchors: Anchors,
}

impl RegionMetadata {
    pub async fn load(space: &Space, blobs: &Blobs, snapshot: &Snapshot) -> Result<RegionMetadata> {
        let (trees, cache) = (&snapshot.trees, &blobs.cache);
        let cells = snapshot.cell_count(space);
        let table = async {
            let mut table = vec![CellState::default(); cells];
            for (cell, state) in trees.table.read(blobs, vec![0..=cells as u128 - 1]).await? {
                table[cell as usize] = decode(&state)?;
            }
            Ok((Arc::new(table), cells * size_of::<CellState>()))
        };
        let anchors = async {
            let mut anchors = Anchors::new(space.clone());
            for (id, anchor) in trees.anchors.read(blobs, vec![0..=u128::MAX]).await? {
                anchors
                    .insert(id as AnchorId, Bytes::copy_from_slice(&anchor))
                    .map_err(malformed)?;
            }
            Ok((anchors, anchor_bytes(snapshot)))
        };
        let table_name = (&trees.table, cells);
        let (table, anchors) = tokio::try_join!(
            biased;
            cache.get_or_load(&table_name, table),
            cache.get_or_load(&trees.anchors, anchors),
        )?;
        Ok(RegionMetadata { table, anchors })
    }

    /// That of a region with the cells of `snapshot`, and no record.
    pub fn empty(space: &Space, snapshot: &Snapshot) -> RegionMetadata {
        let table = Arc::new(vec![CellState::default(); snapshot.cell_count(space)]);
        RegionMetadata { table, anchors: Anchors::new(space.clone()) }
    }

    pub fn count(&self) -> u64 {
        self.table.iter().map(|state| u64::from(state.sum.count)).sum()
    }

    /// Caches it as `snapshot`'s.
    pub fn remember(&self, blobs: &Blobs, snapshot: &Snapshot) {
        let (trees, cache) = (&snapshot.trees, &blobs.cache);
        let table_bytes = size_of_val(self.table.as_slice());
        cache.insert(&(&trees.table, self.table.len()), self.table.clone(), table_bytes);
        cache.insert(&trees.anchors, self.anchors.clone(), anchor_bytes(snapshot));
    }

    /// Drops a superseded snapshot's metadata from the cache.
    pub fn forget(space: &Space, blobs: &Blobs, snapshot: &Snapshot) {
        let (trees, cache) = (&snapshot.trees, &blobs.cache);
        cache.remove::<Arc<Vec<CellState>>>(&(&trees.table, snapshot.cell_count(space)));
        cache.remove::<Anchors>(&trees.anchors);
    }
}

/// About the memory that a snapshot's anchors take.
fn anchor_bytes(snapshot: &Snapshot) -> usize {
    snapshot.trees.anchors.runs().iter().map(|run| (run.bytes + 64 * run.entries) as usize).sum()
}

impl Snapshot {
    pub fn cell_count(&self, space: &Space) -> usize {
        self.centroids.map_or(1, |extent| extent.len as usize / size_of::<f32>() / space.width())
    }
}

/// Says which cell a point belongs in. It is cheap to clone.
#[derive(Clone)]
pub struct Router(pub Option<Arc<Centroids>>);

impl Router {
    pub async fn load(space: &Space, blobs: &Blobs, snapshot: &Snapshot) -> Result<Router> {
        let Some(extent) = snapshot.centroids else { return Ok(Router(None)) };
        let load = async {
            let (width, bytes) = (space.width(), blobs.read_one(extent).await?);
            let centroids = move || Centroids::new(width, floats(&bytes));
            let centroids = blobs.context.host.offload(centroids).await;
            Ok((Router(Some(Arc::new(centroids))), extent.len as usize * 3 / 2))
        };
        // Named by content, so that all regions on one epoch share a copy.
        blobs.cache.get_or_load(&extent.checksum, load).await
    }

    /// The cell of each of `points`.
    pub fn cells(&self, width: usize, points: &[f32]) -> Vec<Cell> {
        match &self.0 {
            Some(centroids) => centroids.assign(points).iter().map(|near| near.0 as Cell).collect(),
            None => vec![0; points.len() / width],
        }
    }

    /// The cell of each of `entries` of a tree of cells, by its code. It uses all cores.
    pub fn cells_of_codes(&self, anchors: &Anchors, entries: &[Entry]) -> Result<Vec<Cell>> {
        let to_point = |(_, coded): &Entry, point: &mut [f32]| {
            anchors.decode(decode::<Coded>(coded)?.record.code, point).map_err(malformed)
        };
        let width = anchors.space().width();
        let route = |some| Ok(self.cells(width, &points(width, some, to_point)?));
        Ok(entries.par_chunks(POINTS_PER_TASK).map(route).collect::<Result<Vec<_>>>()?.concat())
    }
}

/// The points of `items`, end to end.
pub fn points<T>(
    width: usize,
    items: &[T],
    to_point: impl Fn(&T, &mut [f32]) -> Result<()>,
) -> Result<Vec<f32>> {
    let mut points = vec![0.0; items.len() * width];
    items
        .iter()
        .zip(points.chunks_mut(width))
        .try_for_each(|(item, point)| to_point(item, point))?;
    Ok(points)
}

/// The points of encoded [`Original`]s, end to end.
pub fn points_of(space: &Space, originals: &[Entry]) -> Result<Vec<f32>> {
    points(space.width(), originals, |(_, original), point| project(space, original, point))
}

/// Writes the point of an encoded [`Original`].
pub fn project(space: &Space, original: &[u8], point: &mut [f32]) -> Result<()> {
    let Original { id, vector, .. } = decode(original)?;
    let unusable = |error| Error::damaged(format!("the stored record {id:?} is unusable: {error}"));
    space.project(&floats(vector), point).map_err(unusable)
}

pub fn malformed(_: CodeError) -> Error {
    Error::Damaged("a published code or anchor is malformed".into())
}
