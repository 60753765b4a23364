//! Choosing the directions whose lists get a copy of a row, by matching pursuit.
//!
//! Each direction takes its part out of the residual. A row gets another copy for as long as much is
//! left, so one that its leaf describes well gets none, and an odd one gets several.

use cellsync_kernels::{Isa, dense};
use rayon::prelude::*;

use super::directions::{Directions, normalize};
use super::whitening::Whitening;
use super::{COPIES_EACH, Member, into_unit_residuals, points_of};
use crate::leaves::points::THREAD_POINTS;
use crate::leaves::route::Router;
use crate::records::{Records, Row};

/// The most second copies of one row.
const MOST_COPIES: usize = 2;

/// A residual counts for this share of its length after each copy, since the row has had one more
/// chance of a block that suits it.
const HANDICAP: f32 = 0.93;

/// No copy is made whose direction would take less length out. Its list would rank no better than chance.
const LEAST_LIFT: f32 = 0.1;

/// A second copy that a row is to get.
pub(super) struct SecondCopy<'a> {
    pub row: Row,
    pub direction: usize,
    /// What was left of the residual before it, as a unit vector and a length.
    pub unit: &'a [f32],
    length: f32,
}

/// All its lengths are shares of the row's distance from the `middle`, so that no scale matters.
#[derive(Debug)]
pub(super) struct Pursuit {
    pub directions: Directions,
    whitening: Option<Whitening>,
    /// About the mean of all the rows.
    middle: Vec<f32>,
    /// A shorter residual gets no copy. Until that is known, each row gets one.
    least_length: Option<f32>,
}

impl Pursuit {
    pub fn new(directions: Directions, whitening: Option<Whitening>, middle: Vec<f32>) -> Pursuit {
        Pursuit { directions, whitening, middle, least_length: None }
    }

    /// Sets the least length so that the rows of a `sample` get [`COPIES_EACH`] copies at most.
    pub fn ration(&mut self, sample: &[Member<'_>], records: &Records) {
        self.least_length = Some(0.0);
        let mut lengths = self.copies(sample, records, |copy| copy.length);
        lengths.sort_unstable_by(|a, b| b.total_cmp(a));
        if let Some(&first_denied) = lengths.get((COPIES_EACH * sample.len() as f32) as usize) {
            self.least_length = Some(first_denied.next_up());
        }
    }

    /// What `note` makes of each second copy of `members`.
    pub fn copies<T: Send>(
        &self,
        members: &[Member<'_>],
        records: &Records,
        note: impl Fn(SecondCopy<'_>) -> T + Sync,
    ) -> Vec<T> {
        let copies = |router: &mut Router, members: &[Member<'_>]| {
            let (mut points, mut notes) = (points_of(members, records), Vec::new());
            let distance = |point| dense::squared_distance(Isa::best(), point, &self.middle).sqrt();
            let distances = Vec::from_iter(points.iter().map(distance));
            let lengths = into_unit_residuals(&mut points, members);
            self.whitening.as_ref().inspect(|it| it.apply(&mut points));
            for (at, unit) in points.values.chunks_mut(points.width).enumerate() {
                let length = lengths[at] / distances[at].max(f32::MIN_POSITIVE);
                self.pursue(router, (members[at].0, unit, length), |copy| notes.push(note(copy)));
            }
            notes
        };
        members.par_chunks(THREAD_POINTS).map_init(Router::default, copies).flatten_iter().collect()
    }

    fn pursue(
        &self,
        router: &mut Router,
        (row, unit, mut length): (Row, &mut [f32], f32),
        mut note: impl FnMut(SecondCopy<'_>),
    ) {
        let (most, least) = self.least_length.map_or((1, 0.0), |least| (MOST_COPIES, least));
        for _ in 0..most {
            if length < least.max(LEAST_LIFT) {
                return;
            }
            let (direction, cosine) = self.directions.nearest(router, unit);
            if cosine * length < LEAST_LIFT {
                return;
            }
            note(SecondCopy { row, direction, unit, length });
            self.directions.subtract(direction, cosine, unit);
            length *= HANDICAP * normalize(unit);
        }
    }
}
