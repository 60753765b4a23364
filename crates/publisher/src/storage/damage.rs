//! What a node has found damaged or missing among a region's blobs.
//!
//! A failed read makes its blob a *suspect*. The publisher examines suspects, and those that it can't
//! make again are *lost*. Drafts and merges keep away from what is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellsync_store::{Error, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{BlobId, Blobs, Extent, SortedRun, Tree};

/// After so long a lost blob is tried again, since an operator may have put it back.
const REMEMBERED: Duration = Duration::from_secs(3600);

/// One region's unreadable blobs.
#[derive(Default)]
pub struct Damage(Mutex<BTreeMap<BlobId, DamagedBlob>>);

struct DamagedBlob {
    /// The last extent that couldn't be read.
    extent: Extent,
    /// Those of all such extents.
    checksums: BTreeSet<u64>,
    is_missing: bool,
    /// There is none while it is a suspect.
    lost_since: Option<Instant>,
}

impl Damage {
    /// Notes that `extent` fails its checksum, or that its whole blob `is_missing`.
    pub(super) fn suspect(&self, extent: Extent, is_missing: bool) {
        let mut blobs = self.0.lock();
        let new = DamagedBlob { extent, checksums: BTreeSet::new(), is_missing, lost_since: None };
        let blob = blobs.entry(extent.blob).or_insert(new);
        let is_known = blob.covers(&extent);
        if !is_known || is_missing != blob.is_missing {
            (blob.extent, blob.is_missing, blob.lost_since) = (extent, is_missing, None);
        }
        blob.checksums.insert(extent.checksum);
    }

    /// The unreadable extent of each suspect, oldest blob first.
    pub fn suspects(&self) -> Vec<Extent> {
        let mut blobs = self.0.lock();
        blobs.retain(|_, blob| blob.lost_since.is_none_or(|since| since.elapsed() < REMEMBERED));
        blobs.values().filter(|blob| blob.lost_since.is_none()).map(|blob| blob.extent).collect()
    }

    /// Notes that `blob` is sound, or that nothing needs it.
    pub fn clear(&self, blob: BlobId) {
        self.0.lock().remove(&blob);
    }

    /// Notes that the suspect `blob` can't be made again.
    pub fn give_up(&self, blob: BlobId) {
        self.0.lock().entry(blob).and_modify(|blob| blob.lost_since = Some(Instant::now()));
    }

    pub fn lost_blobs(&self) -> usize {
        self.0.lock().values().filter(|blob| blob.lost_since.is_some()).count()
    }

    pub fn is_lost(&self, extent: &Extent) -> bool {
        self.0
            .lock()
            .get(&extent.blob)
            .is_some_and(|it| it.lost_since.is_some() && it.covers(extent))
    }
}

impl DamagedBlob {
    fn covers(&self, extent: &Extent) -> bool {
        self.is_missing || self.checksums.contains(&extent.checksum)
    }
}

impl SortedRun {
    /// Whether any of it is known to be lost. It reads nothing while no blob is.
    pub(super) async fn has_lost_part(&self, blobs: &Blobs) -> Result<bool> {
        if blobs.damage.lost_blobs() == 0 {
            return Ok(false);
        }
        Ok(blobs.damage.is_lost(&self.index)
            || self.blocks(blobs).await?.iter().any(|block| blobs.damage.is_lost(&block.extent)))
    }
}

impl Tree {
    /// Whether any of it is known to be lost.
    pub async fn has_lost_part(&self, blobs: &Blobs) -> Result<bool> {
        for run in self.runs() {
            if run.has_lost_part(blobs).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// What was read, or none if that is damaged or missing.
pub fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_) | Error::Gone(_)) => Ok(None),
        read => read.map(Some),
    }
}
