//! The keys of the admin API.

use serde::{Deserialize, Serialize};

/// What a key allows. A greater role allows all that a lesser one does.
// Old stores name a role by its position here, so the order is in the discriminants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Every request that changes nothing.
    ReadOnly = 0,
    /// Every request.
    Admin = 2,
    /// Reading, promoting and acknowledging captures, and sharing files.
    Reviewer = 1,
}

/// Asks for a new key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRequest {
    /// What it allows.
    pub role: Role,
    /// Who or what holds it, for the audit. No two working keys have the same name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

/// A key that works.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    /// Names it, and is no secret.
    pub id: String,
    /// The name that it was given.
    pub name: Option<String>,
    /// What it allows.
    pub role: Role,
    /// Whether it is the one that asked.
    pub current: bool,
}

/// The keys that the answering node accepts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    /// By id.
    pub keys: Vec<KeyInfo>,
}

/// A new key. The cloud keeps only its hash, so it can't give it again.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewKey {
    /// Names it, and is no secret.
    pub id: String,
    /// The secret.
    pub key: String,
}
