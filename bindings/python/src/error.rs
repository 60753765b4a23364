//! Raises a device's errors as the exceptions in `cellsync.errors`.

use cellsync::{Error, ErrorKind};
use pyo3::{PyErr, import_exception};

import_exception!(cellsync.errors, InvalidError);
import_exception!(cellsync.errors, ForbiddenError);
import_exception!(cellsync.errors, ConflictError);
import_exception!(cellsync.errors, NotFoundError);
import_exception!(cellsync.errors, InUseError);
import_exception!(cellsync.errors, ClosedError);
import_exception!(cellsync.errors, DiskFullError);
import_exception!(cellsync.errors, StorageError);
import_exception!(cellsync.errors, SyncTimeoutError);
import_exception!(cellsync.errors, SyncStoppedError);
import_exception!(cellsync.errors, CloudError);

pub fn raise(error: Error) -> PyErr {
    let message = error.to_string();
    match error.kind() {
        _ if matches!(error, Error::NoRecord(_)) => NotFoundError::new_err(message),
        ErrorKind::Invalid => InvalidError::new_err(message),
        ErrorKind::Forbidden => ForbiddenError::new_err(message),
        ErrorKind::Conflict => ConflictError::new_err(message),
        ErrorKind::InUse => InUseError::new_err(message),
        ErrorKind::Closed => ClosedError::new_err(message),
        ErrorKind::DiskFull => DiskFullError::new_err(message),
        ErrorKind::Storage => StorageError::new_err(message),
        ErrorKind::Timeout => SyncTimeoutError::new_err(message),
        ErrorKind::Stopped => SyncStoppedError::new_err(message),
        ErrorKind::Cloud => CloudError::new_err(message),
    }
}

pub fn invalid(message: impl ToString) -> PyErr {
    InvalidError::new_err(message.to_string())
}
