//! Conditions on the top-level fields of payloads, and the inverted index that answers them.

mod condition;
mod list;
mod segment;
mod selection;
mod term;

use cellsync_codec::Record;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::records::Records;
use condition::Condition;
pub(crate) use segment::{SEGMENT_ROWS, Segment, SegmentWriter};
pub(crate) use selection::Selection;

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
    id_prefix: String,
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
        let conditions = source.iter().map(parse).collect::<Result<_, _>>()?;
        Ok(Filter { conditions, source, id_prefix: String::new() })
    }
}

impl From<Filter> for Value {
    fn from(filter: Filter) -> Value {
        Value::Object(filter.source)
    }
}

impl Filter {
    /// Also asks for ids of the form `OWNER/KEY`, as a device's captures have. That is no part of
    /// the JSON form. An owner has no slash.
    pub fn owned_by(self, owner: &str) -> Filter {
        Filter { id_prefix: format!("{owner}/"), ..self }
    }

    /// Whether it has no condition, and so matches every record.
    pub fn is_empty(&self) -> bool {
        self.conditions.is_empty() && self.id_prefix.is_empty()
    }

    /// Whether a payload, as JSON text or empty for none, meets every condition on payloads.
    pub fn matches(&self, payload: &str) -> bool {
        let met = term::fields(payload).filter(|(name, value)| {
            self.conditions
                .iter()
                .any(|(field, condition)| field == name && condition.accepts(value))
        });
        met.count() == self.conditions.len()
    }

    /// Whether a record meets every condition.
    pub fn accepts(&self, record: Record<'_>) -> bool {
        record.id.starts_with(&self.id_prefix) && self.matches(record.payload)
    }

    pub(crate) fn select(&self, records: &Records) -> Selection {
        Selection::new(self, records)
    }
}
