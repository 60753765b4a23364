//! Counting and weighing the rows of bitmaps.

use crate::Isa;
use crate::simd::{Simd, dispatch};

/// A bit for each of the rows that an [`Adder`] works on at once.
pub type Lanes = [u64; 128];

/// How many bits are set in both.
pub fn count_common(isa: Isa, these: &[u64], those: &[u64]) -> usize {
    #[inline(always)]
    fn kernel<S: Simd>(_: S, these: &[u64], those: &[u64]) -> usize {
        let mut count = 0;
        for (one, other) in these.iter().zip(those) {
            count += (one & other).count_ones() as usize;
        }
        count
    }
    dispatch!(isa, kernel(these: &[u64], those: &[u64]) -> usize)
}

/// Adds up the weights of bitmaps, for thousands of rows at once.
///
/// The sums are *bit-sliced*: one machine word holds the same bit of 64 lanes' sums. They are worked
/// out a bit at a time by carry-save addition, each step of which takes in two bitmaps.
#[derive(Debug, Default)]
pub struct Adder {
    /// The carries into one bit, and out of it.
    carries: [Vec<Aligned>; 2],
}

#[derive(Clone, Debug)]
#[repr(align(64))]
struct Aligned(Lanes);

impl Adder {
    /// The lanes in which the weights of the bitmaps that have the lane add up to more than `threshold`.
    pub fn sums_above(&mut self, isa: Isa, threshold: u32, weighted: &[(u32, &Lanes)]) -> Lanes {
        #[inline(always)]
        fn kernel<S: Simd>(
            _: S,
            adder: &mut Adder,
            threshold: u32,
            weighted: &[(u32, &Lanes)],
        ) -> Lanes {
            let ([carries_in, carries_out], mut carried) = (&mut adder.carries, 0);
            for bit in 0..u32::BITS - threshold.leading_zeros() {
                // Each sum starts at the threshold's complement, so the wanted lanes overflow.
                let mut sum = Aligned([u64::from(threshold >> bit & 1).wrapping_sub(1); _]);
                let with_bit = weighted.iter().filter(|it| it.0 >> bit & 1 == 1).map(|it| it.1);
                let mut inputs = carries_in[..carried].iter().map(|it| &it.0).chain(with_bit);
                carried = 0;
                while let Some(one) = inputs.next() {
                    let other = inputs.next().unwrap_or(&[0; _]);
                    add(&mut sum.0, one, other, &mut carries_out[carried].0);
                    carried += 1;
                }
                std::mem::swap(carries_in, carries_out);
            }
            let heavy = weighted.iter().filter(|it| it.0 > threshold).map(|it| it.1);
            let mut above: Lanes = [0; _];
            for lanes in carries_in[..carried].iter().map(|it| &it.0).chain(heavy) {
                for at in 0..above.len() {
                    above[at] |= lanes[at];
                }
            }
            above
        }
        for carries in &mut self.carries {
            carries.resize_with(carries.len().max(weighted.len()), || Aligned([0; _]));
        }
        let adder = self;
        dispatch!(isa, kernel(adder: &mut Adder, threshold: u32, weighted: &[(u32, &Lanes)]) -> Lanes)
    }
}

/// A full adder in each lane.
#[inline(always)]
fn add(sum: &mut Lanes, one: &Lanes, other: &Lanes, carry: &mut Lanes) {
    for at in 0..sum.len() {
        let odd = one[at] ^ other[at];
        carry[at] = sum[at] & odd | one[at] & other[at];
        sum[at] ^= odd;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_of_weights_is_compared_rightly_on_every_level() {
        const WEIGHTS: [u32; 11] = [0, 1, 2, 3, 16, 48, 255, 256, 1000, 70_000, 1 << 31];
        let lanes = |has: &dyn Fn(usize) -> bool| -> Lanes {
            std::array::from_fn(|word| {
                (0..64).map(|bit| u64::from(has(64 * word + bit)) << bit).sum()
            })
        };
        // A lane's number says which of the weights it has.
        let bitmaps = Vec::from_iter((0..11).map(|nth| lanes(&|lane| lane >> nth & 1 == 1)));
        let sum =
            |lane: usize| (0..11).map(|nth| WEIGHTS[nth] * (lane >> nth & 1) as u32).sum::<u32>();
        let weighted = Vec::from_iter(WEIGHTS.into_iter().zip(&bitmaps));
        for &isa in Isa::supported() {
            assert_eq!(count_common(isa, &bitmaps[0], &bitmaps[9]), 2048);
            for threshold in [0, 1, 15, 16, 255, 256, 1300, 70_255, 1 << 31, u32::MAX] {
                let expected = lanes(&|lane| sum(lane) > threshold);
                assert_eq!(
                    Adder::default().sums_above(isa, threshold, &weighted),
                    expected,
                    "{isa:?} {threshold}"
                );
            }
        }
    }
}
