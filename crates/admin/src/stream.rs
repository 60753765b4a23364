//! How a client can tell that an export or a bundle has arrived whole.
//!
//! A node that fails in mid-stream breaks the connection off, but a proxy that speaks HTTP/1.0 to
//! it passes that on as an ordinary end.

/// A request with this header, of any value, asks for [`stream_end`] after the body. A node that
/// will send it repeats the header.
pub const CHECKED_END_HEADER: &str = "cellsync-checked-end";

/// A header of a bundle's reply: its version, by which a download that was cut can be resumed.
pub const VERSION_HEADER: &str = "cellsync-version";

/// A header of a bundle's reply that names how its bytes are laid out, which differs between releases.
/// A download may be resumed only by a reply with the same value. A request has it, with any value,
/// if its client sees to that.
pub const LAYOUT_HEADER: &str = "cellsync-layout";

/// The content type of an export.
pub const EXPORT_TYPE: &str = "application/jsonl";
/// The content type of a bundle.
pub const BUNDLE_TYPE: &str = "application/octet-stream";

/// The length of [`stream_end`].
pub const STREAM_END_BYTES: usize = 20;

/// What follows a whole body of `len` bytes.
pub fn stream_end(len: u64) -> [u8; STREAM_END_BYTES] {
    let mut end = *b"cellsync-end\0\0\0\0\0\0\0\0";
    end[STREAM_END_BYTES - size_of::<u64>()..].copy_from_slice(&len.to_le_bytes());
    end
}
