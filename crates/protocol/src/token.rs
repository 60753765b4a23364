//! The token that enrolment gives a device.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::envelope::message;
use crate::{Collection, check_name, open, seal};

/// A device's key, and all that it needs to add and search before it has reached the cloud.
///
/// The cloud trusts only `device` and `secret`, which it checks against its own records.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// The cloud's collection.
    pub collection: Collection,
    /// The device's name.
    pub device: String,
    /// Its regions at enrolment. It writes to the first.
    pub regions: Vec<String>,
    /// Random.
    pub secret: [u8; 32],
}
message!(Token);

/// Text that isn't a token. It doesn't repeat the text, which may be a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the token is not one that `cellsync enroll` printed; it may be cut off or mistyped")]
pub struct TokenError;

impl Token {
    /// The text that users handle. It is a secret.
    pub fn expose(&self) -> String {
        URL_SAFE_NO_PAD.encode(seal(self))
    }
}

impl FromStr for Token {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Token, TokenError> {
        let bytes = URL_SAFE_NO_PAD.decode(text.trim()).map_err(|_| TokenError)?;
        let token: Token = open(&bytes).map_err(|_| TokenError)?;
        let named = token.regions.iter().chain([&token.device]).all(|n| check_name(n).is_ok());
        if named && !token.regions.is_empty() { Ok(token) } else { Err(TokenError) }
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Token").field("device", &self.device).finish_non_exhaustive()
    }
}
