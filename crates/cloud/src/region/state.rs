//! What a region's log holds, and what that adds up to.
//!
//! An entry records only what took effect. Repeats were dropped before it was written, so replaying
//! the log decides nothing.

use std::ops::RangeInclusive;

use cellsync_protocol::{Digest, Gap, Position, StreamId};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use super::Cursor;
use super::bodies::Source;
use super::carried::{Carried, LogEnd};
use super::id_index::Fingerprint;
use crate::api::{CaptureMode, RegionSettings};
use crate::audit::Author;
use crate::log::{Piece, State};
use crate::requests::{Done, Fate, Remembers, Verdict, Verdicts};
use crate::store::stored::same_layout;
use crate::uploads::ObjectName;

const DEFAULT_KEEP_CAPTURES: u64 = 200_000;
/// For each device.
const MAX_GAPS: usize = 64;

/// One commit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The region's version before it.
    pub version: u64,
    /// The adds that the region had confirmed before it.
    pub captures: u64,
    /// How many request ids the state keeps from here on.
    pub recent_requests: usize,
    pub ops: Vec<Op>,
    /// Who asked for each of the back office's writes among them. Release 0.1.0 ignores these bytes.
    pub authors: Vec<Author>,
    /// What became of the requests that no op names. An entry may have nothing else.
    pub verdicts: Vec<Verdict>,
    /// How far the back office has the feed from here on. As no op, this needs no later format.
    pub acknowledged: Option<Cursor>,
}

/// What one write did.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Op {
    Upload(LoggedUpload),
    /// The body is a [`Batch`](super::Batch).
    Change {
        request: Digest,
        body: Piece,
        upserts: bool,
    },
    Import {
        request: Digest,
        parts: Vec<Digest>,
    },
    Epoch(u32),
    Restore {
        version: u64,
    },
    Settings(RegionSettings),
    /// All of a device's marks as of `slot` are in an archive, so the state drops those `moved`.
    Archive {
        device: String,
        slot: u64,
        moved: Vec<(StreamId, u64)>,
    },
    /// Nothing. A log keeps its newest slot, so this lets the one before it be erased.
    Pad,
    /// The region loses its records and its feed. The log goes on, in case the name is used again.
    Delete {
        request: Digest,
    },
    /// An upload whose runs' frames are in `object`.
    StoredUpload {
        upload: LoggedUpload,
        object: ObjectName,
        /// Of the ids of its adds, so that indexing them needn't read the frames.
        fingerprints: Vec<Fingerprint>,
    },
    /// No later slot refers to an object of uploads from `period` or before.
    Fence {
        period: u64,
        /// The slots before this one had been collected.
        floor: u64,
    },
    /// The back office's writes after version `to` are undone.
    Rollback {
        request: Digest,
        to: u64,
    },
    Carried(Carried),
    /// No later slot has frames from a lower generation of this device's uploads.
    Generation {
        device: String,
        generation: u64,
    },
}

/// What was new in a device's upload.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LoggedUpload {
    pub device: String,
    pub shared: bool,
    pub runs: Vec<Run>,
}

/// Consecutive writes of one stream.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub stream: StreamId,
    pub first: u64,
    pub last: u64,
    /// The number and key of each that is a delete, so that held captures needn't be read.
    pub deletes: Vec<(u64, String)>,
    /// Frames as the device sealed them. They may have writes on either side of the run.
    pub frames: Piece,
}

impl Run {
    pub fn adds(&self) -> u64 {
        self.last - self.first + 1 - self.deletes.len() as u64
    }
}

impl Op {
    pub fn upload(&self) -> Option<&LoggedUpload> {
        match self {
            Op::Upload(upload) | Op::StoredUpload { upload, .. } => Some(upload),
            Op::Carried(carried) => carried.upload(),
            _ => None,
        }
    }

    /// Where its bulk is, in order, with or without that of held captures.
    pub fn sources(&self, with_held: bool) -> Vec<Source> {
        let (upload, object) = match self {
            Op::Upload(upload)
            | Op::Carried(
                Carried::Overtaken(upload)
                | Carried::BeforeHeld(upload)
                | Carried::InFirstMode(upload),
            ) => (upload, None),
            Op::StoredUpload { upload, object, .. } => (upload, Some(*object)),
            Op::Change { body, .. } | Op::Carried(Carried::Repeated(body)) => {
                return vec![Source { object: None, piece: *body }];
            }
            _ => return Vec::new(),
        };
        let runs = upload.runs.iter().filter(|_| upload.shared || with_held);
        runs.map(|run| Source { object, piece: run.frames }).collect()
    }

    /// The request that it names.
    pub fn request(&self) -> Option<Digest> {
        match self {
            Op::Change { request, .. }
            | Op::Import { request, .. }
            | Op::Delete { request }
            | Op::Rollback { request, .. } => Some(*request),
            _ => None,
        }
    }

    /// Whether it makes a region exist again that was deleted.
    fn revives(&self) -> bool {
        if let Op::Carried(carried) = self {
            return carried.revives();
        }
        !matches!(
            self,
            Op::Epoch(_)
                | Op::Restore { .. }
                | Op::Archive { .. }
                | Op::Pad
                | Op::Fence { .. }
                | Op::Generation { .. }
        )
    }

    /// The region's version after it, if that was `version` before.
    pub fn version_after(&self, version: u64) -> u64 {
        match self {
            Op::Upload(upload) | Op::StoredUpload { upload, .. } => {
                let LoggedUpload { shared, runs, .. } = upload;
                version + u64::from(*shared || runs.iter().any(|run| !run.deletes.is_empty()))
            }
            Op::Change { .. }
            | Op::Import { .. }
            | Op::Epoch(_)
            | Op::Delete { .. }
            | Op::Rollback { .. } => version + 1,
            Op::Restore { version } => *version,
            Op::Carried(carried) => carried.version_after(version),
            Op::Settings(_)
            | Op::Archive { .. }
            | Op::Pad
            | Op::Fence { .. }
            | Op::Generation { .. } => version,
        }
    }
}

impl Entry {
    /// Each run, with its device.
    pub fn runs(&self) -> impl Iterator<Item = (&str, &Run)> {
        let uploads = self.ops.iter().filter_map(Op::upload);
        uploads.flat_map(|upload| upload.runs.iter().map(|run| (upload.device.as_str(), run)))
    }

    /// Where its bulk is, in order, with or without that of held captures.
    pub fn sources(&self, with_held: bool) -> Vec<Source> {
        self.ops.iter().flat_map(|op| op.sources(with_held)).collect()
    }

    /// Whether it has a held capture that is not among the first `count` of the feed.
    pub fn holds_captures_past(&self, count: u64) -> bool {
        let mut passed = self.captures;
        self.ops.iter().filter_map(Op::upload).any(|upload| {
            let adds: u64 = upload.runs.iter().map(Run::adds).sum();
            passed += adds;
            !upload.shared && adds > 0 && passed > count
        })
    }

    /// The adds that the region had confirmed after it.
    pub fn captures_after(&self) -> u64 {
        self.captures + self.runs().map(|(_, run)| run.adds()).sum::<u64>()
    }
}

/// All that confirming a write needs. It grows with the region's devices, and not with its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RegionState {
    pub version: u64,
    pub epoch: u32,
    pub mode: CaptureMode,
    pub keep_captures: u64,
    /// The adds ever confirmed.
    pub captures: u64,
    /// The version of the back office's last upsert or import.
    pub last_upsert: u64,
    pub devices: OrdMap<String, Marks>,
    /// The back office's newest writes, oldest first.
    pub requests: Vector<Answered>,
    /// The last slot with a write that `requests` has dropped.
    pub forgotten_slot: u64,
    /// The slot that last deleted the region, or 0.
    pub deleted_slot: u64,
    is_deleted: bool,
    /// The newest period whose objects of uploads the log no longer takes.
    pub uploads_fence: u64,
    /// For each period that kept slots refer to, the first and the last of them.
    pub upload_periods: OrdMap<u64, RangeInclusive<u64>>,
    /// How far each lost history has been carried over. It is never forgotten.
    pub carried: Vec<LogEnd>,
    /// Whether nothing has been written to the region yet.
    pub is_new: bool,
    /// No later slot holds a capture. After an older release's checkpoint, any slot up to that may.
    pub last_held_slot: Option<u64>,
    /// The generation of each device that has raised its own.
    pub generations: OrdMap<String, u64>,
    /// The furthest cursor that was acknowledged since the last checkpoint of an older release.
    pub acknowledged: Cursor,
    /// The writes that each device's uploads have stepped over, oldest first.
    gaps: OrdMap<String, Vec<Gap>>,
    #[serde(skip)]
    pub verdicts: Verdicts,
}

/// How far one device's streams are logged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// The stream that was written last is last.
    pub recent: Vec<(StreamId, u64)>,
    /// Names the archive that has the others. It is 0 if there are none.
    pub archive_slot: u64,
}

/// A back-office write that took effect.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Answered {
    pub request: Digest,
    pub slot: u64,
    pub version: u64,
}

impl Default for RegionState {
    fn default() -> RegionState {
        RegionState {
            version: 0,
            epoch: 0,
            mode: CaptureMode::default(),
            keep_captures: DEFAULT_KEEP_CAPTURES,
            captures: 0,
            last_upsert: 0,
            devices: OrdMap::new(),
            requests: Vector::new(),
            forgotten_slot: 0,
            deleted_slot: 0,
            is_deleted: false,
            uploads_fence: 0,
            upload_periods: OrdMap::new(),
            carried: Vec::new(),
            is_new: true,
            last_held_slot: None,
            acknowledged: Cursor::default(),
            generations: OrdMap::new(),
            gaps: OrdMap::new(),
            verdicts: Verdicts::default(),
        }
    }
}

impl RegionState {
    /// Takes in one write of the commit in `slot`.
    pub fn apply_op(&mut self, slot: u64, op: &Op) {
        self.version = op.version_after(self.version);
        self.is_new &= matches!(op, Op::Generation { .. });
        self.is_deleted &= !op.revives();
        match op {
            Op::Upload(upload)
            | Op::Carried(Carried::Overtaken(upload) | Carried::BeforeHeld(upload)) => {
                self.apply_upload(upload)
            }
            Op::StoredUpload { upload, object, .. } => {
                self.apply_upload(upload);
                let slots = self.upload_periods.entry(object.period).or_insert(slot..=slot);
                *slots = *slots.start()..=slot;
            }
            &Op::Fence { period, floor } => {
                self.uploads_fence = period;
                let periods = std::mem::take(&mut self.upload_periods).into_iter();
                self.upload_periods = periods.filter(|(_, slots)| *slots.end() >= floor).collect();
            }
            Op::Change { request, .. }
            | Op::Import { request, .. }
            | Op::Rollback { request, .. } => {
                self.requests.push_back(Answered {
                    request: *request,
                    slot,
                    version: self.version,
                });
                if !matches!(op, Op::Change { upserts: false, .. }) {
                    self.last_upsert = self.version;
                }
            }
            &Op::Delete { request } => {
                self.requests.push_back(Answered { request, slot, version: self.version });
                (self.is_deleted, self.deleted_slot) = (true, slot);
                self.keep_captures = DEFAULT_KEEP_CAPTURES;
            }
            Op::Epoch(epoch) => self.epoch = *epoch,
            Op::Settings(settings) => {
                self.mode = settings.captures.unwrap_or(self.mode);
                self.keep_captures = settings.keep_captures.unwrap_or(self.keep_captures);
            }
            Op::Archive { device, slot, moved } => {
                let marks = self.devices.entry(device.clone()).or_default();
                marks.recent.retain(|mark| !moved.contains(mark));
                marks.archive_slot = *slot;
            }
            Op::Carried(Carried::Mark { device, upto }) => self.set_mark(device, *upto),
            Op::Carried(Carried::Progress(ends)) => self.carried.clone_from(ends),
            Op::Generation { device, generation } => {
                self.generations.insert(device.clone(), *generation);
            }
            Op::Restore { .. } | Op::Pad | Op::Carried(_) => {}
        }
    }

    fn apply_upload(&mut self, upload: &LoggedUpload) {
        for run in &upload.runs {
            self.note_gap(&upload.device, run);
            self.set_mark(&upload.device, Position { stream: run.stream, seq: run.last });
            self.captures += run.adds();
        }
    }

    /// Keeps the writes between a run and its stream's mark. If that is archived, those are all before it.
    fn note_gap(&mut self, device: &str, &Run { stream, first, .. }: &Run) {
        let seqs = self.recent_mark(device, stream) + 1..first;
        if seqs.is_empty() {
            return;
        }
        let gaps = self.gaps.entry(device.into()).or_default();
        gaps.push(Gap { stream, seqs });
        if gaps.len() > MAX_GAPS {
            let are_joined = |pair: &[Gap]| pair[0].stream == pair[1].stream;
            match gaps.windows(2).position(are_joined) {
                Some(at) => {
                    let (earlier, later) = (gaps.remove(at).seqs, &mut gaps[at].seqs);
                    *later = earlier.start.min(later.start)..earlier.end.max(later.end);
                }
                None => _ = gaps.remove(0),
            }
        }
    }

    /// A device's gaps, if it has raised its generation, as it does before it steps over a write.
    pub fn gaps(&self, device: &str) -> Option<Vec<Gap>> {
        (self.generation(device) > 0).then(|| self.gaps.get(device).cloned().unwrap_or_default())
    }

    fn recent_mark(&self, device: &str, stream: StreamId) -> u64 {
        let mut marks = self.devices.get(device).into_iter().flat_map(|marks| &marks.recent);
        marks.find(|(id, _)| *id == stream).map_or(0, |&(_, mark)| mark)
    }

    fn set_mark(&mut self, device: &str, mark: Position) {
        let recent = &mut self.devices.entry(device.into()).or_default().recent;
        recent.retain(|&(stream, _)| stream != mark.stream);
        recent.push((mark.stream, mark.seq));
    }

    pub fn generation(&self, device: &str) -> u64 {
        self.generations.get(device).copied().unwrap_or(0)
    }

    /// Whether a device's write is logged, and its stream is among those that the state keeps.
    pub fn has_recently_logged(&self, device: &str, write: Position) -> bool {
        self.recent_mark(device, write.stream) >= write.seq.max(1)
    }

    /// The version that a recent back-office write made.
    pub fn answer_to(&self, request: Digest) -> Option<u64> {
        self.answered(request).map(|done| done.version)
    }

    pub fn answered(&self, request: Digest) -> Option<Answered> {
        self.requests.iter().find(|done| done.request == request).copied()
    }

    /// Whether the region was deleted, and nothing has been written to it since.
    pub fn is_deleted(&self) -> bool {
        self.is_deleted
    }
}

same_layout!(RegionState, Entry);

impl State for RegionState {
    type Entry = Entry;

    /// Held captures are none: they would wake a region's polls twice a second.
    fn is_news_after(&self, earlier: &RegionState) -> bool {
        (self.version, self.keep_captures) != (earlier.version, earlier.keep_captures)
    }

    fn apply(&mut self, slot: u64, entry: &Entry) {
        for op in &entry.ops {
            self.apply_op(slot, op);
        }
        let last_held = self.last_held_slot.unwrap_or(slot - 1);
        self.last_held_slot = Some(if entry.holds_captures_past(0) { slot } else { last_held });
        self.acknowledged = entry.acknowledged.unwrap_or(self.acknowledged);
        self.verdicts.note(slot, entry.verdicts.iter().copied());
        self.verdicts.keep_newest(entry.recent_requests);
        while self.requests.len() > entry.recent_requests
            && let Some(oldest) = self.requests.pop_front()
        {
            self.forgotten_slot = oldest.slot;
        }
    }
}

impl Remembers for RegionState {
    fn recall(&self, request: Digest) -> Option<Fate> {
        let done = |Answered { slot, version, .. }| Fate::Done(Done { slot, version });
        self.answered(request).map(done).or_else(|| self.verdicts.recall(request))
    }

    fn forgotten_slot(&self, last_slot: u64) -> u64 {
        self.forgotten_slot.max(self.verdicts.forgotten_slot(last_slot))
    }

    fn verdict_in(entry: &Entry, request: Digest) -> Option<Verdict> {
        let mut version = entry.version;
        let named = entry.ops.iter().find_map(|op| {
            version = op.version_after(version);
            (op.request() == Some(request)).then_some(Verdict { request, version: Some(version) })
        });
        named.or_else(|| entry.verdicts.iter().copied().find(|verdict| verdict.request == request))
    }
}
