//! NumPy's .npy format: a matrix of floats or integers, in either byte order and either layout.

use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use cellsync_codec::DIMS;
use half::f16;
use npyz::{DType, Endianness, NpyHeader, Order, TypeChar};

use super::{Entry, Fields, Source};

/// Rows are read this much at a time, which for a column-major file is one read for each column.
const BLOCK_BYTES: usize = 8 << 20;

/// Turns little-endian values into floats.
type Decode = fn(&[u8]) -> Vec<f32>;

pub struct Npy {
    file: File,
    data_offset: u64,
    rows: u64,
    dim: usize,
    order: Order,
    value_bytes: usize,
    big_endian: bool,
    decode: Decode,
    next_row: u64,
    block: std::vec::IntoIter<Vec<f32>>,
}

impl Npy {
    pub fn open(mut file: File) -> Result<Npy> {
        let header = NpyHeader::from_reader(&mut file);
        let header = header.context("it is not a .npy file, or is cut off in its header")?;
        let unusable = || format!("it holds {}, not plain numbers", header.dtype().descr());
        let DType::Plain(kind) = header.dtype() else { bail!(unusable()) };
        let value_bytes = kind.size_field() as usize;
        let decode = decoder(kind.type_char(), value_bytes).with_context(unusable)?;
        let &[rows, dim] = header.shape() else {
            bail!("its shape is {:?}, but must be two-dimensional: (rows, dim)", header.shape());
        };
        let dim = usize::try_from(dim)?;
        ensure!(DIMS.contains(&dim), "its rows have {dim} values, but dim must be in {DIMS:?}");

        let data_offset = file.stream_position()?;
        let held = u128::from(file.metadata()?.len() - data_offset);
        let row_bytes = (dim * value_bytes) as u128;
        let needed = u128::from(rows) * row_bytes;
        let whole = held / row_bytes;
        ensure!(held >= needed, "it is cut off (truncated): {whole} of its {rows} rows are there");
        ensure!(held == needed, "it has {} more bytes after its {rows} rows", held - needed);
        Ok(Npy {
            file,
            data_offset,
            rows,
            dim,
            order: header.order(),
            value_bytes,
            big_endian: kind.endianness() == Endianness::Big,
            decode,
            next_row: 0,
            block: Default::default(),
        })
    }

    fn read_block(&mut self) -> Result<Vec<Vec<f32>>> {
        let fitting = BLOCK_BYTES / (self.dim * self.value_bytes);
        let (first, rows) = (self.next_row, (self.rows - self.next_row).min(fitting as u64));
        self.next_row += rows;
        let rows = rows as usize;
        if self.order == Order::C {
            let bytes = self.read_values(first * self.dim as u64, rows * self.dim)?;
            return Ok(bytes.chunks(self.dim * self.value_bytes).map(self.decode).collect());
        }
        let mut block = vec![vec![0.0; self.dim]; rows];
        for column in 0..self.dim {
            let bytes = self.read_values(column as u64 * self.rows + first, rows)?;
            block.iter_mut().zip((self.decode)(&bytes)).for_each(|(row, x)| row[column] = x);
        }
        Ok(block)
    }

    fn read_values(&self, first: u64, count: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; count * self.value_bytes];
        self.file.read_exact_at(&mut bytes, self.data_offset + first * self.value_bytes as u64)?;
        if self.big_endian {
            bytes.chunks_mut(self.value_bytes).for_each(<[u8]>::reverse);
        }
        Ok(bytes)
    }
}

impl Source for Npy {
    fn rows(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn next(&mut self, fields: &mut Fields) -> Result<Option<Entry>> {
        if self.block.len() == 0 && self.next_row < self.rows {
            self.block = self.read_block()?.into_iter();
        }
        self.block.next().map(|vector| fields.entry(vector, Default::default())).transpose()
    }
}

fn decoder(kind: TypeChar, bytes: usize) -> Option<Decode> {
    fn each<const N: usize>(bytes: &[u8], decode: impl Fn([u8; N]) -> f32) -> Vec<f32> {
        bytes.as_chunks().0.iter().copied().map(decode).collect()
    }
    Some(match (kind, bytes) {
        (TypeChar::Float, 2) => |all| each(all, |one| f16::from_le_bytes(one).to_f32()),
        (TypeChar::Float, 4) => |all| each(all, f32::from_le_bytes),
        (TypeChar::Float, 8) => |all| each(all, |one| f64::from_le_bytes(one) as f32),
        (TypeChar::Float, 16) => |all| each(all, |one| long_double(u128::from_le_bytes(one))),
        (TypeChar::Uint, 1) => |all| each(all, |one| u8::from_le_bytes(one).into()),
        (TypeChar::Uint, 2) => |all| each(all, |one| u16::from_le_bytes(one).into()),
        (TypeChar::Uint, 4) => |all| each(all, |one| u32::from_le_bytes(one) as f32),
        (TypeChar::Uint, 8) => |all| each(all, |one| u64::from_le_bytes(one) as f32),
        (TypeChar::Int, 1) => |all| each(all, |one| i8::from_le_bytes(one).into()),
        (TypeChar::Int, 2) => |all| each(all, |one| i16::from_le_bytes(one).into()),
        (TypeChar::Int, 4) => |all| each(all, |one| i32::from_le_bytes(one) as f32),
        (TypeChar::Int, 8) => |all| each(all, |one| i64::from_le_bytes(one) as f32),
        _ => return None,
    })
}

/// The file doesn't say which layout it has. As for NumPy, it is this machine's: 80 bits on x86,
/// and otherwise IEEE's 128, whose leading 1 is implied.
fn long_double(bits: u128) -> f32 {
    let (sign_and_exponent, significand) = if cfg!(target_arch = "x86_64") {
        ((bits >> 64) as u16, bits as u64)
    } else {
        ((bits >> 112) as u16, (bits >> 49) as u64 | 1 << 63)
    };
    let exponent = f64::from(sign_and_exponent & 0x7fff) - 16383.0 - 63.0;
    let size = (significand as f64 * exponent.exp2()) as f32;
    if sign_and_exponent >> 15 == 1 { -size } else { size }
}
