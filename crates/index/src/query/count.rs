//! Counting records, in all and by the values of a field.

use std::borrow::Cow;
use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::RequestError;
use super::key_counts::KeyCounts;
use crate::filter::Selection;
use crate::records::field_index::{Kind, Payload, Shard, Value, json_of_key, no_rows, with_value};
use crate::records::{Records, Row};
use crate::{Filter, Snapshot};

/// The most values that a count has groups for.
pub const MAX_COUNT_GROUPS: usize = 100_000;
/// The most bytes that those values may have in all.
pub(super) const MAX_COUNT_VALUE_BYTES: usize = 8 << 20;

/// The kinds of value that make groups, in the order that breaks ties.
const KINDS: [Kind; 3] = [Kind::Constant, Kind::Number, Kind::Text];

/// What to count. The default is everything. As JSON, it is the body of a count over HTTP.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CountRequest<'a> {
    /// Which records to count.
    pub filter: Option<Cow<'a, Filter>>,
    /// A field, or a path to one. Each of its values then gets a count too.
    pub by: Option<Cow<'a, str>>,
    /// Count only this region.
    pub region: Option<Cow<'a, str>>,
    /// Count only the ids under the device's own name.
    pub own_captures: bool,
}

impl<'a> CountRequest<'a> {
    /// Sets the filter.
    pub fn filter(self, filter: &'a Filter) -> Self {
        CountRequest { filter: Some(Cow::Borrowed(filter)), ..self }
    }

    /// Asks for a count for each value of a field.
    pub fn by(self, field: &'a str) -> Self {
        CountRequest { by: Some(field.into()), ..self }
    }
}

/// A count under way.
#[derive(Debug)]
pub struct Tally<'a> {
    filter: &'a Filter,
    by: Option<&'a str>,
    records: u64,
    groups: GroupCounts,
}

impl<'a> Tally<'a> {
    /// Starts a count of the records that match `filter`.
    pub fn new(filter: &'a Filter, by: Option<&'a str>) -> Result<Tally<'a>, RequestError> {
        if by == Some("") {
            return Err(RequestError::EmptyField("by"));
        }
        Ok(Tally { filter, by, records: 0, groups: GroupCounts::default() })
    }

    /// Counts a record that no index has, if its payload matches.
    pub fn add_unindexed(&mut self, payload: &str) {
        if self.filter.matches(payload) {
            self.records += 1;
            self.by.inspect(|field| self.groups.add_payload(payload, field));
        }
    }

    /// Counts the matches in an index.
    pub fn add_index(&mut self, Snapshot { records, .. }: &Snapshot) {
        let selection = self.filter.select(records);
        self.records += selection.at_most() as u64;
        let Some(field) = self.by else { return };
        let (shards, damaged): (Vec<_>, Vec<_>) =
            records.shards().partition(|shard| records.is_shard_intact(shard, &[field]));
        for shard in shards {
            self.groups.add_shard(records, shard, field, &selection);
        }
        let uncovered =
            damaged.iter().flat_map(|shard| shard.rows()).chain(records.unindexed_rows());
        records.visit(uncovered.filter(|&row| selection.contains(row)), |_, record| {
            self.groups.add_payload(record.payload, field);
        });
    }

    /// How many records match, and each value's JSON text with its count, largest first.
    pub fn finish(mut self) -> Result<(u64, Vec<(String, u64)>), RequestError> {
        self.groups.counts.iter_mut().for_each(KeyCounts::settle);
        if self.groups.is_past_limit() {
            return Err(RequestError::TooManyGroups);
        }
        let by_kind = KINDS.into_iter().zip(&self.groups.counts);
        let mut groups = Vec::from_iter(by_kind.flat_map(|(kind, counts)| {
            counts.iter().map(move |(key, count)| (Reverse(count), kind, key))
        }));
        groups.sort_by_key(|&(count, ..)| count);
        let group = |(Reverse(count), kind, key)| (json_of_key(kind, key), count);
        Ok((self.records, groups.into_iter().map(group).collect()))
    }
}

/// How many records have each value.
#[derive(Debug, Default)]
struct GroupCounts {
    /// For each of [`KINDS`], by the field index's key.
    counts: [KeyCounts; KINDS.len()],
}

impl GroupCounts {
    fn is_past_limit(&self) -> bool {
        let sum = |size: fn(&KeyCounts) -> usize| self.counts.iter().map(size).sum::<usize>();
        sum(KeyCounts::len) > MAX_COUNT_GROUPS || sum(KeyCounts::key_bytes) > MAX_COUNT_VALUE_BYTES
    }

    fn add(&mut self, kind: Kind, key: &[u8], records: u64) {
        if !self.is_past_limit() {
            self.counts[kind as usize].add(key, records);
        }
    }

    fn add_payload(&mut self, payload: &str, field: &str) {
        keys_at(payload, field).iter().for_each(|(kind, key)| self.add(*kind, key, 1));
    }

    fn add_shard(&mut self, records: &Records, shard: &Shard, field: &str, selection: &Selection) {
        let (words, mut selected) = (selection.words(shard.rows()), no_rows());
        if self.is_past_limit() || words.iter().all(|&word| word == 0) {
            return;
        }
        selected[..words.len()].copy_from_slice(words);
        let outside = shard.rows_outside_columns(field);
        outside.iter().for_each(|&row| selected[usize::from(row / 64)] &= !(1 << (row % 64)));
        let outside = outside.iter().map(|&row| shard.rows().start + Row::from(row));
        records.visit(outside.filter(|&row| selection.contains(row)), |_, record| {
            self.add_payload(record.payload, field);
        });
        for kind in KINDS {
            let Some(dictionary) = shard.dictionary(kind, field) else { continue };
            let (counts, mut place, mut truncated) =
                (&mut self.counts[kind as usize], 0, Vec::new());
            dictionary.count_each(&selected, |key, count, row_with_rest| match row_with_rest {
                None => counts.add_from(&mut place, key, count),
                Some(row) => {
                    truncated.push((shard.rows().start + Row::from(row), key.to_vec(), count))
                }
            });
            counts.end_run();
            self.add_truncated(records, (kind, field), truncated);
        }
    }

    /// Takes the start of some keys, each with a row whose payload has the rest, and with its count.
    fn add_truncated(
        &mut self,
        records: &Records,
        (kind, field): (Kind, &str),
        mut starts: Vec<(Row, Vec<u8>, u64)>,
    ) {
        starts.sort_unstable_by_key(|start| start.0);
        let rows = starts.chunk_by(|a, b| a.0 == b.0).map(|starts| starts[0].0);
        records.visit(rows, |row, record| {
            let keys = keys_at(record.payload, field);
            let of_row = starts[starts.partition_point(|start| start.0 < row)..].iter();
            for (_, start, count) in of_row.take_while(|start| start.0 == row) {
                let whole = keys.iter().find(|key| key.0 == kind && key.1.starts_with(start));
                whole.inspect(|(_, key)| self.add(kind, key, *count));
            }
        });
    }
}

/// The distinct keys of the values that a payload has at `field`, rising.
pub(super) fn keys_at(payload: &str, field: &str) -> Vec<(Kind, Vec<u8>)> {
    let mut keys = Vec::new();
    Payload::parse(payload).for_each_at(field, |item| {
        with_value(item, |value| {
            if let Value::Key(kind, key) = value {
                keys.push((kind, key.to_vec()));
            }
        });
    });
    keys.sort_unstable();
    keys.dedup();
    keys
}
