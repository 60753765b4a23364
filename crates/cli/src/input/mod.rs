//! Files of vectors, read a row at a time in bounded memory. `docs/import.md` is the manual.
//!
//! Each format's reader gives [`Entry`]s: a vector, and the row's other fields as JSON. What those
//! fields mean is decided in one place, [`Fields`], so that all formats agree.

mod captures;
mod cells;
mod csv;
mod fields;
mod format;
mod ids;
mod jsonl;
mod npy;
mod npz;
mod parallel;
mod parquet;
mod quotes;
mod roster;
mod text;
mod text_payloads;
mod totals;
mod two_readings;
mod vecs;

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fmt, iter};

use anyhow::{Context, Result, bail, ensure};
use cellsync_codec::Space;
use cellsync_index::RawJson;
use cellsync_protocol::{check_id, check_payload};
use cellsync_server::Payload;

use captures::Capture;
pub use captures::Winners;
use fields::{Fields, Object, Sorted};
pub use format::{Format, extension};
use ids::Ids;
pub use jsonl::JsonValues;
pub use parquet::EXPORT_MARK;
pub use roster::Roster;
use text::Text;
use text_payloads::TextPayloads;
use totals::Totals;

/// How to read a file of vectors.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct InputOptions {
    /// The file's format [default: by its first bytes, or else its extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// A text or CSV file with the heading `id`, or a .npy file: the ids for a file that has none
    #[arg(long, value_name = "FILE")]
    ids: Option<PathBuf>,
    /// The first line of --ids is an id, and not a heading
    // Off by default, as a heading that passes for an id gives every vector its neighbour's. It
    // gains no speed. Turn it on for a bare list of ids. See journal/bugs/heading-like-an-id.md.
    #[arg(long, requires = "ids")]
    no_ids_heading: bool,
    /// A JSON Lines file with one payload a line, for a file that has none
    #[arg(long, value_name = "FILE")]
    payloads: Option<PathBuf>,
    /// Number the rows from N [default: 0, for a file that has no ids]
    #[arg(long, value_name = "N", conflicts_with = "ids")]
    first_id: Option<u32>,
    #[command(flatten)]
    fields: Fields,
}

impl InputOptions {
    /// How to read a file of queries that goes with the file that these options are for.
    pub fn for_queries(&self) -> InputOptions {
        InputOptions { fields: self.fields.only_vectors(), ..InputOptions::default() }
    }
}

/// One row of a file.
#[derive(Debug)]
pub struct Row {
    /// Its position, from 0.
    pub number: u64,
    pub id: String,
    pub id_source: IdSource,
    /// JSON text, or empty for none.
    pub payload: String,
    /// Whether the file has that object as text.
    pub was_payload_text: bool,
    /// There is one if the row is from an export of captures.
    pub capture: Option<Capture>,
    pub vector: Vec<f32>,
}

/// Where a row's id came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdSource {
    RowNumber,
    /// The field `id`, `--id-field` or `--ids`.
    Named,
    /// The field `_id`, or a data frame's index. `--first-id` overrules these.
    Implied,
}

impl Row {
    /// Makes the checks that the cloud will make.
    pub fn check(&self, space: &Space) -> Result<()> {
        let check = || {
            space.check(&self.vector)?;
            check_id(&self.id)?;
            check_payload(&self.payload)
        };
        let id = &self.id[..self.id.floor_char_boundary(cellsync_codec::MAX_ID_BYTES)];
        check().with_context(|| format!("row {} (id {id:?})", self.number))
    }
}

/// What a format holds of one row.
#[derive(Default)]
struct Entry {
    vector: Vec<f32>,
    fields: Object,
    /// The row's label in the data frame that was saved, unless that is just its number.
    index: Option<RawJson<'static>>,
    /// Whether the file itself says that its field `payload` is JSON, which has been read so.
    has_json_payload: bool,
    origin: Option<Origin>,
}

/// Where to find a row, for messages.
#[derive(Clone)]
enum Origin {
    Line(u64),
    Part(Arc<str>),
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Origin::Line(number) => write!(f, "line {number}"),
            Origin::Part(name) => f.write_str(name),
        }
    }
}

/// Items that are read as they are asked for. None may be asked for after an error.
type Stream<'a, T> = Box<dyn Iterator<Item = Result<T>> + Send + 'a>;

/// An open file of one format.
trait Source: Send + Sync {
    /// How many rows there are, if the file says.
    fn count(&self) -> Option<u64>;

    /// Whether it is a table, which may have been given a row of totals.
    fn is_table(&self) -> bool {
        false
    }

    /// Whether its ids are timestamps that have no zone.
    fn has_zoneless_times_for_ids(&self) -> bool {
        false
    }

    /// Fails if its rows have more than one order, so that nothing may go by their positions.
    /// If the order `is_matched` with another file's lines, it must be their writer's too.
    fn check_order(&self, _is_matched: bool) -> Result<()> {
        Ok(())
    }

    /// Reads from the first row. Only one reading may be under way.
    fn entries<'a>(&'a self, fields: &'a Fields) -> Result<Stream<'a, Entry>>;
}

/// An open file of vectors, with the files that hold its ids and payloads.
pub struct Input {
    source: Box<dyn Source>,
    fields: Fields,
    ids: Option<Ids>,
    payloads: Option<JsonValues>,
    first_id: Option<u64>,
    /// The numbers of the rows that readings pass over.
    left_out: OnceLock<HashSet<u64>>,
}

impl Input {
    pub fn open(path: &Path, options: &InputOptions) -> Result<Input> {
        let InputOptions { format, ids, no_ids_heading, payloads, first_id, fields } = options;
        let fields = fields.clone().with_implied_ids(ids.is_none() && first_id.is_none());
        ensure!(
            !(fields.json_payloads && fields.keeps_payloads_as_text()),
            "both --json-payloads and --text-fields say how to read the payloads"
        );
        let beside = |path: &Path| format!("cannot read {}", path.display());
        let ids = ids.as_deref().map(|path| {
            Ids::open(path, !no_ids_heading, fields.float_ids).with_context(|| beside(path))
        });
        let payloads =
            payloads.as_deref().map(|path| JsonValues::open(path).with_context(|| beside(path)));
        Ok(Input {
            source: format::open(path, *format, &fields)?,
            fields,
            ids: ids.transpose()?,
            payloads: payloads.transpose()?,
            first_id: first_id.map(u64::from),
            left_out: OnceLock::new(),
        })
    }

    /// How many rows there are, if the file says.
    pub fn count(&self) -> Option<u64> {
        self.source.count()
    }

    /// Whether its ids are timestamps that have no zone.
    pub fn has_zoneless_times_for_ids(&self) -> bool {
        self.source.has_zoneless_times_for_ids()
    }

    /// Reads from the first row. Only one reading may be under way.
    pub fn rows(&self) -> Result<impl Iterator<Item = Result<Row>>> {
        let mut reading = Reading {
            input: self,
            entries: self.source.entries(&self.fields)?,
            ids: self.ids.as_ref().map(Ids::read).transpose()?,
            payloads: self.payloads.as_ref().map(JsonValues::read).transpose()?,
            unseen_fields: self.fields.named_for_payload().cloned().collect(),
            totals: self.source.is_table().then(Totals::default),
            text_payloads: TextPayloads::default(),
            is_numbered: None,
            number: 0,
        };
        let is_left_out =
            |row: &Row| self.left_out.get().is_some_and(|it| it.contains(&row.number));
        let rows = iter::from_fn(move || reading.next().transpose());
        Ok(rows.filter(move |row| !row.as_ref().is_ok_and(is_left_out)))
    }

    /// Has every later reading pass over the rows with these numbers. Only the first call counts.
    pub fn leave_out(&self, numbers: HashSet<u64>) {
        self.left_out.get_or_init(|| numbers);
    }
}

/// One pass over an [`Input`].
struct Reading<'a> {
    input: &'a Input,
    entries: Stream<'a, Entry>,
    ids: Option<Stream<'a, String>>,
    payloads: Option<Stream<'a, Payload>>,
    /// Those of `--payload-fields` that no row has had yet.
    unseen_fields: BTreeSet<String>,
    totals: Option<Totals>,
    text_payloads: TextPayloads,
    /// Whether the first row had no id. Either all have one or none.
    is_numbered: Option<bool>,
    number: u64,
}

impl Reading<'_> {
    fn next(&mut self) -> Result<Option<Row>> {
        let Some(entry) = self.entries.next() else { return self.check_end().map(|()| None) };
        let row = entry.and_then(|mut entry| match entry.origin.take() {
            Some(origin) => self.row(entry).context(origin),
            None => self.row(entry),
        });
        let row = row.with_context(|| format!("row {}", self.number))?;
        self.number += 1;
        Ok(Some(row))
    }

    fn row(&mut self, entry: Entry) -> Result<Row> {
        let Entry { vector, fields, index, has_json_payload, .. } = entry;
        self.unseen_fields.retain(|name| !fields.contains_key(name));
        self.input.fields.check_longer_rival(vector.len(), &fields)?;
        let Sorted { mut id, capture, for_payload } = self.input.fields.sort(fields, index)?;
        let (mut payload, was_payload_text) =
            self.input.fields.payload(for_payload, has_json_payload)?;
        if !has_json_payload && !self.input.fields.says_how_to_read_payloads() {
            self.text_payloads.add(self.number, &payload, was_payload_text);
        }
        if id.is_none() && self.input.fields.needs_ids() || self.payloads.is_some() {
            self.input.source.check_order(self.ids.is_some() || self.payloads.is_some())?;
        }
        if let Some(ids) = &mut self.ids {
            ensure!(id.is_none(), "it has an id of its own, so --ids can't apply");
            let next = ids.next().context("--ids has too few lines")?;
            id = Some((next.context("--ids")?, IdSource::Named));
        }
        if let Some(payloads) = &mut self.payloads {
            ensure!(payload.is_empty(), "it has a payload of its own, so --payloads can't apply");
            let next = payloads.next().context("--payloads has too few lines")?;
            payload = next.context("--payloads")?.0;
        }
        if *self.is_numbered.get_or_insert(id.is_none()) != id.is_none() {
            bail!("some rows have an id and others don't");
        }
        let first_id = self.input.first_id;
        ensure!(id.is_none() || first_id.is_none(), "it has an id, so --first-id can't apply");
        let (id, id_source) = id.unwrap_or_else(|| {
            ((first_id.unwrap_or(0) + self.number).to_string(), IdSource::RowNumber)
        });
        let row =
            Row { number: self.number, id, id_source, payload, was_payload_text, capture, vector };
        self.totals.as_mut().map_or(Ok(()), |totals| totals.add(&row))?;
        Ok(row)
    }

    fn check_end(&mut self) -> Result<()> {
        let rows = self.number;
        if let Some(count) = self.input.count() {
            ensure!(rows == count, "it is damaged: it should have {count} rows, but has {rows}");
        }
        ensure!(rows > 0, "it has no rows");
        self.totals.as_ref().map_or(Ok(()), Totals::check_end)?;
        self.text_payloads.check_end(self.input.source.is_table())?;
        check_ended("--ids", &mut self.ids, rows)?;
        check_ended("--payloads", &mut self.payloads, rows)?;
        // A mistyped name must not leave every payload short of a field.
        match self.unseen_fields.first() {
            Some(name) => bail!("no row has the field {name:?}, which --payload-fields names"),
            None => Ok(()),
        }
    }
}

/// Checks that the file which `option` names, if any, has nothing after its first `rows` lines.
fn check_ended<T>(option: &'static str, rest: &mut Option<Stream<'_, T>>, rows: u64) -> Result<()> {
    let next = rest.as_mut().and_then(Iterator::next).transpose().context(option)?;
    ensure!(next.is_none(), "{option} has more lines than the {rows} vectors");
    Ok(())
}
