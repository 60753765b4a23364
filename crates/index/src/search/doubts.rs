//! Scoring records by their originals, where their codes leave a doubt.
//!
//! In a part that has [`Originals`], a code gives a range of distances. The search goes by the upper
//! ends, and keeps every row whose lower end is within its limit. A row is in *doubt* if its range holds
//! another record's distance, or overlaps that one's range. All the others have their places for sure.

use std::fmt::Debug;

use cellsync_codec::{Anchors, Key, Scorer};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::Part;
use super::rerank::Scored;
use crate::records::{Records, Row};

/// A range reaches this many standard errors to each side.
const MARGIN: f32 = 4.0;

/// The most originals that one search reads. A query may be equally far from a million records.
const MOST_READ: usize = 1 << 15;

/// The points that an index's codes were made from.
pub trait Originals: Debug + Sync {
    /// Passes on the position and the point of each of these records that can be read just now.
    /// It must wait for no lock.
    fn visit(&self, keys: &[Key], visit: &mut dyn FnMut(usize, &[f32]));
}

/// Gives a point's distances from the records outside the parts that the hits will be ranked among.
pub(crate) type Rivals<'a> = &'a mut dyn FnMut(&[f32]) -> Vec<f32>;

/// How a search is to settle its doubts.
#[derive(Default)]
pub(crate) struct Settling<'a, 'r> {
    /// Each part's, if it has any.
    pub originals: &'a [Option<&'a dyn Originals>],
    /// If they aren't known, every hit is in doubt.
    pub rivals: Option<Rivals<'r>>,
}

/// A row that may be a hit. Its original is very likely within `margin` of its code's `distance`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contender {
    pub scored: Scored,
    pub margin: f32,
}

/// The [`Contender::margin`] of a `code` to which the `scorer` has given this `distance`.
pub(crate) fn margin(scorer: &Scorer, anchors: &Anchors, code: &[u8], distance: f32) -> f32 {
    MARGIN * scorer.error(anchors, code, distance)
}

impl Contender {
    pub fn least(&self) -> f32 {
        self.scored.distance - self.margin
    }

    pub fn most(&self) -> f32 {
        self.scored.distance + self.margin
    }
}

impl Settling<'_, '_> {
    pub(super) fn of(&self, part: usize) -> Option<&dyn Originals> {
        *self.originals.get(part)?
    }

    /// Turns the `best` rows by upper ends into the best by distance.
    /// `ranged` has all the rows of the parts with originals that came within any limit.
    pub(super) fn settle(
        &mut self,
        parts: &[Part<'_>],
        point: &[f32],
        best: &[Scored],
        ranged: &[Contender],
    ) -> Vec<Scored> {
        let limit = best.last().map_or(f32::NEG_INFINITY, |worst| worst.distance);
        let mut all = Vec::from_iter(ranged.iter().copied().filter(|one| one.least() <= limit));
        if all.is_empty() {
            return best.to_vec();
        }
        let plain = best.iter().filter(|hit| !parts[hit.part as usize].has_originals);
        let rivals = self.rivals.as_mut().map(|rivals| rivals(point));
        all.extend(plain.map(|&scored| Contender { scored, margin: 0.0 }));
        let place = |one: &Contender| (one.scored.part, one.scored.row);
        all.sort_by(|a, b| a.least().total_cmp(&b.least()).then(place(a).cmp(&place(b))));
        all.dedup_by_key(|one| place(one));

        let doubtful = in_doubt(&all, rivals);
        for (number, part) in parts.iter().enumerate() {
            let Some(originals) = self.of(number) else { continue };
            let is_here = |at: &usize| all[*at].scored.part as usize == number;
            let here = Vec::from_iter(doubtful.iter().copied().filter(is_here));
            let rows = Vec::from_iter(here.iter().map(|&at| all[at].scored.row));
            rescore(part.records, originals, point, &rows, |at, distance| {
                all[here[at]].scored.distance = distance;
            });
        }
        let mut settled = Vec::from_iter(all.iter().map(|one| one.scored));
        settled.sort_by(|a, b| a.partial_cmp(b).expect("distances are finite"));
        settled.truncate(best.len());
        settled
    }
}

/// The positions of those that are in doubt, among contenders in the order of their lower ends.
fn in_doubt(all: &[Contender], mut rivals: Option<Vec<f32>>) -> Vec<usize> {
    rivals.iter_mut().for_each(|rivals| rivals.sort_by(f32::total_cmp));
    let mut reached = f32::NEG_INFINITY;
    Vec::from_iter((0..all.len()).filter(|&at| {
        let (least, most) = (all[at].least(), all[at].most());
        let overlaps = least <= reached || all.get(at + 1).is_some_and(|it| it.least() <= most);
        reached = reached.max(most);
        let holds = |rivals: &Vec<f32>| {
            rivals.get(rivals.partition_point(|&it| it < least)).is_some_and(|&it| it <= most)
        };
        all[at].margin > 0.0 && (overlaps || rivals.as_ref().is_none_or(holds))
    }))
}

/// Passes on the position and the exact distance of each of the `rows` whose original can be read, the
/// likeliest of which must come first.
pub(crate) fn rescore(
    records: &Records,
    originals: &dyn Originals,
    point: &[f32],
    rows: &[Row],
    mut take: impl FnMut(usize, f32),
) {
    if rows.is_empty() {
        return;
    }
    // A code has its original's fingerprint, so one read serves all the copies of a vector.
    let code = |row: Row| records.code(row).unwrap_or_default();
    let distinct = rows.iter().copied().unique_by(|&row| code(row)).take(MOST_READ).sorted();
    let (mut keys, mut codes) = (Vec::new(), Vec::new());
    records.visit(distinct, |row, record| {
        keys.push(Key::of(record.id));
        codes.push(code(row));
    });
    let (space, mut exact) = (records.anchors().space(), FxHashMap::default());
    originals.visit(&keys, &mut |at, original| {
        exact.insert(codes[at], space.distance(point, original));
    });
    for (at, &row) in rows.iter().enumerate() {
        exact.get(code(row)).into_iter().filter(|it| it.is_finite()).for_each(|&it| take(at, it));
    }
}
