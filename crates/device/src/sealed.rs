//! The wrapper around everything that a device stores outside its indexes.
//!
//! `CSD`, format, whole length (u32), postcard body, zeros up to a multiple of 8, xxh3 (u64).

use cellsync_codec::envelope::Envelope;
pub use cellsync_protocol::appended;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result};

const NEWEST_FORMAT: u8 = Format::Recovering as u8;
const MAGIC: [u8; 3] = *b"CSD";
const ENVELOPE: Envelope<4, CHECKSUM_BYTES> = Envelope { alignment: ALIGN, length_is_whole: true };
pub const HEADER_BYTES: usize = ENVELOPE.header_bytes();
const CHECKSUM_BYTES: usize = 8;
/// Every sealed length is a multiple of this.
pub const ALIGN: usize = 8;

/// Which releases may read a value. The layout is the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Original = 1,
    /// A ledger of writes that couldn't be read. Releases up to c35b7ec would give them up, and refuse this.
    Recovering = 2,
}

/// Wraps a value that fills a file.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    seal_as(Format::Original, value)
}

/// The same in a given format.
pub fn seal_as(format: Format, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(format, value, 0, &mut bytes);
    bytes
}

/// Appends `value` to `out`. It unseals only with the same `salt`.
pub fn seal_onto(value: &impl Serialize, salt: u64, out: &mut Vec<u8>) {
    append(Format::Original, value, salt, out);
}

fn append(format: Format, value: &impl Serialize, salt: u64, out: &mut Vec<u8>) {
    let ([a, b, c], format) = (MAGIC, format as u8);
    let sum = |covered: &[u8]| checksum(format, &covered[HEADER_BYTES..], salt);
    ENVELOPE.seal_onto(out, [a, b, c, format], value, sum);
}

/// It leaves the length out, so that a flipped length can be told from a file that was cut. Its
/// last byte is never zero, so that a flip can be told from a sector that was never written.
fn checksum(format: u8, body: &[u8], salt: u64) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64_with_seed(body, salt ^ (u64::from(format) << 56)) | (3 << 62)).to_le_bytes()
}

/// The length that the value at the start of `bytes` claims to have.
pub fn claimed_len(bytes: &[u8]) -> Option<usize> {
    ENVELOPE.header(bytes).filter(|(tag, _)| tag.starts_with(&MAGIC)).map(|(_, len)| len)
}

/// The body, if `bytes` are exactly one value that passes its checksum.
pub fn checked_body(bytes: &[u8], salt: u64) -> Option<&[u8]> {
    let (body, sum) = bytes.get(HEADER_BYTES..)?.split_last_chunk()?;
    (*sum == checksum(bytes[MAGIC.len()], body, salt)).then_some(body)
}

/// The value at the start of `bytes` and its length, or `None` if it is damaged.
pub fn unseal<'a, T: Deserialize<'a>>(bytes: &'a [u8], salt: u64) -> Result<Option<(T, usize)>> {
    let Some(bytes) = claimed_len(bytes).and_then(|len| bytes.get(..len)) else { return Ok(None) };
    let Some(body) = checked_body(bytes, salt) else { return Ok(None) };
    match bytes[MAGIC.len()] {
        1..=NEWEST_FORMAT => Ok(postcard::from_bytes(body).ok().map(|value| (value, bytes.len()))),
        newer => Err(Error::Format(newer.into())),
    }
}
