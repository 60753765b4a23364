//! The store's present history. The switch to format 4 names the first, and each restore begins another.

use std::sync::Arc;

use cellsync_host::Host;
use cellsync_protocol::v2::HistoryId;
use serde::{Deserialize, Serialize};

use super::{Control, Edit, Entry};
use crate::Result;
use crate::audit::Author;
use crate::context::Context;
use crate::log::Tip;
use crate::node::Cloud;
use crate::store::Format;

/// A stretch of the store's life in which no log goes back.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct History {
    pub id: HistoryId,
    /// Every device's highest time is at least this, so that a write which a restore has lost, and
    /// which is sent again, beats nothing that is written afterwards.
    pub time_floor: u64,
    /// The key of its witnesses' signatures.
    pub(super) secret: [u8; 32],
}

impl History {
    /// A history with a new random name, whose regions' versions start at `version`.
    pub fn new(host: &Host, version: u64, time_floor: u64) -> History {
        let id = HistoryId { version, random: u64::from_le_bytes(host.random()) };
        History { id, time_floor, secret: host.random() }
    }

    /// A store's first history follows from its identity. So a snapshot from before the switch to
    /// format 4 arrives at the same one, and is found out by its witnesses.
    pub fn first(context: &Context) -> History {
        let Some(identity) = context.store.identity() else {
            return History::new(&context.host, 0, 0);
        };
        let secret = blake3::derive_key("cellsync first history's secret", &identity);
        let name = blake3::derive_key("cellsync first history's name", &identity);
        let random = u64::from_le_bytes(*name.first_chunk().expect("it is longer"));
        History { id: HistoryId { version: 0, random }, time_floor: 0, secret }
    }
}

impl std::fmt::Debug for History {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let History { id, time_floor, secret: _ } = self;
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
        self.history.map(|history| history.id).filter(|id| id.version > 0)
    }

    /// The version that the last restore moved every region up to, or 0 if no history names one.
    pub fn restored_version(&self) -> u64 {
        self.history.map_or(0, |history| history.id.version)
    }
}

impl Cloud {
    /// A fresh control state that has a history. It switches the store to format 4 if need be.
    pub async fn require_history(&self) -> Result<Arc<Tip<Control>>> {
        self.require_format(Format::Fourth).await?;
        // A copy that was made during the switch may have only a region's slot in format 4.
        let first = || Entry::of(vec![Edit::History(History::first(&self.context))]);
        let entry = |control: &Control| Ok(control.history.is_none().then(first));
        self.control.update(entry).await
    }

    /// Ends the present history, for a restore that moves every region up to `version`. The time's
    /// floor never falls. Any `other_edits` take effect in the same slot.
    pub async fn begin_history(
        &self,
        author: Author,
        version: u64,
        time_floor: u64,
        other_edits: impl Fn(&Control) -> Result<Vec<Edit>>,
    ) -> Result<Control> {
        self.require_history().await?;
        let edits = |control: &Control| {
            let time_floor = time_floor.max(control.history.map_or(0, |last| last.time_floor));
            let mut edits = other_edits(control)?;
            edits.push(Edit::History(History::new(&self.context.host, version, time_floor)));
            Ok(edits)
        };
        self.edit(Some(author), edits).await
    }
}
