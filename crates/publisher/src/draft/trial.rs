//! Choosing the bits that all of a region's codes get, by queries whose hits lie all over it.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::{Probes, Space, TrialQuery, extra_bits_needed, trial_loss};
use cellsync_store::{Error, Result};

use super::Draft;
use super::ground_truth::GroundTruth;
use super::recall_check::codes_by_serial;
use crate::metadata::points_of;
use crate::storage::Entry;

/// Until a region has doubled, it takes more bits only for this many times the loss that it may have.
/// Otherwise chance would sooner or later give a bit to each region that is near its limit.
const LENIENCE: f32 = 1.4;

/// Each kind of query of a trial, with the serial numbers of each query's best hits.
pub(super) type HardQueries = Arc<[(Probes, Vec<Vec<u128>>)]>;

/// Those queries, with the originals of their hits.
struct Trial {
    queries: HardQueries,
    originals: Vec<Entry>,
}

impl Trial {
    fn kinds(&self, space: &Space) -> Vec<Vec<TrialQuery>> {
        let position = |serial| self.originals.binary_search_by_key(serial, |it| it.0).ok();
        Vec::from_iter(self.queries.iter().map(|(probes, hits)| {
            let queries = probes.points.chunks(space.width()).zip(hits);
            Vec::from_iter(queries.map(|(point, hits)| TrialQuery {
                point: point.to_vec(),
                hits: hits.iter().filter_map(position).collect(),
            }))
        }))
    }
}

impl Draft<'_> {
    /// Takes the bits that the ground truth's trial calls for, if it has one. The records from the serial
    /// number `coded` on have no codes yet.
    pub(super) async fn try_hard_queries(&mut self, coded: u64) -> Result<()> {
        let queries = self.truth.as_mut().map(GroundTruth::take_trial).unwrap_or_default();
        let Some(trial) = self.load_trial(queries.into()).await? else { return Ok(()) };
        self.hard_queries = trial.queries.clone();
        let arriving = self.snapshot.next_serial - coded;
        let entries =
            if arriving == 0 { Some(self.coded_entries(&trial.originals).await?) } else { None };
        let (anchors, budget) = (self.metadata.anchors.clone(), self.budget(arriving));
        let (most_loss, has_doubled) =
            (self.shared.tuning.most_code_loss, self.has_doubled(budget.records));
        let tolerated = if has_doubled { most_loss } else { LENIENCE * most_loss };
        let choose = move || {
            let space = anchors.space();
            let (mut kinds, points) = (trial.kinds(space), points_of(space, &trial.originals)?);
            if let Some(entries) = entries.filter(|it| it.len() == trial.originals.len()) {
                let codes = codes_by_serial(&entries)?;
                kinds.retain(|kind| trial_loss(&anchors, &points, &codes, kind) > tolerated);
            }
            Ok::<_, Error>(extra_bits_needed(space, &points, &kinds, budget, most_loss, tolerated))
        };
        let extra_bits = self.shared.offload(choose).await?;
        self.raise_bits(extra_bits, coded);

        let codes = &mut self.snapshot.codes;
        let is_first = !std::mem::replace(&mut codes.is_tried, true);
        if let Some(recoding) = &mut codes.recoding {
            recoding.is_inherited =
                (is_first || recoding.is_inherited) && !has_doubled && !recoding.is_asked;
        }
        Ok(())
    }

    /// The most recall that a kind of this version's hard queries loses to the codes as they are, and
    /// whether one that finer codes would serve loses too much to wait for those.
    pub(super) async fn measure_hard_queries(&self) -> Result<Option<(f32, bool)>> {
        let Some(trial) = self.load_trial(self.hard_queries.clone()).await? else {
            return Ok(None);
        };
        let entries = self.coded_entries(&trial.originals).await?;
        let (anchors, budget) = (self.metadata.anchors.clone(), self.settled_budget());
        let (most_loss, most_paced) =
            (self.shared.tuning.most_code_loss, self.shared.tuning.most_paced_loss);
        let measure = move || {
            let (space, codes) = (anchors.space(), codes_by_serial(&entries)?);
            let (mut kinds, points) = (trial.kinds(space), points_of(space, &trial.originals)?);
            let mut worst = 0f32;
            kinds.retain(|kind| {
                let loss = trial_loss(&anchors, &points, &codes, kind);
                worst = worst.max(loss);
                loss > most_paced
            });
            let bits = extra_bits_needed(space, &points, &kinds, budget, most_loss, f32::MIN);
            Ok(Some((worst, bits > budget.extra_bits)))
        };
        self.shared.offload(measure).await
    }

    async fn load_trial(&self, queries: HardQueries) -> Result<Option<Trial>> {
        let hits = queries.iter().flat_map(|(_, hits)| hits.iter().flatten().copied());
        let serials = Vec::from_iter(BTreeSet::from_iter(hits));
        if serials.is_empty() {
            return Ok(None);
        }
        let originals = self.snapshot.trees.originals.get_many(&self.blobs, &serials).await?;
        Ok(Some(Trial { queries, originals }))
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
