//! Captures whose vectors are still as their device packed them.
//!
//! A megabyte of frames can unpack to gigabytes, so a slot can't always be unpacked at once.

use std::sync::Arc;

use cellsync_protocol::v2::VectorHash;
use cellsync_protocol::{Collection, Dtype, PackedVectors};
use cellsync_store::{Error, Result};

use super::RawRecord;

/// The vectors of one frame.
#[derive(Debug, PartialEq, Eq)]
pub struct FrameVectors {
    /// Of the frame, to bring its captures together.
    hash: u64,
    count: usize,
    dim: usize,
    dtype: Dtype,
    packed: PackedVectors,
}

impl FrameVectors {
    pub fn new(hash: u64, count: usize, packed: PackedVectors, of: &Collection) -> Arc<Self> {
        Arc::new(FrameVectors { hash, count, dim: of.dim, dtype: of.dtype, packed })
    }

    fn unpack(&self) -> Result<Vec<f32>> {
        let values = self.packed.unpack(self.count * self.dim, self.dtype);
        values.map_err(|error| Error::damaged(format!("logged vectors are unreadable: {error}")))
    }
}

/// A capture, and which of its frame's vectors is its own.
#[derive(Clone, Debug, PartialEq)]
pub struct PackedRecord {
    pub id: String,
    pub payload: String,
    pub frame: Arc<FrameVectors>,
    pub at: usize,
}

impl PackedRecord {
    /// Sorting by it lets [`PackedRecord::unpack_all`] unpack each frame once.
    pub fn frame_order(&self) -> u64 {
        self.frame.hash
    }

    /// Its frame's vectors, and the place of its own among them.
    pub fn vector(&self) -> (Arc<FrameVectors>, usize) {
        (self.frame.clone(), self.at)
    }

    /// The hash of each [`PackedRecord::vector`]. One frame is unpacked at a time.
    pub fn hashes(vectors: Vec<(Arc<FrameVectors>, usize)>) -> Result<Vec<VectorHash>> {
        let mut hashes = Vec::new();
        for of_frame in vectors.chunk_by(|a, b| Arc::ptr_eq(&a.0, &b.0)) {
            let (values, FrameVectors { dim, dtype, .. }) =
                (of_frame[0].0.unpack()?, &*of_frame[0].0);
            hashes.extend(
                of_frame.iter().map(|(_, at)| VectorHash::of(&values[at * dim..][..*dim], *dtype)),
            );
        }
        Ok(hashes)
    }

    pub fn unpack_all(records: Vec<PackedRecord>) -> Result<Vec<RawRecord>> {
        let mut last: Option<(Arc<FrameVectors>, Vec<f32>)> = None;
        let unpack = |PackedRecord { id, payload, frame, at }| {
            let (frame, values) = match last.take().filter(|(known, _)| *known == frame) {
                Some(known) => last.insert(known),
                None => last.insert((frame.clone(), frame.unpack()?)),
            };
            Ok(RawRecord { id, payload, vector: values[at * frame.dim..][..frame.dim].to_vec() })
        };
        records.into_iter().map(unpack).collect()
    }
}
