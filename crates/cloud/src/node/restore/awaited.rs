//! What a node knows of whether its store is a copy that awaits its restore.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_store::log::Coalesced;

use crate::Result;
use crate::node::Cloud;

#[derive(Default)]
pub(crate) struct AwaitedRestore {
    /// Once the node has found the store open, it doesn't ask again.
    is_over: AtomicBool,
    looks: Coalesced<Result<bool>>,
}

impl AwaitedRestore {
    pub fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }
}

impl Cloud {
    /// Whether the store is a copy that awaits its restore. It sees every restore that has returned.
    pub async fn is_unrestored(&self) -> Result<bool> {
        let awaited = &self.awaited_restore;
        let is_copy =
            !awaited.is_over() && awaited.looks.run(|| self.context.store.is_unrestored()).await?;
        awaited.is_over.fetch_or(!is_copy, Relaxed);
        Ok(is_copy)
    }
}
