//! The parts of an edition that are read whole: its cell table, anchors and centroids.

use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::kmeans::Centroids;
use cellsync_codec::{AnchorId, Anchors, Cell, CodeError, Space};
use cellsync_protocol::CellState;

use super::edition::{Edition, Original, floats};
use super::storage::{Blobs, Entry, decode};
use crate::{Error, Result};

/// How many points one thread takes at a time.
pub const POINTS_PER_TASK: usize = 512;

/// An edition's cells and anchors. It is cheap to clone.
#[derive(Clone)]
pub struct Outline {
    /// By cell.
    pub table: Arc<Vec<CellState>>,
    pub anchors: Anchors,
}

impl Outline {
    pub async fn load(blobs: &Blobs, edition: &Edition) -> Result<Outline> {
        let (trees, cache) = (&edition.trees, &blobs.cache);
        let table = async {
            if let Some(table) = cache.get(&(&trees.table, edition.cell_count(&blobs.shared.space)))
            {
                return Ok(table);
            }
            let mut table = vec![CellState::default(); edition.cell_count(&blobs.shared.space)];
            for (cell, state) in trees.table.read(blobs, vec![0..=table.len() as u128 - 1]).await? {
                table[cell as usize] = decode(&state)?;
            }
            Ok(Arc::new(table))
        };
        let anchors = async {
            if let Some(anchors) = cache.get(&trees.anchors) {
                return Ok(anchors);
            }
            let mut anchors = Anchors::new(blobs.shared.space.clone());
            for (id, anchor) in trees.anchors.read(blobs, vec![0..=u128::MAX]).await? {
                anchors
                    .insert(id as AnchorId, Bytes::copy_from_slice(&anchor))
                    .map_err(malformed)?;
            }
            Ok::<_, Error>(anchors)
        };
        let (table, anchors) = tokio::try_join!(biased; table, anchors)?;
        let outline = Outline { table, anchors };
        outline.remember(blobs, edition);
        Ok(outline)
    }

    pub fn count(&self) -> u64 {
        self.table.iter().map(|state| u64::from(state.sum.count)).sum()
    }

    /// Caches it as `edition`'s.
    pub fn remember(&self, blobs: &Blobs, edition: &Edition) {
        let (trees, cache) = (&edition.trees, &blobs.cache);
        let table_bytes = size_of_val(self.table.as_slice());
        cache.insert(&(&trees.table, self.table.len()), self.table.clone(), table_bytes);
        let anchor_bytes = trees.anchors.runs().iter().map(|run| run.bytes + 64 * run.entries);
        cache.insert(&trees.anchors, self.anchors.clone(), anchor_bytes.sum::<u64>() as usize);
    }

    /// Drops a superseded edition's outline from the cache.
    pub fn forget(blobs: &Blobs, edition: &Edition) {
        let (trees, cache) = (&edition.trees, &blobs.cache);
        cache.remove::<Arc<Vec<CellState>>>(&(
            &trees.table,
            edition.cell_count(&blobs.shared.space),
        ));
        cache.remove::<Anchors>(&trees.anchors);
    }
}

impl Edition {
    pub fn cell_count(&self, space: &Space) -> usize {
        self.centroids.map_or(1, |extent| extent.len as usize / size_of::<f32>() / space.width())
    }
}

/// Says which cell a point belongs in. It is cheap to clone.
#[derive(Clone)]
pub struct Router(pub Option<Arc<Centroids>>);

impl Router {
    pub async fn load(blobs: &Blobs, edition: &Edition) -> Result<Router> {
        let Some(extent) = edition.centroids else { return Ok(Router(None)) };
        let shared = &blobs.shared;
        // Named by content, so that all regions on one epoch share a copy.
        if let Some(router) = blobs.cache.get(&extent.checksum) {
            return Ok(router);
        }
        let (width, bytes) = (shared.space.width(), blobs.read_one(extent).await?);
        let centroids = shared.offload(move || Centroids::new(width, floats(&bytes))).await;
        let router = Router(Some(Arc::new(centroids)));
        blobs.cache.insert(&extent.checksum, router.clone(), extent.len as usize * 3 / 2);
        Ok(router)
    }

    /// The cell of each of `points`.
    pub fn cells(&self, width: usize, points: &[f32]) -> Vec<Cell> {
        match &self.0 {
            Some(centroids) => centroids.assign(points).iter().map(|near| near.0 as Cell).collect(),
            None => vec![0; points.len() / width],
        }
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
    let unusable = |error| Error::Damaged(format!("the stored record {id:?} is unusable: {error}"));
    space.project(&floats(vector), point).map_err(unusable)
}

pub fn malformed(_: CodeError) -> Error {
    Error::Damaged("a published code or anchor is malformed".into())
}
