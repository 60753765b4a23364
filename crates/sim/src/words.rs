//! Searches by words, codes and paths, whose answers follow from a plain search for everything.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use cellsync::Hit;
use serde_json::{Value, json};

use crate::pages::values_at;
use crate::world::EVERYTHING;

/// A code that more records have is not rare, and so may come after a vector's nearest.
const MOST_RARE_RECORDS: usize = 100;
/// Beside a vector, only so many hits come first for a typo.
const MOST_GUESSED_HITS: usize = 4;

/// A search, and the records that must be its first hits. A payload's day serves as its code.
pub(crate) struct WordSearch<'a> {
    pub request: Value,
    all: &'a [Hit],
    first: Vec<&'a Hit>,
    /// How many of those must come before any other.
    places: usize,
    /// How many hits it must have in all, if that is known.
    count: Option<usize>,
}

impl<'a> WordSearch<'a> {
    /// Picks one by `choice`, among `all` the records.
    pub fn new(all: &'a [Hit], vector: &[f32], choice: usize) -> WordSearch<'a> {
        let having = |field, value: Value| {
            Vec::from_iter(
                all.iter().filter(|hit| values_at(hit, field).contains(&value.to_string())),
            )
        };
        let (digit, lat) = (choice % 10, choice % 5);
        let (code, typo) = (format!("031{digit}"), format!("031q{digit}"));
        let of_day = having("day", json!(format!("03-1{digit}")));
        let beside = Some(vector).filter(|_| of_day.len() <= MOST_RARE_RECORDS);
        let only = |request, first: Vec<_>| (request, Some(first.len()), first);
        let (mut request, count, first) = match choice / 10 % 6 {
            0 => only(json!({"text": code}), of_day),
            1 => only(json!({"vector": vector, "filter": {"day": {"match": code}}}), of_day),
            2 => {
                only(json!({"text": "03", "filter": {"at.lat": lat}}), having("at.lat", json!(lat)))
            }
            3 => (json!({"text": format!("03 1{digit}")}), Some(all.len()), of_day),
            4 => (json!({"text": code, "vector": beside}), beside.map(|_| all.len()), of_day),
            _ => (json!({"text": typo, "vector": beside}), beside.map(|_| all.len()), of_day),
        };
        request["k"] = EVERYTHING.into();
        let is_limited = request["text"] == typo && beside.is_some();
        let places = if is_limited { first.len().min(MOST_GUESSED_HITS) } else { first.len() };
        WordSearch { request, all, first, places, count }
    }

    pub fn check(&self, hits: &[Hit]) -> Result<()> {
        let (request, found) = (&self.request, records(hits));
        let is_whole = self.count.is_none_or(|count| count == hits.len());
        let are_live = found.len() == hits.len() && found.is_subset(&records(self.all));
        let (first, wanted) =
            (records(hits.iter().take(self.places)), records(self.first.iter().copied()));
        let is_in_order = (request["text"].is_null()
            || hits.is_sorted_by(|a, b| a.score >= b.score))
            && first.len() == self.places
            && first.is_subset(&wanted)
            && wanted.is_subset(&found);
        ensure!(is_whole && are_live && is_in_order, "{request} finds {hits:?}");
        Ok(())
    }
}

/// Each hit's region, id and payload.
pub(crate) fn records<'a>(
    hits: impl IntoIterator<Item = &'a Hit>,
) -> BTreeSet<(&'a str, &'a str, Option<&'a str>)> {
    hits.into_iter().map(|hit| (&*hit.region, &*hit.id, hit.payload.as_deref())).collect()
}
