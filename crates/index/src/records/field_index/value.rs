//! The values in a payload that a filter can test, as keys that sort by their bytes.

use serde::{Deserialize, Serialize};

use crate::raw_json::Text;

/// The type of a value. Each field has a column for each. The order is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// Null, false and true.
    Constant,
    Number,
    Text,
    Place,
    /// What comes before an id's first slash, which for a capture is its device.
    Owner,
    /// The hash of a [rare path](super::rare_paths).
    RarePath,
    /// The strings of a field again, if any is a [time](super::time).
    Time,
    /// The zones that those have, as a plain list.
    Zones,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Value<'a> {
    /// Keys of one kind sort as their values do, and equal values have equal keys.
    Key(Kind, &'a [u8]),
    Place(Place),
}

/// In degrees.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Place {
    pub lat: f64,
    pub lon: f64,
}

/// Visits the value that an item is, if it is one. No list is, nor any object but a place.
pub(crate) fn with_value(json: &str, visit: impl FnOnce(Value<'_>)) -> Option<()> {
    match json.as_bytes() {
        [b'[', ..] => {}
        [b'{', ..] => {
            let place: Place = serde_json::from_str(json).ok()?;
            (place.lat.abs() <= 90.0).then(|| visit(Value::Place(place)))?;
        }
        [b'"', text @ .., b'"'] if !text.contains(&b'\\') => visit(Value::Key(Kind::Text, text)),
        [b'"', ..] => {
            let Text(text) = serde_json::from_str(json).ok()?;
            visit(Value::Key(Kind::Text, text.as_bytes()));
        }
        constant @ (b"null" | b"false" | b"true") => visit(Value::Key(Kind::Constant, constant)),
        _ => {
            let number: serde_json::Number = serde_json::from_str(json).ok()?;
            if number.is_f64()
                && let Some(key) = long_integer_key(json)
            {
                visit(Value::Key(Kind::Number, &key));
                return Some(());
            }
            let key = number_key(&number)?;
            let len = key.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            visit(Value::Key(Kind::Number, &key[..len]));
        }
    }
    Some(())
}

/// The float at or below a number, and then what an integer has beyond that float, so that 64-bit
/// ids and times in nanoseconds stay distinct. Cutting off trailing zeros keeps the order.
fn number_key(number: &serde_json::Number) -> Option<[u8; 10]> {
    let (mut float, mut rest) = (number.as_f64()?, 0);
    if let Some(exact) = number.as_i128() {
        float = if float as i128 > exact { float.next_down() } else { float };
        rest = exact - float as i128;
    }
    (u128::from(ordered(float)) << 16 | rest as u128).to_be_bytes().last_chunk().copied()
}

/// The key of an integer of over 64 bits that no float equals: the float below it, and its digits.
fn long_integer_key(json: &str) -> Option<Vec<u8>> {
    let digits = json.trim_start_matches('-');
    let nearest: f64 =
        digits.bytes().all(|byte| byte.is_ascii_digit()).then(|| digits.parse().ok())??;
    let rounded = format!("{nearest:.0}");
    let order =
        Some((digits.len(), digits).cmp(&(rounded.len(), &rounded))).filter(|it| it.is_ne())?;
    let smaller = if order.is_lt() { nearest.next_down() } else { nearest };
    let (below, flip) = if digits == json { (smaller, 0) } else { (-smaller.next_up(), 0xff) };
    let rest = (digits.len() as u16).to_be_bytes().into_iter().chain(digits.bytes());
    Some(ordered(below).to_be_bytes().into_iter().chain(rest.map(|byte| byte ^ flip)).collect())
}

fn ordered(float: f64) -> u64 {
    let (zero, size) = (1u64 << 63, float.abs().to_bits());
    if float < 0.0 { zero - size } else { zero + size }
}

/// The JSON text of the value that has this key. A whole number is written with no point.
pub(crate) fn json_of_key(kind: Kind, key: &[u8]) -> String {
    match kind {
        Kind::Constant => String::from_utf8_lossy(key).into(),
        Kind::Number => json_of_number(key),
        _ => serde_json::to_string(&String::from_utf8_lossy(key)).expect("plain text"),
    }
}

/// Undoes [`number_key`] or [`long_integer_key`].
fn json_of_number(key: &[u8]) -> String {
    let byte = |at: usize| key.get(at).copied().unwrap_or(0);
    let (zero, ordered) = (1u64 << 63, u64::from_be_bytes(std::array::from_fn(byte)));
    let size = f64::from_bits(ordered.abs_diff(zero));
    let (float, sign, flip) = if ordered < zero { (-size, "-", 0xff) } else { (size, "", 0) };
    if let Some(digits @ [_, ..]) = key.get(10..) {
        sign.chars().chain(digits.iter().map(|digit| char::from(digit ^ flip))).collect()
    } else if float.fract() == 0.0 && size < 1e38 {
        (float as i128 + i128::from(u16::from_be_bytes([byte(8), byte(9)]))).to_string()
    } else {
        serde_json::Value::from(float).to_string()
    }
}
