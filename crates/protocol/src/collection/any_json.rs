//! Checking JSON text without keeping it.

use std::fmt;

use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// Any value whose depth, numbers and strings a parser can take. `IgnoredAny` checks none of those,
/// and `serde_json`'s `Value` gives one key a meaning of its own.
pub(crate) struct AnyJson;

impl<'de> Deserialize<'de> for AnyJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<AnyJson, D::Error> {
        deserializer.deserialize_any(AnyJson)
    }
}

impl<'de> Visitor<'de> for AnyJson {
    type Value = AnyJson;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_unit<E>(self) -> Result<AnyJson, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<AnyJson, E> {
        Ok(self)
    }

    fn visit_i64<E>(self, _: i64) -> Result<AnyJson, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<AnyJson, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> Result<AnyJson, E> {
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<AnyJson, E> {
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<AnyJson, A::Error> {
        while items.next_element::<AnyJson>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<AnyJson, A::Error> {
        while fields.next_entry::<AnyJson, AnyJson>()?.is_some() {}
        Ok(self)
    }
}
