//! Measuring the recall that a region loses to its codes, and making them finer if that is too much.
//!
//! Crowding near fresh records is mended as they are encoded. This catches what no one group
//! shows, such as a huge region without features, where all neighbours are about equally far.

use std::collections::BTreeSet;

use cellsync_codec::Reading;

use super::Draft;
use super::survey::Survey;
use crate::Result;
use crate::publisher::edition::{Coded, IdHash, Original, Place};
use crate::publisher::outline::points_of;
use crate::publisher::storage::decode;

/// A region is measured again once this fraction of it is new.
const RENEWAL: u64 = 4;
const MOST_EXTRA_BITS: u8 = 4;

impl Draft {
    /// Whether enough of the region is new to measure it, once it has `arriving` more records.
    pub(super) fn is_due_an_audit(&self, arriving: u64) -> bool {
        let added = self.edition.next_serial - self.edition.codes.measured_at;
        let count = self.outline.count() + arriving;
        added >= (count / RENEWAL).max(self.blobs.shared.tuning.cell_records)
    }

    /// Measures the region if that is due, and corrects it in this same version.
    pub(super) async fn audit(&mut self) -> Result<()> {
        if !self.is_due_an_audit(0) {
            return Ok(());
        }
        self.edition.codes.measured_at = self.edition.next_serial;
        let most_loss = self.blobs.shared.tuning.most_code_loss;
        let survey = match self.survey.take() {
            Some(survey) => survey,
            None => self.survey_before(self.edition.next_serial).await?,
        };
        loop {
            let loss = self.measure(&survey).await?;
            let codes = &mut self.edition.codes;
            codes.loss = Some(loss);
            // A bit halves a loss that is due to the codes. One that it didn't is due to the data.
            let is_stubborn =
                codes.corrected_loss.is_some_and(|before| (0.75..1.5).contains(&(loss / before)));
            if loss <= most_loss {
                codes.corrected_loss = None;
            }
            if loss <= most_loss || is_stubborn || codes.extra_bits == MOST_EXTRA_BITS {
                return Ok(());
            }
            (codes.extra_bits, codes.corrected_loss) = (codes.extra_bits + 1, Some(loss));
            tracing::info!(loss, codes.extra_bits, "encoding a region again, more finely");
            self.encode_anew().await?;
        }
    }

    /// A survey of the whole region, which has seen the originals below `serial` so far.
    pub(super) async fn survey_before(&mut self, serial: u64) -> Result<Survey> {
        self.flush().await?;
        Survey::new(&self.blobs, &self.edition.trees.originals, serial).await
    }

    async fn measure(&mut self, survey: &Survey) -> Result<f32> {
        self.flush().await?;
        let (blobs, trees, shared) = (&self.blobs, &self.edition.trees, &self.blobs.shared);
        let queries = survey.queries.clone();
        let originals = trees.originals.get_many(blobs, &survey.serials()).await?;
        let ids = originals
            .iter()
            .map(|(_, original)| Ok(IdHash::of(decode::<Original>(original)?.id).0));
        let ids: BTreeSet<u128> = ids.collect::<Result<_>>()?;
        let places = trees.catalog.get_many(blobs, &Vec::from_iter(ids)).await?;
        let keys =
            places.iter().map(|(id, place)| Ok(IdHash(*id).within(decode::<Place>(place)?.cell)));
        let keys: BTreeSet<u128> = keys.collect::<Result<_>>()?;
        let coded = trees.cells.get_many(blobs, &Vec::from_iter(keys)).await?;
        let anchors = self.outline.anchors.clone();
        let read = move || {
            let mut coded: Vec<Coded> =
                coded.iter().map(|(_, coded)| decode(coded)).collect::<Result<_>>()?;
            coded.sort_by_key(|coded| coded.serial);
            let codes: Vec<&[u8]> = coded.iter().map(|coded| coded.record.code).collect();
            Ok(Reading::take(&anchors, &queries, &points_of(anchors.space(), &originals)?, &codes)
                .loss())
        };
        shared.offload(read).await
    }

    /// Replaces every code and anchor. Devices compare cells to reach this version.
    async fn encode_anew(&mut self) -> Result<()> {
        self.drop_codes();
        let arrivals = self.route_all(self.edition.trees.originals.clone(), false).await?;
        self.encode(arrivals).await
    }
}
