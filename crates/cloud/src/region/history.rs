//! A region's log as the publisher reads it: what took effect, in order, with repeats removed.

mod packed;

use cellsync_protocol::{Digest, Position};

use super::carried::Writer;
use crate::Result;
pub(crate) use packed::{FrameVectors, PackedRecord};

/// A record as it was given.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct RawRecord {
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
    pub vector: Vec<f32>,
}

/// One effect of a logged write.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Change {
    /// The back office wrote a record.
    Upsert(RawRecord),
    /// A capture joined the region. Its `Logged` comes after it.
    Share(RawRecord),
    /// The same, in a slot that has too many vectors to unpack at once.
    PackedShare(PackedRecord),
    /// The back office gave a record a new payload. It does nothing if the region lacks the id.
    Patch { id: String, payload: String },
    /// The back office deleted an id.
    Delete(String),
    /// A device deleted one of its ids. Its `Logged` comes before it.
    DeviceDelete(String),
    /// A device's stream is logged this far. Held captures show only as this.
    Logged { device: String, upto: Position, shared: bool },
    /// The back office wrote every record of these staged parts.
    Import { parts: Vec<Digest> },
    /// The region follows this epoch's centroids from here on.
    Epoch(u32),
    /// An operator declared this history the true one. Versions jump past any issued before.
    Restore,
    /// The region was deleted, and with it every record.
    Clear,
    /// The back office undid its writes since this version.
    Rollback { to: u64 },
    /// A lost history's rollback, which leaves alone the ids that were written after `until`.
    LateRollback { to: u64, until: u64 },
    /// A lost history removed a record. A held capture with its id stays.
    Remove { id: String, by: Writer },
    /// A lost history ended the captures with this id. A record with it stays.
    EndCapture(String),
}

impl Change {
    /// Who made it.
    pub fn writer(&self) -> Writer {
        match self {
            Change::Share(_) | Change::PackedShare(_) => Writer::Device,
            Change::DeviceDelete(_) | Change::Logged { .. } => Writer::Device,
            Change::Remove { by, .. } => *by,
            _ => Writer::BackOffice,
        }
    }

    /// The one record that it changes, if it is such a change.
    pub fn id(&self) -> Option<&str> {
        match self {
            Change::Upsert(record) | Change::Share(record) => Some(&record.id),
            Change::PackedShare(record) => Some(&record.id),
            Change::Patch { id, .. } | Change::Remove { id, .. } => Some(id),
            Change::Delete(id) | Change::DeviceDelete(id) => Some(id),
            _ => None,
        }
    }
}

/// What one slot of the log did.
#[derive(Clone, Debug)]
pub(crate) struct Commit {
    pub slot: u64,
    /// Each change with the version that it belongs to. That is the version that its write made
    /// or, for a `Logged` of held captures, the next. A change to the whole region is
    /// alone in its commit.
    pub changes: Vec<(u64, Change)>,
    /// The region's version after it.
    pub version: u64,
}

/// Reads one region's log.
#[async_trait::async_trait]
pub(crate) trait History: Send + Sync {
    /// The next commits after `slot`, a bounded amount, and none at the end. Slots count from 1.
    /// It loads no held capture's vector.
    async fn after(&self, slot: u64) -> Result<Vec<Commit>>;

    /// The first slot that the store still has, whatever this node remembers.
    async fn floor(&self) -> Result<u64>;
}
