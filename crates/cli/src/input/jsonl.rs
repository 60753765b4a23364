//! JSON Lines: an object a line, or just a vector.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use cellsync_server::{Vector, parse};
use serde_json::value::RawValue;

use super::{Entry, Fields, Lines, Source};

pub struct Jsonl(pub Lines);

impl Source for Jsonl {
    fn next(&mut self, fields: &mut Fields) -> Result<Option<Entry>> {
        let entry = self.0.next()?.map(|line| entry(line, fields));
        entry.transpose().with_context(|| format!("line {}", self.0.number()))
    }
}

fn entry(line: &str, fields: &mut Fields) -> Result<Entry> {
    if let Ok(Vector(vector)) = serde_json::from_str(line) {
        return fields.entry(vector, BTreeMap::new());
    }
    ensure!(line.starts_with('{'), "each line must be one JSON object, or one list of numbers");
    let mut object: BTreeMap<String, &RawValue> = parse(line.as_bytes())?;
    let name = fields.vector(object.keys().map(String::as_str))?.to_owned();
    let text = object.remove(&name).map_or("", RawValue::get);
    let Vector(vector) = serde_json::from_str(text).context(name)?;
    fields.entry(vector, object)
}
