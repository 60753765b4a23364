//! Points and commas between digits.

use super::fold::{Class, Gap};

/// The last is Arabic's.
const DECIMAL_POINTS: [char; 3] = ['.', ',', '\u{66b}'];

fn is_digit(character: char) -> bool {
    Class::of(character) == Class::Digit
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

/// `text` without the decimal points that may as well be something else, if it has any.
pub(super) fn second_reading(text: &str) -> Option<String> {
    let (mut reading, mut copied) = (String::new(), 0);
    let points = text.match_indices(['.', ',']).filter(|&(at, _)| is_decimal_point(text, at));
    for (at, point) in points {
        let lead = text[..at].trim_end_matches(is_digit);
        let whole = &text[lead.len()..at];
        let decimals = text[at + 1..].chars().take_while(|&it| is_digit(it)).count();
        let label = lead.trim_end_matches(|it| Class::of(it) == Class::Gap(Gap::Hyphen));
        let instead = match (point, whole.chars().count(), decimals) {
            // Thousands, as in `1,500`.
            (",", ..3, 3) if !whole.starts_with('0') => "",
            // A list or thousands, as in `7613,7614` and `132,000`.
            (",", 3.., 3..) => ";",
            // The end of a code, as in `ARR-7613.2.jpg`.
            (_, 3.., _) if label.ends_with(|it| Class::of(it) == Class::Letter) => "-",
            _ => continue,
        };
        reading.extend([&text[copied..at], instead]);
        copied = at + 1;
    }
    (copied > 0).then(|| reading + &text[copied..])
}
