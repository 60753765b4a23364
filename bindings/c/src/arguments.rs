//! Reads C's arguments. Each pointer must be null, or valid for as long as its result is used.

use std::ffi::{CStr, c_char};
use std::fmt::Display;

use cellsync::{Error, Result};
use serde::de::DeserializeOwned;

/// The error for the argument `name`.
pub fn invalid(name: &str, cause: impl Display) -> Error {
    Error::Invalid(format!("{name}: {cause}"))
}

/// The error for a null pointer where one is needed.
pub fn null(name: &str) -> Error {
    invalid(name, "must not be NULL")
}

/// A string that must be given.
pub unsafe fn text<'a>(name: &str, pointer: *const c_char) -> Result<&'a str> {
    if pointer.is_null() {
        return Err(null(name));
    }
    // SAFETY: the caller vouches for a pointer that isn't null.
    unsafe { CStr::from_ptr(pointer) }.to_str().map_err(|cause| invalid(name, cause))
}

/// A JSON object. A null pointer stands for an empty one.
pub unsafe fn object<T: DeserializeOwned>(name: &str, pointer: *const c_char) -> Result<T> {
    // SAFETY: the caller vouches for a pointer that isn't null.
    let json = if pointer.is_null() { "{}" } else { unsafe { text(name, pointer) }? };
    // Serde would take an array's items for the fields, in their order.
    if !json.trim_start().starts_with('{') {
        return Err(invalid(name, "must be a JSON object"));
    }
    let mut reader = serde_json::Deserializer::from_str(json);
    let value =
        serde_path_to_error::deserialize(&mut reader).map_err(|cause| invalid(name, cause))?;
    reader.end().map_err(|cause| invalid(name, cause))?;
    Ok(value)
}

/// An array of floats or of bytes. An empty one may have a null pointer.
pub unsafe fn array<'a, T>(name: &str, pointer: *const T, length: usize) -> Result<&'a [T]> {
    if length == 0 {
        Ok(&[])
    } else if pointer.is_null() {
        Err(null(name))
    } else if !pointer.is_aligned() {
        Err(invalid(name, "is not aligned for floats"))
    } else if length > isize::MAX as usize / size_of::<T>() {
        Err(invalid(name, "is longer than any array can be"))
    } else {
        // SAFETY: the caller vouches for the length, and the rest is checked above.
        Ok(unsafe { std::slice::from_raw_parts(pointer, length) })
    }
}
