//! Finding the bits that all of a region's codes need, without encoding all of it.
//!
//! The queries that are hardest on codes are tried on just the records that compete for their tenth place.
//! Those lie all over the region, so no group of the encoder could try them.

use rayon::prelude::*;

use crate::probes::{PROBES, spread};
use crate::{Anchors, Budget, Probes, RecallSample, Space, encode_group_within, weak_directions};

/// The best hits that a filter may hide while recall is still promised.
const HIDDEN: usize = 100;
/// With so many extra bits, ordinary codes are about as fine as float32.
const MOST_TRIED_BITS: u8 = 16;
/// The most that [`probes`](crate::probes) can call for. Those that need more meet near-ties, which a few
/// odd records can bring about, and are not worth a whole region's bytes.
pub const MOST_PROBED_BITS: u8 = 5;
/// Directions are weak under this share of the mean variance. Queries along stronger ones are easier
/// than those behind hidden hits.
const WEAK: f32 = 1.0 / (6.0 * 6.0);
/// In a small part of a region, a real model's weakest directions may pass for weak, but not for this.
const FAR_WEAKER: f32 = 1.0 / (16.0 * 16.0);

/// The kinds of query to try on a region that has these `sample` points: its own records, the same
/// behind hidden hits, and its weakest directions.
pub fn trial_probes(space: &Space, sample: &[f32]) -> Vec<Probes> {
    let points = Vec::from_iter(sample.chunks(space.width()));
    let own = Probes::new(spread(&points, PROBES).concat(), 1.0);
    let weak = weak_directions::queries(space, &points, PROBES, WEAK);
    let weak = weak.map(|it| Probes::new(it, 1.0));
    [own.clone(), Probes { hidden: HIDDEN, ..own }].into_iter().chain(weak).collect()
}

/// Queries along the directions that are far weaker than the rest in a `sample` of part of a region.
pub fn weak_probes(space: &Space, sample: &[f32]) -> Option<Probes> {
    let points = Vec::from_iter(sample.chunks(space.width()));
    weak_directions::queries(space, &points, PROBES, FAR_WEAKER).map(|it| Probes::new(it, 1.0))
}

/// A query of a trial.
#[derive(Clone, Debug)]
pub struct TrialQuery {
    /// Its point.
    pub point: Vec<f32>,
    /// The positions of its few dozen best hits among the trial's points, without the hidden ones.
    pub hits: Vec<usize>,
}

/// The recall that a `kind` of query loses to the `codes` of the trial's `points`.
pub fn trial_loss(anchors: &Anchors, points: &[f32], codes: &[&[u8]], kind: &[TrialQuery]) -> f32 {
    let width = anchors.space().width();
    let sample = |TrialQuery { point, hits }: &TrialQuery| {
        let originals = Vec::from_iter(hits.iter().map(|&at| &points[at * width..][..width]));
        let codes = Vec::from_iter(hits.iter().map(|&at| codes[at]));
        RecallSample::take(anchors, point, &originals.concat(), &codes)
    };
    RecallSample::of_all(kind.par_iter().map(sample).collect()).loss()
}

/// The fewest extra bits, from the `budget`'s on, with which the codes of `points` lose at most `most_loss`
/// for each of the `kinds` of query. A kind gets no say if it loses no more than `tolerated` with the
/// budget's own bits, or if no codes can serve it.
pub fn extra_bits_needed(
    space: &Space,
    points: &[f32],
    kinds: &[Vec<TrialQuery>],
    budget: Budget,
    most_loss: f32,
    tolerated: f32,
) -> u8 {
    let loss = |kind: &&Vec<_>, anchors: &Anchors, codes: &[&[u8]]| {
        trial_loss(anchors, points, codes, kind)
    };
    let trial = Trial { space, points, budget, loss };
    let mut unserved = Vec::from_iter(kinds);
    trial.retain(&mut unserved, budget.extra_bits, |loss| loss > tolerated);
    trial.fewest_bits(unserved, MOST_TRIED_BITS, most_loss)
}

/// The same for `kinds` of probes that are known to lose too much with the budget's own bits. Every one of
/// the `points` competes for each.
pub fn extra_bits_for_probes(
    space: &Space,
    points: &[f32],
    kinds: &[Probes],
    budget: Budget,
    most_loss: f32,
) -> u8 {
    let loss = |kind: &&Probes, anchors: &Anchors, codes: &[&[u8]]| {
        let queries = kind.points.par_chunks(space.width());
        let samples = queries.map(|query| RecallSample::take(anchors, query, points, codes));
        kind.weight * RecallSample::of_all(samples.collect()).loss()
    };
    let trial = Trial { space, points, budget, loss };
    trial.fewest_bits(kinds.iter().collect(), MOST_PROBED_BITS, most_loss)
}

/// Some points, and the `loss` of a kind of query among their codes.
struct Trial<'a, L> {
    space: &'a Space,
    points: &'a [f32],
    budget: Budget,
    loss: L,
}

impl<L> Trial<'_, L> {
    /// The fewest bits that serve those of the `unserved` kinds which `most_bits` serve.
    fn fewest_bits<K>(&self, mut unserved: Vec<K>, most_bits: u8, most_loss: f32) -> u8
    where
        L: Fn(&K, &Anchors, &[&[u8]]) -> f32,
    {
        let mut bits = self.budget.extra_bits;
        if bits < most_bits {
            self.retain(&mut unserved, most_bits, |loss| loss <= most_loss);
        }
        while bits < most_bits && !unserved.is_empty() {
            bits += 1;
            self.retain(&mut unserved, bits, |loss| loss > most_loss);
        }
        bits
    }

    /// Keeps the `kinds` whose loss with so many `extra_bits` is wanted.
    fn retain<K>(&self, kinds: &mut Vec<K>, extra_bits: u8, is_wanted: impl Fn(f32) -> bool)
    where
        L: Fn(&K, &Anchors, &[&[u8]]) -> f32,
    {
        if kinds.is_empty() {
            return;
        }
        let (mut anchors, budget) =
            (Anchors::new(self.space.clone()), Budget { extra_bits, ..self.budget });
        let encoded = encode_group_within(&anchors, 0, &[], self.points, budget);
        for (id, anchor) in encoded.anchors {
            anchors.insert(id, anchor).expect("the encoder made it");
        }
        let codes = Vec::from_iter(encoded.codes.iter().map(Vec::as_slice));
        kinds.retain(|kind| is_wanted((self.loss)(kind, &anchors, &codes)));
    }
}
