//! What a region's log holds, and what that adds up to.
//!
//! An entry records only what took effect. Repeats were dropped before it was written, so replaying
//! the log decides nothing.

use cellsync_protocol::{Digest, StreamId};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::api::{CaptureMode, RegionSettings};
use crate::log::{Piece, State};

const DEFAULT_KEEP_CAPTURES: u64 = 200_000;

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
}

/// What one write did.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Op {
    Upload {
        device: String,
        shared: bool,
        runs: Vec<Run>,
    },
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
    /// The region's version after it, if that was `version` before.
    pub fn version_after(&self, version: u64) -> u64 {
        match self {
            Op::Upload { shared, runs, .. } => {
                version + u64::from(*shared || runs.iter().any(|run| !run.deletes.is_empty()))
            }
            Op::Change { .. } | Op::Import { .. } | Op::Epoch(_) => version + 1,
            Op::Restore { version } => *version,
            Op::Settings(_) | Op::Archive { .. } | Op::Pad => version,
        }
    }
}

impl Entry {
    /// Each run, with its device.
    pub fn runs(&self) -> impl Iterator<Item = (&str, &Run)> {
        let uploads = self.ops.iter().filter_map(|op| match op {
            Op::Upload { device, runs, .. } => Some(runs.iter().map(|run| (device.as_str(), run))),
            _ => None,
        });
        uploads.flatten()
    }

    /// The pieces of its body, in order, with or without those of held captures.
    pub fn pieces(&self, with_held: bool) -> Vec<Piece> {
        let pieces = |op: &Op| match op {
            Op::Upload { shared, runs, .. } if *shared || with_held => {
                runs.iter().map(|run| run.frames).collect()
            }
            Op::Change { body, .. } => vec![*body],
            _ => Vec::new(),
        };
        self.ops.iter().flat_map(pieces).collect()
    }

    /// Whether it has adds that didn't join the region.
    pub fn holds_captures(&self) -> bool {
        let has_adds = |runs: &[Run]| runs.iter().any(|run| run.adds() > 0);
        self.ops
            .iter()
            .any(|op| matches!(op, Op::Upload { shared: false, runs, .. } if has_adds(runs)))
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
    slot: u64,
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
        }
    }
}

impl RegionState {
    /// Takes in one write of the commit in `slot`.
    pub fn apply_op(&mut self, slot: u64, op: &Op) {
        self.version = op.version_after(self.version);
        match op {
            Op::Upload { device, runs, .. } => {
                let recent = &mut self.devices.entry(device.clone()).or_default().recent;
                for run in runs {
                    recent.retain(|&(stream, _)| stream != run.stream);
                    recent.push((run.stream, run.last));
                    self.captures += run.adds();
                }
            }
            Op::Change { request, .. } | Op::Import { request, .. } => {
                self.requests.push_back(Answered {
                    request: *request,
                    slot,
                    version: self.version,
                });
                if !matches!(op, Op::Change { upserts: false, .. }) {
                    self.last_upsert = self.version;
                }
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
            Op::Restore { .. } | Op::Pad => {}
        }
    }

    /// The version that a recent back-office write made.
    pub fn answer_to(&self, request: Digest) -> Option<u64> {
        self.requests.iter().find(|done| done.request == request).map(|done| done.version)
    }
}

impl State for RegionState {
    type Entry = Entry;

    fn apply(&mut self, slot: u64, entry: &Entry) {
        for op in &entry.ops {
            self.apply_op(slot, op);
        }
        while self.requests.len() > entry.recent_requests
            && let Some(oldest) = self.requests.pop_front()
        {
            self.forgotten_slot = oldest.slot;
        }
    }
}
