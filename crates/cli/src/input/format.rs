//! Finds out what kind of file it was given, and opens it or says what to do with it.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use flate2::bufread::MultiGzDecoder;

use super::csv::Csv;
use super::jsonl::Jsonl;
use super::npy::{Array, Npy};
use super::npz::Npz;
use super::parquet::Parquet;
use super::vecs::{Element, Vecs};
use super::{Fields, Source, Text};

const GZIP: &[u8] = b"\x1f\x8b\x08";
const BUFFER_BYTES: usize = 1 << 20;

/// Formats that are not read, by their first bytes.
const UNREAD: [(&[u8], &str); 15] = [
    (b"\x89HDF", "HDF5: save its matrix as .npy, with np.save(OUT, h5py.File(FILE)[NAME])"),
    (b"ARROW1", "Arrow (Feather): save it as Parquet, with pd.read_feather(FILE).to_parquet(OUT)"),
    (b"\xff\xff\xff\xff", "an Arrow stream: save its table as Parquet"),
    (b"\x80\x02\x8a", "PyTorch's: save it as .npy, with np.save(OUT, torch.load(FILE))"),
    (b"\x80\x04\x95", "a Python pickle: load it, and save it as .npy or Parquet"),
    (b"\x80\x05\x95", "a Python pickle: load it, and save it as .npy or Parquet"),
    (b"SQLite format", "an SQLite database: export its table as CSV or Parquet"),
    (b"Obj\x01", "Avro: save it as Parquet"),
    (b"MATLAB", "MATLAB's: save its matrix as .npy, with scipy.io.loadmat and np.save"),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook: save it as CSV"),
    (b"\x28\xb5\x2f\xfd", "packed with Zstandard: unpack it, with zstd -d"),
    (b"\xfd7zXZ", "packed with xz: unpack it, with xz -d"),
    (b"BZh9", "packed with bzip2: unpack it, with bzip2 -d"),
    (b"7z\xbc\xaf", "a 7-Zip archive: unpack it"),
    (b"version https://git-lfs", "a Git LFS pointer: fetch the file itself, with git lfs pull"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Npy,
    Npz,
    #[value(alias = "pq")]
    Parquet,
    #[value(aliases = ["ndjson", "json"])]
    Jsonl,
    #[value(aliases = ["tsv", "txt"])]
    Csv,
    Fvecs,
    Bvecs,
    Ivecs,
}

impl Format {
    /// The format that a file's first bytes prove it to be, if any.
    pub fn by_content(path: &Path) -> Result<Option<Format>> {
        let mut start = Vec::new();
        content(path)?.take(32).read_to_end(&mut start).context("it is damaged, or is cut off")?;
        if let Some((_, what)) = UNREAD.iter().find(|(magic, _)| start.starts_with(magic)) {
            bail!("it is {what}");
        }
        let read: [(&[u8], _); _] =
            [(b"\x93NUMPY", Format::Npy), (b"PK\x03\x04", Format::Npz), (b"PAR1", Format::Parquet)];
        Ok(read.into_iter().find(|(magic, _)| start.starts_with(magic)).map(|(_, format)| format))
    }

    fn by_name(path: &Path) -> Result<Format> {
        match &extension(path)[..] {
            "ivecs" => bail!(
                "an .ivecs file usually lists each query's true neighbours: import the .fvecs \
                 file beside it, or give --format ivecs if these integers are vectors"
            ),
            "safetensors" => bail!(
                "it is safetensors: save its matrix as .npy, with safetensors.numpy and np.save"
            ),
            "tar" | "tgz" => bail!("it is a tar archive: unpack it"),
            other => clap::ValueEnum::from_str(other, true).ok().context(
                "it is not .npy, .npz or Parquet, and its name doesn't end in .jsonl, .csv, \
                 .fvecs or .bvecs: give --format if it is one of those, or else save it as one",
            ),
        }
    }
}

/// Opens a file of vectors, or a folder of Parquet files.
pub(super) fn open(path: &Path, given: Option<Format>, fields: &Fields) -> Result<Box<dyn Source>> {
    let vecs = |element| Vecs::open(seekable(path)?, element);
    let format = match path.is_dir() {
        true => Format::Parquet,
        false => Format::by_content(path)?.or(given).map_or_else(|| Format::by_name(path), Ok)?,
    };
    ensure!(
        format == Format::Csv || fields.list_fields().next().is_none(),
        "--list-fields is for CSV: in other formats, save the lists as lists"
    );
    ensure!(
        format == Format::Csv || fields.text_fields().all(|name| name == "payload"),
        "--text-fields is for CSV, and in other formats only for the field `payload`"
    );
    Ok(match format {
        Format::Npy => Box::new(Npy::new(Array::open(seekable(path)?)?)?),
        Format::Npz => Box::new(Npz::open(seekable(path)?, fields)?),
        Format::Parquet if path.is_dir() => Box::new(Parquet::open_folder(path, fields)?),
        Format::Parquet => Box::new(Parquet::open(seekable(path)?, fields)?),
        Format::Jsonl => Box::new(Jsonl::open(Text::open(path)?)?),
        Format::Csv => Box::new(Csv::open(Text::open(path)?, fields)?),
        Format::Fvecs => Box::new(vecs(Element::Float)?),
        Format::Bvecs => Box::new(vecs(Element::Byte)?),
        Format::Ivecs => Box::new(vecs(Element::Integer)?),
    })
}

/// A name's extension in lower case, apart from any `.gz`.
pub fn extension(path: &Path) -> String {
    let name = path.to_string_lossy().to_lowercase();
    let name = Path::new(name.trim_end_matches(".gz"));
    name.extension().unwrap_or_default().to_string_lossy().into_owned()
}

pub fn open_regular(path: &Path) -> Result<File> {
    ensure!(path.metadata()?.is_file(), "it must be a regular file, which can be read twice");
    Ok(File::open(path)?)
}

/// Leaves the file at its start.
fn is_gzipped(mut file: &File) -> io::Result<bool> {
    let mut start = Vec::new();
    file.rewind()?;
    file.take(GZIP.len() as u64).read_to_end(&mut start)?;
    file.rewind()?;
    Ok(start == GZIP)
}

/// A file's bytes from its start, unpacked if it is gzipped.
pub fn unpacking(file: File) -> io::Result<Box<dyn Read + Send>> {
    if is_gzipped(&file)? {
        return Ok(Box::new(MultiGzDecoder::new(BufReader::with_capacity(BUFFER_BYTES, file))));
    }
    Ok(Box::new(file))
}

fn content(path: &Path) -> Result<impl Read> {
    Ok(unpacking(open_regular(path)?)?)
}

/// The file itself, or an unpacked copy if it is gzipped.
pub fn seekable(path: &Path) -> Result<File> {
    let file = open_regular(path)?;
    if is_gzipped(&file)? { temporary_copy(unpacking(file)?) } else { Ok(file) }
}

/// The copy has no name, so it is gone once the command ends in any way.
pub fn temporary_copy(mut bytes: impl Read) -> Result<File> {
    let mut copy = || {
        let mut file = io::BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile()?);
        io::copy(&mut bytes, &mut file)?;
        file.rewind()?;
        io::Result::Ok(file.into_inner()?)
    };
    copy().context("cannot unpack it into TMPDIR")
}
