//! What a region's log adds up to.

mod backlog;

use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_admin::CaptureMode;
use cellsync_protocol::v2::{Lead, TIME_UNITS_PER_MS, WriteId};
use cellsync_protocol::{Digest, StreamId, capture_id, split_capture_id};
use cellsync_store::log::{State, Written};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use self::backlog::Backlog;
use super::carried::{Carried, LogEnd};
use super::entry::{Entry, LoggedUpload, Op};
use super::fences::Fences;
use super::lost_time::LostTimes;
use super::{Cursor, Stream, Timestamps};
use crate::verdicts::{Done, Fate, Remembers, Verdict, Verdicts};

const DEFAULT_KEEP_CAPTURES: u64 = 200_000;

/// A right calendar may be ahead by this much.
const LEAST_LEAD_MS: u64 = 2000;

/// All that confirming a write needs. It grows with the region's devices, and not with its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionState {
    pub version: u64,
    pub epoch: u32,
    pub mode: CaptureMode,
    pub keep_captures: u64,
    /// The adds ever confirmed.
    pub captures: u64,
    /// The version of the back office's last upsert or import.
    pub last_upsert: u64,
    /// Each is shared, since a commit copies the part of the map that it changes.
    pub devices: OrdMap<String, Arc<DeviceState>>,
    /// The back office's newest writes, oldest first.
    pub requests: Vector<Answered>,
    /// The last slot with a write that `requests` has dropped.
    pub forgotten_slot: u64,
    /// The slot that last deleted the region, or 0.
    pub deleted_slot: u64,
    pub(super) is_deleted: bool,
    /// The adds confirmed before that deletion. A checkpoint in format 3 doesn't say.
    pub(super) captures_at_deletion: Option<u64>,
    /// The newest period whose objects of uploads the log no longer takes.
    pub uploads_fence: u64,
    /// For each period that kept slots refer to, the first and the last of them.
    pub upload_periods: OrdMap<u64, RangeInclusive<u64>>,
    /// How far release 0.2.0 had carried over each lost history. Only that release reads it.
    pub carried: Vec<LogEnd>,
    /// Whether nothing has been written to the region yet.
    pub is_new: bool,
    /// No later slot holds a capture. After an older release's checkpoint, any slot up to that may.
    pub last_held_slot: Option<u64>,
    /// The furthest cursor that was acknowledged since the last checkpoint of an older release.
    pub acknowledged: Cursor,
    pub fences: Fences,
    #[serde(default)]
    pub lost_times: LostTimes,
    /// The latest date that any writer's calendar has given a slot. A checkpoint of release 0.4.0 drops it.
    #[serde(default)]
    pub latest_slot_ms: u64,
    /// So that covers only the slots from after this time of the store, or none.
    #[serde(default)]
    pub dated_after_ms: Option<u64>,
    #[serde(skip)]
    pub verdicts: Verdicts,
}

/// What a region has of one device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeviceState {
    /// The stream that was written last is last.
    pub recent: Vec<(StreamId, Stream)>,
    /// Names the archive that has the other streams. It is 0 if there are none.
    pub archive_slot: u64,
    /// Whether any of its uploads was of sync format 1.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_used_format_1: bool,
    /// None of its own writes has a higher time.
    pub highest_own_time: u64,
    /// The highest time that the back office's writes to its ids have had.
    pub highest_office_time: u64,
    /// None of its adds has a higher time.
    pub highest_add_time: u64,
    /// The same for its deletes. A checkpoint of release 0.3.0 doesn't say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub highest_delete_time: Option<u64>,
    /// A checkpoint of release 0.3.0 drops it, and the highest time then counts for every id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) backlog: Option<Backlog>,
    /// The highest of its own. A checkpoint of release 0.3.0 drops it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lead: Option<Lead>,
}

/// A back-office write that took effect.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answered {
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
            captures_at_deletion: None,
            uploads_fence: 0,
            upload_periods: OrdMap::new(),
            carried: Vec::new(),
            is_new: true,
            last_held_slot: None,
            acknowledged: Cursor::default(),
            fences: Fences::default(),
            lost_times: LostTimes::default(),
            latest_slot_ms: 0,
            dated_after_ms: Some(0),
            verdicts: Verdicts::default(),
        }
    }
}

impl DeviceState {
    pub fn highest_time(&self) -> u64 {
        self.highest_own_time.max(self.highest_office_time)
    }

    /// A stream, if it is among the recent ones.
    pub fn stream(&self, id: StreamId) -> Option<&Stream> {
        self.recent.iter().rfind(|(other, _)| *other == id).map(|(_, stream)| stream)
    }

    /// A slot after which only the `asked` streams have been written, if any is known.
    pub fn others_slot(&self, asked: &[StreamId]) -> Option<u64> {
        let other = self.recent.iter().rfind(|(id, _)| !asked.contains(id));
        if other.is_none() && self.archive_slot == 0 {
            return Some(0);
        }
        // The archived ones are older than any of these.
        other.or(self.recent.first()).map(|(_, it)| it.last_slot).filter(|&slot| slot > 0)
    }

    /// Makes a stream the most recent, as of `slot`.
    fn touch(&mut self, id: StreamId, slot: u64) -> &mut Stream {
        let at = self.recent.iter().rposition(|(other, _)| *other == id);
        let stream = at.map(|at| self.recent.remove(at).1).unwrap_or_default();
        for (_, older) in self.recent.iter_mut().take_while(|(_, it)| it.last_slot == 0) {
            older.last_slot = slot;
        }
        self.recent.push((id, Stream { last_slot: slot, ..stream }));
        &mut self.recent.last_mut().expect("it was just pushed").1
    }
}

/// The part of a region's state that devices must hear of as soon as it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Headline {
    version: u64,
    keep_captures: u64,
    mode: CaptureMode,
}

impl RegionState {
    pub fn headline(&self) -> Headline {
        Headline { version: self.version, keep_captures: self.keep_captures, mode: self.mode }
    }

    /// Takes in one write of the commit in `slot`.
    pub fn apply_op(&mut self, slot: u64, op: &Op) {
        self.version = op.version_after(self.version);
        let only_fences = op.upload().is_some_and(|upload| upload.runs.is_empty());
        let is_upkeep = matches!(op, Op::Generation { .. } | Op::Pad | Op::Fence { .. });
        let is_of_restore =
            matches!(op, Op::Restore { .. } | Op::Rewind(_) | Op::Carried(Carried::Jump { .. }));
        self.is_new &= only_fences || is_upkeep || is_of_restore;
        self.is_deleted &= !op.revives();
        if let Some(upload) = op.upload() {
            self.apply_upload(slot, upload);
        }
        if let Some(request) = op.request() {
            self.requests.push_back(Answered { request, slot, version: self.version });
            self.apply_timestamps(&op.timestamps());
        }
        match op {
            Op::StoredUpload { object, .. } => {
                let slots = self.upload_periods.entry(object.period).or_insert(slot..=slot);
                *slots = *slots.start()..=slot;
            }
            &Op::Fence { period, floor } => {
                self.uploads_fence = period;
                let periods = std::mem::take(&mut self.upload_periods).into_iter();
                self.upload_periods = periods.filter(|(_, slots)| *slots.end() >= floor).collect();
            }
            Op::Change { upserts: true, .. } | Op::Import { .. } | Op::Rollback { .. } => {
                self.last_upsert = self.version;
            }
            Op::Delete { .. } => {
                (self.is_deleted, self.deleted_slot) = (true, slot);
                self.captures_at_deletion = Some(self.captures);
                self.keep_captures = DEFAULT_KEEP_CAPTURES;
            }
            &Op::DeletedBefore { slot, captures, .. } => {
                (self.deleted_slot, self.captures_at_deletion) = (slot, Some(captures));
            }
            Op::Rewind(rewind) => self.rewind(slot, rewind),
            Op::Reused(versions) => self.lost_times.add_reused(versions.clone()),
            Op::Reserve => self.is_deleted = true,
            Op::Epoch(epoch) => self.epoch = *epoch,
            Op::Settings(settings) => {
                self.mode = settings.captures.unwrap_or(self.mode);
                self.keep_captures = settings.keep_captures.unwrap_or(self.keep_captures);
            }
            Op::Archive { device, slot, moved } => {
                let device = self.device_mut(device);
                device.recent.retain(|(id, stream)| !moved.contains(&(*id, stream.progress())));
                device.archive_slot = *slot;
            }
            Op::Carried(Carried::Mark { device, upto }) => {
                self.device_mut(device).touch(upto.stream, slot).logged.insert(1..upto.seq + 1);
            }
            Op::Carried(Carried::Progress(ends)) => self.carried.clone_from(ends),
            Op::Generation { device, generation } => {
                self.fences.set_generation(device, *generation);
            }
            Op::Upload(_)
            | Op::Change { .. }
            | Op::Restore { .. }
            | Op::ImportPublished(_)
            | Op::Pad
            | Op::Carried(_) => {}
        }
    }

    fn apply_timestamps(&mut self, timestamps: &Timestamps) {
        for (device, time) in timestamps.times() {
            // Any id with a slash gets the floor, and the state must not grow with such records.
            let is_kept = timestamps.is_notable(device, time) || self.devices.contains_key(device);
            if is_kept && time > self.highest_time(device) {
                self.device_mut(device).highest_office_time = time;
            }
        }
        for (device, &time) in timestamps.by_device() {
            if let Some(backlog) = self.backlog_mut(device) {
                backlog.raise(time);
            }
        }
        for (id, timestamp) in timestamps.by_id() {
            if let Some(backlog) = split_capture_id(id).and_then(|it| self.backlog_mut(it.0)) {
                backlog.note(id, timestamp.time);
            }
        }
    }

    pub(super) fn backlog(&self, device: &str) -> Option<&Backlog> {
        self.devices.get(device)?.backlog.as_ref()
    }

    fn backlog_mut(&mut self, device: &str) -> Option<&mut Backlog> {
        self.backlog(device)?;
        self.device_mut(device).backlog.as_mut()
    }

    fn apply_upload(&mut self, slot: u64, upload: &LoggedUpload) {
        self.captures += upload.adds();
        if !upload.is_of_format_1() {
            self.fences.note_upgrade(&upload.device);
        }
        let device = Arc::make_mut(self.devices.entry(upload.device.clone()).or_default());
        device.has_used_format_1 |= upload.is_of_format_1();
        for (id, archived) in &upload.recalled {
            *device.touch(*id, slot) = Stream { last_slot: slot, ..archived.clone() };
        }
        for &WriteId { stream, seq } in &upload.announced {
            device.touch(stream, slot).announced = seq;
        }
        for &add in &upload.awaited {
            let time = device.highest_time();
            device.backlog.get_or_insert_with(|| Backlog::after(time)).expect(add);
        }
        for run in &upload.runs {
            if run.adds() == 0 && !upload.is_of_format_1() && device.backlog.is_none() {
                device.backlog = Some(Backlog::after(device.highest_time()));
            }
            let stream = device.touch(run.stream, slot);
            if upload.is_of_format_1() {
                self.fences.note_run(&upload.device, run.stream, stream.mark(), run.first);
            }
            stream.logged.insert(upload.covered(run.first..run.last + 1));
            let time = upload.timestamp(run, *run.times.end()).time;
            let deletes = run.deletes.iter().map(|it| upload.timestamp(run, it.time).time);
            let before = device.highest_delete_time.unwrap_or(device.highest_own_time);
            device.highest_delete_time = Some(deletes.fold(before, u64::max));
            device.highest_own_time = device.highest_own_time.max(time);
            if run.adds() > 0 {
                device.highest_add_time = device.highest_add_time.max(time);
                device.backlog.iter_mut().for_each(|backlog| backlog.note_adds(run, time));
            } else if let Some(backlog) = &mut device.backlog {
                for delete in &run.deletes {
                    let id = capture_id(&upload.device, &delete.key);
                    backlog.note(&id, upload.timestamp(run, delete.time).time);
                }
            }
        }
        device.backlog.take_if(|backlog| backlog.is_over());
    }

    fn device_mut(&mut self, name: &str) -> &mut DeviceState {
        Arc::make_mut(self.devices.entry(name.into()).or_default())
    }

    /// The highest time of any write to one of a device's ids.
    pub fn highest_time(&self, device: &str) -> u64 {
        self.devices.get(device).map_or(0, |device| device.highest_time())
    }

    /// The highest time of a device's own writes.
    pub fn highest_own_time(&self, device: &str) -> u64 {
        self.devices.get(device).map_or(0, |device| device.highest_own_time)
    }

    /// The last slot in which any folder of a device has written.
    pub fn last_write_slot(&self, device: &str) -> Option<u64> {
        self.devices.get(device)?.recent.last().map(|(_, stream)| stream.last_slot)
    }

    /// None of a device's own deletes has a higher time.
    pub fn highest_delete_time(&self, device: &str) -> u64 {
        self.devices
            .get(device)
            .map_or(0, |it| it.highest_delete_time.unwrap_or(it.highest_own_time))
    }

    /// Each device, with its [highest time](RegionState::highest_time).
    pub fn highest_times(&self) -> impl Iterator<Item = (&str, u64)> {
        self.devices.iter().map(|(name, device)| (name.as_str(), device.highest_time()))
    }

    /// The version that a recent back-office write made.
    pub fn answer_to(&self, request: Digest) -> Option<u64> {
        self.answered(request).map(|done| done.version)
    }

    pub fn answered(&self, request: Digest) -> Option<Answered> {
        self.requests.iter().find(|done| done.request == request).copied()
    }

    /// How many captures have arrived since the region was last deleted, and are not acknowledged.
    pub fn captures_since_deletion(&self) -> u64 {
        let known = self.captures_at_deletion.unwrap_or(self.captures);
        self.captures.saturating_sub(known.max(self.acknowledged.passed()))
    }

    /// Whether any slot from this one on may hold a capture.
    pub fn may_hold_captures_from(&self, slot: u64) -> bool {
        self.last_held_slot.is_none_or(|last| last >= slot)
    }

    /// Whether the region was deleted or only reserved, and nothing has made it exist since.
    pub fn is_deleted(&self) -> bool {
        self.is_deleted
    }
}

impl State for RegionState {
    type Entry = Entry;

    /// Held captures are none: they would wake a region's polls twice a second.
    fn is_news_after(&self, earlier: &RegionState) -> bool {
        self.headline() != earlier.headline()
    }

    fn note_time(&mut self, entry: &Entry, Written { unix_ms, store_ms }: Written) {
        self.latest_slot_ms = unix_ms.max(self.latest_slot_ms);
        self.dated_after_ms = self.dated_after_ms.or(store_ms);
        let logged_ms = unix_ms.max(store_ms.unwrap_or(0));
        for upload in entry.ops.iter().filter_map(Op::upload) {
            if let Some(backlog) = self.backlog_mut(&upload.device) {
                backlog.age(store_ms.unwrap_or(unix_ms));
            }
            let time = self.highest_own_time(&upload.device);
            if time / TIME_UNITS_PER_MS > logged_ms.saturating_add(LEAST_LEAD_MS) {
                let lead = &mut self.device_mut(&upload.device).lead;
                *lead = lead.filter(|it| it.time >= time).or(Some(Lead { time, logged_ms }));
            }
        }
    }

    fn apply(&mut self, slot: u64, entry: &Entry) {
        // A bridge passes the places of the captures that were given up with its slot.
        self.captures = self.captures.max(entry.captures);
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
