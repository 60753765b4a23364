//! The lines of a text file, which may be gzipped, in UTF-8 or whatever its byte order mark says.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Error, Result, anyhow, ensure};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use flate2::read::MultiGzDecoder;

const MAX_LINE_BYTES: u64 = 4 << 20;

pub struct Lines {
    reader: BufReader<DecodeReaderBytes<Box<dyn Read + Send>, Vec<u8>>>,
    line: String,
    number: u64,
}

impl Lines {
    pub fn open(path: &Path) -> io::Result<Lines> {
        let mut bytes: Box<dyn Read + Send> = Box::new(File::open(path)?);
        if path.extension().is_some_and(|extension| extension == "gz") {
            bytes = Box::new(MultiGzDecoder::new(bytes));
        }
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        let reader = BufReader::with_capacity(1 << 20, text);
        Ok(Lines { reader, line: String::new(), number: 0 })
    }

    /// The number of the last line read, from 1.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The next line that isn't blank, trimmed.
    pub fn next(&mut self) -> Result<Option<&str>> {
        loop {
            self.line.clear();
            self.number += 1;
            let read = self.reader.by_ref().take(MAX_LINE_BYTES).read_line(&mut self.line);
            let length = read.with_context(|| format!("line {}", self.number))? as u64;
            ensure!(length < MAX_LINE_BYTES, "line {} is over {MAX_LINE_BYTES} bytes", self.number);
            if length == 0 {
                return Ok(None);
            }
            if !self.line.trim().is_empty() {
                return Ok(Some(self.line.trim()));
            }
        }
    }
}

/// An error from a parser that was given one line, and so would call it line 1.
pub fn within_line(error: impl Display) -> Error {
    anyhow!(error.to_string().replace(" at line 1 column ", " at column "))
}
