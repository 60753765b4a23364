//! A data frame's index and types, which pandas describes in a file's metadata.

use anyhow::{Context, Result, bail};
use arrow_schema::{Field, Schema};
use serde::Deserialize;
use serde_json::Value;

use crate::input::fields::{Fields, UNNAMED_INDEX};

#[derive(Deserialize)]
#[serde(untagged)]
pub enum Index {
    Column(String),
    /// Evenly spaced integers have no column.
    Range(Range),
    /// A range that describes other rows than the file's: the frame was cut up later.
    #[serde(skip)]
    Lost(Range),
}

#[derive(Clone, Deserialize)]
pub struct Range {
    name: Option<String>,
    start: i64,
    stop: i64,
    step: i64,
}

impl Range {
    pub fn label(&self, row: u64) -> i128 {
        i128::from(self.start) + i128::from(row) * i128::from(self.step)
    }

    fn has_length(&self, rows: u64) -> bool {
        let is_inside =
            |row| (i128::from(self.stop) - self.label(row)).signum() == self.step.signum().into();
        !is_inside(rows) && rows.checked_sub(1).is_none_or(is_inside)
    }
}

impl Index {
    pub fn levels(schema: &Schema) -> Result<Vec<Index>> {
        #[derive(Deserialize)]
        struct Frame {
            index_columns: Vec<Index>,
        }
        let Some(json) = schema.metadata().get("pandas") else { return Ok(Vec::new()) };
        let Frame { index_columns } =
            serde_json::from_str(json).context("its pandas metadata can't be read")?;
        Ok(index_columns)
    }

    /// A file's index, unless it has none or one of several levels.
    /// Parts that were only cut keep the order that a default index counts, unless it `is_partitioned`.
    pub fn of(schema: &Schema, rows: u64, is_partitioned: bool) -> Result<Option<Index>> {
        let mut levels = Index::levels(schema)?;
        Ok(match levels.pop().filter(|_| levels.is_empty()) {
            Some(Index::Range(range)) if !range.has_length(rows) => {
                let is_default = range.name.is_none() && (range.start, range.step) == (0, 1);
                (!is_default || is_partitioned).then_some(Index::Lost(range))
            }
            Some(Index::Column(name)) if schema.index_of(&name).is_err() => None,
            index => index,
        })
    }

    pub fn name(&self) -> Option<&str> {
        match self {
            Index::Column(name) => Some(name),
            Index::Range(range) | Index::Lost(range) => range.name.as_deref(),
        }
    }

    pub fn column(&self) -> Option<&str> {
        self.name().filter(|_| matches!(self, Index::Column(_)))
    }

    /// Whether it only counts the rows: from 0, or on from the parts before its own.
    pub fn is_row_numbers(&self, rows_before: u64) -> bool {
        matches!(self, Index::Range(Range { name: None, start, step: 1, .. })
            if *start == 0 || u64::try_from(*start) == Ok(rows_before))
    }

    /// The level `at` of several, with its field's name, if it is a range and so has no column.
    pub fn into_level_field(self, at: usize, rows: u64) -> Option<(String, Range)> {
        let Index::Range(range) = self else { return None };
        let name = range.name.clone().unwrap_or_else(|| format!("__index_level_{at}__"));
        range.has_length(rows).then_some((name, range))
    }

    /// A range that stands in for a column, with that column's name.
    pub fn as_field(&self, fields: &Fields, gives_ids: bool) -> Result<Option<(String, Range)>> {
        Ok(match self {
            Index::Lost(_)
                if gives_ids || fields.may_be_id(self.name().unwrap_or(UNNAMED_INDEX)) =>
            {
                bail!(
                    "pandas saved the index as one range for the whole frame, so this part's ids are \
                 lost: save it again with to_parquet(..., index=True)"
                )
            }
            Index::Range(range) => {
                let unnamed = fields.is_id(UNNAMED_INDEX).then(|| UNNAMED_INDEX.to_owned());
                range.name.clone().or(unnamed).map(|name| (name, range.clone()))
            }
            Index::Column(_) | Index::Lost(_) => None,
        })
    }
}

/// A column's type, where its values alone would be mistaken for another's.
#[derive(Clone, Copy)]
pub enum SavedType {
    Text,
    Duration,
    Timestamp,
    /// pandas doesn't say of which type its values are.
    Category,
}

impl SavedType {
    /// The metadata has the columns that became folders too.
    pub fn of(schema: &Schema, name: &str) -> Option<SavedType> {
        let frame: Value = serde_json::from_str(schema.metadata().get("pandas")?).ok()?;
        // fastparquet lists those apart.
        let lists = ["columns", "partition_columns"].map(|list| frame[list].as_array());
        let column = lists.into_iter().flatten().flatten().find(|it| it["field_name"] == name)?;
        match (column["pandas_type"].as_str()?, column["numpy_type"].as_str()?) {
            ("unicode", _) | (_, "str" | "string") => Some(SavedType::Text),
            ("categorical", _) => Some(SavedType::Category),
            (_, numpy) if numpy.starts_with("datetime") => Some(SavedType::Timestamp),
            (_, numpy) => numpy.starts_with("timedelta").then_some(SavedType::Duration),
        }
    }
}

/// Whether a column is an index with no name that adds nothing to a payload: it gives the ids, or
/// its numbers are what a selection left of the row numbers.
pub fn is_unnamed_index(column: &Field, gives_ids: bool) -> bool {
    column.name() == UNNAMED_INDEX && (gives_ids || column.data_type().is_integer())
}
