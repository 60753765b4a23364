//! What can go wrong in an index.

use std::io;

/// The result of an index operation.
pub type Result<T> = std::result::Result<T, Error>;

/// A failed operation. The index stays as it was at its last commit.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk failed or is full.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A record or anchor can't be stored.
    #[error("{0}")]
    Invalid(String),
    /// Stored bytes failed a check.
    #[error("the index is damaged: {0}")]
    Damaged(String),
    /// The disk refused a read in the middle of a change. The next try reads those bytes again first.
    #[error("the disk refused a read of the index")]
    FailedRead,
    /// The files are of a newer format.
    #[error("the index has format {0}, which this build can't read")]
    Format(u32),
}

impl Error {
    /// Whether the remedy is to free space.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Error::Io(error) if is_lack_of_room(error))
    }
}

/// Whether the disk is full, or this user's share of it.
pub(crate) fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(crate) fn damaged_since_check() -> Error {
    Error::Damaged("a table changed on the disk just after it was checked".to_owned())
}
