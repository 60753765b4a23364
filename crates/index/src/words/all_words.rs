//! A filter's `match`: the test that one string has all of some words.

use std::ops::{BitAnd, BitOr};

use super::split::{Span, Split, Word, for_each_term, has_run, spaced_codes};
use super::term::Term;
use crate::records::field_index::{Bitmap, Matches, no_rows};
use crate::records::set_bits;
use crate::records::word_index::Postings;

/// The ways in which a string may have one word.
#[derive(Clone, Debug)]
struct Spellings {
    /// Each is some terms. A string that has all of them has the word.
    sure: Vec<Vec<Term>>,
    /// The index has no term for most runs of pieces, so only the string can tell if it has one.
    runs: Vec<Run>,
}

/// A word's pieces, which a string must have side by side.
#[derive(Clone, Debug)]
struct Run {
    pieces: Vec<Term>,
    /// The terms that any such string has.
    signs: Vec<Term>,
    needs_point: bool,
}

impl Spellings {
    fn of(word: &Word<'_>) -> Spellings {
        let pieces = Vec::from_iter(word.parts().map(Span::term));
        let Some(whole) = word.whole() else {
            return match Vec::from_iter(word.pairs().map(Span::term)) {
                pair if pair.len() == 1 => Spellings { sure: vec![pair], runs: Vec::new() },
                signs => Spellings {
                    sure: Vec::new(),
                    runs: vec![Run { pieces, signs, needs_point: false }],
                },
            };
        };
        let mut sure = Vec::from_iter(whole.forms().map(|term| vec![term]));
        let run =
            |pieces: Vec<Term>, needs_point| Run { signs: pieces.clone(), pieces, needs_point };
        let mut runs = Vec::from_iter(word.parts_after_stop().map(|pieces| run(pieces, true)));
        // `oil-filled` is also two words, but a code's pieces may be those of other codes.
        match pieces {
            pieces if pieces.is_empty() => {}
            pieces if word.has_digit() => runs.push(run(pieces, false)),
            pieces => sure.push(pieces),
        }
        Spellings { sure, runs }
    }

    /// Each is some terms. A string that has the word has all the terms of one.
    fn possible(&self) -> impl Iterator<Item = &Vec<Term>> {
        self.sure.iter().chain(self.runs.iter().map(|run| &run.signs))
    }
}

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
        let terms = words.iter().flat_map(Spellings::possible).flatten();
        let mut terms = Vec::from_iter(terms.copied().chain([field]));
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
        let is_there =
            |run: &Run| is_spelled(&run.signs) && has_run(string, &run.pieces, run.needs_point);
        self.words.iter().all(|it| it.sure.iter().any(is_spelled) || it.runs.iter().any(is_there))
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
            let mut rows = no_rows();
            let in_field = of(term).filter(|one| one.field == several_strings.field);
            in_field.for_each(|one| one.rows.mark(&mut rows));
            rows
        };
        let with_all = |terms| combine(Vec::as_slice(terms).iter().map(with_term), u64::bitand);
        let (mut sure, mut possible) = (Vec::new(), Vec::new());
        for word in &self.words {
            let spelled = combine(word.sure.iter().map(with_all), u64::bitor);
            let with_pieces = word.runs.iter().map(|run| with_all(&run.signs));
            possible.push(combine(with_pieces.chain([spelled.clone()]), u64::bitor));
            sure.push(spelled);
        }
        let [sure, possible] = [sure, possible].map(|rows| combine(rows.into_iter(), u64::bitand));
        let unsure = set_bits(possible.iter().zip(&*sure).map(|(possible, sure)| possible & !sure));
        matches.unsure.extend(unsure.map(|row| row as u16));
        matches.sure = sure;
        // The index doesn't say whether two terms are in the same one of a field's strings.
        if self.words.iter().flat_map(|word| &word.sure).flatten().nth(1).is_some() {
            several_strings.rows.for_each(|row| matches.doubt(row));
        }
    }

    fn position(&self, term: &Term) -> usize {
        self.terms.partition_point(|other| other < term)
    }
}

fn spellings(split: &Split) -> Vec<Spellings> {
    let words = Vec::from_iter(split.words());
    let mut all = Vec::from_iter(words.iter().map(Spellings::of));
    // Two numbers don't make one: `1 10kV` is not `110kV`.
    let joins_no_like_pieces =
        |run: &[Word<'_>]| run.windows(2).all(|it| it[0].turns_before(it[1]));
    for (run, code) in
        spaced_codes(&words).filter(|(run, _)| joins_no_like_pieces(&words[run.clone()]))
    {
        all[run]
            .iter_mut()
            .for_each(|spellings| spellings.sure.extend(code.forms().map(|term| vec![term])));
    }
    all
}

fn combine(
    bitmaps: impl Iterator<Item = Box<Bitmap>>,
    operator: impl Fn(u64, u64) -> u64,
) -> Box<Bitmap> {
    let all = bitmaps.reduce(|mut all, next| {
        all.iter_mut().zip(&*next).for_each(|(all, &next)| *all = operator(*all, next));
        all
    });
    all.unwrap_or_else(no_rows)
}
