//! The check of a CSV file's quotes.
//!
//! The CSV library accepts any bytes. It drops a quote that is out of place, and takes one that is
//! never closed as the rest of the file.

use std::io::{self, BufRead, Read};

use csv::StringRecord;

use super::cells::list_len;

pub const SEVERAL_ROWS: &str = "it opens a quote, and the lines up to its end could be one row or \
    several: if the quote marks are text, save the file with quoting, and otherwise as Parquet or \
    JSON Lines";
const LINE_ENDS: [char; 2] = ['\n', '\r'];

/// Passes text on up to its first quote that is out of place, and then fails.
pub struct CheckedQuotes<R> {
    text: R,
    delimiter: u8,
    place: Place,
}

/// Where in a cell the next byte is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Start,
    AfterSpaces,
    Bare,
    Quoted,
    /// The quote ends the cell, unless another follows.
    AfterQuote,
    Closed,
}

impl Place {
    fn after(self, byte: u8, delimiter: u8) -> Result<Place, &'static str> {
        use Place::*;
        Ok(match (self, byte) {
            (Quoted, b'"') => AfterQuote,
            (Quoted, _) | (Start | AfterQuote, b'"') => Quoted,
            _ if byte == delimiter || byte == b'\n' || byte == b'\r' => Start,
            (AfterQuote | Closed, b' ' | b'\t') => Closed,
            (AfterQuote | Closed, _) => {
                return Err(
                    "a cell goes on after its closing quote: save the file with such cells in \
                     quotes, and each quote in them doubled (in Spark, with the option escape='\"')",
                );
            }
            // Files with tabs are often written with no quoting at all.
            (Start | AfterSpaces, b' ') if delimiter != b'\t' => AfterSpaces,
            (AfterSpaces, b'"') => {
                return Err(
                    "a space before a quote leaves it unclear whether the quote is part of \
                            the text: save the file with no space after each delimiter",
                );
            }
            _ => Bare,
        })
    }
}

impl<R> CheckedQuotes<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        CheckedQuotes { text, delimiter, place: Place::Start }
    }
}

impl<R: BufRead> Read for CheckedQuotes<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let bytes = self.text.fill_buf()?;
        if bytes.is_empty() && self.place == Place::Quoted {
            return Err(io::Error::other("a quote is not closed"));
        }
        let mut passed = 0;
        for &byte in bytes.iter().take(out.len()) {
            match self.place.after(byte, self.delimiter) {
                Ok(place) => self.place = place,
                Err(cause) if passed == 0 => return Err(io::Error::other(cause)),
                // The rows before it are parsed first, so that the error names the right one.
                Err(_) => break,
            }
            passed += 1;
        }
        out[..passed].copy_from_slice(&bytes[..passed]);
        self.text.consume(passed);
        Ok(passed)
    }
}

/// The rows that a row of several lines would be, if the quotes around them were just text.
pub fn lines_of(row: &StringRecord, delimiter: char) -> Vec<StringRecord> {
    if !row.as_slice().contains(LINE_ENDS) {
        return Vec::new();
    }
    let mut lines = vec![StringRecord::new()];
    for cell in row {
        for (number, piece) in cell.split(LINE_ENDS).enumerate() {
            lines.extend((number > 0).then(StringRecord::new));
            let line = lines.last_mut().expect("there is a line");
            // A delimiter within any other cell is there by right, as that cell is quoted.
            line.extend(piece.split(|c| c == delimiter && piece.len() < cell.len()));
        }
    }
    lines.retain(|line| line.len() > 1 || !line.as_slice().is_empty());
    lines
}

/// Whether a row spans lines that would each be a whole row, with a list of numbers wherever it has one.
pub fn may_be_several_rows(row: &StringRecord, delimiter: char) -> bool {
    let lines = lines_of(row, delimiter);
    let is_whole = |line: &StringRecord| {
        line.len() == row.len()
            && row.iter().zip(line).all(|(cell, piece)| list_len(cell) == 0 || list_len(piece) > 0)
    };
    row.len() > 1 && lines.len() > 1 && lines.iter().all(is_whole)
}
