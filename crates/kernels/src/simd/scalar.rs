//! The reference: what each operation means, in plain Rust.

use std::array::from_fn;

use bytemuck::cast;

use super::{LANES, Simd};

#[derive(Clone, Copy)]
pub(crate) struct Scalar;

type Floats = [f32; LANES];
type Ints = [i32; LANES];

impl Simd for Scalar {
    type Floats = Floats;
    type Ints = Ints;
    type PairSums = Ints;

    const SUMS: usize = 2;

    fn add(self, a: Floats, b: Floats) -> Floats {
        from_fn(|i| a[i] + b[i])
    }

    fn sub(self, a: Floats, b: Floats) -> Floats {
        from_fn(|i| a[i] - b[i])
    }

    fn mul(self, a: Floats, b: Floats) -> Floats {
        from_fn(|i| a[i] * b[i])
    }

    fn mul_add(self, a: Floats, b: Floats, c: Floats) -> Floats {
        from_fn(|i| libm::fmaf(a[i], b[i], c[i]))
    }

    fn min(self, a: Floats, b: Floats) -> Floats {
        from_fn(|i| a[i].min(b[i]))
    }

    fn swap<const GAP: usize>(self, a: Floats) -> Floats {
        from_fn(|i| a[i ^ GAP])
    }

    fn at_most(self, a: Floats, b: Floats) -> u16 {
        (0..LANES).map(|i| u16::from(a[i] <= b[i]) << i).sum()
    }

    fn to_floats(self, a: Ints) -> Floats {
        a.map(|lane| lane as f32)
    }

    fn graft<const BYTE: usize>(self, base: Floats, a: Ints) -> Floats {
        from_fn(|i| f32::from_bits(base[i].to_bits() | u32::from(a[i].to_ne_bytes()[BYTE]) << 8))
    }

    fn dot4(self, sums: Ints, a: Ints, b: Ints) -> Ints {
        let [a, b]: [[[i8; 4]; LANES]; 2] = cast([a, b]);
        from_fn(|i| (0..4).fold(sums[i], |sum, j| sum + i32::from(a[i][j]) * i32::from(b[i][j])))
    }

    fn dot2(self, sums: Ints, a: Ints, b: Ints) -> Ints {
        let [a, b]: [[[i16; 2]; LANES]; 2] = cast([a, b]);
        from_fn(|i| (0..2).fold(sums[i], |sum, j| sum + i32::from(a[i][j]) * i32::from(b[i][j])))
    }

    fn mul_fractions(self, a: Ints, b: Ints) -> Ints {
        let [a, b]: [[i16; 32]; 2] = cast([a, b]);
        cast::<[i16; 32], _>(from_fn(|i| {
            ((i32::from(a[i]) * i32::from(b[i]) + (1 << 14)) >> 15) as i16
        }))
    }

    fn rearrange(self, a: Ints, shift: u32, keep: u32, flip: u32) -> Ints {
        a.map(|lane| ((lane as u32) << shift & keep ^ flip) as i32)
    }

    fn look_up(self, table: [u8; 16], numbers: Ints) -> Ints {
        cast(cast::<_, [u8; 64]>(numbers).map(|number| table[usize::from(number)]))
    }

    fn spread(self, low: [u64; 2], high: &[[u8; 8]]) -> Ints {
        let high = high.iter().take(6).map(|&plane| u64::from_le_bytes(plane));
        let mut bytes = [0u8; 64];
        for (p, plane) in low.into_iter().chain(high).enumerate() {
            for (i, byte) in bytes.iter_mut().enumerate() {
                *byte |= ((plane >> i) as u8 & 1) << p;
            }
        }
        cast(bytes)
    }
}
