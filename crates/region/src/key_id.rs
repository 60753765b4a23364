//! How a log names the key that asked for a write.

use std::fmt;
use std::str::FromStr;

use cellsync_admin::Action;
use cellsync_protocol::Digest;
use cellsync_store::Error;
use serde::{Deserialize, Serialize};

/// Names a key, and is no secret: it is the start of the key's hash. The default stands for no
/// key: a command that worked on the store directly, or a write that 0.1.0 stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId([u8; 6]);

/// Who asked for a write, and what for. It is stored in the same slot as the write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Author {
    pub key: KeyId,
    pub action: Action,
}

impl KeyId {
    /// The id of the key with this hash.
    pub fn of_hash(Digest([a, b, c, d, e, f, ..]): Digest) -> KeyId {
        KeyId([a, b, c, d, e, f])
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl FromStr for KeyId {
    type Err = Error;

    fn from_str(text: &str) -> Result<KeyId, Error> {
        let [_, _, bytes @ ..] = u64::from_str_radix(text, 16).unwrap_or(0).to_be_bytes();
        let id = Some(KeyId(bytes)).filter(|id| id.to_string() == text);
        id.ok_or_else(|| Error::invalid("a key's id is 12 hexadecimal digits"))
    }
}
