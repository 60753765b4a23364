//! Logging uploads from one history of a region in another, for a restore.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::Space;
use cellsync_protocol::sealed_len;

use super::state::Op;
use super::{Checked, Region, Replay, Upload};
use crate::{Error, Result};

impl Replay {
    /// Logs in `other` what `devices` uploaded in one slot, as if they had sent it again.
    pub async fn copy_uploads(
        &self,
        slot: u64,
        devices: &BTreeSet<String>,
        other: &Arc<Region>,
        space: &Space,
    ) -> Result<()> {
        let slot = self.slot(slot).await?;
        let wanted = |op: &'_ Op| op.upload().is_some_and(|up| devices.contains(&up.device));
        for op in slot.entry.ops.iter().filter(|op| wanted(op)) {
            let device = &op.upload().expect("it was picked as one").device;
            for mut run in self.region.bodies(&slot, &op.sources(true)).await? {
                let mut frames = Vec::new();
                while !run.is_empty() {
                    let len = sealed_len(&run).ok().filter(|&len| len <= run.len());
                    let cut = || Error::Damaged("a logged frame is cut off".into());
                    frames.push(run.split_to(len.ok_or_else(cut)?));
                }
                let (checked, _) = Checked::new(device, frames, &self.collection, space)?;
                other.upload(Upload::Inline(checked), &[]).await?;
            }
        }
        Ok(())
    }
}
