//! What a filter asks of one field.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde_json::{Map, Value};

use super::term::{Number, Scalar, Term};
use super::{FilterError, MAX_FILTER_VALUES};

#[derive(Clone, Debug)]
pub(super) enum Condition {
    AnyOf(BTreeSet<Scalar<'static>>),
    Within(RangeInclusive<Number>),
}

impl Condition {
    pub fn parse(field: &str, json: &Value) -> Result<Condition, FilterError> {
        let values = match json {
            Value::Object(limits) => {
                let range = parse_range(limits).map(Condition::Within);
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

    pub fn accepts(&self, value: &Scalar<'_>) -> bool {
        match (self, value) {
            (Condition::AnyOf(values), _) => values.contains(value),
            (Condition::Within(range), Scalar::Number(number)) => range.contains(number),
            (Condition::Within(_), _) => false,
        }
    }

    /// The terms that it accepts, sorted.
    pub fn terms(&self, field: &str) -> Vec<RangeInclusive<Term>> {
        let term = |value: &Scalar<'_>| Term::new(field, value);
        match self {
            Condition::AnyOf(values) => {
                let sorted: BTreeSet<Term> = values.iter().map(term).collect();
                sorted.into_iter().map(|one| one..=one).collect()
            }
            Condition::Within(range) => {
                vec![term(&Scalar::Number(*range.start()))..=term(&Scalar::Number(*range.end()))]
            }
        }
    }
}

fn parse_range(limits: &Map<String, Value>) -> Option<RangeInclusive<Number>> {
    let (mut least, mut most) = (Number::MIN, Number::MAX);
    for (name, json) in limits {
        let number = Number::new(json.as_number()?)?;
        match name.as_str() {
            "gt" => least = least.max(number.step(1)),
            "gte" => least = least.max(number),
            "lt" => most = most.min(number.step(-1)),
            "lte" => most = most.min(number),
            _ => return None,
        }
    }
    (!limits.is_empty()).then_some(least..=most)
}
