//! A field and its value, as a small sortable key.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use cellsync_codec::Record;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A value that a filter can name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scalar<'a> {
    Null,
    Boolean(bool),
    Number(Number),
    Text(Cow<'a, str>),
}

/// A JSON number, ordered by its exact value: integers above 2^53 stay distinct.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Number {
    /// The bits of the nearest float, arranged so that they sort as it does.
    nearest: u64,
    /// What an integer has beyond that float.
    rest: i16,
}

impl Number {
    pub const MIN: Number = Number { nearest: 0, rest: 0 };
    pub const MAX: Number = Number { nearest: u64::MAX, rest: 0 };

    pub fn new(json: &serde_json::Number) -> Option<Number> {
        // Adding zero makes a negative zero positive.
        let float = json.as_f64()? + 0.0;
        let nearest = if float < 0.0 { !float.to_bits() } else { float.to_bits() | 1 << 63 };
        let rest = json.as_i128().map_or(0, |exact| exact - float as i128) as i16;
        Some(Number { nearest, rest })
    }

    /// The next value up or down in the order, which turns an open limit into a closed one.
    pub fn step(self, by: i16) -> Number {
        Number { rest: self.rest + by, ..self }
    }
}

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Scalar<'a> {
    pub fn new(json: &Value) -> Option<Scalar<'static>> {
        match json {
            Value::Null => Some(Scalar::Null),
            Value::Bool(value) => Some(Scalar::Boolean(*value)),
            Value::Number(number) => Number::new(number).map(Scalar::Number),
            Value::String(text) => Some(Scalar::Text(text.clone().into())),
            Value::Array(_) | Value::Object(_) => None,
        }
    }

    fn parse(json: &'a str) -> Option<Scalar<'a>> {
        match json.as_bytes().first()? {
            b'[' | b'{' => None,
            b'"' => serde_json::from_str(json).ok().map(|Text(text)| Scalar::Text(text)),
            _ => Scalar::new(&serde_json::from_str(json).ok()?),
        }
    }
}

/// The top-level fields of a payload that hold a scalar. Of two with one name, the last counts.
pub(super) fn fields(payload: &str) -> impl Iterator<Item = (Cow<'_, str>, Scalar<'_>)> {
    let parsed = (!payload.is_empty()).then(|| serde_json::from_str(payload).ok());
    let fields: BTreeMap<Text<'_>, &RawValue> = parsed.flatten().unwrap_or_default();
    fields.into_iter().filter_map(|(Text(name), json)| Some((name, Scalar::parse(json.get())?)))
}

/// Terms of one field's numbers sort as the numbers do. Any other value is hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Term {
    /// A hash of the field's name and the value's type.
    field: u32,
    value: u64,
    rest: i16,
}

impl Term {
    pub fn new(field: &str, scalar: &Scalar<'_>) -> Term {
        let (type_number, value, rest) = match scalar {
            Scalar::Null => (0, 0, 0),
            Scalar::Boolean(value) => (1, u64::from(*value), 0),
            Scalar::Number(number) => (2, number.nearest, number.rest),
            Scalar::Text(text) => (3, xxh3_64(text.as_bytes()), 0),
        };
        Term { field: xxh3_64_with_seed(field.as_bytes(), type_number) as u32, value, rest }
    }

    /// What comes before an id's first slash, which for a capture is its device.
    pub fn of_owner(id: &str) -> Option<Term> {
        let (owner, _) = id.split_once('/')?;
        Some(Term { field: 0, value: xxh3_64(owner.as_bytes()), rest: 0 })
    }

    pub fn all_of(record: Record<'_>) -> impl Iterator<Item = Term> {
        let terms = fields(record.payload).map(|(field, scalar)| Term::new(&field, &scalar));
        terms.chain(Term::of_owner(record.id))
    }
}
