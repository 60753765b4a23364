//! Timestamps as text. Filters compare text, where `07:09.500Z` is before `07:09Z`, so all of a
//! column's have the same number of decimals.

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::timezone::Tz;
use arrow_array::types::{ArrowTimestampType, Int64Type};
use arrow_array::{Array, make_array};
use arrow_cast::cast;
use arrow_cast::parse::string_to_datetime;
use arrow_schema::{DataType, TimeUnit};
use cellsync_index::RawJson;

use super::values::item_of;
use crate::input::fields::LEAVE_OUT;

/// ISO 8601 with 0, 3, 6 and 9 decimals.
const FORMS: [&str; 4] = ["%FT%T", "%FT%T%.3f", "%FT%T%.6f", "%FT%T%.9f"];

/// What follows a time. One with a zone is in UTC, and one without is a clock's reading somewhere.
fn suffix(has_zone: bool) -> &'static str {
    if has_zone { "Z" } else { "" }
}

/// How many decimals of a second a unit has.
pub fn decimals_of(unit: TimeUnit) -> u32 {
    match unit {
        TimeUnit::Second => 0,
        TimeUnit::Millisecond => 3,
        TimeUnit::Microsecond => 6,
        TimeUnit::Nanosecond => 9,
    }
}

/// Whether a type has timestamps in it, at any depth.
pub fn are_within(data_type: &DataType) -> bool {
    match data_type {
        DataType::Timestamp(..) => true,
        DataType::Struct(fields) => fields.iter().any(|field| are_within(field.data_type())),
        DataType::Map(entry, _) => are_within(entry.data_type()),
        DataType::Dictionary(_, values) => are_within(values),
        other => item_of(other).is_some_and(|item| are_within(item.data_type())),
    }
}

/// Whether a type's values are timestamps that have no zone.
pub fn are_zoneless(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => are_zoneless(values),
        other => matches!(other, DataType::Timestamp(_, None)),
    }
}

/// The fewest decimals, of 0, 3, 6 or 9, that keep every timestamp within an array exact.
pub fn decimals_needed(array: &dyn Array) -> Result<u32> {
    let &DataType::Timestamp(unit, _) = array.data_type() else {
        let data = array.to_data();
        let mut children = data.child_data().iter().cloned().map(make_array);
        return children.try_fold(0, |most, child| Ok(decimals_needed(&child)?.max(most)));
    };
    let (ticks, most) = (cast(array, &DataType::Int64)?, decimals_of(unit));
    let ticks = ticks.as_primitive::<Int64Type>();
    let keeps =
        |decimals: &u32| ticks.iter().flatten().all(|tick| tick % 10i64.pow(most - decimals) == 0);
    Ok((0..most).step_by(3).find(keeps).unwrap_or(most))
}

/// One timestamp of an array.
pub fn json<T: ArrowTimestampType>(
    array: &dyn Array,
    row: usize,
    decimals: u32,
) -> Result<RawJson<'static>> {
    let time = array.as_primitive::<T>().value_as_datetime(row);
    let time = time.with_context(|| format!("its year is out of range: {LEAVE_OUT}"))?;
    let zone = suffix(matches!(array.data_type(), DataType::Timestamp(_, Some(_))));
    Ok(RawJson::of(&format!("{}{zone}", time.format(FORMS[decimals as usize / 3])))?)
}

/// The timestamps that folders are named by, if all the `names` are such, or empty for a null.
/// Arrow, Spark and DuckDB put a space between the date and the time. Any other mark counts only
/// if the field `is_known` to hold timestamps.
pub fn in_names<'a>(
    names: impl Iterator<Item = &'a str>,
    is_known: bool,
) -> Result<Option<Vec<RawJson<'static>>>> {
    let utc: Tz = "+00:00".parse()?;
    let parse = |name: &str| match name.as_bytes().get(10) {
        None if name.is_empty() => Some(None),
        Some(&mark) if mark == b' ' || is_known => {
            let has_zone = name.bytes().skip(11).any(|it| !matches!(it, b'0'..=b'9' | b':' | b'.'));
            string_to_datetime(&utc, name)
                .ok()
                .map(|time| Some((time.naive_utc(), suffix(has_zone))))
        }
        _ => None,
    };
    let Some(all) = names.map(parse).collect::<Option<Vec<_>>>() else { return Ok(None) };
    let nanos = || all.iter().flatten().map(|(time, _)| time.and_utc().timestamp_subsec_nanos());
    let keeps = |decimals: &u32| nanos().all(|nanos| nanos % 10u32.pow(9 - decimals) == 0);
    let form = FORMS[(0..9).step_by(3).find(keeps).unwrap_or(9) as usize / 3];
    let texts =
        all.iter().map(|time| time.map(|(time, zone)| format!("{}{zone}", time.format(form))));
    Ok(Some(texts.map(|text| RawJson::of(&text)).collect::<Result<_, _>>()?))
}
