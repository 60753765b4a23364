//! What a filter asks of one field, answered from a payload or from the field index.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::records::field_index::{
    Circle, Dictionary, Kind, Matches, Payload, Places, Shard, Value, with_value,
};
use crate::words::AllWords;

#[derive(Clone, Debug)]
pub(super) struct Condition {
    pub field: String,
    pub test: Test,
}

#[derive(Clone, Debug)]
pub(super) enum Test {
    /// Each kind's keys rise.
    AnyOf(BTreeMap<Kind, Vec<Vec<u8>>>),
    /// A range of numbers or of strings, or a prefix. A range of times may have gaps.
    Within(Kind, Vec<Range<Vec<u8>>>),
    Near(Circle),
    /// The word index answers this one, and no column.
    Match(AllWords),
}

impl Test {
    fn accepts(&self, value: Value<'_>) -> bool {
        match (self, value) {
            (Test::AnyOf(keys), Value::Key(kind, key)) => keys
                .get(&kind)
                .is_some_and(|keys| keys.binary_search_by_key(&key, Vec::as_slice).is_ok()),
            (Test::Within(wanted, ranges), Value::Key(kind, key)) => {
                let has_key =
                    |keys: &Range<Vec<u8>>| (&keys.start[..]..&keys.end[..]).contains(&key);
                kind == *wanted && ranges.iter().any(has_key)
            }
            (Test::Near(circle), Value::Place(place)) => circle.contains(place),
            (Test::Match(words), Value::Key(Kind::Text, key)) => {
                str::from_utf8(key).is_ok_and(|string| words.are_in(string))
            }
            _ => false,
        }
    }
}

impl Condition {
    pub fn accepts(&self, payload: &Payload<'_>) -> bool {
        let mut is_met = false;
        payload.for_each_at(&self.field, |item| {
            with_value(item, |value| is_met = is_met || self.test.accepts(value));
        });
        is_met
    }

    /// Starts reading from the disk what [`Condition::fetch`] reads.
    pub fn fetch_tables(&self, shard: &Shard) {
        self.for_each_column(shard, |column| match column {
            Column::Keys(dictionary, _) => dictionary.fetch_tables(true),
            Column::Range(dictionary, _) => dictionary.fetch_tables(false),
            Column::Places(places, _) => places.fetch_tables(),
        });
    }

    /// Starts reading from the disk what [`Condition::mark`] reads.
    pub fn fetch(&self, shard: &Shard) {
        self.for_each_column(shard, |column| match column {
            Column::Keys(dictionary, keys) => dictionary.fetch_keys(keys),
            Column::Range(dictionary, keys) => dictionary.fetch_range(keys),
            Column::Places(places, circle) => places.fetch(circle),
        });
    }

    /// Marks the rows of a shard that meet it.
    pub fn mark(&self, shard: &Shard, matches: &mut Matches) {
        self.for_each_column(shard, |column| match column {
            Column::Keys(dictionary, keys) => dictionary.mark_keys(keys, matches),
            Column::Range(dictionary, keys) => dictionary.mark_range(keys, matches),
            Column::Places(places, circle) => places.mark(circle, matches),
        });
    }

    fn for_each_column<'a>(&'a self, shard: &'a Shard, visit: impl FnMut(Column<'a>)) {
        let dictionary = |kind: &Kind| shard.dictionary(*kind, &self.field);
        match &self.test {
            Test::AnyOf(kinds) => {
                let column =
                    |(kind, keys): (_, &'a Vec<_>)| Some(Column::Keys(dictionary(kind)?, keys));
                kinds.iter().filter_map(column).for_each(visit);
            }
            Test::Within(kind, ranges) => {
                let column = |Range { start, end }: &'a Range<Vec<u8>>| {
                    Some(Column::Range(dictionary(kind)?, start..end))
                };
                ranges.iter().filter_map(column).for_each(visit);
            }
            Test::Near(circle) => {
                let places = shard.places(&self.field);
                places.map(|places| Column::Places(places, circle)).into_iter().for_each(visit);
            }
            Test::Match(_) => {}
        }
    }
}

/// One of a shard's columns, and what a condition wants of it.
enum Column<'a> {
    Keys(Dictionary<'a>, &'a [Vec<u8>]),
    Range(Dictionary<'a>, Range<&'a [u8]>),
    Places(Places<'a>, &'a Circle),
}
