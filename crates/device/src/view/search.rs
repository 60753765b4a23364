//! A search of a view.

use std::sync::Arc;

use cellsync_codec::{Key, Space, fingerprint_in};
use cellsync_index::{Like, Originals, Plan, SearchRequest, Snapshot};
use cellsync_protocol::{Dtype, split_capture_id};

use super::{Held, RegionView, View};
use crate::{Error, Found, Hit, Result, Scope};

/// The share of its length by which rounding may move a point.
const SINGLE_PRECISION: f64 = 1e-5;
const HALF_PRECISION: f64 = 1e-3;

impl View {
    pub fn search(
        &self,
        space: &Space,
        dtype: Dtype,
        device: &str,
        request: SearchRequest<'_>,
    ) -> Result<Found> {
        let regions =
            self.regions_in(Scope::of(request.region.as_deref(), request.own_captures)?)?;
        let mut plan = Plan::new(request, space, Some(device))?;
        // A region that the device has left stays for a while, with no records.
        plan.set_regions(
            regions
                .iter()
                .filter(|region| region.count() > 0)
                .map(|region| region.name.clone())
                .collect(),
        );
        if let Some(like) = plan.like() {
            let (point, regions) = self.liked(like, dtype, device)?;
            plan.resolve_like(point, regions);
        }
        let all = regions.iter().flat_map(|region| {
            let filled = region.snapshots().filter(|index| index.count() > 0);
            filled.map(|index| ((&region.name, index), region.originals_of(index)))
        });
        let (indexes, originals): (Vec<_>, _) = all.unzip();
        plan.set_originals(originals);
        let mut has_read_all = true;
        let mut rounds = plan.run_rounds(&indexes, |visit| {
            for region in regions {
                has_read_all &= region.visit_unindexed(|capture| visit(&region.name, capture));
            }
        });
        // Only a capture can move, and its namesake in another region must not pass for it.
        rounds.pin(|hit| {
            regions.iter().any(|region| match region.name == hit.region {
                // The key table is on the disk, and a region that holds captures seldom has any.
                true => region
                    .records
                    .as_ref()
                    .is_some_and(|it| it.may_have_ids_of(device) && it.contains(Key::of(&hit.id))),
                false => !matches!(region.find(&hit.id), Ok(None)),
            })
        });
        let page = rounds.finish();
        let hits = page.hits.into_iter().map(|(score, hit)| Hit {
            score,
            id: hit.id,
            region: hit.region,
            payload: Some(hit.payload).filter(|payload| !payload.is_empty()),
        });
        Ok(Found {
            hits: hits.collect(),
            next: page.next,
            versions: self.versions.clone(),
            complete: has_read_all && regions.iter().all(|region| region.covers_all()),
            took_us: 0,
        })
    }

    /// The point of the record that `like` names, and all the regions that have that very record.
    fn liked(
        &self,
        Like { id, region: named }: &Like<'_>,
        dtype: Dtype,
        device: &str,
    ) -> Result<(Vec<f32>, Vec<Arc<str>>)> {
        let possible = self.regions_in(named.as_deref().map_or(Scope::All, Scope::Region))?;
        let mut copies = Vec::new();
        for region in &self.regions {
            copies.extend(region.content_of(id)?.map(|content| (&region.name, content)));
        }
        // A shared capture has its upload's fingerprint, and a copy may have its original's.
        if dtype == Dtype::F16 && split_capture_id(id).is_some_and(|(owner, _)| owner == device) {
            copies.iter_mut().for_each(|(_, copy)| copy.fingerprints.clear());
        }
        let is_possible = |name: &str| named.as_deref().is_none_or(|named| named == name);
        let Some((region, liked)) = copies.iter().find(|(name, _)| is_possible(name)) else {
            return Err(match possible.iter().any(|region| region.hides_records()) {
                true => Error::Damaged(format!(
                    "the disk doesn't give some records for now, and {id:?} may be one of them"
                )),
                false => Error::NoRecord(id.to_string()),
            });
        };
        let (same, others): (Vec<_>, Vec<_>) =
            copies.iter().partition(|(_, copy)| copy.is_same_as(liked, dtype));
        if let (None, Some((other, _))) = (named, others.first()) {
            let regions = [region, other].map(ToString::to_string);
            return Err(Error::Ambiguous { id: id.to_string(), regions });
        }
        let original = self.region(region).and_then(|region| region.original_point(id));
        let point = original.unwrap_or_else(|| liked.point.clone());
        Ok((point, same.into_iter().map(|(name, _)| Arc::clone(name)).collect()))
    }
}

/// One region's record of some id.
pub struct Content {
    point: Vec<f32>,
    /// Roughly how far the original is from `point`. Each region codes a vector in its own way.
    error: f32,
    /// Those that a copy of it may have. A view knows none for an own capture, whose vector is in the log.
    pub fingerprints: Vec<u16>,
    pub payload: String,
}

impl Content {
    /// One in 65,536 other vectors shares a fingerprint, so the points must agree too.
    pub fn is_same_as(&self, other: &Content, dtype: Dtype) -> bool {
        let rounding = if dtype == Dtype::F16 { HALF_PRECISION } else { SINGLE_PRECISION };
        let (ours, theirs) = (&self.fingerprints, &other.fingerprints);
        (ours.is_empty() || theirs.is_empty() || ours.iter().any(|it| theirs.contains(it)))
            && self.payload == other.payload
            && self.is_near(&other.point, other.error, rounding)
    }

    /// Whether a capture at `point` may have become this record, in an upload of any precision.
    pub fn may_be_upload_of(&self, point: &[f32]) -> bool {
        self.is_near(point, 0.0, HALF_PRECISION)
    }

    /// Whether a `point` with that `error` may stand for its vector, but for a share of `rounding`.
    fn is_near(&self, point: &[f32], error: f32, rounding: f64) -> bool {
        let length = |values: &mut dyn Iterator<Item = f32>| {
            values.map(|value| f64::from(value) * f64::from(value)).sum::<f64>().sqrt()
        };
        let gap = length(&mut self.point.iter().zip(point).map(|(a, b)| a - b));
        gap <= 2.0 * f64::from(self.error + error)
            + rounding * length(&mut self.point.iter().copied())
    }
}

impl RegionView {
    /// Only the device's own captures have any.
    fn originals_of(&self, index: &Snapshot) -> Option<&dyn Originals> {
        std::ptr::eq(index, &self.captures).then_some(&self.originals)
    }

    /// The exact point of an indexed capture, if the log gives it.
    fn original_point(&self, id: &str) -> Option<Vec<f32>> {
        self.originals.point_of(self.captures.get(id)?.key())
    }

    pub fn content_of(&self, id: &str) -> Result<Option<Content>> {
        let undecoded =
            || Error::Damaged(format!("the disk doesn't give the vector of {id:?} for now"));
        let Some(held) = self.find(id)? else { return Ok(None) };
        Ok(Some(match held {
            Held::Unindexed(capture) => Content {
                fingerprints: Vec::new(),
                point: capture.point,
                error: 0.0,
                payload: capture.payload,
            },
            Held::Indexed(index, record) => Content {
                point: index.point_of(&record).ok_or_else(undecoded)?,
                error: index.anchors().error_of(record.code).map_err(|_| undecoded())?,
                fingerprints: Vec::from_iter(
                    fingerprint_in(record.code).filter(|_| !std::ptr::eq(index, &self.captures)),
                ),
                payload: record.payload,
            },
        }))
    }
}
