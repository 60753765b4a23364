//! What can go wrong on a node.

use std::sync::Arc;

/// The result of a node's operation.
pub type Result<T> = std::result::Result<T, Error>;

/// A failure, by what the caller should do about it.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The request is wrong. Nothing has changed.
    #[error("{0}")]
    Invalid(String),
    /// It names something that doesn't exist.
    #[error("{0}")]
    NotFound(String),
    /// It contradicts what is stored. Nothing has changed.
    #[error("{0}")]
    Conflict(String),
    /// It names something that has been collected.
    #[error("{0}")]
    Gone(String),
    /// The node has too much to do, or lost its place. A write's outcome is unknown. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// Stored bytes failed a check.
    #[error("{0}")]
    Damaged(String),
    /// The object store failed. A write's outcome is unknown.
    #[error("the object store failed: {0}")]
    Store(Arc<object_store::Error>),
    /// The node's own disk failed.
    #[error("the cache failed: {0}")]
    Cache(Arc<std::io::Error>),
}

impl Error {
    /// A wrong request, with `cause` as the message.
    pub(crate) fn invalid(cause: impl ToString) -> Error {
        Error::Invalid(cause.to_string())
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Error {
        Error::Store(Arc::new(error))
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::Cache(Arc::new(error))
    }
}
