//! The wrapper around every message: `CSYN`, format, kind, body length (u32), body, xxh3 (u64).
//!
//! Bodies are postcard in format 1, and CBOR in [format 2](crate::v2). Integers in the wrapper are
//! little-endian. Nothing else passes for a message, so a login page that answers 200 confirms nothing.

use cellsync_codec::envelope::Envelope;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The newest format of a message.
pub const FORMAT: u8 = 2;
/// The bytes that [`sealed_len`] needs.
pub const HEADER_BYTES: usize = ENVELOPE.header_bytes();
const ENVELOPE: Envelope<6, 8> = Envelope::PLAIN;
const MAGIC: [u8; 4] = *b"CSYN";

/// Which message an envelope holds. The numbers are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Kind {
    Token = 1,
    Poll = 2,
    PollReply = 3,
    UploadHead = 4,
    Frame = 5,
    UploadReply = 6,
    Resource = 7,
    Pack = 8,
    Receipts = 9,
    Table = 10,
    AnchorList = 11,
    MemberLists = 12,
    RecordLists = 13,
    BundleHead = 14,
    WipeOrder = 15,
    Deferred = 16,
    OvertakenHead = 17,
    PollV2 = 18,
    PollReplyV2 = 19,
    UploadHeadV2 = 20,
    FrameV2 = 21,
    UploadReplyV2 = 22,
    ReceiptsV2 = 23,
    Sketch = 24,
    CellList = 25,
    KeyedRecords = 26,
    UploadLength = 27,
    Heartbeat = 28,
    Proof = 29,
    Doubts = 30,
    DoubtsReply = 31,
}

impl Kind {
    /// Whether `bytes` start like an envelope of this kind. Their checksum is not looked at.
    pub fn is_kind_of(self, bytes: &[u8]) -> bool {
        ENVELOPE.header(bytes).is_some_and(|([.., kind], _)| kind == self as u8)
    }
}

/// Something that travels in an envelope.
pub trait Message: Serialize {
    /// Its kind.
    const KIND: Kind;
}

macro_rules! message {
    ($name:ident $(<$lifetime:lifetime>)?) => {
        impl $crate::Message for $name $(<$lifetime>)? {
            const KIND: $crate::Kind = $crate::Kind::$name;
        }
    };
}
pub(crate) use message;

/// Why bytes are not the message that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// They come from something else, such as a Wi-Fi login page.
    #[error("the data is not a cellsync message")]
    Foreign,
    /// They are of another protocol version.
    #[error("the message has format {0}, and this build speaks up to format {FORMAT}")]
    Format(u8),
    /// They end early.
    #[error("the message is cut off")]
    Cut,
    /// They fail their checksum.
    #[error("the message is damaged")]
    Damaged,
    /// They are whole, but make no sense.
    #[error("the message is malformed: {0}")]
    Malformed(&'static str),
}

/// Encodes a message, which must be under 4 GiB.
pub fn seal<M: Message>(message: &M) -> Vec<u8> {
    let write_body = |out: &mut Vec<u8>| {
        postcard::to_io(message, out).expect("writing to memory can't fail");
    };
    seal_body(1, M::KIND, write_body)
}

pub(crate) fn seal_body(format: u8, kind: Kind, write_body: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let ([a, b, c, d], mut bytes) = (MAGIC, Vec::new());
    ENVELOPE.seal_body_onto(&mut bytes, [a, b, c, d, format, kind as u8], write_body, checksum);
    bytes
}

/// The whole length of the envelope that `bytes` start with.
pub fn sealed_len(bytes: &[u8]) -> Result<usize, WireError> {
    if !bytes.starts_with(&MAGIC[..bytes.len().min(MAGIC.len())]) {
        return Err(WireError::Foreign);
    }
    let ([.., format, _], len) = ENVELOPE.header(bytes).ok_or(WireError::Cut)?;
    if (1..=FORMAT).contains(&format) { Ok(len) } else { Err(WireError::Format(format)) }
}

/// Checks that `bytes` are one whole envelope, and returns its kind's number and its body.
pub fn unseal(bytes: &[u8]) -> Result<(u8, &[u8]), WireError> {
    let len = sealed_len(bytes)?;
    let parts = ENVELOPE.split(bytes).ok_or(WireError::Cut)?;
    if bytes.len() > len || parts.checksum != checksum(parts.covered) {
        return Err(WireError::Damaged);
    }
    let [.., kind] = parts.tag;
    Ok((kind, parts.body))
}

fn checksum(covered: &[u8]) -> [u8; 8] {
    xxh3_64(covered).to_le_bytes()
}

/// Reads a field that was added at the end of a value. Earlier releases ignore it, and don't write it.
pub fn appended<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// Decodes the one message that `bytes` hold.
pub fn open<'a, M: Message + Deserialize<'a>>(bytes: &'a [u8]) -> Result<M, WireError> {
    postcard::from_bytes(body_of(M::KIND, bytes)?).map_err(|_| UNPARSED)
}

pub(crate) const UNPARSED: WireError = WireError::Malformed("its body doesn't parse");

pub(crate) fn body_of(expected: Kind, bytes: &[u8]) -> Result<&[u8], WireError> {
    match unseal(bytes)? {
        (kind, body) if kind == expected as u8 => Ok(body),
        _ => Err(WireError::Malformed("it is of another kind")),
    }
}
