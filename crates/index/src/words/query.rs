//! The text of a search, as the terms to look for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::OnceLock;

use itertools::Itertools;

use super::payload_terms::PayloadTerms;
use super::split::{Span, Split, Word, spaced_codes};
use super::term::{TERM_BYTES, Term, brevity};

/// The most text in a search. A payload holds no more.
pub const MAX_TEXT_BYTES: usize = cellsync_codec::MAX_PAYLOAD_BYTES;

/// How many of a query's codes may have a typo. Each has hundreds of corrections to look up.
const MOST_CORRECTED_CODES: usize = 4;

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

/// A code that may have been mistyped.
#[derive(Clone, Debug)]
pub(super) struct Suspect {
    text: String,
    /// The code's term, and those of the longer codes that it may be part of. If a record has any of
    /// them, there is no typo.
    pub exact: Vec<Term>,
    corrections: OnceLock<Vec<Term>>,
}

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
/// its suspects, and last each of its runs.
#[derive(Clone, Debug)]
pub struct TextQuery {
    /// Rising.
    pub(super) terms: Vec<Term>,
    pub(super) roles: Vec<Role>,
    pub(super) suspects: Vec<Suspect>,
    runs: Vec<CodeRun>,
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
        let mut add = |span: Span<'_>, role| {
            let embedded_role = if role == Role::Code { Role::InnerCode } else { role };
            for (term, role) in span.forms().zip([role, embedded_role]) {
                let held = roles.entry(term).or_insert(role);
                if matches!(held, Role::PartOf(_)) && *held != role {
                    *held = Role::Word;
                }
            }
        };
        let if_code = |span, role| if is_code(span) { role } else { Role::Word };
        wholes.iter().for_each(|&(_, whole)| add(whole, if_code(whole, Role::Code)));
        for word in &words {
            word.for_each_inner_code(|code| add(code, if_code(code, Role::InnerCode)));
            word.pairs().for_each(|pair| add(pair, Role::Word));
            let whole = word.whole().filter(|_| !word.falls_apart_if_spaced());
            let role = whole.map_or(Role::Word, |whole| Role::PartOf(whole.term()));
            word.parts().for_each(|part| add(part, role));
        }
        let is_suspect = |(run, code): &&(Range<usize>, Span<'_>)| {
            let is_one_code = match &words[run.clone()] {
                [label, number] => label.is_label() && number.is_number(),
                words => words.len() == 1,
            };
            is_one_code && code_length(*code) > LEAST_CODE_LENGTH && code.text().len() < TERM_BYTES
        };
        let suspect = |(run, code): &(Range<usize>, Span<'_>)| {
            let around = wholes.iter().filter(|(it, _)| it.start <= run.start && run.end <= it.end);
            let exact = around.flat_map(|(_, code)| code.forms()).collect();
            Suspect { text: code.text().to_owned(), exact, corrections: OnceLock::new() }
        };
        let suspects = wholes.iter().filter(is_suspect).take(MOST_CORRECTED_CODES).map(suspect);
        let (terms, roles) = roles.into_iter().unzip();
        let mut query = TextQuery {
            terms,
            roles,
            suspects: suspects.collect(),
            runs: Vec::new(),
            is_beside_vector: false,
        };
        let runs = words.iter().filter_map(|&word| query.run_of(word));
        query.runs = runs.unique_by(|run| run.forms[0]).collect();
        query
    }

    /// Says whether the search has a vector too, which changes what a rare word weighs.
    pub(crate) fn beside_vector(self, is_beside_vector: bool) -> TextQuery {
        TextQuery { is_beside_vector, ..self }
    }

    fn run_of(&self, word: Word<'_>) -> Option<CodeRun> {
        let code = word.whole().filter(|&whole| is_code(whole))?;
        let pieces = Vec::from_iter(word.parts().map(Span::term));
        let forms = code.forms().map(|term| self.clue_of(&term)).collect();
        (!pieces.is_empty()).then_some(CodeRun {
            pieces,
            forms,
            may_be_prose: word.falls_apart_if_spaced(),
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

    /// Whether the text has any letter or digit. If not, no record matches it.
    pub fn has_words(&self) -> bool {
        !self.terms.is_empty()
    }

    pub(super) fn clues(&self) -> usize {
        self.terms.len() + self.suspects.len() + self.runs.len()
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
            for (clue, suspect) in (self.terms.len()..).zip(&self.suspects) {
                clues.extend(suspect.is_corrected_by(term).then_some(clue));
            }
        });
        for (clue, CodeRun { pieces, forms, .. }) in self.runs() {
            if !forms.iter().any(|form| clues.contains(form))
                && pieces.iter().all(|piece| clues.contains(&self.clue_of(piece)))
                && payload.has_run(pieces)
            {
                clues.insert(clue);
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

impl Suspect {
    /// The terms that are one typo away, rising: a character is wrong, missing or extra, or two
    /// neighbours are swapped.
    pub fn corrections(&self) -> &[Term] {
        self.corrections.get_or_init(|| {
            let (text, mut terms, mut edited) = (&self.text, Vec::new(), String::new());
            let alphabet = alphabet_of(text);
            for at in (0..=text.len()).filter(|&at| text.is_char_boundary(at)) {
                let (before, after) = (&text[..at], text[at..].chars());
                let mut add = |inserted: &[char], removed: usize| {
                    before.clone_into(&mut edited);
                    edited.extend(inserted.iter().copied().chain(after.clone().skip(removed)));
                    terms.push(Term::of(edited.as_bytes()));
                };
                add(&[], 1);
                for &character in &alphabet {
                    add(&[character], 0);
                    add(&[character], 1);
                }
                if let [first, second] = Vec::from_iter(after.clone().take(2))[..] {
                    add(&[second, first], 2);
                }
            }
            // An ordinary word is no correction: `pole7` is not a typo for `poles`.
            terms.retain(|term| !term.is_plain_word());
            terms.sort_unstable();
            terms.dedup();
            terms.into_iter().flat_map(|term| [term, term.embedded()]).dedup().collect()
        })
    }

    fn is_corrected_by(&self, term: Term) -> bool {
        !term.is_plain_word() && self.corrections().binary_search(&term).is_ok()
    }
}

/// What may have been meant in a code: ASCII's letters and digits, and those that lie around the
/// code's others in Unicode, as the rest of their alphabet does.
fn alphabet_of(code: &str) -> BTreeSet<char> {
    let others = code.chars().filter(|character| !character.is_ascii()).map(u32::from);
    let around = others.flat_map(|other| other - 32..=other + 32).filter_map(char::from_u32);
    let around = around.filter(|it| it.is_alphanumeric() && !it.is_uppercase());
    ('0'..='9').chain('a'..='z').chain(around).collect()
}

/// How many records have each word of a query, among some that are in no index.
#[derive(Clone, Debug, Default)]
pub struct WordCounts {
    pub(super) records: usize,
    /// By clue. A clue past the end is in no record.
    holders: Vec<usize>,
}

impl WordCounts {
    /// Counts one record, whether or not it passes the search's filter.
    pub fn add_payload<'p>(&mut self, query: &TextQuery, payload: impl Into<PayloadTerms<'p>>) {
        self.records += 1;
        query.read(payload.into()).0.into_iter().for_each(|clue| self.add(clue, 1));
    }

    /// Adds the counts of other records, for the same query.
    pub fn merge(&mut self, other: WordCounts) {
        self.records += other.records;
        other.holders.into_iter().enumerate().for_each(|(clue, count)| self.add(clue, count));
    }

    pub(super) fn add(&mut self, clue: usize, holders: usize) {
        self.holders.resize(self.holders.len().max(clue + 1), 0);
        self.holders[clue] += holders;
    }

    pub(super) fn holders(&self, clue: usize) -> usize {
        self.holders.get(clue).copied().unwrap_or(0)
    }
}
