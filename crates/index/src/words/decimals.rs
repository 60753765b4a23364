//! Points and commas between digits.

use super::fold::{Class, Gap};
use super::split::STOP_WORDS;

/// The last is Arabic's.
const DECIMAL_POINTS: [char; 3] = ['.', ',', '\u{66b}'];

fn is_digit(character: char) -> bool {
    Class::of(character) == Class::Digit
}

fn is_letter(character: char) -> bool {
    Class::of(character) == Class::Letter
}

/// Whether the character at byte `at` starts a fraction. One of several is part of a date, a code or
/// a list, as in `15.03.25` and `1,2,3`.
pub(super) fn is_decimal_point(text: &str, at: usize) -> bool {
    let (before, rest) = text.split_at(at);
    let Some(after) = rest.strip_prefix(DECIMAL_POINTS) else { return false };
    // In `1.5,2.5` the points are decimal, and the comma is not.
    let rivals = if rest.starts_with(',') { &DECIMAL_POINTS[..] } else { &['.'] };
    let earlier = || before.trim_end_matches(is_digit).strip_suffix(rivals);
    let later = || after.trim_start_matches(is_digit).strip_prefix(rivals);
    before.ends_with(is_digit)
        && after.starts_with(is_digit)
        && !earlier().is_some_and(|it| it.ends_with(is_digit))
        && !later().is_some_and(|it| it.starts_with(is_digit))
}

/// Whether `text` starts with what may be a unit: letters, or after a space up to three of them.
fn starts_with_unit(text: &str) -> bool {
    let spaced = text.strip_prefix(' ').unwrap_or_default();
    let word = &spaced[..spaced.len() - spaced.trim_start_matches(is_letter).len()];
    let is_prose = STOP_WORDS.iter().any(|it| it.eq_ignore_ascii_case(word));
    text.starts_with(is_letter) || (1..=3).contains(&word.chars().count()) && !is_prose
}

/// `text` without the decimal points that may as well be something else, if it has any.
pub(super) fn second_reading(text: &str) -> Option<String> {
    let (mut reading, mut copied) = (String::new(), 0);
    let points = text.match_indices(['.', ',']).filter(|&(at, _)| is_decimal_point(text, at));
    for (at, point) in points {
        let lead = text[..at].trim_end_matches(is_digit);
        let whole = &text[lead.len()..at];
        let rest = text[at + 1..].trim_start_matches(is_digit);
        let [digits, decimals] =
            [whole, &text[at + 1..text.len() - rest.len()]].map(|it| it.chars().count());
        let label = lead.trim_end_matches(|it| Class::of(it) == Class::Gap(Gap::Hyphen));
        // As in `ARR7613.2`, `17424-580.2` and `TX-12.1`, but not in `3x2.5` or `1-1.5`.
        let ends_code = match digits {
            3.. => label.ends_with(|it| is_letter(it) || is_digit(it)),
            _ => label.len() < lead.len() && label.ends_with(is_letter),
        };
        let is_in_file_name = rest.strip_prefix('.').is_some_and(|it| it.starts_with(is_letter));
        let before_letters = lead.trim_end_matches(is_letter);
        let letters = lead[before_letters.len()..].chars().count();
        // As in `TX12,11kV`, but not in `3x25,4mm`.
        let follows_code =
            letters > 0 && letters + digits >= 3 && !before_letters.ends_with(is_digit);
        let may_be_list = !starts_with_unit(rest) && !text[at + 1..].starts_with('0');
        let instead = match (point, digits, decimals) {
            _ if whole == "0" => continue,
            // A list or thousands, as in `132,000` and `98,101`.
            (",", 3, 3) => ";",
            (",", 2, 3) if may_be_list => ";",
            (",", ..3, 3) if follows_code || ends_code => ";",
            // Thousands, as in `1,500`.
            (",", ..3, 3) => "",
            // A list, as in `7613,8` and `12,13`.
            (",", 4.., _) | (",", _, 4..) => " ",
            (",", 2 | 3, 2) if may_be_list => " ",
            (",", ..) if follows_code => " ",
            _ if ends_code || is_in_file_name => " ",
            _ => continue,
        };
        reading.extend([&text[copied..at], instead]);
        copied = at + 1;
    }
    (copied > 0).then(|| reading + &text[copied..])
}
