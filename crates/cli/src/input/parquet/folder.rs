//! A folder of Parquet parts, as Spark, DuckDB and pandas write one. A subfolder named
//! `FIELD=VALUE` gives that field to the rows in it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::iter;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cellsync_index::RawJson;
use percent_encoding::percent_decode_str;

use super::pandas::SavedType;
use super::{instants, load_metadata, unless_panic};
use crate::input::Object;
use crate::input::cells::CellType;
use crate::input::two_readings::{Spellings, is_lettered};

/// A loop of links ends here.
const MOST_LEVELS: usize = 16;
/// Those of a 64-bit number.
const MOST_DIGITS: usize = 20;
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
/// What else writers call a value that JSON has no number for.
const WRITERS_NULLS: [&str; 6] = ["", "null", "nan", "inf", "-inf", "\\N"];

pub struct FolderPart {
    pub path: PathBuf,
    /// Its path within the folder.
    pub name: Arc<str>,
    pub partition: Object,
}

/// In the order of their paths, which is how pandas reads them.
pub fn parts(folder: &Path) -> Result<Vec<FolderPart>> {
    let mut names = Vec::new();
    find(folder, Path::new(""), &mut names)?;
    ensure!(!names.is_empty(), "it is a folder with no Parquet file in it");
    names.sort_by(|a, b| a.as_os_str().cmp(b.as_os_str()));
    let mut values = BTreeMap::<_, BTreeSet<_>>::new();
    for (field, value) in names.iter().flat_map(|name| partition(name)) {
        values.entry(field).or_default().insert(value);
    }
    // A part that can't be read is named when it is opened.
    let first = File::open(folder.join(&names[0])).ok();
    let first = first.and_then(|file| unless_panic(|| load_metadata(&file)).ok());
    let mut typed = BTreeMap::new();
    for (field, values) in &values {
        let saved = first.as_ref().and_then(|first| SavedType::of(first.schema(), field));
        let json = json_of(values, saved).with_context(|| format!("the folders of {field:?}"))?;
        typed.insert(field, BTreeMap::from_iter(values.iter().zip(json)));
    }
    let part = |name: &PathBuf| {
        let field = |(field, value): (String, String)| {
            let json = typed[&field][&value].clone();
            (field, json)
        };
        let partition = partition(name).map(field).collect();
        FolderPart { path: folder.join(name), name: name.to_string_lossy().into(), partition }
    };
    Ok(names.iter().map(part).collect())
}

/// Two neighbours among `parts` that the numbers in their names put the other way round, as
/// `part-10` and `part-2`. Their writer went by the numbers, and most readers go by the text.
pub fn misordered(parts: &[FolderPart]) -> Option<[Arc<str>; 2]> {
    let padded = |part: &FolderPart| {
        let runs = part.name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
        Vec::from_iter(runs.flat_map(|run| {
            let width = if run[0].is_ascii_digit() { MOST_DIGITS } else { 0 };
            iter::repeat_n(b'0', width.saturating_sub(run.len())).chain(run.iter().copied())
        }))
    };
    let pair = parts.windows(2).find(|pair| padded(&pair[0]) > padded(&pair[1]))?;
    Some([pair[0].name.clone(), pair[1].name.clone()])
}

/// A field's `values`, as they would be read from a column.
fn json_of(values: &BTreeSet<String>, saved: Option<SavedType>) -> Result<Vec<RawJson<'static>>> {
    let is_set = |value: &&str| *value != NULL_PARTITION;
    let names = || values.iter().map(|value| Some(&value[..]).filter(is_set));
    let cells = || names().map(Option::unwrap_or_default);
    let kind = match saved {
        Some(SavedType::Duration) => bail!("durations lose their unit there: save them as numbers"),
        Some(SavedType::Text) => return names().map(|text| Ok(RawJson::of(&text)?)).collect(),
        Some(SavedType::Category) => {
            let texts = json_of(values, Some(SavedType::Text))?;
            ensure!(
                json_of(values, None)? == texts,
                "pandas doesn't say whether these categories are text: save the column as what it \
                 holds, with astype(str) or astype(int)"
            );
            return Ok(texts);
        }
        Some(SavedType::Timestamp) | None => match instants::in_names(cells(), saved.is_some())? {
            Some(instants) => return Ok(instants),
            None => cells().fold(CellType::Missing, CellType::widened),
        },
    };
    // A decimal is named `1E-7` or `0E-10` only from its seventh place to its 76th, with no padding.
    let has_odd_exponent = |cell: &str| {
        cell.split_once("E-").is_some_and(|(digits, places)| {
            !digits.contains('.')
                && (places.starts_with('0') || !matches!(places.parse(), Ok(7..=76u8)))
        })
    };
    // Arrow reads `N/A`, `12E3` and `3E-2` as codes. No writer names a null or a number so, or adds a space.
    let is_code = |cell: &str| match CellType::Missing.widened(cell) {
        _ if cell.trim() != cell => true,
        CellType::Missing => !WRITERS_NULLS.iter().any(|it| it.eq_ignore_ascii_case(cell)),
        CellType::Number => is_lettered(cell) || has_odd_exponent(cell),
        _ => false,
    };
    let kind =
        if kind == CellType::Missing || cells().any(is_code) { CellType::Text } else { kind };
    // One number would have one folder, so `1.1` beside `1.10` is text too.
    let mut spellings = Spellings::default();
    let has_twins = kind == CellType::Number && cells().any(|cell| spellings.add(cell).is_err());
    let kind = if has_twins { CellType::Text } else { kind };
    let json = |cell: &str| match kind {
        CellType::Text if !cell.is_empty() => Ok(RawJson::of(cell)?),
        _ => kind.json(cell),
    };
    cells().map(json).collect()
}

fn find(folder: &Path, within: &Path, found: &mut Vec<PathBuf>) -> Result<()> {
    ensure!(within.iter().count() <= MOST_LEVELS, "its folders nest over {MOST_LEVELS} deep");
    for entry in fs::read_dir(folder.join(within))? {
        let entry = entry?;
        let name = within.join(entry.file_name());
        match &entry.file_name().to_string_lossy()[..] {
            "_delta_log" | ".hoodie" => bail!(
                "it is a Delta Lake or Hudi table, whose files hold deleted rows too: read it \
                 with its own library, and save it as plain Parquet"
            ),
            "_temporary" => bail!("the job that writes it has not finished: it has _temporary"),
            other
                if other.starts_with('_')
                    && !other.contains('=')
                    && has_parts(&entry.path(), MOST_LEVELS) =>
            {
                bail!(
                    "some readers skip {}, and others read it: rename it without the _, or move it away",
                    name.display()
                )
            }
            // Marks of success, checksums and descriptions.
            other if other.starts_with(['.', '_']) && !other.contains('=') => {}
            _ if entry.path().is_dir() => find(folder, &name, found)?,
            other if other.ends_with(".md") => {}
            _ => found.push(name),
        }
    }
    Ok(())
}

/// Whether it is a part, or a folder with one at most so many `levels` down.
fn has_parts(path: &Path, levels: usize) -> bool {
    let mut inside = fs::read_dir(path).into_iter().flatten().flatten();
    path.extension().is_some_and(|ending| ending == "parquet")
        || (levels > 0 && inside.any(|entry| has_parts(&entry.path(), levels - 1)))
}

/// The fields that a part's folders name.
fn partition(name: &Path) -> impl Iterator<Item = (String, String)> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    name.parent().into_iter().flatten().filter_map(move |folder| {
        let (field, value) = folder.to_str()?.split_once('=')?;
        Some((decode(field), decode(value)))
    })
}
