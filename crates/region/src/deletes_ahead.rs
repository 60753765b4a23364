//! Keeping the deletes that went ahead of a device's older adds through a deletion of their region.
//!
//! Such a deletion has a time under those deletes, so that it spares the adds that are yet to come.
//! Release 0.3.0 forgets every delete when it publishes a deletion. So they are logged again after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_protocol::{StreamId, capture_id};
use cellsync_store::log::{Body, Slot};
use cellsync_store::{Error, Result};
use futures::TryStreamExt;

use super::entry::{Entry, LoggedUpload, Run};
use super::live_captures::Wanted;
use super::{
    DeviceWrite, Head, KnownTimes, LoggedDelete, Op, RegionState, Replay, Streams, Upload,
};

/// The highest delete of each id of a device that is ahead of its backlog.
struct DeletesAhead {
    upload: Upload,
    by_key: BTreeMap<String, (StreamId, LoggedDelete)>,
    /// Whether any was last logged before the region's deletion.
    are_due: bool,
}

impl DeviceWrite for DeletesAhead {
    fn upload(&self) -> &Upload {
        &self.upload
    }

    fn streams(&self) -> BTreeSet<StreamId> {
        self.by_key.values().map(|(stream, _)| *stream).collect()
    }

    fn decide(&self, state: &RegionState, streams: Streams, _: &mut Body) -> Result<Option<Op>> {
        let Some(device) = state.devices.get(&self.upload.device) else { return Ok(None) };
        let run = |&(stream, ref delete): &(StreamId, LoggedDelete)| {
            let (LoggedDelete { seq, time, .. }, deletes) = (delete, vec![delete.clone()]);
            Run { stream, first: *seq, last: *seq, times: *time..=*time, deletes, frames: None }
        };
        Ok(Some(Op::Upload(LoggedUpload {
            device: self.upload.device.clone(),
            runs: self.by_key.values().map(run).collect(),
            earlier_adds_up_to: device.highest_add_time,
            recalled: streams.into_iter().filter(|(id, _)| device.stream(*id).is_none()).collect(),
            ..LoggedUpload::default()
        })))
    }
}

fn devices_with_ids_ahead(state: &RegionState) -> Vec<&String> {
    let has_any = |name: &&String| state.backlog(name).is_some_and(|it| it.ids_ahead() > 0);
    state.devices.keys().filter(has_any).collect()
}

impl Replay {
    /// Raises the `times` of a deletion above the writes ahead that could not be logged again after it.
    pub async fn pass_unrepeatable_writes(&self, times: &mut KnownTimes) -> Result<()> {
        let head = self.region.head().await?;
        for device in devices_with_ids_ahead(&head.state) {
            let found = self.deletes_ahead(&head, device).await?.by_key.len();
            if head.state.backlog(device).is_some_and(|it| it.ids_ahead() > found) {
                let floor = &mut times.entry(device.clone()).or_default().floor;
                *floor = head.state.highest_time(device).max(*floor);
            }
        }
        Ok(())
    }

    /// Logs again the deletes ahead that the region's last deletion has followed, as of `head`. It does
    /// so for the `only` device, or for all.
    pub async fn repeat_deletes_ahead(&self, head: &Head, only: Option<&str>) -> Result<()> {
        for device in devices_with_ids_ahead(&head.state) {
            if only.is_none_or(|name| name == device) {
                let deletes = self.deletes_ahead(head, device).await?;
                if deletes.are_due {
                    self.region.log_upload(Arc::new(deletes)).await?;
                }
            }
        }
        Ok(())
    }

    /// Those that the log still gives.
    async fn deletes_ahead(&self, head: &Head, device: &str) -> Result<DeletesAhead> {
        let mut found =
            DeletesAhead { upload: Upload::of(device), by_key: BTreeMap::new(), are_due: false };
        let Some(backlog) = head.state.backlog(device) else { return Ok(found) };
        let mut wanted = Wanted::new(&BTreeSet::new(), 0, head.slot);
        wanted.fingerprints.clone_from(backlog.fingerprints());
        let (floor, read) = (self.region.log.floor().await?, async |slot| Ok(slot));
        let mut slots = self.search_log(&wanted, 1..=head.slot, floor, &read);
        while found.by_key.len() < backlog.ids_ahead() {
            let slot: Arc<Slot<Entry>> = match slots.try_next().await {
                Ok(Some(slot)) => slot,
                Ok(None) | Err(Error::Damaged(_) | Error::Gone(_)) => break,
                Err(error) => return Err(error),
            };
            let uploads = slot.entry.uploads().filter(|it| it.device == device);
            for run in uploads.filter(|it| !it.is_of_format_1()).flat_map(|it| &it.runs) {
                for delete in &run.deletes {
                    let time = backlog.time_ahead(&capture_id(device, &delete.key));
                    if time == Some(delete.time) && !found.by_key.contains_key(&delete.key) {
                        found.by_key.insert(delete.key.clone(), (run.stream, delete.clone()));
                        found.are_due |= slot.number < head.state.deleted_slot;
                    }
                }
            }
        }
        Ok(found)
    }
}
