//! Finding which of some ids are live held captures.
//!
//! A capture is live if its add has the highest timestamp of the writes to its id, not counting the
//! back office's writes that a rollback has undone.
//!
//! The search goes backwards, and ends for an id once no earlier add can be higher than what it has
//! found. A write from before that point may still beat the capture. Only the publisher knows those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cellsync_protocol::v2::Timestamp;
use cellsync_store::Result;
use futures::TryStreamExt;

use super::carried::Effect;
use super::history::RawRecord;
use super::id_writes::{Capture, KeptWrite, Logged, Unpack, Wanted};
use super::{Cursor, Head, Order, Replay};

/// How far into the feed a capture may lie, to count as live.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    /// A count from the feed's start.
    captures: u64,
    /// No later slot has any of them.
    slot: u64,
}

impl Reach {
    /// What a caller can have read when the log was at `head`, with or without a `cursor` to say so.
    pub fn of(head: &Head, cursor: Option<Cursor>) -> Reach {
        let captures = cursor.map_or(head.state.captures, Cursor::passed);
        Reach { captures, slot: cursor.map_or(head.slot, Cursor::slot) }
    }
}

/// What a search of some slots has found.
#[derive(Clone, Default)]
pub(super) struct Found {
    /// For each id that the slots write, the write that beats the others, leaving imports aside.
    pub highest: BTreeMap<String, Highest>,
    /// The versions of the imports that still hold, newest first. The log doesn't list their ids.
    pub imports: Vec<u64>,
    /// The version of the newest rollback.
    pub last_rollback: Option<u64>,
    /// The ids to which an add before the slots may be higher than all that they have.
    pub unsettled: BTreeSet<String>,
    /// For each id, the place in the feed of its last add within reach.
    last_read: BTreeMap<String, u64>,
}

#[derive(Clone)]
pub(super) struct Highest {
    pub timestamp: Timestamp,
    /// There is none unless the write is the add of a capture that can be live.
    pub held: Option<Held>,
}

#[derive(Clone)]
pub(super) struct Held {
    pub record: RawRecord,
    /// The region's version when it was logged.
    pub version: u64,
    /// The captures before it in the feed.
    pub place: u64,
    pub order: Order,
}

impl Found {
    /// The captures that are live, as far as is known, each with its timestamp.
    pub fn live(&self) -> impl Iterator<Item = (&Held, Timestamp)> {
        self.highest.values().filter_map(|it| Some((it.held.as_ref()?, it.timestamp)))
    }

    /// Takes out the captures that an older one follows within reach, as a lost tablet's may follow its
    /// replacement's. A reader means the last that it has read, and may have rejected the live one.
    pub fn drop_followed(&mut self) {
        self.highest.retain(|id, it| {
            it.held.as_ref().is_none_or(|held| self.last_read.get(id) <= Some(&held.place))
        });
    }

    /// Takes in a write that was logged before all those so far, and says whether it counts.
    fn add_earlier(&mut self, id: &str, write: KeptWrite, reach: Reach) -> bool {
        let KeptWrite { timestamp, version, .. } = write;
        let capture = write.capture.filter(|it| it.place < reach.captures);
        if let Some(capture) = &capture {
            self.last_read.entry(id.into()).or_insert(capture.place);
        }
        let counts = write.effect == Effect::Whole && !write.is_undone;
        if counts && !self.highest.get(id).is_some_and(|later| later.timestamp.beats(timestamp)) {
            let held = capture.and_then(|Capture { record, place, order, .. }| {
                Some(Held { record: record?, version, place, order })
            });
            self.highest.insert(id.into(), Highest { timestamp, held });
        }
        counts
    }
}

impl Replay {
    /// For those of `ids` that the kept slots write, the timestamp that decides among those writes.
    pub async fn highest_timestamps(
        &self,
        ids: &BTreeSet<String>,
        head: &Head,
    ) -> Result<BTreeMap<String, Timestamp>> {
        let reach = Reach { captures: 0, slot: head.slot };
        let found = self.find_captures(ids, reach, head.state.deleted_slot..=head.slot).await?;
        Ok(found.highest.into_iter().map(|(id, write)| (id, write.timestamp)).collect())
    }

    /// Searches the kept `slots` from the newest back, until every id's highest add is passed.
    pub(super) async fn find_captures(
        &self,
        ids: &BTreeSet<String>,
        reach: Reach,
        slots: RangeInclusive<u64>,
    ) -> Result<Found> {
        let (mut found, mut missing) = (Found::default(), ids.clone());
        if slots.is_empty() {
            return Ok(found);
        }
        let wanted = Arc::new(Wanted::new(ids, reach.slot));
        let mut slots = self.id_writes(&wanted, slots, Unpack::Live(reach.captures)).await?;
        while !missing.is_empty()
            && let Some(logged) = slots.try_next().await?
        {
            let mut bounds = Vec::new();
            for logged in logged {
                match logged {
                    Logged::Write(id, write) => {
                        let bound = Timestamp::of_cloud(write.earlier_adds_up_to);
                        if found.add_earlier(&id, write, reach) {
                            bounds.push((id, bound));
                        }
                    }
                    Logged::Import(import) => found.imports.push(import.version),
                    Logged::Rollback(version) => _ = found.last_rollback.get_or_insert(version),
                }
            }
            for (id, bound) in bounds {
                if found.highest[&id].timestamp.beats(bound) {
                    missing.remove(&id);
                }
            }
        }
        Ok(Found { unsettled: missing, ..found })
    }
}
