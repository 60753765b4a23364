//! Which named fields of a row are its vector, its id and its payload.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use cellsync_index::RawJson;
use cellsync_protocol::may_be_object_as_text;
use cellsync_server::Payload;
use serde::Deserialize;

use super::IdSource;
use super::captures::{CAPTURE_FIELDS, Capture, are_fields_of_a_capture};
use super::cells::{FloatIds, list_len, parse_json, whole_number};

const VECTOR_NAMES: [&str; 5] = ["vector", "embedding", "embeddings", "emb", "values"];
const COMMENT_MARKS: [char; 4] = ['#', '%', '/', '!'];
/// What MongoDB and Elasticsearch call an id.
const IMPLIED_ID: &str = "_id";
/// What pandas calls an index that has no name, in Parquet.
pub const UNNAMED_INDEX: &str = "__index_level_0__";
/// That, and what it is called in a CSV file, before and after pandas has read it back.
const INDEX_NAMES: [&str; 3] = [UNNAMED_INDEX, "", "Unnamed: 0"];
const INDEX_GIVES_IDS: &str =
    "the data frame's index gives the ids, unless --id-field or --first-id is given";
pub const LEAVE_OUT: &str = "leave it out with --payload-fields";

/// A row's fields, each as JSON text.
pub type Object = BTreeMap<String, RawJson<'static>>;

/// A row's fields, by what they mean.
pub struct Sorted {
    pub id: Option<(String, IdSource)>,
    pub capture: Option<Capture>,
    pub for_payload: Object,
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Fields {
    /// The field that holds the vector [default: vector, embedding, embeddings, emb or values]
    #[arg(long, value_name = "NAME")]
    vector_field: Option<String>,
    /// The field that holds the id [default: id, or else _id, or else a data frame's index]
    #[arg(long, value_name = "NAME")]
    id_field: Option<String>,
    /// The fields that make up the payload [default: the field `payload`, or else all the others]
    #[arg(long, value_name = "NAMES", value_delimiter = ',', num_args = 0..=1)]
    payload_fields: Option<Vec<String>>,
    /// Columns of a CSV file to keep as text, even if they look like numbers; or `payload`, in any
    /// format, to keep a payload that is text from being read as an object
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    text_fields: Vec<String>,
    /// Columns of a CSV file with lists or objects as Python or NumPy prints them, such as ['a'] or
    /// [1 2]. In other columns only JSON is a list
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    list_fields: Vec<String>,
    /// Read the text in the field `payload` as JSON, as when an export has been through a data frame
    // Off by default, as a payload may be plain text. It gains no speed. Turn it on for such an
    // export. See journal/bugs/data-frame-changed-exported-payloads.md.
    #[arg(long)]
    pub json_payloads: bool,
    /// What an id such as 4.0 is, in a CSV or --ids file [default: text, beside ids such as 4.1]
    #[arg(long, value_enum, value_name = "KIND")]
    pub float_ids: Option<FloatIds>,
    /// Whether the usual names will do for a row that lacks `vector_field`.
    #[arg(skip)]
    or_usual: bool,
    /// Whether `_id` or a data frame's index is the id of a row that has no other.
    #[arg(skip)]
    has_implied_ids: bool,
}

impl Fields {
    /// For another file, of which only the vectors are wanted, and which may be laid out alike.
    pub fn only_vectors(&self) -> Fields {
        let (vector_field, payload_fields) = (self.vector_field.clone(), Some(Vec::new()));
        Fields { vector_field, payload_fields, or_usual: true, ..Fields::default() }
    }

    pub fn with_implied_ids(self, are_wanted: bool) -> Fields {
        Fields { has_implied_ids: are_wanted && self.id_field.is_none() && !self.or_usual, ..self }
    }

    /// Whether the rows become records, and are not just queries.
    pub fn needs_ids(&self) -> bool {
        !self.or_usual
    }

    /// What `--vector-field` names, if the file must have it.
    pub fn required_vector(&self) -> Option<&str> {
        self.vector_field.as_deref().filter(|_| !self.or_usual)
    }

    /// What `--payload-fields` names.
    pub fn named_for_payload(&self) -> impl Iterator<Item = &String> {
        self.payload_fields.iter().flatten()
    }

    /// What `--text-fields` names.
    pub fn text_fields(&self) -> impl Iterator<Item = &str> {
        self.text_fields.iter().map(String::as_str)
    }

    /// What `--list-fields` names.
    pub fn list_fields(&self) -> impl Iterator<Item = &str> {
        self.list_fields.iter().map(String::as_str)
    }

    /// The vector's field, among `names`.
    pub fn vector<'a>(&self, names: impl Iterator<Item = &'a str> + Clone) -> Result<&'a str> {
        let applies = |field: &&String| !self.or_usual || names.clone().any(|name| name == *field);
        let field = self.vector_field.as_ref().filter(applies);
        let wanted = |name: &&str| match field {
            Some(field) => name == field,
            None => VECTOR_NAMES.iter().any(|usual| usual.eq_ignore_ascii_case(name)),
        };
        match names.clone().filter(wanted).collect::<Vec<_>>()[..] {
            [name] => Ok(name),
            _ => {
                let names = format!("{:?}", names.collect::<Vec<_>>());
                bail!("which of the fields {names:.400} is the vector? Give --vector-field")
            }
        }
    }

    /// The position of the vector's column in a table, or those of a column for each of its values.
    pub fn vector_columns(&self, names: &[&str]) -> Result<Vec<usize>> {
        match self.vector(names.iter().copied()) {
            Ok(name) => Ok(Vec::from_iter(names.iter().position(|&other| other == name))),
            Err(error) => {
                let columns = numbered_columns(names, self.required_vector()).ok_or(error)?;
                if self.is_vector_inferred(columns.len()) {
                    check_other_runs(names, &columns)?;
                }
                check_ends(names, &columns).map(|()| columns)
            }
        }
    }

    /// Whether a table's vector is these columns only because their names are numbered.
    pub fn is_vector_inferred(&self, columns: usize) -> bool {
        columns > 1 && self.required_vector().is_none()
    }

    /// Refuses a vector that only has a usual name, such as `values`, beside a longer embedding.
    pub fn check_longer_rival(&self, values: usize, others: &Object) -> Result<()> {
        let is_rival = |(name, json): &(&String, &RawJson)| {
            is_named_like_a_vector(name) && list_len(json.0.trim_matches('"')) > values
        };
        match others.iter().find(is_rival).filter(|_| self.vector_field.is_none()) {
            Some((name, _)) => bail!(
                "the field {name:?} has more than its vector's {values} numbers: say which is the \
                 vector with --vector-field"
            ),
            None => Ok(()),
        }
    }

    /// A first column's name, less the `#` or other mark that `np.savetxt` puts before a header.
    /// Where the name is only a payload's, as in "# of poles", the mark may be part of it.
    pub fn without_comment_mark<'a>(&self, names: &[&'a str]) -> Option<&'a str> {
        let name =
            names[0].strip_prefix(COMMENT_MARKS)?.trim_start_matches(COMMENT_MARKS).trim_start();
        let bare = [&[name], &names[1..]].concat();
        let is_used = |name: &str| {
            self.may_be_id(name)
                || name == "payload"
                || self.vector_field.as_deref() == Some(name)
                || self.named_for_payload().any(|named| named == name)
                || self.text_fields().chain(self.list_fields()).any(|named| named == name)
        };
        let is_vector = self.vector_columns(&bare).is_ok_and(|columns| columns.contains(&0));
        let is_another = names.iter().any(|other| other.eq_ignore_ascii_case(name));
        (!is_used(names[0]) && !is_another && (is_vector || is_used(name))).then_some(name)
    }

    /// Whether a field other than the vector's is read at all.
    pub fn wants(&self, name: &str) -> bool {
        self.may_be_id(name)
            || self.payload_fields.as_ref().is_none_or(|kept| kept.iter().any(|k| k == name))
    }

    /// Whether a table's columns are those of an export of captures. Its rows are then told from
    /// records by these fields, so all are read, whatever `--payload-fields` says.
    pub fn are_of_captures(&self, names: &[&str]) -> bool {
        let vector = self.vector(names.iter().copied()).ok();
        let is_other = |name: &&str| {
            Some(*name) != vector && !self.may_be_id(name) && !INDEX_NAMES.contains(name)
        };
        are_fields_of_a_capture(names.iter().copied().filter(is_other))
    }

    pub fn is_id(&self, name: &str) -> bool {
        self.id_field.as_ref().map_or(name.eq_ignore_ascii_case("id"), |field| name == field)
    }

    pub fn may_be_id(&self, name: &str) -> bool {
        self.is_id(name) || self.has_implied_ids && name == IMPLIED_ID
    }

    /// Whether a data frame's index gives the ids of a table with these columns.
    pub fn takes_index<'a>(&self, mut columns: impl Iterator<Item = &'a str>) -> bool {
        self.has_implied_ids && !columns.any(|name| self.may_be_id(name))
    }

    /// The id's field, among `names`.
    pub fn id<'a>(&self, mut names: impl Iterator<Item = &'a str> + Clone) -> Option<&'a str> {
        // Lower case sorts last, so `id` goes before `ID`.
        let named = names.clone().filter(|name| self.is_id(name)).max();
        named.or_else(|| names.find(|name| self.may_be_id(name)))
    }

    /// Sorts a row's `fields`, which are all but its vector.
    pub fn sort(&self, mut fields: Object, index: Option<RawJson<'static>>) -> Result<Sorted> {
        let id_name = self.id(fields.keys().map(String::as_str)).map(String::from);
        if let (Some(name), None) = (&self.id_field, &id_name) {
            bail!("it has no field {name:?}");
        }
        let is_named = id_name.as_ref().is_some_and(|name| self.is_id(name));
        let source = if is_named { IdSource::Named } else { IdSource::Implied };
        let id = match (&id_name, &index) {
            (Some(name), _) => Some(id_text(&fields[name].0)?),
            (None, Some(label)) => Some(id_text(&label.0).context(INDEX_GIVES_IDS)?),
            (None, None) => None,
        };
        let id_field = id_name.and_then(|name| fields.remove_entry(&name));
        let capture = id.as_ref().and_then(|id| Capture::of(id, &fields));
        match &self.payload_fields {
            Some(kept) => {
                fields.extend(id_field);
                fields.retain(|name, _| kept.contains(name));
            }
            None if capture.is_some() => {
                fields.retain(|name, _| !CAPTURE_FIELDS.contains(&&name[..]));
            }
            None => {}
        }
        Ok(Sorted { id: id.map(|id| (id, source)), capture, for_payload: fields })
    }

    pub fn keeps_payloads_as_text(&self) -> bool {
        self.text_fields().any(|name| name == "payload")
    }

    pub fn says_how_to_read_payloads(&self) -> bool {
        self.json_payloads || self.keeps_payloads_as_text()
    }

    /// The payload that `fields` make up, and whether it is an object that was found in their text.
    /// A field `payload` that `is_json` by its file's own word has been read as JSON already.
    pub fn payload(&self, mut fields: Object, is_json: bool) -> Result<(String, bool)> {
        let (json, was_text) = match fields.remove("payload") {
            Some(payload) => {
                let names: Vec<_> = fields.keys().collect();
                ensure!(
                    names.is_empty(),
                    "it has a payload and also {names:?}: give --payload-fields"
                );
                if self.json_payloads && !is_json && payload.0.starts_with('"') {
                    let text: String = serde_json::from_str(&payload.0)?;
                    let json = parse_json(&text).with_context(|| {
                        format!("its payload {text:.40?} is not JSON, as --json-payloads says")
                    })?;
                    return Ok((serde_json::from_str::<Payload>(&json.0)?.0, false));
                }
                match self.object_as_text(&payload.0) {
                    Some(object) => (object, true),
                    None => (payload.0.into_owned(), false),
                }
            }
            None if fields.is_empty() => return Ok((String::new(), false)),
            None => (serde_json::to_string(&fields)?, false),
        };
        let payload = serde_json::from_str::<Payload>(&json).context(
            "its payload is text that starts as an object, but is not JSON: write it with \
             json.dumps, or give --text-fields payload to keep it as text",
        )?;
        Ok((payload.0, was_text))
    }

    /// Payloads seldom share one schema, so they are often saved as JSON text.
    fn object_as_text(&self, json: &str) -> Option<String> {
        let is_kept = self.says_how_to_read_payloads();
        let text = (may_be_object_as_text(json) && !is_kept).then(|| serde_json::from_str(json));
        text?.ok().filter(|text: &String| is_object(text))
    }
}

/// Whether text starts as an object does, in JSON or in Python.
fn is_object(text: &str) -> bool {
    let inside = text.trim_start().strip_prefix('{').map(str::trim_start);
    inside.is_some_and(|inside| inside.starts_with(['"', '\'', '}']))
}

pub fn id_text(json: &str) -> Result<String> {
    /// What `mongoexport` writes.
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct ObjectId {
        #[serde(rename = "$oid")]
        hex: String,
    }
    let text = match json.as_bytes()[0] {
        b'"' => serde_json::from_str(json).ok(),
        b'{' => serde_json::from_str(json).ok().map(|ObjectId { hex }| hex),
        _ if json.parse::<i128>().is_ok() => Some(json.to_owned()),
        _ => whole_number(json),
    };
    text.with_context(|| {
        format!("the id is {json:.40}, but must be a string or a whole number that is not rounded")
    })
}

/// Refuses an id that was kept in a float of so many `bytes`, if it is too large to be exact there.
pub fn check_float_id(id: &RawJson, bytes: usize) -> Result<()> {
    let exact_bits = match bytes {
        2 => half::f16::MANTISSA_DIGITS,
        4 => f32::MANTISSA_DIGITS,
        _ => f64::MANTISSA_DIGITS,
    };
    ensure!(
        !id.0.parse::<f64>().is_ok_and(|id| id.abs() >= f64::from(exact_bits).exp2()),
        "the id {} was saved as a float{}, and may have lost digits: save the ids as text or \
         integers",
        id.0,
        8 * bytes
    );
    Ok(())
}

/// Whether a name is like `text_emb` or `clipEmbedding`, and not just like `members`.
pub fn is_named_like_a_vector(name: &str) -> bool {
    let name = name.to_lowercase();
    let mut words = name.split(|c: char| !c.is_alphabetic());
    words.any(|word| {
        ["emb", "vec"].contains(&word) || word.contains("embed") || word.contains("vector")
    })
}

/// Refuses to take `numbered` columns as the vector, if another has lists that may be it.
pub fn check_rival(numbered: usize, name: &str, values: usize) -> Result<()> {
    ensure!(
        values < if is_named_like_a_vector(name) { 2 } else { numbered },
        "is the vector its {numbered} numbered columns, or the lists in the column {name:?}? Give \
         --vector-field with that name, or with the start of theirs"
    );
    Ok(())
}

/// Of two columns with one name, one would be lost.
pub fn check_distinct<'a>(mut columns: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut seen = BTreeSet::new();
    match columns.find(|name| !seen.insert(*name)) {
        Some(name) => bail!("two columns are named {name:?}: rename one"),
        None => Ok(()),
    }
}

/// Refuses a column that would start or continue the `numbered` ones, but for its spelling.
fn check_ends(names: &[&str], numbered: &[usize]) -> Result<()> {
    let plain = |name: &str| name.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "");
    let first = plain(names[numbered[0]]);
    let Some((stem, start)) = split_number(&first) else { return Ok(()) };
    // pandas renames columns that are all called `e` to `e`, `e.1`, `e.2`.
    let repeated = names[numbered[0]].strip_suffix(".1");
    let is_next = |name: &&&str| {
        repeated == Some(name)
            || split_number(&plain(name)).is_some_and(|(other, number)| {
                other == stem
                    && (number.checked_add(1) == Some(start) || number == start + numbered.len())
            })
    };
    let others = names.iter().enumerate().filter(|(at, _)| !numbered.contains(at));
    match others.map(|(_, name)| name).find(is_next) {
        Some(name) => bail!(
            "is the column {name:?} part of the vector? Name it as {:?} is, or quite unlike that",
            names[numbered[0]]
        ),
        None => Ok(()),
    }
}

/// Refuses the `numbered` columns if as many others are numbered in another way, such as `e[0]`.
fn check_other_runs(names: &[&str], numbered: &[usize]) -> Result<()> {
    let mut runs = BTreeMap::<_, usize>::new();
    for (_, name) in names.iter().enumerate().filter(|(at, _)| !numbered.contains(at)) {
        let count = runs.entry(name.replace(|c: char| c.is_ascii_digit(), "")).or_default();
        *count += 1;
        ensure!(
            *count < numbered.len(),
            "is the vector the columns like {:?}, or those like {name:?}? Give --vector-field with \
             the start of their names, which must end in their numbers",
            names[numbered[0]]
        );
    }
    Ok(())
}

/// A name's stem, and the number that it ends in.
fn split_number(name: &str) -> Option<(&str, usize)> {
    let stem = name.trim_end_matches(|c: char| c.is_ascii_digit());
    Some((stem, name[stem.len()..].parse().ok()?))
}

/// The one set of columns that are named like `v0`, `v1`, `v2`, with `prefix` if there is one.
pub fn numbered_columns(names: &[&str], prefix: Option<&str>) -> Option<Vec<usize>> {
    let mut by_stem = BTreeMap::<_, Vec<_>>::new();
    for (position, name) in names.iter().enumerate() {
        if let Some((stem, number)) = split_number(name) {
            by_stem.entry(stem).or_default().push((number, position));
        }
    }
    by_stem.retain(|stem, columns| {
        columns.sort_unstable();
        let is_named =
            prefix.is_none_or(|prefix| stem.trim_end_matches('_') == prefix.trim_end_matches('_'));
        is_named && columns.len() > 1
    });
    let (_, columns) = by_stem.pop_first().filter(|_| by_stem.is_empty())?;
    // With a gap in the numbers, the vector would lack a value.
    let first = columns[0].0;
    let is_whole =
        first <= 1 && columns.iter().zip(first..).all(|(column, number)| column.0 == number);
    is_whole.then(|| columns.iter().map(|&(_, position)| position).collect())
}
