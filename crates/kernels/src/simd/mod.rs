//! A 64-byte vector on every instruction set, so that a kernel's logic is written once.
//!
//! Each operation gives the same bits everywhere, and so does every kernel built from them.
//! Kernels are `#[inline(always)]` and use no closures: a function that isn't inlined into
//! [`dispatch!`] would be compiled without the instructions.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512;
#[cfg(target_arch = "aarch64")]
pub(crate) mod neon;
pub(crate) mod scalar;

use bytemuck::{Pod, cast};

/// Floats in a vector.
pub(crate) const LANES: usize = 16;

/// Adding this to a small number leaves it, rounded, in the low bits of the sum.
pub(crate) const ROUNDER: f32 = (3 << 22) as f32;

/// A value of an implementing type proves that the processor has its instructions.
pub(crate) trait Simd: Copy {
    /// Sixteen floats.
    type Floats: Pod;
    /// Sixteen 32-bit integers, or their 32 halves or 64 bytes.
    type Ints: Pod;
    /// The running sums of [`Simd::dot2`], in the form that is quickest to add to.
    type PairSums: Pod;

    /// How many running sums fit in registers, with room for their operands.
    const SUMS: usize;
    /// What [`Simd::dot4`] needs added to each byte of its first factor.
    const BIAS: u8 = 0;

    fn add(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn sub(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn mul(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// `a * b + c`, rounded once.
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;
    /// Neither may be NaN.
    fn min(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// Lane `i` takes lane `i ^ GAP`, where `GAP` is 1, 2, 4 or 8.
    fn swap<const GAP: usize>(self, a: Self::Floats) -> Self::Floats;
    /// Bit `i` tells whether lane `i` of `a` is at most that of `b`.
    fn at_most(self, a: Self::Floats, b: Self::Floats) -> u16;
    fn to_floats(self, a: Self::Ints) -> Self::Floats;
    /// `base`, whose bits 8 to 15 are clear, with byte `BYTE` of each lane of `a` there.
    fn graft<const BYTE: usize>(self, base: Self::Floats, a: Self::Ints) -> Self::Floats;
    /// Adds to each lane the products of its four bytes in `biased` and in `b`. Before the bias
    /// both are from -127 to 127.
    fn dot4(self, sums: Self::Ints, biased: Self::Ints, b: Self::Ints) -> Self::Ints;
    /// Adds to each lane the products of its two signed halves in `a` and in `b`.
    fn dot2(self, sums: Self::PairSums, a: Self::Ints, b: Self::Ints) -> Self::PairSums;
    /// The sum of each lane.
    #[inline(always)]
    fn lane_sums(self, sums: Self::PairSums) -> Self::Ints {
        cast(sums)
    }
    /// The rounded products of halves that count `2^-15`. None may be -1.
    fn mul_fractions(self, a: Self::Ints, b: Self::Ints) -> Self::Ints;
    /// `(a << shift & keep) ^ flip`, for each lane.
    fn rearrange(self, a: Self::Ints, shift: u32, keep: u32, flip: u32) -> Self::Ints;
    /// Each byte of `numbers`, which is under 16, picks one from the `table`.
    fn look_up(self, table: [u8; 16], numbers: Self::Ints) -> Self::Ints;
    /// Bit `p` of byte `i` is bit `i` of plane `p`, where the planes are `low` and then the first
    /// six of `high` (little-endian). Missing planes are zero.
    fn spread(self, low: [u64; 2], high: &[[u8; 8]]) -> Self::Ints;
    /// [`Simd::spread`] of four planes.
    #[inline(always)]
    fn spread_four(self, [first, second, high @ ..]: &[[u8; 8]; 4]) -> Self::Ints {
        self.spread([u64::from_le_bytes(*first), u64::from_le_bytes(*second)], high)
    }

    #[inline(always)]
    fn load(self, values: &[f32; LANES]) -> Self::Floats {
        cast(*values)
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Floats {
        cast([value; LANES])
    }

    #[inline(always)]
    fn sum(self, a: Self::Floats) -> f32 {
        let a = self.add(a, self.swap::<8>(a));
        let a = self.add(a, self.swap::<4>(a));
        let a = self.add(a, self.swap::<2>(a));
        cast::<_, [f32; LANES]>(self.add(a, self.swap::<1>(a)))[0]
    }

    #[inline(always)]
    fn sum4(self, [a, b, c, d]: [Self::Floats; 4]) -> f32 {
        self.sum(self.add(self.add(a, b), self.add(c, d)))
    }

    #[inline(always)]
    fn least(self, a: Self::Floats) -> f32 {
        let a = self.min(a, self.swap::<8>(a));
        let a = self.min(a, self.swap::<4>(a));
        let a = self.min(a, self.swap::<2>(a));
        cast::<_, [f32; LANES]>(self.min(a, self.swap::<1>(a)))[0]
    }
}

/// For [`Simd::graft`]: a shuffle of 16 bytes that moves byte `byte` of each lane to its second
/// byte. The other indices are out of range, which every instruction set reads as "none".
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
const fn graft_shuffle(byte: usize) -> [u32; 4] {
    let first = 0xffff_00ff | (byte as u32) << 8;
    [first, first + 0x400, first + 0x800, first + 0xc00]
}

/// Four vectors: the unit that every point's width is a multiple of.
pub(crate) type Block = [[f32; LANES]; 4];

/// Panics unless `values` is whole blocks.
#[inline(always)]
pub(crate) fn blocks(values: &[f32]) -> &[Block] {
    bytemuck::cast_slice(values)
}

/// Panics unless `values` is whole blocks.
#[inline(always)]
pub(crate) fn blocks_mut(values: &mut [f32]) -> &mut [Block] {
    bytemuck::cast_slice_mut(values)
}

/// Calls `kernel(simd, arguments..)`, compiled for the instructions of `isa`.
macro_rules! dispatch {
    ($isa:expr, $kernel:ident($($name:ident: $type:ty),*) $(-> $out:ty)?) => {{
        use $crate::{Level, simd};
        #[cfg(target_arch = "x86_64")]
        #[target_feature(enable = "avx2,fma,bmi2,popcnt")]
        fn avx2($($name: $type),*) $(-> $out)? {
            $kernel(simd::avx2::Avx2::new(), $($name),*)
        }
        #[cfg(target_arch = "x86_64")]
        #[target_feature(enable = "bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl")]
        #[target_feature(enable = "avx512vbmi,avx512vnni,gfni")]
        fn avx512($($name: $type),*) $(-> $out)? {
            $kernel(simd::avx512::Avx512::new(), $($name),*)
        }
        #[cfg(target_arch = "aarch64")]
        #[target_feature(enable = "dotprod")]
        fn neon_dot($($name: $type),*) $(-> $out)? {
            $kernel(simd::neon::Neon::with_dot_product(), $($name),*)
        }
        #[inline(never)]
        fn scalar($($name: $type),*) $(-> $out)? {
            $kernel(simd::scalar::Scalar, $($name),*)
        }
        match $isa.level() {
            Level::Scalar => scalar($($name),*),
            // SAFETY: an `Isa` of this level exists only if the processor has its features.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { avx2($($name),*) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { avx512($($name),*) },
            #[cfg(target_arch = "aarch64")]
            Level::Neon => $kernel(simd::neon::Neon::BASELINE, $($name),*),
            // SAFETY: as above.
            #[cfg(target_arch = "aarch64")]
            Level::NeonDot => unsafe { neon_dot($($name),*) },
        }
    }};
}
pub(crate) use dispatch;

/// Implements methods whose bodies are intrinsics that touch no memory.
macro_rules! intrinsics {
    ($(
        fn $name:ident $(<const $constant:ident>)? ($($arg:ident: $type:ty),*) -> $out:ty $body:block
    )*) => {$(
        #[inline(always)]
        fn $name $(<const $constant: usize>)? (self, $($arg: $type),*) -> $out {
            // SAFETY: `self` proves that the processor has the instructions.
            unsafe { $body }
        }
    )*};
}
pub(crate) use intrinsics;
