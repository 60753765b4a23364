//! JSON Lines: one object a line.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use cellsync_server::{Vector, parse};
use serde_json::value::RawValue;

use super::{Entry, Fields, Lines, Source};

pub struct Jsonl {
    lines: Lines,
    fields: Fields,
}

impl Jsonl {
    pub fn new(lines: Lines, fields: Fields) -> Jsonl {
        Jsonl { lines, fields }
    }
}

impl Source for Jsonl {
    fn rows(&self) -> Option<u64> {
        None
    }

    fn next(&mut self) -> Result<Option<Entry>> {
        let entry = self.lines.next()?.map(|line| entry(line, &self.fields));
        entry.transpose().with_context(|| format!("line {}", self.lines.number()))
    }
}

fn entry(line: &str, fields: &Fields) -> Result<Entry> {
    ensure!(line.starts_with('{'), "each line must be one JSON object");
    let mut object: BTreeMap<String, &RawValue> = parse(line.as_bytes())?;
    let name = fields.vector(object.keys().map(String::as_str))?.to_owned();
    let text = object.remove(&name).map_or("", RawValue::get);
    let Vector(vector) = serde_json::from_str(text).context(name)?;
    fields.entry(vector, object)
}
