//! Data that is written as base64. Between its signs lie runs too short to pass for hashes, whose
//! pieces would pass for asset codes.

use std::borrow::Cow;

use itertools::Itertools;

/// Those of both of its alphabets.
const SIGNS: [char; 4] = ['+', '/', '-', '_'];
const LINE_ENDS: [char; 2] = ['\r', '\n'];
/// Anything shorter may be a path with a code and a token in it, unless it has base64's padding.
const LEAST_BYTES: usize = 128;
const LEAST_PADDED_BYTES: usize = 24;
/// Its lines have 60 to 76 bytes, if it has lines.
const LEAST_LINE_BYTES: usize = 60;

/// `text` with each stretch of base64 as one unbroken run, which makes it a hash.
pub(super) fn unbroken(text: &str) -> Cow<'_, str> {
    if text.len() < LEAST_BYTES && !text.contains('=') {
        return text.into();
    }
    let (mut edited, mut copied, mut start) = (String::new(), 0, 0);
    while start + LEAST_PADDED_BYTES <= text.len() {
        let end = start + stretch_len(&text.as_bytes()[start..]);
        if end > start && is_base64(&text[start..end], &text[end..]) {
            edited.push_str(&text[copied..start]);
            edited.extend(text[start..end].chars().filter(char::is_ascii_alphanumeric));
            copied = end;
        }
        start = end + 1;
    }
    if copied == 0 { text.into() } else { (edited + &text[copied..]).into() }
}

/// How many of the first bytes are in base64's alphabets, or end a long line of those.
fn stretch_len(text: &[u8]) -> usize {
    let mut line_start = 0;
    let is_past_end = |(at, &byte): (usize, &u8)| match char::from(byte) {
        end if LINE_ENDS.contains(&end) && at - line_start >= LEAST_LINE_BYTES => {
            line_start = if end == '\n' { at + 1 } else { line_start };
            false
        }
        other => !other.is_ascii_alphanumeric() && !SIGNS.contains(&other),
    };
    text.iter().enumerate().position(is_past_end).unwrap_or(text.len())
}

/// Two in five of random base64's bytes are small letters, as many of those have a capital after
/// them, and it has a sign in 32 bytes. Paths in capitals have fewer small letters, names in camel
/// case fewer such turns, and lists of codes or ratings more signs. Zeros are written as `A`, so data
/// with many has few small letters too. But it has `AA` all over, and fewer signs than any list.
fn is_base64(stretch: &str, rest: &str) -> bool {
    let after = rest.trim_start_matches('=');
    // An `=` that a value follows is no padding.
    let padding =
        if after.starts_with(char::is_alphanumeric) { 0 } else { rest.len() - after.len() };
    let len = stretch.len() + padding;
    let is_padded = padding > 0 && len >= LEAST_PADDED_BYTES && len.is_multiple_of(4);
    if stretch.len() < LEAST_BYTES && !is_padded {
        return false;
    }
    let small = stretch.bytes().filter(u8::is_ascii_lowercase).count();
    let is_turn = |(a, b): &(u8, u8)| a.is_ascii_lowercase() && b.is_ascii_uppercase();
    let turns = stretch.bytes().tuple_windows().filter(is_turn).count();
    let runs = stretch.split(SIGNS).filter(|run| !run.is_empty()).count();
    let zeros = stretch.bytes().tuple_windows().filter(|&(a, b)| [a, b] == *b"AA").count();
    (stretch.len() <= 4 * small && small < 5 * turns && 8 * (runs - 1) <= len)
        || (stretch.len() <= 10 * zeros && 24 * runs.saturating_sub(1) <= len)
}
