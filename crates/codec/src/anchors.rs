//! The immutable points that codes are measured from.

use bytes::Bytes;

use crate::Space;

/// An anchor's number in its region.
pub type AnchorId = u32;

/// Bytes that are no code or anchor of this space, or that name a missing anchor.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed code")]
pub struct CodeError;

/// A region's anchors: all that its codes need to be read. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Anchors {
    space: Space,
}

impl Anchors {
    /// None yet.
    pub fn new(space: Space) -> Anchors {
        Anchors { space }
    }

    /// The space that they lie in.
    pub fn space(&self) -> &Space {
        &self.space
    }

    /// Adds or replaces one. An anchor may be measured from another with a lower id.
    pub fn insert(&mut self, id: AnchorId, anchor: Bytes) -> Result<(), CodeError> {
        todo!()
    }

    /// Forgets one.
    pub fn remove(&mut self, id: AnchorId) {
        todo!()
    }

    /// One anchor's bytes.
    pub fn get(&self, id: AnchorId) -> Option<&Bytes> {
        todo!()
    }

    /// All of them, by rising id.
    pub fn iter(&self) -> impl Iterator<Item = (AnchorId, &Bytes)> {
        std::iter::empty()
    }

    /// A hash of all ids and contents.
    pub fn digest(&self) -> u64 {
        todo!()
    }

    /// Accepts exactly the codes that can be decoded and scored.
    pub fn check(&self, code: &[u8]) -> Result<(), CodeError> {
        todo!()
    }

    /// The anchors that `code` needs, directly or through another.
    pub fn needed_by(&self, code: &[u8]) -> impl Iterator<Item = AnchorId> {
        std::iter::empty()
    }

    /// Writes the point that `code` stands for.
    pub fn decode(&self, code: &[u8], point: &mut [f32]) -> Result<(), CodeError> {
        todo!()
    }
}
