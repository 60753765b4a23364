//! Whether a region's codes are from before 0.5.0. Those have had no trial, and those from before 0.4.0 show in a sample.

use cellsync_codec::{Budget, lack_spare_bits};
use cellsync_store::Result;

use super::RegionMetadata;
use crate::Publication;
use crate::snapshot::{Coded, Snapshot};
use crate::storage::decode;

/// About a cell's worth.
const SAMPLED: usize = 1024;
const MOST_SAMPLED_BYTES: usize = 2 << 20;
/// The answer stands until about this fraction of the region has changed.
const RENEWAL: u64 = 16;

impl Publication {
    /// Whether the region has codes that an earlier release may have made too coarse, and that no recoding has had or will have.
    pub async fn has_old_codes(&self, version: u64) -> Result<bool> {
        let snapshot = self.covering(version).await?;
        let (count, rollback) = (snapshot.manifest.count, snapshot.rollbacks.last());
        let codes = &snapshot.codes;
        if count == 0 || codes.recoding.is_some() || codes.recoded_at.is_some() {
            return Ok(false);
        }
        if codes.tried_with.is_none() && codes.loss.is_some() {
            return Ok(true);
        }
        let step = (count / RENEWAL).next_power_of_two();
        let changes = [step, count / step, snapshot.next_serial / step];
        let name = ("old codes", &self.name, changes, rollback.map(|it| it.from));
        let judge = async { Ok((self.judge_codes(&snapshot).await?, self.name.len())) };
        self.blobs.cache.get_or_load(&name, judge).await
    }

    async fn judge_codes(&self, snapshot: &Snapshot) -> Result<bool> {
        let (space, count) = (&self.shared.space, snapshot.manifest.count);
        let budget = Budget::of_region(space.dim(), count, snapshot.codes.extra_bits);
        if budget.fresh_bits == 0 {
            return Ok(false);
        }
        let bytes = (SAMPLED * (snapshot.record_bytes / count) as usize).min(MOST_SAMPLED_BYTES);
        let entries = snapshot.trees.cells.scan(0, bytes).next(&self.blobs).await?;
        let anchors = RegionMetadata::load(space, &self.blobs, snapshot).await?.anchors;
        let judge = move || {
            let sample = entries.iter().flatten().take(SAMPLED);
            let codes = sample.map(|(_, coded)| Ok(decode::<Coded>(coded)?.record.code));
            Ok(lack_spare_bits(&anchors, &codes.collect::<Result<Vec<_>>>()?, budget))
        };
        self.blobs.context.host.offload(judge).await
    }
}
