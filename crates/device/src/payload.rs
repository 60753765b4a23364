//! Whether two payloads say the same.

use std::collections::BTreeMap;

use cellsync_index::RawJson;
use serde::Deserialize;
use serde_json::Value;

/// Whether two JSON texts differ at most in their spelling. A number counts with all its digits,
/// since a payload keeps more of them than a float does. An empty text is no payload.
pub fn are_same(a: &str, b: &str) -> bool {
    if a == b {
        true
    } else if let Some((a, b)) = parse_both::<BTreeMap<String, RawJson<'_>>>(a, b) {
        a.keys().eq(b.keys()) && are_all_same(a.into_values(), b.into_values())
    } else if let Some((a, b)) = parse_both::<Vec<RawJson<'_>>>(a, b) {
        a.len() == b.len() && are_all_same(a, b)
    } else {
        // `Value` would read one kind of object as the text in it.
        let is_scalar = |text: &str| !text.trim_start().starts_with(['{', '[']);
        let scalars = parse_both::<Value>(a, b).filter(|_| is_scalar(a) && is_scalar(b));
        scalars.is_some_and(|(x, y)| x == y && (!x.is_number() || decimal(a) == decimal(b)))
    }
}

fn are_all_same<'a, I: IntoIterator<Item = RawJson<'a>>>(a: I, b: I) -> bool {
    a.into_iter().zip(b).all(|(a, b)| are_same(&a.0, &b.0))
}

fn parse_both<'a, T: Deserialize<'a>>(a: &'a str, b: &'a str) -> Option<(T, T)> {
    Some((serde_json::from_str(a).ok()?, serde_json::from_str(b).ok()?))
}

/// A number's significant digits, and the power of ten of the first.
fn decimal(number: &str) -> (String, Option<i64>) {
    let (mantissa, exponent) = number.trim().split_once(['e', 'E']).unwrap_or((number.trim(), "0"));
    let fraction = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let digits = String::from_iter(mantissa.chars().filter(char::is_ascii_digit));
    let digits = digits.trim_start_matches('0');
    let shift = digits.len() as i64 - fraction as i64;
    let power = exponent.parse::<i64>().ok().and_then(|exponent| exponent.checked_add(shift));
    (digits.trim_end_matches('0').into(), power.filter(|_| !digits.is_empty()))
}
