//! How much memory a process has for its indexes.

/// What the rest of the process, and other processes, leave for mapped files and for
/// [`crate::AnonymousMemory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// Indexes whose rooms name the same machine share one.
    pub machine: usize,
    /// For both together. It doesn't change with how much of either there is.
    pub bytes: u64,
    /// For anonymous memory alone. It is less if the process's mappings have a limit.
    pub anonymous_bytes: u64,
    /// The anonymous memory that there is now, and that the kernel can't take.
    pub pinned_bytes: u64,
    /// And that which it has been offered.
    pub offered_bytes: u64,
}

impl Room {
    /// One of so many `bytes` that has nothing in it.
    pub fn empty(machine: usize, bytes: u64) -> Room {
        Room { machine, bytes, anonymous_bytes: bytes, pinned_bytes: 0, offered_bytes: 0 }
    }

    /// What files can have without pushing offered memory out.
    pub fn cache_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.pinned_bytes + self.offered_bytes)
    }

    /// Whether offered memory gives way to other memory. It doesn't to a limit on mappings.
    pub fn can_reclaim(&self) -> bool {
        self.anonymous_bytes == self.bytes
    }

    /// How much more anonymous memory the process can live with.
    pub fn unpinned_bytes(&self) -> u64 {
        let offered = if self.can_reclaim() { 0 } else { self.offered_bytes };
        self.anonymous_bytes.saturating_sub(self.pinned_bytes + offered)
    }
}
