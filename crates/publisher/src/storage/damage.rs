//! What a node has found damaged or missing among a region's blobs.
//!
//! A failed read makes its blob a *suspect*. The publisher examines suspects, and those that it can't
//! make again are *lost*. Drafts and merges keep away from what is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use cellsync_store::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{BlobId, BlobWriter, Blobs, Extent, RunWriter, SortedRun, Tree, encode};

/// After so long a lost blob is forgotten, since nothing may need it any more.
const REMEMBERED: Duration = Duration::from_secs(3600);
const PARALLEL_READS: usize = 16;

/// One region's unreadable blobs.
#[derive(Default)]
pub struct Damage(Mutex<BTreeMap<BlobId, DamagedBlob>>);

struct DamagedBlob {
    /// The last extent that couldn't be read.
    extent: Extent,
    /// All such extents, by checksum.
    extents: BTreeMap<u64, Extent>,
    is_missing: bool,
    /// There is none while it is a suspect.
    lost_since: Option<Instant>,
    /// Whether it is lost, and this node has yet to see to a version that does without it.
    is_new_loss: bool,
}

/// An extent that couldn't be read, as one node tells the others.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unreadable {
    pub extent: Extent,
    /// Whether its whole blob is missing.
    pub is_missing: bool,
}

impl Damage {
    /// Notes that `extent` fails its checksum, or that its whole blob `is_missing`.
    pub fn suspect(&self, extent: Extent, is_missing: bool) {
        let mut blobs = self.0.lock();
        let new = DamagedBlob {
            extent,
            extents: BTreeMap::new(),
            is_missing,
            lost_since: None,
            is_new_loss: false,
        };
        let blob = blobs.entry(extent.blob).or_insert(new);
        let is_known = blob.covers(&extent);
        if !is_known || is_missing != blob.is_missing {
            (blob.extent, blob.is_missing, blob.lost_since) = (extent, is_missing, None);
        }
        blob.extents.insert(extent.checksum, extent);
    }

    /// The unreadable extent of each suspect, oldest blob first.
    pub fn suspects(&self) -> Vec<Extent> {
        let mut blobs = self.0.lock();
        blobs.retain(|_, blob| blob.lost_since.is_none_or(|since| since.elapsed() < REMEMBERED));
        blobs.values().filter(|blob| blob.lost_since.is_none()).map(|blob| blob.extent).collect()
    }

    /// Whether the last failed read of `blob` didn't find it.
    pub fn is_missing(&self, blob: BlobId) -> bool {
        self.0.lock().get(&blob).is_some_and(|blob| blob.is_missing)
    }

    /// Notes that `blob` is sound, or that nothing needs it.
    pub fn clear(&self, blob: BlobId) {
        self.0.lock().remove(&blob);
    }

    /// Notes that the suspect `blob` can't be made again.
    pub fn give_up(&self, blob: BlobId) {
        self.0
            .lock()
            .entry(blob)
            .and_modify(|blob| (blob.lost_since, blob.is_new_loss) = (Some(Instant::now()), true));
    }

    /// What has been given up since it was last [acknowledged](Damage::acknowledge).
    pub fn new_losses(&self) -> Vec<Unreadable> {
        let mut losses = Vec::new();
        for blob @ &DamagedBlob { is_missing, .. } in
            self.0.lock().values().filter(|it| it.is_new_loss)
        {
            losses.extend(blob.extents.values().map(|&extent| Unreadable { extent, is_missing }));
        }
        losses
    }

    pub fn acknowledge(&self, losses: &[Unreadable]) {
        for loss in losses {
            self.0.lock().entry(loss.extent.blob).and_modify(|blob| blob.is_new_loss = false);
        }
    }

    /// An unreadable extent of each lost blob.
    fn lost_extents(&self) -> Vec<Extent> {
        self.0.lock().values().filter(|it| it.lost_since.is_some()).map(|it| it.extent).collect()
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

impl Blobs {
    /// Reads what is lost again, as a repair may have put it back, and doing without it can't be undone.
    pub async fn forget_mended_losses(&self) -> Result<()> {
        let lost = self.damage.lost_extents();
        if lost.is_empty() {
            return Ok(());
        }
        let stored = &self.uncached();
        let read = |extent: Extent| async move {
            let is_back = unless_damaged(stored.read_one(extent).await)?.is_some();
            Result::Ok(is_back.then_some(extent))
        };
        let reads = stream::iter(lost).map(read).buffered(PARALLEL_READS);
        for extent in reads.try_collect::<Vec<_>>().await?.into_iter().flatten() {
            self.damage.clear(extent.blob);
        }
        Ok(())
    }
}

impl DamagedBlob {
    fn covers(&self, extent: &Extent) -> bool {
        self.is_missing || self.extents.contains_key(&extent.checksum)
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

    /// The keys that its lost parts may have had.
    pub async fn lost_ranges(&self, blobs: &Blobs) -> Result<Vec<RangeInclusive<u128>>> {
        let mut ranges = Vec::new();
        for run in self.runs() {
            if blobs.damage.is_lost(&run.index) {
                ranges.push(run.first..=run.last);
                continue;
            }
            let blocks = run.blocks(blobs).await?;
            let lost = blocks.iter().filter(|block| blobs.damage.is_lost(&block.extent));
            ranges.extend(lost.map(|block| block.first..=block.last));
        }
        Ok(ranges)
    }

    /// Its runs that have lost nothing. Entries that the others replaced or removed show again.
    pub async fn sound_runs(&self, blobs: &Blobs) -> Result<Tree> {
        let mut runs = Vec::new();
        for &run in self.runs() {
            runs.extend((!run.has_lost_part(blobs).await?).then_some(run));
        }
        Ok(self.with_runs(runs))
    }

    /// Its blocks that are not lost. Entries that the others replaced or removed show again, and its runs
    /// count too many entries until it is rewritten.
    pub async fn sound_blocks(&self, writer: &mut BlobWriter) -> Result<Tree> {
        let (blobs, mut runs) = (writer.blobs().clone(), Vec::new());
        for run in self.runs() {
            if blobs.damage.is_lost(&run.index) {
                continue;
            }
            let mut blocks = run.blocks(&blobs).await?.to_vec();
            blocks.retain(|block| !blobs.damage.is_lost(&block.extent));
            runs.push(SortedRun { index: writer.add(&encode(&blocks)), ..*run });
        }
        writer.upload_all().await?;
        Ok(self.with_runs(runs))
    }

    /// [`Tree::rewrite`] for a tree that gives no key a second value, and whose `live` keys are known.
    /// What can't be read stays where it is, under the copy, whose tombstones still apply to it.
    /// The blobs of such blocks and indexes are returned too.
    pub async fn rewritten_around_damage(
        &self,
        writer: &mut BlobWriter,
        live: &BTreeSet<u128>,
    ) -> Result<(Tree, BTreeSet<BlobId>)> {
        let (blobs, mut unreadable) = (writer.blobs().clone(), BTreeSet::new());
        let [mut runs, readable] = self.split_by_reading(writer).await?;
        for run in &runs {
            match unless_damaged(run.blocks(&blobs).await)? {
                Some(blocks) => unreadable.extend(blocks.iter().map(|block| block.extent.blob)),
                None => _ = unreadable.insert(run.index.blob),
            }
        }
        let mut scan = self.with_runs(readable).scan(0, blobs.tuning.blob_bytes);
        let mut copy = RunWriter::default();
        while let Some(entries) = scan.next_with_tombstones(&blobs).await? {
            for (key, value) in entries {
                copy.push(writer, key, value.as_deref().filter(|_| live.contains(&key)));
            }
            writer.upload_full().await?;
        }
        runs.extend(copy.finish(writer));
        writer.close();
        Ok((self.with_runs(runs), unreadable))
    }

    /// Runs of the blocks that can't be read now, and runs of the others.
    async fn split_by_reading(&self, writer: &mut BlobWriter) -> Result<[Vec<SortedRun>; 2]> {
        let (blobs, mut runs) = (writer.blobs().clone(), [Vec::new(), Vec::new()]);
        for run in self.runs() {
            let Some(all) = unless_damaged(run.blocks(&blobs).await)? else {
                runs[0].push(*run);
                continue;
            };
            let mut blocks = [Vec::new(), Vec::new()];
            for of_blob in Vec::from_iter(all.chunk_by(|a, b| a.extent.blob == b.extent.blob)) {
                let extents = Vec::from_iter(of_blob.iter().map(|block| block.extent));
                let is_whole = unless_damaged(blobs.read(&extents, false).await)?.is_some();
                for block in of_blob {
                    let is_readable =
                        is_whole || unless_damaged(blobs.read_one(block.extent).await)?.is_some();
                    blocks[usize::from(is_readable)].push(*block);
                }
            }
            for (runs, blocks) in runs.iter_mut().zip(blocks).filter(|(_, it)| !it.is_empty()) {
                runs.push(SortedRun { index: writer.add(&encode(&blocks)), ..*run });
            }
        }
        writer.upload_all().await?;
        Ok(runs)
    }
}

/// What was read, or none if that is damaged or missing.
pub fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_) | Error::Gone(_)) => Ok(None),
        read => read.map(Some),
    }
}
