//! A device's frames: checking them, and logging each write exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::Space;
use cellsync_protocol::{
    Action, Collection, Frame, MAX_UPLOAD_STREAMS, Position, RecordError, Refusal, StreamId,
    capture_id, check_id, check_payload, open,
};

use super::marks::Archive;
use super::state::{LoggedUpload, Op, RegionState, Run};
use super::write::Decision;
use super::{Head, Region, Write};
use crate::api::CaptureMode;
use crate::log::{ATTEMPTS, Body};
use crate::{Error, Result};

/// Checked frames of one device. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct Upload {
    device: Arc<str>,
    frames: Arc<[Checked]>,
}

/// A frame, up to any write that was refused.
struct Checked {
    sealed: Bytes,
    first: Position,
    last: u64,
    after: Option<Position>,
    deletes: Vec<(u64, String)>,
}

impl Upload {
    /// Checks sealed frames, and stops at the first write that the cloud will never take.
    pub fn check(
        device: &str,
        sealed: Vec<Bytes>,
        collection: &Collection,
        space: &Space,
    ) -> Result<(Upload, Option<Refusal>)> {
        let (mut frames, mut refusal) = (Vec::new(), None);
        for sealed in sealed {
            let frame: Frame = open(&sealed).map_err(Error::invalid)?;
            let values = frame.unpack_vectors(collection).map_err(Error::invalid)?;
            let mut vectors = values.chunks_exact(collection.dim);
            let Frame { first, after, writes, .. } = frame;
            let mut checked = Checked { sealed, first, last: 0, after, deletes: Vec::new() };
            for (seq, write) in (first.seq..).zip(writes) {
                let mut check = || -> std::result::Result<(), RecordError> {
                    check_id(&capture_id(device, &write.key))?;
                    let Action::Add { payload } = &write.action else { return Ok(()) };
                    check_payload(payload)?;
                    Ok(space.check(vectors.next().expect("each add has a vector"))?)
                };
                if let Err(cause) = check() {
                    let position = Position { seq, ..first };
                    refusal = Some(Refusal { position, reason: cause.to_string() });
                    break;
                }
                checked.last = seq;
                if write.action == Action::Delete {
                    checked.deletes.push((seq, write.key));
                }
            }
            frames.extend((checked.last > 0).then_some(checked));
            if refusal.is_some() {
                break;
            }
        }
        let written: BTreeSet<StreamId> = frames.iter().map(|frame| frame.first.stream).collect();
        if written.len() > MAX_UPLOAD_STREAMS {
            return Err(Error::Invalid(format!(
                "an upload has {MAX_UPLOAD_STREAMS} streams at most"
            )));
        }
        Ok((Upload { device: device.into(), frames: frames.into() }, refusal))
    }

    pub(super) fn bytes(&self) -> usize {
        self.frames.iter().map(|frame| frame.sealed.len()).sum()
    }

    /// The streams whose marks decide what it does.
    fn streams(&self) -> impl Iterator<Item = StreamId> {
        let positions = self.frames.iter().flat_map(|frame| [Some(frame.first), frame.after]);
        positions.flatten().map(|position| position.stream)
    }

    pub(super) fn decide(
        &self,
        state: &RegionState,
        archive: &Archive,
        body: &mut Body,
    ) -> Decision {
        let known = |stream| Some((stream, archive.mark(state, &self.device, stream)?));
        let Some(mut marks) = self.streams().map(known).collect::<Option<BTreeMap<_, _>>>() else {
            return Decision::Stale;
        };
        // Each frame that has something new, with the number of its first new write.
        let mut new = Vec::new();
        for frame in self.frames.iter() {
            let mark = marks[&frame.first.stream];
            if frame.last > mark
                && frame.after.is_none_or(|after| marks[&after.stream] >= after.seq)
            {
                marks.insert(frame.first.stream, frame.last);
                new.push((frame.first.seq.max(mark + 1), frame));
            }
        }
        if new.is_empty() {
            return Decision::Done(state.version);
        }
        let consecutive = |(_, a): &(u64, &Checked), (_, b): &(u64, &Checked)| {
            b.first == Position { stream: a.first.stream, seq: a.last + 1 }
        };
        let run = |frames: &[(u64, &Checked)]| {
            let ((first, start), (_, end)) = (frames[0], frames[frames.len() - 1]);
            let deletes = frames.iter().flat_map(|(_, frame)| &frame.deletes);
            Run {
                stream: start.first.stream,
                first,
                last: end.last,
                deletes: deletes.filter(|(seq, _)| *seq >= first).cloned().collect(),
                frames: body.push(frames.iter().map(|(_, frame)| frame.sealed.clone())),
            }
        };
        Decision::Log(Op::Upload(LoggedUpload {
            device: self.device.to_string(),
            shared: state.mode == CaptureMode::Share,
            runs: new.chunk_by(consecutive).map(run).collect(),
        }))
    }
}

impl Region {
    /// Logs what is new in `upload`, and returns a head that covers all that is logged of it.
    pub async fn upload(self: &Arc<Self>, upload: Upload) -> Result<Head> {
        if upload.frames.is_empty() {
            return self.head_in_turn().await;
        }
        let streams: Vec<StreamId> = upload.streams().collect();
        let mut head = self.seen().await?;
        for _ in 0..ATTEMPTS {
            head = self.archive_if_crowded(head, &upload.device).await?;
            let (_, archive) = self.archive_for(head, &upload.device, &streams).await?;
            let outcome = self.submit(Write::Upload(upload.clone(), archive)).await?;
            head = outcome.head;
            if outcome.version.is_some() {
                return Ok(head);
            }
        }
        Err(self.log.contended())
    }
}
