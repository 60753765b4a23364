//! Conditions on the fields of payloads. `docs/filters.md` is the manual.

mod condition;
mod exclusion;
mod list;
mod parse;
mod selection;
mod times;

use cellsync_codec::Record;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use crate::RawJson;
use crate::records::Records;
use crate::records::field_index::Payload;
use condition::Condition;
pub use parse::{
    FilterError, MAX_FILTER_CONDITIONS, MAX_FILTER_DEPTH, MAX_FILTER_FIELDS, MAX_FILTER_VALUES,
    MAX_MATCH_BYTES,
};
pub(crate) use selection::Selection;

/// The longest refused filter that is searched for a further cause.
const EXPLAINED_BYTES: usize = 64 << 10;

/// A JSON object, each field of which must match.
///
/// | Field | Matches a payload whose |
/// | --- | --- |
/// | `"kind": "pole"`, `"kind": ["pole", "mast"]` | field is that value, or one of those |
/// | `"day": {"gte": "2025-03", "lt": "2025-06"}` | number or string is in the range |
/// | `"asset": {"prefix": "BRK-"}` | string starts so |
/// | `"note": {"match": "oil leak"}` | string has all of those words |
/// | `"at": {"near": {"lat": 52.5, "lon": 13.4}, "km": 2}` | `{"lat", "lon"}` is that near |
/// | `"$or": [FILTER, ...]`, `"$and": [FILTER, ...]`, `"$not": FILTER` | fields match so |
///
/// A value is a string, a number, a boolean or null, and numbers are compared by value, so `1`
/// equals `1.0`. So are ISO times, in any spelling and zone. A field that holds a list passes a test if one
/// of its items does. A payload that lacks the field passes none, not even for null.
///
/// A field may be a path into nested objects, such as `at.lat`.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    expression: Expression,
    /// Its JSON, unless that is an empty object. A [`Value`] would round long integers.
    source: Option<String>,
    owner: Option<String>,
}

#[derive(Clone, Debug)]
enum Expression {
    Condition(Condition),
    All(Vec<Expression>),
    Any(Vec<Expression>),
    Not(Box<Expression>),
}

impl Default for Expression {
    fn default() -> Expression {
        Expression::All(Vec::new())
    }
}

impl Expression {
    fn for_each_condition<'a>(&'a self, visit: &mut impl FnMut(&'a Condition)) {
        match self {
            Expression::Condition(condition) => visit(condition),
            Expression::All(parts) | Expression::Any(parts) => {
                parts.iter().for_each(|part| part.for_each_condition(visit));
            }
            Expression::Not(part) => part.for_each_condition(visit),
        }
    }

    fn accepts(&self, payload: &Payload<'_>) -> bool {
        match self {
            Expression::Condition(condition) => condition.accepts(payload),
            Expression::All(parts) => parts.iter().all(|part| part.accepts(payload)),
            Expression::Any(parts) => parts.iter().any(|part| part.accepts(payload)),
            Expression::Not(part) => !part.accepts(payload),
        }
    }
}

impl TryFrom<Value> for Filter {
    type Error = FilterError;

    fn try_from(json: Value) -> Result<Filter, FilterError> {
        Filter::parse(&json.to_string())
    }
}

impl<'de> Deserialize<'de> for Filter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Filter, D::Error> {
        let RawJson(json) = RawJson::deserialize(deserializer)?;
        Filter::parse(&json).map_err(|error| {
            // A tree takes up to 85 times its text.
            let tree =
                (json.len() <= EXPLAINED_BYTES).then(|| serde_json::from_str::<Value>(&json));
            match tree {
                // Such as a number that no float holds.
                Some(Err(cause)) => D::Error::custom(format_args!("{error}: {cause}")),
                _ => D::Error::custom(error),
            }
        })
    }
}

impl Serialize for Filter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let value = Value::from(self.clone());
        // Only `serde_json` takes raw text, so that is kept for where a value would differ.
        match self.source.as_deref().filter(|json| parse::has_long_integer(json)) {
            Some(json) => RawJson(json.into()).serialize(serializer),
            None => value.serialize(serializer),
        }
    }
}

impl From<Filter> for Value {
    fn from(filter: Filter) -> Value {
        serde_json::from_str(filter.source.as_deref().unwrap_or("{}")).unwrap_or_default()
    }
}

impl Filter {
    fn parse(json: &str) -> Result<Filter, FilterError> {
        let expression = parse::parse(json)?;
        let is_empty = matches!(&expression, Expression::All(parts) if parts.is_empty());
        Ok(Filter { expression, source: (!is_empty).then(|| json.to_owned()), owner: None })
    }

    /// Also asks for ids of the form `OWNER/KEY`, as a device's captures have. That is no part of
    /// the JSON form. An owner has no slash.
    pub fn owned_by(self, owner: &str) -> Filter {
        Filter { owner: Some(owner.to_owned()), ..self }
    }

    /// Whether it has no condition, and so matches every record.
    pub fn is_empty(&self) -> bool {
        self.source.is_none() && self.owner.is_none()
    }

    /// Whether it tests a field. If not, it takes every record or none, as `{"$and": []}` does.
    pub fn names_a_field(&self) -> bool {
        let mut has_condition = false;
        self.expression.for_each_condition(&mut |_| has_condition = true);
        has_condition
    }

    /// Whether a payload, as JSON text or empty for none, meets every condition on payloads.
    pub fn matches(&self, payload: &str) -> bool {
        self.source.is_none() || self.expression.accepts(&Payload::parse(payload))
    }

    /// Whether a record meets every condition.
    pub fn accepts(&self, record: Record<'_>) -> bool {
        let its_owner = record.id.split_once('/').map(|(owner, _)| owner);
        (self.owner.is_none() || self.owner.as_deref() == its_owner) && self.matches(record.payload)
    }

    pub(crate) fn select(&self, records: &Records) -> Selection {
        Selection::new(self, records)
    }
}
