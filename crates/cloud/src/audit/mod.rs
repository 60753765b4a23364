//! Who made each admin write.
//!
//! A write's [`Author`] is stored in the same slot as the write, in the control log or a region's, so
//! no crash can part them and a write waits for nothing more. Nodes later copy those into the audit's
//! own log, which records how far each source has been copied, so each is listed once. The few writes
//! that have no slot of their own leave a note before they start.

mod log;

use std::fmt;
use std::str::FromStr;

use axum::http::HeaderMap;
use cellsync_protocol::Digest;
use cellsync_server::bearer;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::api::Action;
pub(crate) use log::{AuditLog, Copied, Cursor, Event, Round};

/// Names a key, and is no secret: it is the start of the key's hash. The default stands for no
/// key: a command that worked on the store directly, or a write that 0.1.0 stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyId([u8; 6]);

/// Who asked for a write, and what for. It is stored in the same slot as the write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Author {
    pub key: KeyId,
    pub action: Action,
}

impl KeyId {
    /// The id of the key with this hash.
    pub fn of_hash(Digest([a, b, c, d, e, f, ..]): Digest) -> KeyId {
        KeyId([a, b, c, d, e, f])
    }

    /// The id of the key of a request that has been let in.
    pub fn of_request(headers: &HeaderMap) -> KeyId {
        KeyId::of_hash(Digest::of(bearer(headers).unwrap_or_default().as_bytes()))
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
