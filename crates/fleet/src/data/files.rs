//! Real embeddings, from a folder with `base.npy`, held-out `queries.npy` and any other kinds of
//! query as `kinds/NAME.npy`.

use std::fs::{self, File};
use std::io::{ErrorKind, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::clusters::jitter;
use super::{Kind, Vectors, normalize};

/// How far a row past the end of the file lies from the row that it is made from.
const VARIATION: f32 = 0.6;

/// The rows of those files. Past the end of one, its rows come round again, each moved a little.
pub struct Files {
    base: Matrix,
    /// By the number of their kind.
    queries: Vec<(String, Matrix)>,
}

impl Files {
    /// Opens the files in `folder`, as `tools/embeddings` writes them.
    pub fn open(folder: &Path) -> Result<Files> {
        let open = |name: &str| {
            let path = folder.join(name);
            Matrix::open(&path).with_context(|| format!("can't use {}", path.display()))
        };
        let (base, mut queries) = (open("base.npy")?, Vec::new());
        let others = kind_names(&folder.join("kinds")).context("can't list the kinds of query")?;
        let others = others.into_iter().map(|name| (format!("kinds/{name}.npy"), name));
        for (file, name) in
            [("queries.npy".into(), Kind::HELD_OUT.into())].into_iter().chain(others)
        {
            let matrix = open(&file)?;
            ensure!(base.dim == matrix.dim, "base.npy and {file} differ in their dimensions");
            queries.push((name, matrix));
        }
        Ok(Files { base, queries })
    }

    /// How many stored rows are real.
    pub fn base_rows(&self) -> u64 {
        self.base.rows
    }
}

impl Vectors for Files {
    fn dim(&self) -> usize {
        self.base.dim
    }

    fn kinds(&self) -> Vec<Kind> {
        let kinds = self.queries.iter().enumerate();
        kinds.map(|(number, (name, matrix))| Kind::new(number, name, matrix.rows)).collect()
    }

    fn fill(&self, row: u64, out: &mut [f32]) {
        let (matrix, index) = match Kind::locate(row) {
            Some((kind, index)) => (&self.queries[kind].1, index),
            None => (&self.base, row),
        };
        matrix.read(index % matrix.rows, out);
        if index >= matrix.rows {
            normalize(out);
            jitter(out, VARIATION, &mut ChaCha8Rng::seed_from_u64(row));
        }
    }
}

/// The kinds in a folder that need not exist. `queries.npy` already has the held-out one.
fn kind_names(folder: &Path) -> Result<Vec<String>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut names = Vec::new();
    for entry in entries {
        let file = entry?.file_name();
        let name = file.to_str().and_then(|file| file.strip_suffix(".npy"));
        let is_queries = |name: &&str| !name.ends_with(".truth") && *name != Kind::HELD_OUT;
        names.extend(name.filter(is_queries).map(str::to_owned));
    }
    names.sort();
    Ok(names)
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
