//! Reading uploads back as their devices sent them, for a restore to log in another history.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_protocol::{Action, StreamId, capture_id};

use super::Replay;
use super::replay::first_frame;
use crate::Result;

/// Consecutive writes of one device's stream.
pub(crate) struct LoggedRun {
    pub device: String,
    pub stream: StreamId,
    /// The region's version before it.
    pub version: u64,
    /// As the device sealed them.
    pub frames: Vec<Bytes>,
    /// Each write's number and id, and whether it is an add.
    pub writes: Vec<(u64, String, bool)>,
}

impl Replay {
    /// What `devices` uploaded in one slot, in order.
    pub async fn runs_of(&self, devices: &BTreeSet<String>, slot: u64) -> Result<Vec<LoggedRun>> {
        let slot = self.slot(slot).await?;
        let (mut found, mut version) = (Vec::new(), slot.entry.version);
        for op in &slot.entry.ops {
            if let Some(upload) = op.upload().filter(|upload| devices.contains(&upload.device)) {
                let bodies = self.region.bodies(&slot, &op.sources(true)).await?;
                for (run, mut body) in upload.runs.iter().zip(bodies) {
                    let (device, mut frames, mut writes) = (upload.device.clone(), vec![], vec![]);
                    while !body.is_empty() {
                        let (frame, len) = first_frame(&body)?;
                        let numbered = (frame.first.seq..).zip(frame.writes);
                        for (seq, write) in
                            numbered.filter(|w| (run.first..=run.last).contains(&w.0))
                        {
                            let id = capture_id(&device, &write.key);
                            writes.push((seq, id, write.action != Action::Delete));
                        }
                        frames.push(body.split_to(len));
                    }
                    found.push(LoggedRun { device, stream: run.stream, version, frames, writes });
                }
            }
            version = op.version_after(version);
        }
        Ok(found)
    }
}
