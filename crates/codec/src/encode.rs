//! Choosing an anchor and a width for each point.

use bytes::Bytes;

use crate::{AnchorId, Anchors};

/// The outcome of [`encode_group`].
#[derive(Clone, Debug, Default)]
pub struct Encoded {
    /// One code for each fresh point, in order.
    pub codes: Vec<Vec<u8>>,
    /// New anchors that those codes need, by rising id.
    pub anchors: Vec<(AnchorId, Bytes)>,
    /// Positions of settled codes whose neighbourhood is now too dense for them. To mend one,
    /// encode the group again with its original among the fresh points.
    pub too_coarse: Vec<usize>,
}

impl Encoded {
    /// Moves the new anchors to the ids from `first` on, so that groups can be encoded in parallel.
    pub fn renumber(&mut self, first: AnchorId) {
        todo!()
    }
}

/// Encodes `fresh` points finely enough to tell them from each other and from the `settled` codes
/// of the same group, usually a cell. A group may have any size and shape. New anchors take the
/// ids from `first_free` on.
pub fn encode_group(
    anchors: &Anchors,
    first_free: AnchorId,
    settled: &[&[u8]],
    fresh: &[f32],
) -> Encoded {
    todo!()
}
