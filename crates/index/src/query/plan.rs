//! A search that has been checked against a collection.

use std::borrow::Cow;
use std::sync::Arc;

use cellsync_codec::Space;

use super::cursor::Cursor;
use super::name::Name;
use super::{Candidate, DEFAULT_K, Like, RequestError, SearchRequest};
use crate::words::Landmarks;
use crate::{Filter, Originals, TextQuery};

/// A search that is ready to run, once any [`Plan::like`] has been [resolved](Plan::resolve_like).
#[derive(Debug)]
pub struct Plan<'a> {
    pub(super) space: Space,
    /// The projected vector.
    pub(super) point: Option<Vec<f32>>,
    pub(super) landmarks: Landmarks,
    pub(super) text: Option<TextQuery>,
    pub(super) k: usize,
    pub(super) filter: Option<Cow<'a, Filter>>,
    pub(super) group_by: Option<Cow<'a, str>>,
    pub(super) cursor: Cursor,
    like: Option<Like<'a>>,
    /// The regions that have the record of `like`.
    pub(super) liked_in: Vec<Arc<str>>,
    device: Option<&'a str>,
    /// The regions that the device searches.
    regions: Vec<Arc<str>>,
    /// Those of each index that it is run on, if that has any.
    pub(super) originals: Vec<Option<&'a dyn Originals>>,
}

impl<'a> Plan<'a> {
    /// Checks a request to the named `device`, or to the cloud. Its `region` is left to the caller.
    pub fn new(
        request: SearchRequest<'a>,
        space: &Space,
        device: Option<&'a str>,
    ) -> Result<Plan<'a>, RequestError> {
        request.check()?;
        let mut point = None;
        if let Some(vector) = &request.vector {
            space.project(vector, point.insert(vec![0.0; space.width()]))?;
        }
        let text = request.text.as_deref().map(TextQuery::parse).transpose()?;
        let has_vector = point.is_some() || request.like.is_some();
        let text = text.map(|text| text.beside_vector(has_vector));
        if !has_vector && !text.iter().any(TextQuery::has_words) {
            return Err(RequestError::NoWords);
        }
        let cursor = Cursor::of(&request)?;
        let SearchRequest { like, k, mut filter, group_by, own_captures, .. } = request;
        if let Some(owner) = device.filter(|_| own_captures) {
            filter = Some(Cow::Owned(filter.unwrap_or_default().into_owned().owned_by(owner)));
        }
        let (space, k, liked_in) = (space.clone(), k.unwrap_or(DEFAULT_K), Vec::new());
        Ok(Plan {
            landmarks: point.as_ref().map(|point| Landmarks::of(&space, point)).unwrap_or_default(),
            space,
            point,
            text,
            k,
            filter,
            group_by,
            cursor,
            like,
            liked_in,
            device,
            regions: Vec::new(),
            originals: Vec::new(),
        })
    }

    /// The record whose point the caller has to look up.
    pub fn like(&self) -> Option<&Like<'a>> {
        self.like.as_ref()
    }

    /// Takes the point of [`Plan::like`], and the regions in which that record is to be left out.
    pub fn resolve_like(&mut self, point: Vec<f32>, regions: Vec<Arc<str>>) {
        self.landmarks = Landmarks::of(&self.space, &point);
        (self.point, self.liked_in) = (Some(point), regions);
    }

    /// The score that users see for a hit.
    pub(super) fn score(&self, hit: &Candidate) -> f32 {
        if self.text.is_some() { hit.rank.relevance } else { self.space.score(hit.rank.distance) }
    }

    pub(super) fn is_liked(&self, region: &Arc<str>, id: &str) -> bool {
        self.like().is_some_and(|like| like.id == id && self.liked_in.contains(region))
    }

    /// Takes the regions that a device searches.
    pub fn set_regions(&mut self, regions: Vec<Arc<str>>) {
        self.regions = regions;
    }

    /// Takes the originals of each index that it will be run on. They settle what codes leave in doubt.
    pub fn set_originals(&mut self, originals: Vec<Option<&'a dyn Originals>>) {
        self.originals = originals;
    }

    /// What a cursor knows a hit by. A reassignment may move a device's own capture between two pages.
    pub(super) fn name_of(&self, hit: &Candidate) -> Name {
        match self.is_own(hit) {
            true => self.cursor.names().movable(&hit.region, &hit.id),
            false => self.pinned_name_of(hit),
        }
    }

    /// The same for a hit that stays in its region.
    pub(super) fn pinned_name_of(&self, hit: &Candidate) -> Name {
        self.cursor.names().record(&hit.region, &hit.id)
    }

    /// Whether an earlier page had this record. An own capture has moved only if the region in which
    /// it was shown is no longer searched.
    pub(super) fn has_shown(&self, record: &Candidate) -> bool {
        let (cursor, name) = (&self.cursor, self.name_of(record));
        let was_in = |region: &str| cursor.has_shown(cursor.names().movable(region, &record.id));
        let has_moved =
            || cursor.has_shown_in_any_region(name) && !self.regions.iter().any(|it| was_in(it));
        let was_pinned = || cursor.has_shown(self.pinned_name_of(record));
        cursor.has_shown(name) || (self.is_own(record) && (was_pinned() || has_moved()))
    }

    pub(super) fn is_own(&self, record: &Candidate) -> bool {
        record.id.split_once('/').is_some_and(|(owner, _)| Some(owner) == self.device)
    }
}
