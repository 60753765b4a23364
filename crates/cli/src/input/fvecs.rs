//! The .fvecs format: each row is a little-endian length, then that many float32 values.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, ensure};
use cellsync_codec::DIMS;

use super::{Entry, Fields, Source};

pub struct Fvecs(BufReader<File>);

impl Fvecs {
    pub fn new(file: File) -> Fvecs {
        Fvecs(BufReader::with_capacity(1 << 20, file))
    }
}

impl Source for Fvecs {
    fn next(&mut self, fields: &mut Fields) -> Result<Option<Entry>> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut length = [0; 4];
        self.0.read_exact(&mut length).context("the file is cut off")?;
        let dim = u32::from_le_bytes(length) as usize;
        ensure!(DIMS.contains(&dim), "it claims {dim} values, but must have {DIMS:?}");
        let mut bytes = vec![0; 4 * dim];
        self.0.read_exact(&mut bytes).context("the file is cut off")?;
        let vector = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
        fields.entry(vector, Default::default()).map(Some)
    }
}
