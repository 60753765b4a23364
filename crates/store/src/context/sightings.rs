//! What a node has seen or heard that its store may no longer have.

use cellsync_protocol::v2::{HistoryId, LogPosition};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A slot that some node or tablet saw in the store. If the store lacks it, the store has gone back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The history that it was seen in, unless that is the store's first.
    pub restored: Option<HistoryId>,
    /// The folder of its log.
    pub log: String,
    pub position: LogPosition,
}

/// What a node took its store for when it read a log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Era {
    /// As in a [`Sighting`].
    pub restored: Option<HistoryId>,
    /// How often the node had found that a log had gone back.
    pub rewinds: u64,
}

/// The sightings that the store is not known to have, for as long as that is so.
#[derive(Debug, Default)]
pub struct Sightings {
    era: Mutex<Era>,
    doubted: Mutex<Vec<Sighting>>,
    evidence: Mutex<Option<Sighting>>,
}

impl Sightings {
    pub fn era(&self) -> Era {
        *self.era.lock()
    }

    /// Notes which history the control log has just named.
    pub fn note_history(&self, restored: Option<HistoryId>) {
        self.era.lock().restored = restored;
    }

    /// Notes that a log has lost the last slot that this node saw. Its other logs may have too.
    pub fn note_rewind(&self, lost: Sighting) {
        self.era.lock().rewinds += 1;
        self.doubt(lost);
    }

    pub fn doubt(&self, sighting: Sighting) {
        let mut doubted = self.doubted.lock();
        if !doubted.contains(&sighting) {
            doubted.push(sighting);
        }
    }

    pub fn dismiss(&self, sighting: &Sighting) {
        self.doubted.lock().retain(|other| other != sighting);
    }

    /// One that the store was last found to lack, for the other nodes to hear of.
    pub fn evidence(&self) -> Option<Sighting> {
        self.evidence.lock().clone()
    }

    pub fn set_evidence(&self, lost: Option<Sighting>) {
        *self.evidence.lock() = lost;
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubted.lock().is_empty()
    }

    /// Oldest first.
    pub fn doubted(&self) -> Vec<Sighting> {
        self.doubted.lock().clone()
    }
}
