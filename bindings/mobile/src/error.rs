//! A device's errors, as one exception for each remedy.

use cellsync::ErrorKind;

pub type Result<T> = std::result::Result<T, CellsyncError>;

macro_rules! one_variant_for_each_kind {
    ($($(#[doc = $doc:literal])* $kind:ident,)*) => {
        /// A failed call. After the first five kinds nothing has changed.
        #[derive(Debug, thiserror::Error, uniffi::Error)]
        #[uniffi(flat_error)]
        pub enum CellsyncError {
            $($(#[doc = $doc])* #[error("{0}")] $kind(String),)*
        }

        impl From<cellsync::Error> for CellsyncError {
            fn from(error: cellsync::Error) -> CellsyncError {
                match error.kind() {
                    $(ErrorKind::$kind => CellsyncError::$kind(error.to_string()),)*
                }
            }
        }
    };
}

one_variant_for_each_kind! {
    /// Correct the call.
    Invalid,
    /// Write only this device's own ids.
    Forbidden,
    /// Use another key, or delete the capture first.
    Conflict,
    /// Close the folder's other user.
    InUse,
    /// Open the device again.
    Closed,
    /// Free some space, and retry.
    DiskFull,
    /// A write may or may not have been saved: retry it with the same keys.
    Storage,
    /// Sync again: it goes on from where it stopped.
    Timeout,
    /// The sync stopped as asked.
    Stopped,
    /// Ask the cloud's operator.
    Cloud,
}
