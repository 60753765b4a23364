//! Turns a filter's JSON into an expression, within limits that bound what a search can cost.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use serde::Deserializer;
use serde::de::{MapAccess, Visitor};

use super::Expression;
use super::condition::{Condition, Test};
use super::times::{Limit, TimeRange, after};
use crate::RawJson;
use crate::records::field_index::{Circle, Kind, Place, Time, Value, with_value};
use crate::words::AllWords;

/// The most fields in one object of a filter.
pub const MAX_FILTER_FIELDS: usize = 16;
/// The most values in one field's list.
pub const MAX_FILTER_VALUES: usize = 1024;
/// The most conditions in a whole filter. An empty object counts as one.
pub const MAX_FILTER_CONDITIONS: usize = 64;
/// How deep `$or`, `$and` and `$not` may nest.
pub const MAX_FILTER_DEPTH: usize = 8;
/// The most text in one `match`.
pub const MAX_MATCH_BYTES: usize = 512;

/// Above any number's key, and any text.
const ABOVE_ALL: [u8; 11] = [0xff; _];

/// Why some JSON is no filter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FilterError {
    /// It is not an object.
    #[error("a filter must be a JSON object")]
    NotAnObject,
    /// An object has over [`MAX_FILTER_FIELDS`] fields.
    #[error("the filter has {0} fields, and the limit is {MAX_FILTER_FIELDS}")]
    TooManyFields(usize),
    /// An object has two fields of one name.
    #[error("the filter has {0:?} twice in one object: join the tests with $and")]
    RepeatedField(String),
    /// A list has over [`MAX_FILTER_VALUES`] values.
    #[error("filter field {0:?} lists over {MAX_FILTER_VALUES} values")]
    TooManyValues(String),
    /// It has over [`MAX_FILTER_CONDITIONS`] conditions.
    #[error(
        "the filter has over {MAX_FILTER_CONDITIONS} conditions: a list of one field's values \
         counts as one"
    )]
    TooManyConditions,
    /// It nests deeper than [`MAX_FILTER_DEPTH`].
    #[error("the filter nests $or, $and and $not over {MAX_FILTER_DEPTH} deep")]
    TooDeep,
    /// `$or`, `$and` or `$not` has something else than filters.
    #[error("in a filter, $or and $and take a list of objects, and $not takes one object")]
    BadOperand,
    /// A field is written as an operator would be, but there is no such operator.
    #[error(
        "filters have no operator {0:?}: they have $or, $and and $not, and for a field a value, a \
         list of values, gt, gte, lt, lte, prefix, match, and near with km"
    )]
    UnknownOperator(String),
    /// A list holds a list or an object.
    #[error("filter field {0:?} may list only strings, numbers, booleans and null")]
    NestedValue(String),
    /// An object is no range.
    #[error(
        "filter field {0:?} is no range: give some of gt, gte, lt and lte, as all numbers or all \
         strings, or give prefix as a string"
    )]
    BadRange(String),
    /// A range's limit looks like a time or a date, and is neither.
    #[error(
        "filter field {0:?} has the limit {1:.80?}, which is no time: write one as \
         2025-03-15T08:00:00Z, or a date as 2025-03-15"
    )]
    BadTime(String, String),
    /// `near` or `km` is missing or wrong.
    #[error(
        "filter field {0:?} must be {{\"near\": {{\"lat\": -90 to 90, \"lon\": -180 to 180}}, \
         \"km\": 0 or more}}"
    )]
    BadPlace(String),
    /// `match` has no word, too much text or something beside it.
    #[error(
        "filter field {0:?} must be {{\"match\": TEXT}} alone, where TEXT is a string of up to \
         {MAX_MATCH_BYTES} bytes with a letter or a digit"
    )]
    BadMatch(String),
}

type Result<T> = std::result::Result<T, FilterError>;

/// One level of the JSON. Its values stay text, so that numbers keep all their digits.
type Object<'a> = BTreeMap<String, RawJson<'a>>;

/// None if the JSON is something else.
fn as_object(json: &str) -> Result<Option<Object<'_>>> {
    serde_json::Deserializer::from_str(json).deserialize_map(DistinctFields).ok().transpose()
}

/// A map would keep only the last of two fields with one name, and so drop a test.
struct DistinctFields;

impl<'a> Visitor<'a> for DistinctFields {
    type Value = Result<Object<'a>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> std::result::Result<Self::Value, M::Error> {
        let (mut object, mut repeated) = (Object::new(), None);
        while let Some((name, json)) = map.next_entry::<String, _>()? {
            if object.insert(name.clone(), json).is_some() {
                repeated = Some(FilterError::RepeatedField(name));
            }
        }
        Ok(repeated.map_or(Ok(object), Err))
    }
}

fn as_list(json: &str) -> Option<Vec<RawJson<'_>>> {
    serde_json::from_str(json).ok()
}

pub(super) fn parse(json: &str) -> Result<Expression> {
    Parser { conditions: 0 }.object(&as_object(json)?.ok_or(FilterError::NotAnObject)?, 0)
}

/// Whether there may be an integer of over 64 bits.
pub(super) fn has_long_integer(json: &str) -> bool {
    json.split(|c: char| !c.is_ascii_digit()).any(|digits| digits.len() > 18)
}

struct Parser {
    conditions: usize,
}

impl Parser {
    fn object(&mut self, filter: &Object<'_>, depth: usize) -> Result<Expression> {
        match filter.len() {
            _ if depth > MAX_FILTER_DEPTH => return Err(FilterError::TooDeep),
            fields if fields > MAX_FILTER_FIELDS => return Err(FilterError::TooManyFields(fields)),
            0 => self.count_condition()?,
            _ => {}
        }
        let parts = filter.iter().map(|(name, json)| self.field(name, &json.0, depth));
        Ok(Expression::All(parts.collect::<Result<_>>()?))
    }

    fn field(&mut self, name: &str, json: &str, depth: usize) -> Result<Expression> {
        Ok(match name {
            "$or" => Expression::Any(self.operands(json, depth)?),
            "$and" => Expression::All(self.operands(json, depth)?),
            "$not" => Expression::Not(Box::new(self.operand(json, depth)?)),
            _ => {
                self.count_condition()?;
                let tests = parse_tests(name, json).map_err(|error| match error {
                    FilterError::NestedValue(name) if name.starts_with('$') => {
                        FilterError::UnknownOperator(name)
                    }
                    other => other,
                })?;
                let condition =
                    |test| Expression::Condition(Condition { field: name.to_owned(), test });
                match <[Test; 1]>::try_from(tests) {
                    Ok([test]) => condition(test),
                    Err(tests) => Expression::Any(tests.into_iter().map(condition).collect()),
                }
            }
        })
    }

    fn operand(&mut self, json: &str, depth: usize) -> Result<Expression> {
        self.object(&as_object(json)?.ok_or(FilterError::BadOperand)?, depth + 1)
    }

    fn operands(&mut self, json: &str, depth: usize) -> Result<Vec<Expression>> {
        let list = as_list(json).ok_or(FilterError::BadOperand)?;
        if list.is_empty() {
            self.count_condition()?;
        }
        list.iter().map(|json| self.operand(&json.0, depth)).collect()
    }

    fn count_condition(&mut self) -> Result<()> {
        self.conditions += 1;
        (self.conditions <= MAX_FILTER_CONDITIONS)
            .then_some(())
            .ok_or(FilterError::TooManyConditions)
    }
}

/// A field must pass one of them.
fn parse_tests(field: &str, json: &str) -> Result<Vec<Test>> {
    let values = match as_object(json)? {
        Some(object) if object.contains_key("near") || object.contains_key("km") => {
            let test = parse_circle(&object);
            return Ok(vec![test.ok_or_else(|| FilterError::BadPlace(field.to_owned()))?]);
        }
        Some(object) if object.contains_key("match") => {
            let test = parse_match(field, &object);
            return Ok(vec![test.ok_or_else(|| FilterError::BadMatch(field.to_owned()))?]);
        }
        Some(limits) => return Ok(vec![parse_range(field, &limits)?]),
        None => as_list(json).unwrap_or_else(|| vec![RawJson(json.into())]),
    };
    if values.len() > MAX_FILTER_VALUES {
        return Err(FilterError::TooManyValues(field.to_owned()));
    }
    let (mut keys, mut times) = (BTreeMap::<_, BTreeSet<_>>::new(), Vec::new());
    for value in &values {
        let (kind, key) =
            key_of(value).ok_or_else(|| FilterError::NestedValue(field.to_owned()))?;
        match time_of(kind, &key) {
            Some(time) => times.push(time),
            None => _ = keys.entry(kind).or_default().insert(key),
        }
    }
    let keys =
        BTreeMap::from_iter(keys.into_iter().map(|(kind, keys)| (kind, Vec::from_iter(keys))));
    let of_keys = (!keys.is_empty() || times.is_empty()).then_some(Test::AnyOf(keys));
    Ok(of_keys.into_iter().chain((!times.is_empty()).then_some(Test::AnyTime(times))).collect())
}

fn time_of(kind: Kind, key: &[u8]) -> Option<Time> {
    Time::parse(key).filter(|_| kind == Kind::Text)
}

/// The key of anything but a list or an object. It is made as a payload's is, so the two agree.
fn key_of(RawJson(json): &RawJson<'_>) -> Option<(Kind, Vec<u8>)> {
    let mut found = None;
    if !json.starts_with(['[', '{']) {
        with_value(json, |value| {
            if let Value::Key(kind, key) = value {
                found = Some((kind, key.to_vec()));
            }
        });
    }
    found
}

fn parse_range(field: &str, limits: &Object<'_>) -> Result<Test> {
    let bad_range = || FilterError::BadRange(field.to_owned());
    let all = Vec::new()..ABOVE_ALL.to_vec();
    let mut range =
        TimeRange { as_text: all.clone(), has_word: false, other_limits: all, limits: Vec::new() };
    let mut kinds = BTreeSet::new();
    for (name, json) in limits {
        if !["gt", "gte", "lt", "lte", "prefix"].contains(&&name[..]) {
            return Err(FilterError::UnknownOperator(name.clone()));
        }
        let (kind, key) = key_of(json).ok_or_else(bad_range)?;
        let limit =
            if kind == Kind::Text && name != "prefix" { Limit::of(&key) } else { Limit::Date };
        let time = match limit {
            Limit::Time(time) => Some(time),
            Limit::Misspelt => {
                return Err(FilterError::BadTime(
                    field.into(),
                    String::from_utf8_lossy(&key).into(),
                ));
            }
            Limit::Date | Limit::Word => None,
        };
        range.has_word |= matches!(limit, Limit::Word);
        let (keys, times) = match (&name[..], kind) {
            (_, Kind::Constant) | ("prefix", Kind::Number) => return Err(bad_range()),
            ("gt", _) => (after(key)..ABOVE_ALL.into(), time.map(|it| (Excluded(it), Unbounded))),
            ("gte", _) => (key..ABOVE_ALL.into(), time.map(|it| (Included(it), Unbounded))),
            ("lt", _) => (Vec::new()..key, time.map(|it| (Unbounded, Excluded(it)))),
            ("lte", _) => (Vec::new()..after(key), time.map(|it| (Unbounded, Included(it)))),
            // No text has the byte 0xff.
            _ => (key.clone()..[&key[..], &[0xff]].concat(), None),
        };
        range.as_text = intersect(&range.as_text, &keys);
        match times {
            Some(times) => range.limits.push(times),
            None => range.other_limits = intersect(&range.other_limits, &keys),
        }
        kinds.insert(kind);
    }
    let kind = kinds.pop_first().filter(|_| kinds.is_empty()).ok_or_else(bad_range)?;
    // A time starts with a digit.
    let spans_times = !intersect(&range.as_text, &(vec![b'0']..vec![b'9' + 1])).is_empty();
    if range.limits.is_empty() && !(range.has_word && spans_times) {
        return Ok(Test::Within(kind, range.as_text));
    }
    if range.has_word {
        range.other_limits = Range::default();
    }
    if !range.limits.is_empty() {
        range.as_text = Range::default();
    }
    Ok(Test::During(range))
}

fn intersect(a: &Range<Vec<u8>>, b: &Range<Vec<u8>>) -> Range<Vec<u8>> {
    (&a.start).max(&b.start).clone()..(&a.end).min(&b.end).clone()
}

fn parse_match(field: &str, object: &Object<'_>) -> Option<Test> {
    let text: String = serde_json::from_str(&object.get("match")?.0).ok()?;
    let is_valid = object.len() == 1 && text.len() <= MAX_MATCH_BYTES;
    is_valid.then(|| AllWords::new(field, &text)).filter(|words| !words.is_empty()).map(Test::Match)
}

fn parse_circle(object: &Object<'_>) -> Option<Test> {
    let number = |object: &Object<'_>, name| serde_json::from_str(&object.get(name)?.0).ok();
    let (near, km) = (as_object(&object.get("near")?.0).ok()??, number(object, "km")?);
    let (lat, lon): (f64, f64) = (number(&near, "lat")?, number(&near, "lon")?);
    let has_no_more = object.len() == 2 && near.len() == 2;
    let is_valid = has_no_more && lat.abs() <= 90.0 && lon.abs() <= 180.0 && km >= 0.0;
    is_valid.then(|| Test::Near(Circle::new(Place { lat, lon }, km)))
}
