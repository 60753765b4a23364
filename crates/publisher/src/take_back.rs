//! Taking back what was published from slots that the region's log has lost.

use cellsync_store::Result;
use cellsync_store::log::Tip;

use super::Publication;

impl Publication {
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
