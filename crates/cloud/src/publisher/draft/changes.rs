//! Taking a region's logged changes into a draft.

use std::collections::BTreeMap;

use cellsync_protocol::{Digest, Receipt};

use super::Draft;
use crate::Result;
use crate::publisher::edition::{Coded, IdHash, Original, Place};
use crate::publisher::import::{Parts, Staged};
use crate::publisher::storage::{Entry, RunWriter, decode, encode};
use crate::region::history::{Change, Commit};

/// About the largest record, for sizing batches of them.
const LARGE_RECORD_BYTES: usize = 4096;

impl Draft {
    /// Takes in `commits`, which end at its version.
    pub async fn apply(&mut self, commits: &[Commit], parts: &Parts) -> Result<()> {
        let mut written = BTreeMap::new();
        for (version, change) in commits.iter().flat_map(|commit| &commit.changes) {
            match change {
                Change::Share(given) => {
                    written.insert(IdHash::of(&given.id), Some(given));
                }
                Change::Upsert(given) => {
                    self.postings.touched(&given.id, self.version);
                    written.insert(IdHash::of(&given.id), Some(given));
                }
                Change::Delete(id) => {
                    self.postings.touched(id, self.version);
                    written.insert(IdHash::of(id), None);
                }
                &Change::Logged { ref device, upto, shared } => {
                    // No device stops between published versions, but a held capture's is later.
                    let version = self.version.max(*version);
                    self.postings.logged(device, version, Receipt::Logged { upto, shared });
                }
                Change::Import { parts: names } => self.import(parts, names).await?,
                Change::Epoch(epoch) => self.regroup(*epoch).await?,
                Change::Clear => self.clear().await?,
                Change::Restore => self.edition.restored_at = self.version,
            }
        }
        self.delete(&Vec::from_iter(written.keys().map(|id| id.0))).await?;

        let originals = written.into_values().flatten().map(|given| encode(&Original::from(given)));
        let originals: Vec<Entry> = (self.edition.next_serial.into()..).zip(originals).collect();
        if !originals.is_empty() {
            self.edition.next_serial += originals.len() as u64;
            self.edits
                .originals
                .extend(originals.iter().map(|(key, value)| (*key, Some(value.clone()))));
            let arrivals = self.route(originals).await?;
            self.encode(arrivals).await?;
        }
        self.edition.slot = commits.last().map_or(self.edition.slot, |commit| commit.slot);
        if self.version > self.edition.manifest.version { self.audit().await } else { Ok(()) }
    }

    /// Staged parts are runs already, so they become the originals as they lie.
    async fn import(&mut self, parts: &Parts, names: &[Digest]) -> Result<()> {
        let Some(staged) = parts.load(&self.edition, names).await? else {
            // Stopping here would stop the region for good. The importer has long given up.
            tracing::error!(
                version = self.version,
                "an import's parts expired before it was logged"
            );
            return Ok(());
        };
        // No id occurs twice, as the import was checked before it was logged.
        let mut ids: Vec<u128> = staged.iter().flat_map(|part| &part.ids).map(|id| id.0).collect();
        ids.sort_unstable();
        self.delete(&ids).await?;
        drop(ids);

        let mut joined = RunWriter::default();
        for Staged { run, .. } in staged {
            joined.adopt(&self.blobs, &run, self.edition.next_serial.into()).await?;
            self.edition.next_serial += run.entries;
        }
        let Some(run) = joined.finish(&mut self.writer) else { return Ok(()) };
        self.edition.trees.originals.push(&mut self.writer, run).await?;
        self.writer.hand_over().await?;

        if self.is_due_an_audit(run.entries) {
            self.survey = Some(self.survey_before(run.first as u64).await?);
        }
        let arrivals = self.route_all(Some(run).into(), true).await?;
        self.encode(arrivals).await
    }

    /// Removes whichever of these rising [`IdHash`]es the region has.
    async fn delete(&mut self, ids: &[u128]) -> Result<()> {
        let at_once = self.blobs.shared.tuning.batch_bytes.div_ceil(LARGE_RECORD_BYTES);
        let mut keys = Vec::new();
        for ids in ids.chunks(at_once) {
            for (id, place) in self.edition.trees.catalog.get_many(&self.blobs, ids).await? {
                keys.push(IdHash(id).within(decode::<Place>(&place)?.cell));
            }
        }
        keys.sort_unstable();
        for keys in keys.chunks(at_once) {
            for (key, coded) in self.edition.trees.cells.get_many(&self.blobs, keys).await? {
                let ((cell, id), Coded { serial, record }) = (IdHash::split(key), decode(&coded)?);
                self.remove(cell, id, &record);
                self.edits.originals.insert(serial.into(), None);
                self.edition.unerased = Some(self.version);
            }
            self.flush_if_large().await?;
        }
        Ok(())
    }
}
