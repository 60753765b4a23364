//! How a payload is written in a line of an export, so that an import reads it back the same.

/// A payload's JSON text, with the same value, as an export has it.
///
/// It has no line break. If it is a string, its opening braces are escaped, which tells it from
/// [an object that was saved as text](may_be_object_as_text).
pub fn exported_payload(json: &str) -> String {
    let json = json.trim_ascii();
    if may_be_object_as_text(json) {
        return json.replace('{', r"\u007b");
    }
    // JSON has line breaks only between its tokens.
    json.replace(['\n', '\r'], "")
}

/// Whether JSON text is a string with a plain opening brace in it. Writers of JSON don't escape one.
pub fn may_be_object_as_text(json: &str) -> bool {
    json.starts_with('"') && json.contains('{')
}
