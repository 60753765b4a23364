//! Exports of captures, from the feed or from a tablet. Unlike a region's records, their rows may be
//! unreviewed, deleted or corrected since.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::mem;

use anyhow::{Result, ensure};
use cellsync_protocol::split_capture_id;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::Row;
use super::fields::Object;

/// What such an export has besides a record's fields. Only the feed's has an `order`.
pub const CAPTURE_FIELDS: [&str; 2] = ["time", "order"];

/// Whether these are a capture's fields, apart from its id and its vector.
pub fn are_fields_of_a_capture<'a>(names: impl Iterator<Item = &'a str>) -> bool {
    BTreeSet::from_iter(names).into_iter().filter(|&name| name != "order").eq(["payload", "time"])
}

/// What sets a capture's row apart from a record's.
#[derive(Debug)]
pub struct Capture {
    /// Of an id's captures, the one with the highest has won in its region.
    pub order: Option<String>,
}

impl Capture {
    /// It is `None` for a record. `fields` are all but the row's id and its vector.
    pub fn of(id: &str, fields: &Object) -> Option<Capture> {
        split_capture_id(id)?;
        are_fields_of_a_capture(fields.keys().map(String::as_str)).then(|| Capture {
            order: fields.get("order").and_then(|json| serde_json::from_str(&json.0).ok()),
        })
    }
}

/// Finds each id's winning capture, however the rows are sorted.
#[derive(Default)]
pub struct Winners {
    /// By the id's hash.
    highest: HashMap<u128, Candidate>,
    losers: HashSet<u64>,
}

struct Candidate {
    order: Box<str>,
    number: u64,
    content: u64,
}

impl Winners {
    /// Returns whether an earlier row that was added has the same id.
    pub fn add(&mut self, row: &Row, order: &str) -> Result<bool> {
        let mut content = Xxh3::new();
        content.update(row.payload.as_bytes());
        row.vector.iter().for_each(|value| content.update(&value.to_le_bytes()));
        let mut new =
            Candidate { order: order.into(), number: row.number, content: content.digest() };
        let highest = match self.highest.entry(xxh3_128(row.id.as_bytes())) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(new);
                return Ok(false);
            }
        };
        // Exports that overlap have one capture twice.
        ensure!(
            new.order != highest.order || new.content == highest.content,
            "row {}: it has the id {:?} and the `order` of row {}, but other content",
            row.number,
            row.id,
            highest.number
        );
        if new.order > highest.order {
            mem::swap(&mut new, highest);
        }
        self.losers.insert(new.number);
        Ok(true)
    }

    /// The numbers of all the other rows.
    pub fn into_losers(self) -> HashSet<u64> {
        self.losers
    }
}
