//! A region's log as the publisher reads it: what took effect, in order, with repeats removed.

mod packed;

use std::collections::BTreeMap;

use cellsync_admin::Record;
use cellsync_protocol::Digest;
use cellsync_protocol::v1::Position;
use cellsync_protocol::v2::{Timestamp, WriteId};
use cellsync_server::{Payload, Vector};
use cellsync_store::{Error, Result};
pub use packed::{FrameVectors, PackedRecord};

use super::DeviceTimes;
use super::carried::Writer;

/// A record as it was given.
#[derive(Clone, Debug, PartialEq)]
pub struct RawRecord {
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
    pub vector: Vec<f32>,
}

impl From<RawRecord> for Record {
    fn from(RawRecord { id, payload, vector }: RawRecord) -> Record {
        Record { id, vector: Vector(vector), payload: Payload(payload) }
    }
}

/// One effect of a logged write.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// The back office wrote a record.
    Upsert(RawRecord),
    /// A capture joined the region. Any `Logged` comes after it.
    Share(RawRecord),
    /// The same, in a slot that has too many vectors to unpack at once.
    PackedShare(PackedRecord),
    /// The back office gave a record a new payload. It does nothing if the region lacks the id.
    Patch { id: String, payload: String },
    /// The back office deleted an id.
    Delete(String),
    /// A device deleted one of its ids. Any `Logged` comes before it.
    DeviceDelete(String),
    /// A stream of sync format 1 is logged this far. Its held captures show only as this.
    Logged { device: String, upto: Position, shared: bool },
    /// The back office wrote every record of these staged parts.
    Import { parts: Vec<Digest>, times: DeviceTimes },
    /// The region follows this epoch's centroids from here on.
    Epoch(u32),
    /// An operator declared this history the true one. Versions jump past any issued before.
    Restore,
    /// The region was deleted, and with it every record.
    Clear { times: DeviceTimes },
    /// The back office or a restore undid writes.
    Rollback(Undo),
    /// A lost history removed a record. A held capture with its id stays.
    Remove { id: String, by: Writer },
    /// A lost history ended the captures with this id. A record with it stays.
    EndCapture(String),
    /// A lost history ended each device's held captures up to a time, or before the first that is
    /// `spared`. Records stay.
    EndCaptures { times: DeviceTimes, spared: Option<BTreeMap<String, Position>> },
    /// A lost history held this capture, which was shared here some time `after` that version.
    /// It had the record `covered` under the same id.
    Unshare { capture: PackedRecord, after: u64, covered: Option<Box<RawRecord>> },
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

/// Which of the back office's writes a rollback undoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undo {
    /// Those after this version.
    pub to: u64,
    /// And up to this one. Only a restore logs such a bound.
    pub until: u64,
}

impl Undo {
    /// All of the back office's writes after `version`.
    pub fn to(version: u64) -> Undo {
        Undo { to: version, until: u64::MAX }
    }
}

/// A change, and its place among the others.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggedChange {
    /// The version that its write made or, for a `Logged` of held captures, the next.
    pub version: u64,
    /// That of an upsert, a share or a delete. With [`Timestamp::NONE`] a change keeps the log's
    /// order, so the log has that only for ids that no stamped write has touched.
    pub timestamp: Timestamp,
    /// Names the capture that it shares or unshares.
    pub add: Option<WriteId>,
    pub change: Change,
}

/// What one slot of the log did.
#[derive(Clone, Debug)]
pub struct Commit {
    pub slot: u64,
    pub changes: Vec<LoggedChange>,
    /// The region's version after it.
    pub version: u64,
}

impl Commit {
    /// Its change to the whole region, if it has one. Such a change is alone in its commit.
    pub fn to_whole_region(&self) -> Option<&Change> {
        use Change::{Clear, Epoch, Import, Restore, Rollback};
        let [LoggedChange { change, .. }] = &self.changes[..] else { return None };
        matches!(change, Import { .. } | Epoch(_) | Restore | Clear { .. } | Rollback(_))
            .then_some(change)
    }
}

/// What follows a slot.
pub enum Unread {
    Commits(Vec<Commit>),
    /// At least this many bytes, which were not read.
    Bytes(u64),
}

/// Reads one region's log.
#[async_trait::async_trait]
pub trait History: Send + Sync {
    /// The next commits after `slot`, a bounded amount, and none at the end. Slots count from 1.
    /// It loads no held capture's vector.
    async fn after(&self, slot: u64) -> Result<Vec<Commit>>;

    /// The same, unless the log's entries show that they would take over `most_bytes` of memory.
    async fn after_within(&self, slot: u64, _most_bytes: u64) -> Result<Unread> {
        self.after(slot).await.map(Unread::Commits)
    }

    /// [`History::after`] for a `slot` that a published one follows, so there is one commit at least.
    async fn published_after(&self, slot: u64) -> Result<Vec<Commit>> {
        let commits = Some(self.after(slot).await?).filter(|commits| !commits.is_empty());
        commits.ok_or_else(|| Error::Damaged("the log ends before what was published of it".into()))
    }

    /// Whether anything that is confirmed may rest on the import or rollback of this commit. A log from
    /// before store format 4 can't tell, nor can it for a rollback that 0.4.0 may have confirmed.
    async fn is_relied_on(&self, _commit: &Commit) -> Result<Option<bool>> {
        Ok(None)
    }

    /// Every device that has ever uploaded in sync format 1.
    async fn devices_of_format_1(&self) -> Result<Vec<String>>;

    /// The first slot that the store still has, whatever this node remembers.
    async fn floor(&self) -> Result<u64>;
}
