//! Which instructions this processor has.

use std::sync::LazyLock;

/// A family of instructions that kernels are written for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    /// Plain Rust.
    Scalar,
    /// AVX2 with FMA, F16C and BMI2.
    #[cfg(target_arch = "x86_64")]
    Avx2,
    /// All of `Avx2`, and AVX-512 F, BW, DQ, VL, VBMI, VBMI2 and VNNI, and GFNI.
    #[cfg(target_arch = "x86_64")]
    Avx512,
    /// Baseline NEON.
    #[cfg(target_arch = "aarch64")]
    Neon,
    /// NEON with the dot product instructions.
    #[cfg(target_arch = "aarch64")]
    NeonDot,
}

/// Proof that this processor runs a [`Level`]. Only detection makes one, so kernels can be safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isa(Level);

static SUPPORTED: LazyLock<Vec<Isa>> = LazyLock::new(|| detect().into_iter().map(Isa).collect());

impl Isa {
    /// The reference that every processor runs.
    pub const SCALAR: Isa = Isa(Level::Scalar);

    /// The fastest level that this processor runs.
    #[inline]
    pub fn best() -> Isa {
        SUPPORTED[SUPPORTED.len() - 1]
    }

    /// Every level that this processor runs, slowest first.
    pub fn supported() -> &'static [Isa] {
        &SUPPORTED
    }

    /// Runs plain Rust that is compiled for this level's vectors, as far as it is inlined into `work`.
    /// No result differs by level.
    #[inline(always)]
    pub fn widen<T>(self, work: impl FnOnce() -> T) -> T {
        #[cfg(target_arch = "x86_64")]
        {
            #[target_feature(enable = "avx2,fma,bmi2,popcnt")]
            fn avx2<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
            #[target_feature(enable = "bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl")]
            fn avx512<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
            match self.0 {
                // SAFETY: an `Isa` of this level exists only if the processor has its features.
                Level::Avx2 => return unsafe { avx2(work) },
                // SAFETY: as above.
                Level::Avx512 => return unsafe { avx512(work) },
                Level::Scalar => {}
            }
        }
        work()
    }

    /// The level that this value vouches for.
    #[inline]
    pub fn level(self) -> Level {
        self.0
    }
}

fn detect() -> Vec<Level> {
    let mut levels = vec![Level::Scalar];
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! has {
            ($($feature:tt),+) => { $(is_x86_feature_detected!($feature))&&+ };
        }
        if has!("avx2", "fma", "f16c", "bmi2", "popcnt") {
            levels.push(Level::Avx2);
            if has!("avx512f", "avx512bw", "avx512dq", "avx512vl")
                && has!("avx512vbmi", "avx512vbmi2", "avx512vnni", "gfni")
            {
                levels.push(Level::Avx512);
            }
        }
    }
    #[cfg(target_arch = "aarch64")]
    {
        levels.push(Level::Neon);
        if std::arch::is_aarch64_feature_detected!("dotprod") {
            levels.push(Level::NeonDot);
        }
    }
    levels
}
