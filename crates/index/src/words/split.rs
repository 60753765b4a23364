//! Splits a string into terms.
//!
//! A *piece* is a run of letters, a number with any decimals, or one character of a script with no
//! spaces. A *word* is the pieces between two spaces, so `ARR-7613` and `arr7613` are words of the same two.

use std::cell::Cell;

use super::base64::unbroken;
use super::decimals::{
    is_decimal_point, is_leading_point, may_have_point_before_digit, other_readings,
};
use super::fold::{Class, Gap, ZERO_WIDTH_SPACE, ascii_digit, push_folded, without_accents};
use super::term::{TERM_BYTES, Term};

/// A hash is one piece, or else its digits would pass for asset codes. It has at least so many bytes,
/// in which letters and digits take more than so many turns.
const HASH_BYTES: usize = 20;
const MOST_TURNS: usize = 4;
/// The longest label, such as `ARR` or `P/N`, that is joined to a number across a space.
const LABEL_BYTES: usize = 6;
/// Words that prose puts before numbers. Joined to one, each would rank as a rare code does.
pub(super) const STOP_WORDS: [&str; 24] = [
    "about", "after", "and", "are", "as", "at", "by", "for", "from", "had", "has", "in", "is",
    "of", "on", "or", "over", "since", "than", "the", "to", "until", "was", "with",
];

#[derive(Clone, Copy)]
struct Piece {
    /// Where it lies in the folded text.
    start: usize,
    end: usize,
    class: Class,
    gap_before: Gap,
    /// Whether it is a number that is written with a point first, be that decimal or a stop.
    follows_point: bool,
}

/// A string's pieces.
#[derive(Default)]
pub(super) struct Split {
    /// The pieces with nothing between them, so that a run of them is a slice. A term's
    /// worth of zeros follows.
    folded: Vec<u8>,
    pieces: Vec<Piece>,
}

impl Split {
    /// Splits `text` in memory that the thread reuses.
    pub fn with<T>(text: &str, read: impl FnOnce(&Split) -> T) -> T {
        Split::with_plain(&without_accents(&unbroken(text)), read)
    }

    /// Splits each reading of a payload's string. A zero-width space is read as a space and as
    /// nothing, and a few numbers have [`other_readings`].
    fn for_each_reading(text: &str, mut read: impl FnMut(&Split)) {
        let mut read_numbers = |plain: &str| {
            Split::with_plain(plain, &mut read);
            if may_have_point_before_digit(plain) {
                other_readings(plain).for_each(|other| Split::with_plain(&other, &mut read));
            }
        };
        let text = unbroken(text);
        let plain = without_accents(&text);
        if !plain.is_ascii() && plain.contains(ZERO_WIDTH_SPACE) {
            [" ", ""].iter().for_each(|it| read_numbers(&plain.replace(ZERO_WIDTH_SPACE, it)));
        } else {
            read_numbers(&plain);
        }
    }

    fn with_plain<T>(text: &str, read: impl FnOnce(&Split) -> T) -> T {
        thread_local!(static SPARE: Cell<Split> = Cell::default());
        let mut split = SPARE.take();
        split.fill(text);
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
                Class::Gap(more) => (gap, rest) = (gap.max(more), &rest[first.len_utf8()..]),
                class => {
                    if gap != Gap::None || class == Class::Unspaced {
                        self.merge_turns(unbroken_from);
                        unbroken_from = self.pieces.len() + usize::from(class == Class::Unspaced);
                    }
                    let before =
                        (text.len() - rest.len()).checked_sub(1).filter(|_| class == Class::Digit);
                    let point = before.filter(|&at| text.as_bytes()[at] == b'.');
                    let gap = std::mem::replace(&mut gap, Gap::None);
                    if let Some(point) = point.filter(|&at| is_leading_point(text, at)) {
                        self.take_piece("0", class, gap, true);
                        rest = self.take_decimals(&text[point..]);
                        continue;
                    }
                    rest = self.take_piece(rest, class, gap, point.is_some());
                    if class == Class::Digit && is_decimal_point(text, text.len() - rest.len()) {
                        rest = self.take_decimals(rest);
                    }
                }
            }
        }
        self.merge_turns(unbroken_from);
        self.folded.extend([0; TERM_BYTES]);
    }

    /// Adds the piece that `text` starts with, and returns what follows it.
    #[inline]
    fn take_piece<'t>(
        &mut self,
        text: &'t str,
        class: Class,
        gap_before: Gap,
        follows_point: bool,
    ) -> &'t str {
        let start = self.folded.len();
        let is_in_piece = |&byte: &u8| byte.is_ascii() && Class::of(byte.into()) == class;
        let mut len = text.bytes().take_while(is_in_piece).count();
        self.folded.extend(text.as_bytes()[..len].iter().map(u8::to_ascii_lowercase));
        for character in text[len..].chars().take_while(|&character| Class::of(character) == class)
        {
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
        self.pieces.push(Piece { start, end: self.folded.len(), class, gap_before, follows_point });
        &text[len..]
    }

    /// Extends the last piece by the point and the digits that `text` starts with.
    fn take_decimals<'t>(&mut self, text: &'t str) -> &'t str {
        self.folded.push(b'.');
        let digits = text.trim_start_matches(|it| Class::of(it) != Class::Digit);
        let rest = self.take_piece(digits, Class::Digit, Gap::None, true);
        self.pieces.pop();
        self.pieces.last_mut().expect("digits came before").end = self.folded.len();
        rest
    }

    /// Makes one piece of those from `first` on, if they are a hash.
    #[inline]
    fn merge_turns(&mut self, first: usize) {
        if self.pieces.len() > first + MOST_TURNS
            && self.folded.len() >= self.pieces[first].start + HASH_BYTES
        {
            let end = self.pieces[self.pieces.len() - 1].end;
            self.pieces.truncate(first + 1);
            let merged = &mut self.pieces[first];
            (merged.end, merged.class) = (end, Class::Digit);
        }
    }

    /// Whether it has a word's pieces side by side. Spaces and punctuation may part those of a code.
    fn has_run(&self, pieces: &[Term], needs_point: bool) -> bool {
        self.pieces.windows(pieces.len()).any(|run| {
            let word = Word { folded: &self.folded, pieces: run };
            word.parts().map(Span::term).eq(pieces.iter().copied())
                && (run[0].follows_point || !needs_point)
                && (!word.is_unspaced() || run.chunk_by(is_one_word).count() == 1)
        })
    }

    pub fn words(&self) -> impl Iterator<Item = Word<'_>> {
        self.pieces.chunk_by(is_one_word).map(|pieces| Word { folded: &self.folded, pieces })
    }
}

fn is_one_word(first: &Piece, next: &Piece) -> bool {
    match (first.class, next.class) {
        (Class::Unspaced, Class::Unspaced) => {
            matches!(next.gap_before, Gap::None | Gap::InvisibleSpace)
        }
        (Class::Unspaced, _) | (_, Class::Unspaced) => false,
        _ => next.gap_before != Gap::Space,
    }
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

    /// The pieces that a word such as `.7z` has if its point is a stop, as it is in `a.7z`.
    pub fn parts_after_stop(self) -> Option<Vec<Term>> {
        let first = self.parts().next().filter(|_| self.pieces[0].follows_point)?;
        let digits = Term::of(first.text().strip_prefix("0.")?.as_bytes());
        Some([digits].into_iter().chain(self.parts().skip(1).map(Span::term)).collect())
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

    /// Whether a letter meets a digit between it and the `next` word.
    pub fn turns_before(self, next: Word<'_>) -> bool {
        self.pieces[self.pieces.len() - 1].class != next.pieces[0].class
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

    /// Whether it is a code's number with a suffix, as `7613-02` is. A time, a date and `132/33kV` are not.
    fn may_extend_number(self) -> bool {
        let digits =
            |piece: &Piece| (piece.class == Class::Digit).then_some(piece.end - piece.start);
        let is_date = || self.pieces.iter().take(3).map(digits).eq([4, 2, 2].map(Some));
        let has_unit = || {
            self.pieces
                .windows(2)
                .any(|it| it[0].class == Class::Digit && it[1].gap_before == Gap::None)
        };
        self.pieces.len() > 1
            && digits(&self.pieces[0]) >= Some(3)
            && !is_date()
            && (self.pieces[1].gap_before == Gap::Hyphen || !has_unit())
    }

    /// Whether it is letters and a number that get no joint term across a space, as `AT-1000` is.
    pub fn falls_apart_if_spaced(self) -> bool {
        let (label, number) = self.pieces.split_at(1);
        let [label, number] = [label, number].map(|pieces| Word { pieces, ..self });
        self.pieces.iter().take(2).map(|piece| piece.class).eq([Class::Letter, Class::Digit])
            && !label.is_code_with(number)
    }

    /// Whether that is for a stop word, and not merely for a long label, as in `BREAKER-7613`.
    pub fn is_prose_if_spaced(self) -> bool {
        let first = self.span(&self.pieces[0], &self.pieces[0]);
        self.falls_apart_if_spaced() && STOP_WORDS.contains(&first.text())
    }
}

/// Visits the terms by which a payload's string is found. Some may come twice.
pub(crate) fn for_each_term(text: &str, mut visit: impl FnMut(Term)) {
    Split::for_each_reading(text, |split| {
        let mut before = None::<Word<'_>>;
        for word in split.words() {
            word.whole().inspect(|whole| visit(whole.term()));
            if word.pieces.len() > 1 {
                word.parts().chain(word.pairs()).for_each(|span| visit(span.term()));
                word.for_each_inner_code(|code| visit(code.term().embedded()));
            }
            let Some(before) = before.replace(word) else { continue };
            if before.is_code_with(word) {
                visit(before.through(word).term());
            }
            // As in `photos/ARR 7613.jpg` and `ARR 7613-02`, but not in `bay 16:46` or `sub-feeder 11kV`.
            let label = Word { pieces: &before.pieces[before.pieces.len() - 1..], ..word };
            let number = Word { pieces: &word.pieces[..1], ..word };
            let has_unit = word.pieces.get(1).is_some_and(|next| next.gap_before == Gap::None);
            let is_inner = before.pieces.len() > 1 || word.may_extend_number();
            if is_inner && !has_unit && label.is_code_with(number) {
                visit(label.through(number).term().embedded());
            }
        }
    });
}

/// Whether a payload's string has a word's `pieces` side by side, and a point before them if it needs one.
pub(super) fn has_run(text: &str, pieces: &[Term], needs_point: bool) -> bool {
    let mut is_found = false;
    Split::for_each_reading(text, |split| is_found |= split.has_run(pieces, needs_point));
    is_found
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
