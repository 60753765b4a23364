//! The back office's upserts, patches and deletes: how they are checked, and how the log stores them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cellsync_admin::{Changes, Patch};
use cellsync_codec::Space;
use cellsync_protocol::v2::Timestamp;
use cellsync_protocol::{RecordError, check_id, check_payload, split_capture_id};
use cellsync_store::stored::from_postcard;
use cellsync_store::{Error, Result};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use super::timestamps::{KnownTime, KnownTimes};
use super::{RegionState, Timestamps};
use crate::history::{Change, RawRecord};

/// Checked [`Changes`], encoded.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(super) bytes: Bytes,
    pub(super) has_upserts: bool,
    /// Whether it may make a deleted region exist again. Otherwise it is stale there.
    pub may_revive: bool,
    /// With this version, it is [conditional](super::conditional).
    pub unless_written_since: Option<u64>,
    /// How many changes it has.
    pub count: usize,
    /// The ids that it patches, in order.
    pub patched: Vec<String>,
    /// The start of each id that it upserts or deletes, with the highest time of the device of that
    /// name as read before the commit.
    pub times: KnownTimes,
    /// Those ids, each with whether it is upserted.
    captures: Arc<[(String, bool)]>,
    /// If it has these, the commit makes none.
    kept: Option<Timestamps>,
}

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    /// Id, payload and vector.
    upserts: Vec<(String, String, Vec<f32>)>,
    deletes: Vec<String>,
    /// Id and payload.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    patches: Vec<(String, String)>,
}

impl From<Stored> for Batch {
    fn from(stored: Stored) -> Batch {
        // A buffer that grew would take up to twice as much.
        let size = postcard::serialize_with_flavor(&stored, Size::default());
        let bytes = size.and_then(|size| postcard::to_extend(&stored, Vec::with_capacity(size)));
        let upserts = stored.upserts.iter().map(|(id, ..)| (id, true));
        let writes = upserts.chain(stored.deletes.iter().map(|id| (id, false)));
        let captures = writes.filter_map(|write| Some((split_capture_id(write.0)?.0, write)));
        let devices = BTreeSet::from_iter(captures.clone().map(|(device, _)| device));
        Batch {
            times: devices.into_iter().map(|it| (it.into(), KnownTime::default())).collect(),
            captures: captures.map(|(_, (id, is_upsert))| (id.clone(), is_upsert)).collect(),
            kept: None,
            unless_written_since: None,
            bytes: bytes.expect("writing to memory can't fail").into(),
            has_upserts: !stored.upserts.is_empty(),
            may_revive: !stored.upserts.is_empty(),
            count: stored.upserts.len() + stored.deletes.len() + stored.patches.len(),
            patched: stored.patches.into_iter().map(|(id, _)| id).collect(),
        }
    }
}

impl Batch {
    /// Checks every change. The error names the first that is wrong. Only upserts need a `space`.
    pub fn new(changes: Changes, space: Option<&Space>) -> Result<Batch> {
        let mut written = BTreeMap::new();
        for (at, record) in changes.upsert.iter().enumerate() {
            let check = || -> std::result::Result<(), RecordError> {
                check_id(&record.id)?;
                check_payload(&record.payload.0)?;
                Ok(space.expect("a first upsert sets the dimension").check(&record.vector.0)?)
            };
            check().map_err(|cause| fault("upsert", at, &record.id, cause))?;
            written.insert(record.id.as_str(), ("upsert", at));
        }
        for (at, Patch { id, payload }) in changes.patch.iter().enumerate() {
            let checked = check_id(id).and_then(|()| check_payload(&payload.0));
            checked.map_err(|cause| fault("patch", at, id, cause))?;
            if let Some((list, other)) = written.insert(id, ("patch", at)) {
                return Err(fault("patch", at, id, format!("{list}[{other}] has the same id")));
            }
        }
        for (at, id) in changes.delete.iter().enumerate() {
            check_id(id).map_err(|cause| fault("delete", at, id, cause))?;
            if let Some((list, other)) = written.get(id.as_str()) {
                return Err(fault("delete", at, id, format!("{list}[{other}] has the same id")));
            }
        }
        let upserts = changes.upsert.into_iter().map(|r| (r.id, r.payload.0, r.vector.0));
        let patches = changes.patch.into_iter().map(|patch| (patch.id, patch.payload.0)).collect();
        let stored = Stored { upserts: upserts.collect(), deletes: changes.delete, patches };
        Ok(Batch { unless_written_since: changes.unless_written_since, ..stored.into() })
    }

    /// Upserts of records that were checked when they were first logged.
    pub(super) fn of_upserts(records: impl Iterator<Item = RawRecord>) -> Batch {
        let upserts = records.map(|record| (record.id, record.payload, record.vector)).collect();
        Stored { upserts, ..Stored::default() }.into()
    }

    /// Deletes of ids that were checked when they were first logged.
    pub fn of_deletes(ids: impl IntoIterator<Item = String>) -> Batch {
        Stored { deletes: Vec::from_iter(ids), ..Stored::default() }.into()
    }

    /// Upserts, patches and deletes of distinct ids, which were checked when they were first logged.
    pub(super) fn of_changes(changes: Vec<Change>) -> Batch {
        let mut stored = Stored::default();
        for change in changes {
            match change {
                Change::Upsert(it) => stored.upserts.push((it.id, it.payload, it.vector)),
                Change::Patch { id, payload } => stored.patches.push((id, payload)),
                Change::Delete(id) => stored.deletes.push(id),
                _ => unreachable!("a batch has no other changes"),
            }
        }
        stored.into()
    }

    /// Its changes of these `ids`, for a region that exists.
    pub(super) fn only(&self, ids: &BTreeSet<String>) -> Result<Batch> {
        let kept = self.changes()?.filter(|change| change.id().is_some_and(|id| ids.contains(id)));
        let mut batch = Batch::of_changes(kept.collect());
        batch.times.iter_mut().for_each(|(device, time)| *time = self.times[device]);
        Ok(Batch { may_revive: false, ..batch })
    }

    pub fn ids(&self) -> Result<Vec<String>> {
        Ok(self.changes()?.filter_map(|change| change.id().map(String::from)).collect())
    }

    /// Gives its writes the timestamps that they had before, in place of new ones.
    pub fn keeping(self, timestamps: impl IntoIterator<Item = (String, Timestamp)>) -> Batch {
        Batch { kept: Some(Timestamps::kept(timestamps.into_iter())), ..self }
    }

    pub(super) fn timestamps_after(&self, state: &RegionState) -> Timestamps {
        self.kept.clone().unwrap_or_else(|| Timestamps::of_ids(&self.times, state, &self.captures))
    }

    pub fn changes(&self) -> Result<impl Iterator<Item = Change> + use<>> {
        Batch::decode(&self.bytes)
    }

    /// The changes in a stored batch. Of two upserts of one id, the later wins.
    pub(super) fn decode(bytes: &[u8]) -> Result<impl Iterator<Item = Change> + use<>> {
        let Stored { upserts, deletes, patches } = from_postcard(bytes)
            .map_err(|_| Error::Damaged("a logged change doesn't parse".into()))?;
        let upsert = |(id, payload, vector)| Change::Upsert(RawRecord { id, payload, vector });
        let patches = patches.into_iter().map(|(id, payload)| Change::Patch { id, payload });
        Ok(upserts
            .into_iter()
            .map(upsert)
            .chain(patches)
            .chain(deletes.into_iter().map(Change::Delete)))
    }
}

/// Names the record at `list[at]`, and what is wrong with it.
pub fn fault(list: &str, at: usize, id: &str, cause: impl std::fmt::Display) -> Error {
    let id: String = id.chars().take(130).collect();
    Error::Invalid(format!("{list}[{at}] (id {id:?}): {cause}"))
}
