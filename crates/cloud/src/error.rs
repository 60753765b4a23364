//! What can go wrong on a node.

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
    /// Stored bytes failed a check.
    #[error("{0}")]
    Damaged(String),
    /// The object store failed. A write's outcome is unknown.
    #[error("the object store failed: {0}")]
    Store(std::sync::Arc<object_store::Error>),
    /// The node's own disk failed.
    #[error("the cache failed: {0}")]
    Cache(std::sync::Arc<std::io::Error>),
}
