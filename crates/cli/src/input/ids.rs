//! The file that `--ids` names: lines of text, a CSV column or a .npy array.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;

use super::cells::IdTally;
use super::fields::id_text;
use super::format::{Format, extension, seekable};
use super::npy::Array;
use super::{Origin, Stream, Text};

/// The first lines show how the file was saved.
const SAMPLE_LINES: usize = 1000;
const HEADERS: [&str; 4] = ["id", "ids", "_id", "# id"];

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
    pub fn open(path: &Path) -> Result<Ids> {
        match Format::by_content(path)? {
            Some(Format::Npy) => return Ok(Ids::Array(Array::open(seekable(path)?)?)),
            Some(_) => bail!("ids must be in a text, CSV or .npy file"),
            None => {}
        }
        let text = Text::open(path)?;
        let layout = Layout::of(&text, ["csv", "tsv"].contains(&&extension(path)[..]))?;
        if !layout.has_header {
            check_gaps(&text)?;
        }
        let mut tally = IdTally::default();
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
    fn of(text: &Text, is_csv: bool) -> Result<Layout> {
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
        let is_quoted = lines.iter().any(|line| line.starts_with('"') && line.ends_with('"'));
        let single = (is_csv || is_quoted).then_some(b',');
        let Some(delimiter) = b"\t,;".iter().copied().find(is_in_all).or(single) else {
            return Ok(Layout { has_header: is_header(first), ..Layout::default() });
        };

        let rows = text.records(delimiter)?.take(SAMPLE_LINES).map(|row| Ok(row?.1));
        let rows = rows.collect::<Result<Vec<_>>>()?;
        let header = rows.first().context("it has no ids")?;
        let (column, has_header) = match (header.iter().position(is_header), header.len()) {
            (Some(column), _) => (column, true),
            (None, 1) => (0, false),
            // pandas writes a series as its index and its values. The index has no name.
            (None, 2) if header[0].is_empty() => (1, true),
            (None, 2) if is_counted(&rows) => (1, false),
            (None, columns) => bail!(
                "it has {columns} columns: name the ids' column `id` in a first line, or put each \
                 id in quotes if the {:?} is part of it",
                char::from(delimiter)
            ),
        };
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

/// Refuses a blank line that may be a missing id. The count of ids would show that, unless a heading
/// that is taken for an id makes up for it, and then each id above it goes to the next row.
fn check_gaps(text: &Text) -> Result<()> {
    let has_digits = |line: Result<(_, String)>| Ok(line?.1.contains(|c: char| c.is_ascii_digit()));
    let starts = text.lines()?.take(2).map(has_digits).collect::<Result<Vec<_>>>()?;
    let (mut has_begun, mut gap) = (false, None);
    for line in text.all_lines()? {
        let (origin, line) = line?;
        let is_blank = line.chars().all(|c| c.is_whitespace() || "\",;".contains(c));
        has_begun |= !is_blank;
        gap = gap.or((has_begun && is_blank).then_some(origin));
        // Editors leave empty lines at the end, so those count only if the first line stands out.
        if let Some(origin) = gap.as_ref().filter(|_| !line.is_empty() || starts == [false, true]) {
            bail!(
                "{origin} has no id, and other rows' ids depend on whether it is a row: fill it in \
                 or remove it. If the first line is a heading, make it `id`"
            );
        }
    }
    Ok(())
}

fn is_header(cell: &str) -> bool {
    HEADERS.iter().any(|name| name.eq_ignore_ascii_case(cell.trim()))
}

/// Whether the first column just numbers the rows.
fn is_counted(rows: &[StringRecord]) -> bool {
    rows.iter().enumerate().all(|(number, row)| row[0] == number.to_string())
}
