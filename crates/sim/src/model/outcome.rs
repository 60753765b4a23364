//! What is known about when and where a batch of writes took effect.

use std::ops::RangeInclusive;

use tokio::time::Instant;

use super::{Mode, Tag};

/// Whether a tablet's disk has a write of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Saved {
    Yes,
    /// The call failed.
    Maybe,
    /// It may have stopped searching it, for damage, for newer held captures or with its region,
    /// but must upload it.
    Released,
    /// The disk has gone back to before it.
    No,
}

/// How far a capture has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Upload {
    Unsent(Tag),
    /// It may have been confirmed.
    Sent,
    /// And then its tablet left the region.
    LeftBehind,
}

pub(super) const NEVER: u64 = u64::MAX;

/// What is known about one batch.
#[derive(Debug)]
pub(super) struct Outcome {
    /// The bounds of its version.
    pub versions: RangeInclusive<u64>,
    pub confirmed: bool,
    /// It was logged no earlier.
    pub made_at: Instant,
    /// For a tablet's write.
    pub author: Option<(String, Saved)>,
    /// For a capture.
    pub upload: Option<Upload>,
    /// If a retry may have saved the capture anew, the number of the first batch after that.
    pub retried_before: Option<usize>,
    /// What the region did with it. A held capture makes no version, and any other write is shared.
    pub mode: Mode,
}

impl Outcome {
    pub fn is_by(&self, tablet: &str) -> bool {
        self.author.as_ref().is_some_and(|(author, _)| author == tablet)
    }

    pub fn saved_on(&self, viewer: Option<&str>) -> Saved {
        match &self.author {
            Some((author, Saved::Released)) if viewer == Some(author) => Saved::Maybe,
            Some((author, saved)) if viewer == Some(author) => *saved,
            _ => Saved::No,
        }
    }

    pub fn is_sent(&self) -> bool {
        matches!(self.upload, Some(Upload::Sent | Upload::LeftBehind))
    }

    pub fn release(&mut self) {
        if let Some((_, saved @ Saved::Yes)) = &mut self.author {
            *saved = Saved::Released;
        }
    }

    pub fn is_on_disk(&self) -> bool {
        matches!(self.author, Some((_, Saved::Yes | Saved::Released)))
    }

    pub fn is_settled(&self) -> bool {
        self.confirmed || *self.versions.end() != NEVER
    }
}
