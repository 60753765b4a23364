//! What a filter asks of one field.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use serde_json::Value;
use serde_json::value::RawValue;

use super::{FilterError, MAX_FILTER_VALUES};

/// A JSON number, ordered by its exact value: integers above 2^53 stay distinct.
#[derive(Clone, Copy, Debug)]
pub(super) struct Number {
    /// The nearest float. It is finite, and never a negative zero.
    nearest: f64,
    /// What an integer has beyond that.
    rest: i16,
}

impl Number {
    fn new(json: &serde_json::Number) -> Option<Number> {
        let nearest = json.as_f64()? + 0.0;
        let rest = json.as_i128().map_or(0, |exact| exact - nearest as i128) as i16;
        Some(Number { nearest, rest })
    }
}

impl Ord for Number {
    fn cmp(&self, other: &Number) -> Ordering {
        self.nearest.total_cmp(&other.nearest).then(self.rest.cmp(&other.rest))
    }
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Number) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Number {
    fn eq(&self, other: &Number) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Number {}

/// A value that a filter can name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scalar {
    Null,
    Boolean(bool),
    Number(Number),
    Text(String),
}

impl Scalar {
    fn new(json: &Value) -> Option<Scalar> {
        match json {
            Value::Null => Some(Scalar::Null),
            Value::Bool(value) => Some(Scalar::Boolean(*value)),
            Value::Number(number) => Number::new(number).map(Scalar::Number),
            Value::String(text) => Some(Scalar::Text(text.clone())),
            Value::Array(_) | Value::Object(_) => None,
        }
    }

    pub fn parse(json: &RawValue) -> Option<Scalar> {
        let text = Some(json.get()).filter(|text| !text.starts_with(['[', '{']))?;
        Scalar::new(&serde_json::from_str(text).ok()?)
    }
}

/// One end of a range.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limit {
    number: Number,
    /// Where a value must lie, seen from `number`.
    side: Ordering,
    is_inclusive: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Condition {
    AnyOf(BTreeSet<Scalar>),
    Within(Vec<Limit>),
}

impl Condition {
    pub fn parse(field: &str, json: &Value) -> Result<Condition, FilterError> {
        let values = match json {
            Value::Object(limits) => {
                let limits: Option<Vec<_>> = limits.iter().map(parse_limit).collect();
                let range = limits.filter(|limits| !limits.is_empty()).map(Condition::Within);
                return range.ok_or_else(|| FilterError::BadRange(field.to_owned()));
            }
            Value::Array(values) if values.len() > MAX_FILTER_VALUES => {
                return Err(FilterError::TooManyValues(field.to_owned()));
            }
            Value::Array(values) => values,
            value => std::slice::from_ref(value),
        };
        let values: Option<_> = values.iter().map(Scalar::new).collect();
        values.map(Condition::AnyOf).ok_or_else(|| FilterError::NestedValue(field.to_owned()))
    }

    pub fn accepts(&self, value: &Scalar) -> bool {
        match (self, value) {
            (Condition::AnyOf(values), _) => values.contains(value),
            (Condition::Within(limits), Scalar::Number(number)) => limits.iter().all(|limit| {
                let side = number.cmp(&limit.number);
                side == limit.side || side.is_eq() && limit.is_inclusive
            }),
            (Condition::Within(_), _) => false,
        }
    }
}

fn parse_limit((name, json): (&String, &Value)) -> Option<Limit> {
    let (side, is_inclusive) = match name.as_str() {
        "gt" => (Ordering::Greater, false),
        "gte" => (Ordering::Greater, true),
        "lt" => (Ordering::Less, false),
        "lte" => (Ordering::Less, true),
        _ => return None,
    };
    Some(Limit { number: Number::new(json.as_number()?)?, side, is_inclusive })
}
