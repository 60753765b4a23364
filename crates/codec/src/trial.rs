//! Finding the bits that a region needs, without encoding all of it.
//!
//! The queries that are hardest on codes are tried on just the records that compete for their tenth place.

use rayon::prelude::*;

use crate::probes::{PROBES, spread};
use crate::{Anchors, Budget, Probes, RecallSample, Space, encode_group_within, weak_directions};

/// The best hits that a filter may hide while recall is still promised.
const HIDDEN: usize = 100;
/// With so many extra bits, ordinary codes are about as fine as float32.
const MOST_TRIED_BITS: u8 = 12;

/// The kinds of query to try on a region that has these `sample` points: its own records, the same
/// behind hidden hits, and its weakest directions.
pub fn trial_probes(space: &Space, sample: &[f32]) -> Vec<Probes> {
    let points = Vec::from_iter(sample.chunks(space.width()));
    let own = Probes::new(spread(&points, PROBES).concat(), 1.0);
    let weak = weak_directions::queries(space, &points, PROBES).map(|it| Probes::new(it, 1.0));
    [own.clone(), Probes { hidden: HIDDEN, ..own }].into_iter().chain(weak).collect()
}

/// A query of a trial.
#[derive(Clone, Debug)]
pub struct TrialQuery {
    /// Its point.
    pub point: Vec<f32>,
    /// The positions of its few dozen best hits among the trial's points, without the hidden ones.
    pub hits: Vec<usize>,
}

/// The fewest extra bits, from the `budget`'s on, with which the codes of `points` lose at most `most_loss`
/// for each of the `kinds` of query. A kind that no codes can serve gets no say.
pub fn extra_bits_needed(
    space: &Space,
    points: &[f32],
    kinds: &[Vec<TrialQuery>],
    budget: Budget,
    most_loss: f32,
) -> u8 {
    let (mut needed, mut unserved) = (budget.extra_bits, Vec::from_iter(kinds));
    for extra_bits in budget.extra_bits..=MOST_TRIED_BITS {
        let mut anchors = Anchors::new(space.clone());
        let encoded =
            encode_group_within(&anchors, 0, &[], points, Budget { extra_bits, ..budget });
        for (id, anchor) in encoded.anchors {
            anchors.insert(id, anchor).expect("the encoder made it");
        }
        let sample = |TrialQuery { point, hits }: &TrialQuery| {
            let original = |&at: &usize| &points[at * space.width()..][..space.width()];
            let originals = Vec::from_iter(hits.iter().map(original)).concat();
            let codes = Vec::from_iter(hits.iter().map(|&at| &encoded.codes[at][..]));
            RecallSample::take(&anchors, point, &originals, &codes)
        };
        let before = unserved.len();
        unserved.retain(|kind| {
            RecallSample::of_all(kind.par_iter().map(sample).collect()).loss() > most_loss
        });
        if unserved.len() < before {
            needed = extra_bits;
        }
        if unserved.is_empty() {
            break;
        }
    }
    needed
}
