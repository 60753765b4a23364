//! Moving a region to a new epoch. Every record keeps its code, and some change cell.

use std::sync::Arc;

use cellsync_codec::{Anchors, Cell, CellSum};
use cellsync_protocol::{CellState, Moves};
use cellsync_store::Result;
use rayon::prelude::*;

use super::Draft;
use crate::metadata::Router;
use crate::snapshot::{CatalogEntry, Coded, IdHash};
use crate::storage::{Chunk, Entry, RunWriter, Spill, Tree, decode, decode_each, encode};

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
struct Repartitioned {
    spill: Spill,
    moves: Vec<Move>,
}

impl Draft<'_> {
    /// Does nothing if `epoch` is not a later one, or so old that it is no longer kept.
    pub(super) async fn repartition(&mut self, epoch: u32) -> Result<()> {
        let (blobs, shared) = (self.blobs.clone(), self.shared.clone());
        if epoch <= self.epoch {
            return Ok(());
        }
        let Some(centroids) = shared.centroids(epoch).await?.map(Arc::new) else { return Ok(()) };
        self.epoch = epoch;
        self.snapshot.centroids = Some(self.writer.add(bytemuck::cast_slice(centroids.centres())));

        let moves = Vec::with_capacity(self.snapshot.manifest.count as usize);
        let mut repartitioned = Repartitioned { spill: self.new_spill(), moves };
        let mut scan = self.snapshot.trees.cells.scan(0, shared.tuning.batch_bytes / 4);
        let mut next = scan.next(&blobs).await?;
        while let Some(entries) = next {
            let (router, anchors) =
                (Router(Some(centroids.clone())), self.metadata.anchors.clone());
            let routed = shared.offload(move || repartitioned.add(&router, &anchors, &entries));
            (repartitioned, next) = tokio::try_join!(biased; routed, scan.next(&blobs))?;
            repartitioned.spill = repartitioned.spill.flush_if_large().await?;
        }
        let Repartitioned { spill, moves } = repartitioned;
        self.snapshot.trees.cells = self.write_cells(spill.finish().await?).await?;
        let (moves, coded) = shared.offload(move || sort_and_encode(moves)).await;
        self.pack.moves = Some(coded);

        let mut table =
            vec![CellState { version: self.version, sum: CellSum::default() }; centroids.count()];
        let mut catalog = RunWriter::default();
        for &Move { id, digest, serial, to, .. } in &moves {
            table[usize::from(to)].sum.add(digest);
            catalog.push(&mut self.writer, id.0, Some(&encode(&CatalogEntry { cell: to, serial })));
        }
        let catalog = Tree::from(catalog.finish(&mut self.writer));
        let old_catalog = std::mem::replace(&mut self.snapshot.trees.catalog, catalog);
        let ends = &mut self.snapshot.epoch_ends;
        ends.push((self.snapshot.manifest.version, old_catalog));
        ends.drain(..ends.len().saturating_sub(KEPT_EPOCH_ENDS));
        (self.metadata.table, self.snapshot.trees.table) = (Arc::new(table), Tree::default());
        self.writer.upload_all().await
    }

    async fn write_cells(&mut self, chunks: Vec<Chunk>) -> Result<Tree> {
        let (mut run, mut chunks) = (RunWriter::default(), chunks.into_iter().peekable());
        while chunks.peek().is_some() {
            // Whole cells, and enough of them that reading from the store takes few requests.
            let (mut batch, mut bytes) = (Vec::<Chunk>::new(), 0);
            while let Some(chunk) = chunks.next_if(|chunk| {
                bytes < self.shared.tuning.batch_bytes / 4
                    || batch.last().is_some_and(|last| last.cell == chunk.cell)
            }) {
                bytes += chunk.len;
                batch.push(chunk);
            }
            let (loaded, mut records) = (Chunk::load(&self.blobs, batch).await?, Vec::new());
            for (cell, bytes) in &loaded {
                for record in decode_each::<(IdHash, &[u8])>(bytes) {
                    records.push(record.map(|(id, coded)| (id.within(*cell), coded))?);
                }
            }
            records.sort_unstable_by_key(|record| record.0);
            for (key, coded) in records {
                run.push(&mut self.writer, key, Some(coded));
            }
            self.writer.upload_full().await?;
        }
        Ok(run.finish(&mut self.writer).into())
    }
}

impl Repartitioned {
    fn add(
        mut self,
        router: &Router,
        anchors: &Anchors,
        entries: &[Entry],
    ) -> Result<Repartitioned> {
        for ((key, coded), to) in entries.iter().zip(router.cells_of_codes(anchors, entries)?) {
            let ((from, id), Coded { serial, record }) = (IdHash::split(*key), decode(coded)?);
            self.moves.push(Move { id, digest: record.digest(), serial, from, to });
            self.spill.push(to, &(id, serde_bytes::Bytes::new(coded)));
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
