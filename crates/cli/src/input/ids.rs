//! The file that `--ids` names: lines of text, a CSV column or a .npy array.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use super::cells::{FloatIds, IdTally};
use super::fields::{check_distinct, id_text};
use super::format::{Format, extension, seekable};
use super::npy::Array;
use super::{Origin, Stream, Text};

/// The first lines show how the file was saved.
const SAMPLE_LINES: usize = 1000;
/// Of several in one file, the earliest here heads the ids.
const HEADERS: [&str; 4] = ["id", "# id", "ids", "_id"];

pub enum Ids {
    Array(Array),
    Text { text: Text, layout: Layout, tally: IdTally },
}

#[derive(Clone, Copy, Default)]
pub struct Layout {
    /// With none, each line is taken as it stands.
    delimiter: Option<u8>,
    columns: usize,
    column: usize,
    has_header: bool,
}

impl Ids {
    pub fn open(path: &Path, has_header: bool, floats: Option<FloatIds>) -> Result<Ids> {
        match Format::by_content(path)? {
            Some(Format::Npy) => return Ok(Ids::Array(Array::open(seekable(path)?)?)),
            Some(_) => bail!("ids must be in a text, CSV or .npy file"),
            None => {}
        }
        let text = Text::open(path)?;
        let is_csv = ["csv", "tsv"].contains(&&extension(path)[..]);
        let layout = Layout::of(&text, is_csv, has_header)?;
        let mut tally = IdTally::new(floats);
        for cell in layout.cells(&text)? {
            tally.add(&cell?.1);
        }
        Ok(Ids::Text { text, layout, tally })
    }

    pub(super) fn read(&self) -> Result<Stream<'_, String>> {
        Ok(match self {
            Ids::Array(array) => {
                Box::new(array.id_column().context("--ids")?.map(|id| id_text(&id?.0)))
            }
            Ids::Text { text, layout, tally } => Box::new(
                layout
                    .cells(text)?
                    .map(|cell| cell.and_then(|(origin, cell)| tally.id(&cell).context(origin))),
            ),
        })
    }
}

impl Layout {
    fn of(text: &Text, is_csv: bool, has_header: bool) -> Result<Layout> {
        let lines = text.lines()?.take(SAMPLE_LINES).map(|line| Ok(line?.1));
        let lines = lines.collect::<Result<Vec<_>>>()?;
        let Some(first) = lines.first() else { return Ok(Layout::default()) };
        let all_start_with = |start: &str| lines.iter().all(|line| line.starts_with(start));
        ensure!(!all_start_with("b'"), "it holds Python's bytes, such as b'x': save them as str");
        if all_start_with("{\"") || first == "[" || first.starts_with("[\"") {
            bail!("it is JSON: put each id on a line by itself, as `jq -r` does");
        }
        let is_in_all = |&delimiter: &u8| {
            // Trimming takes the tab from a header whose first name is empty.
            let skipped = usize::from(delimiter == b'\t' && lines.len() > 1);
            lines[skipped..].iter().all(|line| line.as_bytes().contains(&delimiter))
        };
        let delimiter = match b"\t,;".iter().copied().find(is_in_all) {
            None => (is_csv || has_quoted_line(text)?).then_some(b','),
            found => found,
        };
        let Some(delimiter) = delimiter else {
            id_column(&[first], has_header)?;
            return Ok(Layout { has_header, ..Layout::default() });
        };

        let (_, header) = text.records(delimiter)?.next().context("it has no ids")??;
        let column = id_column(&Vec::from_iter(&header), has_header)?;
        Ok(Layout { delimiter: Some(delimiter), columns: header.len(), column, has_header })
    }

    fn cells(self, text: &Text) -> Result<impl Iterator<Item = Result<(Origin, String)>> + use<>> {
        let cells = match self.delimiter {
            None => text.lines()?,
            Some(delimiter) => Box::new(text.records(delimiter)?.map(move |row| {
                let (origin, row) = row?;
                let (columns, usual) = (row.len(), self.columns);
                ensure!(columns == usual, "{origin} has {columns} columns, and the first {usual}");
                Ok((origin, row[self.column].to_owned()))
            })),
        };
        Ok(cells.skip(self.has_header.into()))
    }
}

/// Writers of CSV quote only the ids that need it, and the first of those may come at any line.
fn has_quoted_line(text: &Text) -> Result<bool> {
    for line in text.lines()? {
        let (_, line) = line?;
        if line.starts_with('"') && line.ends_with('"') {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Which of the `first` line's cells heads the ids, or is one.
fn id_column(first: &[&str], has_header: bool) -> Result<usize> {
    let names = || first.iter().map(|name| name.trim());
    // As in a table, `id` goes before `ID`: lower case sorts last.
    let spelt = |header: &str| names().filter(|name| name.eq_ignore_ascii_case(header)).max();
    let heading = HEADERS.into_iter().find_map(spelt);
    check_distinct(names().filter(|&name| Some(name) == heading))?;
    match (names().position(|name| Some(name) == heading), has_header, first.len()) {
        (Some(column), true, _) => Ok(column),
        (None, false, 1) => Ok(0),
        (Some(_), false, _) => bail!("its first line is a heading: leave out --no-ids-heading"),
        (None, true, 1) => bail!(
            "it starts with {:.40?}: make its first line `id`, or give --no-ids-heading if that is \
             the first id",
            first[0]
        ),
        (None, _, columns) => bail!(
            "it has {columns} columns: name the ids' column `id` in a first line, or put each id in \
             quotes if the delimiter is part of it"
        ),
    }
}
