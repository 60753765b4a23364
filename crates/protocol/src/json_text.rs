//! JSON as text, which keeps its numbers and the order of its keys.

/// The endings of files that nobody would take for JSON Lines.
const OTHER_FORMATS: &str = "7z arrow avro br bvecs bz2 csv db duckdb feather fvecs gz h5 hdf5 ipc \
                             ivecs lz4 mat npy npz ods orc parquet pickle pkl pq pt pth rar \
                             safetensors sqlite tar tgz tsv xls xlsx xml xz zip zst zstd";

/// Whether the `ending` of a file's name promises something other than JSON Lines.
pub fn names_other_format(ending: &str) -> bool {
    OTHER_FORMATS.split(' ').any(|other| other.eq_ignore_ascii_case(ending))
}

/// JSON text less its white space and needless escapes.
pub fn compact(text: &str) -> String {
    outside_strings(text, |bare, out| out.extend(bare.split_ascii_whitespace()))
}

/// Copies JSON text, with each stretch between string literals written by `rewrite`. Needless
/// `\u` escapes, which many clients write and which double a text's size, become characters.
pub fn outside_strings(mut text: &str, rewrite: impl Fn(&str, &mut String)) -> String {
    let mut out = String::with_capacity(text.len());
    while let Some((before, literal, after)) = split_at_string(text) {
        rewrite(before, &mut out);
        match literal.contains("\\u").then(|| serde_json::from_str::<String>(literal)) {
            Some(Ok(string)) => out.push_str(&serde_json::Value::String(string).to_string()),
            _ => out.push_str(literal),
        }
        text = after;
    }
    rewrite(text, &mut out);
    out
}

/// JSON text before its first string literal, that literal, and the rest.
pub fn split_at_string(text: &str) -> Option<(&str, &str, &str)> {
    let (before, rest) = text.split_at(text.find('"')?);
    let mut escaped = false;
    let length = rest[1..].bytes().position(|byte| {
        let closes = byte == b'"' && !escaped;
        escaped = byte == b'\\' && !escaped;
        closes
    });
    let (literal, after) = rest.split_at(length.map_or(rest.len(), |length| length + 2));
    Some((before, literal, after))
}
