//! CSV, with commas, semicolons or tabs, and matrices of numbers as `np.savetxt` writes them.
//!
//! Opening reads the whole file once, to find each column's type.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use cellsync_index::RawJson;
use csv::StringRecord;

use super::cells::{
    CellType, IdTally, Tally, has_brackets, list_json, list_len, parse_float, parse_list,
};
use super::fields::{UNNAMED_INDEX, check_distinct, check_rival, numbered_columns};
use super::parallel::map_ahead;
use super::quotes::{SEVERAL_ROWS, lines_of};
use super::two_readings::Spellings;
use super::{Entry, Fields, Origin, Source, Stream, Text};
use crate::console::note;

pub const DELIMITERS: &[u8] = b",|;\t";
/// The first line's start shows the delimiter.
const SAMPLE_BYTES: u64 = 64 << 10;
const SAMPLE_ROWS: usize = 1024;
/// A first line of 0,1,2 and so on could be a vector, if it were shorter than this.
const SURE_HEADER_COLUMNS: usize = 8;
/// Fewer whole numbers in a line or a column may be part of the vectors by chance.
const TELLING_RUN: u64 = 8;
const NAME_COLUMNS: &str = "name the columns in its first line, such as id,v0,v1 or v0,v1,v2";

pub struct Csv {
    text: Text,
    delimiter: u8,
    has_header: bool,
    width: usize,
    /// One column that holds lists, or a column for each value.
    vector: Vec<usize>,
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

enum Holds {
    Ids(IdTally),
    Text,
    Lists,
    /// An index with no name that gives no ids. Whole numbers there only count rows, and are left out.
    Labels {
        are_whole: bool,
    },
    Values(Box<Tally>),
}

impl Column {
    fn add(&mut self, row: &StringRecord, origin: &Origin) {
        let cell = &row[self.position];
        match &mut self.holds {
            Holds::Ids(tally) => tally.add(cell),
            Holds::Text | Holds::Lists => {}
            Holds::Labels { are_whole } => {
                *are_whole &= cell.trim().bytes().all(|it| it.is_ascii_digit())
            }
            Holds::Values(tally) => tally.add(cell, origin),
        }
    }

    fn json(&self, row: &StringRecord) -> Result<RawJson<'static>> {
        let cell = &row[self.position];
        let json = match &self.holds {
            Holds::Ids(tally) => Ok(RawJson::of(&tally.id(cell)?)?),
            Holds::Text | Holds::Labels { .. } => CellType::Text.json(cell),
            Holds::Lists => list_json(cell),
            Holds::Values(tally) => tally.kind().json(cell),
        };
        json.with_context(|| format!("the column {:?}", self.name))
    }
}

/// Whether a column has had only whole numbers, each unlike the one before.
struct IdLikeness {
    position: usize,
    previous: Option<f64>,
    is_alike: bool,
}

impl IdLikeness {
    fn of_column(position: usize) -> IdLikeness {
        IdLikeness { position, previous: None, is_alike: true }
    }

    fn add(&mut self, row: &StringRecord) {
        let value = number(&row[self.position]);
        self.is_alike &= value.is_some_and(|x| x.fract() == 0.0) && value != self.previous;
        self.previous = value;
    }
}

fn number(cell: &str) -> Option<f64> {
    cell.trim().parse().ok()
}

impl Csv {
    pub fn open(text: Text, fields: &Fields) -> Result<Csv> {
        let delimiter = delimiter(&text)?;
        let (_, first) = records(&text, delimiter)?.next().context("it has no rows")??;
        let mut names: Vec<&str> = first.iter().map(str::trim).collect();
        let (width, has_header) = (names.len(), is_header(&names)?);
        let (vector, columns) = Default::default();
        let mut csv =
            Csv { text, delimiter, has_header, width, vector, columns, index: None, rows: 0 };
        if has_header {
            names[0] = fields.without_comment_mark(&names).unwrap_or(names[0]);
            csv.name_columns(&names, fields)?;
            csv.check_rivals(&names, fields)?;
        } else {
            if let Some(name) = fields.list_fields().next() {
                bail!("it has no header, and so no column {name:?}, which --list-fields names");
            }
            let values = width - usize::from(names.last() == Some(&""));
            let unnamed = |position| Column { position, name: String::new(), holds: Holds::Text };
            (csv.vector, csv.columns) =
                ((0..values).collect(), (values..width).map(unnamed).collect());
        }
        let has_ids = csv.index.is_some() || has_header && fields.id(names.into_iter()).is_some();
        csv.survey(&first)?;
        csv.check_spellings()?;
        if !has_ids {
            csv.check_gaps()?;
        }
        Ok(csv)
    }

    fn name_columns(&mut self, names: &[&str], fields: &Fields) -> Result<()> {
        check_distinct(names.iter().copied().filter(|name| !name.is_empty()))?;
        if let Some(name) = fields.text_fields().find(|name| !names.contains(name)) {
            bail!("it has no column {name:?}, which --text-fields names");
        }
        if let Some(name) = fields.list_fields().find(|name| !names.contains(name)) {
            bail!("it has no column {name:?}, which --list-fields names");
        }
        if let Some(name) = fields.list_fields().find(|&it| fields.text_fields().any(|t| t == it)) {
            bail!("both --list-fields and --text-fields name the column {name:?}");
        }
        self.vector =
            fields.vector_columns(names).context("the first line must name the columns")?;
        let takes_index = fields.takes_index(names.iter().copied());
        let has_captures = fields.are_of_captures(names);
        for (position, &name) in names.iter().enumerate() {
            // pandas and R write the index first, with no name. Read back, it gets this one.
            let is_index = position == 0 && ["", "Unnamed: 0"].contains(&name);
            let name = if is_index { UNNAMED_INDEX } else { name };
            let is_order = name == "order" && fields.named_for_payload().all(|it| it != name);
            let column = |holds| Column { position, name: name.to_owned(), holds };
            if self.vector.contains(&position) {
                continue;
            } else if is_index && takes_index {
                self.index = Some(column(Holds::Ids(IdTally::new(fields.float_ids))));
            } else if fields.text_fields().any(|text| text == name)
                || name == "payload" && fields.json_payloads && fields.wants(name)
            {
                self.columns.push(column(Holds::Text));
            } else if fields.may_be_id(name) {
                self.columns.push(column(Holds::Ids(IdTally::new(fields.float_ids))));
            } else if fields.wants(name) && fields.list_fields().any(|list| list == name) {
                self.columns.push(column(Holds::Lists));
            } else if fields.wants(name) && is_index {
                self.columns.push(column(Holds::Labels { are_whole: true }));
            } else if has_captures && !is_index && (is_order || !fields.wants(name)) {
                // An `order` sorts as text, though it may be all digits.
                self.columns.push(column(Holds::Text));
            } else if fields.wants(name) {
                self.columns.push(column(Holds::Values(Box::default())));
            }
        }
        Ok(())
    }

    /// Looks in the first rows for lists that may be the vector, where numbered columns are taken.
    fn check_rivals(&self, names: &[&str], fields: &Fields) -> Result<()> {
        if !fields.is_vector_inferred(self.vector.len()) {
            return Ok(());
        }
        for (_, row) in self.rows()?.take(SAMPLE_ROWS).map_while(Result::ok) {
            for (name, cell) in names.iter().zip(&row) {
                let values = list_len(cell);
                if values > 0 {
                    check_rival(self.vector.len(), name, values)?;
                }
            }
        }
        Ok(())
    }

    /// Reads every row, to count them and to find each column's type.
    fn survey(&mut self, first: &StringRecord) -> Result<()> {
        let (mut is_index_counted, mut has_fractions) = (true, false);
        let mut starts_counted = false;
        let mut ends = [0, *self.vector.last().unwrap_or(&0)].map(IdLikeness::of_column);
        for row in self.rows()? {
            let (origin, row) = row.with_context(|| format!("row {}", self.rows))?;
            for column in self.columns.iter_mut().chain(&mut self.index) {
                column.add(&row, &origin);
                // A delimiter at the end of each line makes an empty column with no name.
                let is_lost = column.name.is_empty() && !row[column.position].trim().is_empty();
                ensure!(!is_lost, "{origin}: column {} has no name", column.position + 1);
            }
            self.check_strays(first, &row).context(origin)?;
            // The label 001 is no row's number.
            let is_plain = CellType::Missing.widened(&row[0]) == CellType::Number;
            is_index_counted &=
                is_plain && number(&row[0]) == Some(self.rows as f64) || row[0].is_empty();
            ends.iter_mut().for_each(|end| end.add(&row));
            let mut values = self.vector.iter().filter_map(|&at| number(&row[at]));
            has_fractions = has_fractions || values.any(|x| x.fract() != 0.0);
            starts_counted |= self.rows == 0 && self.numbers_columns(&row);
            self.rows += 1;
        }
        if has_fractions && self.has_header {
            ensure!(!starts_counted, "its second line numbers the columns: keep one header line");
        } else if has_fractions {
            let doubts = [
                (ends[0].is_alike, "its first column looks like ids"),
                (ends[1].is_alike && self.rows >= TELLING_RUN, "its last column looks like ids"),
                (starts_counted, "its first line numbers the columns"),
            ];
            if let Some((_, doubt)) = doubts.iter().find(|(is_raised, _)| *is_raised) {
                bail!("it has no header, and {doubt}: {NAME_COLUMNS}");
            }
        }
        for Column { name, holds, .. } in &self.columns {
            if let Holds::Values(tally) = holds {
                let or_json = if name == "payload" { " (--json-payloads reads JSON)" } else { "" };
                let checked = tally.check(self.delimiter);
                checked.with_context(|| format!("the column {name:?}{or_json}"))?;
                if let Some(cell) = tally.first_text_in_brackets() {
                    note(format!(
                        "the column {name:?} is read as text, since {cell:.40?} is not JSON: \
                         --list-fields reads Python's lists"
                    ));
                }
            }
        }
        self.columns.retain(|column| !column.name.is_empty());
        self.columns.retain(|column| !matches!(column.holds, Holds::Labels { are_whole: true }));
        self.index.take_if(|_| is_index_counted);
        Ok(())
    }

    /// Reads the file again if a column may spell one number in two ways, as that takes memory.
    fn check_spellings(&self) -> Result<()> {
        let may_merge =
            |it: &&Column| matches!(&it.holds, Holds::Values(tally) if tally.may_merge());
        let doubted = self.columns.iter().filter(may_merge);
        let mut doubted = Vec::from_iter(doubted.map(|column| (column, Spellings::default())));
        if doubted.is_empty() {
            return Ok(());
        }
        for row in self.rows()? {
            let (origin, row) = row?;
            for (Column { position, name, .. }, spellings) in &mut doubted {
                let added = spellings.add(row[*position].trim());
                added.with_context(|| format!("the column {name:?}: {origin}"))?;
            }
        }
        Ok(())
    }

    /// Where ids go by the rows' order, a row that was passed over would shift all that follow.
    fn check_gaps(&self) -> Result<()> {
        match self.text.first_gap(self.delimiter, self.has_header, self.width)? {
            Some(origin) => bail!(
                "{origin}: the vector is missing, and the later rows' ids depend on whether this \
                 is a row: remove it, or give the rows a column `id`"
            ),
            None => Ok(()),
        }
    }

    /// Whether a row's vector counts from 0 or 1, as a header would.
    fn numbers_columns(&self, row: &StringRecord) -> bool {
        let counts_from = |start: u32| {
            self.vector.iter().zip(start..).all(|(&at, next)| number(&row[at]) == Some(next.into()))
        };
        self.vector.len() as u64 >= TELLING_RUN && (counts_from(0) || counts_from(1))
    }

    /// Refuses a row that is the `first` line's header again, or has other rows inside a quote.
    fn check_strays(&self, first: &StringRecord, row: &StringRecord) -> Result<()> {
        // Files that were joined may each have begun with a byte order mark.
        let cells = row.iter().map(|cell| cell.trim_start_matches('\u{feff}'));
        ensure!(!(self.has_header && cells.eq(first)), "it repeats the header: remove it");
        let last = self.vector.iter().max();
        // Beside a list in brackets, a line of bare numbers is a part of that list or of a text.
        let is_alike =
            |line: &StringRecord, last| has_brackets(&line[last]) || !has_brackets(&row[last]);
        let has_vector = |line: &&StringRecord| {
            last.is_some_and(|&last| last < line.len() && is_alike(line, last))
                && self.vector_of(line).is_ok_and(|vector| vector.len() > 1)
        };
        ensure!(
            lines_of(row, self.delimiter.into()).iter().filter(has_vector).count() < 2,
            "{SEVERAL_ROWS}"
        );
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

    fn vector_of(&self, row: &StringRecord) -> Result<Vec<f32>> {
        match &self.vector[..] {
            &[list] => parse_list(&row[list]),
            values => values.iter().map(|&at| parse_float(&row[at])).collect(),
        }
    }

    fn entry(&self, row: &StringRecord) -> Result<Entry> {
        let vector = self.vector_of(row)?;
        let field = |column: &Column| Ok((column.name.clone(), column.json(row)?));
        let fields = self.columns.iter().map(field).collect::<Result<_>>()?;
        let index = self.index.as_ref().map(|index| index.json(row)).transpose()?;
        Ok(Entry { vector, fields, index, ..Entry::default() })
    }
}

impl Source for Csv {
    fn count(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn is_table(&self) -> bool {
        true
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
    let commonest = DELIMITERS.iter().copied().filter(|one| count(one) > 0).max_by_key(score);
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

/// A first line that is mostly numbers is a vector, unless it is how pandas names a matrix's columns.
fn is_header(cells: &[&str]) -> Result<bool> {
    let numbers = cells.iter().filter(|cell| parse_float(&cell.replace(',', ".")).is_ok()).count();
    let is_counted =
        |run: &Vec<usize>| cells[run[0]] == "0" && run.len() == numbers && run.is_sorted();
    if numbered_columns(cells, Some("")).is_some_and(|run| is_counted(&run)) {
        let has_names = cells.iter().any(|cell| ["", "id"].contains(cell));
        ensure!(
            has_names || numbers >= SURE_HEADER_COLUMNS,
            "its first line could be a header or a vector: {NAME_COLUMNS}"
        );
        return Ok(true);
    }
    Ok(2 * numbers <= cells.len())
}
