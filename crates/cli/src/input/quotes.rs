//! The check of a CSV file's quotes.
//!
//! The CSV library accepts any bytes. It drops a quote that is out of place, and takes one that is
//! never closed as the rest of the file.

use std::io::{self, BufRead, Read};

use csv::StringRecord;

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

/// Whether a row spans lines that would each be a whole row, if its quotes were just text.
pub fn may_be_several_rows(row: &StringRecord, delimiter: char) -> bool {
    if row.len() < 2 || !row.as_slice().contains(['\n', '\r']) {
        return false;
    }
    let text = Vec::from_iter(row).join(&delimiter.to_string());
    let lines = Vec::from_iter(text.split(['\n', '\r']).filter(|line| !line.is_empty()));
    lines.len() > 1 && lines.iter().all(|line| line.split(delimiter).count() == row.len())
}
