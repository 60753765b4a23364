//! The ledger of a region's log, as releases up to 0.2.0 saved it.
//!
//! Postcard has no field names, so each type here keeps the old layout up to the last field that
//! the conversion needs. A field whose name starts with `_` is only read past.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_protocol::v1::{Position, Receipt};
use cellsync_protocol::{Digest, Held, appended};
use serde::Deserialize;

/// What the cloud had said about the writes of one log.
#[derive(Debug, Default, Deserialize)]
pub struct Ledger {
    /// Whether any write has been sent from this folder.
    pub offered: bool,
    /// The version of a bundle that needed no receipts.
    pub seeded: Option<u64>,
    /// The cloud has logged the writes up to this one, except those skipped.
    pub confirmed: u64,
    /// Receipts have covered the writes up to this one.
    pub covered: u64,
    pub receipts_through: u64,
    pub skipped: BTreeMap<u64, Skip>,
    pub staged: Option<Staged>,
    _lacks_shared: bool,
    pub has_left: bool,
    _hidden_keys: Option<(Digest, Vec<Key>)>,
    /// Descriptions of damage, each with the age at which it was found.
    pub damage: Vec<(u64, String)>,
    /// Runs of equal states from write 1 on. `None` is for writes that are forgotten or absent.
    pub states: Vec<(u64, Option<State>)>,
    pub ages: Ages,
    /// Only 0.2.0 saved this field and those after it.
    #[serde(deserialize_with = "appended")]
    pub is_of_0_2: bool,
    #[serde(deserialize_with = "appended")]
    _faults: BTreeMap<u64, (Fault, u64)>,
    #[serde(deserialize_with = "appended")]
    pub absence: Absence,
    #[serde(deserialize_with = "appended")]
    _forgotten_bytes: Option<u64>,
    #[serde(deserialize_with = "appended")]
    _calendar_debt_ms: u64,
    /// The serial and the first number of each segment, also of those that are missing.
    #[serde(deserialize_with = "appended")]
    pub segments: Vec<(u32, u64)>,
    #[serde(deserialize_with = "appended")]
    _newest_bytes: Option<u64>,
    #[serde(deserialize_with = "appended")]
    pub installed: Option<Held>,
    /// The unsent writes whose keys have been written again.
    #[serde(deserialize_with = "appended")]
    pub replaced: BTreeSet<u64>,
    #[serde(deserialize_with = "appended")]
    _successors: BTreeMap<u64, (u8, u64)>,
    #[serde(deserialize_with = "appended")]
    _out_of_turn: BTreeSet<u64>,
    #[serde(deserialize_with = "appended")]
    pub evicted_under: Option<u64>,
    #[serde(deserialize_with = "appended")]
    _generation: Option<u64>,
    #[serde(deserialize_with = "appended")]
    pub suspects: Suspects,
    #[serde(deserialize_with = "appended")]
    _unsent_deletes: Vec<(Key, u8)>,
    /// The deletes that were logged before an add only in case an absent one was unsent.
    #[serde(deserialize_with = "appended")]
    pub precautions: BTreeSet<u64>,
}

/// Where a write stood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum State {
    /// Deletes have this state too.
    Live,
    Shared,
    Evicted,
    EndedByCloud,
    Deleted,
    Delete,
    Unreadable,
}

/// Why uploads left a write out.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub enum Skip {
    Refused {
        id: String,
        reason: String,
    },
    /// They have stepped over it, so its stream's mark covers it though the cloud lacks it.
    Damaged,
    DamagedAfterConfirmation,
    /// Its own stream's mark tells whether the cloud has it.
    InDoubt,
    Unchecked,
    /// A later write stands for it.
    Repeated,
    /// The cloud has it under its [`Position::overtaken`] name.
    InFeed {
        _after: u64,
    },
    /// A release before 0.2.0 dropped it.
    WrittenOff(Unanswered),
    /// They have stepped over it, but the cloud may have it under another name.
    Passed,
}

/// What 0.2.0 did with a dropped add if the cloud couldn't say whether it had arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Unanswered {
    Send,
    Withhold,
    SendIfAboveMark,
    /// A write that has left the log may have deleted it.
    Wait,
}

/// The receipts of a version that was being installed.
#[derive(Debug, Deserialize)]
pub struct Staged {
    pub from: Option<Held>,
    pub through: u64,
    pub receipts: Vec<Receipt>,
    pub restart: bool,
}

/// The ledger's own clock.
#[derive(Debug, Default, Deserialize)]
pub struct Ages {
    _now_ms: u64,
    _calendar_ms: u64,
    /// Rising: the writes up to a number had been confirmed at an age.
    pub stamps: Vec<(u64, u64)>,
    /// The writes up to this one have outlived the retention.
    pub expired: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Fault {
    Unreadable,
    Destroyed,
}

/// The writes that an open didn't find in the log.
#[derive(Debug, Default, Deserialize)]
pub struct Absence {
    pub runs: Vec<Run>,
    _listed_events: usize,
    /// The length of the files `missed.a` and `missed.b`, which have the earlier events.
    pub listed_bytes: u64,
    pub newest_events: Vec<Event>,
    _hidden: BTreeSet<Key>,
    _deleted: BTreeMap<Key, u8>,
}

/// Absent writes of which the same was known.
#[derive(Debug, Deserialize)]
pub struct Run {
    pub numbers: Range<u64>,
    pub state: State,
    pub evidence: Evidence,
    pub is_confirmed: bool,
    _is_passed: bool,
    /// A release before 0.2.0 has uploaded a later write of the stream with this base.
    pub hidden_after: Option<u64>,
    _covered: u64,
    _first_missed: usize,
    _is_held: bool,
    pub fault: (Fault, u64),
}

/// Why absent writes were thought to exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Evidence {
    Ledger,
    Room,
    EmptyRoom,
    UnknownRoom,
    WrittenOff,
    Expired,
}

/// Something that happened while writes were absent.
#[derive(Clone, Copy, Debug, Deserialize)]
pub enum Event {
    Receipt(#[expect(dead_code, reason = "receipts are read again instead")] Receipt),
    Written { key: Key, number: u64 },
    Forgotten { key: Key, number: u64, _digest: Option<u64> },
}

#[derive(Debug, Default, Deserialize)]
pub struct Suspects {
    _retries: Range<u64>,
    _of_old_disk: Range<u64>,
    _has_gaps: bool,
    _once_confirmed: u64,
    /// The number and name that each unconfirmed write had at first, if it has been logged again.
    pub firsts: BTreeMap<u64, (u64, Position)>,
}

impl Ledger {
    /// The last write that was durable when it was saved.
    pub fn written(&self) -> u64 {
        self.states.iter().map(|(count, _)| count).sum()
    }

    /// The last write that had been confirmed before a release up to c35b7ec could have dropped
    /// any. An open that dropped some reported that, and left no other trace of when it was.
    pub fn confirmed_before_damage(&self) -> u64 {
        let loss = self.damage.iter().find(|(_, description)| description.contains(" has lost "));
        let stamp =
            loss.and_then(|(age, _)| self.ages.stamps.iter().rfind(|(_, then)| then <= age));
        stamp.map_or(self.ages.expired, |&(number, _)| number).min(self.confirmed)
    }

    /// Each run of [`Ledger::states`], with its numbers.
    pub fn runs(&self) -> impl Iterator<Item = (Range<u64>, Option<State>)> {
        let mut end = 1;
        self.states.iter().map(move |&(count, state)| {
            end += count;
            (end - count..end, state)
        })
    }
}
