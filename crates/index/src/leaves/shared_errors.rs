//! Widening the margin of a leaf whose codes' errors are all but the same.
//!
//! A margin of 2.4 standard errors loses one hit in a hundred, if each row's error is a draw of its own. But
//! rows that lie on a line or a plane have few draws between them, and queries that share an offset
//! share those. One such kind in a hundred would lose half of its hits.

use std::f32::consts::FRAC_PI_2;

use cellsync_kernels::{Isa, dense};

use super::centroid::Centroid;

/// It makes a margin of 4.3, which a single draw passes once in 50,000.
pub(super) const MOST_CAUTION: f32 = 1.8;

/// With so many draws, the usual margin keeps 95% of the hits for all but one kind in 5,000.
const ENOUGH_DRAWS: f32 = 32.0;

/// All pairs of about so many members are compared.
const SAMPLED: usize = 24;

/// What to multiply the standard errors of the codes of these `members` by.
pub(super) fn caution(centroid: &Centroid, members: &[&[f32]]) -> f32 {
    let (isa, mut centre) = (Isa::best(), vec![0.0; members[0].len()]);
    centroid.decode(&mut centre);
    let direction = |member: &&[f32]| {
        let mut residual = Vec::from_iter(member.iter().zip(&centre).map(|(p, c)| p - c));
        let scale = dense::dot(isa, &residual, &residual).sqrt().recip();
        residual.iter_mut().for_each(|value| *value *= scale);
        scale.is_finite().then_some(residual)
    };
    let sample = members.iter().step_by(members.len().div_ceil(SAMPLED));
    let directions = Vec::from_iter(sample.filter_map(direction));
    let (mut squares, mut pairs) = (0.0, 0.0_f32);
    for (at, a) in directions.iter().enumerate() {
        for b in &directions[..at] {
            squares += correlation_of_errors(dense::dot(isa, a, b)).powi(2);
            pairs += 1.0;
        }
    }
    // The mean square is one over the number of draws. The root follows their chi-squared tail.
    (ENOUGH_DRAWS * squares / pairs.max(1.0)).sqrt().sqrt().clamp(1.0, MOST_CAUTION)
}

/// That of two residuals with this `cosine`. Their signs correlate by its arcsine, less what the codes get right.
fn correlation_of_errors(cosine: f32) -> f32 {
    let cosine = cosine.clamp(-1.0, 1.0);
    (libm::asinf(cosine) - cosine) / (FRAC_PI_2 - 1.0)
}

#[cfg(test)]
mod tests {
    use cellsync_codec::Metric;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn only_members_that_span_few_dimensions_get_a_wider_margin() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut caution_in = |dim: usize| {
            let mut value =
                |at: usize| if at % 64 < dim { random.random_range(-1.0..1.0) } else { 0.0 };
            let points = Vec::from_iter((0..500 * 64).map(&mut value));
            let members = Vec::from_iter(points.chunks(64));
            caution(&Centroid::of(Metric::L2, members.iter().copied()), &members)
        };
        assert!([1, 2].into_iter().all(|dim| caution_in(dim) > 1.5));
        assert_eq!([0, 16, 64].map(caution_in), [1.0; 3]);
    }
}
