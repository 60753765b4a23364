//! Choosing a region's bits in its first import, while that makes no tablet download anything again.

use std::collections::BTreeSet;

use cellsync_codec::{Budget, TrialQuery, extra_bits_needed};
use cellsync_store::{Error, Result};

use super::Draft;
use super::ground_truth::GroundTruth;
use crate::metadata::points_of;

/// An import counts as the first if it has this many times the records that its region keeps.
const FIRST_IMPORT: u64 = 16;

impl Draft<'_> {
    /// Whether an import of so many records chooses the region's bits.
    pub(super) fn is_first_import(&self, arriving: u64) -> bool {
        arriving >= FIRST_IMPORT * self.metadata.count()
    }

    /// Takes the bits that the ground truth's trial calls for, if it has one. So many records are `arriving`.
    pub(super) async fn try_hard_queries(&mut self, arriving: u64) -> Result<()> {
        let kinds = self.truth.as_mut().map(GroundTruth::take_trial).unwrap_or_default();
        let hits = kinds.iter().flat_map(|(_, hits)| hits.iter().flatten().copied());
        let serials = Vec::from_iter(BTreeSet::from_iter(hits));
        if serials.is_empty() {
            return Ok(());
        }
        let originals = self.snapshot.trees.originals.get_many(&self.blobs, &serials).await?;
        let (space, most_loss) = (self.shared.space.clone(), self.shared.tuning.most_code_loss);
        let records = self.metadata.count() + arriving;
        let budget = Budget::of_region(space.dim(), records, self.snapshot.codes.extra_bits);
        let choose = move || {
            let position = |serial| originals.binary_search_by_key(serial, |it| it.0).ok();
            let kinds = Vec::from_iter(kinds.iter().map(|(probes, hits)| {
                let queries = probes.points.chunks(space.width()).zip(hits);
                Vec::from_iter(queries.map(|(point, hits)| TrialQuery {
                    point: point.to_vec(),
                    hits: hits.iter().filter_map(position).collect(),
                }))
            }));
            let points = points_of(&space, &originals)?;
            Ok::<_, Error>(extra_bits_needed(&space, &points, &kinds, budget, most_loss))
        };
        let extra_bits = self.shared.offload(choose).await?;
        tracing::info!(region = self.region.name, extra_bits, "chose a region's bits");
        self.snapshot.codes.extra_bits = extra_bits;
        Ok(())
    }
}
