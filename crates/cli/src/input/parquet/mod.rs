//! Parquet, by way of Arrow: one file, or a folder of parts.

mod folder;
mod instants;
mod int96;
mod pandas;
mod values;

use std::collections::BTreeMap;
use std::fs::File;
use std::iter;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::RecordBatch;
use arrow_schema::extension::EXTENSION_TYPE_NAME_KEY;
use arrow_schema::{DataType, Field, FieldRef, Schema, TimeUnit};
use cellsync_index::RawJson;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::schema::types::Type;
use rayon::prelude::*;

use super::fields::{
    LEAVE_OUT, check_distinct, check_float_id, check_rival, is_named_like_a_vector,
};
use super::parallel::{flatten, map_ahead};
use super::{Entry, Fields, Object, Origin, Source, Stream};
use folder::FolderPart;
use pandas::{Index, SavedType};

/// The key in a file's metadata which says that `export` wrote it.
pub const EXPORT_MARK: &str = "cellsync.export";
const BATCH_ROWS: usize = 1024;

/// How many decimals the timestamps have, in each column that has any.
type Decimals = BTreeMap<String, u32>;

pub struct Parquet {
    parts: Vec<Part>,
    rows: u64,
    /// Whether a data frame's index gives the ids.
    takes_index: bool,
    decimals: Decimals,
    /// Whether `export` wrote every part, so that each row is a record, whatever it looks like.
    is_export: bool,
    has_zoneless_times_for_ids: bool,
    /// Two parts whose names give them two orders.
    misordered: Option<[Arc<str>; 2]>,
}

enum Part {
    Alone(File),
    /// Opened in its turn, since a folder may have thousands.
    InFolder(FolderPart),
}

impl Part {
    fn open(&self, fields: &Fields) -> Result<Table> {
        match self {
            Part::Alone(file) => Table::open(file.try_clone()?, Object::new(), fields),
            Part::InFolder(FolderPart { path, partition, .. }) => {
                Table::open(File::open(path)?, partition.clone(), fields)
            }
        }
    }

    fn origin(&self) -> Option<Origin> {
        match self {
            Part::Alone(_) => None,
            Part::InFolder(part) => Some(Origin::Part(part.name.clone())),
        }
    }

    /// Adds its name to an error.
    fn named<T>(&self, outcome: Result<T>) -> Result<T> {
        match self.origin() {
            Some(origin) => outcome.context(origin),
            None => outcome,
        }
    }
}

impl Parquet {
    pub fn open(file: File, fields: &Fields) -> Result<Parquet> {
        Parquet::new(vec![Part::Alone(file)], fields)
    }

    pub fn open_folder(path: &Path, fields: &Fields) -> Result<Parquet> {
        let parts = folder::parts(path)?;
        let misordered = folder::misordered(&parts);
        let parts = parts.into_iter().map(Part::InFolder).collect();
        Ok(Parquet { misordered, ..Parquet::new(parts, fields)? })
    }

    fn new(parts: Vec<Part>, fields: &Fields) -> Result<Parquet> {
        let (mut rows, mut takes_index, mut decimals) = (0u64, false, Decimals::new());
        let (mut is_export, mut has_zoneless_times_for_ids) = (true, false);
        for part in &parts {
            let table = part.named(part.open(fields))?;
            is_export &= table.metadata.schema().metadata().contains_key(EXPORT_MARK);
            has_zoneless_times_for_ids |= table.has_zoneless_times_for_ids();
            if rows == 0 {
                part.named(table.check_rivals(fields))?;
            }
            part.named(table.widen(&mut decimals))?;
            takes_index |= table.index.as_ref().is_some_and(|index| !index.is_row_numbers(rows));
            rows = rows.saturating_add(table.rows);
        }
        Ok(Parquet {
            parts,
            rows,
            takes_index,
            decimals,
            is_export,
            has_zoneless_times_for_ids,
            misordered: None,
        })
    }

    fn read<'a>(&'a self, part: &'a Part, fields: &Fields) -> Result<Stream<'a, Entry>> {
        let mut table = part.open(fields)?;
        table.index.take_if(|_| !self.takes_index);
        let bytes_of = |(_, batch): &(u64, RecordBatch)| batch.get_array_memory_size();
        let blocks =
            map_ahead(table.batches(table.read_columns())?, bytes_of, move |(first, batch)| {
                let columns = Vec::from_iter(table.vector.iter().map(|name| &batch[&name[..]]));
                let vectors = values::vectors(&columns)?.into_par_iter().enumerate();
                let entry = |(row, vector): (_, Result<_>)| {
                    let entry = table.entry(&batch, first, row, &self.decimals)?;
                    Ok(Entry { vector: vector?, origin: part.origin(), ..entry })
                };
                Ok(vectors.map(entry).collect())
            });
        Ok(flatten(blocks))
    }
}

impl Source for Parquet {
    fn count(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn is_table(&self) -> bool {
        !self.is_export
    }

    fn has_zoneless_times_for_ids(&self) -> bool {
        self.has_zoneless_times_for_ids
    }

    fn check_order(&self, is_matched: bool) -> Result<()> {
        let partition = |part: &'_ Part| match part {
            Part::Alone(_) => None,
            Part::InFolder(part) => Some(part.partition.clone()),
        };
        if is_matched && self.parts.windows(2).any(|it| partition(&it[0]) != partition(&it[1])) {
            bail!(
                "the lines of --ids or --payloads go by the rows' order, which partitioning has \
                 lost: save the ids and payloads as columns"
            );
        }
        let Some([one, other]) = &self.misordered else { return Ok(()) };
        bail!(
            "ids or payloads go by the rows' order, but the part {one} is before {other} by name \
             and after it by number: pad the names' numbers with zeros, or save the ids and \
             payloads as columns"
        )
    }

    fn entries<'a>(&'a self, fields: &'a Fields) -> Result<Stream<'a, Entry>> {
        Ok(Box::new(self.parts.iter().flat_map(move |part| {
            let entries = self.read(part, fields).unwrap_or_else(|e| Box::new(iter::once(Err(e))));
            entries.map(|entry| entry.or_else(|error| part.named(Err(error))))
        })))
    }
}

/// One open file, and what its columns are for.
struct Table {
    file: File,
    metadata: ArrowReaderMetadata,
    rows: u64,
    /// One column that holds lists, or a column for each value.
    vector: Vec<String>,
    /// The columns that are fields.
    columns: Vec<FieldRef>,
    /// The one of those that holds the ids.
    id: Option<String>,
    /// Fields that its folders' names give to every row.
    partition: Object,
    /// The fields that pandas saved as ranges.
    ranges: Vec<(String, pandas::Range)>,
    /// The index, if it could give the ids.
    index: Option<Index>,
}

impl Table {
    fn open(file: File, mut partition: Object, fields: &Fields) -> Result<Table> {
        let metadata = unless_panic(|| load_metadata(&file))?;
        let (schema, footer) = (metadata.schema().clone(), metadata.metadata());
        let rows = footer.file_metadata().num_rows();
        let in_groups: i128 = footer.row_groups().iter().map(|g| i128::from(g.num_rows())).sum();
        ensure!(in_groups == rows.into(), "it is damaged: it claims {rows} rows and {in_groups}");
        let rows = rows.try_into()?;

        let names = || schema.fields().iter().map(|field| &field.name()[..]);
        check_distinct(names())?;
        let vector = fields.vector_columns(&Vec::from_iter(names()))?;
        let vector = Vec::from_iter(vector.into_iter().map(|at| schema.field(at).name().clone()));
        let index = Index::of(&schema, rows, !partition.is_empty())?;
        let all_names = names().chain(partition.keys().map(String::as_str));
        let takes_index = fields.takes_index(all_names.chain(index.as_ref().and_then(Index::name)));
        let range = index.as_ref().map(|index| index.as_field(fields, takes_index)).transpose()?;
        // A named index that gives the ids stays in the payload too, unless there is a whole one.
        let left_out = index.as_ref().filter(|_| takes_index && names().any(|n| n == "payload"));
        let has_captures = fields.are_of_captures(&Vec::from_iter(names()));
        let wants = |name: &str| {
            let is_wanted = has_captures || fields.wants(name);
            fields.is_id(name) || is_wanted && Some(name) != left_out.and_then(Index::name)
        };
        // An index of several levels gives no ids, and each level is a field.
        let levels = Some(Index::levels(&schema)?).filter(|levels| levels.len() > 1);
        let is_field = |field: &&FieldRef| {
            let is_leftover =
                levels.is_none() && pandas::is_unnamed_index(field, takes_index && index.is_some());
            !vector.contains(field.name())
                && wants(field.name())
                && (!is_leftover || fields.is_id(field.name()))
        };
        let saved = metadata.parquet_schema().root_schema().get_fields();
        let columns = schema.fields().iter().zip(saved).filter(|(field, _)| is_field(field));
        let columns = Vec::from_iter(columns.map(|(field, saved)| marked(field, saved, &schema)));
        for column in saved {
            if has_variant(column) && columns.iter().any(|read| read.name() == column.name()) {
                bail!(
                    "the column {:?} is a VARIANT: cast it to JSON, or {LEAVE_OUT}",
                    column.name()
                );
            }
        }
        partition.retain(|name, _| wants(name));
        let levels = levels.into_iter().flatten().enumerate();
        // Beside a column of payloads, a level that only counts the rows has no place.
        let has_payloads = columns.iter().any(|column| column.name() == "payload");
        let levels = levels.filter(|(_, level)| !(has_payloads && level.is_row_numbers(0)));
        let ranges = levels.filter_map(|(at, level)| level.into_level_field(at, rows));
        let ranges = Vec::from_iter(ranges.chain(range.flatten()).filter(|(name, _)| wants(name)));
        let index = index.filter(|_| takes_index);
        let id = fields.id(columns.iter().map(|column| &column.name()[..])).map(String::from);
        Ok(Table { file, metadata, rows, vector, columns, id, partition, ranges, index })
    }

    fn has_zoneless_times_for_ids(&self) -> bool {
        let name = self.id.as_deref().or(self.index.as_ref().and_then(Index::column));
        let field = name.and_then(|name| self.metadata.schema().field_with_name(name).ok());
        field.is_some_and(|field| instants::are_zoneless(field.data_type()))
    }

    /// Looks in the first rows for lists that may be the vector, where numbered columns are taken.
    fn check_rivals(&self, fields: &Fields) -> Result<()> {
        if !fields.is_vector_inferred(self.vector.len()) {
            return Ok(());
        }
        let mut rivals = Vec::new();
        for field in self.metadata.schema().fields() {
            let (name, held) = (&field.name()[..], field.data_type());
            if values::may_be_lists(held) {
                rivals.push(name);
            } else if is_named_like_a_vector(name) && (held.is_nested() || held.is_binary()) {
                // Packed bytes, a tensor or Spark's struct, which can't be counted here.
                check_rival(self.vector.len(), name, usize::MAX)?;
            }
        }
        if rivals.is_empty() {
            return Ok(());
        }
        let Some((_, batch)) = self.batches(rivals.iter().copied())?.next().transpose()? else {
            return Ok(());
        };
        rivals.iter().try_for_each(|&name| {
            check_rival(self.vector.len(), name, values::longest_list(&batch[name])?)
        })
    }

    /// Raises `decimals` to what this file's timestamps need.
    fn widen(&self, decimals: &mut Decimals) -> Result<()> {
        let has_instants = |name: &&str| {
            let field = self.metadata.schema().field_with_name(name);
            field.is_ok_and(|field| instants::are_within(field.data_type()))
        };
        let names = Vec::from_iter(self.read_columns().filter(has_instants));
        if names.is_empty() {
            return Ok(());
        }
        for batch in self.batches(names.iter().copied())? {
            let (_, batch) = batch?;
            for &name in &names {
                let most = decimals.entry(name.to_owned()).or_default();
                *most = instants::decimals_needed(&batch[name])?.max(*most);
            }
        }
        Ok(())
    }

    /// The columns that rows are made of.
    fn read_columns(&self) -> impl Iterator<Item = &str> {
        let index = self.index.as_ref().and_then(Index::column);
        let names = self.columns.iter().map(|column| &column.name()[..]);
        names.chain(self.vector.iter().map(String::as_str)).chain(index)
    }

    /// Some columns in batches, each with the number of its first row.
    fn batches<'a>(
        &self,
        names: impl Iterator<Item = &'a str>,
    ) -> Result<Stream<'static, (u64, RecordBatch)>> {
        let roots = names.map(|name| self.metadata.schema().index_of(name));
        let roots = roots.collect::<Result<Vec<_>, _>>()?;
        let (file, metadata) = (self.file.try_clone()?, self.metadata.clone());
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
        let projection = ProjectionMask::roots(builder.parquet_schema(), roots);
        let builder = builder.with_projection(projection).with_batch_size(BATCH_ROWS);
        let mut reader = unless_panic(|| Ok(builder.build()?))?;
        let (mut read, rows) = (0, self.rows);
        let mut next = move || {
            let batch = unless_panic(|| reader.next().transpose().context("it is damaged"))?;
            let first = read;
            read += batch.as_ref().map_or(0, |batch| batch.num_rows() as u64);
            let is_right = if batch.is_some() { read <= rows } else { read == rows };
            ensure!(is_right, "it is damaged: it should have {rows} rows, but {read} were read");
            Ok(batch.map(|batch| (first, batch)))
        };
        Ok(Box::new(iter::from_fn(move || next().transpose())))
    }

    /// All of a row but its vector. The batch starts at the file's row `first`.
    fn entry(
        &self,
        batch: &RecordBatch,
        first: u64,
        row: usize,
        decimals: &Decimals,
    ) -> Result<Entry> {
        let value = |name: &str, is_id: bool| {
            let (position, field) =
                batch.schema_ref().column_with_name(name).context("is unread")?;
            let json = || {
                let column = batch.column(position);
                // An id mustn't depend on the file's other rows, or a later import would miss it.
                let decimals = match is_id {
                    true => instants::decimals_needed(&column.slice(row, 1))?,
                    false => decimals.get(name).copied().unwrap_or(0),
                };
                let marked = self.columns.iter().find(|column| column.name() == name);
                let json = values::json(marked.map_or(field, |it| it), column, row, decimals)?;
                match values::float_bytes(field.data_type()).filter(|_| is_id) {
                    Some(bytes) => check_float_id(&json, bytes).map(|()| json),
                    None => Ok(json),
                }
            };
            json().with_context(|| format!("the column {name:?}"))
        };
        let label = |range: &pandas::Range| RawJson::of(&range.label(first + row as u64));
        let mut fields = self.partition.clone();
        for column in &self.columns {
            let name = column.name();
            fields.insert(name.clone(), value(name, Some(name) == self.id.as_ref())?);
        }
        for (name, range) in &self.ranges {
            fields.entry(name.clone()).or_insert(label(range)?);
        }
        let index = match &self.index {
            Some(Index::Column(name)) => Some(value(name, true)?),
            Some(Index::Range(range)) => Some(label(range)?),
            Some(Index::Lost(_)) | None => None,
        };
        let has_json_payload = self.columns.iter().any(|column| {
            column.name() == "payload" && column.extension_type_name() == Some("arrow.json")
        });
        Ok(Entry { fields, index, has_json_payload, ..Entry::default() })
    }
}

fn load_metadata(file: &File) -> Result<ArrowReaderMetadata> {
    let metadata = ArrowReaderMetadata::load(file, ArrowReaderOptions::new());
    let metadata = metadata.context("it is not a Parquet file, or is cut off")?;
    let leaves = metadata.parquet_schema().columns();
    if leaves.iter().all(|leaf| leaf.physical_type() != PhysicalType::INT96)
        || int96::need_nanoseconds(file)?
    {
        return Ok(metadata);
    }
    // Spark's timestamps. Read as nanoseconds, those outside 1677 to 2262 would wrap around.
    let schema = metadata.schema();
    let fields: Vec<_> = schema.fields().iter().map(in_microseconds).collect();
    let schema = Schema::new_with_metadata(fields, schema.metadata().clone());
    let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
    Ok(ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?)
}

/// fastparquet marks a JSON column only in the older way, which Arrow's reader passes over. It saves
/// a duration as a time of day.
fn marked(field: &FieldRef, saved: &Type, schema: &Schema) -> FieldRef {
    let is_duration = || matches!(SavedType::of(schema, field.name()), Some(SavedType::Duration));
    let extension = match field.data_type() {
        _ if saved.get_basic_info().converted_type() == ConvertedType::JSON => "arrow.json",
        DataType::Time64(_) if is_duration() => values::DURATION,
        _ => return field.clone(),
    };
    let mut field = Field::clone(field);
    field.metadata_mut().insert(EXTENSION_TYPE_NAME_KEY.to_owned(), extension.to_owned());
    Arc::new(field)
}

fn in_microseconds(field: &FieldRef) -> FieldRef {
    let data_type = match field.data_type() {
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        DataType::List(item) => DataType::List(in_microseconds(item)),
        DataType::Map(entry, is_sorted) => DataType::Map(in_microseconds(entry), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(in_microseconds).collect()),
        other => other.clone(),
    };
    Arc::new(Field::clone(field).with_data_type(data_type))
}

/// Arrow would give a variant's encoded bytes as if they were its value.
fn has_variant(column: &Type) -> bool {
    matches!(column.get_basic_info().logical_type_ref(), Some(LogicalType::Variant { .. }))
        || column.is_group() && column.get_fields().iter().any(|inner| has_variant(inner))
}

/// The library panics on some damaged files.
fn unless_panic<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(read)).ok().context("it is damaged")?
}
