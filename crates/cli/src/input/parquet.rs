//! Parquet. The vector's column is read by itself, which is many times quicker than by rows.

use std::collections::BTreeMap;
use std::fs::File;

use anyhow::{Context, Result, bail, ensure};
use half::f16;
use parquet::basic::LogicalType;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::record::reader::RowIter;
use parquet::schema::types::{ColumnDescPtr, Type};
use serde_json::value::{RawValue, to_raw_value};

use super::{Entry, Fields, Source};

/// The column in which pandas saves an index that has no name.
const PANDAS_INDEX: &str = "__index_level_0__";

pub struct Parquet {
    file: SerializedFileReader<File>,
    fields: Fields,
    vector_position: usize,
    vector_column: ColumnDescPtr,
    next_group: usize,
    vectors: Option<ColumnReader>,
    /// The other columns, if there are any.
    others: Option<RowIter<'static>>,
}

impl Parquet {
    pub fn open(file: File, fields: Fields) -> Result<Parquet> {
        let open = |file| {
            SerializedFileReader::new(file).context("it is not a Parquet file, or is cut off")
        };
        let (by_rows, file) = (open(file.try_clone()?)?, open(file)?);
        let schema = file.metadata().file_metadata().schema_descr_ptr();
        let root = schema.root_schema();
        let name = fields.vector(root.get_fields().iter().map(|field| field.name()))?;
        let within = |&leaf: &usize| schema.get_column_root(leaf).name() == name;
        let leaves: Vec<_> = (0..schema.num_columns()).filter(within).collect();
        let vector_position = match leaves[..] {
            [leaf] if schema.column(leaf).max_rep_level() == 1 => leaf,
            _ => bail!("the column {name:?} must hold lists of floats"),
        };
        let mut rest = root.get_fields().to_vec();
        rest.retain(|field| ![name, PANDAS_INDEX].contains(&field.name()));
        let others = if rest.is_empty() {
            None
        } else {
            let projection = Type::group_type_builder(root.name()).with_fields(rest).build()?;
            Some(RowIter::from_file_into(Box::new(by_rows)).project(Some(projection))?)
        };
        let vector_column = schema.column(vector_position);
        Ok(Parquet {
            file,
            fields,
            vector_position,
            vector_column,
            next_group: 0,
            vectors: None,
            others,
        })
    }

    fn next_vector(&mut self) -> Result<Option<Vec<f32>>> {
        let half = self.vector_column.logical_type_ref() == Some(&LogicalType::Float16);
        loop {
            let vector = match &mut self.vectors {
                None => None,
                Some(ColumnReader::FloatColumnReader(column)) => list(column, |x| x)?,
                Some(ColumnReader::DoubleColumnReader(column)) => list(column, |x| x as f32)?,
                Some(ColumnReader::FixedLenByteArrayColumnReader(column)) if half => {
                    list(column, |x| f16::from_le_bytes([x.data()[0], x.data()[1]]).to_f32())?
                }
                Some(_) => bail!("the vector's column must hold lists of floats"),
            };
            if vector.is_some() || self.next_group == self.file.num_row_groups() {
                return Ok(vector);
            }
            let group = self.file.get_row_group(self.next_group)?;
            self.vectors = Some(group.get_column_reader(self.vector_position)?);
            self.next_group += 1;
        }
    }
}

fn list<T: DataType>(
    column: &mut ColumnReaderImpl<T>,
    float: impl Fn(T::T) -> f32,
) -> Result<Option<Vec<f32>>> {
    let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (rows, present, slots) =
        column.read_records(1, Some(&mut definitions), Some(&mut repetitions), &mut values)?;
    ensure!(present == slots, "the vector is null or empty, or has a null in it");
    Ok((rows == 1).then(|| values.into_iter().map(float).collect()))
}

/// Payloads seldom share one schema, so a `payload` column often holds objects as JSON text.
fn to_json(name: &str, field: &Field) -> serde_json::Result<Box<RawValue>> {
    match field {
        Field::Str(text) if name == "payload" && text.starts_with('{') => {
            serde_json::from_str(text)
        }
        _ => to_raw_value(&field.to_json_value()),
    }
}

impl Source for Parquet {
    fn rows(&self) -> Option<u64> {
        self.file.metadata().file_metadata().num_rows().try_into().ok()
    }

    fn next(&mut self) -> Result<Option<Entry>> {
        let Some(vector) = self.next_vector()? else { return Ok(None) };
        let mut values = Vec::new();
        if let Some(others) = &mut self.others {
            for (name, field) in others.next().context("a column ends early")??.into_columns() {
                let value = to_json(&name, &field).context("its payload is not JSON")?;
                values.push((name, value));
            }
        }
        let others: BTreeMap<_, _> = values.iter().map(|(name, x)| (name.clone(), &**x)).collect();
        self.fields.entry(vector, others).map(Some)
    }
}
