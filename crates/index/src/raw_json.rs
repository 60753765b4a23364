//! JSON text that passes through serde as it is.
//!
//! `serde_json`'s own `RawValue` refuses any object whose first key is the name by which it marks
//! itself. A payload may have any key, so this uses the same mark and leaves out that refusal.

use std::borrow::Cow;
use std::fmt;

use serde::de::{self, IgnoredAny, MapAccess, Visitor};
use serde::ser::{self, SerializeStruct};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const MARK: &str = "$serde_json::private::RawValue";

/// The text of one JSON value. Only `serde_json` can write it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RawJson<'a>(pub Cow<'a, str>);

impl RawJson<'static> {
    /// The text `null`.
    pub const NULL: Self = RawJson(Cow::Borrowed("null"));

    /// The text of a value.
    pub fn of(value: &(impl Serialize + ?Sized)) -> serde_json::Result<Self> {
        Ok(RawJson(serde_json::to_string(value)?.into()))
    }

    /// A copy of `text`, if that is JSON.
    pub fn parse(text: &str) -> serde_json::Result<Self> {
        Ok(RawJson(serde_json::from_str::<RawJson<'_>>(text)?.0.into_owned().into()))
    }
}

impl Serialize for RawJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::from_str::<IgnoredAny>(&self.0).map_err(ser::Error::custom)?;
        let mut marked = serializer.serialize_struct(MARK, 1)?;
        marked.serialize_field(MARK, self.0.trim_ascii())?;
        marked.end()
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for RawJson<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(MARK, Marked)
    }
}

/// A string, which is borrowed where it can be.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(transparent)]
pub(crate) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

struct Marked;

impl<'de> Visitor<'de> for Marked {
    type Value = RawJson<'de>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    /// Another format has no text to give, so its value is written out.
    fn visit_newtype_struct<D: Deserializer<'de>>(
        self,
        other: D,
    ) -> Result<RawJson<'de>, D::Error> {
        Ok(RawJson(serde_json::Value::deserialize(other)?.to_string().into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut marked: A) -> Result<RawJson<'de>, A::Error> {
        match marked.next_entry::<IgnoredAny, Text<'de>>()? {
            Some((_, Text(json))) => Ok(RawJson(json)),
            None => Err(de::Error::invalid_length(0, &self)),
        }
    }
}
