//! Splits a string into terms.
//!
//! A *piece* is a run of letters, a run of digits, or one character of a script with no spaces. A
//! *word* is the pieces between two spaces, so `ARR-7613` and `arr7613` are words of the same two.

use std::cell::Cell;

use super::fold::{Class, Gap, ascii_digit, push_folded, without_accents};
use super::term::{TERM_BYTES, Term};

/// Letters and digits that take turns more often than this, as in a hash, are one piece.
const MOST_TURNS: usize = 4;
/// The longest label, such as `ARR` or `P/N`, that is joined to a number across a space.
const LABEL_BYTES: usize = 6;
/// Words that prose puts before numbers. Joined to one, each would rank as a rare code does.
const STOP_WORDS: [&str; 24] = [
    "about", "after", "and", "are", "as", "at", "by", "for", "from", "had", "has", "in", "is",
    "of", "on", "or", "over", "since", "than", "the", "to", "until", "was", "with",
];
/// The last is Arabic's.
const DECIMAL_POINTS: [char; 3] = ['.', ',', '\u{66b}'];

#[derive(Clone, Copy)]
struct Piece {
    /// Where it lies in the folded text.
    start: usize,
    end: usize,
    class: Class,
    gap_before: Gap,
}

/// A string's pieces.
#[derive(Default)]
pub(super) struct Split {
    /// The pieces with only decimal points between them, so that a run of them is a slice. A term's
    /// worth of zeros follows.
    folded: Vec<u8>,
    pieces: Vec<Piece>,
}

impl Split {
    /// Splits `text` in memory that the thread reuses.
    pub fn with<T>(text: &str, read: impl FnOnce(&Split) -> T) -> T {
        thread_local!(static SPARE: Cell<Split> = Cell::default());
        let mut split = SPARE.take();
        split.fill(&without_accents(text));
        let outcome = read(&split);
        SPARE.set(split);
        outcome
    }

    fn fill(&mut self, text: &str) {
        self.folded.clear();
        self.pieces.clear();
        let (mut rest, mut gap, mut unbroken_from) = (text, Gap::Space, 0);
        while let Some(first) = rest.chars().next() {
            match Class::of(first) {
                Class::Gap(more) => {
                    if is_decimal_point(text, text.len() - rest.len()) {
                        self.folded.push(b'.');
                    }
                    (gap, rest) = (gap.max(more), &rest[first.len_utf8()..]);
                }
                class => {
                    if gap != Gap::None || class == Class::Unspaced {
                        self.merge_turns(unbroken_from);
                        unbroken_from = self.pieces.len() + usize::from(class == Class::Unspaced);
                    }
                    rest = self.take_piece(rest, class, std::mem::replace(&mut gap, Gap::None));
                }
            }
        }
        self.merge_turns(unbroken_from);
        self.folded.extend([0; TERM_BYTES]);
    }

    /// Adds the piece that `text` starts with, and returns what follows it.
    #[inline]
    fn take_piece<'t>(&mut self, text: &'t str, class: Class, gap_before: Gap) -> &'t str {
        let (start, mut len) = (self.folded.len(), 0);
        for character in text.chars().take_while(|&character| Class::of(character) == class) {
            len += character.len_utf8();
            if character.is_ascii() {
                self.folded.push(character.to_ascii_lowercase() as u8);
                continue;
            }
            match class {
                Class::Digit => self.folded.push(ascii_digit(character)),
                _ => push_folded(character, &mut self.folded),
            }
            if class == Class::Unspaced {
                break;
            }
        }
        self.pieces.push(Piece { start, end: self.folded.len(), class, gap_before });
        &text[len..]
    }

    /// Makes one piece of those from `first` on, if they are over [`MOST_TURNS`].
    #[inline]
    fn merge_turns(&mut self, first: usize) {
        if self.pieces.len() > first + MOST_TURNS {
            let end = self.pieces[self.pieces.len() - 1].end;
            self.pieces.truncate(first + 1);
            let merged = &mut self.pieces[first];
            (merged.end, merged.class) = (end, Class::Digit);
        }
    }

    /// Whether it has a code's `pieces` side by side, whatever spaces or punctuation part them.
    pub fn has_run(&self, code: Term, pieces: &[Term]) -> bool {
        self.pieces.windows(pieces.len()).any(|run| {
            let run = Word { folded: &self.folded, pieces: run };
            run.parts().map(Span::term).eq(pieces.iter().copied())
                && run.through(run).term() == code
        })
    }

    pub fn words(&self) -> impl Iterator<Item = Word<'_>> {
        let is_one_word = |a: &Piece, b: &Piece| match (a.class, b.class) {
            (Class::Unspaced, Class::Unspaced) => b.gap_before == Gap::None,
            (Class::Unspaced, _) | (_, Class::Unspaced) => false,
            _ => b.gap_before != Gap::Space,
        };
        self.pieces.chunk_by(is_one_word).map(|pieces| Word { folded: &self.folded, pieces })
    }
}

/// Whether the character at byte `at` starts a fraction. One before exactly three digits may only
/// group thousands, and one of several is part of a date or a code, as in `15.03.25`.
fn is_decimal_point(text: &str, at: usize) -> bool {
    let is_digit = |character| Class::of(character) == Class::Digit;
    let (before, rest) = text.split_at(at);
    let Some(after) = rest.strip_prefix(DECIMAL_POINTS) else { return false };
    let earlier = before.trim_end_matches(is_digit).strip_suffix('.');
    let later = after.trim_start_matches(is_digit).strip_prefix('.');
    let is_one_of_several = (rest.starts_with('.')
        && earlier.is_some_and(|it| it.ends_with(is_digit)))
        || later.is_some_and(|it| it.starts_with(is_digit));
    let decimals = after.chars().take_while(|&character| is_digit(character)).count();
    before.ends_with(is_digit) && !matches!(decimals, 0 | 3) && !is_one_of_several
}

/// A stretch of folded text.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    /// The text from its start on.
    onward: &'a [u8],
    len: usize,
}

impl<'a> Span<'a> {
    #[inline]
    pub fn term(self) -> Term {
        match self.onward.first_chunk() {
            Some(bytes) if self.len <= TERM_BYTES => Term::of_first(bytes, self.len),
            _ => Term::of(&self.onward[..self.len]),
        }
    }

    /// The terms that a query looks for: its own, and if it may be an inner code, that one too.
    pub fn forms(self) -> impl Iterator<Item = Term> + use<> {
        let has_digit = self.text().contains(char::is_numeric);
        [self.term()].into_iter().chain(has_digit.then(|| self.term().embedded()))
    }

    pub fn text(self) -> &'a str {
        str::from_utf8(&self.onward[..self.len]).expect("pieces are whole characters")
    }
}

#[derive(Clone, Copy)]
pub(super) struct Word<'a> {
    folded: &'a [u8],
    /// At least one.
    pieces: &'a [Piece],
}

impl<'a> Word<'a> {
    fn span(self, first: &Piece, last: &Piece) -> Span<'a> {
        Span { onward: &self.folded[first.start..], len: last.end - first.start }
    }

    /// All the pieces from its first to the last of a later word.
    pub fn through(self, last: Word<'_>) -> Span<'a> {
        self.span(&self.pieces[0], &last.pieces[last.pieces.len() - 1])
    }

    /// The word without its punctuation. Text with no spaces has [`Word::pairs`] instead.
    pub fn whole(self) -> Option<Span<'a>> {
        (!self.is_unspaced() || self.pieces.len() == 1).then(|| self.through(self))
    }

    /// Its pieces, if it has several.
    pub fn parts(self) -> impl Iterator<Item = Span<'a>> {
        let pieces = if self.pieces.len() > 1 { self.pieces } else { &[] };
        pieces.iter().map(move |piece| self.span(piece, piece))
    }

    /// Each two neighbouring characters, in text with no spaces.
    pub fn pairs(self) -> impl Iterator<Item = Span<'a>> {
        let pieces = if self.is_unspaced() { self.pieces } else { &[] };
        pieces.windows(2).map(move |pair| self.span(&pair[0], &pair[1]))
    }

    /// Visits the codes inside a longer word, as in `photos/ARR-7613-02.jpg`: a number of several
    /// groups, and the letters before a number with its first group and with all of them. So
    /// is any mix of letters and digits between punctuation.
    pub fn for_each_inner_code(self, mut visit: impl FnMut(Span<'a>)) {
        for run in self.pieces.chunk_by(|_, b| b.gap_before == Gap::None) {
            if (2..self.pieces.len()).contains(&run.len()) {
                visit(self.span(&run[0], &run[run.len() - 1]));
            }
        }
        let goes_on = |_: &Piece, b: &Piece| b.class == Class::Digit && b.gap_before <= Gap::Hyphen;
        for code in self.pieces.chunk_by(goes_on).filter(|code| code.len() > 1) {
            let (first, last) = (&code[0], &code[code.len() - 1]);
            if code.len() < self.pieces.len() {
                visit(self.span(first, last));
            }
            if first.class == Class::Letter && code.len() > 2 {
                visit(self.span(first, &code[1]));
                visit(self.span(&code[1], last));
            }
        }
    }

    fn is_unspaced(self) -> bool {
        self.pieces[0].class == Class::Unspaced
    }

    pub fn has_digit(self) -> bool {
        self.pieces.iter().any(|piece| piece.class == Class::Digit)
    }

    /// Whether it is one run of digits.
    pub fn is_number(self) -> bool {
        self.pieces.len() == 1 && self.has_digit()
    }

    /// Whether it is a few letters.
    pub fn is_label(self) -> bool {
        self.through(self).len <= LABEL_BYTES && !self.has_digit() && !self.is_unspaced()
    }

    /// Whether it and the next word are written as a code is, such as `ARR 7613` but not `in 1987`.
    fn is_code_with(self, next: Word<'_>) -> bool {
        next.pieces[0].class == Class::Digit
            && self.is_label()
            && !STOP_WORDS.contains(&self.through(self).text())
    }

    /// Whether it is letters and a number that get no joint term across a space, as `AT-1000` is.
    pub fn falls_apart_if_spaced(self) -> bool {
        let (label, number) = self.pieces.split_at(1);
        let [label, number] = [label, number].map(|pieces| Word { pieces, ..self });
        self.pieces.iter().take(2).map(|piece| piece.class).eq([Class::Letter, Class::Digit])
            && !label.is_code_with(number)
    }
}

/// Visits the terms by which a payload's string is found. Some may come twice.
pub(crate) fn for_each_term(text: &str, mut visit: impl FnMut(Term)) {
    Split::with(text, |split| {
        let mut before = None::<Word<'_>>;
        for word in split.words() {
            word.whole().inspect(|whole| visit(whole.term()));
            if word.pieces.len() > 1 {
                word.parts().chain(word.pairs()).for_each(|span| visit(span.term()));
                word.for_each_inner_code(|code| visit(code.term().embedded()));
            }
            if let Some(label) = before.replace(word).filter(|label| label.is_code_with(word)) {
                visit(label.through(word).term());
            }
        }
    });
}

/// The runs of a query's `words` that may be one code typed with spaces, and that code.
pub(super) fn spaced_codes<'a>(
    words: &[Word<'a>],
) -> impl Iterator<Item = (std::ops::Range<usize>, Span<'a>)> {
    const MOST_WORDS: usize = 4;
    let runs = (2..=MOST_WORDS).flat_map(|len| words.windows(len).enumerate());
    runs.filter_map(|(first, run)| {
        let may_be_code = run.iter().any(|word| word.has_digit())
            && run.iter().all(|word| word.has_digit() || word.is_label());
        may_be_code.then(|| (first..first + run.len(), run[0].through(run[run.len() - 1])))
    })
}
