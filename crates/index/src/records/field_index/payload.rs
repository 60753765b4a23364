//! A payload's fields, by path.
//!
//! A *path* is the name of a top-level field, or the names that lead to a nested one, joined by
//! dots. An *item* is the JSON that a field holds, or each entry if that is a list.

use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::raw_json::{RawJson, Text};

/// The limits of a nested field's path. They bound the work and the heap that one payload costs.
const MAX_PATH_NAMES: usize = 16;
const MAX_PATH_BYTES: usize = 256;

/// One object's fields, in order of name. Of two with one name, the last counts.
#[derive(Default)]
pub(crate) struct Payload<'a>(Vec<(Text<'a>, RawJson<'a>)>);

/// A `BTreeMap` would do the same, but indexing parses every payload, and this is quicker.
impl<'a> Deserialize<'a> for Payload<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Payload(Vec::with_capacity(16)))
    }
}

impl<'a> Visitor<'a> for Payload<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        if !self.0.is_sorted_by(|a, b| a.0 < b.0) {
            self.0.reverse();
            self.0.sort_by(|a, b| a.0.cmp(&b.0));
            self.0.dedup_by(|a, b| a.0 == b.0);
        }
        Ok(self)
    }
}

impl<'a> Payload<'a> {
    /// Anything but an object has no fields.
    pub fn parse(json: &'a str) -> Payload<'a> {
        let fields = (!json.is_empty()).then(|| serde_json::from_str(json).ok());
        fields.flatten().unwrap_or_default()
    }

    fn fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(Text(name), json)| (&name[..], &json.0[..]))
    }

    /// Visits every item of a payload with its path. JSON that no path reaches comes with none: a
    /// payload that is a string or a list, a list in a list, a field past the limits, and one whose
    /// path is a top-level field's name.
    pub fn for_each_item(json: &str, mut visit: impl FnMut(Option<&str>, &str)) {
        if json.trim_ascii_start().starts_with(['"', '[']) {
            return visit(None, json);
        }
        let top = &Payload::parse(json);
        let mut walk = Walk { top, visit };
        top.fields().for_each(|(name, json)| walk.field(name, 1, json));
    }

    /// Visits the items at one path.
    pub fn for_each_at(&self, path: &str, mut visit: impl FnMut(&str)) {
        let visit = |found: Option<&str>, item: &str| {
            if found == Some(path) {
                visit(item);
            }
        };
        let mut walk = Walk { top: self, visit };
        let on_the_way = self.fields().filter(|(name, _)| path.starts_with(name));
        on_the_way.for_each(|(name, json)| walk.field(name, 1, json));
    }
}

struct Walk<'a, Visit> {
    top: &'a Payload<'a>,
    visit: Visit,
}

impl<Visit: FnMut(Option<&str>, &str)> Walk<'_, Visit> {
    fn field(&mut self, path: &str, names: usize, json: &str) {
        if names > MAX_PATH_NAMES || (names > 1 && path.len() > MAX_PATH_BYTES) {
            (self.visit)(None, json);
        } else if json.starts_with('[') {
            let items: Vec<RawJson<'_>> = serde_json::from_str(json).unwrap_or_default();
            items.iter().for_each(|item| self.item(path, names, &item.0));
        } else {
            self.item(path, names, json);
        }
    }

    fn item(&mut self, path: &str, names: usize, json: &str) {
        let is_shadowed =
            names > 1 && self.top.0.binary_search_by_key(&path, |(Text(name), _)| name).is_ok();
        if !json.starts_with('{') {
            return (self.visit)((!is_shadowed && !json.starts_with('[')).then_some(path), json);
        }
        if !is_shadowed {
            (self.visit)(Some(path), json);
        }
        let mut inner = String::with_capacity(path.len() + 32);
        for (name, json) in Payload::parse(json).fields() {
            inner.clear();
            inner.extend([path, ".", name]);
            self.field(&inner, names + 1, json);
        }
    }
}
