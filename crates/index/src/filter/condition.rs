//! What a filter asks of one field, answered from a payload or from the field index.

use std::collections::BTreeMap;
use std::ops::Range;

use super::times::{TimeRange, has_key, keys_of};
use crate::records::field_index::{
    Circle, Dictionary, Kind, Matches, Payload, Places, Shard, Time, Value, with_value,
};
use crate::records::set_bits;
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
    /// A range of numbers or of strings, or a prefix.
    Within(Kind, Range<Vec<u8>>),
    AnyTime(Vec<Time>),
    During(TimeRange),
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
            (Test::Within(wanted, keys), Value::Key(kind, key)) => {
                kind == *wanted && has_key(keys, key)
            }
            (Test::AnyTime(times), Value::Key(Kind::Text, text)) => Time::parse(text)
                .is_some_and(|own| times.iter().any(|time| time.clock_in(own.zone) == own.clock)),
            (Test::During(range), Value::Key(Kind::Text, text)) => range.contains(text),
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
            Column::Range(dictionary, _) | Column::WiderRange(dictionary, _) => {
                dictionary.fetch_tables(false)
            }
            Column::Places(places, _) => places.fetch_tables(),
        });
    }

    /// Starts reading from the disk what [`Condition::mark`] reads.
    pub fn fetch(&self, shard: &Shard) {
        self.for_each_column(shard, |column| match column {
            Column::Keys(dictionary, keys) => dictionary.fetch_keys(keys),
            Column::Range(dictionary, keys) | Column::WiderRange(dictionary, keys) => {
                dictionary.fetch_range(keys)
            }
            Column::Places(places, circle) => places.fetch(circle),
        });
    }

    /// Marks the rows of a shard that meet it.
    pub fn mark(&self, shard: &Shard, matches: &mut Matches) {
        self.for_each_column(shard, |column| match column {
            Column::Keys(dictionary, keys) => dictionary.mark_keys(keys, matches),
            Column::Range(dictionary, keys) => dictionary.mark_range(keys, matches),
            Column::WiderRange(dictionary, keys) => {
                let mut wider = Matches::default();
                dictionary.mark_range(keys, &mut wider);
                let rows = set_bits(wider.sure.iter().copied()).map(|row| row as u16);
                matches.unsure.extend(rows.chain(wider.unsure.iter().copied()));
            }
            Column::Places(places, circle) => places.mark(circle, matches),
        });
    }

    fn for_each_column(&self, shard: &Shard, mut visit: impl FnMut(Column<'_>)) {
        let dictionary = |kind| shard.dictionary(kind, &self.field);
        match &self.test {
            Test::AnyOf(kinds) => {
                for (&kind, keys) in kinds {
                    dictionary(kind).inspect(|column| visit(Column::Keys(column, keys)));
                }
            }
            Test::Within(kind, Range { start, end }) => {
                dictionary(*kind).inspect(|column| visit(Column::Range(column, start..end)));
            }
            Test::AnyTime(times) => {
                let Some((column, zones)) = shard.times(&self.field) else { return };
                zones.iter().for_each(|&zone| visit(Column::Keys(&column, &keys_of(times, zone))));
            }
            Test::During(range) => {
                let (column, ranges) = match shard.times(&self.field) {
                    Some((column, zones)) => {
                        (Some(column), zones.iter().flat_map(|&it| range.keys_in(it)).collect())
                    }
                    None => (dictionary(Kind::Text), range.text_keys(&[])),
                };
                let Some(column) = column else { return };
                for keys in &ranges {
                    visit(match keys {
                        (keys, true) => Column::Range(&column, &keys.start..&keys.end),
                        (keys, false) => Column::WiderRange(&column, &keys.start..&keys.end),
                    });
                }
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
    Keys(&'a Dictionary<'a>, &'a [Vec<u8>]),
    Range(&'a Dictionary<'a>, Range<&'a [u8]>),
    /// Only the payloads can tell which of these keys are wanted.
    WiderRange(&'a Dictionary<'a>, Range<&'a [u8]>),
    Places(Places<'a>, &'a Circle),
}
