//! The layouts of a region's log in store formats 1 to 3, which are postcard and so frozen.
//!
//! No write has a timestamp there, and a stream is only its *mark*: the number of its last write.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_admin::{CaptureMode, RegionSettings};
use cellsync_protocol::v1::Gap;
use cellsync_protocol::{Digest, StreamId};
use cellsync_store::log::Piece;
use cellsync_store::stored::Layout;
use imbl::{OrdMap, Vector};
use serde::Deserialize;

use super::carried::{Carried, LogEnd};
use super::entry::{Entry, LoggedDelete, LoggedUpload, Op, Run};
use super::fences::Fences;
use super::id_index::Fingerprint;
use super::state::{Answered, DeviceState, RegionState};
use super::streams::ArchivedStreams;
use super::{Cursor, Stream, Timestamps};
use crate::Author;
use crate::uploads::ObjectName;
use crate::verdicts::{Verdict, Verdicts};

#[derive(Deserialize)]
pub struct OldEntry {
    version: u64,
    captures: u64,
    recent_requests: usize,
    ops: Vec<OldOp>,
    authors: Vec<Author>,
    verdicts: Vec<Verdict>,
    acknowledged: Option<Cursor>,
}

#[derive(Deserialize)]
enum OldOp {
    Upload(OldUpload),
    Change { request: Digest, body: Piece, upserts: bool },
    Import { request: Digest, parts: Vec<Digest> },
    Epoch(u32),
    Restore { version: u64 },
    Settings(RegionSettings),
    Archive { device: String, slot: u64, moved: Vec<(StreamId, u64)> },
    Pad,
    Delete { request: Digest },
    StoredUpload { upload: OldUpload, object: ObjectName, fingerprints: Vec<Fingerprint> },
    Fence { period: u64, floor: u64 },
    Rollback { request: Digest, to: u64 },
    Carried(Carried<OldUpload>),
    Generation { device: String, generation: u64 },
}

#[derive(Deserialize)]
struct OldUpload {
    device: String,
    shared: bool,
    runs: Vec<OldRun>,
}

#[derive(Deserialize)]
struct OldRun {
    stream: StreamId,
    first: u64,
    last: u64,
    deletes: Vec<(u64, String)>,
    frames: Piece,
}

#[derive(Deserialize)]
pub struct OldState {
    version: u64,
    epoch: u32,
    mode: CaptureMode,
    keep_captures: u64,
    captures: u64,
    last_upsert: u64,
    devices: BTreeMap<String, OldDevice>,
    requests: Vector<Answered>,
    forgotten_slot: u64,
    deleted_slot: u64,
    is_deleted: bool,
    uploads_fence: u64,
    upload_periods: OrdMap<u64, RangeInclusive<u64>>,
    carried: Vec<LogEnd>,
    is_new: bool,
    last_held_slot: Option<u64>,
    generations: OrdMap<String, u64>,
    acknowledged: Cursor,
    gaps: OrdMap<String, Vec<Gap>>,
}

#[derive(Deserialize)]
struct OldDevice {
    marks: Vec<(StreamId, u64)>,
    archive_slot: u64,
}

impl Layout for Entry {
    type Old = OldEntry;

    fn from_old(old: OldEntry) -> Entry {
        let OldEntry { version, captures, recent_requests, ops, authors, verdicts, acknowledged } =
            old;
        let ops = ops.into_iter().map(Op::from).collect();
        Entry { version, captures, recent_requests, ops, authors, verdicts, acknowledged }
    }
}

impl From<OldOp> for Op {
    fn from(old: OldOp) -> Op {
        let timestamps = Timestamps::default;
        match old {
            OldOp::Upload(upload) => Op::Upload(upload.to_new()),
            OldOp::Change { request, body, upserts } => {
                Op::Change { request, body, upserts, timestamps: timestamps() }
            }
            OldOp::Import { request, parts } => {
                Op::Import { request, parts, timestamps: timestamps() }
            }
            OldOp::Epoch(epoch) => Op::Epoch(epoch),
            OldOp::Restore { version } => Op::Restore { version },
            OldOp::Settings(settings) => Op::Settings(settings),
            OldOp::Archive { device, slot, moved } => Op::Archive { device, slot, moved },
            OldOp::Pad => Op::Pad,
            OldOp::Delete { request } => Op::Delete { request, timestamps: timestamps() },
            OldOp::StoredUpload { upload, object, fingerprints } => {
                Op::StoredUpload { upload: upload.to_new(), object, fingerprints }
            }
            OldOp::Fence { period, floor } => Op::Fence { period, floor },
            OldOp::Rollback { request, to } => Op::Rollback { request, to, awaits_note: false },
            OldOp::Carried(carried) => Op::Carried(carried.into()),
            OldOp::Generation { device, generation } => Op::Generation { device, generation },
        }
    }
}

impl From<Carried<OldUpload>> for Carried<LoggedUpload> {
    fn from(old: Carried<OldUpload>) -> Self {
        match old {
            Carried::Overtaken(upload) => Carried::Overtaken(upload.to_new()),
            Carried::BeforeHeld(upload) => Carried::BeforeHeld(upload.to_new()),
            Carried::InFirstMode { upload, after } => {
                Carried::InFirstMode { upload: upload.to_new(), after }
            }
            Carried::Jump { version } => Carried::Jump { version },
            Carried::Removals(removals) => Carried::Removals(removals),
            Carried::Rollback { to, until } => Carried::Rollback { to, until },
            Carried::Mark { device, upto } => Carried::Mark { device, upto },
            Carried::Progress(ends) => Carried::Progress(ends),
            Carried::Origin(version) => Carried::Origin(version),
            Carried::Repeated(body) => Carried::Repeated(body),
            Carried::BackupEnd(version) => Carried::BackupEnd(version),
        }
    }
}

impl OldUpload {
    fn to_new(&self) -> LoggedUpload {
        let new_run = |run: &OldRun| {
            let OldRun { stream, first, last, frames, .. } = *run;
            let deletes = run.deletes.iter().cloned();
            let deletes = deletes.map(|(seq, key)| LoggedDelete { seq, key, time: 0 }).collect();
            Run { stream, first, last, times: 0..=0, deletes, frames: Some(frames) }
        };
        LoggedUpload {
            device: self.device.clone(),
            shared: self.shared,
            runs: self.runs.iter().map(new_run).collect(),
            cloud_time: Some(0),
            ..LoggedUpload::default()
        }
    }
}

impl Layout for RegionState {
    type Old = OldState;

    fn from_old(old: OldState) -> RegionState {
        let device = |(name, OldDevice { marks, archive_slot })| -> (String, _) {
            let recent = marks.into_iter().map(|(id, mark)| (id, Stream::of_mark(mark))).collect();
            let device = DeviceState { recent, archive_slot, ..DeviceState::default() };
            (name, Arc::new(DeviceState { has_used_format_1: true, ..device }))
        };
        RegionState {
            version: old.version,
            epoch: old.epoch,
            mode: old.mode,
            keep_captures: old.keep_captures,
            captures: old.captures,
            last_upsert: old.last_upsert,
            devices: old.devices.into_iter().map(device).collect(),
            requests: old.requests,
            forgotten_slot: old.forgotten_slot,
            deleted_slot: old.deleted_slot,
            is_deleted: old.is_deleted,
            captures_at_deletion: old.is_deleted.then_some(old.captures),
            uploads_fence: old.uploads_fence,
            upload_periods: old.upload_periods,
            carried: old.carried,
            is_new: old.is_new,
            last_held_slot: old.last_held_slot,
            acknowledged: old.acknowledged,
            fences: Fences { generations: old.generations, gaps: old.gaps, ..Fences::default() },
            lost_times: Default::default(),
            latest_slot_ms: 0,
            dated_after_ms: None,
            verdicts: Verdicts::default(),
        }
    }
}

impl Layout for ArchivedStreams {
    type Old = BTreeMap<StreamId, u64>;

    fn from_old(marks: Self::Old) -> ArchivedStreams {
        ArchivedStreams(marks.into_iter().map(|(id, mark)| (id, Stream::of_mark(mark))).collect())
    }
}
