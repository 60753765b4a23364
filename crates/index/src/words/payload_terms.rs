//! The terms of a record that is in no word index.

use std::sync::OnceLock;

use super::split::{for_each_term, has_run};
use super::strings::for_each_string;
use super::term::Term;
use crate::records::field_index::Payload;

/// More terms than this would take more heap than their record does, so they aren't kept.
const MOST_CACHED_TERMS: usize = 96;

/// Keeps one payload's terms from the first search that needs them. The newest records are read by
/// every search, and splitting a few hundred takes longer than looking words up among millions.
#[derive(Clone, Debug, Default)]
pub struct TermCache(OnceLock<Option<Box<[Term]>>>);

/// A payload, as JSON text, and any cache of its terms.
#[derive(Clone, Copy, Debug)]
pub struct PayloadTerms<'a> {
    pub(crate) payload: &'a str,
    pub(crate) cache: Option<&'a TermCache>,
}

impl<'a, Json: AsRef<str> + ?Sized> From<&'a Json> for PayloadTerms<'a> {
    fn from(payload: &'a Json) -> Self {
        PayloadTerms { payload: payload.as_ref(), cache: None }
    }
}

impl PayloadTerms<'_> {
    pub(super) fn for_each(self, mut visit: impl FnMut(Term)) {
        let collect = || {
            let mut terms = Vec::new();
            self.split(&mut |term| terms.push(term));
            (terms.len() <= MOST_CACHED_TERMS).then(|| terms.into())
        };
        match self.cache.and_then(|cache| cache.0.get_or_init(collect).as_deref()) {
            Some(terms) => terms.iter().copied().for_each(visit),
            None => self.split(&mut visit),
        }
    }

    /// Whether any string has a word's `pieces` side by side.
    pub(super) fn has_run(self, pieces: &[Term]) -> bool {
        let mut is_found = false;
        self.for_each_string(|string| is_found = is_found || has_run(string, pieces, false));
        is_found
    }

    fn split(self, visit: &mut impl FnMut(Term)) {
        self.for_each_string(|string| for_each_term(string, &mut *visit));
    }

    fn for_each_string(self, mut visit: impl FnMut(&str)) {
        Payload::for_each_item(self.payload, |path, item| {
            for_each_string(path, item, &mut visit);
        });
    }
}
