//! Photos and manuals, as bytes.

use std::ffi::c_char;
use std::ptr::{null_mut, slice_from_raw_parts_mut};

use serde_json::json;

use crate::answer::{CellsyncCode, respond};
use crate::arguments::{array, null, object, text};
use crate::requests::WantRequest;
use crate::{CellsyncDevice, required};

/// Saves a file of up to 256 KiB, which stays until the cloud has confirmed it. The answer has its
/// `name`, for a payload to mention, once it is durable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_put_file(
    device: Option<&CellsyncDevice>,
    bytes: *const u8,
    length: usize,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let name = required(device)?.put_file(array("bytes", bytes, length)?)?;
            Ok(json!({"name": name}))
        })
    }
}

/// Reads the file with this `name` into `*bytes` and `*length`, which are for `cellsync_file_free`.
/// It never waits on the network. The answer says whether a sound copy was `found`. If none was, or
/// the call fails, they are NULL and 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_file(
    device: Option<&CellsyncDevice>,
    name: *const c_char,
    bytes: *mut *mut u8,
    length: *mut usize,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let bytes = bytes.as_mut().ok_or_else(|| null("bytes"))?;
            *bytes = null_mut();
            let length = length.as_mut().ok_or_else(|| null("length"))?;
            *length = 0;
            if let Some(file) = required(device)?.file(text("name", name)?)? {
                (*length, *bytes) = (file.len(), Box::into_raw(file.into_boxed_slice()).cast());
            }
            Ok(json!({"found": !bytes.is_null()}))
        })
    }
}

/// Frees what `cellsync_file` has read, given the same `length`. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_file_free(bytes: *mut u8, length: usize) {
    if !bytes.is_null() {
        // SAFETY: `cellsync_file` made the slice, and the caller gives it back once.
        drop(unsafe { Box::from_raw(slice_from_raw_parts_mut(bytes, length)) });
    }
}

/// Has the files with the `names` of `request` fetched into the cache once the link is free, before
/// those of earlier calls. Up to 10,000 names stay wanted, through restarts too.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_want_files(
    device: Option<&CellsyncDevice>,
    request: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let WantRequest { names } = object("request", request)?;
            required(device)?.want_files(&names)?;
            Ok(json!({}))
        })
    }
}
