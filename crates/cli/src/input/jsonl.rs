//! JSON Lines: an object a line, or just a vector. One JSON list of such rows is read too.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cellsync_index::RawJson;
use cellsync_server::{Vector, parse_row};
use serde::de::{self, DeserializeOwned, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::cells::{parse_list, with_nulls};
use super::parallel::map_ahead;
use super::text::within_line;
use super::{Entry, Fields, Object, Source, Stream, Text};

/// A shorter list is more likely part of a payload, and costs little by the general parser.
const LONG_LIST: usize = 32;

/// A line's vector, and its other fields.
type Parsed = (Vector, Object);

pub struct Jsonl(Text);

impl Jsonl {
    pub fn open(text: Text) -> Result<Jsonl> {
        Ok(Jsonl(as_lines(text, b"{[")?))
    }
}

impl Source for Jsonl {
    fn count(&self) -> Option<u64> {
        None
    }

    fn entries<'a>(&'a self, fields: &'a Fields) -> Result<Stream<'a, Entry>> {
        Ok(map_ahead(
            self.0.lines()?,
            |(_, line)| line.len(),
            |(origin, line)| {
                let (vector, fields) = parse_line(&line, fields).context(origin.clone())?;
                Ok(Entry { vector: vector.0, fields, origin: Some(origin), ..Entry::default() })
            },
        ))
    }
}

/// A file with one JSON value on each line and no vectors, such as payloads or patches.
pub struct JsonValues(Text);

impl JsonValues {
    pub fn open(path: &Path) -> Result<JsonValues> {
        Ok(JsonValues(as_lines(Text::open(path)?, b"{")?))
    }

    pub fn read<T: DeserializeOwned + 'static>(&self) -> Result<Stream<'static, T>> {
        Ok(Box::new(self.0.lines()?.map(|line| {
            let (origin, line) = line?;
            let value =
                serde_json::from_str(&line).or_else(|_| serde_json::from_str(&with_nulls(&line)));
            value.map_err(|error| {
                let advice =
                    if error.is_data() { "" } else { ": each line must be one JSON value" };
                within_line(error).context(format!("{origin}{advice}"))
            })
        })))
    }
}

/// The text itself, unless it is one list of rows that start with one of `openers`. Then it is a
/// temporary copy with each on a line.
fn as_lines(text: Text, openers: &[u8]) -> Result<Text> {
    struct Copier(BufWriter<File>);

    impl<'de> Visitor<'de> for Copier {
        type Value = File;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a list of rows")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<File, A::Error> {
            while let Some(RawJson(row)) = rows.next_element()? {
                let line = row.replace(['\n', '\r'], " ");
                writeln!(self.0, "{line}").map_err(de::Error::custom)?;
            }
            self.0.into_inner().map_err(de::Error::custom)
        }
    }

    let mut start = text.read()?.bytes().map_while(Result::ok).filter(|b| !b.is_ascii_whitespace());
    if start.next() != Some(b'[') || !start.next().is_some_and(|byte| openers.contains(&byte)) {
        return Ok(text);
    }
    let copy = tempfile::tempfile().context("cannot make a file in TMPDIR")?;
    let mut reader = serde_json::Deserializer::from_reader(text.read()?);
    let copy = reader.deserialize_seq(Copier(BufWriter::new(copy))).context("bad JSON")?;
    // With more after it, that list was only the first line.
    Ok(if reader.end().is_ok() { Text::new(copy) } else { text })
}

fn parse_line(line: &str, fields: &Fields) -> Result<Parsed> {
    if let Some((vector, [])) = Vector::split_from(line.as_bytes()) {
        return Ok((vector, Object::new()));
    }
    if line.starts_with('[') {
        return Ok((parse_vector(line)?, Object::new()));
    }
    ensure!(
        line.starts_with('{') && line != "{",
        "each line must be one whole JSON object, or one list of numbers, as `jq -c` writes them"
    );
    let parse = |line: &str| match parse_usual(line, fields) {
        Some(parsed) => Ok(parsed),
        None => {
            let (vector, others) = split_object(line, fields)?;
            Ok((parse_vector(&vector)?, others))
        }
    };
    parse(line).or_else(|error| parse(&with_nulls(line)).map_err(|_| error))
}

/// Reads it as a request's field, so that an error names the bad value by its place in the list.
fn parse_vector(text: &str) -> Result<Vector> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Body {
        vector: Vector,
    }
    ensure!(
        !text.starts_with('{'),
        "the vector is an object. If pandas wrote the file a column at a time, save it again with \
         to_json(OUT, orient=\"records\", lines=True)"
    );
    if let Ok(list) = serde_json::from_str::<String>(text) {
        return Ok(Vector(parse_list(&list)?));
    }
    match parse_row(format!(r#"{{"vector":{text}}}"#).as_bytes()) {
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

/// An object that gives no name two values.
#[derive(Default)]
struct DistinctFields<'a>(BTreeMap<String, RawJson<'a>>);

impl<'de> Deserialize<'de> for DistinctFields<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(DistinctFields::default())
    }
}

impl<'de> Visitor<'de> for DistinctFields<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut fields: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = fields.next_entry::<String, RawJson>()? {
            if self.0.get(&name).is_some_and(|earlier| *earlier != value) {
                return Err(de::Error::custom(format!("the field {name:?} has two values")));
            }
            self.0.insert(name, value);
        }
        Ok(self)
    }
}

/// The text of the vector's field, and the other fields.
fn split_object<'a>(line: &'a str, fields: &Fields) -> Result<(Cow<'a, str>, Object)> {
    let DistinctFields(mut object) = parse_row(line.as_bytes()).map_err(within_line)?;
    let name = fields.vector(object.keys().map(String::as_str))?.to_owned();
    let vector = object.remove(&name).map(|vector| vector.0).unwrap_or_default();
    let owned = |(name, RawJson(json))| (name, RawJson(json.into_owned().into()));
    Ok((vector, object.into_iter().map(owned).collect()))
}
