//! Conditions on the top-level fields of payloads.

mod condition;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::records::{Records, Row};
use condition::{Condition, Scalar};

/// The most fields in one filter.
pub const MAX_FILTER_FIELDS: usize = 16;
/// The most values in one field's list.
pub const MAX_FILTER_VALUES: usize = 1024;

/// Why some JSON is no filter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FilterError {
    /// It is not an object.
    #[error("a filter must be a JSON object")]
    NotAnObject,
    /// It has over [`MAX_FILTER_FIELDS`] fields.
    #[error("the filter has {0} fields, and the limit is {MAX_FILTER_FIELDS}")]
    TooManyFields(usize),
    /// A list has over [`MAX_FILTER_VALUES`] values.
    #[error("filter field {0:?} lists over {MAX_FILTER_VALUES} values")]
    TooManyValues(String),
    /// A list holds a list or an object.
    #[error("filter field {0:?} may list only strings, numbers, booleans and null")]
    NestedValue(String),
    /// An object is no range.
    #[error("filter field {0:?} is no range: give numbers for some of gt, gte, lt and lte")]
    BadRange(String),
}

/// `{"FIELD": VALUE or [VALUES] or {"gte": N, "lt": N}}`. Every field must match.
///
/// A value is a string, a number, a boolean or null, and numbers are compared by value, so `1`
/// equals `1.0`. A payload that lacks the field doesn't match, not even null, and nor does one
/// that has a list or an object there.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(try_from = "Value", into = "Value")]
pub struct Filter {
    conditions: Vec<(String, Condition)>,
    source: Map<String, Value>,
}

impl TryFrom<Value> for Filter {
    type Error = FilterError;

    fn try_from(json: Value) -> Result<Filter, FilterError> {
        let Value::Object(source) = json else { return Err(FilterError::NotAnObject) };
        if source.len() > MAX_FILTER_FIELDS {
            return Err(FilterError::TooManyFields(source.len()));
        }
        let parse =
            |(field, json): (&String, _)| Ok((field.clone(), Condition::parse(field, json)?));
        Ok(Filter { conditions: source.iter().map(parse).collect::<Result<_, _>>()?, source })
    }
}

impl From<Filter> for Value {
    fn from(filter: Filter) -> Value {
        Value::Object(filter.source)
    }
}

impl Filter {
    /// Whether it has no condition, and so matches every record.
    pub fn is_empty(&self) -> bool {
        self.conditions.is_empty()
    }

    /// Whether a payload, as JSON text or empty for none, meets every condition.
    pub fn matches(&self, payload: &str) -> bool {
        let fields: BTreeMap<String, &RawValue> = serde_json::from_str(payload).unwrap_or_default();
        self.conditions.iter().all(|(field, condition)| {
            let value = fields.get(field).and_then(|json| Scalar::parse(json));
            value.is_some_and(|value| condition.accepts(&value))
        })
    }

    /// The live rows that may match.
    pub(crate) fn select<'a>(&'a self, records: &'a Records) -> Selection<'a> {
        Selection { filter: self, records }
    }
}

/// The live rows that match a filter, and perhaps a few that don't: [`Filter::matches`] decides.
pub(crate) struct Selection<'a> {
    filter: &'a Filter,
    records: &'a Records,
}

impl Selection<'_> {
    pub fn contains(&self, row: Row) -> bool {
        let record = self.records.checked(row).filter(|_| self.records.is_live(row));
        record.is_some_and(|record| self.filter.matches(record.payload))
    }

    /// No fewer than the rows that it contains.
    pub fn at_most(&self) -> usize {
        self.records.count()
    }

    /// The rows that it contains, rising.
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        (0..self.records.end()).filter(|&row| self.contains(row))
    }
}
