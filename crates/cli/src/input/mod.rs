//! Files of vectors, read a row at a time in bounded memory.

mod fields;
mod fvecs;
mod jsonl;
mod lines;
mod npy;
mod parquet;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cellsync_codec::Space;
use cellsync_protocol::{check_id, check_payload};
use cellsync_server::Payload;

use fields::Fields;
use lines::{Lines, within_line};

/// How to read a file of vectors.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct InputOptions {
    /// The file's format [default: by its extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// A text file with one id a line, for a file that has none
    #[arg(long, value_name = "FILE")]
    ids: Option<PathBuf>,
    /// A JSON Lines file with one payload a line, for a file that has none
    #[arg(long, value_name = "FILE")]
    payloads: Option<PathBuf>,
    /// The first row's id, where rows are numbered
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "ids")]
    first_id: u32,
    #[command(flatten)]
    fields: Fields,
}

impl InputOptions {
    /// How to read a file of queries that goes with the file that these options are for.
    pub fn for_queries(&self) -> InputOptions {
        InputOptions { fields: self.fields.only_vectors(), ..InputOptions::default() }
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Format {
    Npy,
    #[value(alias = "pq")]
    Parquet,
    #[value(aliases = ["ndjson", "json"])]
    Jsonl,
    Fvecs,
}

impl Format {
    fn of(path: &Path) -> Result<Format> {
        let name = path.to_string_lossy();
        let extension = name.trim_end_matches(".gz").rsplit('.').next().unwrap_or_default();
        match clap::ValueEnum::from_str(extension, true) {
            Ok(Format::Jsonl) => Ok(Format::Jsonl),
            _ if name.ends_with(".gz") => bail!("only JSON Lines can be read gzipped: unpack it"),
            Ok(format) => Ok(format),
            Err(_) => {
                bail!("its name doesn't end in .npy, .parquet, .jsonl or .fvecs: give --format")
            }
        }
    }
}

fn rereadable(path: &Path) -> Result<()> {
    ensure!(path.metadata()?.is_file(), "it must be a regular file, which can be read twice");
    Ok(())
}

/// One row of a file.
#[derive(Debug)]
pub struct Row {
    /// Its position, from 0.
    pub number: u64,
    pub id: String,
    /// JSON text, or empty for none.
    pub payload: String,
    pub vector: Vec<f32>,
}

impl Row {
    /// Makes the checks that the cloud will make.
    pub fn check(&self, space: &Space) -> Result<()> {
        let check = || {
            space.check(&self.vector)?;
            check_id(&self.id)?;
            check_payload(&self.payload)
        };
        check().with_context(|| format!("row {} (id {:?})", self.number, cut(&self.id)))
    }
}

fn cut(id: &str) -> &str {
    &id[..id.floor_char_boundary(cellsync_codec::MAX_ID_BYTES)]
}

/// What a format holds of one row.
struct Entry {
    id: Option<String>,
    payload: String,
    vector: Vec<f32>,
}

/// A reader of one format.
trait Source: Send {
    /// How many rows there are, if the format says.
    fn rows(&self) -> Option<u64> {
        None
    }

    fn next(&mut self, fields: &mut Fields) -> Result<Option<Entry>>;
}

/// A file's rows, joined with their ids and payloads.
pub struct Input {
    source: Box<dyn Source>,
    fields: Fields,
    ids: Option<Lines>,
    payloads: Option<Lines>,
    first_id: u64,
    /// Whether the first row had an id. Either all have one or none.
    named: Option<bool>,
    number: u64,
}

impl Input {
    pub fn open(path: &Path, options: &InputOptions) -> Result<Input> {
        rereadable(path)?;
        let fields = options.fields.clone();
        let source: Box<dyn Source> = match options.format.map_or_else(|| Format::of(path), Ok)? {
            Format::Npy => Box::new(npy::Npy::open(File::open(path)?)?),
            Format::Parquet => Box::new(parquet::Parquet::open(File::open(path)?, &fields)?),
            Format::Jsonl => Box::new(jsonl::Jsonl::new(Lines::open(path)?)),
            Format::Fvecs => Box::new(fvecs::Fvecs::new(File::open(path)?)),
        };
        let beside = |path: &Path| {
            let lines = rereadable(path).and_then(|()| Ok(Lines::open(path)?));
            lines.with_context(|| format!("cannot open {}", path.display()))
        };
        Ok(Input {
            source,
            fields,
            ids: options.ids.as_deref().map(beside).transpose()?,
            payloads: options.payloads.as_deref().map(beside).transpose()?,
            first_id: options.first_id.into(),
            named: None,
            number: 0,
        })
    }

    /// How many rows there are, if the format says.
    pub fn rows(&self) -> Option<u64> {
        self.source.rows()
    }

    /// Whether the rows read so far brought their own ids, rather than being numbered.
    pub fn has_ids(&self) -> bool {
        self.named == Some(true)
    }

    fn read(&mut self) -> Result<Option<Row>> {
        let Some(Entry { mut id, mut payload, vector }) = self.source.next(&mut self.fields)?
        else {
            return Ok(None);
        };
        if let Some(ids) = &mut self.ids {
            ensure!(id.is_none(), "it has an id of its own, so --ids can't apply");
            let line = ids.next().context("--ids")?.context("--ids has too few lines")?;
            id = Some(line.into());
        }
        if let Some(payloads) = &mut self.payloads {
            ensure!(payload.is_empty(), "it has a payload of its own, so --payloads can't apply");
            let line = payloads.next().context("--payloads")?;
            let line = line.context("--payloads has too few lines")?;
            let parsed = serde_json::from_str::<Payload>(line).map_err(within_line);
            payload = parsed.with_context(|| format!("--payloads: line {}", payloads.number()))?.0;
        }
        if *self.named.get_or_insert(id.is_some()) != id.is_some() {
            bail!("some rows have an id and others don't");
        }
        ensure!(id.is_none() || self.first_id == 0, "it has an id, so --first-id can't apply");
        let id = id.unwrap_or_else(|| (self.first_id + self.number).to_string());
        Ok(Some(Row { number: self.number, id, payload, vector }))
    }

    fn check_end(&mut self) -> Result<()> {
        ensure!(self.number > 0, "it has no rows");
        for (option, lines) in [("--ids", &mut self.ids), ("--payloads", &mut self.payloads)] {
            if let Some(lines) = lines
                && lines.next()?.is_some()
            {
                bail!("{option} has more lines than the {} vectors", self.number);
            }
        }
        self.fields.check_all_seen()
    }
}

impl Iterator for Input {
    type Item = Result<Row>;

    fn next(&mut self) -> Option<Result<Row>> {
        let number = self.number;
        let Some(row) = self.read().transpose() else { return self.check_end().err().map(Err) };
        self.number += 1;
        Some(row.with_context(|| format!("row {number}")))
    }
}
