//! A device's frames, from their check to the reference that a region's writer logs.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::Space;
use cellsync_protocol::v2::{Frame, Refusal, Resent, Scope, Write, WriteId};
use cellsync_protocol::{
    Collection, MAX_UPLOAD_STREAMS, RecordError, StreamId, capture_id, check_id, check_payload,
};
use cellsync_store::log::{Body, Piece};
use cellsync_store::{Error, Result};
use serde::{Deserialize, Serialize};

use super::entry::{LoggedDelete, fingerprint_bytes};
use super::id_index::Fingerprint;
use crate::uploads;
use crate::uploads::ObjectName;

/// Checked writes of one device, for one region.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Upload {
    pub device: String,
    pub parts: Vec<Part>,
    /// The object of uploads that has its frames, once they are stored.
    pub object: Option<ObjectName>,
    /// Of the ids of its adds.
    #[serde(with = "fingerprint_bytes")]
    pub fingerprints: Vec<Fingerprint>,
    /// They are logged only together with a new write.
    pub announced: Vec<WriteId>,
    /// Those of them that are adds to this region.
    #[serde(default)]
    pub announced_adds: Vec<WriteId>,
    /// Whether its commit should wait for the rest of its round.
    pub can_wait: bool,
    /// What the device has said of those that a restore has lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resent: Option<Resent>,
}

/// Consecutive writes of one stream.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub stream: StreamId,
    pub seqs: Range<u64>,
    /// The lowest and the highest of their times.
    pub times: RangeInclusive<u64>,
    /// In order.
    pub deletes: Vec<LoggedDelete>,
    /// Whether they belong in all of the device's write regions.
    pub is_for_all_regions: bool,
    pub frames: Frames,
}

/// Where the frames of a [`Part`] are.
#[derive(Clone, Serialize, Deserialize)]
pub enum Frames {
    /// It has only deletes, which its entry lists.
    Unneeded,
    /// One frame, which goes into the slot's body.
    Inline(Bytes),
    /// In the upload's object.
    Stored(Piece),
}

/// What a device's writes are checked against.
pub struct Limits<'a> {
    pub collection: &'a Collection,
    pub space: &'a Space,
    pub highest_time: u64,
}

impl Part {
    pub fn first(&self) -> WriteId {
        WriteId { stream: self.stream, seq: self.seqs.start }
    }

    pub fn follows(&self, earlier: &Part) -> bool {
        (self.stream, self.seqs.start) == (earlier.stream, earlier.seqs.end)
    }

    pub(super) fn inline_frame(&self) -> Option<&Bytes> {
        if let Frames::Inline(sealed) = &self.frames { Some(sealed) } else { None }
    }
}

/// The lowest and the highest of some times.
pub(super) fn bounds(times: impl Iterator<Item = RangeInclusive<u64>>) -> RangeInclusive<u64> {
    times.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end())).unwrap_or(0..=0)
}

impl Upload {
    /// An upload with no writes.
    pub fn of(device: &str) -> Upload {
        Upload { device: device.into(), ..Upload::default() }
    }

    /// Checks frames, and stops at the first write that the cloud will never take.
    pub fn check(
        device: &str,
        frames: impl Iterator<Item = Result<(Frame, Frames)>>,
        limits: &Limits<'_>,
    ) -> Result<(Upload, Option<Refusal>)> {
        let (mut upload, mut refusal) = (Upload::of(device), None);
        for frame in frames {
            let (mut frame, sealed) = frame?;
            refusal = first_refusal(device, &frame, limits)?;
            if let Some(Refusal { write, .. }) = &refusal {
                frame.writes.truncate((write.seq - frame.first.seq) as usize);
            }
            upload.push(frame, sealed);
            if refusal.is_some() {
                break;
            }
        }
        if upload.streams().len() > MAX_UPLOAD_STREAMS {
            return Err(Error::Invalid(format!(
                "an upload has {MAX_UPLOAD_STREAMS} streams at most"
            )));
        }
        Ok((upload, refusal))
    }

    /// Adds the writes of a frame that has been checked.
    pub(super) fn push(&mut self, Frame { first, scope, writes, .. }: Frame, frames: Frames) {
        let seqs = first.seq..first.seq + writes.len() as u64;
        let times = bounds(writes.iter().map(|write| write.time..=write.time));
        let mut deletes = Vec::new();
        for (seq, Write { key, time, payload }) in seqs.clone().zip(writes) {
            match payload {
                Some(_) => self.fingerprints.push(Fingerprint::of(&capture_id(&self.device, &key))),
                None => deletes.push(LoggedDelete { seq, key, time }),
            }
        }
        if !seqs.is_empty() {
            let (stream, is_for_all_regions) = (first.stream, scope == Scope::WriteRegions);
            self.parts.push(Part { stream, seqs, times, deletes, is_for_all_regions, frames });
        }
    }

    /// Whether a lost history held any of a part's adds.
    pub(super) fn was_held(&self, part: &Part) -> bool {
        let mut held = self.resent.iter().flat_map(|resent| &resent.held);
        held.any(|(stream, seqs)| {
            *stream == part.stream && seqs.missing(part.seqs.clone()).first() != Some(&part.seqs)
        })
    }

    /// Itself, in two if only some of its parts were held, since an upload is logged in one mode.
    pub fn by_mode(self: &Arc<Self>) -> Vec<Arc<Upload>> {
        if self.parts.windows(2).all(|pair| self.was_held(&pair[0]) == self.was_held(&pair[1])) {
            return vec![self.clone()];
        }
        let (held, others) = self.parts.iter().cloned().partition(|part| self.was_held(part));
        [held, others].map(|parts| Arc::new(Upload { parts, ..Upload::clone(self) })).into()
    }

    pub fn has_adds(&self) -> bool {
        !self.fingerprints.is_empty()
    }

    /// The streams that it writes or announces.
    pub fn streams(&self) -> BTreeSet<StreamId> {
        let announced = self.announced.iter().map(|write| write.stream);
        self.parts.iter().map(|part| part.stream).chain(announced).collect()
    }

    /// The bytes that a reader of its slot has to fetch for it.
    pub fn bytes(&self) -> usize {
        let bytes = |part: &Part| match &part.frames {
            Frames::Unneeded => part.deletes.iter().map(|it| size_of_val(it) + it.key.len()).sum(),
            Frames::Inline(sealed) => sealed.len(),
            Frames::Stored(piece) => piece.len as usize,
        };
        self.parts.iter().map(bytes).sum()
    }

    /// Moves the frames, of which there must be some, to an object of uploads. Consecutive ones
    /// become one piece if the later `may_join` the earlier.
    pub async fn store(
        mut self,
        writer: &Arc<uploads::Writer>,
        may_join: impl Fn(&Part) -> bool,
    ) -> Result<Upload> {
        let joins = |earlier: &Part, later: &Part| {
            let have_frames = earlier.inline_frame().and(later.inline_frame()).is_some();
            have_frames && later.follows(earlier) && may_join(later)
        };
        let mut body = Body::default();
        let join = |parts: &[Part]| {
            let (start, end) = (&parts[0], &parts[parts.len() - 1]);
            let sealed = parts.iter().filter_map(Part::inline_frame).cloned();
            Part {
                seqs: start.seqs.start..end.seqs.end,
                times: bounds(parts.iter().map(|part| part.times.clone())),
                deletes: parts.iter().flat_map(|part| part.deletes.clone()).collect(),
                frames: match start.frames {
                    Frames::Inline(_) => Frames::Stored(body.push(sealed)),
                    _ => Frames::Unneeded,
                },
                ..*start
            }
        };
        self.parts = self.parts.chunk_by(joins).map(join).collect();
        let (object, offset) = writer.store(body.chunks()).await?;
        for part in &mut self.parts {
            if let Frames::Stored(piece) = &mut part.frames {
                piece.move_by(offset);
            }
        }
        Ok(Upload { object: Some(object), ..self })
    }
}

/// The first write of a frame that the cloud will never take. A malformed frame is an error.
fn first_refusal(device: &str, frame: &Frame, limits: &Limits<'_>) -> Result<Option<Refusal>> {
    let values = frame.unpack_vectors(limits.collection).map_err(Error::invalid)?;
    let mut vectors = values.chunks_exact(limits.collection.dim);
    let mut check_record = |write: &Write| -> std::result::Result<(), RecordError> {
        check_id(&capture_id(device, &write.key))?;
        let Some(payload) = &write.payload else { return Ok(()) };
        check_payload(payload)?;
        // A node of an earlier release reads the vector without its remainders.
        limits.collection.dtype.check(limits.space, vectors.next().expect("each add has a vector"))
    };
    Ok((frame.first.seq..).zip(&frame.writes).find_map(|(seq, write)| {
        let reason = match write.time > limits.highest_time {
            true => {
                "its time is far beyond any calendar's, and any that its device has used".into()
            }
            false => check_record(write).err()?.to_string(),
        };
        Some(Refusal { write: WriteId { seq, ..frame.first }, reason })
    }))
}
