//! Encodes vectors on the device, for those that no cloud has encoded.
//!
//! A code must be fine enough to tell a point from its nearest neighbours, so each batch is
//! encoded beside the records around it. Those lie in the leaves that it will join, so one pass
//! over the tree serves both purposes.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellsync_codec::kmeans::{self, Centroids};
use cellsync_codec::{AnchorId, Anchors, Encoded, Record, encode_group};
use rayon::prelude::*;

use crate::blob_store::Purpose;
use crate::leaves::Assignment;
use crate::records::{Row, StoredRecord};
use crate::transaction::{check_text, invalid};
use crate::{PayloadTerms, Result, Snapshot, TermCache, Transaction};

/// After this many, a batch at most doubles the index, so that the leaves keep up with the data.
const FIRST_BATCH_POINTS: usize = 2048;
/// Each point brings at least this many neighbours, and a group at least that many.
const LEAST_NEIGHBOURS: usize = 12;
const GROUP_NEIGHBOURS: usize = 400;
/// How many points a group has, once the index has enough neighbours for them.
const GROUP_POINTS: usize = 2 * GROUP_NEIGHBOURS / LEAST_NEIGHBOURS;
/// How many points the centre of a group is trained on.
const SAMPLE_PER_GROUP: usize = 12;

/// A vector that has no code yet.
#[derive(Clone, Debug)]
pub struct Original {
    /// Its id.
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
    /// The projected vector.
    pub point: Vec<f32>,
    /// The payload's terms, once a search has needed them.
    pub terms: TermCache,
}

impl<'a> From<&'a Original> for PayloadTerms<'a> {
    fn from(original: &'a Original) -> Self {
        PayloadTerms { payload: &original.payload, cache: Some(&original.terms) }
    }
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
        let is_point = |point: &Vec<f32>| {
            point.len() == width && point.iter().fold(true, |all, x| all & x.is_finite())
        };
        for Original { id, payload, point, .. } in originals {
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
        self.store.set_purpose(Purpose::Growing);
        self.draft.records.own_anchors();
        self.attempt(|this| {
            unique
                .iter()
                .try_for_each(|original| this.draft.remove_id(&original.id, this.store))?;
            let mut rest = &unique[..];
            while !rest.is_empty() {
                let most = this.draft.records.count().max(FIRST_BATCH_POINTS);
                let batch;
                (batch, rest) = rest.split_at(most.min(rest.len()));
                this.add_batch(batch, &point_of)?;
            }
            Ok(())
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
        let points = Vec::from_iter(batch.iter().map(|original| &*original.point));
        let k = (GROUP_NEIGHBOURS / batch.len()).max(LEAST_NEIGHBOURS);
        let around = before.search_index.survey(&points, k);
        let group_points =
            if before.count() < 4 * GROUP_NEIGHBOURS { usize::MAX } else { GROUP_POINTS };
        let group = |part: &Vec<usize>| Group::new(part, batch, &around, &before);
        let mut groups: Vec<_> = divide(&points, group_points).par_iter().map(group).collect();
        groups.par_iter_mut().with_max_len(1).for_each(|group| group.encode(anchors, first_free));

        let mut refined = BTreeSet::new();
        for group in &mut groups {
            for &position in group.encoded.too_coarse.iter().rev() {
                let row = group.settled[position].0;
                let record = refined.insert(row).then(|| before.records.checked(row)).flatten();
                let Some(StoredRecord { id, payload, .. }) = record else { continue };
                if let Some(point) = point_of(&id) {
                    self.draft.remove_id(&id, self.store)?;
                    group.settled.remove(position);
                    group.texts.push((id.into(), payload.into()));
                    group.points.extend(point);
                }
            }
        }
        groups.par_iter_mut().with_max_len(1).for_each(|group| group.encode(anchors, first_free));

        // The refined records come last, since they have no assignments yet.
        let (mut next_free, mut assignments, mut refined) = (first_free, Vec::new(), Vec::new());
        for Group { texts, encoded, positions, .. } in &mut groups {
            encoded.renumber(next_free);
            next_free += encoded.anchors.len() as AnchorId;
            for (id, anchor) in &encoded.anchors {
                self.add_anchor(*id, anchor)?;
            }
            let mut records = texts.iter().zip(&encoded.codes);
            for ((id, payload), code) in records.by_ref().take(positions.len()) {
                self.insert(0, Record { id, payload, code })?;
            }
            assignments.extend(positions.iter().filter_map(|&at| Some(around.get(at)?.0)));
            refined.extend(records);
        }
        for ((id, payload), code) in refined {
            self.insert(0, Record { id, payload, code })?;
        }
        if assignments.is_empty() { Ok(()) } else { self.place(&assignments) }
    }
}

/// Points that are encoded together, beside the records nearest to them.
struct Group<'a> {
    /// Where the first of them are in the batch. Any others are being refined.
    positions: Vec<usize>,
    /// Each point's id and payload.
    texts: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    points: Vec<f32>,
    /// The rows of the records around them, and their codes.
    settled: Vec<(Row, &'a [u8])>,
    encoded: Encoded,
}

impl<'a> Group<'a> {
    fn new(
        positions: &[usize],
        batch: &[&'a Original],
        around: &[(Assignment, Vec<Row>)],
        Snapshot { records, .. }: &'a Snapshot,
    ) -> Group<'a> {
        let near = positions.iter().filter_map(|&at| around.get(at)).flat_map(|(_, rows)| rows);
        let live: BTreeSet<Row> = near.copied().filter(|&row| records.is_live(row)).collect();
        let originals = positions.iter().map(|&at| batch[at]);
        Group {
            positions: positions.to_vec(),
            texts: originals
                .clone()
                .map(|one| (Cow::from(&one.id), Cow::from(&one.payload)))
                .collect(),
            points: Vec::from_iter(originals.map(|original| &*original.point)).concat(),
            settled: live
                .into_iter()
                .filter_map(|row| Some((row, records.checked(row)?.code)))
                .collect(),
            encoded: Encoded::default(),
        }
    }

    /// Does nothing if every point has its code.
    fn encode(&mut self, anchors: &Anchors, first_free: AnchorId) {
        if self.encoded.codes.len() < self.texts.len() {
            let codes: Vec<_> = self.settled.iter().map(|&(_, code)| code).collect();
            self.encoded = encode_group(anchors, first_free, &codes, &self.points);
        }
    }
}

/// The positions of groups of about `size` near points, since all pairs of a group are compared.
fn divide(points: &[&[f32]], size: usize) -> Vec<Vec<usize>> {
    let count = points.len() / size;
    if count < 2 {
        return vec![(0..points.len()).collect()];
    }
    let stride = (points.len() / count / SAMPLE_PER_GROUP).max(1);
    let sample = Vec::from_iter(points.iter().copied().step_by(stride)).concat();
    let centroids = Centroids::train_for(points[0].len(), &sample, count, 3, 0);
    let assigned = points.par_chunks(256).flat_map_iter(|some| centroids.assign(&some.concat()));
    let parts = kmeans::members(centroids.count(), &assigned.collect::<Vec<_>>());
    // So rough a clustering leaves some parts several times too large.
    let subdivide = |part: Vec<usize>| {
        let size = if part.len() < points.len() * 3 / 4 { size } else { usize::MAX };
        let pieces = divide(&Vec::from_iter(part.iter().map(|&at| points[at])), size);
        pieces.into_iter().map(move |piece| piece.iter().map(|&at| part[at]).collect())
    };
    parts.into_par_iter().filter(|part| !part.is_empty()).flat_map_iter(subdivide).collect()
}
