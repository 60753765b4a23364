//! Logging a device's writes again that a restore has read from another store.

use std::sync::Arc;

use cellsync_protocol::v2::WriteId;

use super::carried::{Carried, Effect};
use super::entry::Op;
use super::frames::first_frame;
use super::streams::Streams;
use super::upload::{Frames, Part};
use super::{DeviceWrite, LoggedDelete, Region, RegionState, SentRun, Upload};
use crate::Result;
use crate::log::Body;

/// Writes that keep the timestamps, the mode and the effect that they had when they were first logged.
struct Salvaged {
    upload: Upload,
    shared: bool,
    cloud_time: Option<u64>,
    effect: Effect,
}

impl Salvaged {
    fn new(run: &SentRun) -> Result<Salvaged> {
        let (mut upload, numbers) = (Upload::of(&run.device), run.numbers());
        for (_, sealed) in &run.frames {
            let (mut frame, _) = first_frame(sealed)?;
            let writes = (frame.first.seq..).zip(frame.writes);
            frame.writes = writes.filter(|(seq, _)| numbers.contains(seq)).map(|it| it.1).collect();
            frame.first = WriteId { seq: frame.first.seq.max(*numbers.start()), ..frame.first };
            upload.push(frame, Frames::Inline(sealed.clone()));
        }
        if run.frames.is_empty() {
            let delete = |write: &super::SentWrite| LoggedDelete {
                seq: write.seq,
                key: write.id[run.device.len() + 1..].into(),
                time: write.timestamp.time,
            };
            let deletes = Vec::from_iter(run.writes.iter().map(delete));
            upload.parts.push(Part {
                stream: run.stream,
                seqs: *numbers.start()..numbers.end() + 1,
                times: super::upload::bounds(deletes.iter().map(|it| it.time..=it.time)),
                deletes,
                is_for_all_regions: false,
                frames: Frames::Unneeded,
            });
        }
        Ok(Salvaged { upload, shared: run.shared, cloud_time: run.cloud_time, effect: run.effect })
    }
}

impl DeviceWrite for Salvaged {
    fn upload(&self) -> &Upload {
        &self.upload
    }

    fn decide(&self, state: &RegionState, streams: Streams, body: &mut Body) -> Result<Option<Op>> {
        let parts = self.upload.parts.iter();
        let mut logged = self.upload.new_writes(parts, self.cloud_time, state, &streams, body)?;
        logged.shared = self.shared;
        let leaves_deleted = state.is_deleted() && logged.is_of_format_1() && logged.adds() == 0;
        Ok(match self.effect {
            _ if logged.runs.is_empty() => None,
            Effect::Overtaken => Some(Op::Carried(Carried::Overtaken(logged))),
            Effect::Whole | Effect::InFirstMode if !leaves_deleted => Some(Op::Upload(logged)),
            _ => Some(Op::Carried(Carried::BeforeHeld(logged))),
        })
    }
}

impl Region {
    /// Logs the writes of `run` that the region lacks, and counts them.
    ///
    /// Runs of format 2 may come in any order. One of format 1 stands for all the earlier writes of
    /// its stream, so a device's runs of that format must come in the order of their log.
    #[allow(dead_code)]
    pub async fn salvage(self: &Arc<Self>, run: &SentRun) -> Result<u64> {
        let (_, before) = self.streams(self.head().await?, &run.device, &[run.stream]).await?;
        let missing = run.numbers().filter(|&seq| !before[0].logged.contains(seq)).count();
        if missing > 0 {
            self.log_upload(Arc::new(Salvaged::new(run)?)).await?;
        }
        Ok(missing as u64)
    }
}
