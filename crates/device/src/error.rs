//! What can go wrong on a device, grouped by what the caller should do about it.

use std::io;
use std::path::PathBuf;

use cellsync_codec::VectorError;
use cellsync_index::RequestError;
use cellsync_protocol::RecordError;

/// The result of a device's call.
pub type Result<T> = std::result::Result<T, Error>;

/// A failed call. [`Error::kind`] says what to do about it.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// One record of an add, or one id of a delete, breaks a rule.
    #[error("record {index}: {cause}")]
    Record {
        /// Its position in the call, from 0.
        index: usize,
        /// The rule.
        cause: RecordError,
    },
    /// The query vector doesn't fit the collection.
    #[error("the query: {0}")]
    Query(#[from] VectorError),
    /// Some other argument or option is wrong.
    #[error("{0}")]
    Invalid(String),
    /// The id isn't under this device's name.
    #[error("the id {id:?} is not this device's to write: its own start with \"{device}/\"")]
    ForeignId {
        /// The id.
        id: String,
        /// This device's name.
        device: String,
    },
    /// The device already holds a capture with this key and other content.
    #[error("record {index}: {id:?} exists with other content; delete it or use another key")]
    Conflict {
        /// The record's position in the call, from 0.
        index: usize,
        /// Its id.
        id: String,
    },
    /// Two of the device's regions have different records of the id that was asked for.
    #[error("{id:?} is one record in {}, and another in {}; name the region", regions[0], regions[1])]
    Ambiguous {
        /// The id.
        id: String,
        /// Two that have it.
        regions: [String; 2],
    },
    /// The device has no record with the id that a search's `like` names.
    #[error("like: there is no record {0:?}")]
    NoRecord(String),
    /// The token, model, bundle or settings don't belong with this folder or with each other.
    #[error("{0}")]
    Mismatch(String),
    /// The folder was written by a newer build.
    #[error("the folder has format {0}, which this build can't read")]
    Format(u32),
    /// Another process, or another [`crate::Device`], has the folder open.
    #[error("{} is already open, in this process or another", .0.display())]
    InUse(PathBuf),
    /// There is no room for an add or a download.
    #[error("the disk is full")]
    DiskFull,
    /// A region's download would leave too little of the disk for captures.
    #[error("region {0} doesn't fit on the disk beside the room kept for captures")]
    RegionTooLarge(String),
    /// The disk failed.
    #[error("the disk failed: {0}")]
    Io(io::Error),
    /// Stored bytes failed a check.
    #[error("{0}")]
    Damaged(String),
    /// The cloud doesn't accept the token.
    #[error("the cloud refused this device's token: {0}")]
    Unauthorized(String),
    /// The cloud's history no longer includes what this device holds.
    #[error("{}", cellsync_sync::Error::Forked(.0.clone()))]
    Forked(String),
    /// The cloud will never take a write that a sync was waiting for.
    #[error("the cloud refused {id:?}, which stays on the device: {reason}")]
    Refused {
        /// The write's id.
        id: String,
        /// The cloud's reason.
        reason: String,
    },
    /// The cloud doesn't take or serve files now. They wait on the device.
    #[error("{0}")]
    FilesRefused(String),
    /// A sync ran out of time. Its progress is kept.
    #[error("the sync timed out{}", cause.as_ref().map_or(String::new(), |c| format!(": {c}")))]
    Timeout {
        /// The last thing that went wrong meanwhile.
        cause: Option<String>,
    },
    /// A sync used up its bytes. Its progress is kept.
    #[error("the sync used up its byte budget")]
    Budget,
    /// A sync was cancelled. Its progress is kept.
    #[error("the sync was cancelled")]
    Cancelled,
    /// The device was closed.
    #[error("the device is closed")]
    Closed,
}

/// The remedy for an [`Error`]. After the first five kinds nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// Correct the call.
    Invalid,
    /// Write only this device's own ids.
    Forbidden,
    /// Use another key, or delete the capture first. For a `get`, name the region.
    Conflict,
    /// Close the folder's other user.
    InUse,
    /// Open the device again.
    Closed,
    /// Free some space, and retry.
    DiskFull,
    /// Check the disk. A write may or may not have been saved: retry it with the same keys.
    Storage,
    /// Sync again: it goes on from where it stopped.
    Timeout,
    /// The sync stopped as asked.
    Stopped,
    /// Ask the cloud's operator.
    Cloud,
}

impl Error {
    /// Whether the disk is full or read-only. Neither may keep a device from opening.
    pub(crate) fn is_unwritable(&self) -> bool {
        match self {
            Error::Io(error) => cellsync_host::files::is_read_only(error),
            error => matches!(error, Error::DiskFull),
        }
    }

    /// What to do about it.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Error::Record { .. }
            | Error::Query(_)
            | Error::Invalid(_)
            | Error::NoRecord(_)
            | Error::Mismatch(_)
            | Error::Format(_) => ErrorKind::Invalid,
            Error::ForeignId { .. } => ErrorKind::Forbidden,
            Error::Conflict { .. } | Error::Ambiguous { .. } => ErrorKind::Conflict,
            Error::InUse(_) => ErrorKind::InUse,
            Error::Closed => ErrorKind::Closed,
            Error::DiskFull | Error::RegionTooLarge(_) => ErrorKind::DiskFull,
            Error::Io(_) | Error::Damaged(_) => ErrorKind::Storage,
            Error::Timeout { .. } => ErrorKind::Timeout,
            Error::Budget | Error::Cancelled => ErrorKind::Stopped,
            Error::Unauthorized(_)
            | Error::Forked(_)
            | Error::Refused { .. }
            | Error::FilesRefused(_) => ErrorKind::Cloud,
        }
    }
}

impl From<RequestError> for Error {
    fn from(error: RequestError) -> Error {
        match error {
            RequestError::Vector(cause) => Error::Query(cause),
            error => Error::Invalid(error.to_string()),
        }
    }
}

impl From<crate::Refused> for Error {
    fn from(crate::Refused { id, reason }: crate::Refused) -> Error {
        Error::Refused { id, reason }
    }
}

impl From<cellsync_sync::Error> for Error {
    fn from(error: cellsync_sync::Error) -> Error {
        use cellsync_sync::Error as Sync;
        match error {
            Sync::Invalid(cause) => Error::Invalid(cause),
            Sync::Unauthorized(cause) => Error::Unauthorized(cause),
            Sync::Forked(region) => Error::Forked(region),
            Sync::Timeout { cause } => Error::Timeout { cause },
            Sync::Budget => Error::Budget,
            Sync::Cancelled => Error::Cancelled,
            Sync::Local(error) => match error.downcast::<cellsync_index::Error>() {
                Ok(error) => (*error).into(),
                Err(error) => match error.downcast::<cellsync_replica::Error>() {
                    Ok(error) => (*error).into(),
                    Err(error) => {
                        error.downcast().map_or_else(|e| Error::Io(io::Error::other(e)), |e| *e)
                    }
                },
            },
        }
    }
}

impl From<cellsync_sync::FileSyncError> for Error {
    fn from(error: cellsync_sync::FileSyncError) -> Error {
        match error {
            cellsync_sync::FileSyncError::Refused(cause) => Error::FilesRefused(cause),
            cellsync_sync::FileSyncError::Damaged(cause) => Error::Damaged(cause),
            cellsync_sync::FileSyncError::Sync(error) => error.into(),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        let error = match error.downcast::<Error>() {
            Ok(own) => return own,
            Err(error) => error,
        };
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::DiskFull,
            _ => Error::Io(error),
        }
    }
}

impl From<cellsync_index::Error> for Error {
    fn from(error: cellsync_index::Error) -> Error {
        match error {
            cellsync_index::Error::Io(error) => error.into(),
            cellsync_index::Error::Format(format) => Error::Format(format),
            other => Error::Damaged(other.to_string()),
        }
    }
}

impl From<cellsync_replica::Error> for Error {
    fn from(error: cellsync_replica::Error) -> Error {
        match error {
            cellsync_replica::Error::TooLarge(region) => Error::RegionTooLarge(region),
            cellsync_replica::Error::Index(error) => error.into(),
            other => Error::Damaged(other.to_string()),
        }
    }
}
