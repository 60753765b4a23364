//! CSV, with commas, semicolons or tabs, and matrices of numbers as `np.savetxt` writes them.
//!
//! Opening reads the whole file once, to find each column's type.

use std::io::Read;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use serde_json::value::{RawValue, to_raw_value};

use super::cells::{self, CellType, parse_float, parse_list};
use super::fields::{UNNAMED_INDEX, check_distinct};
use super::parallel::map_ahead;
use super::{Entry, Fields, Origin, Source, Stream, Text};

/// The first line's start shows the delimiter.
const SAMPLE_BYTES: u64 = 64 << 10;

pub struct Csv {
    text: Text,
    delimiter: u8,
    has_header: bool,
    width: usize,
    /// One column that holds lists, or a column for each value.
    vector: Range<usize>,
    columns: Vec<Column>,
    /// A data frame's index, if it gives the ids.
    index: Option<Column>,
    rows: u64,
}

struct Column {
    position: usize,
    name: String,
    holds: Holds,
}

#[derive(Clone, Copy)]
enum Holds {
    Ids { are_floats: bool },
    Values(CellType),
}

impl Column {
    fn widen(&mut self, row: &StringRecord) {
        let cell = &row[self.position];
        match &mut self.holds {
            Holds::Ids { are_floats } => *are_floats = *are_floats && cells::is_float_id(cell),
            Holds::Values(kind) => *kind = kind.widened(cell),
        }
    }

    fn json(&self, row: &StringRecord) -> Result<Box<RawValue>> {
        let cell = &row[self.position];
        let json = match self.holds {
            Holds::Ids { are_floats } => Ok(to_raw_value(&cells::id(cell, are_floats)?)?),
            Holds::Values(kind) => kind.json(cell),
        };
        json.with_context(|| format!("the column {:?}", self.name))
    }
}

impl Csv {
    pub fn open(text: Text, fields: &Fields) -> Result<Csv> {
        let delimiter = delimiter(&text)?;
        let (_, first) = records(&text, delimiter)?.next().context("it has no rows")??;
        let names: Vec<&str> = first.iter().map(str::trim).collect();
        let (width, has_header) = (names.len(), is_header(&names));
        let (vector, columns) = (0..width, Vec::new());
        let mut csv =
            Csv { text, delimiter, has_header, width, vector, columns, index: None, rows: 0 };
        if has_header {
            csv.name_columns(&names, fields)?;
        }
        csv.survey()?;
        Ok(csv)
    }

    fn name_columns(&mut self, names: &[&str], fields: &Fields) -> Result<()> {
        check_distinct(names.iter().copied().filter(|name| !name.is_empty()))?;
        self.vector = match fields.vector(names.iter().copied()) {
            Ok(name) => names.iter().position(|&other| other == name).map_or(0..0, |at| at..at + 1),
            Err(error) => numbered_columns(names, fields.required_vector())
                .ok_or(error)
                .context("the first line must name the columns")?,
        };
        let ids = Holds::Ids { are_floats: true };
        let takes_index = fields.takes_index(names.iter().copied());
        for (position, &name) in names.iter().enumerate() {
            // pandas and R write the index first, with no name. Read back, it gets this one.
            let is_index = position == 0 && ["", "Unnamed: 0"].contains(&name);
            let name = if is_index { UNNAMED_INDEX } else { name };
            let column = |holds| Column { position, name: name.to_owned(), holds };
            if self.vector.contains(&position) {
                continue;
            } else if is_index && takes_index {
                self.index = Some(column(ids));
            } else if fields.may_be_id(name) {
                self.columns.push(column(ids));
            } else if fields.wants(name) && !is_index {
                self.columns.push(column(Holds::Values(CellType::Missing)));
            }
        }
        Ok(())
    }

    /// Reads every row, to count them and to find each column's type.
    fn survey(&mut self) -> Result<()> {
        let (mut is_index_counted, mut starts_whole, mut has_fractions) = (true, true, false);
        let is_whole = |cell: &str| cell.trim().parse::<f64>().is_ok_and(|x| x.fract() == 0.0);
        let mut previous_start = String::new();
        for row in self.rows()? {
            let (origin, row) = row.with_context(|| format!("row {}", self.rows))?;
            for column in self.columns.iter_mut().chain(&mut self.index) {
                column.widen(&row);
                // A delimiter at the end of each line makes an empty column with no name.
                let is_lost = column.name.is_empty() && !row[column.position].trim().is_empty();
                ensure!(!is_lost, "{origin}: column {} has no name", column.position + 1);
            }
            is_index_counted = is_index_counted && row[0] == self.rows.to_string();
            starts_whole = starts_whole && is_whole(&row[0]) && row[0] != previous_start;
            has_fractions = has_fractions || row.iter().any(|cell| !is_whole(cell));
            row[0].clone_into(&mut previous_start);
            self.rows += 1;
        }
        ensure!(
            self.has_header || self.width == 1 || !(starts_whole && has_fractions),
            "it has no header, and its first column looks like ids: add a first line that names \
             the columns, such as id,v0,v1 or, if they are all the vector's, v0,v1,v2"
        );
        self.columns.retain(|column| !column.name.is_empty());
        self.index.take_if(|_| is_index_counted);
        Ok(())
    }

    fn rows(&self) -> Result<Stream<'static, (Origin, StringRecord)>> {
        let (rows, width) = (records(&self.text, self.delimiter)?, self.width);
        Ok(Box::new(rows.skip(self.has_header.into()).map(move |row| {
            let (origin, row) = row?;
            let cells = row.len();
            ensure!(cells == width, "{origin} has {cells} columns, but the first line has {width}");
            Ok((origin, row))
        })))
    }

    fn entry(&self, row: &StringRecord) -> Result<Entry> {
        let vector = match self.vector.len() {
            1 => parse_list(&row[self.vector.start])?,
            _ => self.vector.clone().map(|at| parse_float(&row[at])).collect::<Result<_>>()?,
        };
        let field = |column: &Column| Ok((column.name.clone(), column.json(row)?));
        let fields = self.columns.iter().map(field).collect::<Result<_>>()?;
        let index = self.index.as_ref().map(|index| index.json(row)).transpose()?;
        Ok(Entry { vector, fields, index, origin: None })
    }
}

impl Source for Csv {
    fn count(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn entries<'a>(&'a self, _: &'a Fields) -> Result<Stream<'a, Entry>> {
        Ok(map_ahead(
            self.rows()?,
            |(_, row)| row.as_slice().len(),
            |(origin, row)| {
                let entry = self.entry(&row).context(origin.clone())?;
                Ok(Entry { origin: Some(origin), ..entry })
            },
        ))
    }
}

/// The commonest outside quotes in the first line, or a space if that line is numbers and spaces.
fn delimiter(text: &Text) -> Result<u8> {
    let mut start = Vec::new();
    text.read()?.take(SAMPLE_BYTES).read_to_end(&mut start)?;
    let start = String::from_utf8_lossy(&start);
    let line = start.trim_start_matches(['\r', '\n', ' ']).split(['\r', '\n']).next().unwrap_or("");
    if line.starts_with(['{', '[']) {
        bail!("it looks like JSON Lines: give --format jsonl");
    }
    let bare: String = line.split('"').step_by(2).collect();
    let count = |delimiter: &u8| bare.bytes().filter(|byte| byte == delimiter).count();
    // With decimal commas, a line of numbers has one comma more than it has delimiters.
    let score = |delimiter: &u8| count(delimiter) + usize::from(*delimiter != b',');
    let commonest = b",|;\t".iter().copied().filter(|one| count(one) > 0).max_by_key(score);
    let is_matrix = line.split_whitespace().next().is_some_and(|cell| parse_float(cell).is_ok());
    Ok(commonest.unwrap_or(if is_matrix { b' ' } else { b',' }))
}

fn records(text: &Text, delimiter: u8) -> Result<Stream<'static, (Origin, StringRecord)>> {
    if delimiter != b' ' {
        return text.records(delimiter);
    }
    // Any run of spaces is one delimiter.
    let split = |(origin, line): (_, String)| (origin, line.split_whitespace().collect());
    Ok(Box::new(text.lines()?.map(move |line| line.map(split))))
}

/// A first line of numbers is a vector, unless it is 0,1,2, as pandas names a matrix's columns.
fn is_header(cells: &[&str]) -> bool {
    let is_number = |cell: &&str| parse_float(&cell.replace(',', ".")).is_ok();
    !cells.iter().all(is_number)
        || numbered_columns(cells, None) == Some(0..cells.len()) && cells[0] == "0"
}

/// The one run of columns that are named like `v0`, `v1`, `v2`, with `prefix` if there is one.
fn numbered_columns(names: &[&str], prefix: Option<&str>) -> Option<Range<usize>> {
    let split = |name: &&str| {
        let stem = name.trim_end_matches(|c: char| c.is_ascii_digit());
        Some((stem.to_owned(), name[stem.len()..].parse::<usize>().ok()?))
    };
    let parts: Vec<_> = names.iter().map(split).collect();
    let follows = |a: &Option<(String, usize)>, b: &Option<(String, usize)>| matches!((a, b), (Some(a), Some(b)) if a.0 == b.0 && b.1.checked_sub(a.1) == Some(1));
    let (mut found, mut end) = (Vec::new(), 0);
    for run in parts.chunk_by(follows) {
        end += run.len();
        // A run must have every column of its stem, or the vector would lack some values.
        if let [Some((stem, 0 | 1)), _, ..] = run
            && parts.iter().flatten().filter(|(other, _)| other == stem).count() == run.len()
            && prefix.is_none_or(|prefix| [prefix, &format!("{prefix}_")].contains(&&stem[..]))
        {
            found.push(end - run.len()..end);
        }
    }
    found.pop().filter(|_| found.is_empty())
}
