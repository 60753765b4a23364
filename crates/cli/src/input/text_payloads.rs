//! Payloads that a file holds as text, which may be meant as it stands or as JSON. A data frame
//! turns an export's column of JSON into such text.

use anyhow::{Result, bail};
use cellsync_index::RawJson;

/// What a file's payloads have been, apart from nulls.
#[derive(Default)]
pub struct TextPayloads {
    /// Whether one shows that they are not all JSON text.
    is_settled: bool,
    /// The first that is JSON text, and is not read as an object.
    first_doubted: Option<(u64, String)>,
    /// Whether one is the text of an object, a list or a string, which few plain texts are.
    has_structure: bool,
}

impl TextPayloads {
    /// Takes a row's payload as it was read. It `was_text` if it is an object read from text.
    pub fn add(&mut self, row: u64, payload: &str, was_text: bool) {
        self.has_structure |= was_text;
        if self.is_settled || was_text || ["", "null"].contains(&payload) {
            return;
        }
        // An object's text is left as text only where an export has marked it so.
        let is_doubted = |text: &String| !text.starts_with('{') && RawJson::parse(text).is_ok();
        match serde_json::from_str(payload).ok().filter(is_doubted) {
            Some(text) => {
                self.has_structure |= text.starts_with(['"', '[']);
                self.first_doubted.get_or_insert((row, text));
            }
            None => self.is_settled = true,
        }
    }

    /// Unless the file `is_table`, it could have held a number as one, so `"17"` is no sign of JSON.
    pub fn check_end(&self, is_table: bool) -> Result<()> {
        match &self.first_doubted {
            Some((row, text)) if !self.is_settled && (is_table || self.has_structure) => bail!(
                "every payload is text that is also JSON, such as {text:.40} in row {row}: give \
                 --json-payloads to read them as JSON, as when an export has been through a data \
                 frame, or --text-fields payload to keep them as text"
            ),
            _ => Ok(()),
        }
    }
}
