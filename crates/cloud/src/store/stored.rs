//! The wrapper around a value in the store: `CSOB`, format, length (u32), postcard, digest.

use bytes::Bytes;
use cellsync_protocol::Digest;
use object_store::path::Path;
use serde::{Deserialize, Deserializer, Serialize};

use super::Format;
use crate::{Error, Result};

const MAGIC: [u8; 4] = *b"CSOB";
const HEADER_BYTES: usize = 9;

/// Wraps a value of under 4 GiB that every release may read.
pub(crate) fn seal(value: &impl Serialize) -> (Bytes, Digest) {
    seal_as(Format::First, value)
}

/// Wraps a value of under 4 GiB. The digest covers all the bytes before it.
pub(crate) fn seal_as(format: Format, value: &impl Serialize) -> (Bytes, Digest) {
    let header = [MAGIC.as_slice(), &[format as u8, 0, 0, 0, 0]].concat();
    let mut bytes = postcard::to_io(value, header).expect("writing to memory can't fail");
    let len = u32::try_from(bytes.len() - HEADER_BYTES).expect("stored values are bounded");
    bytes[5..HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
    let digest = Digest::of(&bytes);
    bytes.extend(digest.0);
    (bytes.into(), digest)
}

/// The format and the length of the wrapped value that the object at `path` starts with.
pub(crate) fn header(path: &Path, bytes: &[u8]) -> Result<(Format, usize)> {
    let Some(&[number, a, b, c, d, ..]) = bytes.strip_prefix(&MAGIC) else {
        return Err(damaged(path, "is not a cellsync object"));
    };
    let format = Format::from_number(number).ok_or_else(|| {
        let newest = Format::Current as u8;
        damaged(path, &format!("has format {number}, and this build reads up to {newest}"))
    })?;
    Ok((format, u32::from_le_bytes([a, b, c, d]) as usize + HEADER_BYTES + size_of::<Digest>()))
}

/// Unwraps the value that the object at `path` starts with.
pub(crate) fn open<'a, T: Deserialize<'a>>(path: &Path, bytes: &'a [u8]) -> Result<(T, Digest)> {
    let sealed = bytes.get(..header(path, bytes)?.1).and_then(<[u8]>::split_last_chunk);
    let (covered, &digest) = sealed.ok_or_else(|| damaged(path, "is cut off"))?;
    if Digest::of(covered) != Digest(digest) {
        return Err(damaged(path, "fails its checksum"));
    }
    let value = postcard::from_bytes(&covered[HEADER_BYTES..]);
    Ok((value.map_err(|_| damaged(path, "doesn't parse"))?, Digest(digest)))
}

/// Reads a field that was added at the very end of a stored value, and so is absent from older
/// ones. The checksum has passed by then, so a failure can only be the end of the bytes.
pub(crate) fn appended<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> std::result::Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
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
