//! The wrapper around a value in the store: `CSOB`, format, length (u32), postcard, digest.

use bytes::Bytes;
use cellsync_codec::envelope::{Envelope, Parts};
use cellsync_protocol::Digest;
pub(crate) use cellsync_protocol::appended;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::Format;
use crate::{Error, Result};

const MAGIC: [u8; 4] = *b"CSOB";
const ENVELOPE: Envelope<5, { size_of::<Digest>() }> = Envelope::PLAIN;

/// Wraps a value of under 4 GiB that every release may read.
pub(crate) fn seal(value: &impl Serialize) -> (Bytes, Digest) {
    seal_as(Format::First, value)
}

/// Wraps a value of under 4 GiB. The digest covers all the bytes before it.
pub(crate) fn seal_as(format: Format, value: &impl Serialize) -> (Bytes, Digest) {
    let ([a, b, c, d], mut bytes) = (MAGIC, Vec::new());
    let checksum = |covered: &[u8]| Digest::of(covered).0;
    let digest = ENVELOPE.seal_onto(&mut bytes, [a, b, c, d, format as u8], value, checksum);
    (bytes.into(), Digest(digest))
}

/// The format and the length of the wrapped value that the object at `path` starts with.
pub(crate) fn header(path: &Path, bytes: &[u8]) -> Result<(Format, usize)> {
    let Some(([.., number], len)) =
        ENVELOPE.header(bytes).filter(|(tag, _)| tag.starts_with(&MAGIC))
    else {
        return Err(damaged(path, "is not a cellsync object"));
    };
    let format = Format::from_number(number).ok_or_else(|| {
        let newest = Format::NEWEST as u8;
        damaged(path, &format!("has format {number}, and this build reads up to {newest}"))
    })?;
    Ok((format, len))
}

/// Unwraps the value that the object at `path` starts with.
pub(crate) fn open<'a, T: Deserialize<'a>>(path: &Path, bytes: &'a [u8]) -> Result<(T, Digest)> {
    header(path, bytes)?;
    let Parts { body, covered, checksum: digest, .. } =
        ENVELOPE.split(bytes).ok_or_else(|| damaged(path, "is cut off"))?;
    if Digest::of(covered) != Digest(digest) {
        return Err(damaged(path, "fails its checksum"));
    }
    let value = postcard::from_bytes(body);
    Ok((value.map_err(|_| damaged(path, "doesn't parse"))?, Digest(digest)))
}

/// Says what is wrong with the object at `path`.
pub(crate) fn damaged(path: &Path, fault: &str) -> Error {
    Error::Damaged(format!("the stored object {path} {fault}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn a_value_comes_back_whole_or_not_at_all(value: Vec<(u64, String)>, at: Index, flip in 1u8..) {
            let (path, (bytes, digest)) = (Path::from("object"), seal(&value));
            let read = |bytes: &[u8]| open::<Vec<(u64, String)>>(&path, bytes).ok();
            prop_assert_eq!(read(&[&bytes[..], b"a body"].concat()), Some((value, digest)));

            let (at, mut flipped) = (at.index(bytes.len()), bytes.to_vec());
            flipped[at] ^= flip;
            prop_assert_eq!(read(&flipped), None);
            prop_assert_eq!(read(&bytes[..at]), None);
        }
    }
}
