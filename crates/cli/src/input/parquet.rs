//! Parquet. The vector's column is read by itself, which is many times quicker than by rows.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, bail, ensure};
use half::f16;
use parquet::basic::{ConvertedType, LogicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::record::reader::RowIter;
use parquet::schema::types::{ColumnDescPtr, Type, TypePtr};
use serde_json::value::{RawValue, Value, to_raw_value};
use uuid::Uuid;

use super::{Entry, Fields, Source};

/// The column in which pandas saves an index that has no name.
const PANDAS_INDEX: &str = "__index_level_0__";
const LEAVE_OUT: &str = "leave it out with --payload-fields";

pub struct Parquet {
    file: SerializedFileReader<File>,
    vector_position: usize,
    vector_column: ColumnDescPtr,
    next_group: usize,
    vectors: Option<ColumnReader>,
    other_columns: Vec<TypePtr>,
    /// Their rows, if there are any such columns.
    others: Option<RowIter<'static>>,
}

impl Parquet {
    pub fn open(file: File, fields: &Fields) -> Result<Parquet> {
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
        let mut other_columns = root.get_fields().to_vec();
        other_columns.retain(|column| column.name() != name && is_wanted(column, fields));
        for (number, leaf) in schema.columns().iter().enumerate() {
            // The row reader would panic.
            if leaf.converted_type() == ConvertedType::INTERVAL
                && is_wanted(schema.get_column_root(number), fields)
            {
                bail!("the column {} holds intervals: {LEAVE_OUT}", leaf.path());
            }
        }
        let others = if other_columns.is_empty() {
            None
        } else {
            let projection =
                Type::group_type_builder(root.name()).with_fields(other_columns.clone());
            Some(RowIter::from_file_into(Box::new(by_rows)).project(Some(projection.build()?))?)
        };
        let vector_column = schema.column(vector_position);
        Ok(Parquet {
            file,
            vector_position,
            vector_column,
            next_group: 0,
            vectors: None,
            other_columns,
            others,
        })
    }

    fn next_entry(&mut self, fields: &mut Fields) -> Result<Option<Entry>> {
        let Some(vector) = self.next_vector()? else { return Ok(None) };
        let mut values = Vec::new();
        if let Some(others) = &mut self.others {
            let row = others.next().context("a column ends early")??;
            for (column, (name, field)) in self.other_columns.iter().zip(row.into_columns()) {
                let value = column_json(column, &field);
                values.push(value.with_context(|| format!("the column {name:?}"))?);
            }
        }
        let names = self.other_columns.iter().map(|column| column.name().to_owned());
        fields.entry(vector, names.zip(values).collect()).map(Some)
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

/// Whether a column is read, of those that are not the vector's.
fn is_wanted(column: &Type, fields: &Fields) -> bool {
    // Numbers there are only what was left of the row numbers after a selection.
    let numbers = column.name() == PANDAS_INDEX
        && column.get_basic_info().converted_type() != ConvertedType::UTF8;
    if numbers { fields.is_id(PANDAS_INDEX) } else { fields.wants(column.name()) }
}

/// A top-level column's value.
fn column_json(column: &Type, field: &Field) -> Result<Box<RawValue>> {
    Ok(match (column.get_basic_info().logical_type_ref(), field) {
        (Some(LogicalType::Uuid), Field::Bytes(bytes)) => {
            let uuid = Uuid::from_slice(bytes.data()).ok().context("a UUID has 16 bytes")?;
            to_raw_value(&uuid.to_string())?
        }
        (Some(LogicalType::Json), Field::Str(text)) => serde_json::from_str(text)?,
        // Payloads seldom share one schema, so they are often saved as JSON text.
        (_, Field::Str(text)) if column.name() == "payload" && text.starts_with('{') => {
            serde_json::from_str(text)?
        }
        _ => to_raw_value(&json(field)?)?,
    })
}

/// The library's own conversion would turn bytes into base64, and a float32 of 0.1 into
/// 0.10000000149011612, which no filter asks for.
fn json(field: &Field) -> Result<Value> {
    Ok(match field {
        Field::Float(value) => value.to_string().parse::<f64>()?.into(),
        Field::Bytes(bytes) => {
            bytes.as_utf8().ok().with_context(|| format!("it is not text: {LEAVE_OUT}"))?.into()
        }
        Field::ListInternal(list) => list.elements().iter().map(json).collect::<Result<_>>()?,
        Field::Group(row) => {
            let entries = row.get_column_iter().map(|(name, field)| Ok((name, json(field)?)));
            entries.collect::<Result<_>>()?
        }
        _ => field.to_json_value(),
    })
}

impl Source for Parquet {
    fn rows(&self) -> Option<u64> {
        self.file.metadata().file_metadata().num_rows().try_into().ok()
    }

    fn next(&mut self, fields: &mut Fields) -> Result<Option<Entry>> {
        // The library panics on some damaged pages.
        catch_unwind(AssertUnwindSafe(|| self.next_entry(fields))).ok().context("it is damaged")?
    }
}
