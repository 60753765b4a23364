//! The inner loops of cellsync, for AVX-512, AVX2, NEON and plain Rust.
//!
//! Every kernel is a safe function that checks its slices' lengths and then runs the version for
//! an [`Isa`]. The scalar version is the reference that tests hold the others to.
#![allow(unsafe_code)]

pub mod bitmaps;
mod cache;
pub mod dense;
mod isa;
pub mod planes;
pub mod signs;
mod simd;
pub mod trellis;

pub use cache::{prefetch, prefetch_ends, prefetch_start};
pub use isa::{Isa, Level};
