//! What an app asks of a device.

use cellsync_index::Filter;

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

/// What to look for.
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
