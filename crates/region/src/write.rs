//! The writes that a region takes, and what each does to a given state.

use std::sync::Arc;

use cellsync_admin::RegionSettings;
use cellsync_protocol::{Digest, StreamId};
use cellsync_store::log::Body;
use cellsync_store::{Error, Result};
use futures::future::BoxFuture;

use super::promote::PendingChange;
use super::streams::Archive;
use super::timestamps::{KnownTimes, Sweep};
use super::{Batch, Cursor, DeviceWrite, Head, Op, RegionState, Resend, Timestamps};
use crate::Ticket;
use crate::verdicts::{Fate, Remembers, refused_before};

/// Every version fits a JSON number exactly.
const MAX_VERSION: u64 = 1 << 53;
/// The versions that a restore leaves for the writes after it.
const VERSION_ROOM: u64 = 1 << 32;

/// What a commit checks of the head that it is about to follow, where that takes reading the log.
pub type Precondition = Box<dyn Fn(Head) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// A write that waits for its commit.
pub enum Write {
    Upload(Arc<dyn DeviceWrite>, Archive),
    Change(Ticket, Batch),
    /// It is refused if the back office has upserted anything after `checked_at`.
    Import {
        ticket: Ticket,
        parts: Vec<Digest>,
        checked_at: Option<u64>,
        /// As in a [`Batch`].
        may_revive: bool,
        precondition: Precondition,
        /// The highest time of each device, as read before the commit.
        times: KnownTimes,
    },
    /// The import or rollback that made this version is published, and is about to be confirmed.
    ImportPublished(u64),
    Rollback {
        ticket: Ticket,
        to: u64,
        /// Whether every node that may confirm it logs that first.
        awaits_note: bool,
    },
    Epoch(u32),
    /// Jumps to this version, or further.
    Restore {
        at_least: u64,
    },
    /// Sets `settings`. A region that is new or deleted gets the `first` settings instead.
    Configure {
        ticket: Ticket,
        settings: RegionSettings,
        first: RegionSettings,
    },
    /// Keeps every copy of a request from taking effect. It has a version only if one has already.
    Refuse(Ticket),
    /// It does nothing unless the region is new or deleted.
    FirstSettings(RegionSettings),
    Archive {
        device: String,
        slot: u64,
        moved: Vec<(StreamId, u64)>,
    },
    Pad,
    Acknowledge(Cursor),
    Fence {
        period: u64,
        floor: u64,
    },
    /// A commit makes a change of it.
    Pending(Box<dyn PendingChange>),
    /// It is stale if the feed no longer has exactly the `captures` that were checked.
    Delete {
        ticket: Ticket,
        captures: u64,
        /// As for an import.
        times: KnownTimes,
    },
    /// It does nothing unless the region is new.
    Reserve,
}

/// What a [`Write`] comes to.
pub(super) enum Decision {
    Log(Op),
    /// The feed is acknowledged up to here.
    Acknowledge(Cursor),
    /// It changes nothing, or took effect earlier. Either way it is in this version.
    Done(u64),
    /// What it was prepared against has changed.
    Stale,
    /// It changes nothing, and its request never will.
    Refuse,
}

impl Write {
    /// The bytes that it adds to a commit.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Write::Upload(write, _) => write.upload().bytes(),
            Write::Change(_, batch) => batch.bytes.len(),
            _ => 0,
        }
    }

    /// Whether it needs a commit of its own, so that it is published as a step of its own.
    pub(super) fn goes_alone(&self) -> bool {
        matches!(
            self,
            Write::Import { .. }
                | Write::Rollback { .. }
                | Write::Epoch(_)
                | Write::Restore { .. }
                | Write::Pending(_)
                | Write::Delete { .. }
        )
    }

    /// Whether it is an upload whose frames make the region exist again after `state`.
    pub(super) fn is_upload_that_revives(&self, state: &RegionState) -> bool {
        let revives = |decision| matches!(decision, Decision::Log(op) if op.revives());
        state.is_deleted()
            && matches!(self, Write::Upload(..))
            && self.decide(state, &mut Body::default()).is_ok_and(revives)
    }

    pub(super) fn as_resend(&self) -> Option<&Resend> {
        if let Write::Upload(write, _) = self { write.as_resend() } else { None }
    }

    /// A back-office write's ticket.
    pub(super) fn ticket(&self) -> Option<&Ticket> {
        match self {
            Write::Change(ticket, _)
            | Write::Import { ticket, .. }
            | Write::Rollback { ticket, .. }
            | Write::Configure { ticket, .. }
            | Write::Refuse(ticket)
            | Write::Delete { ticket, .. } => Some(ticket),
            _ => None,
        }
    }

    /// What it comes to if another copy of its request has a verdict up to `state`, or may have one
    /// that `state` doesn't recall, up to `unsearched_slot`.
    pub(super) fn settled(
        &self,
        state: &RegionState,
        unsearched_slot: u64,
    ) -> Option<Result<Option<u64>>> {
        let ticket = self.ticket()?;
        match state.recall(ticket.request) {
            Some(Fate::Done(done)) => Some(Ok(Some(done.version))),
            Some(Fate::Refused) if matches!(self, Write::Refuse(_)) => Some(Ok(None)),
            Some(Fate::Refused) => Some(Err(refused_before())),
            None if ticket.since_slot < unsearched_slot => {
                Some(Err(Error::Unavailable("the write waited too long to be logged".into())))
            }
            None => None,
        }
    }

    /// Decides what it does after `state`, and adds its bulk to `body` if that is anything.
    pub(super) fn decide(&self, state: &RegionState, body: &mut Body) -> Result<Decision> {
        let is_absent = state.is_new || state.is_deleted();
        let nothing = Decision::Done(state.version);
        Ok(Decision::Log(match self {
            Write::Upload(write, archive) => {
                return Ok(
                    match archive.streams(state, &write.upload().device, &write.streams()) {
                        Some(streams) => {
                            write.decide(state, streams, body)?.map_or(nothing, Decision::Log)
                        }
                        None => Decision::Stale,
                    },
                );
            }
            Write::Change(_, Batch { may_revive: false, .. })
            | Write::Import { may_revive: false, .. }
                if state.is_deleted() =>
            {
                return Ok(Decision::Stale);
            }
            Write::Change(ticket, batch) => Op::Change {
                request: ticket.request,
                body: body.push([batch.bytes.clone()]),
                upserts: batch.has_upserts,
                timestamps: batch.timestamps_after(state),
            },
            Write::Import { checked_at: Some(version), .. } if state.last_upsert > *version => {
                return Ok(Decision::Stale);
            }
            Write::Import { ticket, parts, times, .. } => Op::Import {
                request: ticket.request,
                parts: parts.clone(),
                timestamps: Timestamps::of_whole_region(times, state, Sweep::Records),
            },
            Write::Rollback { .. } if state.is_deleted() => {
                return Err(Error::NotFound("the region has been deleted".into()));
            }
            Write::Rollback { ticket, to, .. } if state.deleted_slot > ticket.since_slot => {
                return Err(Error::gone(format!("version {to} went when the region was deleted")));
            }
            &Write::Rollback { ticket, to, awaits_note } => {
                Op::Rollback { request: ticket.request, to, awaits_note }
            }
            Write::Epoch(epoch) if *epoch <= state.epoch => return Ok(nothing),
            Write::Epoch(epoch) => Op::Epoch(*epoch),
            Write::Restore { at_least } => match (state.version + 1).max(*at_least) {
                version if version < MAX_VERSION - VERSION_ROOM => Op::Restore { version },
                version => return Err(Error::Invalid(format!("version {version} is too high"))),
            },
            Write::FirstSettings(_) if !is_absent => return Ok(nothing),
            Write::Configure { first, .. } if is_absent => Op::Settings(*first),
            Write::Configure { settings, .. } => Op::Settings(*settings),
            Write::Refuse(_) => return Ok(Decision::Refuse),
            Write::FirstSettings(settings) => Op::Settings(*settings),
            Write::Archive { device, slot, moved } => {
                if state.devices.get(device).is_none_or(|device| device.archive_slot >= *slot) {
                    return Ok(nothing);
                }
                Op::Archive { device: device.clone(), slot: *slot, moved: moved.clone() }
            }
            &Write::ImportPublished(version) => Op::ImportPublished(version),
            Write::Pad => Op::Pad,
            Write::Acknowledge(cursor) if cursor.passed() <= state.acknowledged.passed() => {
                return Ok(nothing);
            }
            Write::Acknowledge(cursor) => return Ok(Decision::Acknowledge(*cursor)),
            Write::Fence { period, .. } if *period <= state.uploads_fence => return Ok(nothing),
            &Write::Fence { period, floor } => Op::Fence { period, floor },
            Write::Pending(_) => unreachable!("its commit has made a change of it"),
            Write::Delete { .. } if state.is_deleted() => return Ok(nothing),
            Write::Delete { captures, .. } if state.captures != *captures => {
                return Ok(Decision::Stale);
            }
            Write::Delete { ticket, times, .. } => Op::Delete {
                request: ticket.request,
                timestamps: Timestamps::of_whole_region(times, state, Sweep::Deletes),
            },
            Write::Reserve if !state.is_new => return Ok(nothing),
            Write::Reserve => Op::Reserve,
        }))
    }
}
