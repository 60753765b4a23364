//! Text files, which may be gzipped, in UTF-8 or whatever their byte order mark says.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::iter;
use std::path::Path;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::format::{open_regular, unpacking};
use super::quotes::{CheckedQuotes, SEVERAL_ROWS, may_be_several_rows};
use super::{Origin, Stream};

const MAX_LINE_BYTES: u64 = 4 << 20;
const BUFFER_BYTES: usize = 1 << 20;

/// Only one reading of it may be under way.
pub struct Text(File);

impl Text {
    pub fn open(path: &Path) -> Result<Text> {
        Ok(Text(open_regular(path)?))
    }

    pub fn new(file: File) -> Text {
        Text(file)
    }

    /// Its bytes from the start, as UTF-8.
    pub fn read(&self) -> Result<impl BufRead + Send + use<>> {
        let bytes = unpacking(self.0.try_clone()?)?;
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        Ok(BufReader::with_capacity(BUFFER_BYTES, text))
    }

    /// The lines that aren't blank, trimmed.
    pub(super) fn lines(&self) -> Result<Stream<'static, (Origin, String)>> {
        let lines = self.all_lines()?;
        Ok(Box::new(lines.filter(|line| !line.as_ref().is_ok_and(|(_, line)| line.is_empty()))))
    }

    /// Every line, trimmed.
    fn all_lines(&self) -> Result<Stream<'static, (Origin, String)>> {
        let (mut reader, mut line, mut number) = (self.read()?, String::new(), 0);
        let mut next = move || {
            line.clear();
            number += 1;
            let read = reader.by_ref().take(MAX_LINE_BYTES).read_line(&mut line);
            let length = read.context(Origin::Line(number))? as u64;
            ensure!(
                length < MAX_LINE_BYTES,
                "line {number} is over {MAX_LINE_BYTES} bytes: each row needs a line of its own"
            );
            if length == 0 {
                return Ok(None);
            }
            let has_bare_cr = line.trim().contains('\r');
            ensure!(!has_bare_cr, "line {number} ends in a bare CR: save it with LF or CRLF");
            Ok(Some((Origin::Line(number), line.trim().to_owned())))
        };
        Ok(Box::new(iter::from_fn(move || next().transpose())))
    }

    /// Its rows as CSV, but for those whose cells are all blank.
    pub(super) fn records(&self, delimiter: u8) -> Result<Stream<'static, (Origin, StringRecord)>> {
        let rows = self.all_records(delimiter)?;
        Ok(Box::new(rows.filter(|row| !row.as_ref().is_ok_and(|(_, row)| is_blank(row)))))
    }

    /// The first row of blank cells that stands between others, or before them if there is no header.
    pub(super) fn first_gap(
        &self,
        delimiter: u8,
        has_header: bool,
        width: usize,
    ) -> Result<Option<Origin>> {
        let (mut has_begun, mut gap) = (!has_header, None);
        for row in self.all_records(delimiter)? {
            let (origin, row) = row?;
            // One cell of spaces is a blank line. An empty one was quoted, or the parser had skipped it.
            let is_row = row.len() == width && (width > 1 || row.as_slice().is_empty());
            match is_blank(&row) {
                true => gap = gap.or((has_begun && is_row).then_some(origin)),
                false if gap.is_some() => return Ok(gap),
                false => has_begun = true,
            }
        }
        Ok(None)
    }

    fn all_records(&self, delimiter: u8) -> Result<Stream<'static, (Origin, StringRecord)>> {
        let text = CheckedQuotes::new(self.read()?, delimiter).take(0);
        let mut builder = ReaderBuilder::new();
        let mut reader =
            builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text);
        let (mut record, mut number) = (StringRecord::new(), 1);
        let mut next = move || {
            reader.get_mut().set_limit(MAX_LINE_BYTES);
            let read = reader.read_record(&mut record);
            // The parser's own count lags by a line where lines end in CRLF or CR.
            let origin = Origin::Line(number);
            number += 1 + record.as_slice().bytes().filter(|&byte| byte == b'\n').count() as u64;
            let has_read = match read {
                Err(error) if error.is_io_error() => return Err(error).context(origin),
                Err(_) => bail!("{origin} is not UTF-8: save the file as UTF-8"),
                Ok(has_read) => has_read,
            };
            ensure!(
                reader.get_ref().limit() > 0,
                "{origin} has a quote that is not closed, or is over {MAX_LINE_BYTES} bytes"
            );
            if !has_read {
                return Ok(None);
            }
            ensure!(!may_be_several_rows(&record, delimiter.into()), "{origin}: {SEVERAL_ROWS}");
            Ok(Some((origin, record.clone())))
        };
        Ok(Box::new(iter::from_fn(move || next().transpose())))
    }
}

fn is_blank(row: &StringRecord) -> bool {
    row.as_slice().trim().is_empty()
}

/// An error from a parser that was given one line, and so would call it line 1.
pub fn within_line(error: impl Display) -> Error {
    anyhow!(error.to_string().replace(" at line 1 column ", " at column "))
}
