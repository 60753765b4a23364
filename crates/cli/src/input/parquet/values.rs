//! Arrow's values as vectors and as JSON.
//!
//! Arrow's own JSON writer would turn bytes into hexadecimal, a UUID among them, and give each
//! unit and zone of time another form.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::{
    Float16Type, Float32Type, Float64Type, Int64Type, TimestampMicrosecondType,
    TimestampMillisecondType, TimestampNanosecondType, TimestampSecondType,
};
use arrow_array::{Array, ArrayRef, Float32Array, downcast_dictionary_array};
use arrow_cast::cast;
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_schema::{DataType, Field, FieldRef, TimeUnit};
use cellsync_index::RawJson;
use uuid::Uuid;

use super::instants::{self, decimals_of};
use crate::input::cells::{float16_json, float32_json, list_len, parse_json, parse_list};
use crate::input::fields::LEAVE_OUT;

/// Marks a column of times that are durations.
pub const DURATION: &str = "cellsync.duration";
const MISSING: &str = "the vector is null or empty, or has a null in it";

/// Each row's vector, from one column of lists or a column for each value.
pub fn vectors(columns: &[&ArrayRef]) -> Result<Vec<Result<Vec<f32>>>> {
    if let [column] = columns {
        return lists(column);
    }
    let are_numbers = columns.iter().all(|column| column.data_type().is_numeric());
    ensure!(are_numbers, "its numbered columns are not all numbers: give --vector-field");
    let columns =
        columns.iter().map(|column| Ok(cast(column, &DataType::Float32)?.as_primitive().clone()));
    let columns = columns.collect::<Result<Vec<Float32Array>>>()?;
    let vector = |row| {
        columns
            .iter()
            .map(|one| one.is_valid(row).then(|| one.value(row)).context(MISSING))
            .collect()
    };
    Ok((0..columns[0].len()).map(vector).collect())
}

/// Lists of any kind of number, or such lists as text.
fn lists(column: &ArrayRef) -> Result<Vec<Result<Vec<f32>>>> {
    if column.data_type().is_string() {
        let texts = cast(column, &DataType::LargeUtf8)?;
        let texts = texts.as_string::<i64>().iter();
        return Ok(texts.map(|text| parse_list(text.context(MISSING)?)).collect());
    }
    if !item_of(column.data_type()).is_some_and(|item| item.data_type().is_numeric()) {
        let held = column.data_type().to_string();
        bail!("the vector's column holds {held:.100}: save it as lists of numbers");
    }
    let floats = DataType::LargeList(Arc::new(Field::new_list_field(DataType::Float32, true)));
    let vector = |list: Option<ArrayRef>| {
        let list = list.filter(|list| !list.is_empty() && list.null_count() == 0);
        Ok(list.context(MISSING)?.as_primitive::<Float32Type>().values().to_vec())
    };
    Ok(cast(column, &floats)?.as_list::<i64>().iter().map(vector).collect())
}

/// Whether a column of this type could hold vectors.
pub fn may_be_lists(data_type: &DataType) -> bool {
    data_type.is_string() || item_of(data_type).is_some_and(|item| item.data_type().is_numeric())
}

/// The most numbers that any list in such a column has.
pub fn longest_list(column: &ArrayRef) -> Result<usize> {
    let longest = if column.data_type().is_string() {
        cast(column, &DataType::LargeUtf8)?.as_string::<i64>().iter().flatten().map(list_len).max()
    } else {
        lists(column)?.iter().flatten().map(Vec::len).max()
    };
    Ok(longest.unwrap_or(0))
}

/// The size of a column's values, if they are floats.
pub fn float_bytes(data_type: &DataType) -> Option<usize> {
    match data_type {
        DataType::Dictionary(_, values) => float_bytes(values),
        other => other.primitive_width().filter(|_| other.is_floating()),
    }
}

/// What any kind of list holds.
pub fn item_of(data_type: &DataType) -> Option<&FieldRef> {
    use DataType::*;
    match data_type {
        List(item) | LargeList(item) | FixedSizeList(item, _) => Some(item),
        ListView(item) | LargeListView(item) => Some(item),
        _ => None,
    }
}

/// One value of an array that `field` describes. Timestamps in it get so many `decimals`.
pub fn json(
    field: &Field,
    array: &dyn Array,
    row: usize,
    decimals: u32,
) -> Result<RawJson<'static>> {
    use DataType::*;
    if array.is_null(row) {
        return Ok(RawJson::NULL);
    }
    let json = |field: &Field, array: &dyn Array, row| json(field, array, row, decimals);
    let extension = field.extension_type_name().unwrap_or_default();
    ensure!(extension != "pandas.period", "it holds periods: save them as text, or {LEAVE_OUT}");
    let list = |item: &Field, items: ArrayRef| {
        let items = (0..items.len()).map(|at| json(item, &items, at));
        anyhow::Ok(RawJson::of(&items.collect::<Result<Vec<_>>>()?)?)
    };
    let bytes = |bytes: &[u8]| {
        let text = str::from_utf8(bytes).ok();
        let text = text.with_context(|| format!("it is not text: {LEAVE_OUT}"))?;
        anyhow::Ok(RawJson::of(text)?)
    };
    let seconds = |unit: &TimeUnit| {
        let ticks = cast(&array.slice(row, 1), &Int64)?.as_primitive::<Int64Type>().value(0);
        anyhow::Ok(RawJson::of(&(ticks as f64 / 10f64.powi(decimals_of(*unit) as i32)))?)
    };
    Ok(match array.data_type() {
        Null => RawJson::NULL,
        Float16 => RawJson::of(&float16_json(array.as_primitive::<Float16Type>().value(row)))?,
        Float32 => RawJson::of(&float32_json(array.as_primitive::<Float32Type>().value(row)))?,
        Float64 => RawJson::of(&array.as_primitive::<Float64Type>().value(row))?,
        Int8 if extension == "arrow.bool8" => RawJson::of(&(text(array, row)? != "0"))?,
        // A decimal keeps all of its digits.
        other if other.is_numeric() || *other == Boolean => RawJson::parse(&text(array, row)?)?,
        other if other.is_string() && extension == "arrow.json" => parse_json(&text(array, row)?)?,
        Utf8 => RawJson::of(array.as_string::<i32>().value(row))?,
        LargeUtf8 => RawJson::of(array.as_string::<i64>().value(row))?,
        Time64(unit) if extension == DURATION => seconds(unit)?,
        Utf8View | Date32 | Time32(_) | Time64(_) => RawJson::of(&text(array, row)?)?,
        Date64 => json(field, &cast(&array.slice(row, 1), &Date32)?, 0)?,
        Timestamp(TimeUnit::Second, _) => {
            instants::json::<TimestampSecondType>(array, row, decimals)?
        }
        Timestamp(TimeUnit::Millisecond, _) => {
            instants::json::<TimestampMillisecondType>(array, row, decimals)?
        }
        Timestamp(TimeUnit::Microsecond, _) => {
            instants::json::<TimestampMicrosecondType>(array, row, decimals)?
        }
        Timestamp(TimeUnit::Nanosecond, _) => {
            instants::json::<TimestampNanosecondType>(array, row, decimals)?
        }
        Duration(unit) => seconds(unit)?,
        FixedSizeBinary(_) if extension == "arrow.uuid" => {
            let uuid = Uuid::from_slice(array.as_fixed_size_binary().value(row));
            RawJson::of(&uuid.ok().context("a UUID has 16 bytes")?.to_string())?
        }
        FixedSizeBinary(_) => bytes(array.as_fixed_size_binary().value(row))?,
        Binary => bytes(array.as_binary::<i32>().value(row))?,
        LargeBinary => bytes(array.as_binary::<i64>().value(row))?,
        BinaryView => bytes(array.as_binary_view().value(row))?,
        List(item) => list(item, array.as_list::<i32>().value(row))?,
        LargeList(item) => list(item, array.as_list::<i64>().value(row))?,
        ListView(item) => list(item, array.as_list_view::<i32>().value(row))?,
        LargeListView(item) => list(item, array.as_list_view::<i64>().value(row))?,
        FixedSizeList(item, _) => list(item, array.as_fixed_size_list().value(row))?,
        Struct(fields) => {
            let columns = fields.iter().zip(array.as_struct().columns());
            object(
                columns
                    .map(|(field, column)| Ok((field.name().clone(), json(field, column, row)?))),
            )?
        }
        Map(..) => {
            let entries = array.as_map().value(row);
            let part = |which: usize, at| json(&entries.fields()[which], entries.column(which), at);
            object((0..entries.len()).map(|at| {
                let key = part(0, at)?;
                let name = serde_json::from_str(&key.0).unwrap_or_else(|_| key.0.to_string());
                Ok((name, part(1, at)?))
            }))?
        }
        Dictionary(..) => downcast_dictionary_array! {
            array => json(field, array.values(), array.key(row).context("its key is null")?)?,
            _ => unreachable!("it is a dictionary"),
        },
        other => bail!("it holds {other}, which JSON lacks: save it as text, or {LEAVE_OUT}"),
    })
}

fn object(
    entries: impl Iterator<Item = Result<(String, RawJson<'static>)>>,
) -> Result<RawJson<'static>> {
    let mut object = BTreeMap::new();
    for entry in entries {
        let (name, value) = entry?;
        ensure!(
            object.get(&name).is_none_or(|earlier| *earlier == value),
            "the key {name:.40?} has two values: save them as a list, or {LEAVE_OUT}"
        );
        object.insert(name, value);
    }
    Ok(RawJson::of(&object)?)
}

/// A value as Arrow prints it, which for dates and times is as RFC 3339 has them.
fn text(array: &dyn Array, row: usize) -> Result<String> {
    Ok(ArrayFormatter::try_new(array, &FormatOptions::new())?.value(row).try_to_string()?)
}
