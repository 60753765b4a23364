//! Why a sync ends early.

/// A failure of the device's own, which a sync passes on unchanged.
pub type LocalError = Box<dyn std::error::Error + Send + Sync>;

/// Why a sync has given up, or can't start. Whatever it has done is kept.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A URL or a certificate can't be used.
    #[error("{0}")]
    Invalid(String),
    /// The cloud doesn't accept the token.
    #[error("the cloud refused this device's token: {0}")]
    Unauthorized(String),
    /// The cloud's history no longer includes what the device holds of this region.
    #[error(
        "the cloud has lost history of region {0}; the device keeps what it has, and follows the \
         cloud again after an operator runs `cellsync restore`"
    )]
    Forked(String),
    /// The time allowed has passed.
    #[error("the sync timed out")]
    Timeout {
        /// The last thing that went wrong meanwhile.
        cause: Option<String>,
    },
    /// The bytes allowed are used up.
    #[error("the sync used up its byte budget")]
    Budget,
    /// The caller has cancelled it.
    #[error("the sync was cancelled")]
    Cancelled,
    /// The device keeps failing, as on a full disk.
    #[error(transparent)]
    Local(LocalError),
}
