//! What a writer remembers of the slots in which it has logged nothing but held captures.
//!
//! In a shift change that is nearly all of them. The publisher and the index of ids follow some way
//! behind, and reading each slot back for them would take more requests than its commit did.

use std::collections::BTreeMap;

use cellsync_protocol::StreamId;
use cellsync_protocol::v2::LogPosition;

use super::entry::{Entry, LoggedUpload, Op};
use super::{Fingerprint, Region, Upload, Write};
use crate::history::Commit;

/// The publisher takes in held captures once a minute, and the index every few seconds.
const KEPT_SLOTS: usize = 512;
const SLOTS_WITH_IDS: u64 = 128;

#[derive(Default)]
pub(super) struct OwnSlots(BTreeMap<u64, OwnSlot>);

struct OwnSlot {
    position: LogPosition,
    version: u64,
    /// There are none once the index has taken them, or has fallen far behind.
    ids: Option<Vec<Fingerprint>>,
}

/// Those of the ids that `entry` adds, if it does nothing else and they are held. It was made of `writes`.
pub(super) fn held_ids(entry: &Entry, writes: &[&Write]) -> Option<Vec<Fingerprint>> {
    let mut sent = writes.iter().filter_map(|write| match write {
        Write::Upload(write, _) => Some(write.upload()),
        _ => None,
    });
    let mut ids = Vec::new();
    for op in &entry.ops {
        ids.extend_from_slice(match op {
            Op::StoredUpload { upload, fingerprints, .. } if only_holds(upload) => fingerprints,
            Op::Upload(upload) if only_holds(upload) && upload.runs.is_empty() => &[],
            Op::Upload(upload) if only_holds(upload) => {
                &sent.find(|sent| is_all_of(upload, sent))?.fingerprints
            }
            _ => return None,
        });
    }
    Some(ids)
}

fn only_holds(upload: &LoggedUpload) -> bool {
    !upload.shared && !upload.is_of_format_1() && upload.runs.iter().all(|it| it.deletes.is_empty())
}

fn is_all_of(logged: &LoggedUpload, sent: &Upload) -> bool {
    let writes = |stream: StreamId, seqs: std::ops::Range<u64>| seqs.map(move |seq| (stream, seq));
    let in_log = logged.runs.iter().flat_map(|run| writes(run.stream, run.first..run.last + 1));
    logged.device == sent.device
        && in_log.eq(sent.parts.iter().flat_map(|part| writes(part.stream, part.seqs.clone())))
}

impl Region {
    /// Notes that this node has committed a slot with these [`held_ids`].
    pub(super) fn note_own_slot(&self, position: LogPosition, version: u64, ids: Vec<Fingerprint>) {
        let slots = &mut self.own_slots.lock().0;
        slots.insert(position.slot, OwnSlot { position, version, ids: Some(ids) });
        let old = slots.range_mut(..position.slot.saturating_sub(SLOTS_WITH_IDS));
        old.for_each(|(_, slot)| slot.ids = None);
        if slots.len() > KEPT_SLOTS {
            slots.pop_first();
        }
    }

    /// The commit in `slot`, if this node remembers that it has changed no record.
    pub(super) fn own_commit(&self, slot: u64) -> Option<Commit> {
        self.with_own_slot(slot, |own| Commit { slot, changes: Vec::new(), version: own.version })
    }

    /// The fingerprints of the ids in `slot`, rising, if this node still remembers them.
    pub(super) fn take_own_ids(&self, slot: u64) -> Option<Vec<Fingerprint>> {
        let mut ids = self.with_own_slot(slot, |own| own.ids.take())??;
        ids.sort_unstable_by_key(|id| u32::from_be_bytes(id.0));
        Some(ids)
    }

    /// Once a log has gone back, a slot's number may be that of another.
    fn with_own_slot<T>(&self, slot: u64, read: impl FnOnce(&mut OwnSlot) -> T) -> Option<T> {
        self.own_slots.lock().0.get_mut(&slot).filter(|own| self.log.knows(own.position)).map(read)
    }
}
