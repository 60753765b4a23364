//! Who made each admin write.

use std::fmt;

use axum::http::HeaderMap;
use cellsync_protocol::Digest;
use cellsync_server::bearer;
use serde::{Deserialize, Serialize};

use crate::api::Action;

/// Names a key, and is no secret: it is the start of the key's hash.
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
