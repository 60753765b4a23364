//! Encodes vectors on the device, for those that no cloud has encoded.
//!
//! A code must be fine enough to tell a point from its nearest neighbours, so each batch is
//! encoded beside the records that a search finds around it.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_codec::{Record, encode_group};
use rayon::prelude::*;

use crate::shelf::Purpose;
use crate::transaction::{check_text, invalid};
use crate::{Query, Result, Snapshot, Transaction, search};

/// Bounds the heap: a batch and its neighbours are all decoded at once.
const BATCH_POINTS: usize = 512;
/// Each point brings at least this many neighbours, and a batch about `BATCH_POINTS` or more.
const LEAST_NEIGHBOURS: usize = 12;

/// A vector that has no code yet.
#[derive(Clone, Debug)]
pub struct Original {
    /// Its id.
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
    /// The projected vector.
    pub point: Vec<f32>,
}

impl Transaction<'_> {
    /// Encodes vectors here and adds them to cell 0, replacing any with their ids. `point_of`
    /// gives back an earlier one's point, for when its code has become too coarse.
    pub fn upsert_originals(
        &mut self,
        originals: &[Original],
        point_of: &dyn Fn(&str) -> Option<Vec<f32>>,
    ) -> Result<()> {
        let width = self.anchors().space().width();
        let is_point =
            |point: &Vec<f32>| point.len() == width && point.iter().all(|x| x.is_finite());
        for Original { id, payload, point } in originals {
            check_text(id, payload)?;
            if !is_point(point) {
                return Err(invalid(id, format!("its point must be {width} finite values")));
            }
        }
        let newest: BTreeMap<&str, &Original> = originals.iter().map(|o| (&*o.id, o)).collect();
        let point_of = |id: &str| match newest.get(id) {
            Some(original) => Some(original.point.clone()),
            None => point_of(id).filter(is_point),
        };
        let is_newest = |original: &&Original| std::ptr::eq(*original, newest[&*original.id]);
        let unique: Vec<_> = originals.iter().filter(is_newest).collect();
        self.shelf.set_purpose(Purpose::Growing);
        self.draft.records.own_anchors();
        self.attempt(|this| {
            this.draft.flush(this.shelf)?;
            unique
                .iter()
                .try_for_each(|original| this.draft.remove_id(&original.id, this.shelf))?;
            unique.chunks(BATCH_POINTS).try_for_each(|batch| this.add_batch(batch, &point_of))
        })
    }

    fn add_batch(
        &mut self,
        batch: &[&Original],
        point_of: &dyn Fn(&str) -> Option<Vec<f32>>,
    ) -> Result<()> {
        let before = self.preview(Bytes::new())?;
        let anchors = before.anchors();
        let first_free = anchors.iter().last().map_or(0, |(id, _)| id + 1);
        let encode = |settled: &[Record<'_>], points: &[f32]| {
            let codes: Vec<_> = settled.iter().map(|record| record.code).collect();
            encode_group(anchors, first_free, &codes, points)
        };
        let mut settled = neighbours(&before, batch);
        let mut texts: Vec<_> = batch.iter().map(|o| (&*o.id, &*o.payload)).collect();
        let mut points: Vec<f32> = batch.iter().flat_map(|o| &o.point).copied().collect();
        let mut encoded = encode(&settled, &points);
        for &position in encoded.too_coarse.iter().rev() {
            if let Some(point) = point_of(settled[position].id) {
                let Record { id, payload, .. } = settled.remove(position);
                self.draft.remove_id(id, self.shelf)?;
                texts.push((id, payload));
                points.extend(point);
            }
        }
        if texts.len() > batch.len() {
            encoded = encode(&settled, &points);
        }
        for (id, anchor) in &encoded.anchors {
            self.add_anchor(*id, anchor)?;
        }
        for ((id, payload), code) in texts.into_iter().zip(&encoded.codes) {
            self.insert(0, Record { id, payload, code })?;
        }
        Ok(())
    }
}

/// The records nearest to any point of `batch`, each once.
fn neighbours<'a>(index: &'a Snapshot, batch: &[&Original]) -> Vec<Record<'a>> {
    let k = (BATCH_POINTS / batch.len()).max(LEAST_NEIGHBOURS);
    let around = |original: &&Original| {
        search(&[index], Query { point: &original.point, k, filter: None }).hits
    };
    let mut records: Vec<_> =
        batch.par_iter().flat_map_iter(around).map(|hit| hit.record).collect();
    records.sort_by_key(|record| record.id);
    records.dedup_by_key(|record| record.id);
    records
}
