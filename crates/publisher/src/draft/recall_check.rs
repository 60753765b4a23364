//! Measuring the recall that a region loses to its codes, and making them finer if that is too much.
//!
//! Crowding near fresh records is mended as they are encoded. This catches what no one group
//! shows, such as a huge region without features, where all neighbours are about equally far.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::{Probes, RecallSample, extra_bits_for_probes};
use cellsync_store::Result;

use super::Draft;
use super::batch_check::RegionCheck;
use super::ground_truth::GroundTruth;
use crate::metadata::points_of;
use crate::snapshot::{CatalogEntry, Coded, IdHash, Original};
use crate::storage::{Entry, decode};

/// A region is measured again once this fraction of it is new or gone.
const RENEWAL: u64 = 16;

impl Draft<'_> {
    /// Whether enough of the region is new to measure it, once it has `arriving` more records.
    pub(super) fn is_recall_check_due(&self, arriving: u64) -> bool {
        let added = self.snapshot.next_serial - self.snapshot.codes.measured_at;
        let count = self.metadata.count() + arriving;
        added >= (count / RENEWAL).max(self.shared.tuning.cell_records)
    }

    /// Has the records that this version takes from the region count towards its next check, as the rest
    /// may be harder to tell apart without them.
    pub(super) fn count_shrinkage(&mut self) {
        let (count, codes) = (self.metadata.count(), &mut self.snapshot.codes);
        if count >= self.shared.tuning.cell_records {
            let gone = self.snapshot.manifest.count.saturating_sub(count);
            codes.measured_at = codes.measured_at.saturating_sub(gone);
        }
    }

    /// Measures the whole region if that is due, and then the records from the serial number `first_new` on.
    pub(super) async fn check_recall(&mut self, first_new: u64) -> Result<()> {
        if !self.is_recall_check_due(0) {
            self.recode_at_once(first_new).await?;
            return self.check_batches(first_new, RegionCheck::NotDue).await;
        }
        self.check_region(first_new).await?;
        self.check_batches(first_new, RegionCheck::Done).await
    }

    async fn check_region(&mut self, first_new: u64) -> Result<()> {
        let end = self.snapshot.next_serial;
        self.snapshot.codes.measured_at = end;
        if self.truth.is_none() {
            self.truth = Some(self.ground_truth_before(end).await?);
        }
        self.flush().await?;
        Box::pin(self.try_hard_queries(end)).await?;
        let truth = self.truth.take().expect("it was made above");
        loop {
            Box::pin(self.recode_at_once(first_new)).await?;
            if self.snapshot.codes.recoding.is_some() {
                if !Box::pin(self.is_too_coarse_to_wait(&truth)).await? {
                    return Box::pin(self.recode_hard_records(first_new)).await;
                }
                tracing::warn!(region = self.region.name, "recall needs all finer codes at once");
                Box::pin(self.recode_rest(first_new)).await?;
            }
            let extra_bits = self.measure(&truth, self.shared.tuning.most_code_loss).await?;
            if extra_bits == self.snapshot.codes.extra_bits {
                return Ok(());
            }
            self.raise_bits(extra_bits, end);
        }
    }

    /// Whether the codes that await their slices lose more recall than the promise leaves them.
    async fn is_too_coarse_to_wait(&mut self, truth: &GroundTruth) -> Result<bool> {
        let extra_bits = self.measure(truth, self.shared.tuning.most_paced_loss).await?;
        let (hard, codes) = (self.measure_hard_queries().await?, &mut self.snapshot.codes);
        let (Some((loss, is_too_much)), Some(recoding)) = (hard, &mut codes.recoding) else {
            return Ok(extra_bits > codes.extra_bits);
        };
        recoding.loss = Some(loss);
        Ok((is_too_much && !recoding.is_inherited) || extra_bits > codes.extra_bits)
    }

    /// A ground truth of the whole region, which has seen the originals below `serial` so far.
    pub(super) async fn ground_truth_before(&mut self, serial: u64) -> Result<GroundTruth> {
        self.flush().await?;
        GroundTruth::new(self.shared, &self.blobs, &self.snapshot.trees.originals, serial).await
    }

    /// Notes the loss of the region's codes, and returns the extra bits that are seen to mend the kinds
    /// of query that lose more than is `tolerated`.
    async fn measure(&mut self, truth: &GroundTruth, tolerated: f32) -> Result<u8> {
        self.flush().await?;
        let serials = truth.serials();
        let originals = self.snapshot.trees.originals.get_many(&self.blobs, &serials).await?;
        let coded = self.coded_entries(&originals).await?;
        let losses = self.losses_of(truth.queries.clone(), originals.clone(), coded).await?;
        self.snapshot.codes.loss = Some(losses.iter().copied().fold(0.0, f32::max));

        let (budget, most_loss) = (self.settled_budget(), self.shared.tuning.most_code_loss);
        let failed = truth.queries.iter().zip(losses).filter(|&(_, loss)| loss > tolerated);
        let failed = Vec::from_iter(failed.map(|(kind, _)| kind.clone()));
        if failed.is_empty() {
            return Ok(budget.extra_bits);
        }
        let space = self.shared.space.clone();
        let choose = move || {
            let points = points_of(&space, &originals)?;
            Ok(extra_bits_for_probes(&space, &points, &failed, budget, most_loss))
        };
        self.shared.offload(choose).await
    }

    /// The entries that the tree of cells has for these `originals`.
    pub(super) async fn coded_entries(&self, originals: &[Entry]) -> Result<Vec<Entry>> {
        let (blobs, trees) = (&self.blobs, &self.snapshot.trees);
        let ids = originals
            .iter()
            .map(|(_, original)| Ok(IdHash::of(decode::<Original>(original)?.id).0));
        let ids: BTreeSet<u128> = ids.collect::<Result<_>>()?;
        let places = trees.catalog.get_many(blobs, &Vec::from_iter(ids)).await?;
        let keys = places
            .iter()
            .map(|(id, place)| Ok(IdHash(*id).within(decode::<CatalogEntry>(place)?.cell)));
        let keys: BTreeSet<u128> = keys.collect::<Result<_>>()?;
        trees.cells.get_many(blobs, &Vec::from_iter(keys)).await
    }

    /// The weighted loss of each kind of `queries`, among `originals` by rising serial number.
    pub(super) async fn losses_of(
        &self,
        queries: Arc<[Probes]>,
        originals: Vec<Entry>,
        coded: Vec<Entry>,
    ) -> Result<Vec<f32>> {
        let anchors = self.metadata.anchors.clone();
        let read = move || {
            let (codes, points) =
                (codes_by_serial(&coded)?, points_of(anchors.space(), &originals)?);
            let loss = |queries| RecallSample::take(&anchors, queries, &points, &codes).loss();
            Ok(queries.iter().map(|kind| kind.weight * loss(&kind.points)).collect())
        };
        self.shared.offload(read).await
    }
}

/// The codes in some `entries` of the tree of cells, in the order of their originals.
pub(super) fn codes_by_serial(entries: &[Entry]) -> Result<Vec<&[u8]>> {
    let mut coded: Vec<Coded> = entries.iter().map(|(_, it)| decode(it)).collect::<Result<_>>()?;
    coded.sort_by_key(|coded| coded.serial);
    Ok(coded.iter().map(|coded| coded.record.code).collect())
}
