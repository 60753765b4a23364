//! Lists that are counted while they are parsed, as a short item takes ten times its text in memory.

use std::marker::PhantomData;

use serde::de::{Error, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::MAX_RECORDS;

/// How [`parse`](crate::parse) knows this error from those of a wrong request.
pub(crate) const TOO_MANY: &str = "the request has ";

pub(crate) fn too_many(count: usize, most: usize) -> String {
    let items = if most == MAX_RECORDS { "records" } else { "items in a list" };
    format!("{TOO_MANY}{count} {items}, but may have {most} at most")
}

/// A list that keeps no more than `MOST` items before it is refused.
#[derive(Debug)]
pub struct Counted<T, const MOST: usize = MAX_RECORDS>(pub Vec<T>);

/// For `deserialize_with`: a list of up to [`MAX_RECORDS`]. A longer one gets 413.
pub fn counted<'de, D, T>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    Counted::<T>::deserialize(deserializer).map(|list| list.0)
}

impl<'de, T: Deserialize<'de>, const MOST: usize> Deserialize<'de> for Counted<T, MOST> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Items(PhantomData))
    }
}

struct Items<T, const MOST: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MOST: usize> Visitor<'de> for Items<T, MOST> {
    type Value = Counted<T, MOST>;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        let mut items = Vec::new();
        while items.len() < MOST {
            let Some(item) = list.next_element()? else { return Ok(Counted(items)) };
            items.push(item);
        }
        let mut count = MOST;
        while list.next_element::<IgnoredAny>()?.is_some() {
            count += 1;
        }
        if count == MOST { Ok(Counted(items)) } else { Err(Error::custom(too_many(count, MOST))) }
    }
}
