//! A search as every interface asks for it.

use std::borrow::Cow;

use cellsync_codec::VectorError;
use serde::{Deserialize, Serialize};

use super::count::MAX_COUNT_VALUE_BYTES;
use super::{MAX_COUNT_GROUPS, MAX_PAGED_HITS};
use crate::{Filter, TextError};

/// The hits that a search returns unless it asks for another number.
pub const DEFAULT_K: usize = 10;
/// The most hits that one search returns.
pub const MAX_K: usize = 1000;

/// What to look for. As JSON, it is the body of a search over HTTP.
///
/// Start from [`SearchRequest::near`], [`SearchRequest::like`] or the default. Later releases may add
/// fields, so end a literal with `..Default::default()`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SearchRequest<'a> {
    /// The query, as the model gave it.
    pub vector: Option<Cow<'a, [f32]>>,
    /// A record whose vector is the query, in place of `vector`. That record is not a hit.
    pub like: Option<Like<'a>>,
    /// Words and codes to find in payloads' strings, with a vector or without. A hit's score is then
    /// a relevance, and higher is better.
    pub text: Option<Cow<'a, str>>,
    /// How many hits, from 1 to [`MAX_K`]. The default is [`DEFAULT_K`].
    pub k: Option<usize>,
    /// Which records may be hits.
    pub filter: Option<Cow<'a, Filter>>,
    /// A field, or a path to one. No two hits then share a value of it.
    pub group_by: Option<Cow<'a, str>>,
    /// The `next` of the page before. All other fields but `k` must be as they were for that page.
    pub after: Option<Cow<'a, str>>,
    /// Search only this region.
    pub region: Option<Cow<'a, str>>,
    /// Search only the ids under the device's own name.
    // Off by default, as the whole region is usually wanted. It keeps to this device's own ids; no
    // gain was measured. Turn it on to show a technician their own captures. It has no journal
    // entry.
    pub own_captures: bool,
}

/// Names the record of a search for more like it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"an object such as {"id": "pole-17"}"#)]
pub struct Like<'a> {
    /// The record's id.
    pub id: Cow<'a, str>,
    /// The record's region. It is needed only if two regions have different records of that id.
    pub region: Option<Cow<'a, str>>,
}

impl<'a> SearchRequest<'a> {
    /// The records nearest to a vector.
    pub fn near(vector: &'a [f32]) -> Self {
        SearchRequest { vector: Some(vector.into()), ..Self::default() }
    }

    /// The records nearest to another record.
    pub fn like(id: &'a str, region: Option<&'a str>) -> Self {
        let like = Like { id: id.into(), region: region.map(Cow::from) };
        SearchRequest { like: Some(like), ..Self::default() }
    }

    /// Sets the words to find.
    pub fn text(self, text: &'a str) -> Self {
        SearchRequest { text: Some(text.into()), ..self }
    }

    /// Sets the number of hits.
    pub fn k(self, k: usize) -> Self {
        SearchRequest { k: Some(k), ..self }
    }

    /// Sets the filter.
    pub fn filter(self, filter: &'a Filter) -> Self {
        SearchRequest { filter: Some(Cow::Borrowed(filter)), ..self }
    }

    /// Asks for the best hit for each value of a field.
    pub fn group_by(self, field: &'a str) -> Self {
        SearchRequest { group_by: Some(field.into()), ..self }
    }

    /// Asks for the page after the one that had this `next`.
    pub fn after(self, next: &'a str) -> Self {
        SearchRequest { after: Some(next.into()), ..self }
    }

    /// Checks what can be checked without a collection.
    pub fn check(&self) -> Result<(), RequestError> {
        if let Some(k) = self.k.filter(|k| !(1..=MAX_K).contains(k)) {
            return Err(RequestError::K(k));
        }
        if self.group_by.as_deref() == Some("") {
            return Err(RequestError::EmptyField("group_by"));
        }
        match (&self.vector, &self.like) {
            (Some(_), Some(_)) => Err(RequestError::LikeBesideVector),
            (None, None) if self.text.is_none() => Err(RequestError::NoQuery),
            _ => Ok(()),
        }
    }
}

/// Why a request is refused.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message says it")]
pub enum RequestError {
    #[error("k is {0}, but must be from 1 to {MAX_K}")]
    K(usize),
    #[error("a search needs vector, text or like")]
    NoQuery,
    #[error("text has no letter or digit, and there is no vector")]
    NoWords,
    #[error(transparent)]
    Text(#[from] TextError),
    #[error("give vector or like, not both")]
    LikeBesideVector,
    #[error(transparent)]
    Vector(#[from] VectorError),
    #[error("{0} is empty, but must name a field")]
    EmptyField(&'static str),
    #[error("after is not a cursor: give the next of an earlier search, unchanged")]
    NotACursor,
    #[error("after is a cursor from another query: only k may change between pages")]
    CursorOfAnotherQuery,
    #[error("after is a cursor past the limit of {MAX_PAGED_HITS} hits: narrow the search")]
    CursorPastLimit,
    #[error(
        "by is a field with over {MAX_COUNT_GROUPS} values, or over {} MiB of them: add a filter",
        MAX_COUNT_VALUE_BYTES >> 20
    )]
    TooManyGroups,
}
