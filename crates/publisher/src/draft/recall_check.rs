//! Measuring the recall that a region loses to its codes, and making them finer if that is too much.
//!
//! Crowding near fresh records is mended as they are encoded. This catches what no one group
//! shows, such as a huge region without features, where all neighbours are about equally far.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::{Probes, RecallSample};
use cellsync_store::Result;

use super::Draft;
use super::batch_check::RegionCheck;
use super::ground_truth::{GroundTruth, Purpose};
use crate::metadata::points_of;
use crate::snapshot::{CatalogEntry, Coded, IdHash, Original};
use crate::storage::{Entry, decode};

/// A region is measured again once this fraction of it is new.
const RENEWAL: u64 = 16;
/// Only a [trial](super::trial), which has seen that more help, goes beyond these.
pub(super) const MOST_EXTRA_BITS: u8 = 5;
/// Codes that lose more than this are so coarse that one more bit hardly shows.
const SATURATED_LOSS: f32 = 0.25;

impl Draft<'_> {
    /// Whether enough of the region is new to measure it, once it has `arriving` more records.
    pub(super) fn is_recall_check_due(&self, arriving: u64) -> bool {
        let added = self.snapshot.next_serial - self.snapshot.codes.measured_at;
        let count = self.metadata.count() + arriving;
        added >= (count / RENEWAL).max(self.shared.tuning.cell_records)
    }

    /// Measures the whole region if that is due, and then the records from the serial number `first_new`
    /// on. Codes that lose too much are replaced in this same version.
    pub(super) async fn check_recall(&mut self, first_new: u64) -> Result<()> {
        if !self.is_recall_check_due(0) {
            return self.check_batches(first_new, RegionCheck::NotDue).await;
        }
        let extra_bits = self.snapshot.codes.extra_bits;
        self.check_region().await?;
        // Encoding a region anew takes away the bits that earlier batches got.
        let first = if self.snapshot.codes.extra_bits == extra_bits { first_new } else { 0 };
        self.check_batches(first, RegionCheck::Done).await
    }

    async fn check_region(&mut self) -> Result<()> {
        self.snapshot.codes.measured_at = self.snapshot.next_serial;
        let most_loss = self.shared.tuning.most_code_loss;
        if self.truth.is_none() {
            let purpose = self.next_purpose(0);
            self.truth = Some(self.ground_truth_before(self.snapshot.next_serial, purpose).await?);
        }
        self.flush().await?;
        let extra_bits = self.snapshot.codes.extra_bits;
        Box::pin(self.try_hard_queries(0)).await?;
        let truth = self.truth.take().expect("it was made above");
        if self.snapshot.codes.extra_bits > extra_bits {
            Box::pin(self.encode_anew()).await?;
        }
        // Probes may share their hits, so one bit can fail to show by chance.
        let mut may_be_chance = false;
        loop {
            let loss = self.measure(&truth).await?;
            let codes = &mut self.snapshot.codes;
            codes.loss = Some(loss);
            // A bit halves a loss that is due to the codes. One that it didn't is due to the data.
            let is_stubborn = loss <= SATURATED_LOSS
                && codes
                    .corrected_loss
                    .is_some_and(|before| (0.75..1.5).contains(&(loss / before)));
            if loss <= most_loss {
                codes.corrected_loss = None;
            }
            if loss <= most_loss
                || (is_stubborn && !may_be_chance)
                || codes.extra_bits >= MOST_EXTRA_BITS
            {
                return Ok(());
            }
            may_be_chance = !is_stubborn;
            (codes.extra_bits, codes.corrected_loss) = (codes.extra_bits + 1, Some(loss));
            tracing::info!(loss, codes.extra_bits, "encoding a region again, more finely");
            self.encode_anew().await?;
        }
    }

    /// A ground truth of the whole region, which has seen the originals below `serial` so far.
    pub(super) async fn ground_truth_before(
        &mut self,
        serial: u64,
        purpose: Purpose,
    ) -> Result<GroundTruth> {
        self.flush().await?;
        GroundTruth::new(self.shared, &self.blobs, &self.snapshot.trees.originals, serial, purpose)
            .await
    }

    async fn measure(&mut self, truth: &GroundTruth) -> Result<f32> {
        self.flush().await?;
        let serials = truth.serials();
        let originals = self.snapshot.trees.originals.get_many(&self.blobs, &serials).await?;
        let coded = self.coded_entries(&originals).await?;
        self.loss(truth.queries.clone(), originals, coded).await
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

    /// The worst weighted loss of any kind of `queries`, among `originals` by rising serial number.
    pub(super) async fn loss(
        &self,
        queries: Arc<[Probes]>,
        originals: Vec<Entry>,
        coded: Vec<Entry>,
    ) -> Result<f32> {
        let anchors = self.metadata.anchors.clone();
        let read = move || {
            let mut coded: Vec<Coded> =
                coded.iter().map(|(_, coded)| decode(coded)).collect::<Result<_>>()?;
            coded.sort_by_key(|coded| coded.serial);
            let codes: Vec<&[u8]> = coded.iter().map(|coded| coded.record.code).collect();
            let points = points_of(anchors.space(), &originals)?;
            let loss = |queries| RecallSample::take(&anchors, queries, &points, &codes).loss();
            Ok(queries.iter().map(|kind| kind.weight * loss(&kind.points)).fold(0.0, f32::max))
        };
        self.shared.offload(read).await
    }

    /// Replaces every code and anchor. Devices compare cells to reach this version.
    pub(super) async fn encode_anew(&mut self) -> Result<()> {
        self.drop_codes();
        let arrivals = self.route_all(self.snapshot.trees.originals.clone(), None).await?;
        self.encode(arrivals).await
    }
}
