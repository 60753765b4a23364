//! A device's frames: checking them, and logging each write exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_codec::Space;
use cellsync_protocol::{
    Action, Collection, Frame, MAX_UPLOAD_STREAMS, Position, RecordError, Refusal, StreamId,
    capture_id, check_id, check_payload, open,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::carried::Carried;
use super::id_index::Fingerprint;
use super::marks::Archive;
use super::state::{LoggedUpload, Op, RegionState, Run};
use super::write::Decision;
use super::{Head, Region, Write};
use crate::api::CaptureMode;
use crate::log::{ATTEMPTS, Body, Piece};
use crate::uploads::{self, ObjectName};
use crate::{Error, Result};

/// How long an upload waits for the one that it follows, before the device has to send it again.
const OVERTAKEN_PATIENCE: Duration = Duration::from_secs(3);

/// Consecutive writes of one stream, up to any that was refused.
#[derive(Clone, Serialize, Deserialize)]
struct Writes {
    first: Position,
    last: u64,
    /// They are logged only if this is.
    after: Option<Position>,
    deletes: Vec<(u64, String)>,
}

impl Writes {
    fn follow(&self, earlier: &Writes) -> bool {
        self.first == Position { seq: earlier.last + 1, ..earlier.first }
    }
}

/// Checked frames of one device.
#[derive(Default)]
pub(crate) struct Checked {
    device: String,
    frames: Vec<(Writes, Bytes)>,
    /// Of the ids of its adds.
    fingerprints: Vec<Fingerprint>,
    pub generation: Option<u64>,
    /// Whether they only join the feed.
    pub is_overtaken: bool,
    /// Whether they leave a deleted region deleted. That needs store format 3.
    pub leaves_deleted: bool,
}

/// The same once they are in an object of uploads. It is all that the region's writer needs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reference {
    device: String,
    object: ObjectName,
    pieces: Vec<(Writes, Piece)>,
    fingerprints: Vec<Fingerprint>,
}

/// What a region's writer logs for a device.
pub(crate) enum Upload {
    /// Its frames go into the slot's body.
    Inline(Checked),
    /// With its generation.
    Stored(Reference, Option<u64>),
}

impl Checked {
    /// Checks sealed frames, and stops at the first write that the cloud will never take.
    pub fn new(
        device: &str,
        sealed: Vec<Bytes>,
        collection: &Collection,
        space: &Space,
    ) -> Result<(Checked, Option<Refusal>)> {
        let (mut frames, mut fingerprints, mut refusal) = (Vec::new(), Vec::new(), None);
        for sealed in sealed {
            let frame: Frame = open(&sealed).map_err(Error::invalid)?;
            let values = frame.unpack_vectors(collection).map_err(Error::invalid)?;
            let mut vectors = values.chunks_exact(collection.dim);
            let Frame { first, after, writes, .. } = frame;
            let mut taken = Writes { first, last: 0, after, deletes: Vec::new() };
            for (seq, write) in (first.seq..).zip(writes) {
                let id = capture_id(device, &write.key);
                let mut check = || -> std::result::Result<(), RecordError> {
                    check_id(&id)?;
                    let Action::Add { payload } = &write.action else { return Ok(()) };
                    check_payload(payload)?;
                    Ok(space.check(vectors.next().expect("each add has a vector"))?)
                };
                if let Err(cause) = check() {
                    let position = Position { seq, ..first };
                    refusal = Some(Refusal { position, reason: cause.to_string() });
                    break;
                }
                taken.last = seq;
                match write.action {
                    Action::Delete => taken.deletes.push((seq, write.key)),
                    Action::Add { .. } => fingerprints.push(Fingerprint::of(&id)),
                }
            }
            frames.extend((taken.last > 0).then_some((taken, sealed)));
            if refusal.is_some() {
                break;
            }
        }
        let written = BTreeSet::from_iter(frames.iter().map(|(writes, _)| writes.first.stream));
        if written.len() > MAX_UPLOAD_STREAMS {
            return Err(Error::Invalid(format!(
                "an upload has {MAX_UPLOAD_STREAMS} streams at most"
            )));
        }
        let device = device.into();
        Ok((Checked { device, frames, fingerprints, ..Checked::default() }, refusal))
    }

    pub fn has_adds(&self) -> bool {
        !self.fingerprints.is_empty()
    }

    /// Stores the frames, of which there must be some. Those that stand or fall together become
    /// one piece.
    pub async fn store(self, writer: &Arc<uploads::Writer>) -> Result<Reference> {
        let joins = |(earlier, _): &(Writes, Bytes), (later, _): &(Writes, Bytes)| {
            let previous = Position { seq: earlier.last, ..earlier.first };
            later.follow(earlier) && later.after.is_none_or(|after| after == previous)
        };
        let mut body = Body::default();
        let join = |frames: &[(Writes, Bytes)]| {
            let ((start, _), (end, _)) = (&frames[0], &frames[frames.len() - 1]);
            let deletes = frames.iter().flat_map(|(writes, _)| writes.deletes.clone()).collect();
            let writes = Writes { last: end.last, deletes, ..*start };
            (writes, body.push(frames.iter().map(|(_, sealed)| sealed.clone())))
        };
        let mut pieces: Vec<(Writes, Piece)> = self.frames.chunk_by(joins).map(join).collect();
        let (object, offset) = writer.store(body.chunks()).await?;
        pieces.iter_mut().for_each(|(_, piece)| piece.move_by(offset));
        Ok(Reference { device: self.device, object, pieces, fingerprints: self.fingerprints })
    }
}

impl Upload {
    pub fn device(&self) -> &str {
        match self {
            Upload::Inline(Checked { device, .. })
            | Upload::Stored(Reference { device, .. }, _) => device,
        }
    }

    /// The bytes that a reader of its slot has to fetch for it.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Upload::Inline(checked) => checked.frames.iter().map(|(_, sealed)| sealed.len()).sum(),
            Upload::Stored(stored, _) => stored.pieces.iter().map(|(_, p)| p.len as usize).sum(),
        }
    }

    fn generation(&self) -> Option<u64> {
        match self {
            Upload::Inline(Checked { generation, .. }) | Upload::Stored(_, generation) => {
                *generation
            }
        }
    }

    /// The generation that it gives its device, if that is another. A question with none shows that
    /// the device runs an earlier release, whose uploads must count again.
    fn new_generation(&self, state: &RegionState) -> Option<u64> {
        let present = state.generation(self.device());
        let wanted = self.generation().map_or(0, |named| named.max(present));
        (wanted != present && self.writes().is_empty()).then_some(wanted)
    }

    /// The write that must be logged before any of its own.
    fn after(&self) -> Option<Position> {
        self.writes().first()?.after
    }

    fn writes(&self) -> Vec<&Writes> {
        match self {
            Upload::Inline(checked) => checked.frames.iter().map(|(writes, _)| writes).collect(),
            Upload::Stored(stored, _) => stored.pieces.iter().map(|(writes, _)| writes).collect(),
        }
    }

    /// The streams whose marks decide what it does.
    fn streams(&self) -> BTreeSet<StreamId> {
        let positions =
            self.writes().into_iter().flat_map(|writes| [Some(writes.first), writes.after]);
        positions.flatten().map(|position| position.stream).collect()
    }

    pub(super) fn decide(
        &self,
        state: &RegionState,
        archive: &Archive,
        body: &mut Body,
    ) -> Result<Decision> {
        if let Some(generation) = self.new_generation(state) {
            return Ok(Decision::Log(Op::Generation { device: self.device().into(), generation }));
        }
        match (self.generation(), state.generation(self.device())) {
            (Some(named), present) if named < present => return Ok(Decision::Done(state.version)),
            (None, 1..) => {
                return Err(Error::Conflict("ask for the marks before this upload".into()));
            }
            _ => {}
        }
        let known = |stream| Some((stream, archive.mark(state, self.device(), stream)?));
        let Some(marks) = self.streams().into_iter().map(known).collect() else {
            return Ok(Decision::Stale);
        };
        let runs: Vec<Run> = match self {
            Upload::Inline(checked) => {
                let new = unlogged(&checked.frames, marks);
                let runs = new.chunk_by(|a, b| b.writes.follow(a.writes));
                runs.map(|new| run(new, body.push(new.iter().map(|new| new.bulk.clone()))))
                    .collect()
            }
            Upload::Stored(stored, _) if stored.object.period <= state.uploads_fence => {
                return Err(Error::Gone("the upload's object is due to be erased".into()));
            }
            Upload::Stored(stored, _) => {
                let new = unlogged(&stored.pieces, marks);
                new.chunks(1).map(|new| run(new, *new[0].bulk)).collect()
            }
        };
        if runs.is_empty() {
            return Ok(Decision::Done(state.version));
        }
        let shared = state.mode == CaptureMode::Share;
        let upload = LoggedUpload { device: self.device().into(), shared, runs };
        Ok(Decision::Log(match self {
            Upload::Inline(checked) if checked.is_overtaken => {
                Op::Carried(Carried::Overtaken(upload))
            }
            Upload::Inline(checked) if checked.leaves_deleted && state.is_deleted() => {
                Op::Carried(Carried::BeforeHeld(upload))
            }
            Upload::Inline(_) => Op::Upload(upload),
            Upload::Stored(Reference { object, fingerprints, .. }, _) => {
                Op::StoredUpload { upload, object: *object, fingerprints: fingerprints.clone() }
            }
        }))
    }
}

/// Writes of which some aren't logged yet.
struct Unlogged<'a, T> {
    /// The number of the first of those.
    first: u64,
    writes: &'a Writes,
    bulk: &'a T,
}

/// Those of `all` that have something new, and follow what is logged or comes before them here.
fn unlogged<T>(all: &[(Writes, T)], mut marks: BTreeMap<StreamId, u64>) -> Vec<Unlogged<'_, T>> {
    let mut new = Vec::new();
    for (writes, bulk) in all {
        let mark = marks[&writes.first.stream];
        if writes.last > mark && writes.after.is_none_or(|after| marks[&after.stream] >= after.seq)
        {
            marks.insert(writes.first.stream, writes.last);
            new.push(Unlogged { first: writes.first.seq.max(mark + 1), writes, bulk });
        }
    }
    new
}

fn run<T>(consecutive: &[Unlogged<'_, T>], frames: Piece) -> Run {
    let (start, end) = (&consecutive[0], &consecutive[consecutive.len() - 1]);
    let deletes = consecutive.iter().flat_map(|new| &new.writes.deletes);
    Run {
        stream: start.writes.first.stream,
        first: start.first,
        last: end.writes.last,
        deletes: deletes.filter(|(seq, _)| *seq >= start.first).cloned().collect(),
        frames,
    }
}

impl Region {
    /// Logs what is new in `upload`, and returns the marks of `streams` after that, with the
    /// device's generation if the upload has one. It is [`Error::Gone`] if its object has been fenced off.
    pub async fn upload(
        self: &Arc<Self>,
        upload: Upload,
        streams: &[StreamId],
    ) -> Result<(Vec<u64>, Option<u64>)> {
        let upload = Arc::new(upload);
        let mut head = self.log_upload(&upload).await?;
        // A device overlaps its uploads, and this one may have overtaken the one before it.
        if let Some(awaited) = upload.after() {
            let is_logged = |head: &Head| head.state.has_recently_logged(upload.device(), awaited);
            let has_come = || self.log.seen().is_some_and(|head| is_logged(&head));
            if self.marks(head.clone(), upload.device(), &[awaited.stream]).await?[0] < awaited.seq
                && timeout(OVERTAKEN_PATIENCE, self.log.watch_every_slot(has_come)).await.is_ok()
            {
                head = self.log_upload(&upload).await?;
            }
        }
        let generation = upload.generation().map(|_| head.state.generation(upload.device()));
        Ok((self.marks(head, upload.device(), streams).await?, generation))
    }

    /// Raises each device's generation to what it is in a `lost` history.
    pub async fn carry_generations(self: &Arc<Self>, lost: &RegionState) -> Result<()> {
        for (device, &generation) in &lost.generations {
            let question = Checked {
                device: device.clone(),
                generation: Some(generation),
                ..Checked::default()
            };
            self.log_upload(&Arc::new(Upload::Inline(question))).await?;
        }
        Ok(())
    }

    /// Returns a head that covers all that is logged of `upload`.
    async fn log_upload(self: &Arc<Self>, upload: &Arc<Upload>) -> Result<Head> {
        let streams = Vec::from_iter(upload.streams());
        if streams.is_empty() {
            let head = self.head_in_turn().await?;
            if upload.new_generation(&head.state).is_none() {
                return Ok(head);
            }
            return Ok(self.submit(Write::Upload(upload.clone(), Archive::default())).await?.head);
        }
        let mut head = self.seen().await?;
        for _ in 0..ATTEMPTS {
            head = self.archive_if_crowded(head, upload.device()).await?;
            let (_, archive) = self.archive_for(head, upload.device(), &streams).await?;
            let outcome = self.submit(Write::Upload(upload.clone(), archive)).await?;
            head = outcome.head;
            if outcome.version.is_some() {
                return Ok(head);
            }
        }
        Err(self.log.contended())
    }
}
