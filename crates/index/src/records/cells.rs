//! Each row's cell, in one small blob for each block. An epoch rewrites these and nothing else.

use std::sync::Arc;

use cellsync_codec::Cell;

use super::kind;
use super::pages::BLOCK_ROWS;
use crate::Result;
use crate::blob_store::{Blob, BlobId, BlobStore};

/// Immutable once shared, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub(super) struct Cells {
    /// A block without a live row needs none.
    blocks: Arc<Vec<Option<Blob>>>,
}

impl Cells {
    pub fn load(store: &BlobStore) -> Cells {
        let mut cells = Cells::default();
        store.blobs(kind::CELLS).for_each(|(block, blob)| cells.set(block, Some(blob)));
        cells
    }

    pub fn set(&mut self, block: u32, blob: Option<Blob>) {
        let blocks = Arc::make_mut(&mut self.blocks);
        blocks.resize(blocks.len().max(block as usize + 1), None);
        blocks[block as usize] = blob;
    }

    /// A block's cells by row, unless they are damaged. It checks them each time.
    pub fn of_block(&self, block: u32) -> Option<&[Cell]> {
        match self.blocks.get(block as usize) {
            Some(Some(blob)) => bytemuck::try_cast_slice(blob.checked()?).ok(),
            _ => Some(&[]),
        }
    }

    /// [`Cells::of_block`], for every block.
    pub fn by_block(&self) -> Vec<Option<&[Cell]>> {
        (0..self.blocks.len() as u32).map(|block| self.of_block(block)).collect()
    }

    pub fn write(&mut self, block: u32, cells: &[Cell], store: &mut BlobStore) -> Result<()> {
        debug_assert!(cells.len() <= BLOCK_ROWS as usize);
        let id = BlobId { kind: kind::CELLS, number: block };
        self.set(block, Some(store.put_blob(id, bytemuck::cast_slice(cells))?));
        Ok(())
    }

    pub fn remove(&mut self, block: u32, store: &mut BlobStore) {
        store.remove(BlobId { kind: kind::CELLS, number: block });
        self.set(block, None);
    }
}
