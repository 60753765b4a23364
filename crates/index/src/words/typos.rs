//! The codes that are one typo away from a query's.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use itertools::Itertools;

use super::query::Source;
use super::term::Term;

/// A code that may have been mistyped.
#[derive(Clone, Debug)]
pub(super) struct Suspect {
    text: String,
    parity: u64,
    pub source: Source,
    /// The code's clues, and those of the longer codes that it may be part of. If a searched record has
    /// any of them, there is no typo.
    pub exact: Vec<usize>,
    corrections: OnceLock<Vec<Term>>,
}

impl Suspect {
    pub fn new(text: &str, source: Source, exact: Vec<usize>) -> Suspect {
        let (text, parity) = (text.to_owned(), parity(text.as_bytes()));
        Suspect { text, parity, source, exact, corrections: OnceLock::new() }
    }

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
            terms.retain(|&term| !term.is_plain_word() && term != Term::of(text.as_bytes()));
            terms.sort_unstable();
            terms.dedup();
            terms.into_iter().flat_map(|term| [term, term.embedded()]).dedup().collect()
        })
    }
}

/// The positions of the `suspects` that a term corrects.
pub(super) fn corrected_by(suspects: &[Suspect], term: Term) -> impl Iterator<Item = usize> {
    let suspects = if term.is_plain_word() { &[] } else { suspects };
    let own = suspects.first().map_or(0, |_| parity(&term.to_bytes()));
    // This spares listing the corrections of most codes of a long text.
    let is_alike = move |suspect: &Suspect| (suspect.parity ^ own).count_ones() <= 2;
    suspects
        .iter()
        .positions(move |it| is_alike(it) && it.corrections().binary_search(&term).is_ok())
}

/// A bit for each of ASCII's letters and digits that comes an odd number of times. A typo changes at most two.
fn parity(text: &[u8]) -> u64 {
    let digits = text.iter().filter_map(|&byte| char::from(byte).to_digit(36));
    digits.fold(0, |bits, digit| bits ^ 1 << digit)
}

/// What may have been meant in a code: ASCII's letters and digits, and those that lie around the
/// code's others in Unicode, as the rest of their alphabet does.
fn alphabet_of(code: &str) -> BTreeSet<char> {
    let others = code.chars().filter(|character| !character.is_ascii()).map(u32::from);
    let around = others.flat_map(|other| other - 32..=other + 32).filter_map(char::from_u32);
    let around = around.filter(|it| it.is_alphanumeric() && !it.is_uppercase());
    ('0'..='9').chain('a'..='z').chain(around).collect()
}
