//! Why a step can fail, and what to do then.

use cellsync_protocol::WireError;

/// The result of a replica's operation.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a step didn't finish. The replica still holds what it held.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The source failed. What arrived is kept: call [`crate::Download::next`] again.
    #[error(transparent)]
    Source(Box<dyn std::error::Error + Send + Sync>),
    /// The source no longer has the step's data: [`crate::Replica::abandon`] it.
    #[error("the cloud no longer keeps this download")]
    Gone,
    /// The source sent something else, which was thrown away: [`crate::Replica::abandon`] the step.
    #[error("a download is unusable: {0}")]
    Wire(#[from] WireError),
    /// The result wasn't the target: begin [`crate::Replica::pending`] if there is one, or poll.
    #[error("the downloaded changes don't lead to the cloud's manifest")]
    Mismatch,
    /// The step doesn't fit its [`crate::Room`], and was thrown away: [`crate::Replica::abandon`] it.
    #[error("region {0} doesn't fit on the disk beside the room kept for captures")]
    TooLarge(String),
    /// The index or its disk failed.
    #[error(transparent)]
    Index(#[from] cellsync_index::Error),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::Index(error.into())
    }
}
