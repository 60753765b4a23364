//! .fvecs, .bvecs and .ivecs: each row is a little-endian length, then that many values.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::iter;

use anyhow::{Context, Result, ensure};
use cellsync_codec::DIMS;

use super::{Entry, Fields, Source, Stream};

#[derive(Clone, Copy)]
pub enum Element {
    Float,
    Byte,
    Integer,
}

impl Element {
    fn bytes(self) -> usize {
        if matches!(self, Element::Byte) { 1 } else { 4 }
    }
}

pub struct Vecs {
    file: File,
    element: Element,
    /// By the file's length, if its rows are like the first.
    rows: u64,
}

impl Vecs {
    pub fn open(file: File, element: Element) -> Result<Vecs> {
        let first = read_row(&mut BufReader::new(&file), element).context("row 0")?;
        let row_bytes = 4 + first.map_or(0, |row| row.len()) * element.bytes();
        Ok(Vecs { rows: file.metadata()?.len() / row_bytes as u64, file, element })
    }
}

impl Source for Vecs {
    fn count(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn entries<'a>(&'a self, _: &'a Fields) -> Result<Stream<'a, Entry>> {
        let mut reader = BufReader::with_capacity(1 << 20, &self.file);
        reader.rewind()?;
        let rows = iter::from_fn(move || read_row(&mut reader, self.element).transpose());
        Ok(Box::new(rows.map(|row| Ok(Entry { vector: row?, ..Entry::default() }))))
    }
}

fn read_row(reader: &mut impl BufRead, element: Element) -> Result<Option<Vec<f32>>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; 4];
    reader.read_exact(&mut length).context("the file is cut off")?;
    let dim = u32::from_le_bytes(length) as usize;
    ensure!(DIMS.contains(&dim), "it claims {dim} values, but must have {DIMS:?}");
    let mut bytes = vec![0; dim * element.bytes()];
    reader.read_exact(&mut bytes).context("the file is cut off")?;
    let words = bytes.as_chunks().0.iter().copied();
    let row: Vec<f32> = match element {
        Element::Float => words.map(f32::from_le_bytes).collect(),
        Element::Integer => words.map(|word| i32::from_le_bytes(word) as f32).collect(),
        Element::Byte => bytes.iter().map(|&byte| byte.into()).collect(),
    };
    // Read as floats, integers of up to 2^28 are this small.
    let are_integers = row.iter().all(|x| x.abs() < 1e-29) && row.iter().any(|&x| x != 0.0);
    ensure!(!are_integers, "it holds integers, as an .ivecs file does: give --format ivecs");
    Ok(Some(row))
}
