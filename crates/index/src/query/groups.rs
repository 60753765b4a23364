//! The groups that `group_by` puts a record in.

use super::count::keys_at;
use super::name::{Name, Names};
use crate::records::field_index::Kind;

/// One value of the field.
pub(super) struct Group {
    pub kind: Kind,
    /// As the field index has it, so `1` and `1.0` are one group.
    pub key: Vec<u8>,
    /// What a cursor knows the group by.
    pub name: Name,
}

/// A group for each string, number or boolean that a payload has at `field`. Null gives none, as
/// records whose asset is unknown are not of one asset.
pub(super) fn groups_of(payload: &str, field: Option<&str>, names: Names) -> Vec<Group> {
    let keys = field.map(|field| keys_at(payload, field)).unwrap_or_default().into_iter();
    keys.filter(|(kind, key)| (*kind, &key[..]) != (Kind::Constant, b"null"))
        .map(|(kind, key)| Group { kind, name: names.group(kind as u8, &key), key })
        .collect()
}
