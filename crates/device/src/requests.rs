//! What an app asks of a device.

use std::borrow::Cow;

use cellsync_index::{Filter, SearchRequest};

use crate::{Error, Result};

/// The most records in one page of a [`List`].
pub const MAX_LIST: usize = 10_000;

/// A vector to add.
#[derive(Clone, Copy, Debug)]
pub struct Capture<'a> {
    /// As the model gave it.
    pub vector: &'a [f32],
    /// The id becomes `DEVICE/key`. With a key, an add is safe to retry. The default is random.
    pub key: Option<&'a str>,
    /// JSON text, of up to 4 KB.
    pub payload: Option<&'a str>,
}

impl<'a> Capture<'a> {
    /// A capture with a random key and no payload.
    pub fn new(vector: &'a [f32]) -> Capture<'a> {
        Capture { vector, key: None, payload: None }
    }

    /// Sets the key.
    pub fn key(self, key: &'a str) -> Capture<'a> {
        Capture { key: Some(key), ..self }
    }

    /// Sets the payload.
    pub fn payload(self, json: &'a str) -> Capture<'a> {
        Capture { payload: Some(json), ..self }
    }
}

/// A search by a vector alone. A [`SearchRequest`] can ask for more.
#[derive(Clone, Copy, Debug)]
pub struct Search<'a> {
    /// The query.
    pub vector: &'a [f32],
    /// How many hits, from 1 to [`crate::MAX_K`].
    pub k: usize,
    /// Which payloads may be hits.
    pub filter: Option<&'a Filter>,
    /// Where to look.
    pub scope: Scope<'a>,
}

impl<'a> Search<'a> {
    /// The `k` nearest of everything on the device.
    pub fn new(vector: &'a [f32], k: usize) -> Search<'a> {
        Search { vector, k, filter: None, scope: Scope::All }
    }

    /// Sets the filter.
    pub fn filter(self, filter: &'a Filter) -> Search<'a> {
        Search { filter: Some(filter), ..self }
    }

    /// Sets the scope.
    pub fn scope(self, scope: Scope<'a>) -> Search<'a> {
        Search { scope, ..self }
    }
}

impl<'a> From<Search<'a>> for SearchRequest<'a> {
    fn from(Search { vector, k, filter, scope }: Search<'a>) -> Self {
        SearchRequest {
            filter: filter.map(Cow::Borrowed),
            region: scope.region().map(Cow::from),
            own_captures: scope == Scope::Captures,
            ..SearchRequest::near(vector).k(k)
        }
    }
}

/// A part of what a device holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scope<'a> {
    /// Everything.
    #[default]
    All,
    /// One region, with the device's captures for it.
    Region(&'a str),
    /// The ids under the device's own name.
    Captures,
}

impl<'a> Scope<'a> {
    /// The scope that the other interfaces' `region` and `own_captures` stand for.
    pub fn of(region: Option<&'a str>, own_captures: bool) -> Result<Scope<'a>> {
        match (region, own_captures) {
            (None, false) => Ok(Scope::All),
            (None, true) => Ok(Scope::Captures),
            (Some(region), false) => Ok(Scope::Region(region)),
            (Some(_), true) => Err(Error::Invalid("give region or own_captures, not both".into())),
        }
    }

    /// The name of the one region that it is, if it is one.
    pub fn region(self) -> Option<&'a str> {
        match self {
            Scope::Region(name) => Some(name),
            Scope::All | Scope::Captures => None,
        }
    }
}

/// Which records to page through, with no vector. The default is the first 100 of everything.
#[derive(Clone, Copy, Debug)]
pub struct List<'a> {
    /// Which payloads to list.
    pub filter: Option<&'a Filter>,
    /// Where to look.
    pub scope: Scope<'a>,
    /// Whether to list only the captures that the cloud has yet to confirm, or has refused.
    // Off by default, as a list usually covers what a search does. It keeps to the captures that
    // the cloud lacks, which is no gain to measure. Turn it on to show what is yet to be uploaded.
    // See journal/bugs/pending-list-left-out-unreadable.md.
    pub pending: bool,
    /// The [`crate::Page::next`] of the page before.
    pub after: Option<&'a str>,
    /// The most records to give, from 1 to [`MAX_LIST`].
    pub limit: usize,
}

impl Default for List<'_> {
    fn default() -> Self {
        List { filter: None, scope: Scope::All, pending: false, after: None, limit: 100 }
    }
}
