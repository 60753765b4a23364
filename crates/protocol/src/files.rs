//! Files, such as photos and manuals. They are named by their hash, and kept outside every log.
//!
//! Each request has a [nonce](crate::routes::NONCE_HEADER), and each reply's body depends on it. So
//! neither an earlier reply nor a proxy that reflects headers can pass for the cloud's.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Digest, WireError};

/// The largest file that a tablet saves. It goes up in one request, which takes 10 s at 200 kbps.
pub const MAX_TABLET_FILE_BYTES: usize = 256 << 10;
/// The largest file of all.
pub const MAX_FILE_BYTES: usize = 32 << 20;
/// The most bytes of a file in one reply to a tablet. A node holds them until they are sent.
pub const PIECE_BYTES: u64 = 256 << 10;
/// On the confirmation of a file that the office has deleted by name. The cloud has not kept it.
/// It is also on the reply to a request for no bytes of such a file.
pub const DROPPED_HEADER: &str = "cellsync-file-dropped";

/// The BLAKE3 hash of a file's bytes. As text it is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileName([u8; 32]);

/// Text that can't be a [`FileName`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is no file's name, which is its BLAKE3 hash as 64 digits of 0-9 and a-f")]
pub struct BadFileName(String);

impl FileName {
    /// The name of a file with these bytes.
    pub fn of(bytes: &[u8]) -> FileName {
        FileName(blake3::hash(bytes).into())
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for FileName {
    type Err = BadFileName;

    /// Capitals are refused, so that a file has one name in every folder and payload.
    fn from_str(text: &str) -> Result<FileName, BadFileName> {
        let hash = hex::FromHex::from_hex(text).ok().filter(|_| !text.contains(char::is_uppercase));
        hash.map(FileName).ok_or_else(|| BadFileName(text.chars().take(80).collect()))
    }
}

impl Serialize for FileName {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for FileName {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<FileName, D::Error> {
        String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
    }
}

/// `GET` this to learn whether the node would take a file now, before sending one.
pub fn inbox_path(region: &str) -> String {
    format!("/sync/v1/regions/{region}/files")
}

/// `POST` a file's bytes here. The reply is its [`confirmation`].
/// With `hold` the file is for the office alone, whatever the region's mode is by now.
pub fn upload_path(region: &str, name: FileName, hold: bool) -> String {
    format!("{}/{name}?hold={hold}", inbox_path(region))
}

/// `GET` a [`PieceHead`] here, and then up to `limit` bytes of the file from `offset` on.
pub fn piece_path(region: &str, name: FileName, offset: u64, limit: u64) -> String {
    format!("{}/{name}?offset={offset}&limit={limit}", inbox_path(region))
}

/// Says that the file is stored, to the request with this `nonce`.
pub fn confirmation(name: FileName, nonce: &[u8]) -> Digest {
    Digest::of_value(&("stored", name, nonce))
}

/// What comes before a piece of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceHead {
    /// Of the whole file. There is none if the region shares no such file.
    pub file_bytes: Option<u64>,
}

impl PieceHead {
    /// The length of an encoded one: the size, and a hash of that and of the request's nonce.
    pub const BYTES: usize = 24;

    /// Encodes it for the request with this `nonce`.
    pub fn seal(self, nonce: &[u8]) -> Vec<u8> {
        let size = self.file_bytes.unwrap_or(u64::MAX);
        [&size.to_le_bytes()[..], &Digest::of_value(&(size, nonce)).0].concat()
    }

    /// Fails unless `bytes` were sealed for this `nonce`.
    pub fn open(bytes: &[u8], nonce: &[u8]) -> Result<PieceHead, WireError> {
        let size = u64::from_le_bytes(*bytes.first_chunk().ok_or(WireError::Cut)?);
        let head = PieceHead { file_bytes: Some(size).filter(|&size| size != u64::MAX) };
        (head.seal(nonce) == bytes).then_some(head).ok_or(WireError::Damaged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_the_whole_blake3_hash_and_has_one_spelling() {
        let empty = "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262";
        assert_eq!(FileName::of(b"").to_string(), empty);
        assert_eq!(empty.parse(), Ok(FileName::of(b"")));
        for text in ["", &empty[2..], &empty.to_uppercase(), &format!("../{}", &empty[3..])] {
            assert!(text.parse::<FileName>().is_err(), "{text}");
        }
    }

    #[test]
    fn the_head_of_a_piece_answers_only_its_own_request() {
        for file_bytes in [None, Some(0), Some(1 << 25)] {
            let sealed = PieceHead { file_bytes }.seal(b"a");
            assert_eq!(sealed.len(), PieceHead::BYTES);
            assert_eq!(PieceHead::open(&sealed, b"a"), Ok(PieceHead { file_bytes }));
            assert!(PieceHead::open(&sealed, b"b").is_err());
            assert!(PieceHead::open(&sealed[..20], b"a").is_err());
        }
    }
}
