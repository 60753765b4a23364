//! The text of a search, as the terms to look for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;

use super::payload_terms::PayloadTerms;
use super::split::{Span, Split, Word, spaced_codes};
use super::term::{TERM_BYTES, Term, brevity};
use super::typos::{Suspect, corrected_by};

/// The most text in a search. A payload holds no more.
pub const MAX_TEXT_BYTES: usize = cellsync_codec::MAX_PAYLOAD_BYTES;

/// Why some text can't be searched for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    /// It has over [`MAX_TEXT_BYTES`].
    #[error("text has {0} bytes, and the limit is {MAX_TEXT_BYTES}")]
    TooLong(usize),
}

/// What a term is in the query's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Word,
    Code,
    /// A code inside a longer word, of the query or of the record.
    InnerCode,
    /// A piece of the word with this term, and of no other.
    PartOf(Term),
}

/// Which of the text's words a clue comes from, as the limits count them. The second number tells apart
/// the characters of text with no spaces. A code that is typed with spaces counts as its last number.
pub(super) type Source = (usize, usize);

/// A code of several pieces. The index has terms for only the usual ways in which a longer word may
/// contain it, so the payloads that have all its pieces must be read.
#[derive(Clone, Debug)]
pub(super) struct CodeRun {
    pub pieces: Vec<Term>,
    /// The clues of the code as a word and inside one. A record that has either needn't be read.
    pub forms: Vec<usize>,
    /// Whether the pieces may as well be two words, as in `in 1987`.
    pub may_be_prose: bool,
}

/// Words and codes to find.
///
/// Its *clues* are what a record may have or lack: each of its terms, then a correction of each of
/// its suspects, then each of its runs, and last the mere pieces of each.
#[derive(Clone, Debug)]
pub struct TextQuery {
    /// Rising.
    pub(super) terms: Vec<Term>,
    pub(super) roles: Vec<Role>,
    sources: Vec<Source>,
    suspects: Vec<Suspect>,
    runs: Vec<CodeRun>,
    is_one_word: bool,
    pub(super) is_beside_vector: bool,
}

impl TextQuery {
    /// Text has no syntax: quotes and operators are punctuation like any other.
    pub fn parse(text: &str) -> Result<TextQuery, TextError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(TextError::TooLong(text.len()));
        }
        Ok(Split::with(text, TextQuery::of))
    }

    fn of(split: &Split) -> TextQuery {
        let (words, mut roles) = (Vec::from_iter(split.words()), BTreeMap::new());
        let spaced = Vec::from_iter(spaced_codes(&words).filter(|(_, code)| is_code(*code)));
        let wholes = (0..words.len()).filter_map(|at| Some((at..at + 1, words[at].whole()?)));
        let wholes = Vec::from_iter(wholes.chain(spaced));
        let source_of = |run: &Range<usize>| {
            (run.clone().rfind(|&at| words[at].has_digit()).unwrap_or(run.start), 0)
        };
        let mut add = |span: Span<'_>, role, source: Source| {
            let embedded_role = if role == Role::Code { Role::InnerCode } else { role };
            for (term, role) in span.forms().zip([role, embedded_role]) {
                let (held, _) = roles.entry(term).or_insert((role, source));
                if matches!(held, Role::PartOf(_)) && *held != role {
                    *held = Role::Word;
                }
            }
        };
        let if_code = |span, role| if is_code(span) { role } else { Role::Word };
        wholes.iter().for_each(|(run, it)| add(*it, if_code(*it, Role::Code), source_of(run)));
        for (at, word) in words.iter().enumerate() {
            word.for_each_inner_code(|code| add(code, if_code(code, Role::InnerCode), (at, 0)));
            word.pairs().enumerate().for_each(|(nth, pair)| add(pair, Role::Word, (at, nth)));
            let whole = word.whole().filter(|_| !word.falls_apart_if_spaced());
            let role = whole.map_or(Role::Word, |whole| Role::PartOf(whole.term()));
            let source = |nth| (at, if word.whole().is_some() { 0 } else { nth });
            word.parts().enumerate().for_each(|(nth, part)| add(part, role, source(nth)));
        }
        let is_suspect = |(run, code): &&(Range<usize>, Span<'_>)| {
            let is_one_code = match &words[run.clone()] {
                [label, number] => label.is_label() && number.is_number(),
                words => words.len() == 1,
            };
            is_one_code && code_length(*code) > LEAST_CODE_LENGTH && code.text().len() < TERM_BYTES
        };
        let (terms, (roles, sources)) = roles.into_iter().unzip();
        let (suspects, runs) = Default::default();
        let mut query = TextQuery {
            terms,
            roles,
            sources,
            suspects,
            runs,
            is_one_word: words.len() == 1,
            is_beside_vector: false,
        };
        let suspect = |(run, code): &(Range<usize>, Span<'_>)| {
            let around = wholes.iter().filter(|(it, _)| it.start <= run.start && run.end <= it.end);
            let exact = around.flat_map(|(_, code)| code.forms()).map(|term| query.clue_of(&term));
            Suspect::new(code.text(), source_of(run), exact.collect())
        };
        let suspects = wholes.iter().filter(is_suspect).unique_by(|(_, code)| code.term());
        query.suspects = suspects.map(suspect).sorted_by_key(|it| it.source).collect();
        let runs = words.iter().filter_map(|&word| query.run_of(word));
        query.runs = runs.unique_by(|run| run.forms[0]).collect();
        query
    }

    /// Says whether the search has a vector too, which changes what a rare word weighs.
    pub(crate) fn beside_vector(self, is_beside_vector: bool) -> TextQuery {
        TextQuery { is_beside_vector, ..self }
    }

    /// Whether it may have a typo, and the search has something else to go by.
    pub(crate) fn has_more_than_a_guess(&self) -> bool {
        !self.suspects.is_empty() && (self.is_beside_vector || !self.is_one_word)
    }

    /// Whether a clue is the corrections of a suspect.
    pub(super) fn is_guess(&self, clue: usize) -> bool {
        (self.terms.len()..self.terms.len() + self.suspects.len()).contains(&clue)
    }

    fn run_of(&self, word: Word<'_>) -> Option<CodeRun> {
        let code = word.whole().filter(|&whole| is_code(whole))?;
        let pieces = Vec::from_iter(word.parts().map(Span::term));
        let forms = code.forms().map(|term| self.clue_of(&term)).collect();
        (!pieces.is_empty()).then_some(CodeRun {
            pieces,
            forms,
            may_be_prose: word.is_prose_if_spaced(),
        })
    }

    /// Each run, with its clue.
    pub(super) fn runs(&self) -> impl Iterator<Item = (usize, &CodeRun)> {
        (self.terms.len() + self.suspects.len()..).zip(&self.runs)
    }

    /// The run that `clue` stands for, if any.
    pub(super) fn run(&self, clue: usize) -> Option<&CodeRun> {
        self.runs.get(clue.checked_sub(self.terms.len() + self.suspects.len())?)
    }

    /// Each suspect, with its clue, in the order of the text.
    pub(super) fn suspects(&self) -> impl Iterator<Item = (usize, &Suspect)> {
        (self.terms.len()..).zip(&self.suspects)
    }

    pub(super) fn source(&self, clue: usize) -> Source {
        let clue = self.run(clue).map_or(clue, |run| run.forms[0]);
        let suspect = clue.checked_sub(self.terms.len());
        suspect.map_or_else(|| self.sources[clue], |at| self.suspects[at].source)
    }

    /// Whether the text has any letter or digit. If not, no record matches it.
    pub fn has_words(&self) -> bool {
        !self.terms.is_empty()
    }

    pub(super) fn clues(&self) -> usize {
        self.terms.len() + self.suspects.len() + 2 * self.runs.len()
    }

    /// The clue of a record that must be read to tell whether it has the run with this `clue`.
    pub(super) fn pieces_of(&self, clue: usize) -> usize {
        clue + self.runs.len()
    }

    /// The clue that is one of its own terms.
    pub(super) fn clue_of(&self, term: &Term) -> usize {
        self.terms.partition_point(|other| other < term)
    }

    /// The clue for the same text in its other form, which is as a whole word or inside a longer one.
    pub(super) fn other_form(&self, clue: usize) -> Option<usize> {
        let is_pair = |whole: usize| matches!(self.terms.get(whole..), Some([a, b, ..]) if a.embedded() == *b);
        is_pair(clue).then_some(clue + 1).or(clue.checked_sub(1).filter(|&whole| is_pair(whole)))
    }

    /// The clues that a payload has, and its [`brevity`].
    pub(super) fn read(&self, payload: PayloadTerms<'_>) -> (BTreeSet<usize>, u32) {
        let (mut clues, mut terms) = (BTreeSet::new(), 0);
        payload.for_each(|term| {
            terms += 1;
            clues.extend(self.terms.binary_search(&term));
            clues.extend(corrected_by(&self.suspects, term).map(|at| self.terms.len() + at));
        });
        for (clue, CodeRun { pieces, forms, .. }) in self.runs() {
            if !forms.iter().any(|form| clues.contains(form))
                && pieces.iter().all(|piece| clues.contains(&self.clue_of(piece)))
            {
                clues.insert(self.pieces_of(clue));
                clues.extend(payload.has_run(pieces).then_some(clue));
            }
        }
        (clues, brevity(terms))
    }
}

/// The [`code_length`] of `T12` and of `7613`.
const LEAST_CODE_LENGTH: usize = 4;

fn is_code(span: Span<'_>) -> bool {
    code_length(span) >= LEAST_CODE_LENGTH
}

/// Zero with no digit. Otherwise it counts the letters and digits, and one more if any is a letter.
fn code_length(span: Span<'_>) -> usize {
    let text = span.text();
    let length =
        text.matches(|it| it != '.').count() + usize::from(text.contains(char::is_alphabetic));
    if text.contains(char::is_numeric) { length } else { 0 }
}

/// How many records have each word of a query, among some that are in no index.
#[derive(Clone, Debug, Default)]
pub struct WordCounts {
    pub(super) records: usize,
    /// By clue. A clue past the end is in no record.
    holders: Vec<usize>,
    /// The clues of the records that pass the search's filter.
    pub(super) found: BTreeSet<usize>,
}

impl WordCounts {
    /// Counts one record, whether or not it `passes` the search's filter.
    pub fn add_payload<'p>(
        &mut self,
        query: &TextQuery,
        payload: impl Into<PayloadTerms<'p>>,
        passes: impl FnOnce() -> bool,
    ) {
        let (clues, _) = query.read(payload.into());
        self.records += 1;
        clues.iter().for_each(|&clue| self.add(clue, 1));
        if !clues.is_subset(&self.found) && passes() {
            self.found.extend(clues);
        }
    }

    /// Adds the counts of other records, for the same query.
    pub fn merge(&mut self, other: WordCounts) {
        self.records += other.records;
        self.found.extend(other.found);
        other.holders.into_iter().enumerate().for_each(|(clue, count)| self.add(clue, count));
    }

    pub(super) fn add(&mut self, clue: usize, holders: usize) {
        self.holders.resize(self.holders.len().max(clue + 1), 0);
        self.holders[clue] += holders;
    }

    pub(super) fn forget(&mut self, clue: usize) {
        self.holders.get_mut(clue).map(std::mem::take);
        self.found.remove(&clue);
    }

    pub(super) fn holders(&self, clue: usize) -> usize {
        self.holders.get(clue).copied().unwrap_or(0)
    }
}
