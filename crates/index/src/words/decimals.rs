//! Points and commas between digits.

use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;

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

/// Whether the character at byte `at` starts a fraction that lacks its zero, as in `.5 mm` but not in `No.5`.
pub(super) fn is_leading_point(text: &str, at: usize) -> bool {
    let Some(after) = text.get(at..).and_then(|rest| rest.strip_prefix('.')) else { return false };
    let later = after.trim_start_matches(is_digit).strip_prefix('.');
    let may_lead = |it: char| !is_letter(it) && !is_digit(it) && it != '.';
    text[..at].chars().next_back().is_none_or(may_lead)
        && after.starts_with(is_digit)
        && !later.is_some_and(|it| it.starts_with(is_digit))
}

/// Whether `word` says something of the numbers before it, as in `poles 98,101 replaced`. No unit ends so.
fn is_participle(word: &str) -> bool {
    let word = word.to_ascii_lowercase();
    word.is_ascii() && word.len() >= 4 && (word.ends_with("ed") || word.ends_with("ing"))
}

/// Whether a number between `lead` and `rest` has no unit and no currency.
fn is_bare(lead: &str, rest: &str) -> bool {
    let is_currency =
        |it| CodePointMapData::<GeneralCategory>::new().get(it) == GeneralCategory::CurrencySymbol;
    let rest = rest.trim_start_matches(' ');
    let word = &rest[..rest.len() - rest.trim_start_matches(is_letter).len()];
    let is_prose = STOP_WORDS.iter().any(|&it| it != "in" && it.eq_ignore_ascii_case(word));
    let is_last = rest.is_empty() || rest.starts_with(['.', ',', ';', ':', ')', '\r', '\n', '。']);
    (is_prose || is_last || is_participle(word))
        && !lead.ends_with(is_letter)
        && !lead.trim_end().ends_with(is_currency)
}

/// Where the commas of numbers such as `1,132,000` and `132,000.5` lie. None of those may be decimal.
fn commas_of_long_numbers(text: &str) -> Vec<usize> {
    let is_in_number = |it: char| it.is_ascii_digit() || it == ',' || it == '.';
    let (mut commas, mut end) = (Vec::new(), 0);
    while let Some(comma) = text[end..].find(',').map(|at| end + at) {
        let start = text[..comma].trim_end_matches(is_in_number).len();
        end = text.len() - text[comma..].trim_start_matches(is_in_number).len();
        let start = end - text[start..end].trim_start_matches([',', '.']).len();
        let number = text[start..end].trim_end_matches([',', '.']);
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let mut groups = whole.split(',').map(str::len);
        if groups.next() <= Some(3) && groups.all(|it| it == 3) && !fraction.contains([',', '.']) {
            let all = whole.match_indices(',').map(|(at, _)| start + at);
            commas.extend(all.filter(|&at| !is_decimal_point(text, at)));
        }
    }
    commas
}

/// `text` without the commas that may group thousands, and `text` with spaces for the decimal points
/// that may part two numbers. Either is left out if it has none.
pub(super) fn other_readings(text: &str) -> impl Iterator<Item = String> {
    let (mut grouping, mut parting) = (commas_of_long_numbers(text), Vec::new());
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
        let may_be_list = is_bare(lead, rest) && !text[at + 1..].starts_with('0');
        let may_part = match (point, digits, decimals) {
            _ if whole == "0" => continue,
            // As in `230,400V` and `7613,8`.
            (",", 3, 3) | (",", 4.., _) | (",", _, 4..) => true,
            // As in `98,101`.
            (",", 2 | 3, 2 | 3) if may_be_list => true,
            // As in `TX12,110kV`, but not in `USD1,500`.
            (",", _, 3) => (follows_code || ends_code) && rest.starts_with(is_letter),
            (",", ..) if follows_code => true,
            _ => ends_code || is_in_file_name,
        };
        parting.extend(may_part.then_some(at));
        grouping.extend(matches!((point, digits, decimals), (",", ..=3, 3)).then_some(at));
    }
    // As in `pole .7613` and `(done).5 left`, where it may be a full stop.
    let opens_number = |it: char| it.is_whitespace() || "([=:/<>≤≥~±+-−–$€£".contains(it);
    let may_end = |at: usize| !text[..at].chars().next_back().is_none_or(opens_number);
    let starts_code =
        |at: usize| text[at + 1..].chars().take_while(|&it| is_digit(it)).count() >= 4;
    let stops = text.match_indices('.').map(|(at, _)| at);
    parting
        .extend(stops.filter(|&at| is_leading_point(text, at) && (starts_code(at) || may_end(at))));
    parting.sort_unstable();
    grouping.sort_unstable();
    let edits =
        [(grouping, ""), (parting, " ")].into_iter().filter(|(points, _)| !points.is_empty());
    edits.map(|(points, instead)| {
        let starts = [0].into_iter().chain(points.iter().map(|at| at + 1));
        let ends = points.iter().copied().chain([text.len()]);
        Vec::from_iter(starts.zip(ends).map(|(start, end)| &text[start..end])).join(instead)
    })
}
