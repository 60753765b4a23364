//! A record's vector and payload as they travel in JSON.

use cellsync_index::RawJson;
use cellsync_protocol::json_text::compact;
use lexical_parse_float::FromLexicalWithOptions;
use lexical_parse_float::format::JSON;
use lexical_parse_float::options::JSON as NUMBERS;
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Far above any collection's dimension. It stops a long list of zeros from filling memory.
const MAX_VALUES: usize = 1 << 16;
const USUAL_VALUES: usize = 512;
/// The one float32 whose shortest decimal turns into its neighbour when read by way of a float64,
/// as Python and JavaScript do.
const DOUBLY_ROUNDED: f32 = 7.038531e-26;

/// A list of float32 values, which survive the trip bit for bit.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Vector(pub Vec<f32>);

impl Vector {
    /// The list of finite numbers that `json` starts with, and what follows it. It is several times
    /// as quick as `serde_json`, but can't say what is wrong with a list.
    pub fn split_from(json: &[u8]) -> Option<(Vector, &[u8])> {
        let mut rest = json.strip_prefix(b"[")?;
        let mut values = Vec::with_capacity(USUAL_VALUES);
        while values.len() < MAX_VALUES {
            rest = rest.trim_ascii_start();
            let (value, length) =
                f32::from_lexical_partial_with_options::<JSON>(rest, &NUMBERS).ok()?;
            values.push(Some(value).filter(|value| value.is_finite())?);
            match rest[length..].trim_ascii_start() {
                [b',', more @ ..] => rest = more,
                [b']', after @ ..] => return Some((Vector(values), after)),
                _ => break,
            }
        }
        None
    }
}

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.0.len()))?;
        for &value in &self.0 {
            if value.abs() == DOUBLY_ROUNDED {
                list.serialize_element(&f64::from(value))?;
            } else {
                list.serialize_element(&value)?;
            }
        }
        list.end()
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Vector, D::Error> {
        struct Values;
        impl<'de> Visitor<'de> for Values {
            type Value = Vector;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("a list of numbers")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vector, A::Error> {
                let mut values = Vec::new();
                while let Some(value) = list.next_element()? {
                    if values.len() == MAX_VALUES {
                        return Err(de::Error::custom("the vector has far too many values"));
                    }
                    values.push(value);
                }
                values.shrink_to_fit();
                Ok(Vector(values))
            }
        }
        deserializer.deserialize_seq(Values)
    }
}

/// A payload's JSON text as given, less white space and needless escapes. `null` is the empty text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Payload(pub String);

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_empty() {
            return serializer.serialize_none();
        }
        RawJson(self.0.as_str().into()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Payload, D::Error> {
        let raw = Option::<RawJson<'de>>::deserialize(deserializer)?;
        let text = raw.as_ref().map_or("", |raw| &raw.0);
        Ok(Payload(compact(text)))
    }
}
