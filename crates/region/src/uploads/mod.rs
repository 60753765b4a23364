//! Objects that hold the bytes of many regions' uploads, apart from the logs that order them.
//!
//! Any node stores what it receives here, and passes each region's writer only a reference. So a
//! busy region's bytes spread over all nodes, and no slow write holds up another.
//!
//! ```text
//! uploads/PERIOD/ID  frames as devices sealed them, end to end
//! ```
//!
//! An object may be stored and never referred to, or be referred to late by a node that was paused.
//! So before a period's objects are deleted, each region's log is *fenced* against that period, and
//! whatever the log still needs of them is copied out. Clocks decide when, and never whether it is safe.

mod writer;

use std::collections::BTreeMap;

use cellsync_store::context::Context;
use cellsync_store::{Result, numbered};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
pub use writer::Writer;

const FOLDER: &str = "uploads";
/// Waiting for a period's end adds this fraction of the time between collections to an erasure.
const PERIODS_PER_COLLECTION: u64 = 6;

/// Names an object of uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectName {
    /// The end of the period in which it was stored, in Unix milliseconds.
    pub period: u64,
    id: [u8; 8],
}

impl ObjectName {
    fn new(context: &Context) -> ObjectName {
        let length = context.tuning.collect_interval.as_millis() as u64 / PERIODS_PER_COLLECTION;
        let period = context.steady_unix_ms().next_multiple_of(length.max(1));
        ObjectName { period, id: context.host.random() }
    }

    pub fn path(self) -> Path {
        numbered(&FOLDER.into(), self.period).join(format!("{:016x}", u64::from_le_bytes(self.id)))
    }
}

/// The objects that have passed their retention, by period.
pub async fn expired(context: &Context) -> Result<BTreeMap<u64, Vec<Path>>> {
    let (folder, mut expired) = (Path::from(FOLDER), BTreeMap::new());
    let periods = context.store.list_folders(&folder).await?;
    let periods = periods.into_iter().filter_map(|name| name.parse::<u64>().ok());
    for period in periods.filter(|&period| period < context.expired_before_ms()) {
        let is_own = |path: &Path| {
            let id = path.filename().and_then(|name| u64::from_str_radix(name, 16).ok());
            id.is_some_and(|id| ObjectName { period, id: id.to_le_bytes() }.path() == *path)
        };
        let objects = context.store.list_where(&numbered(&folder, period), is_own).await?;
        if !objects.is_empty() {
            expired.insert(period, objects.into_iter().map(|object| object.location).collect());
        }
    }
    Ok(expired)
}
