//! Bulky bytes that are stored with an entry, which names them piece by piece.

use std::ops::Range;

use bytes::Bytes;
use cellsync_protocol::Digest;
use object_store::PutPayload;
use serde::{Deserialize, Serialize};

/// A body that is being put together. Nothing is copied.
#[derive(Default)]
pub struct Body {
    pub(super) chunks: Vec<Bytes>,
    pub(super) len: u64,
}

/// Names a range of a [`Body`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub(super) offset: u64,
    pub len: u64,
    digest: Digest,
}

impl Body {
    /// Adds `chunks`, end to end, as one piece.
    pub fn push(&mut self, chunks: impl IntoIterator<Item = Bytes>) -> Piece {
        let (offset, mut hasher) = (self.len, blake3::Hasher::new());
        for chunk in chunks {
            hasher.update(&chunk);
            self.len += chunk.len() as u64;
            self.chunks.push(chunk);
        }
        let mut digest = Digest::default();
        hasher.finalize_xof().fill(&mut digest.0);
        Piece { offset, len: self.len - offset, digest }
    }

    pub fn chunks(&self) -> &[Bytes] {
        &self.chunks
    }

    /// Cuts it into objects of `size`, and a last that may be shorter.
    pub(super) fn into_stripes(self, size: usize) -> Vec<PutPayload> {
        let mut stripes = vec![Vec::new(); (self.len as usize).div_ceil(size)];
        let mut offset = 0;
        for mut chunk in self.chunks {
            while !chunk.is_empty() {
                let len = chunk.len().min(size - offset % size);
                stripes[offset / size].push(chunk.split_to(len));
                offset += len;
            }
        }
        stripes.into_iter().map(PutPayload::from_iter).collect()
    }
}

impl Piece {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.len
    }

    /// Follows its body to a place after `bytes` of something else.
    pub fn move_by(&mut self, bytes: u64) {
        self.offset += bytes;
    }

    /// Whether these are its bytes.
    pub fn is(&self, bytes: &[u8]) -> bool {
        Digest::of(bytes) == self.digest
    }

    /// Its bytes, if they are intact, out of the part of its body that starts at `start`.
    pub(super) fn cut(&self, body: &Bytes, start: u64) -> Option<Bytes> {
        let bytes = body.get((self.offset - start) as usize..)?.get(..self.len as usize)?;
        self.is(bytes).then(|| body.slice_ref(bytes))
    }
}
