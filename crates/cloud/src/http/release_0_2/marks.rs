//! The rules by which a region logs an upload in format 1.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::v1::{Frame, Position, Refusal};
use cellsync_protocol::v2::WriteId;
use cellsync_protocol::{StreamId, open};
use cellsync_region::carried::Carried;
use cellsync_region::{
    DeviceWrite, Frames, Head, Limits, Op, Part, RegionState, Streams, Upload, from_format_1,
};
use cellsync_store::log::Body;
use tokio::time::timeout;

use super::resends::open_loss;
use crate::control::Control;
use crate::node::Cloud;
use crate::{Error, Result};

/// How long an upload waits for the one that it follows, before the device has to send it again.
const OVERTAKEN_PATIENCE: Duration = Duration::from_secs(3);

/// An upload whose frames are logged only in order.
#[derive(Default)]
pub(super) struct OrderedUpload {
    pub upload: Upload,
    /// By the first write of each part that has one.
    pub forerunners: BTreeMap<WriteId, Position>,
    pub generation: Option<u64>,
    /// Whether its adds only join the feed.
    pub is_overtaken: bool,
    /// The device's highest time in its other write regions.
    pub highest_time: u64,
}

impl OrderedUpload {
    /// Checks sealed frames, and stops at the first write that the cloud will never take.
    pub fn check(
        device: &str,
        sealed: Vec<Bytes>,
        limits: &Limits<'_>,
    ) -> Result<(OrderedUpload, Option<Refusal>)> {
        let mut forerunners = BTreeMap::new();
        let open = |sealed: Bytes| {
            let frame: Frame = open(&sealed).map_err(Error::invalid)?;
            let (after, frame) = (frame.after, from_format_1(frame));
            forerunners.extend(after.map(|after| (frame.first, after)));
            Ok((frame, Frames::Inline(sealed)))
        };
        let (upload, refusal) = Upload::check(device, sealed.into_iter().map(open), limits)?;
        let refusal = refusal.map(|refusal| {
            let WriteId { stream, seq } = refusal.write;
            Refusal { position: Position { stream, seq }, reason: refusal.reason }
        });
        Ok((OrderedUpload { upload, forerunners, ..OrderedUpload::default() }, refusal))
    }

    pub fn forerunner(&self, part: &Part) -> Option<Position> {
        self.forerunners.get(&part.first()).copied()
    }

    /// Logs what is new in it, and returns the marks of `streams` after that, with the device's
    /// generation if the upload has one. It is [`Error::Gone`] if its object has been fenced off.
    pub async fn log(
        mut self,
        cloud: &Cloud,
        control: &Control,
        name: &str,
        streams: &[StreamId],
    ) -> Result<(Vec<u64>, Option<u64>)> {
        let (region, device) = (cloud.region(name), self.upload.device.clone());
        let mut loss = None;
        if !self.upload.parts.is_empty() {
            if control.collection().is_some() {
                Box::pin(cloud.served(control, name)?.check_end(name)).await?;
            }
            loss = Box::pin(open_loss(cloud, control, name, &device)).await?;
            self.highest_time =
                cloud.highest_times(control, [&device], Some(name)).await?[&device].highest();
        }
        let upload = Arc::new(self);
        let log = async || match loss {
            Some(loss) => {
                let served = cloud.served(control, name)?;
                Box::pin(served.log_resend(upload.clone(), loss)).await
            }
            None => region.log_upload(upload.clone()).await,
        };
        let mut head = log().await?;
        // A device overlaps its uploads, and this one may have overtaken the one before it.
        if let Some(awaited) = upload.upload.parts.first().and_then(|it| upload.forerunner(it)) {
            let mark =
                |head: Head| Some(head.state.devices.get(&device)?.stream(awaited.stream)?.mark());
            let has_come = || region.log().seen().and_then(mark) >= Some(awaited.seq.max(1));
            if region.marks(head.clone(), &device, &[awaited.stream]).await?[0] < awaited.seq
                && timeout(OVERTAKEN_PATIENCE, region.log().watch_every_slot(has_come))
                    .await
                    .is_ok()
            {
                head = log().await?;
            }
        }
        let generation = upload.generation.map(|_| head.state.fences.generation(&device));
        Ok((region.marks(head, &device, streams).await?, generation))
    }

    /// What a question does. It raises the device's generation to its own, or ends generations if it
    /// has none. Its reply tells the generation, so an upgrade has to raise that anew.
    fn decide_question(&self, state: &RegionState) -> Option<Op> {
        let (device, fences) = (&self.upload.device, &state.fences);
        let present = fences.generation(device);
        let generation = self.generation.map_or(0, |named| named.max(present));
        (generation != present || fences.is_upgraded(device))
            .then(|| Op::Generation { device: device.clone(), generation })
    }
}

impl DeviceWrite for OrderedUpload {
    fn upload(&self) -> &Upload {
        &self.upload
    }

    fn streams(&self) -> BTreeSet<StreamId> {
        let forerunners = self.upload.parts.iter().filter_map(|part| self.forerunner(part));
        forerunners.map(|write| write.stream).chain(self.upload.streams()).collect()
    }

    fn decide(&self, state: &RegionState, streams: Streams, body: &mut Body) -> Result<Option<Op>> {
        let (upload, device) = (&self.upload, &self.upload.device);
        if upload.parts.is_empty() {
            return Ok(self.decide_question(state));
        }
        match (self.generation, state.fences.generation(device)) {
            (Some(named), present) if named < present => return Ok(None),
            (None, 1..) => {
                return Err(Error::Conflict("ask for the marks before this upload".into()));
            }
            _ => {}
        }
        let mut marks =
            BTreeMap::from_iter(streams.iter().map(|(id, stream)| (*id, stream.mark())));
        let in_order = upload.parts.iter().filter(|part| {
            let last = part.seqs.end - 1;
            let follows = self.forerunner(part).is_none_or(|it| marks[&it.stream] >= it.seq);
            follows && last > marks[&part.stream] && marks.insert(part.stream, last).is_some()
        });
        let time = Some(self.highest_time.max(state.highest_time(device)));
        let logged = upload.new_writes(in_order, time, state, &streams, body)?;
        Ok((!logged.runs.is_empty()).then(|| match self.is_overtaken {
            true => Op::Carried(Carried::Overtaken(logged)),
            // Deletes alone leave a deleted region deleted, and format 3 says so by this entry.
            false if state.is_deleted() && !upload.has_adds() => {
                Op::Carried(Carried::BeforeHeld(logged))
            }
            false => upload.op(logged),
        }))
    }
}
