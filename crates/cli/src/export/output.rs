//! An export's file, in the format that its name asks for.

use std::fmt;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Result, bail};
use cellsync_cloud::api::Capture;
use cellsync_host::WholeFile;
use cellsync_protocol::exported_payload;
use clap::ValueEnum;
use flate2::Compression;
use flate2::write::GzEncoder;

use super::parquet::{Columns, ParquetFile};
use crate::input::{Format, extension};

#[derive(Clone, Copy)]
pub enum OutputFormat {
    JsonLines,
    GzippedJsonLines,
    Parquet,
}

impl OutputFormat {
    /// Refuses a name that promises a format which is not written.
    pub fn by_name(path: &Path) -> Result<OutputFormat> {
        let is_gzipped = path.extension().is_some_and(|last| last.eq_ignore_ascii_case("gz"));
        let extension = extension(path);
        // JSON Lines are text, so `.txt` promises nothing else.
        let named = Format::from_str(&extension, true).ok().filter(|_| extension != "txt");
        let is_foreign = cellsync_protocol::json_text::names_other_format(&extension);
        match (named.or((!is_foreign).then_some(Format::Jsonl)), is_gzipped) {
            (Some(Format::Jsonl), false) => Ok(OutputFormat::JsonLines),
            (Some(Format::Jsonl), true) => Ok(OutputFormat::GzippedJsonLines),
            (Some(Format::Parquet), false) => Ok(OutputFormat::Parquet),
            (Some(Format::Parquet), true) => {
                bail!("Parquet is compressed already: leave out the .gz")
            }
            _ => bail!("an export can't be .{extension}: end the name in .parquet or .jsonl"),
        }
    }
}

impl fmt::Display for OutputFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            OutputFormat::JsonLines => "JSON Lines",
            OutputFormat::GzippedJsonLines => "gzipped JSON Lines",
            OutputFormat::Parquet => "Parquet",
        })
    }
}

/// A file that appears whole or not at all. Whatever its format, it is fed JSON Lines, as the cloud
/// and a tablet export them, or else pages of the feed.
pub enum Output {
    JsonLines(WholeFile),
    GzippedJsonLines(Box<BufWriter<GzEncoder<WholeFile>>>),
    Parquet(Box<ParquetFile>),
}

impl Output {
    pub fn create(path: &Path, format: OutputFormat, columns: Columns) -> Result<Output> {
        let file = WholeFile::create(path)?;
        Ok(match format {
            OutputFormat::JsonLines => Output::JsonLines(file),
            OutputFormat::GzippedJsonLines => {
                let packer = GzEncoder::new(file, Compression::fast());
                Output::GzippedJsonLines(Box::new(BufWriter::new(packer)))
            }
            OutputFormat::Parquet => Output::Parquet(Box::new(ParquetFile::new(file, columns)?)),
        })
    }

    pub fn write_captures(&mut self, captures: Vec<Capture>) -> Result<()> {
        if let Output::Parquet(file) = self {
            return file.write_rows(&captures);
        }
        for mut capture in captures {
            capture.payload.0 = exported_payload(&capture.payload.0);
            let mut line = serde_json::to_vec(&capture)?;
            line.push(b'\n');
            self.write_all(&line)?;
        }
        Ok(())
    }

    /// Puts the file in place, durably, and returns its size.
    pub fn finish(self) -> Result<u64> {
        let file = match self {
            Output::JsonLines(file) => file,
            Output::GzippedJsonLines(file) => file.into_inner()?.finish()?,
            Output::Parquet(file) => file.close()?,
        };
        Ok(file.finish()?)
    }

    fn writer(&mut self) -> &mut dyn Write {
        match self {
            Output::JsonLines(file) => file,
            Output::GzippedJsonLines(file) => file,
            Output::Parquet(file) => file,
        }
    }
}

impl Write for Output {
    fn write(&mut self, json_lines: &[u8]) -> io::Result<usize> {
        self.writer().write(json_lines)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer().flush()
    }
}
