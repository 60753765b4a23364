//! Logging each of a device's writes once, in whatever order and however often it arrives.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cellsync_admin::CaptureMode;
use cellsync_protocol::StreamId;
use cellsync_protocol::v2::WriteId;
use cellsync_store::log::{ATTEMPTS, Body};
use cellsync_store::{Error, Result};

use super::commit::Outcome;
use super::entry::{LoggedUpload, Op, Run};
use super::streams::Streams;
use super::upload::{Frames, Part, bounds};
use super::{Head, Region, RegionState, Resend, Upload, Write};

/// The most ranges that a region keeps of one stream. A write that would make more is not logged.
pub const MAX_STREAM_RANGES: usize = 1 << 14;

/// An upload, with the rules by which it is logged.
pub trait DeviceWrite: Send + Sync {
    fn upload(&self) -> &Upload;

    /// The streams that [`DeviceWrite::decide`] looks at.
    fn streams(&self) -> BTreeSet<StreamId> {
        self.upload().streams()
    }

    /// What to log after `state`, where its streams are as in `streams`. Its frames go into `body`.
    fn decide(&self, state: &RegionState, streams: Streams, body: &mut Body) -> Result<Option<Op>>;

    fn as_resend(&self) -> Option<&Resend> {
        None
    }
}

/// Whatever the region lacks is logged.
impl DeviceWrite for Upload {
    fn upload(&self) -> &Upload {
        self
    }

    fn decide(&self, state: &RegionState, streams: Streams, body: &mut Body) -> Result<Option<Op>> {
        let logged = self.new_writes(state, &streams, body)?;
        if logged.runs.is_empty() {
            return Ok((!state.fences.is_upgraded(&self.device)).then_some(Op::Upload(logged)));
        }
        Ok(Some(self.op(logged)))
    }
}

/// The ranges of a part that a region lacks.
struct Missing<'a> {
    part: &'a Part,
    ranges: Vec<Range<u64>>,
}

impl Missing<'_> {
    /// Whether the two make one run, with one piece of the slot's body or none.
    fn joins(&self, later: &Missing<'_>) -> bool {
        let are_alike = matches!(
            (&self.part.frames, &later.part.frames),
            (Frames::Inline(_), Frames::Inline(_)) | (Frames::Unneeded, Frames::Unneeded)
        );
        let are_consecutive = matches!(
            (&self.ranges[..], &later.ranges[..]),
            ([earlier], [next]) if earlier.end == self.part.seqs.end && next.start == earlier.end
        );
        are_alike && are_consecutive && later.part.follows(self.part)
    }
}

impl Upload {
    /// What is new in it.
    ///
    /// It is [`Error::Gone`] if its frames have to be sent inline instead of by reference.
    fn new_writes(
        &self,
        state: &RegionState,
        streams: &Streams,
        body: &mut Body,
    ) -> Result<LoggedUpload> {
        if self.object.is_some_and(|object| object.period <= state.uploads_fence) {
            return Err(Error::Gone("the upload's object is due to be erased".into()));
        }
        let device = state.devices.get(&self.device);
        let mut logged = LoggedUpload {
            device: self.device.clone(),
            shared: state.mode == CaptureMode::Share
                && !self.parts.iter().any(|it| self.was_held(it)),
            earlier_adds_up_to: device.map_or(0, |device| device.highest_add_time),
            ..LoggedUpload::default()
        };
        let missing = missing(&self.parts, streams.clone())?;
        logged.runs = missing.chunk_by(Missing::joins).flat_map(|it| runs(it, body)).collect();
        if logged.runs.is_empty() {
            return Ok(logged);
        }
        let is_news = |write: &&WriteId| write.seq > streams[&write.stream].last_known();
        logged.announced = self.announced.iter().filter(is_news).copied().collect();
        logged.announced.sort();
        let is_awaited = |add: &WriteId| {
            streams.get(&add.stream).is_some_and(|stream| !stream.logged.contains(add.seq))
                && !logged.runs.iter().any(|run| run.has(*add))
        };
        logged.awaited = self.announced_adds.iter().copied().filter(is_awaited).collect();

        let announced = logged.announced.iter().map(|write| write.stream);
        let touched =
            BTreeSet::from_iter(logged.runs.iter().map(|run| run.stream).chain(announced));
        for id in touched.into_iter().filter(|&id| device.is_some_and(|it| it.stream(id).is_none()))
        {
            logged
                .recalled
                .extend((streams[&id].as_mark() != Some(0)).then(|| (id, streams[&id].clone())));
        }
        Ok(logged)
    }

    /// The op that logs `upload`, which [`Upload::new_writes`] gave.
    fn op(&self, upload: LoggedUpload) -> Op {
        match self.object {
            None => Op::Upload(upload),
            Some(object) => {
                Op::StoredUpload { upload, object, fingerprints: self.fingerprints.clone() }
            }
        }
    }
}

/// What each of `parts` has that neither `streams` nor an earlier part has.
fn missing(parts: &[Part], mut streams: Streams) -> Result<Vec<Missing<'_>>> {
    let mut all = Vec::new();
    for part in parts {
        let logged = &mut streams.get_mut(&part.stream).expect("it is one of the upload's").logged;
        let ranges = logged.missing(part.seqs.clone());
        let is_apart = ranges.first() == Some(&part.seqs)
            && !logged.contains(part.seqs.start - 1)
            && !logged.contains(part.seqs.end);
        if ranges.is_empty() || (is_apart && logged.range_count() >= MAX_STREAM_RANGES) {
            continue;
        }
        // Each of its runs would have to read the whole piece.
        if ranges.len() > 1 && matches!(part.frames, Frames::Stored(_)) {
            return Err(Error::Gone("the region has some of the middle of the upload".into()));
        }
        logged.insert(part.seqs.clone());
        all.push(Missing { part, ranges });
    }
    Ok(all)
}

/// The one run of parts that join, or the runs of a single part.
fn runs(joined: &[Missing<'_>], body: &mut Body) -> Vec<Run> {
    let (start, end) = (&joined[0], &joined[joined.len() - 1]);
    let parts = || joined.iter().map(|missing| missing.part);
    let frames = match start.part.frames {
        Frames::Unneeded => None,
        Frames::Stored(piece) => Some(piece),
        Frames::Inline(_) => Some(body.push(parts().filter_map(Part::inline_frame).cloned())),
    };
    let run = |seqs: Range<u64>| {
        let deletes = parts().flat_map(|part| &part.deletes).filter(|it| seqs.contains(&it.seq));
        Run {
            stream: start.part.stream,
            first: seqs.start,
            last: seqs.end - 1,
            times: bounds(parts().map(|part| part.times.clone())),
            deletes: deletes.cloned().collect(),
            frames,
        }
    };
    match joined {
        [alone] => alone.ranges.iter().cloned().map(run).collect(),
        _ => vec![run(start.ranges[0].start..end.ranges[0].end)],
    }
}

impl Region {
    /// Logs what is new in `write`, and returns a head that covers all of it that is logged.
    pub async fn log_upload(self: &Arc<Self>, write: Arc<dyn DeviceWrite>) -> Result<Head> {
        if write.upload().parts.is_empty() {
            // Only a fence would be logged, so most such requests share a read.
            let head = self.head_in_turn().await?;
            if write.decide(&head.state, Streams::new(), &mut Body::default())?.is_none() {
                return Ok(head);
            }
        }
        let mut head = self.seen().await?;
        for _ in 0..ATTEMPTS {
            let outcome = self.try_upload(head, write.clone()).await?;
            head = outcome.head;
            if outcome.version.is_some() {
                return Ok(head);
            }
        }
        Err(self.log.contended())
    }

    /// One attempt at that, with the streams that are archived as of `head`.
    pub(super) async fn try_upload(
        self: &Arc<Self>,
        head: Head,
        write: Arc<dyn DeviceWrite>,
    ) -> Result<Outcome> {
        let device = &write.upload().device;
        let head = self.archive_if_crowded(head, device).await?;
        let (_, archive) = self.archive_for(head, device, &write.streams()).await?;
        self.submit(Write::Upload(write, archive)).await
    }
}
