//! Points and commas between digits.

use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, LineBreak};

use super::fold::{Class, Gap};
use super::split::STOP_WORDS;

/// The last is Arabic's.
const DECIMAL_POINTS: [char; 3] = ['.', ',', '\u{66b}'];
const QUOTES: [char; 9] = ['"', '\'', '`', '“', '”', '‘', '„', '«', '「'];
/// The units of over three letters, and what their names may start with.
const UNITS: &str = "amp ampere bar celsius cent degree dollar euro fahrenheit farad feet foot gallon \
    gram hertz hour inch joule kcmil kelvin kilo kvar kvarh liter litre mbar meter metre mile minute mohm \
    mvar newton ohm pascal percent pound psig second ton tonne var volt watt yard";
const PREFIXES: &str = "micro milli centi kilo mega giga";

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

/// Whether the character at byte `at` may start a fraction that lacks its zero, as in `PF:.95` but not in `No.5`.
fn may_be_leading_point(text: &str, at: usize) -> bool {
    let Some(after) = text.get(at..).and_then(|rest| rest.strip_prefix('.')) else { return false };
    let later = after.trim_start_matches(is_digit).strip_prefix('.');
    // Thai and its kin have no spaces, but they abbreviate with a stop as other alphabets do.
    let is_in_alphabet = |it| {
        is_letter(it) || CodePointMapData::<LineBreak>::new().get(it) == LineBreak::ComplexContext
    };
    !text[..at].ends_with(|it| is_in_alphabet(it) || is_digit(it) || it == '.')
        && after.starts_with(is_digit)
        && !later.is_some_and(|it| it.starts_with(is_digit))
}

/// Whether it does, as in `.5 mm` and `".5 mm"`, since no word or sentence can end there.
pub(super) fn is_leading_point(text: &str, at: usize) -> bool {
    let opens_number = |it: char| it.is_whitespace() || "([=/<>≤≥~±+-−–$€£≈≃≅×⌀∅".contains(it);
    let lead = || {
        // A star has been put between a symbol and what follows it.
        let lead = text[..at].trim_end_matches(QUOTES);
        lead.strip_suffix('*').filter(|it| it.ends_with('⌀')).unwrap_or(lead)
    };
    may_be_leading_point(text, at) && lead().chars().next_back().is_none_or(opens_number)
}

/// Whether the word after a number may be its unit. Any short one may be a unit's symbol.
fn may_be_unit(word: &str) -> bool {
    let word = word.to_lowercase();
    let name = PREFIXES.split(' ').find_map(|it| word.strip_prefix(it)).unwrap_or(&word);
    let is_named = |unit| {
        [name, &word].iter().any(|it| matches!(it.strip_prefix(unit), Some("" | "s" | "es")))
    };
    word.chars().count() <= 3 || UNITS.split(' ').any(is_named)
}

/// Whether the numbers `first` and `second`, between `lead` and `rest`, may be a list and not one quantity.
fn may_be_list(lead: &str, [first, second]: [&str; 2], rest: &str) -> bool {
    let is_currency =
        |it| CodePointMapData::<GeneralCategory>::new().get(it) == GeneralCategory::CurrencySymbol;
    let next = rest.trim_start_matches([' ', '\t']);
    let word = &next[..next.len() - next.trim_start_matches(is_letter).len()];
    let is_prose = STOP_WORDS.iter().any(|&it| it != "in" && it.eq_ignore_ascii_case(word));
    let is_last = next.is_empty()
        || next.starts_with(|it| ".,;:!?()[]—\r\n。".contains(it))
        || next.strip_prefix(['-', '–']).is_some_and(|it| it.starts_with(' '));
    // As in `14,200 people`, but not in `98,100 need paint`.
    let is_round = || match [first, second].map(str::parse::<u32>) {
        [Ok(first), Ok(second)] => second % 50 == 0 && !(first..=first + 10).contains(&second),
        _ => false,
    };
    (is_prose || is_last || next.len() < rest.len() && !may_be_unit(word) && !is_round())
        && !second.starts_with('0')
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

/// It is quick, and only such a text has [`other_readings`].
pub(super) fn may_have_point_before_digit(text: &str) -> bool {
    let pairs = text.bytes().zip(text.bytes().skip(1));
    pairs.fold(false, |any, (point, next)| {
        any | matches!(point, b'.' | b',') & (next.is_ascii_digit() | !next.is_ascii())
    })
}

/// `text` without the commas that may group thousands, with spaces for the decimal points that may
/// part two numbers, and with zeros before the stops that may be decimal. Each is left out if it has none.
pub(super) fn other_readings(text: &str) -> impl Iterator<Item = String> {
    let (mut grouping, mut parting) = (commas_of_long_numbers(text), Vec::new());
    let points = text.match_indices(['.', ',']).filter(|&(at, _)| is_decimal_point(text, at));
    for (at, point) in points {
        let lead = text[..at].trim_end_matches(is_digit);
        let whole = &text[lead.len()..at];
        let rest = text[at + 1..].trim_start_matches(is_digit);
        let numbers = [whole, &text[at + 1..text.len() - rest.len()]];
        let [digits, decimals] = numbers.map(|it| it.chars().count());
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
        let follows_word = || lead.trim_end_matches([' ', ':', '/']).ends_with(is_letter);
        let may_part = match (point, digits, decimals) {
            _ if whole == "0" => continue,
            // As in `230,400V` and `7613,8`.
            (",", 3, 3) | (",", 4.., _) | (",", _, 4..) => true,
            // As in `98,101`.
            (",", 2 | 3, 2 | 3) if may_be_list(lead, numbers, rest) => true,
            // As in `TX12,110kV`, but not in `USD1,500`.
            (",", _, 3) => (follows_code || ends_code) && rest.starts_with(is_letter),
            (",", ..) if follows_code => true,
            // As in `IEC 60076.1`, but not in `weighs 1250.5 kg`.
            (".", 4.., _) if follows_word() && may_be_list(lead, numbers, rest) => true,
            _ => ends_code || is_in_file_name,
        };
        parting.extend(may_part.then_some(at));
        grouping.extend(matches!((point, digits, decimals), (",", ..=3, 3)).then_some(at));
    }
    let stops = text.match_indices('.').map(|(at, _)| at);
    let (leading, doubtful): (Vec<_>, _) = stops
        .filter(|&at| may_be_leading_point(text, at))
        .partition(|&at| is_leading_point(text, at));
    // As in `pole .7613`.
    let starts_code =
        |&at: &usize| text[at + 1..].chars().take_while(|&it| is_digit(it)).count() >= 4;
    // A quote with a space before it may still be a closing one.
    let follows_quote = |&at: &usize| text[..at].ends_with(QUOTES);
    parting.extend(leading.into_iter().filter(|at| starts_code(at) || follows_quote(at)));
    parting.sort_unstable();
    grouping.sort_unstable();
    let edits = [(grouping, ""), (parting, " "), (doubtful, "0.")];
    let edits = edits.into_iter().filter(|(points, _)| !points.is_empty());
    edits.map(|(points, instead)| {
        let starts = [0].into_iter().chain(points.iter().map(|at| at + 1));
        let ends = points.iter().copied().chain([text.len()]);
        Vec::from_iter(starts.zip(ends).map(|(start, end)| &text[start..end])).join(instead)
    })
}
