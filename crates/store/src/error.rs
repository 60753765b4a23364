//! What can go wrong on a node.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use cellsync_protocol::v2::codes;
use cellsync_server::ApiError;
use futures::FutureExt;
use http::StatusCode;

use crate::Fault;

/// The code of an answer that reports [`Error::Contended`].
pub const CONTENDED: &str = "contended";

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
    /// An earlier copy of the request took effect, and this says why its answer can't be repeated.
    #[error("this request took effect already, and {0}")]
    AnswerLost(String),
    /// It names something that has been collected.
    #[error("{0}")]
    Gone(Fault),
    /// The node has too much to do, or lost its place. A write's outcome is unknown. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// Other nodes keep winning the race for a log. A write's outcome is unknown. Try again.
    #[error("{0}")]
    Contended(String),
    /// The node has no room for the request now. Nothing has changed. Try again.
    #[error("{0}")]
    Overloaded(String),
    /// The store has gone back, or is a backup. Nothing helps but a restore.
    #[error("{0}")]
    RestoreNeeded(String),
    /// Stored bytes failed a check.
    #[error("{0}")]
    Damaged(Fault),
    /// The object store failed. A write's outcome is unknown.
    #[error("the object store failed: {}", without_details(.0))]
    Store(Arc<object_store::Error>),
    /// The node's own disk failed.
    #[error("the cache failed: {0}")]
    Cache(Arc<std::io::Error>),
}

impl Error {
    /// Whether the request was turned down, so that nothing has changed.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Error::Invalid(_) | Error::NotFound(_) | Error::Conflict(_) | Error::Gone(_))
    }

    pub fn no_region(name: &str) -> Error {
        Error::NotFound(format!("there is no region {name}"))
    }

    /// A wrong request, with `cause` as the message.
    pub fn invalid(cause: impl ToString) -> Error {
        Error::Invalid(cause.to_string())
    }

    /// Damage for which no one object is to blame.
    pub fn damaged(cause: String) -> Error {
        Error::Damaged(cause.into())
    }

    /// Something that has been collected, and is no one object.
    pub fn gone(cause: String) -> Error {
        Error::Gone(cause.into())
    }
}

/// The error of a call that was reading slots while a collection took them. [`Error::Gone`] would
/// tell its client that the call was refused for good, and has changed nothing.
pub fn overtaken(error: Error) -> Error {
    match error {
        Error::Gone(cause) => Error::Unavailable(format!("a collection overtook it: {cause}")),
        error => error,
    }
}

/// Turns a panic of `work` into its failure, so that a loop which others rely on outlives a bug.
pub fn catch_panic<T>(work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
    let panicked = |_| Err(Error::Unavailable("the node met a bug: see its log".into()));
    AssertUnwindSafe(work).catch_unwind().map(move |outcome| outcome.unwrap_or_else(panicked))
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

impl From<Error> for ApiError {
    fn from(error: Error) -> ApiError {
        match error {
            Error::Invalid(_) => ApiError::invalid(error),
            Error::NotFound(_) => ApiError::not_found(error),
            Error::Conflict(_) | Error::AnswerLost(_) => ApiError::conflict(error),
            Error::Overloaded(_) => ApiError::overloaded(error),
            Error::Gone(_) => ApiError::gone(error),
            Error::Unavailable(_) => ApiError::unavailable(error),
            Error::Contended(_) => ApiError::new(StatusCode::SERVICE_UNAVAILABLE, CONTENDED, error),
            Error::RestoreNeeded(message) => {
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, codes::RESTORE_NEEDED, message)
            }
            // It names the endpoint and the bucket, and the caller's key may not be checked yet.
            Error::Store(_) => ApiError::unavailable("the object store failed: see the node's log"),
            Error::Damaged(_) | Error::Cache(_) => {
                tracing::error!(%error, "a request failed");
                ApiError::internal(error)
            }
        }
    }
}

/// After its code and message, an S3 error may repeat the request, with its session token.
fn without_details(error: &object_store::Error) -> String {
    error.to_string().split("</Message>").next().unwrap_or_default().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stores_error_keeps_its_cause_and_loses_the_token_that_it_repeats() {
        let body = "<Error><Code>ExpiredToken</Code><Message>It has expired.</Message>\
                    <Token-0>the-token</Token-0></Error>";
        let error = Error::from(object_store::Error::Generic { store: "S3", source: body.into() });
        assert!(error.to_string().ends_with("<Code>ExpiredToken</Code><Message>It has expired."));
    }
}
