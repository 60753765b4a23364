//! Choosing a region's bits by hard queries, whenever it has doubled.
//!
//! More bits make tablets download the region again, but then no more than they needed for its growth.

use std::collections::BTreeSet;

use cellsync_codec::{Budget, TrialQuery, extra_bits_needed};
use cellsync_store::{Error, Result};

use super::Draft;
use super::ground_truth::{GroundTruth, Purpose};
use crate::metadata::points_of;

/// An import counts as the first if it has this many times the records that its region keeps.
const FIRST_IMPORT: u64 = 16;

impl Draft<'_> {
    /// What the next ground truth is for, once the region has `arriving` more records.
    pub(super) fn next_purpose(&mut self, arriving: u64) -> Purpose {
        // A region of an earlier release counts as tried, or an upgrade would make its fleet download it.
        let held = self.snapshot.manifest.count;
        let unknown = if held < self.shared.tuning.cell_records { 0 } else { held };
        let tried_with = self.snapshot.codes.tried_with.unwrap_or(unknown).min(held);
        self.snapshot.codes.tried_with = Some(tried_with);
        let has_doubled = self.metadata.count() + arriving >= 2 * tried_with;
        if has_doubled || self.is_first_import(arriving) { Purpose::Trial } else { Purpose::Check }
    }

    /// Whether the records that are there are too few to be encoded again for an import of so many.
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
        self.snapshot.codes.tried_with = Some(records);
        Ok(())
    }
}
