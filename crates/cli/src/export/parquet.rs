//! Writes an export as Parquet, a row group at a time. See journal/parquet-exports.md.

use std::io::{self, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::builder::{Float32Builder, ListBuilder};
use arrow_array::{ArrayRef, RecordBatch, StringArray, TimestampMillisecondArray};
use arrow_schema::extension::Json;
use arrow_schema::{Field, Schema};
use cellsync_cloud::api::{Capture, ListedRecord};
use cellsync_host::WholeFile;
use cellsync_protocol::exported_payload;
use cellsync_server::{Vector, parse_row};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rayon::prelude::*;

use crate::input::EXPORT_MARK;

/// JSON Lines are parsed in blocks of this size, on every core.
const BLOCK_BYTES: usize = 4 << 20;
/// A row group is held in memory until it is whole.
const ROW_GROUP_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Columns {
    /// `id` and `payload`.
    Payloads,
    /// `id`, `vector` and `payload`.
    Records,
    /// Those, `time` and `order`.
    Feed,
}

pub struct ParquetFile {
    writer: ArrowWriter<WholeFile>,
    columns: Columns,
    /// JSON Lines that are not rows yet. The last may lack its end.
    unparsed: Vec<u8>,
}

impl ParquetFile {
    pub fn new(file: WholeFile, columns: Columns) -> Result<ParquetFile> {
        let mark = KeyValue::new(EXPORT_MARK.into(), env!("CARGO_PKG_VERSION").to_owned());
        // A vector's values hardly compress, and no reader selects rows by them.
        let mut properties = WriterProperties::builder()
            .set_key_value_metadata(Some(vec![mark]))
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::None);
        for name in ["id", "payload", "time", "order"] {
            properties = properties.set_column_compression(name.into(), Compression::SNAPPY);
        }
        // Not for payloads: the library may cut a JSON column's bounds in the middle of a character.
        for name in ["id", "time"] {
            properties =
                properties.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk);
        }
        let schema = batch(&[], columns)?.schema();
        let writer = ArrowWriter::try_new(file, schema, Some(properties.build()))?;
        Ok(ParquetFile { writer, columns, unparsed: Vec::new() })
    }

    pub fn write_rows(&mut self, rows: &[Capture]) -> Result<()> {
        self.writer.write(&batch(rows, self.columns)?)?;
        if self.writer.in_progress_size() >= ROW_GROUP_BYTES {
            self.writer.flush()?;
        }
        Ok(())
    }

    /// Writes the last rows and the footer.
    pub fn close(mut self) -> Result<WholeFile> {
        self.write_unparsed(self.unparsed.len())?;
        Ok(self.writer.into_inner()?)
    }

    /// Makes rows of the lines before the byte `end`.
    fn write_unparsed(&mut self, end: usize) -> Result<()> {
        let lines = Vec::from_iter(str::from_utf8(&self.unparsed[..end])?.lines());
        let columns = self.columns;
        let rows = lines.par_iter().map(|line| match columns {
            Columns::Payloads => parse_row(line.as_bytes()).map(|ListedRecord { id, payload }| {
                Capture { id, vector: Vector(Vec::new()), payload, time: None, order: None }
            }),
            Columns::Records | Columns::Feed => parse_row(line.as_bytes()),
        });
        let rows = rows.collect::<Result<Vec<_>, _>>().context("a line is not a record")?;
        self.unparsed.drain(..end);
        self.write_rows(&rows)
    }
}

impl Write for ParquetFile {
    fn write(&mut self, json_lines: &[u8]) -> io::Result<usize> {
        self.unparsed.extend_from_slice(json_lines);
        if self.unparsed.len() >= BLOCK_BYTES {
            self.flush()?;
        }
        Ok(json_lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let end = self.unparsed.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        self.write_unparsed(end).map_err(io::Error::other)
    }
}

fn batch(rows: &[Capture], columns: Columns) -> Result<RecordBatch> {
    let values = rows.iter().map(|row| row.vector.0.len()).sum();
    let mut vectors = ListBuilder::new(Float32Builder::with_capacity(values));
    for row in rows {
        vectors.values().append_slice(&row.vector.0);
        vectors.append(true);
    }
    let payloads = rows.iter().map(|row| &row.payload.0);
    let payloads = payloads.map(|json| (!json.is_empty()).then(|| exported_payload(json)));
    let mut arrays: Vec<ArrayRef> = vec![
        Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row.id))),
        Arc::new(vectors.finish()),
        Arc::new(StringArray::from_iter(payloads)),
    ];
    let field = |name, array: &ArrayRef| Field::new(name, array.data_type().clone(), true);
    let mut fields = vec![
        field("id", &arrays[0]).with_nullable(false),
        field("vector", &arrays[1]).with_nullable(false),
        field("payload", &arrays[2]).with_extension_type(Json::default()),
    ];
    if columns == Columns::Payloads {
        arrays.remove(1);
        fields.remove(1);
    }
    if columns == Columns::Feed {
        let times = rows.iter().map(|row| row.time.map(|time| time.timestamp_millis()));
        arrays.push(Arc::new(TimestampMillisecondArray::from_iter(times).with_timezone("UTC")));
        fields.push(field("time", &arrays[3]));
        arrays.push(Arc::new(StringArray::from_iter(rows.iter().map(|row| row.order.as_deref()))));
        fields.push(field("order", &arrays[4]));
    }
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays)?)
}
