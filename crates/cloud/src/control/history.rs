//! The store's present history. The switch to format 4 names the first, and each restore begins another.

use cellsync_host::Host;
use cellsync_protocol::v2::HistoryId;
use cellsync_region::DeviceTimes;
use cellsync_store::context::Context;
use serde::{Deserialize, Serialize};

use super::Control;

/// A stretch of the store's life in which no log goes back.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct History {
    pub id: HistoryId,
    /// Every device's highest time is at least this, so that a write which a restore has lost, and
    /// which is sent again, beats nothing that is written afterwards.
    pub time_floor: u64,
    /// The higher floors of devices whose times were ahead of the calendar.
    #[serde(default, skip_serializing_if = "DeviceTimes::is_empty")]
    pub(super) device_floors: DeviceTimes,
    /// The version at which the newest history began that a restore has merged rather than grafted.
    /// The logs don't show what operators chose in such a history.
    #[serde(default)]
    pub merged_version: u64,
    /// The key of its witnesses' signatures.
    pub(super) secret: [u8; 32],
}

impl History {
    /// A history with a new random name, whose regions' versions start at `version`.
    pub fn new(host: &Host, version: u64) -> History {
        let id = HistoryId { version, random: u64::from_le_bytes(host.random()) };
        History::named(id, host.random())
    }

    /// Signs as an `earlier` history did, so that a snapshot of that believes this one's witnesses.
    pub fn succeed(&mut self, earlier: &History) {
        self.secret = earlier.secret;
    }

    fn named(id: HistoryId, secret: [u8; 32]) -> History {
        History { id, time_floor: 0, device_floors: DeviceTimes::new(), merged_version: 0, secret }
    }

    /// A store's first history follows from its identity. So a snapshot from before the switch to
    /// format 4 arrives at the same one, and is found out by its witnesses.
    pub fn first(context: &Context) -> History {
        let Some(identity) = context.store.identity() else {
            return History::new(&context.host, 0);
        };
        let secret = blake3::derive_key("cellsync first history's secret", &identity);
        let name = blake3::derive_key("cellsync first history's name", &identity);
        let random = u64::from_le_bytes(*name.first_chunk().expect("it is longer"));
        History::named(HistoryId { version: 0, random }, secret)
    }
}

impl std::fmt::Debug for History {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let History { id, time_floor, .. } = self;
        f.debug_struct("History").field("id", id).field("time_floor", time_floor).finish()
    }
}

impl Control {
    /// There is none before store format 4.
    pub fn history(&self) -> Option<&History> {
        self.history.as_ref()
    }

    /// The present history, unless that is the store's first, which has no name before format 4.
    pub fn restored_history(&self) -> Option<HistoryId> {
        self.history().map(|history| history.id).filter(|id| id.version > 0)
    }

    /// [`History::merged_version`], or 0 if there is no history.
    pub fn merged_version(&self) -> u64 {
        self.history().map_or(0, |history| history.merged_version)
    }

    /// The version that the last restore moved every region up to, or 0 if no history names one.
    pub fn restored_version(&self) -> u64 {
        self.history().map_or(0, |history| history.id.version)
    }
}
