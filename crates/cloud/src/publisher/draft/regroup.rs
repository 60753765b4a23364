//! Moving a region to a new epoch. Every record keeps its code, and some change cell.

use std::sync::Arc;

use cellsync_codec::{Anchors, Cell, CellSum};
use cellsync_protocol::{CellState, Moves};
use rayon::prelude::*;

use super::Draft;
use crate::Result;
use crate::publisher::edition::{Coded, IdHash, Place};
use crate::publisher::outline::{POINTS_PER_TASK, Router, malformed, points};
use crate::publisher::storage::{
    Entry, Piece, RunWriter, Spill, Tree, decode, decode_each, encode,
};

/// How many epochs back a device can jump from.
const KEPT_EPOCH_ENDS: usize = 8;

/// One record's move. There is one in memory for every record of the region.
struct Move {
    id: IdHash,
    digest: u64,
    serial: u64,
    from: Cell,
    to: Cell,
}

/// The records so far, by their new cells.
struct Regrouped {
    spill: Spill,
    moves: Vec<Move>,
}

impl Draft {
    /// Does nothing if `epoch` is not a later one, or so old that it is no longer kept.
    pub(super) async fn regroup(&mut self, epoch: u32) -> Result<()> {
        let (blobs, shared) = (self.blobs.clone(), self.blobs.shared.clone());
        if epoch <= self.epoch {
            return Ok(());
        }
        let Some(centroids) = shared.centroids(epoch).await?.map(Arc::new) else { return Ok(()) };
        self.epoch = epoch;
        self.edition.centroids = Some(self.writer.add(bytemuck::cast_slice(centroids.centres())));

        let moves = Vec::with_capacity(self.edition.manifest.count as usize);
        let mut regrouped = Regrouped { spill: Spill::new(shared.clone()), moves };
        let mut scan = self.edition.trees.cells.scan(0, shared.tuning.batch_bytes / 4);
        let mut next = scan.next(&blobs).await?;
        while let Some(entries) = next {
            let (router, anchors) = (Router(Some(centroids.clone())), self.outline.anchors.clone());
            let routed = shared.offload(move || regrouped.add(&router, &anchors, &entries));
            (regrouped, next) = tokio::try_join!(biased; routed, scan.next(&blobs))?;
        }
        let Regrouped { spill, moves } = regrouped;
        self.edition.trees.cells =
            self.write_cells(shared.offload(|| spill.finish()).await?).await?;
        let (moves, coded) = shared.offload(move || sort_and_encode(moves)).await;
        self.pack.moves = Some(coded);

        let mut table =
            vec![CellState { version: self.version, sum: CellSum::default() }; centroids.count()];
        let mut catalog = RunWriter::default();
        for &Move { id, digest, serial, to, .. } in &moves {
            table[usize::from(to)].sum.add(digest);
            catalog.push(&mut self.writer, id.0, Some(&encode(&Place { cell: to, serial })));
        }
        let catalog = Tree::from(catalog.finish(&mut self.writer));
        let old_catalog = std::mem::replace(&mut self.edition.trees.catalog, catalog);
        let ends = &mut self.edition.epoch_ends;
        ends.push((self.edition.manifest.version, old_catalog));
        ends.drain(..ends.len().saturating_sub(KEPT_EPOCH_ENDS));
        (self.outline.table, self.edition.trees.table) = (Arc::new(table), Tree::default());
        self.writer.hand_over().await
    }

    async fn write_cells(&mut self, pieces: Vec<Piece>) -> Result<Tree> {
        let shared = self.blobs.shared.clone();
        let (mut run, mut pieces) = (RunWriter::default(), pieces.into_iter().peekable());
        while let Some(cell) = pieces.peek().map(|piece| piece.cell) {
            let of_cell: Vec<_> =
                std::iter::from_fn(|| pieces.next_if(|piece| piece.cell == cell)).collect();
            let loaded = shared.offload(move || Piece::load(&of_cell)).await?;
            let records = loaded.iter().flat_map(|(_, bytes)| decode_each(bytes));
            let mut records: Vec<(IdHash, &[u8])> = records.collect::<Result<_>>()?;
            records.sort_unstable_by_key(|record| record.0);
            for (id, coded) in records {
                run.push(&mut self.writer, id.within(cell), Some(coded));
            }
            self.writer.relieve().await?;
        }
        Ok(run.finish(&mut self.writer).into())
    }
}

impl Regrouped {
    fn add(mut self, router: &Router, anchors: &Anchors, entries: &[Entry]) -> Result<Regrouped> {
        let to_point = |(_, coded): &Entry, point: &mut [f32]| {
            anchors.decode(decode::<Coded>(coded)?.record.code, point).map_err(malformed)
        };
        let width = anchors.space().width();
        let route = |some| Ok(router.cells(width, &points(width, some, to_point)?));
        let cells: Vec<_> =
            entries.par_chunks(POINTS_PER_TASK).map(route).collect::<Result<_>>()?;
        for ((key, coded), to) in entries.iter().zip(cells.concat()) {
            let ((from, id), Coded { serial, record }) = (IdHash::split(*key), decode(coded)?);
            self.moves.push(Move { id, digest: record.digest(), serial, from, to });
            self.spill.push(to, &(id, serde_bytes::Bytes::new(coded)))?;
        }
        Ok(self)
    }
}

/// The moves by id, and as devices read them.
fn sort_and_encode(mut moves: Vec<Move>) -> (Vec<Move>, Moves) {
    moves.par_sort_unstable_by_key(|one| (one.id.key(), one.digest));
    let coded = Moves::encode(&Vec::from_iter(moves.iter().map(|one| (one.from, one.to))));
    moves.sort_unstable_by_key(|one| one.id);
    (moves, coded)
}
