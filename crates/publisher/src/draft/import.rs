//! Taking an import's staged parts into a draft.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_protocol::Digest;
use cellsync_region::DeviceTimes;
use cellsync_store::Result;
use futures::TryStreamExt;

use super::Draft;
use super::changes::{NetChange, NetChanges};
use super::last_writer::ImportedCaptures;
use crate::diff::{Difference, differences};
use crate::import::{Staged, read_staged};
use crate::snapshot::{IdHash, Original};
use crate::storage::{RunWriter, SortedRun, decode};

/// About the largest record, for sizing a batch of them.
const LARGE_RECORD_BYTES: usize = 4096;

impl Draft<'_> {
    pub(super) async fn import(&mut self, names: &[Digest], times: &DeviceTimes) -> Result<()> {
        let Some(staged) = self.region.parts.load_logged(&self.snapshot, names).await? else {
            // Stopping here would stop the region for good. The importer has long given up.
            tracing::error!(
                version = self.version,
                "an import's parts expired before it was logged"
            );
            return Ok(());
        };
        self.receipts_v1.look_up_devices(&self.blobs, &self.snapshot.trees.receipts_v1).await?;
        let mut rows = match self.losses.originals {
            true => vec![Difference::Vector; staged.iter().map(|part| part.ids.len()).sum()],
            false => differences(&self.blobs, &self.snapshot, &staged).await?,
        };
        // More than a batch of new payloads fit in no pack, so devices would fetch the codes anyway.
        let is_patch = |row: &&mut Difference| **row == Difference::Payload;
        if rows.iter_mut().filter(is_patch).count()
            > self.shared.tuning.batch_bytes / LARGE_RECORD_BYTES
        {
            rows.iter_mut().filter(is_patch).for_each(|row| *row = Difference::Vector);
        }

        // No id occurs twice, as the import was checked before it was logged.
        let ids = staged.iter().flat_map(|part| &part.ids).zip(&rows);
        let mut replaced =
            Vec::from_iter(ids.filter(|id| *id.1 == Difference::Vector).map(|id| id.0.0));
        replaced.sort_unstable();
        self.delete(&replaced, &BTreeMap::new()).await?;
        drop(replaced);

        let adopts = rows.iter().all(|row| matches!(row, Difference::Added | Difference::Vector));
        let mut captures = ImportedCaptures::new(times, self.shared.dtype);
        let (run, patches) = match adopts {
            true => (self.adopt(&staged).await?, Vec::new()),
            false => self.copy_differences(&staged, &rows, &mut captures).await?,
        };
        drop((staged, rows));
        self.writer.close();
        if !patches.is_empty() {
            let put = |original| {
                decode(original).map(|new: Original| (IdHash::of(new.id), NetChange::Put(new)))
            };
            let patches = patches.iter().map(|original| put(original)).collect::<Result<_>>()?;
            self.write(NetChanges(patches)).await?;
            self.flush().await?;
        }
        let Some(run) = run else { return self.stamp_imported(captures).await };
        self.snapshot.trees.originals.push(&mut self.writer, run).await?;
        self.writer.upload_all().await?;

        if self.is_recall_check_due(run.entries) && !self.losses.originals {
            self.truth = Some(self.ground_truth_before(run.first as u64).await?);
        }
        let arrivals = self.route_all(Some(run).into(), adopts.then_some(&mut captures)).await?;
        Box::pin(self.try_hard_queries(run.first as u64)).await?;
        self.encode(arrivals).await?;
        self.salvage_originals().await?;
        self.stamp_imported(captures).await
    }

    /// Takes note of an import's encoded row, in case its id is a device's.
    pub(super) fn note_imported(
        &mut self,
        row: &[u8],
        captures: &mut ImportedCaptures,
    ) -> Result<()> {
        let original: Original = decode(row)?;
        self.receipts_v1.touched(original.id, self.version);
        captures.add(original);
        Ok(())
    }

    /// Staged parts are sorted runs already, so they become originals as they lie.
    async fn adopt(&mut self, staged: &[Staged]) -> Result<Option<SortedRun>> {
        let (mut joined, runs) = (RunWriter::default(), staged.iter().map(|part| part.run));
        joined
            .adopt_in_sequence(&self.blobs, runs.collect(), &mut self.snapshot.next_serial)
            .await?;
        Ok(joined.finish(&mut self.writer))
    }

    /// A run of the originals that need a code, and those that only have a new payload.
    async fn copy_differences(
        &mut self,
        staged: &[Staged],
        rows: &[Difference],
        captures: &mut ImportedCaptures<'_>,
    ) -> Result<(Option<SortedRun>, Vec<Bytes>)> {
        let (blobs, mut rows) = (self.blobs.clone(), rows.iter());
        let (mut run, mut patches) = (RunWriter::default(), Vec::new());
        let mut parts = read_staged(&blobs, staged);
        while let Some(originals) = parts.try_next().await? {
            for ((_, original), row) in originals.iter().zip(&mut rows) {
                self.note_imported(original, captures)?;
                match row {
                    Difference::Same => {}
                    Difference::Payload => patches.push(Bytes::copy_from_slice(original)),
                    Difference::Added | Difference::Vector => {
                        let serial = self.snapshot.next_serial.into();
                        run.push(&mut self.writer, serial, Some(original));
                        self.snapshot.next_serial += 1;
                    }
                }
            }
            self.writer.upload_full().await?;
        }
        Ok((run.finish(&mut self.writer), patches))
    }
}
