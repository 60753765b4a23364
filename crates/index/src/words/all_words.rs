//! A filter's `match`: the test that one string has all of some words.

use std::ops::{BitAnd, BitOr};

use super::split::{Span, Split, for_each_term, spaced_codes};
use super::term::Term;
use crate::records::field_index::{Bitmap, Matches};
use crate::records::word_index::Postings;

/// The ways in which a string may have one word. Each is some terms, all of which it must have.
type Spellings = Vec<Vec<Term>>;

#[derive(Clone, Debug)]
pub(crate) struct AllWords {
    words: Vec<Spellings>,
    field: Term,
    /// The words' terms and the field's, rising.
    terms: Vec<Term>,
}

impl AllWords {
    pub fn new(field: &str, text: &str) -> AllWords {
        let (words, field) = (Split::with(text, spellings), Term::of_field(field));
        let mut terms = Vec::from_iter(words.iter().flatten().flatten().copied().chain([field]));
        terms.sort_unstable();
        terms.dedup();
        AllWords { words, field, terms }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// What to look up for [`AllWords::mark`].
    pub fn terms(&self) -> &[Term] {
        &self.terms
    }

    pub fn are_in(&self, string: &str) -> bool {
        let mut has = vec![false; self.terms.len()];
        for_each_term(string, |term| _ = self.terms.binary_search(&term).map(|at| has[at] = true));
        let is_spelled = |terms: &Vec<Term>| terms.iter().all(|term| has[self.position(term)]);
        self.words.iter().all(|spellings| spellings.iter().any(is_spelled))
    }

    /// Marks the rows of a shard that pass, given its postings of [`AllWords::terms`].
    pub fn mark(&self, postings: &[Postings<'_>], matches: &mut Matches) {
        let of = |term| {
            let term = self.position(term);
            let first = postings.partition_point(|one| one.term < term);
            postings[first..].iter().take_while(move |one| one.term == term)
        };
        let Some(several_strings) = of(&self.field).next() else { return };
        let with_term = |term| {
            let mut rows: Bitmap = [0; _];
            let in_field = of(term).filter(|one| one.field == several_strings.field);
            in_field.for_each(|one| one.rows.mark(&mut rows));
            rows
        };
        let with_word = |word: usize| {
            let spellings = self.words[word].iter();
            combine(spellings.map(|it| combine(it.iter().map(with_term), u64::bitand)), u64::bitor)
        };
        matches.sure = combine((0..self.words.len()).map(with_word), u64::bitand);
        // The index doesn't say whether two terms are in the same one of a field's strings.
        if self.words.iter().flatten().flatten().nth(1).is_some() {
            several_strings.rows.for_each(|row| matches.doubt(row));
        }
    }

    fn position(&self, term: &Term) -> usize {
        self.terms.partition_point(|other| other < term)
    }
}

fn spellings(split: &Split) -> Vec<Spellings> {
    let words = Vec::from_iter(split.words());
    let mut all = Vec::from_iter(words.iter().map(|word| {
        let Some(whole) = word.whole() else { return vec![word.pairs().map(Span::term).collect()] };
        // `oil-filled` is also two words, but a code's pieces may be those of other codes.
        let parts = Vec::from_iter(word.parts().filter(|_| !word.has_digit()).map(Span::term));
        whole
            .forms()
            .map(|term| vec![term])
            .chain([parts])
            .filter(|terms| !terms.is_empty())
            .collect()
    }));
    for (run, code) in spaced_codes(&words) {
        all[run]
            .iter_mut()
            .for_each(|spellings| spellings.extend(code.forms().map(|term| vec![term])));
    }
    all
}

fn combine(bitmaps: impl Iterator<Item = Bitmap>, operator: impl Fn(u64, u64) -> u64) -> Bitmap {
    bitmaps.reduce(|a, b| std::array::from_fn(|at| operator(a[at], b[at]))).unwrap_or([0; _])
}
