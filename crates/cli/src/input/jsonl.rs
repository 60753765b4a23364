//! JSON Lines: an object a line, or just a vector.
//!
//! Reading its numbers would take longer than all the rest of an import. So one block of lines is
//! parsed on every core, while the next is read.

use std::collections::BTreeMap;
use std::mem;

use anyhow::{Context, Result, bail, ensure};
use cellsync_server::{Vector, parse};
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::fields::Object;
use super::{Entry, Fields, Lines, Source, within_line};

const BLOCK_BYTES: usize = 4 << 20;
const BLOCK_LINES: usize = 4096;
/// A shorter list is more likely part of a payload, and costs little by the general parser.
const LONG_LIST: usize = 32;

/// Something from a line, with that line's number.
type Numbered<T> = Result<(u64, T)>;
/// A line's vector, and its other fields.
type Parsed = (Vector, Object);

pub struct Jsonl {
    lines: Lines,
    unparsed: Vec<Numbered<String>>,
    parsed: std::vec::IntoIter<Numbered<Parsed>>,
}

impl Jsonl {
    pub fn new(mut lines: Lines) -> Jsonl {
        Jsonl { unparsed: read_block(&mut lines), lines, parsed: Default::default() }
    }
}

impl Source for Jsonl {
    fn next(&mut self, fields: &mut Fields) -> Result<Option<Entry>> {
        let name = |number| move || format!("line {number}");
        if self.parsed.len() == 0 {
            let block = mem::take(&mut self.unparsed).into_par_iter().map(|line| {
                let (number, line) = line?;
                Ok((number, parse_line(&line, fields).with_context(name(number))?))
            });
            let (unparsed, parsed) =
                rayon::join(|| read_block(&mut self.lines), || block.collect::<Vec<_>>());
            (self.unparsed, self.parsed) = (unparsed, parsed.into_iter());
        }
        let Some((number, (vector, others))) = self.parsed.next().transpose()? else {
            return Ok(None);
        };
        fields.entry(vector.0, others).with_context(name(number)).map(Some)
    }
}

/// A line that can't be read is the block's last, so that the rows before it are still given.
fn read_block(lines: &mut Lines) -> Vec<Numbered<String>> {
    let (mut block, mut bytes) = (Vec::new(), 0);
    while block.len() < BLOCK_LINES && bytes < BLOCK_BYTES {
        let Some(line) = lines.next().transpose() else { break };
        bytes += line.as_ref().map_or(BLOCK_BYTES, |line| line.len());
        block.push(line.map(String::from).map(|line| (lines.number(), line)));
    }
    block
}

fn parse_line(line: &str, fields: &Fields) -> Result<Parsed> {
    if let Some((vector, [])) = Vector::split_from(line.as_bytes()) {
        return Ok((vector, Object::new()));
    }
    if let Some(list) = line.strip_prefix('[') {
        ensure!(
            !matches!(list.trim_start().as_bytes(), [] | [b'{' | b'[', ..]),
            "it starts one list of all the rows: put each on a line, as `jq -c '.[]'` does"
        );
        return Ok((parse_vector(line)?, Object::new()));
    }
    ensure!(line.starts_with('{'), "each line must be one JSON object, or one list of numbers");
    if let Some(parsed) = parse_usual(line, fields) {
        return Ok(parsed);
    }
    let (vector, others) = split_object(line, fields)?;
    Ok((parse_vector(vector)?, others))
}

/// Reads it as a request's field, so that an error names the bad value by its place in the list.
fn parse_vector(text: &str) -> Result<Vector> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Body {
        vector: Vector,
    }
    match parse(format!(r#"{{"vector":{text}}}"#).as_bytes()) {
        Ok(Body { vector }) => Ok(vector),
        // Its line and column would be those of the body.
        Err(error) => bail!("{}", error.message.split(" at line ").next().unwrap_or_default()),
    }
}

/// Reads the line's first long list by the quick parser, and the rest with `[]` in its place. It
/// gives up if anything is wrong, or if that list turns out not to be the vector.
fn parse_usual(line: &str, fields: &Fields) -> Option<Parsed> {
    let (start, vector, after) = line.match_indices('[').find_map(|(start, _)| {
        let (vector, after) = Vector::split_from(&line.as_bytes()[start..])?;
        (vector.0.len() >= LONG_LIST).then_some((start, vector, line.len() - after.len()))
    })?;
    let rest = [&line[..start], "[]", &line[after..]].concat();
    let (place, others) = split_object(&rest, fields).ok()?;
    (place.as_ptr() == rest[start..].as_ptr()).then_some((vector, others))
}

/// The text of the vector's field, and the other fields.
fn split_object<'a>(line: &'a str, fields: &Fields) -> Result<(&'a str, Object)> {
    let mut object: BTreeMap<String, &RawValue> = parse(line.as_bytes()).map_err(within_line)?;
    let name = fields.vector(object.keys().map(String::as_str))?.to_owned();
    let vector = object.remove(&name).map_or("", RawValue::get);
    Ok((vector, object.into_iter().map(|(name, value)| (name, value.to_owned())).collect()))
}
