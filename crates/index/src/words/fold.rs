//! What a character counts as, and how case and accents are taken out of it. The tables are ICU's.

use std::borrow::Cow;

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup, LineBreak, Script};

/// Unicode counts it as a letter, but people type any apostrophe for it.
const LETTER_APOSTROPHE: char = '\u{2bc}';
/// It only stretches an Arabic word.
const TATWEEL: char = '\u{640}';
pub(super) const ZERO_WIDTH_SPACE: char = '\u{200b}';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    Letter,
    Digit,
    /// A letter of a script that doesn't set its words apart, such as Chinese or Thai.
    Unspaced,
    Gap(Gap),
}

/// What lies between two letters or digits, the narrowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Gap {
    None,
    /// It may part two words, or only let a line break inside one.
    InvisibleSpace,
    /// The punctuation that is usual inside a code.
    Hyphen,
    Punctuation,
    Space,
}

impl Class {
    #[inline]
    pub fn of(character: char) -> Class {
        const ASCII: [Class; 128] = {
            let (mut classes, mut byte) = ([Class::Letter; _], 0);
            while byte < 128u8 {
                classes[byte as usize] = match byte {
                    b'a'..=b'z' | b'A'..=b'Z' => Class::Letter,
                    b'0'..=b'9' => Class::Digit,
                    b'-' | b'_' | b'.' | b'#' => Class::Gap(Gap::Hyphen),
                    ..=b' ' => Class::Gap(Gap::Space),
                    _ => Class::Gap(Gap::Punctuation),
                };
                byte += 1;
            }
            classes
        };
        ASCII.get(character as usize).copied().unwrap_or_else(|| Class::beyond_ascii(character))
    }

    fn beyond_ascii(character: char) -> Class {
        const UNSPACED: [LineBreak; 6] = [
            // Marks of repetition, such as 々.
            LineBreak::Nonstarter,
            LineBreak::Ideographic,
            LineBreak::ConditionalJapaneseStarter,
            LineBreak::ComplexContext,
            LineBreak::H2,
            LineBreak::H3,
        ];
        let category = CodePointMapData::<GeneralCategory>::new().get(character);
        let letters = GeneralCategoryGroup::Letter.union(GeneralCategoryGroup::Mark);
        match category {
            _ if character == LETTER_APOSTROPHE => Class::Gap(Gap::Punctuation),
            _ if character == ZERO_WIDTH_SPACE => Class::Gap(Gap::InvisibleSpace),
            _ if letters.contains(category) => {
                let breaks = CodePointMapData::<LineBreak>::new().get(character);
                if UNSPACED.contains(&breaks) { Class::Unspaced } else { Class::Letter }
            }
            GeneralCategory::DecimalNumber => Class::Digit,
            GeneralCategory::DashPunctuation => Class::Gap(Gap::Hyphen),
            _ if character.is_whitespace() => Class::Gap(Gap::Space),
            _ => Class::Gap(Gap::Punctuation),
        }
    }
}

/// Also turns ligatures and full-width forms into plain letters.
pub(super) fn without_accents(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    let text = with_symbols_apart(text);
    let mut plain = DecomposingNormalizerBorrowed::new_nfkd().normalize(&text).into_owned();
    plain.retain(|character| character.is_ascii() || !is_ignored(character));
    ComposingNormalizerBorrowed::new_nfc().normalize(&plain).into_owned().into()
}

/// Puts punctuation between a word and a symbol such as `™` or `½`, which decomposes into letters or
/// digits that would join the word. A radical, or a square form such as `㍿`, is part of its word.
fn with_symbols_apart(text: &str) -> String {
    let nfkd = DecomposingNormalizerBorrowed::new_nfkd();
    let is_symbol = |character| {
        let category = CodePointMapData::<GeneralCategory>::new().get(character);
        matches!(category, GeneralCategory::OtherSymbol | GeneralCategory::OtherNumber)
            && nfkd
                .normalize_iter([character].into_iter())
                .all(|it| Class::of(it) != Class::Unspaced)
    };
    let (mut parted, mut was_symbol) = (String::with_capacity(text.len()), false);
    for character in text.chars() {
        if is_symbol(character) != was_symbol {
            parted.push('*');
            was_symbol = !was_symbol;
        }
        // A Chinese comma is never a decimal one.
        parted.push(if character == '，' { ';' } else { character });
    }
    parted
}

/// Accents, optional vowel points and invisible characters are. The marks that spell a word, such
/// as Hindi's vowels and the voicing of kana, are not.
fn is_ignored(character: char) -> bool {
    match CodePointMapData::<GeneralCategory>::new().get(character) {
        GeneralCategory::NonspacingMark if !matches!(character, '\u{3099}' | '\u{309a}') => {
            let script = CodePointMapData::<Script>::new().get(character);
            [Script::Inherited, Script::Arabic, Script::Hebrew].contains(&script)
        }
        GeneralCategory::Format => character != ZERO_WIDTH_SPACE,
        _ => character == TATWEEL,
    }
}

/// A digit of any script as ASCII's. Unicode keeps each set of digits together, from zero to nine.
pub(super) fn ascii_digit(digit: char) -> u8 {
    let below = ('\0'..digit).rev().take_while(|&other| Class::of(other) == Class::Digit);
    b'0' + (below.count() % 10) as u8
}

/// Appends a letter in lower case. Going by way of upper case makes `ß` and `ss` one, and `ς` and `σ`.
pub(super) fn push_folded(letter: char, folded: &mut Vec<u8>) {
    let lower = letter.to_lowercase().flat_map(char::to_uppercase).flat_map(char::to_lowercase);
    for letter in lower {
        let buffer = &mut [0; 4];
        // Unicode doesn't take these apart, but people type them so.
        let plain = match letter {
            'æ' => "ae",
            'œ' => "oe",
            'ø' => "o",
            'ł' => "l",
            'đ' | 'ð' => "d",
            'ħ' => "h",
            _ => letter.encode_utf8(buffer),
        };
        folded.extend(plain.as_bytes());
    }
}
