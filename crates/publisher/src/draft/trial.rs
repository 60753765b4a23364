//! Choosing the bits that all of a region's codes get, by queries whose hits lie all over it.

use std::collections::BTreeSet;

use cellsync_codec::{TrialQuery, extra_bits_needed, trial_loss};
use cellsync_store::{Error, Result};

use super::Draft;
use super::ground_truth::GroundTruth;
use super::recall_check::codes_by_serial;
use crate::metadata::points_of;

/// Until a region has doubled, it takes more bits only for this many times the loss that it may have.
/// Otherwise chance would sooner or later give a bit to each region that is near its limit.
const LENIENCE: f32 = 1.4;

impl Draft<'_> {
    /// Takes the bits that the ground truth's trial calls for, if it has one. The records from the serial
    /// number `coded` on have no codes yet.
    pub(super) async fn try_hard_queries(&mut self, coded: u64) -> Result<()> {
        let kinds = self.truth.as_mut().map(GroundTruth::take_trial).unwrap_or_default();
        let hits = kinds.iter().flat_map(|(_, hits)| hits.iter().flatten().copied());
        let serials = Vec::from_iter(BTreeSet::from_iter(hits));
        if serials.is_empty() {
            return Ok(());
        }
        let originals = self.snapshot.trees.originals.get_many(&self.blobs, &serials).await?;
        let arriving = self.snapshot.next_serial - coded;
        let entries =
            if arriving == 0 { Some(self.coded_entries(&originals).await?) } else { None };
        let (anchors, budget) = (self.metadata.anchors.clone(), self.budget(arriving));
        let most_loss = self.shared.tuning.most_code_loss;
        let tolerated =
            if self.has_doubled(budget.records) { most_loss } else { LENIENCE * most_loss };
        let choose = move || {
            let space = anchors.space();
            let position = |serial| originals.binary_search_by_key(serial, |it| it.0).ok();
            let mut kinds = Vec::from_iter(kinds.iter().map(|(probes, hits)| {
                let queries = probes.points.chunks(space.width()).zip(hits);
                Vec::from_iter(queries.map(|(point, hits)| TrialQuery {
                    point: point.to_vec(),
                    hits: hits.iter().filter_map(position).collect(),
                }))
            }));
            let points = points_of(space, &originals)?;
            if let Some(entries) = entries.filter(|entries| entries.len() == originals.len()) {
                let codes = codes_by_serial(&entries)?;
                kinds.retain(|kind| trial_loss(&anchors, &points, &codes, kind) > tolerated);
            }
            Ok::<_, Error>(extra_bits_needed(space, &points, &kinds, budget, most_loss, tolerated))
        };
        let extra_bits = self.shared.offload(choose).await?;
        self.raise_bits(extra_bits, coded);
        Ok(())
    }

    /// Whether so many `records` are twice what the region had when it last doubled. If so, it notes them.
    fn has_doubled(&mut self, records: u64) -> bool {
        // A region of an earlier release counts from here, lest an upgrade make its fleet download it.
        let held = self.snapshot.manifest.count;
        let unknown = if held < self.shared.tuning.cell_records { 0 } else { held };
        let before = self.snapshot.codes.tried_with.unwrap_or(unknown).min(held);
        let has_doubled = records >= 2 * before;
        self.snapshot.codes.tried_with = Some(if has_doubled { records } else { before });
        has_doubled
    }
}
