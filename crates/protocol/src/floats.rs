//! Lossless packing of vectors for upload.
//!
//! An embedding's exponents take few values, while its mantissas are noise. Splitting the floats
//! into byte planes lets an entropy coder see that, and saves about a sixth.
//!
//! Half precision would blur some vectors, such as those with a large offset, and under l2 any. Their
//! *remainders*, which are what single precision has more, follow the first plane in a skippable frame
//! of zstd's. Releases before 0.4.0 pass over that, and so read the rounded values.

use std::cell::RefCell;

use cellsync_codec::Metric;
use half::f16;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, MAGIC_SKIPPABLE_START, MAGICNUMBER, find_frame_compressed_size};

use crate::{Collection, Dtype, WireError};

/// How a compressed plane starts.
const ZSTD_MAGIC: [u8; 4] = MAGICNUMBER.to_le_bytes();
const SKIPPABLE_MAGIC: [u8; 4] = MAGIC_SKIPPABLE_START.to_le_bytes();

/// Rounding blurs a vector if its error is over this share of the values' deviation. An embedding's
/// is a fifth of that.
const MOST_BLUR: f64 = 1e-3;
/// Added to a remainder, so that a usual one has two bytes of zeros.
const REMAINDER_BIAS: u32 = 1 << 12;

thread_local! {
    // Making either asks the processor for its features, which is slow in a virtual machine.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(compressor().expect("its parameters are valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Some vectors' values, end to end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct PackedVectors {
    /// One plane for each byte of a value, lowest first. It is compressed if it starts with `ZSTD_MAGIC`.
    planes: Vec<Plane>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
struct Plane(
    #[serde(with = "serde_bytes")]
    #[cbor(with = "minicbor::bytes")]
    Vec<u8>,
);

impl PackedVectors {
    /// Packs `values` at the precision of `dtype`, with every plane compressed.
    pub fn pack(values: &[f32], dtype: Dtype) -> PackedVectors {
        PackedVectors::pack_with(values, dtype, |plane| entropy_code(&plane))
    }

    /// Packs `values` for a [frame of format 2](crate::v2::Frame). A plane of noise stays as it is,
    /// which saves about ten bytes, and which 0.2.0 can't read.
    pub fn pack_tightly(values: &[f32], dtype: Dtype) -> PackedVectors {
        PackedVectors::pack_with(values, dtype, entropy_code_if_shorter)
    }

    /// [`PackedVectors::pack_tightly`], with the remainders of the vectors that need them.
    pub fn pack_captures(
        values: &[f32],
        Collection { dim, dtype, metric, .. }: &Collection,
    ) -> PackedVectors {
        let mut packed = PackedVectors::pack_tightly(values, *dtype);
        // Under l2, any vector may have neighbours that differ by less than half precision's steps.
        let goes_whole = |vector: &[f32]| *metric == Metric::L2 || is_blurred(vector);
        if *dtype == Dtype::F32 || !values.chunks(*dim).any(goes_whole) {
            return packed;
        }
        let remainders = values.chunks(*dim).flat_map(|vector| {
            let is_needed = goes_whole(vector);
            vector.iter().map(move |&value| {
                let remainder = value.to_bits().wrapping_sub(rounded(value).to_bits());
                REMAINDER_BIAS.wrapping_add(if is_needed { remainder } else { 0 })
            })
        });
        let remainders =
            PackedVectors::of_words(&Vec::from_iter(remainders), 4, entropy_code_if_shorter);
        let skipped = postcard::to_stdvec(&remainders).expect("plain data");
        let Plane(first) = &mut packed.planes[0];
        if !first.starts_with(&ZSTD_MAGIC) {
            *first = entropy_code(first);
        }
        first.extend([SKIPPABLE_MAGIC, (skipped.len() as u32).to_le_bytes()].as_flattened());
        first.extend(skipped);
        packed
    }

    fn pack_with(values: &[f32], dtype: Dtype, code: fn(Vec<u8>) -> Vec<u8>) -> PackedVectors {
        let words: Vec<u32> = match dtype {
            // With the sign moved to the bottom, the top byte is exactly the exponent.
            Dtype::F32 => values.iter().map(|x| x.to_bits().rotate_left(1)).collect(),
            Dtype::F16 => values.iter().map(|&x| f16::from_f32(x).to_bits().into()).collect(),
        };
        PackedVectors::of_words(&words, value_bytes(dtype), code)
    }

    fn of_words(words: &[u32], planes: usize, code: fn(Vec<u8>) -> Vec<u8>) -> PackedVectors {
        let plane =
            |byte| Plane(code(words.iter().map(|word| (word >> (8 * byte)) as u8).collect()));
        PackedVectors { planes: (0..planes).map(plane).collect() }
    }

    /// Unpacks exactly `count` values.
    pub fn unpack(&self, count: usize, dtype: Dtype) -> Result<Vec<f32>, WireError> {
        let words = self.words(count, value_bytes(dtype))?.into_iter();
        if dtype == Dtype::F32 {
            return Ok(words.map(|word| f32::from_bits(word.rotate_right(1))).collect());
        }
        let mut values = Vec::from_iter(words.map(|word| f16::from_bits(word as u16).to_f32()));
        // An earlier release logs remainders unchecked, so bad ones must do no harm.
        for (value, remainder) in values.iter_mut().zip(self.remainders(count).unwrap_or_default())
        {
            let exact = f32::from_bits(
                value.to_bits().wrapping_add(remainder.wrapping_sub(REMAINDER_BIAS)),
            );
            if value.is_finite() && rounded(exact).to_bits() == value.to_bits() {
                *value = exact;
            }
        }
        Ok(values)
    }

    fn remainders(&self, count: usize) -> Option<Vec<u32>> {
        let Plane(first) = self.planes.first().filter(|plane| plane.0.starts_with(&ZSTD_MAGIC))?;
        let rest = first.get(find_frame_compressed_size(first).ok()?..)?;
        let skipped = rest.strip_prefix(&SKIPPABLE_MAGIC)?.get(size_of::<u32>()..)?;
        // Its own type would take any number of planes.
        let (4u8, planes) = postcard::from_bytes::<(u8, [Plane; 4])>(skipped).ok()? else {
            return None;
        };
        PackedVectors { planes: planes.into() }.words(count, 4).ok()
    }

    fn words(&self, count: usize, planes: usize) -> Result<Vec<u32>, WireError> {
        const MISFIT: WireError = WireError::Malformed("its vectors don't fit the collection");
        if self.planes.len() != planes {
            return Err(MISFIT);
        }

        let mut words = vec![0u32; count];
        let mut bytes = vec![0u8; count];
        for (byte, Plane(plane)) in self.planes.iter().enumerate() {
            let mut plane = &plane[..];
            if plane.starts_with(&ZSTD_MAGIC) {
                let unpacked = DECOMPRESSOR
                    .with_borrow_mut(|zstd| zstd.decompress_to_buffer(plane, &mut bytes[..]));
                plane = &bytes[..unpacked.map_err(|_| MISFIT)?];
            }
            if plane.len() != count {
                return Err(MISFIT);
            }
            for (word, &value) in words.iter_mut().zip(plane) {
                *word |= u32::from(value) << (8 * byte);
            }
        }
        Ok(words)
    }
}

fn rounded(value: f32) -> f32 {
    f16::from_f32(value).to_f32()
}

fn is_blurred(vector: &[f32]) -> bool {
    let mean = vector.iter().copied().map(f64::from).sum::<f64>() / vector.len() as f64;
    let (mut errors, mut deviations) = (0.0, 0.0);
    for &value in vector {
        let (error, deviation) = (f64::from(value - rounded(value)), f64::from(value) - mean);
        errors += error * error;
        deviations += deviation * deviation;
    }
    errors > MOST_BLUR * MOST_BLUR * deviations
}

fn entropy_code_if_shorter(plane: Vec<u8>) -> Vec<u8> {
    let coded = entropy_code(&plane);
    if coded.len() < plane.len() || plane.starts_with(&ZSTD_MAGIC) { coded } else { plane }
}

fn value_bytes(dtype: Dtype) -> usize {
    match dtype {
        Dtype::F32 => 4,
        Dtype::F16 => 2,
    }
}

/// Compresses bytes that are skewed but independent.
pub(crate) fn entropy_code(bytes: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("writing to memory can't fail")
}

fn compressor() -> std::io::Result<Compressor<'static>> {
    let mut zstd = Compressor::new(1)?;
    // A match that occurs by chance costs more than its literals, so look for as few as possible.
    zstd.set_parameter(CParameter::MinMatch(7))?;
    zstd.set_parameter(CParameter::HashLog(6))?;
    Ok(zstd)
}
