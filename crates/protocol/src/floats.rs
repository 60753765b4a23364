//! Lossless packing of vectors for upload.
//!
//! An embedding's exponents take few values, while its mantissas are noise. Splitting the floats
//! into byte planes lets an entropy coder see that, and saves about a sixth.

use std::cell::RefCell;

use half::f16;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, MAGICNUMBER};

use crate::{Dtype, WireError};

/// How a compressed plane starts.
const ZSTD_MAGIC: [u8; 4] = MAGICNUMBER.to_le_bytes();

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
        PackedVectors::pack_with(values, dtype, |plane| {
            let coded = entropy_code(&plane);
            if coded.len() < plane.len() || plane.starts_with(&ZSTD_MAGIC) { coded } else { plane }
        })
    }

    fn pack_with(values: &[f32], dtype: Dtype, code: fn(Vec<u8>) -> Vec<u8>) -> PackedVectors {
        let words: Vec<u32> = match dtype {
            // With the sign moved to the bottom, the top byte is exactly the exponent.
            Dtype::F32 => values.iter().map(|x| x.to_bits().rotate_left(1)).collect(),
            Dtype::F16 => values.iter().map(|&x| f16::from_f32(x).to_bits().into()).collect(),
        };
        let plane =
            |byte| Plane(code(words.iter().map(|word| (word >> (8 * byte)) as u8).collect()));
        PackedVectors { planes: (0..value_bytes(dtype)).map(plane).collect() }
    }

    /// Unpacks exactly `count` values.
    pub fn unpack(&self, count: usize, dtype: Dtype) -> Result<Vec<f32>, WireError> {
        const MISFIT: WireError = WireError::Malformed("its vectors don't fit the collection");
        if self.planes.len() != value_bytes(dtype) {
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
        Ok(match dtype {
            Dtype::F32 => words.into_iter().map(|w| f32::from_bits(w.rotate_right(1))).collect(),
            Dtype::F16 => words.into_iter().map(|w| f16::from_bits(w as u16).to_f32()).collect(),
        })
    }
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
