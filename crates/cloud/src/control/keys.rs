//! The admin API's keys, and their names.

use std::collections::BTreeSet;

use cellsync_admin::{KeyRequest, Role};
use cellsync_protocol::Digest;
use cellsync_region::KeyId;

use super::{Control, Edit};
use crate::{Error, Result};

const MAX_NAME_CHARS: usize = 64;

impl Control {
    /// What the key with this hash allows, on a node that was started with `startup_key`.
    pub fn role(&self, hash: Digest, startup_key: Digest) -> Option<Role> {
        let startup_role = (hash == startup_key).then_some(Role::Admin);
        match self.keys.get(&hash).copied().unwrap_or(startup_role)? {
            Role::ReadOnly if self.key_names.contains_key(&reviewer_mark(hash)) => {
                Some(Role::Reviewer)
            }
            role => Some(role),
        }
    }

    /// The name that a key was given. It keeps it when it is revoked.
    pub fn key_name(&self, id: KeyId) -> Option<&String> {
        self.key_names.get(&id)
    }

    /// The hashes of the working keys that have this name. Only a restore makes them more than one.
    pub fn keys_named(&self, name: &str) -> Vec<Digest> {
        let is_named = |hash| self.key_name(KeyId::of_hash(hash)).is_some_and(|own| own == name);
        let working = self.keys.iter().filter(|(_, role)| role.is_some());
        working.map(|(&hash, _)| hash).filter(|&hash| is_named(hash)).collect()
    }

    /// The revoked keys that have this id or name.
    pub fn revoked_keys(&self, id_or_name: &str) -> impl Iterator<Item = KeyId> {
        let revoked = self.keys.iter().filter(|(_, role)| role.is_none());
        revoked.map(|(&hash, _)| KeyId::of_hash(hash)).filter(move |&id| {
            id.to_string() == id_or_name || self.key_name(id).is_some_and(|own| own == id_or_name)
        })
    }

    /// Whether any key has this name, though it may be revoked.
    pub fn has_key_name(&self, name: &str) -> bool {
        self.key_names.values().any(|own| own == name)
    }

    /// The edits that make the key with this hash, unless an earlier copy of the request has.
    pub fn create_key(&self, hash: Digest, asked: &KeyRequest) -> Result<Vec<Edit>> {
        if self.keys.contains_key(&hash) {
            return Ok(Vec::new());
        }
        let mut edits = match asked.role {
            Role::Reviewer => vec![
                Edit::Key(hash, Some(Role::ReadOnly)),
                Edit::KeyName(reviewer_mark(hash), String::new()),
            ],
            role => vec![Edit::Key(hash, Some(role))],
        };
        if let Some(name) = &asked.name {
            check_key_name(name)?;
            if !self.keys_named(name).is_empty() {
                return Err(Error::Conflict(format!("a working key is named {name:?} already")));
            }
            edits.push(Edit::KeyName(KeyId::of_hash(hash), name.clone()));
        }
        Ok(edits)
    }

    /// The edits that take in the keys of a `lost` history. One that either has revoked stays so,
    /// and so does one whose name has been `revoked` here since.
    pub(super) fn adopt_keys(&self, lost: &Control, revoked: &BTreeSet<String>) -> Vec<Edit> {
        let is_news = |(hash, role): &(&Digest, &Option<Role>)| match self.keys.get(*hash) {
            Some(own) => own.is_some() && role.is_none(),
            None => true,
        };
        let stands =
            |hash| lost.key_name(KeyId::of_hash(hash)).is_none_or(|name| !revoked.contains(name));
        let keys = lost.keys.iter().filter(is_news);
        let keys = keys.map(|(&hash, &role)| Edit::Key(hash, role.filter(|_| stands(hash))));
        let names = lost.key_names.iter().filter(|(id, _)| !self.key_names.contains_key(*id));
        keys.chain(names.map(|(&id, name)| Edit::KeyName(id, name.clone()))).collect()
    }
}

/// A reviewer's key is stored as a read-only one, and an empty name for this id. So a node of 0.4.0
/// lets it only read, and checkpoints and restores keep the mark. See journal/the-back-office.md.
fn reviewer_mark(hash: Digest) -> KeyId {
    KeyId::of_hash(Digest::of_value(&("reviewer", hash)))
}

fn check_key_name(name: &str) -> Result<()> {
    let is_plain = name == name.trim() && !name.contains(char::is_control);
    if !is_plain || !(1..=MAX_NAME_CHARS).contains(&name.chars().count()) {
        return Err(Error::Invalid(format!(
            "a key's name has 1 to {MAX_NAME_CHARS} printable characters, and no space at either end"
        )));
    }
    if matches!(name, "." | "..") {
        return Err(Error::invalid("a key's name can't be one or two dots, which no URL can hold"));
    }
    match name.parse::<KeyId>() {
        Ok(_) => Err(Error::invalid("a key's name can't look like a key's id")),
        Err(_) => Ok(()),
    }
}
