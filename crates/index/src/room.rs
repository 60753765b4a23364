//! The disk space that an index leaves to its owner.

/// The free space that upkeep leaves alone, when it only makes search quick.
#[derive(Clone, Copy, Debug)]
pub struct OwnersRoom {
    /// It is left in any case, beside the rest.
    pub margin_bytes: u64,
    /// What the owner would like to have.
    pub wanted_bytes: u64,
}

impl OwnersRoom {
    /// What it wants, or half of what would be `free` without the bytes that the index has `taken`.
    pub fn share(self, free: u64, taken: u64) -> u64 {
        self.wanted_bytes.min(free.saturating_add(taken) / 2)
    }

    /// How much more the index may take.
    pub(crate) fn spare_bytes(self, free: u64, taken: u64) -> u64 {
        free.saturating_sub(self.margin_bytes).saturating_sub(self.share(free, taken))
    }
}
