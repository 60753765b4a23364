//! Listing and counting a region's records.

use cellsync_index::Filter;
use cellsync_server::Payload;
use serde::{Deserialize, Serialize};

/// Asks for a page of the records that match.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct List {
    /// Which records. The default is all.
    pub filter: Option<Filter>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most records to give, from 1 to 10,000. The default is 1,000.
    pub limit: Option<usize>,
}

/// A record without its vector.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedRecord {
    /// Unique in its region.
    pub id: String,
    /// Any JSON.
    pub payload: Payload,
}

/// A page of records. Their order is the same in every version, so paging gives a record once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// The version that this page is of.
    pub version: u64,
    /// The records.
    pub records: Vec<ListedRecord>,
    /// What to give as `after`. The last page has none.
    pub next: Option<String>,
}

/// Asks how many records match.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Count {
    /// Which records. The default is all.
    pub filter: Option<Filter>,
    /// A field, or a path to one. Each of its values then gets a count too.
    pub by: Option<String>,
}

/// How many records match.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    /// The version that was counted.
    pub version: u64,
    /// All that match.
    pub count: u64,
    /// Those with each value of the field `by`, largest first.
    pub groups: Vec<ValueCount>,
}

/// How many records have one value of a field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueCount {
    /// The value.
    pub value: Payload,
    /// How many have it.
    pub count: u64,
}
