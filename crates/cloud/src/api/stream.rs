//! How a client can tell that an export or a bundle has arrived whole.
//!
//! A node that fails in mid-stream breaks the connection off, but a proxy that speaks HTTP/1.0 to
//! it passes that on as an ordinary end.

/// A request with this header, of any value, asks for [`stream_end`] after the body. A node that
/// will send it repeats the header.
pub const CHECKED_END_HEADER: &str = "cellsync-checked-end";

/// A header of a bundle's reply: its version, by which a download that was cut can be resumed.
pub const VERSION_HEADER: &str = "cellsync-version";

/// The length of [`stream_end`].
pub const STREAM_END_BYTES: usize = 20;

/// What follows a whole body of `len` bytes.
pub fn stream_end(len: u64) -> [u8; STREAM_END_BYTES] {
    let mut end = *b"cellsync-end\0\0\0\0\0\0\0\0";
    end[STREAM_END_BYTES - size_of::<u64>()..].copy_from_slice(&len.to_le_bytes());
    end
}
