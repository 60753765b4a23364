//! What a filter asks of one field, answered from a payload or from the field index.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::records::field_index::{Circle, Kind, Matches, Payload, Shard, Value, for_each_value};

#[derive(Clone, Debug)]
pub(super) struct Condition {
    pub field: String,
    pub test: Test,
}

#[derive(Clone, Debug)]
pub(super) enum Test {
    /// Each kind's keys rise.
    AnyOf(BTreeMap<Kind, Vec<Vec<u8>>>),
    /// A range of numbers or of strings, or a prefix.
    Within(Kind, Range<Vec<u8>>),
    Near(Circle),
}

impl Test {
    fn accepts(&self, value: Value<'_>) -> bool {
        match (self, value) {
            (Test::AnyOf(keys), Value::Key(kind, key)) => keys
                .get(&kind)
                .is_some_and(|keys| keys.binary_search_by_key(&key, Vec::as_slice).is_ok()),
            (Test::Within(wanted, keys), Value::Key(kind, key)) => {
                kind == *wanted && (&keys.start[..]..&keys.end[..]).contains(&key)
            }
            (Test::Near(circle), Value::Place(place)) => circle.contains(place),
            _ => false,
        }
    }
}

impl Condition {
    pub fn accepts<'a>(&'a self, payload: &Payload<'a>) -> bool {
        let mut is_met = false;
        if let Some(json) = payload.get(&self.field) {
            for_each_value(json, |value| is_met = is_met || self.test.accepts(value));
        }
        is_met
    }

    /// Starts reading from the disk what [`Condition::mark`] will need.
    pub fn fetch(&self, shard: &Shard) {
        let dictionary = |kind| shard.dictionary(kind, &self.field);
        match &self.test {
            Test::AnyOf(keys) => {
                for (&kind, keys) in keys {
                    dictionary(kind).inspect(|one| one.fetch_keys(keys));
                }
            }
            Test::Within(kind, keys) => {
                dictionary(*kind).inspect(|one| one.fetch_range(&keys.start..&keys.end));
            }
            Test::Near(circle) => {
                shard.places(&self.field).inspect(|one| one.fetch(circle));
            }
        }
    }

    /// Marks the rows of a shard that meet it.
    pub fn mark(&self, shard: &Shard, matches: &mut Matches) {
        let dictionary = |kind| shard.dictionary(kind, &self.field);
        match &self.test {
            Test::AnyOf(keys) => {
                for (&kind, keys) in keys {
                    dictionary(kind).inspect(|one| one.mark_keys(keys, matches));
                }
            }
            Test::Within(kind, keys) => {
                dictionary(*kind).inspect(|one| one.mark_range(&keys.start..&keys.end, matches));
            }
            Test::Near(circle) => {
                shard.places(&self.field).inspect(|one| one.mark(circle, matches));
            }
        }
    }
}
