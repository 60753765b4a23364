//! The wrapper around a value in the store: `CSOB`, format, length (u32), body, digest.
//!
//! A body is postcard in formats 1 to 3. From format 4 on it is CBOR, whose fields have names, so a
//! field that is added later only needs `#[serde(default)]`.

mod old_layout;

use bytes::Bytes;
use cellsync_codec::envelope::{Envelope, Parts};
use cellsync_protocol::Digest;
use object_store::path::Path;
pub use old_layout::from_postcard;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Format, Store};
use crate::{Error, Fault, Result};

const MAGIC: [u8; 4] = *b"CSOB";
const ENVELOPE: Envelope<5, { size_of::<Digest>() }> = Envelope::PLAIN;

/// A value that may be stored in any format, such as a log's entry or state.
///
/// Its own serde layout is that of format 4. Use [`same_layout`] if formats 1 to 3 had the same.
pub trait Layout: Serialize + DeserializeOwned {
    /// The frozen layout of formats 1 to 3.
    type Old: DeserializeOwned;

    fn from_old(old: Self::Old) -> Self;
}

/// Gives types the same fields in every format.
#[macro_export]
macro_rules! same_layout {
    ($($name:ty),+) => {$(
        impl $crate::stored::Layout for $name {
            type Old = Self;

            fn from_old(old: Self) -> Self {
                old
            }
        }
    )+};
}
pub use same_layout;

impl Store {
    /// A value that [`Store::put_versioned`] wrote, in any format, if it exists.
    pub async fn get_versioned<T: Layout>(&self, path: &Path) -> Result<Option<T>> {
        self.get(path).await?.map(|bytes| Ok(open_as(path, &bytes)?.0)).transpose()
    }

    /// Writes a value in the newest format.
    pub async fn put_versioned(&self, path: &Path, value: &impl Layout) -> Result<()> {
        self.put(path, seal_tagged(value)).await
    }
}

/// Wraps a value whose layout is frozen, so that every release may read it.
pub fn seal(value: &impl Serialize) -> (Bytes, Digest) {
    wrap(Format::First, value)
}

/// Wraps a value in the newest format, whose fields have names.
pub fn seal_tagged(value: &impl Serialize) -> Bytes {
    seal_tagged_with_digest(value).0
}

pub(crate) fn seal_tagged_with_digest(value: &impl Serialize) -> (Bytes, Digest) {
    wrap(Format::NEWEST, value)
}

/// Wraps a value of under 4 GiB. The digest covers all the bytes before it.
fn wrap(format: Format, value: &impl Serialize) -> (Bytes, Digest) {
    let ([a, b, c, d], mut bytes) = (MAGIC, Vec::new());
    let write_body = |out: &mut Vec<u8>| {
        let is_written = match format >= Format::Fourth {
            true => value.serialize(&mut minicbor_serde::Serializer::new(out)).is_ok(),
            false => postcard::to_io(value, out).is_ok(),
        };
        assert!(is_written, "writing to memory can't fail");
    };
    let checksum = |covered: &[u8]| Digest::of(covered).0;
    let tag = [a, b, c, d, format as u8];
    let digest = ENVELOPE.seal_body_onto(&mut bytes, tag, write_body, checksum);
    (bytes.into(), Digest(digest))
}

/// The format and the length of the wrapped value that the object at `path` starts with.
pub fn header(path: &Path, bytes: &[u8]) -> Result<(Format, usize)> {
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

/// Unwraps the value that the object at `path` starts with, which has the same fields in any format.
pub fn open<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<(T, Digest)> {
    unwrap(path, bytes, |same: T| same)
}

/// Unwraps a value whose layout depends on its format.
pub fn open_as<T: Layout>(path: &Path, bytes: &[u8]) -> Result<(T, Digest)> {
    unwrap(path, bytes, T::from_old)
}

/// The digest of the value that the object at `path` starts with, once that is checked.
pub fn digest(path: &Path, bytes: &[u8]) -> Result<Digest> {
    header(path, bytes)?;
    checked(path, bytes).map(|(_, digest)| digest)
}

/// The body of a value, and its digest.
fn checked<'a>(path: &Path, bytes: &'a [u8]) -> Result<(&'a [u8], Digest)> {
    let Parts { body, covered, checksum: digest, .. } =
        ENVELOPE.split(bytes).ok_or_else(|| damaged(path, "is cut off"))?;
    if Digest::of(covered) != Digest(digest) {
        return Err(damaged(path, "fails its checksum"));
    }
    Ok((body, Digest(digest)))
}

fn unwrap<T: DeserializeOwned, Old: DeserializeOwned>(
    path: &Path,
    bytes: &[u8],
    from_old: impl FnOnce(Old) -> T,
) -> Result<(T, Digest)> {
    let (format, _) = header(path, bytes)?;
    let (body, digest) = checked(path, bytes)?;
    let value = match format >= Format::Fourth {
        true => minicbor_serde::from_slice(body).ok(),
        false => from_postcard(body).map(from_old).ok(),
    };
    Ok((value.ok_or_else(|| damaged(path, "doesn't parse"))?, digest))
}

/// Says what is wrong with the object at `path`.
pub fn damaged(path: &Path, fault: &str) -> Error {
    Error::Damaged(Fault::of(path, fault))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn a_value_comes_back_whole_or_not_at_all(
            value: Vec<(u64, String)>, is_tagged: bool, at: Index, flip in 1u8..
        ) {
            let format = if is_tagged { Format::Fourth } else { Format::First };
            let (path, (bytes, digest)) = (Path::from("object"), wrap(format, &value));
            let read = |bytes: &[u8]| open::<Vec<(u64, String)>>(&path, bytes).ok();
            prop_assert_eq!(read(&[&bytes[..], b"a body"].concat()), Some((value, digest)));

            let (at, mut flipped) = (at.index(bytes.len()), bytes.to_vec());
            flipped[at] ^= flip;
            prop_assert_eq!(read(&flipped), None);
            prop_assert_eq!(read(&bytes[..at]), None);
        }
    }
}
