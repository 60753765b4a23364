//! The back office's upserts and deletes: how they are checked, and how the log stores them.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_codec::Space;
use cellsync_protocol::{RecordError, check_id, check_payload};
use serde::{Deserialize, Serialize};

use crate::api::Changes;
use crate::region::history::{Change, Given};
use crate::{Error, Result};

/// Checked [`Changes`], encoded.
#[derive(Debug)]
pub(crate) struct Batch {
    pub(super) bytes: Bytes,
    pub(super) has_upserts: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    /// Id, payload and vector.
    upserts: Vec<(String, String, Vec<f32>)>,
    deletes: Vec<String>,
}

impl Batch {
    /// Checks every change. The error names the first that is wrong. Only upserts need a `space`.
    pub fn new(changes: Changes, space: Option<&Space>) -> Result<Batch> {
        let mut upserted = BTreeMap::new();
        for (at, record) in changes.upsert.iter().enumerate() {
            let check = || -> std::result::Result<(), RecordError> {
                check_id(&record.id)?;
                check_payload(&record.payload.0)?;
                Ok(space.expect("a first upsert sets the dimension").check(&record.vector.0)?)
            };
            check().map_err(|cause| fault("upsert", at, &record.id, cause))?;
            upserted.insert(record.id.as_str(), at);
        }
        for (at, id) in changes.delete.iter().enumerate() {
            check_id(id).map_err(|cause| fault("delete", at, id, cause))?;
            if let Some(other) = upserted.get(id.as_str()) {
                return Err(fault("delete", at, id, format!("upsert[{other}] has the same id")));
            }
        }
        let upserts = changes.upsert.into_iter().map(|r| (r.id, r.payload.0, r.vector.0));
        let stored = Stored { upserts: upserts.collect(), deletes: changes.delete };
        let bytes = postcard::to_stdvec(&stored).expect("writing to memory can't fail");
        Ok(Batch { bytes: bytes.into(), has_upserts: !stored.upserts.is_empty() })
    }

    /// Upserts of records that were checked when they were first logged.
    pub(super) fn of_upserts(records: impl Iterator<Item = Given>) -> Batch {
        let upserts = records.map(|record| (record.id, record.payload, record.vector)).collect();
        let stored = Stored { upserts, ..Stored::default() };
        let bytes = postcard::to_stdvec(&stored).expect("writing to memory can't fail");
        Batch { bytes: bytes.into(), has_upserts: !stored.upserts.is_empty() }
    }

    /// The changes in a stored batch. Of two upserts of one id, the later wins.
    pub(super) fn decode(bytes: &[u8]) -> Result<impl Iterator<Item = Change> + use<>> {
        let Stored { upserts, deletes } = postcard::from_bytes(bytes)
            .map_err(|_| Error::Damaged("a logged change doesn't parse".into()))?;
        let upsert = |(id, payload, vector)| Change::Upsert(Given { id, payload, vector });
        Ok(upserts.into_iter().map(upsert).chain(deletes.into_iter().map(Change::Delete)))
    }
}

/// Names the record at `list[at]`, and what is wrong with it.
pub(crate) fn fault(list: &str, at: usize, id: &str, cause: impl std::fmt::Display) -> Error {
    let id: String = id.chars().take(130).collect();
    Error::Invalid(format!("{list}[{at}] (id {id:?}): {cause}"))
}
