//! Taking back what was published from slots that the region's log has lost, and taking lost editions
//! back from a backup.

use std::ops::RangeInclusive;

use cellsync_store::Result;
use cellsync_store::log::{Log, Mended, Mending, Tip};
use object_store::path::Path;

use super::Publication;
use super::snapshot::Snapshot;
use super::storage::unless_damaged;

impl Publication {
    /// Takes from a backup the editions that the store has lost or damaged. Newer ones than the store's
    /// must lead on to the `kept` slots of the region's log, or they may have records that were erased.
    pub async fn mend(
        &self,
        mending: Mending<'_>,
        kept: Option<RangeInclusive<u64>>,
    ) -> Result<Mended> {
        let theirs =
            Log::<Snapshot>::new(mending.backup.clone(), self.folder.clone().join("editions"));
        let published = unless_damaged(theirs.refresh().await)?.map(|tip| tip.state.slot);
        let extends = (kept.zip(published))
            .is_some_and(|(kept, slot)| slot + 1 >= *kept.start() && slot <= *kept.end());
        self.chain.mend(Mending { extends, ..mending }, |_| Vec::new()).await
    }

    /// Whether the last erasure that this node has seen couldn't read the blob at `path`.
    pub fn was_left_unerased(&self, path: &Path) -> bool {
        self.chain.seen().is_some_and(|newest| {
            newest.state.unreadable_blobs.iter().any(|&blob| self.blobs.path(blob) == *path)
        })
    }

    /// Goes back to the last kept snapshot that has no more of the log than the slot `end`, and says
    /// whether there is one. Only a restore may, as its jump keeps the later versions from being reused.
    pub async fn take_back_to(&self, end: u64) -> Result<bool> {
        let _alone = self.drafting.lock().await;
        for number in (self.chain.floor().await?..=self.refresh().await?.number).rev() {
            let slot = self.chain.read(number, number).await?.remove(0);
            if slot.entry.slot <= end {
                let tip = Tip { slot: number, digest: slot.digest, state: slot.entry.clone() };
                return self.chain.cut_after(&tip).await.map(|()| true);
            }
        }
        Ok(false)
    }
}
