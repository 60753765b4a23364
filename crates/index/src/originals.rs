//! Encodes vectors on the device, for those that no cloud has encoded.
//!
//! A code must be fine enough to tell a point from its nearest neighbours, so each batch is
//! encoded beside the records that a search finds around it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_codec::kmeans::{self, Centroids};
use cellsync_codec::{AnchorId, Anchors, Encoded, Record, encode_group};
use rayon::prelude::*;

use crate::shelf::Purpose;
use crate::transaction::{check_text, invalid};
use crate::{Query, Result, Snapshot, Transaction, search};

/// The points of one batch are all on the heap at once.
const BATCH_POINTS: usize = 2048;
/// Each point brings at least this many neighbours, and a group at least that many.
const LEAST_NEIGHBOURS: usize = 12;
const GROUP_NEIGHBOURS: usize = 400;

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
        let mut groups = divide(batch, &before);
        groups.par_iter_mut().for_each(|group| group.encode(anchors, first_free));

        let mut refined = BTreeSet::new();
        for group in &mut groups {
            for &position in group.encoded.too_coarse.iter().rev() {
                let Record { id, payload, .. } = group.settled[position];
                if let Some(point) = refined.insert(id).then(|| point_of(id)).flatten() {
                    self.draft.remove_id(id, self.shelf)?;
                    group.settled.remove(position);
                    group.texts.push((id, payload));
                    group.points.extend(point);
                }
            }
        }
        groups.par_iter_mut().for_each(|group| group.encode(anchors, first_free));

        let mut next_free = first_free;
        for Group { texts, mut encoded, .. } in groups {
            encoded.renumber(next_free);
            next_free += encoded.anchors.len() as AnchorId;
            for (id, anchor) in &encoded.anchors {
                self.add_anchor(*id, anchor)?;
            }
            for ((id, payload), code) in texts.into_iter().zip(&encoded.codes) {
                self.insert(0, Record { id, payload, code })?;
            }
        }
        Ok(())
    }
}

/// Points that are encoded together, beside the records nearest to them.
struct Group<'a> {
    /// Each point's id and payload.
    texts: Vec<(&'a str, &'a str)>,
    points: Vec<f32>,
    settled: Vec<Record<'a>>,
    encoded: Encoded,
}

impl<'a> Group<'a> {
    fn new(originals: &[&'a Original], index: &'a Snapshot) -> Group<'a> {
        let k = (GROUP_NEIGHBOURS / originals.len()).max(LEAST_NEIGHBOURS);
        let around = |original: &&Original| {
            search(&[index], Query { point: &original.point, k, filter: None }).hits
        };
        let hits = originals.par_iter().flat_map_iter(around);
        let mut settled: Vec<_> = hits.map(|hit| hit.record).collect();
        settled.sort_by_key(|record| record.id);
        settled.dedup_by_key(|record| record.id);
        let texts = originals.iter().map(|original| (&*original.id, &*original.payload)).collect();
        Group { texts, points: flatten(originals), settled, encoded: Encoded::default() }
    }

    /// Does nothing if every point has its code.
    fn encode(&mut self, anchors: &Anchors, first_free: AnchorId) {
        if self.encoded.codes.len() < self.texts.len() {
            let codes: Vec<_> = self.settled.iter().map(|record| record.code).collect();
            self.encoded = encode_group(anchors, first_free, &codes, &self.points);
        }
    }
}

fn flatten(originals: &[&Original]) -> Vec<f32> {
    originals.iter().flat_map(|original| &original.point).copied().collect()
}

/// Cuts a batch into groups of near points, since all pairs of a group are compared.
fn divide<'a>(batch: &[&'a Original], index: &'a Snapshot) -> Vec<Group<'a>> {
    let count = index.count().min(batch.len() * LEAST_NEIGHBOURS) / (2 * GROUP_NEIGHBOURS);
    if count < 2 {
        return vec![Group::new(batch, index)];
    }
    let points = flatten(batch);
    let centroids = Centroids::train_for(index.anchors().space().width(), &points, count, 3, 0);
    let parts = kmeans::members(centroids.count(), &centroids.assign(&points));
    let group =
        |part: &Vec<usize>| Group::new(&Vec::from_iter(part.iter().map(|&at| batch[at])), index);
    parts.par_iter().filter(|part| !part.is_empty()).map(group).collect()
}
