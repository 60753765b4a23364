//! The strings in a payload's JSON.

use crate::raw_json::Text;

/// Visits the strings of an item that `Payload::for_each_item` gave. An object with a path has none,
/// as its fields are items too. JSON with no path may nest too deep to parse, so it is only scanned.
pub(crate) fn for_each_string(path: Option<&str>, item: &str, mut visit: impl FnMut(&str)) {
    if path.is_some() && !item.starts_with('"') {
        return;
    }
    let mut rest = item;
    while let Some(start) = rest.find('"') {
        let mut strings = serde_json::Deserializer::from_str(&rest[start..]).into_iter();
        let Some(Ok(Text(string))) = strings.next() else { return };
        rest = rest[start + strings.byte_offset()..].trim_ascii_start();
        let is_name = rest.starts_with(':');
        if !is_name {
            visit(&string);
        }
    }
}
