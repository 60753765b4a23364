//! Real embeddings, from a folder with `base.npy` and held-out `queries.npy`.

use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::clusters::jitter;
use super::{FIRST_QUERY, Vectors, normalize};

/// How far a row past the end of the file lies from the row that it is made from.
const VARIATION: f32 = 0.6;

/// The rows of two files. Past the end of one, its rows come round again, each moved a little.
pub struct Files {
    base: Matrix,
    queries: Matrix,
}

impl Files {
    /// Opens the files in `folder`, as `tools/embeddings` writes them.
    pub fn open(folder: &Path) -> Result<Files> {
        let open = |name| {
            let path = folder.join(name);
            Matrix::open(&path).with_context(|| format!("can't use {}", path.display()))
        };
        let (base, queries) = (open("base.npy")?, open("queries.npy")?);
        ensure!(base.dim == queries.dim, "base.npy and queries.npy differ in their dimensions");
        Ok(Files { base, queries })
    }

    /// How many stored rows are real.
    pub fn base_rows(&self) -> u64 {
        self.base.rows
    }

    /// How many queries are real.
    pub fn query_rows(&self) -> u64 {
        self.queries.rows
    }
}

impl Vectors for Files {
    fn dim(&self) -> usize {
        self.base.dim
    }

    fn fill(&self, row: u64, out: &mut [f32]) {
        let (matrix, index) = match row.checked_sub(FIRST_QUERY) {
            Some(index) => (&self.queries, index),
            None => (&self.base, row),
        };
        matrix.read(index % matrix.rows, out);
        if index >= matrix.rows {
            normalize(out);
            jitter(out, VARIATION, &mut ChaCha8Rng::seed_from_u64(row));
        }
    }
}

struct Matrix {
    file: File,
    start: u64,
    rows: u64,
    dim: usize,
}

impl Matrix {
    fn open(path: &Path) -> Result<Matrix> {
        let mut file = File::open(path)?;
        let header = npyz::NpyHeader::from_reader(&mut file)?;
        let plain = header.dtype().descr() == "'<f4'" && header.order() == npyz::Order::C;
        let (true, &[rows @ (1..), dim @ (1..)]) = (plain, header.shape()) else {
            bail!("it must hold rows of float32");
        };
        let start = file.stream_position()?;
        let room = (file.metadata()?.len() - start) / size_of::<f32>() as u64;
        ensure!(room / dim >= rows, "it is cut off");
        Ok(Matrix { file, start, rows, dim: dim as usize })
    }

    fn read(&self, row: u64, out: &mut [f32]) {
        let offset = self.start + row * size_of_val(out) as u64;
        let read = self.file.read_exact_at(bytemuck::cast_slice_mut(out), offset);
        read.expect("the file was whole when it was opened");
    }
}
