//! The entries of a restore that are no ordinary writes.
//!
//! Only release 0.2.0 wrote `Mark`, `Progress`, `Repeated` and `BackupEnd`, which are kept so that
//! its logs replay. A restore [salvages](super::salvaged) with the others.

use cellsync_protocol::Digest;
use cellsync_protocol::v1::Position;
use cellsync_store::log::Piece;
use serde::{Deserialize, Serialize};

use super::entry::LoggedUpload;
use super::history::{Change, Undo};

/// One step of a restore.
#[derive(Debug, Serialize, Deserialize)]
pub enum Carried<Upload = LoggedUpload> {
    /// The version passes those of the lost history, so that none of them gets a second meaning.
    Jump {
        version: u64,
    },
    /// Writes whose ids have been written again since. They join the feed, and change no record.
    Overtaken(Upload),
    Removals(Vec<Removal>),
    /// The back office's writes after version `to` are undone, but for ids written after `until`.
    /// If that is no later, it is only a record, for a restore of a newer backup.
    Rollback {
        to: u64,
        until: u64,
    },
    /// A stream's mark goes back up, after earlier writes of it were logged out of turn.
    Mark {
        device: String,
        upto: Position,
    },
    /// How far each lost history has been carried over, from here on.
    Progress(Vec<LogEnd>),
    /// The version that the next op made in the history that first had it.
    Origin(u64),
    /// Shared captures whose keys a newer held capture has. They become records, and leave it held.
    /// With deletes alone it leaves a deleted region deleted, so that is how those are logged there.
    BeforeHeld(Upload),
    /// The back office's writes, again, as older ones of devices have been logged over them. The
    /// body is a [`Batch`](super::Batch).
    Repeated(Piece),
    /// The backup's last version, if the back office has written to it before this restore. Those
    /// writes come after all of the lost history, whatever their versions.
    BackupEnd(u64),
    /// Adds that a snapshot has logged again in another mode than they met at first. They become
    /// records if they are `shared`, and else held captures. They keep their places in the feed.
    InFirstMode {
        upload: Upload,
        /// A version before the snapshot logged any of them.
        after: u64,
    },
}

/// A slot of some history, which stands for all of that history up to there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub slot: u64,
    pub digest: Digest,
}

/// Who made a write. A rollback undoes only the back office's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer {
    BackOffice,
    Device,
}

/// How much of a device's write takes effect. Later writes to its id may leave it less than all.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Whole,
    /// It writes its record, and ends no held capture.
    BeforeHeld,
    /// It only joins the feed.
    Overtaken,
    /// It is in the feed already, and only changes between held and shared.
    InFirstMode,
}

/// What still holds of a lost delete. An id can name both a record and a held capture: a rollback
/// brings back only the one, and a new held capture replaces only the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub id: String,
    /// Who removed the record, if that goes.
    pub record: Option<Writer>,
    pub ends_capture: bool,
}

impl Carried {
    pub fn upload(&self) -> Option<&LoggedUpload> {
        match self {
            Carried::Overtaken(upload) | Carried::BeforeHeld(upload) => Some(upload),
            _ => None,
        }
    }

    /// Whether it makes a region exist again that was deleted.
    pub fn revives(&self) -> bool {
        self.upload().is_some_and(|upload| upload.runs.iter().any(|run| run.adds() > 0))
    }

    /// The region's version after it, if that was `version` before.
    pub fn version_after(&self, version: u64) -> u64 {
        match self {
            Carried::Jump { version: higher } => *higher,
            Carried::Overtaken(_)
            | Carried::BeforeHeld(_)
            | Carried::InFirstMode { .. }
            | Carried::Repeated(_)
            | Carried::Removals(_)
            | Carried::Rollback { .. } => version + 1,
            Carried::Mark { .. }
            | Carried::Progress(_)
            | Carried::Origin(_)
            | Carried::BackupEnd(_) => version,
        }
    }

    /// Those that need no body.
    pub fn changes(&self) -> Vec<Change> {
        match self {
            // Told that it is shared, a tablet stops searching its own copy of a capture.
            Carried::Overtaken(LoggedUpload { device, runs, .. }) => {
                let ends = runs.iter().map(|run| Position { stream: run.stream, seq: run.last });
                ends.map(|upto| Change::Logged { device: device.clone(), upto, shared: true })
                    .collect()
            }
            Carried::Removals(removals) => removals.iter().flat_map(Removal::changes).collect(),
            &Carried::Rollback { to, until } if to < until => {
                vec![Change::Rollback(Undo { to, until })]
            }
            Carried::Rollback { .. }
            | Carried::Jump { .. }
            | Carried::Mark { .. }
            | Carried::Progress(_)
            | Carried::Origin(_)
            | Carried::BackupEnd(_)
            | Carried::BeforeHeld(_)
            | Carried::InFirstMode { .. }
            | Carried::Repeated(_) => Vec::new(),
        }
    }
}

impl Removal {
    /// All that a delete does.
    pub fn whole(id: String, by: Writer) -> Removal {
        Removal { id, record: Some(by), ends_capture: true }
    }

    fn changes(&self) -> impl Iterator<Item = Change> {
        let record = self.record.map(|by| Change::Remove { id: self.id.clone(), by });
        record.into_iter().chain(self.ends_capture.then(|| Change::EndCapture(self.id.clone())))
    }
}
