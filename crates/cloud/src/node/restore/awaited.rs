//! What a node knows of whether its store still awaits a restore.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::log::{Coalesced, Log, State};
use crate::node::Cloud;
use crate::store::{Store, Unrestored};
use crate::{Error, Result};

/// A store never becomes a copy under a running node. So once it is open, this asks it nothing more.
#[derive(Default)]
pub(crate) struct AwaitedRestore {
    is_over: AtomicBool,
    looks: Coalesced<Result<bool>>,
}

impl AwaitedRestore {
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

impl Cloud {
    /// There is none if no restore is to come. It lists the logs of an untouched copy.
    pub async fn unrestored(&self) -> Result<Option<Unrestored>> {
        if self.awaited_restore.is_over() {
            return Ok(None);
        }
        let found = self.read_unrestored().await?;
        self.awaited_restore.is_over.fetch_or(found.is_none(), Relaxed);
        Ok(found)
    }

    /// The same by the store alone. A mark that has lapsed is removed.
    pub(super) async fn read_unrestored(&self) -> Result<Option<Unrestored>> {
        let store = &self.context.store;
        let found = store.unrestored().await?;
        if found == Some(Unrestored::Written) && self.has_earlier_release_written().await? {
            return store.mark_restored().await.map(|()| None);
        }
        Ok(found)
    }

    /// Whether a log ends in a slot that an earlier release has added to the copy.
    async fn has_earlier_release_written(&self) -> Result<bool> {
        let Some(copied) = self.context.store.copied_ends().await? else { return Ok(false) };
        for region in &self.control.refresh().await?.state.regions {
            let log = self.region(region);
            if ends_in_earlier_release(log.log(), copied.region_slot(region)).await? {
                return Ok(true);
            }
        }
        ends_in_earlier_release(&self.control, copied.control_slot).await
    }
}

/// The slots of earlier releases lack the store's time.
async fn ends_in_earlier_release<S: State>(log: &Log<S>, copied_slot: u64) -> Result<bool> {
    let check = async {
        Ok(log.refresh().await?.slot > copied_slot
            && log.last_written().await?.is_some_and(|last| last.store_ms.is_none()))
    };
    match check.await {
        Err(Error::Damaged(_)) => Ok(false),
        found => found,
    }
}
