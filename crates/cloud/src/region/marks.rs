//! Each stream's mark, exactly, however many streams a device has had.
//!
//! A device starts a stream at every open, and one restored from a backup can come back with any
//! of them. Forgetting a mark would double captures, and keeping all in the log's state would let
//! it grow for ever. So older marks move to an archive, which is read only for a stream that the
//! state doesn't have: about once for each open.
//!
//! An archive is rewritten whole, so a device with a long one may start streams only at a set pace.
//! Their number has a limit too, which each new token raises: a stolen token can't, and an honest
//! device is never kept out for good.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::StreamId;
use object_store::path::Path;
use tokio::time::Instant;

use super::state::RegionState;
use super::{Head, Region, Write};
use crate::admission::Caller;
use crate::store::{numbered, stored};
use crate::{Error, Result};

/// A device may start this many streams as fast as it likes, and then one in each [`STREAM_PACE`].
const UNPACED_STREAMS: usize = 1 << 16;
const STREAM_PACE: Duration = Duration::from_secs(5);

/// A device's marks as of one slot. The default is that of a device that has no archive.
#[derive(Default)]
pub(crate) struct Archive {
    slot: u64,
    marks: BTreeMap<StreamId, u64>,
}

impl Archive {
    /// A stream's mark in `state`, or 0. It is unknown if it needs another archive than this.
    pub(super) fn mark(&self, state: &RegionState, device: &str, stream: StreamId) -> Option<u64> {
        let Some(marks) = state.devices.get(device) else { return Some(0) };
        let recent = marks.recent.iter().find(|(id, _)| *id == stream).map(|&(_, mark)| mark);
        let archived = || self.marks.get(&stream).copied().unwrap_or(0);
        recent.or_else(|| (marks.archive_slot == self.slot).then(archived))
    }
}

impl Region {
    /// The marks of a device's `streams`, as of `head` or later.
    pub async fn marks(&self, head: Head, device: &str, streams: &[StreamId]) -> Result<Vec<u64>> {
        let (head, archive) = self.archive_for(head, device, streams).await?;
        let mark = |&stream| archive.mark(&head.state, device, stream).expect("it is the head's");
        Ok(streams.iter().map(mark).collect())
    }

    /// A head, and as much of an archive as it takes to know the marks of `streams` there.
    pub(super) async fn archive_for(
        &self,
        head: Head,
        device: &str,
        streams: &[StreamId],
    ) -> Result<(Head, Archive)> {
        let none = Archive::default();
        if streams.iter().all(|&stream| none.mark(&head.state, device, stream).is_some()) {
            return Ok((head, none));
        }
        let (head, Archive { slot, marks }) = self.read_archive(head, device).await?;
        // An upload keeps it while it waits for its commit.
        let wanted = streams.iter().filter_map(|stream| Some((*stream, *marks.get(stream)?)));
        Ok((head, Archive { slot, marks: wanted.collect() }))
    }

    /// Moves a device's older marks out of the state, once it has twice as many as it should keep.
    pub(super) async fn archive_if_crowded(
        self: &Arc<Self>,
        head: Head,
        device: &str,
    ) -> Result<Head> {
        let keep = self.context.tuning.recent_streams;
        let recent = |head: &Head| {
            head.state.devices.get(device).map(|marks| marks.recent.clone()).unwrap_or_default()
        };
        if recent(&head).len() <= 2 * keep {
            return Ok(head);
        }
        if self.next_archives.lock().get(device).is_some_and(|&next| Instant::now() < next) {
            let head = self.head().await?;
            return if recent(&head).len() <= 2 * keep { Ok(head) } else { Err(too_fast()) };
        }
        let (head, Archive { mut marks, .. }) = self.read_archive(head, device).await?;
        let mut moved = recent(&head);
        marks.extend(moved.iter().copied());
        let most =
            Caller::tokens_given().map(|tokens| tokens * self.context.tuning.streams_per_token);
        if let Some(most) = most.filter(|&most| marks.len() > most) {
            return Err(Error::Overloaded(format!(
                "{device} has written in over {most} opens: give it a new token, which keeps its captures"
            )));
        }
        moved.truncate(moved.len().saturating_sub(keep));
        // Its content follows from the log up to that slot, so rival writers store the same bytes.
        self.context.store.put_value(&self.archive_path(device, head.slot), &marks).await?;
        let pause = (marks.len() > UNPACED_STREAMS).then(|| STREAM_PACE * moved.len() as u32);
        drop(marks);
        let write = Write::Archive { device: device.into(), slot: head.slot, moved };
        let head = self.submit(write).await?.head;
        self.next_archives
            .lock()
            .extend(pause.map(|pause| (device.into(), Instant::now() + pause)));
        Ok(head)
    }

    /// Removes the archives that newer ones have replaced. The log never takes an older one.
    pub(super) async fn collect_archives(&self, state: &RegionState) -> Result<()> {
        for object in self.context.store.list(&self.folder.clone().join("marks")).await? {
            let mut parts = object.location.as_ref().rsplit('/');
            let slot = parts.next().and_then(|name| name.parse::<u64>().ok());
            let marks = parts.next().and_then(|device| state.devices.get(device));
            if slot.zip(marks).is_some_and(|(slot, marks)| slot < marks.archive_slot) {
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
            if let Some(marks) = self.context.store.get_value(&path).await? {
                return Ok((head, Archive { slot, marks }));
            }
            head = self.head().await?;
            if named(&head) == slot {
                return Err(stored::damaged(&path, "is missing"));
            }
        }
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
