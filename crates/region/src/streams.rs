//! Which writes of each stream a region has, however many streams a device has had.
//!
//! A device starts streams at every open, and one restored from a backup can come back with any
//! of them. Forgetting a stream would double captures, and keeping all in the log's state would let
//! it grow for ever. So older streams move to an archive, which is read only for a stream that the
//! state doesn't have: about once for each open.
//!
//! An archive is rewritten whole, so a device with a long one may start streams only at a set pace.
//! Their number has a limit too, which each new token raises: a stolen token can't, and an honest
//! device is never kept out for good.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::StreamId;
use cellsync_protocol::v2::SeqSet;
use cellsync_store::{Error, Result, numbered, stored};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::state::RegionState;
use super::{Head, Region, Write};
use crate::caller::Caller;

/// A device may start this many streams as fast as it likes, and then one in each [`STREAM_PACE`].
const UNPACED_STREAMS: usize = 1 << 16;
const STREAM_PACE: Duration = Duration::from_secs(5);

/// What a region knows of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    // Short names, as a checkpoint has about a dozen streams for each device.
    #[serde(rename = "l")]
    pub logged: SeqSet,
    /// The last write that its device has announced here, or 0.
    #[serde(rename = "a")]
    pub announced: u64,
    /// No later slot has written or announced it. An archive, or a checkpoint of release 0.4.0, has 0.
    #[serde(rename = "s", default, skip_serializing_if = "is_zero")]
    pub(super) last_slot: u64,
}

fn is_zero(slot: &u64) -> bool {
    *slot == 0
}

pub type Streams = BTreeMap<StreamId, Stream>;

impl Stream {
    /// The last write that was logged or announced, or 0.
    pub fn last_known(&self) -> u64 {
        self.announced.max(self.logged.last().unwrap_or(0))
    }

    /// The last number up to which every write is logged.
    pub fn mark(&self) -> u64 {
        self.logged.ranges().next().filter(|seqs| seqs.start == 1).map_or(0, |seqs| seqs.end - 1)
    }

    pub(super) fn of_mark(mark: u64) -> Stream {
        Stream { logged: SeqSet::from_iter(std::iter::once(1..mark + 1)), ..Stream::default() }
    }

    /// Its mark, if that says all about it.
    pub(super) fn as_mark(&self) -> Option<u64> {
        (self.progress() == self.mark()).then(|| self.mark())
    }

    /// A number that grows whenever the stream changes. For a mark alone it is the mark.
    pub(super) fn progress(&self) -> u64 {
        let logged = self.logged.ranges().map(|seqs| seqs.end - seqs.start);
        logged.fold(self.announced, u64::wrapping_add)
    }
}

/// An archive as it is stored.
#[derive(Serialize, Deserialize)]
pub(super) struct ArchivedStreams(pub Streams);

/// A device's streams as of one slot. The default is that of a device that has no archive.
#[derive(Default)]
pub struct Archive {
    slot: u64,
    streams: Streams,
}

impl Archive {
    /// Some of a device's streams in `state`. They are unknown if they need another archive than this.
    pub(super) fn streams(
        &self,
        state: &RegionState,
        device: &str,
        ids: &BTreeSet<StreamId>,
    ) -> Option<Streams> {
        let stream = |id| {
            let Some(device) = state.devices.get(device) else { return Some(Stream::default()) };
            let archived = || self.streams.get(&id).cloned().unwrap_or_default();
            device.stream(id).cloned().or_else(|| (device.archive_slot == self.slot).then(archived))
        };
        ids.iter().map(|&id| Some((id, stream(id)?))).collect()
    }
}

impl Region {
    /// Some of a device's streams, with the head that they are of: `head` or a later one.
    pub async fn streams(
        &self,
        head: Head,
        device: &str,
        ids: &[StreamId],
    ) -> Result<(Head, Vec<Stream>)> {
        let wanted = ids.iter().copied().collect();
        let (head, archive) = self.archive_for(head, device, &wanted).await?;
        let found = archive.streams(&head.state, device, &wanted).expect("it is the head's");
        Ok((head, ids.iter().map(|id| found[id].clone()).collect()))
    }

    /// The [marks](Stream::mark) of some of a device's streams, as of `head` or later.
    pub async fn marks(&self, head: Head, device: &str, ids: &[StreamId]) -> Result<Vec<u64>> {
        Ok(self.streams(head, device, ids).await?.1.iter().map(Stream::mark).collect())
    }

    /// A head, and as much of an archive as it takes to know some streams there.
    pub(super) async fn archive_for(
        &self,
        head: Head,
        device: &str,
        ids: &BTreeSet<StreamId>,
    ) -> Result<(Head, Archive)> {
        let needs_archive = head.state.devices.get(device).is_some_and(|device| {
            device.archive_slot > 0 && ids.iter().any(|&id| device.stream(id).is_none())
        });
        if !needs_archive {
            return Ok((head, Archive::default()));
        }
        let (head, mut archive) = self.read_archive(head, device).await?;
        // An upload keeps it while it waits for its commit.
        archive.streams = ids.iter().filter_map(|id| archive.streams.remove_entry(id)).collect();
        Ok((head, archive))
    }

    /// Moves a device's older streams out of the state, once it has twice as many as it should keep.
    pub(super) async fn archive_if_crowded(
        self: &Arc<Self>,
        head: Head,
        device: &str,
    ) -> Result<Head> {
        let keep = self.context.tuning.recent_streams;
        let is_crowded = |head: &Head| {
            head.state.devices.get(device).is_some_and(|it| it.recent.len() > 2 * keep)
        };
        if !is_crowded(&head) {
            return Ok(head);
        }
        // A pause is its token's alone, so that a stolen one can't hold up the next.
        let tokens = Caller::tokens_given();
        let holder = format!("{device}/{}", tokens.unwrap_or(0));
        let next_archive = self.next_archives.lock().get(&holder).copied();
        if next_archive.is_some_and(|next| Instant::now() < next) {
            let head = self.head().await?;
            return if is_crowded(&head) { Err(too_fast()) } else { Ok(head) };
        }
        let (head, Archive { mut streams, .. }) = self.read_archive(head, device).await?;
        let recent = head.state.devices.get(device).map_or(&[][..], |device| &device.recent);
        streams.extend(recent.iter().map(|(id, it)| (*id, Stream { last_slot: 0, ..it.clone() })));
        // Each further range of a stream takes as much room as a stream.
        let size: usize = streams.values().map(|stream| stream.logged.range_count().max(1)).sum();
        let most = tokens.map(|tokens| tokens * self.context.tuning.streams_per_token);
        if let Some(most) = most.filter(|&most| size > most) {
            return Err(Error::Overloaded(format!(
                "{device} has written in over {most} opens: give it a new token, which keeps its captures"
            )));
        }
        let older = recent[..recent.len().saturating_sub(keep)].iter();
        let moved = Vec::from_iter(older.map(|(id, stream)| (*id, stream.progress())));
        // Its content follows from the log up to that slot, so rival writers store the same.
        let path = self.archive_path(device, head.slot);
        self.context.store.put_versioned(&path, &ArchivedStreams(streams)).await?;
        // The streams that a token moves first may be those of the one before.
        let is_paced = size > UNPACED_STREAMS && next_archive.is_some();
        let pause = if is_paced { STREAM_PACE * moved.len() as u32 } else { Duration::ZERO };
        let write = Write::Archive { device: device.into(), slot: head.slot, moved };
        let head = self.submit(write).await?.head;
        self.next_archives.lock().insert(holder, Instant::now() + pause);
        Ok(head)
    }

    /// Removes the archives that newer ones have replaced. The log never takes an older one.
    pub async fn collect_archives(&self, state: &RegionState) -> Result<()> {
        for object in self.context.store.list(&self.folder.clone().join("marks")).await? {
            let mut parts = object.location.as_ref().rsplit('/');
            let slot = parts.next().and_then(|name| name.parse::<u64>().ok());
            let device = parts.next().and_then(|device| state.devices.get(device));
            if slot.zip(device).is_some_and(|(slot, device)| slot < device.archive_slot) {
                self.context.store.delete(&object.location).await?;
            }
        }
        Ok(())
    }

    /// A device's archive, with the head that names it: `head`, unless that one was collected.
    pub(super) async fn read_archive(
        &self,
        mut head: Head,
        device: &str,
    ) -> Result<(Head, Archive)> {
        let named = |head: &Head| head.state.devices.get(device).map_or(0, |m| m.archive_slot);
        loop {
            let slot = named(&head);
            if slot == 0 {
                return Ok((head, Archive::default()));
            }
            let path = self.archive_path(device, slot);
            if let Some(ArchivedStreams(streams)) = self.context.store.get_versioned(&path).await? {
                return Ok((head, Archive { slot, streams }));
            }
            head = self.head().await?;
            if named(&head) == slot {
                return Err(stored::damaged(&path, "is missing"));
            }
        }
    }

    /// The archives that the state at `end` names, and that at the `earlier` head doesn't.
    pub(super) fn archives_after(&self, earlier: &Head, end: &Head) -> Vec<Path> {
        let devices = end.state.devices.iter();
        let newer = devices.filter(|(name, device)| {
            device.archive_slot > earlier.state.devices.get(*name).map_or(0, |it| it.archive_slot)
        });
        newer.map(|(name, device)| self.archive_path(name, device.archive_slot)).collect()
    }

    /// Whether the store has each of those archives, and sound.
    pub async fn has_archives_after(&self, earlier: &Head, end: &Head) -> Result<bool> {
        for path in self.archives_after(earlier, end) {
            let bytes = self.context.store.get(&path).await?;
            if bytes.is_none_or(|bytes| stored::digest(&path, &bytes).is_err()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn archive_path(&self, device: &str, slot: u64) -> Path {
        numbered(&self.folder.clone().join("marks").join(device), slot)
    }
}

fn too_fast() -> Error {
    Error::Overloaded(format!(
        "a device that has been opened over {UNPACED_STREAMS} times may upload the writes of one \
         more open every {STREAM_PACE:?}"
    ))
}
