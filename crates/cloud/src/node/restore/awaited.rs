//! What a node knows of whether its store still awaits a restore.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::Result;
use crate::log::Coalesced;
use crate::store::{Store, Unrestored};

/// A store never becomes a copy under a running node. So once it is open, this asks it nothing more.
#[derive(Default)]
pub(crate) struct AwaitedRestore {
    is_over: AtomicBool,
    looks: Coalesced<Result<bool>>,
}

impl AwaitedRestore {
    /// There is none if no restore is to come. It lists the logs of an untouched copy.
    pub async fn check(&self, store: &Store) -> Result<Option<Unrestored>> {
        if self.is_over() {
            return Ok(None);
        }
        let found = store.unrestored().await?;
        self.is_over.fetch_or(found.is_none(), Relaxed);
        Ok(found)
    }

    /// Whether a restore is still to come, at the cost of one shared read. It sees any that has
    /// returned, unless an earlier release made that.
    pub async fn check_mark(&self, store: &Store) -> Result<bool> {
        let has_mark = self.looks.run(|| store.has_unrestored_mark()).await?;
        self.is_over.fetch_or(!has_mark, Relaxed);
        Ok(has_mark)
    }

    pub fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }
}
