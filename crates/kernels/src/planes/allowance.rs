//! How many disagreements to allow, so that a row at a given cosine is rarely dropped.
//!
//! Under a random rotation the query is a random direction, with sorted magnitudes `a`. A row at
//! the cosine `c` is `c * a + sqrt(1 - c²) * z`, where `z` is a random direction at right angles.
//! This takes the first three cumulants of its disagreements, and from them their quantile.
//! It uses only `libm` and basic arithmetic, so it is the same on every processor.

use std::f64::consts::{FRAC_1_SQRT_2, PI};

use super::table::{BINS, CHOICES};
use super::{MOST_PLANES, STEP};
use crate::dense::Rotation;

/// A count that varies less is too far from a normal value for fractions of it to be known.
const LEAST_DITHERED_DEVIATION: f64 = 1.0;

/// For each of the [`CHOICES`] and each bin, the disagreements to allow, in 256ths.
pub(super) type Allowances = [[u16; BINS]; CHOICES.len()];

/// Those under which a row is dropped with at most each of the `risks`.
pub(super) fn allowances(width: usize, risks: impl Iterator<Item = f32>) -> Vec<Allowances> {
    let ranks = 0..width.min(MOST_PLANES);
    let magnitudes =
        Vec::from_iter(ranks.map(|rank| quantile((rank as f64 + 0.5) / (2 * width) as f64)));
    let of_bin = |bin| cumulants(width as f64, &magnitudes, bin as f64 / BINS as f64);
    let by_bin = Vec::from_iter((0..BINS).map(of_bin));
    Vec::from_iter(risks.map(|risk| {
        let z = quantile(risk.into()) * caution(width);
        let hazard = density(z) / tail(z);
        CHOICES.map(|planes| {
            // The first bin has negative cosines too, of which nothing can be said. Steps past the
            // width pass every row as well, so they are never the cheapest.
            let (mut allowed, mut most) = ([256 * u16::from(planes); BINS], 0);
            for (allowed, steps) in allowed.iter_mut().zip(&by_bin).skip(1).rev() {
                if let Some(cumulants) = steps.get(usize::from(planes) / STEP) {
                    most = most.max((256.0 * cumulants.allowed(z, hazard)).ceil() as u16);
                    *allowed = most.min(*allowed);
                }
            }
            allowed
        })
    }))
}

/// The chance that a standard normal value is over `x`.
fn tail(x: f64) -> f64 {
    libm::erfc(x * FRAC_1_SQRT_2) / 2.0
}

fn density(x: f64) -> f64 {
    libm::exp(-x * x / 2.0) / (2.0 * PI).sqrt()
}

/// The inverse of [`tail`], for at most a half. Its logarithm is concave, so Newton's method converges.
fn quantile(chance: f64) -> f64 {
    (0..8).fold(1.0, |x, _| x + libm::log(tail(x) / chance) * tail(x) / density(x))
}

/// The first three cumulants of a row's disagreements.
#[derive(Clone, Copy, Default)]
struct Cumulants {
    mean: f64,
    variance: f64,
    /// The third cumulant over the second.
    skew: f64,
}

impl Cumulants {
    /// The count that is exceeded as often as a normal value exceeds `z`, by the Cornish-Fisher expansion.
    /// Its fraction is the chance of allowing the next whole count, under which the chance of exceeding
    /// falls by `hazard` for each standard deviation.
    fn allowed(self, z: f64, hazard: f64) -> f64 {
        let deviation = self.variance.sqrt();
        let count = (self.mean + z * deviation + self.skew * (z * z - 1.0) / 6.0 - 0.5).max(0.0);
        if deviation > LEAST_DITHERED_DEVIATION {
            let fall = hazard / deviation;
            return count.floor() + libm::expm1(-fall * count.fract()) / libm::expm1(-fall);
        }
        count.ceil()
    }
}

/// The cumulants after each step, given the query's largest `magnitudes` in standard deviations.
fn cumulants(width: f64, magnitudes: &[f64], cosine: f64) -> Vec<Cumulants> {
    // The relative variance of a length that is estimated from a scale in bfloat16.
    let length_variance = (PI - 3.0) / 2.0 / width + 1.0 / (3.0 * 256.0 * 256.0);
    // Near 1 that error outweighs all else, and its effect is no longer linear.
    let cosine = cosine.min(1.0 - 4.0 * length_variance.sqrt());
    let slope = cosine / (1.0 - cosine * cosine).sqrt();
    let [mut mean, mut squares, mut third, mut pull, mut energy, mut weighted] = [0.0; 6];
    let mut all = vec![Cumulants::default()];
    for (step, magnitudes) in magnitudes.chunks_exact(STEP).enumerate() {
        let mut last = 0.0;
        for &a in magnitudes {
            last = tail(slope * a);
            mean += last;
            squares += last * last;
            third += last * (1.0 - last) * (1.0 - 2.0 * last);
            pull += density(slope * a) * a;
            energy += a * a - 1.0;
            weighted += last * (a * a - 1.0);
        }
        let planes = ((step + 1) * STEP) as f64;
        let independent = mean - squares;
        // `z` is at right angles to the query and has a fixed length, so its coordinates offset each other.
        let tied = pull * pull * (1.0 + slope * slope / 2.0) / width;
        // The query's largest magnitudes vary too, though its length is fixed.
        let (sum, along) = (mean - planes * last, weighted - energy * last);
        let spread = squares - 2.0 * last * mean + planes * last * last;
        let of_query = spread - (sum * sum + along * along / 2.0) / width;
        // An error in the length picks the allowance of another cosine.
        let shift = pull * slope * (1.0 + slope * slope);
        let variance = independent - tied + of_query.max(0.0) + shift * shift * length_variance;
        all.push(Cumulants {
            mean,
            variance,
            skew: if mean > 0.0 { third / independent } else { 1.0 },
        });
    }
    all
}

/// How many times more standard deviations to allow at `width`, since the rotation is not quite uniform.
///
/// `tests/plane_risk.rs` holds every width to its risk.
fn caution(width: usize) -> f64 {
    Rotation::poor_mixing(width).map_or(1.02, |over| 1.1 + over as f64 / 1500.0)
}
