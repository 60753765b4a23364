//! How a call ends: with a code, and with JSON or a message.

use std::ffi::{CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};

use cellsync::{ErrorKind, Result, with_default_floats};
use serde::Serialize;

/// What to do about a call. After codes 1 to 5 nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum CellsyncCode {
    /// The call succeeded.
    Ok = 0,
    /// Correct the call.
    Invalid = 1,
    /// Write only this device's own ids.
    Forbidden = 2,
    /// Use another key, or delete the capture first. To get a record, name its region.
    Conflict = 3,
    /// Close the folder's other user.
    InUse = 4,
    /// Open the device again.
    Closed = 5,
    /// Free some space, and retry.
    DiskFull = 6,
    /// Check the disk. A write may or may not have been saved: retry it with the same keys.
    Storage = 7,
    /// Sync again: it goes on from where it stopped.
    Timeout = 8,
    /// The sync was cancelled, or used up its bytes.
    Stopped = 9,
    /// Ask the cloud's operator.
    Cloud = 10,
    /// The library has a bug. Open the device again, and retry a write with the same keys.
    Internal = 11,
}

impl From<ErrorKind> for CellsyncCode {
    fn from(kind: ErrorKind) -> Self {
        match kind {
            ErrorKind::Invalid => Self::Invalid,
            ErrorKind::Forbidden => Self::Forbidden,
            ErrorKind::Conflict => Self::Conflict,
            ErrorKind::InUse => Self::InUse,
            ErrorKind::Closed => Self::Closed,
            ErrorKind::DiskFull => Self::DiskFull,
            ErrorKind::Storage => Self::Storage,
            ErrorKind::Timeout => Self::Timeout,
            ErrorKind::Stopped => Self::Stopped,
            ErrorKind::Cloud => Self::Cloud,
        }
    }
}

/// Runs a call and hands C its answer, or the message of its error or panic.
///
/// `answer` must be null or writable.
pub unsafe fn respond<T: Serialize>(
    answer: *mut *mut c_char,
    call: impl FnOnce() -> Result<T>,
) -> CellsyncCode {
    let call = || with_default_floats(|| call().map(|ok| serde_json::to_string(&ok)));
    let outcome = catch_unwind(AssertUnwindSafe(call));
    let (code, text) = match outcome {
        Ok(Ok(Ok(json))) => (CellsyncCode::Ok, json),
        Ok(Ok(Err(error))) => (CellsyncCode::Internal, format!("the answer is not JSON: {error}")),
        Ok(Err(error)) => (error.kind().into(), error.to_string()),
        Err(panic) => {
            let formatted = panic.downcast_ref::<String>().map(String::as_str);
            let cause = formatted.or(panic.downcast_ref().copied()).unwrap_or("no message");
            (CellsyncCode::Internal, format!("cellsync panicked: {cause}"))
        }
    };
    if !answer.is_null() {
        // A message may quote a request's zero byte, which would end a C string. JSON has none.
        let text = if code == CellsyncCode::Ok { text } else { text.replace('\0', "\\0") };
        // SAFETY: the caller vouches for a pointer that isn't null.
        unsafe { answer.write(CString::new(text).unwrap_or_default().into_raw()) };
    }
    code
}

/// Frees the text that a call has stored in `*answer`. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_answer_free(answer: *mut c_char) {
    if !answer.is_null() {
        // SAFETY: `respond` made the string, and the caller gives it back once, unchanged.
        drop(unsafe { CString::from_raw(answer) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome_of(call: impl FnOnce() -> Result<()>) -> (CellsyncCode, CString) {
        let mut answer = std::ptr::null_mut();
        // SAFETY: `answer` is writable, and then holds a string that is ours to free.
        unsafe { (respond(&mut answer, call), CString::from_raw(answer)) }
    }

    #[test]
    fn a_panic_becomes_a_code_and_a_message() {
        let expected = (CellsyncCode::Internal, c"cellsync panicked: cell 7".into());
        assert_eq!(outcome_of(|| panic!("cell 7")), expected);
        assert_eq!(outcome_of(|| panic!("cell {}", std::hint::black_box(7))), expected);
    }
}
