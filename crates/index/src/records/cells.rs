//! Each row's cell, in one small blob for each stripe. An epoch rewrites these and nothing else.

use std::sync::Arc;

use cellsync_codec::Cell;

use super::kind;
use super::pages::STRIPE_ROWS;
use crate::Result;
use crate::blob_store::{Blob, BlobId, BlobStore};

/// Immutable once shared, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub(super) struct Cells {
    /// A stripe without a live row needs none.
    stripes: Arc<Vec<Option<Blob>>>,
}

impl Cells {
    pub fn load(store: &BlobStore) -> Cells {
        let mut cells = Cells::default();
        store.blobs(kind::CELLS).for_each(|(stripe, blob)| cells.set(stripe, Some(blob)));
        cells
    }

    pub fn set(&mut self, stripe: u32, blob: Option<Blob>) {
        let stripes = Arc::make_mut(&mut self.stripes);
        stripes.resize(stripes.len().max(stripe as usize + 1), None);
        stripes[stripe as usize] = blob;
    }

    /// A stripe's cells by row, unless they are damaged. It checks them each time.
    pub fn of_stripe(&self, stripe: u32) -> Option<&[Cell]> {
        match self.stripes.get(stripe as usize) {
            Some(Some(blob)) => bytemuck::try_cast_slice(blob.checked()?).ok(),
            _ => Some(&[]),
        }
    }

    /// [`Cells::of_stripe`], for every stripe.
    pub fn by_stripe(&self) -> Vec<Option<&[Cell]>> {
        (0..self.stripes.len() as u32).map(|stripe| self.of_stripe(stripe)).collect()
    }

    pub fn write(&mut self, stripe: u32, cells: &[Cell], store: &mut BlobStore) -> Result<()> {
        debug_assert!(cells.len() <= STRIPE_ROWS as usize);
        let id = BlobId { kind: kind::CELLS, number: stripe };
        self.set(stripe, Some(store.put_blob(id, bytemuck::cast_slice(cells))?));
        Ok(())
    }

    pub fn remove(&mut self, stripe: u32, store: &mut BlobStore) {
        store.remove(BlobId { kind: kind::CELLS, number: stripe });
        self.set(stripe, None);
    }
}
