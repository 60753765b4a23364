//! What a device remembers across restarts, beside its identity and its regions' data.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use cellsync_host::Host;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::disk::DiskBudget;
use crate::double_write::DoubleWriteFile;
use crate::files::if_writable;

/// How far the saved time of the last sync may lag. Saving it after each would wear the disk.
const MAX_SYNC_LAG_MS: u64 = 60_000;

/// The same for the time since the last daily check.
const MAX_UNCHECKED_LAG_MS: u64 = 15 * 60_000;

/// Losing it costs time and nothing else: the cloud repeats an order to wipe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedState {
    /// Random. It tells the cloud this folder from another that has the same token.
    pub folder_id: [u8; 4],
    /// When each region was last in step, by the calendar.
    pub in_step_ms: BTreeMap<String, u64>,
    pub access: Access,
    pub scrub: ScrubCursor,
    /// How long the device has been open since the last daily check, which no calendar can undo.
    #[serde(deserialize_with = "cellsync_protocol::appended")]
    pub unchecked_ms: u64,
}

/// A state as it is read, with the last field of release 0.2.0.
#[derive(Deserialize)]
struct Stored {
    state: SavedState,
    /// The device's first region, and those that had been.
    #[serde(deserialize_with = "cellsync_protocol::appended")]
    first_regions: (String, BTreeSet<String>),
}

/// What the cloud last said of the token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    #[default]
    Granted,
    Revoked,
    /// The cloud has ordered a wipe, which an open must finish before it answers.
    Wiping,
    Wiped,
}

/// How far the daily check has got. Each index keeps its own place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubCursor {
    /// How many logs and indexes this pass has finished.
    pub parts: usize,
    /// The last write that it has checked, if it is in a log.
    pub write: u64,
}

/// A [`SavedState`] and its file.
#[derive(Debug)]
pub struct StateFile {
    current: Mutex<SavedState>,
    /// The file, and the state that was last saved in it.
    file: Mutex<(DoubleWriteFile, Option<SavedState>)>,
    /// The write regions that release 0.2.0 had noted here. The journal keeps them now.
    pub old_write_regions: BTreeSet<String>,
}

impl StateFile {
    pub fn open(host: &Host, dir: &Path) -> Result<StateFile> {
        let (file, stored) = DoubleWriteFile::open::<Stored>(Arc::clone(&host.disk), dir, "state")?;
        let (saved, old) = stored.map(|it| (it.state, it.first_regions.1)).unzip();
        let old_write_regions = old.unwrap_or_default();
        let new = || SavedState { folder_id: host.random(), ..SavedState::default() };
        let current = saved.clone().unwrap_or_else(new);
        Ok(StateFile { current: current.into(), file: (file, saved).into(), old_write_regions })
    }

    /// The state, to read or change. Don't touch the disk meanwhile.
    pub fn lock(&self) -> MutexGuard<'_, SavedState> {
        self.current.lock()
    }

    /// Forgets what the cloud said of the last token, unless its wipe is unfinished. Call it before
    /// the new one is saved, which then no longer counts as new.
    pub fn note_new_token(&self, budget: &DiskBudget) -> Result<()> {
        if !matches!(self.lock().access, Access::Revoked | Access::Wiped) {
            return Ok(());
        }
        self.lock().access = Access::Granted;
        if_writable(self.save(budget))
    }

    /// Makes the state durable, if it has changed.
    pub fn save(&self, budget: &DiskBudget) -> Result<()> {
        self.save_unless(
            |saved, current| saved == current,
            |file, state| budget.retry_if_full(|| file.save(state)),
        )
    }

    /// The same, unless only the times have changed, and by little. It spares the disk's reserve.
    pub fn save_if_due(&self) -> Result<()> {
        let is_recent = |saved: &SavedState, current: &SavedState| {
            let is_near = |(region, now): (&String, &u64)| {
                saved
                    .in_step_ms
                    .get(region)
                    .is_some_and(|then| then.abs_diff(*now) < MAX_SYNC_LAG_MS)
            };
            (saved.access, saved.scrub) == (current.access, current.scrub)
                && saved.unchecked_ms.abs_diff(current.unchecked_ms) < MAX_UNCHECKED_LAG_MS
                && current.in_step_ms.iter().all(is_near)
        };
        self.save_unless(is_recent, |file, state| file.save(state))
    }

    fn save_unless(
        &self,
        is_saved: impl Fn(&SavedState, &SavedState) -> bool,
        save: impl FnOnce(&mut DoubleWriteFile, &SavedState) -> Result<()>,
    ) -> Result<()> {
        let (file, saved) = &mut *self.file.lock();
        let current = self.lock().clone();
        if !saved.as_ref().is_some_and(|saved| is_saved(saved, &current)) {
            *saved = None;
            save(file, &current)?;
            *saved = Some(current);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cellsync_host::MemoryDisk;

    use super::*;

    #[test]
    fn the_write_regions_that_0_2_0_noted_are_read() {
        let (host, dir) = (Host::simulated(MemoryDisk::new(1), 1), Path::new("/tablet"));
        host.disk.create_dir_all(dir).unwrap();
        let (mut file, _) = DoubleWriteFile::open::<()>(host.disk.clone(), dir, "state").unwrap();
        file.save(&(SavedState::default(), ("b", vec!["a", "b"]))).unwrap();
        assert!(StateFile::open(&host, dir).unwrap().old_write_regions.iter().eq(["a", "b"]));
    }
}
