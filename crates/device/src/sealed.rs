//! The wrapper around everything that a device stores outside its indexes.
//!
//! `CSD`, format, whole length (u32), body, zeros up to a multiple of 8, xxh3 (u64).

use cellsync_codec::envelope::Envelope;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result};

/// The format of a folder with a journal. Releases up to 0.2.0 wrote 1 or 2, and refuse this one.
pub const FORMAT: u8 = 3;
/// That of a record of the journal which moves a write's time. Release 0.3.0 would miss that, and so
/// must refuse it.
pub const DATED_FORMAT: u8 = 4;
const MAGIC: [u8; 3] = *b"CSD";
const ENVELOPE: Envelope<4, CHECKSUM_BYTES> = Envelope { alignment: ALIGN, length_is_whole: true };
pub const HEADER_BYTES: usize = ENVELOPE.header_bytes();
const CHECKSUM_BYTES: usize = 8;
/// Every sealed length is a multiple of this.
pub const ALIGN: usize = 8;

/// A wrapper that has passed its checksum.
pub struct Intact<'a> {
    pub format: u8,
    /// With its padding.
    pub body: &'a [u8],
    /// The length of the whole wrapper.
    pub len: usize,
}

/// Wraps a value that fills a file, in postcard.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    seal_onto(FORMAT, value, 0, &mut bytes);
    bytes
}

/// Appends `value` to `out`, in postcard. It unseals only with the same `salt`.
pub fn seal_onto(format: u8, value: &impl Serialize, salt: u64, out: &mut Vec<u8>) {
    seal_body_onto(format, salt, out, |out| {
        postcard::to_io(value, out).expect("writing to memory can't fail");
    });
}

/// Like [`seal_onto`], for a body in any encoding, which `write_body` appends.
pub fn seal_body_onto(
    format: u8,
    salt: u64,
    out: &mut Vec<u8>,
    write_body: impl FnOnce(&mut Vec<u8>),
) {
    let [a, b, c] = MAGIC;
    let sum = |covered: &[u8]| checksum(format, &covered[HEADER_BYTES..], salt);
    ENVELOPE.seal_body_onto(out, [a, b, c, format], write_body, sum);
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

/// The wrapper at the start of `bytes`, or `None` if it is damaged.
pub fn check(bytes: &[u8], salt: u64) -> Result<Option<Intact<'_>>> {
    let Some(bytes) = claimed_len(bytes).and_then(|len| bytes.get(..len)) else { return Ok(None) };
    let Some(body) = checked_body(bytes, salt) else { return Ok(None) };
    match bytes[MAGIC.len()] {
        format @ 1..=DATED_FORMAT => Ok(Some(Intact { format, body, len: bytes.len() })),
        newer => Err(Error::Format(newer.into())),
    }
}

/// The postcard value at the start of `bytes` and its length, or `None` if it is damaged.
pub fn unseal<'a, T: Deserialize<'a>>(bytes: &'a [u8], salt: u64) -> Result<Option<(T, usize)>> {
    let decode = |Intact { body, len, .. }| Some((postcard::from_bytes(body).ok()?, len));
    Ok(check(bytes, salt)?.and_then(decode))
}
