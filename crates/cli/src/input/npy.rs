//! NumPy's .npy format, in either byte order and either layout.

use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use cellsync_codec::DIMS;
use cellsync_index::RawJson;
use half::f16;
use npyz::{DType, Endianness, NpyHeader, Order, TypeChar};

use super::cells::{float16_json, float32_json};
use super::fields::check_float_id;
use super::parallel::flatten;
use super::{Entry, Fields, Source, Stream};

/// Rows are read this much at a time, which for a column-major file is one read for each column.
const BLOCK_BYTES: usize = 8 << 20;

/// Turns little-endian values into floats.
type Decode = fn(&[u8]) -> Vec<f32>;

/// An array of any shape and type.
pub struct Array {
    file: File,
    data: Range<u64>,
    header: NpyHeader,
}

/// The type of an array's values.
#[derive(Clone, Copy)]
struct Element {
    kind: TypeChar,
    bytes: usize,
    is_big_endian: bool,
}

/// Refuses a deeply nested header, as its parser takes several times as long for each level.
fn check_nesting(file: &File) -> Result<()> {
    /// An array that can be read has two: the header, and its shape.
    const MOST_LEVELS: i64 = 6;
    let mut bytes = BufReader::new(file).bytes().map_while(Result::ok);
    // The magic string is followed by two bytes of version, and the header's length.
    let width = if bytes.nth(6) == Some(1) { 2 } else { 4 };
    let length = bytes.by_ref().skip(1).take(width).enumerate();
    let length = length.map(|(at, byte)| usize::from(byte) << (8 * at)).sum();
    let mut header = bytes.take(length);
    let (mut depth, mut quote) = (0, None);
    while let Some(byte) = header.next() {
        match (quote, byte) {
            (Some(_), b'\\') => _ = header.next(),
            (Some(open), _) if open == byte => quote = None,
            (None, b'\'' | b'"') => quote = Some(byte),
            (None, b'(' | b'[' | b'{') => depth += 1,
            (None, b')' | b']' | b'}') => depth -= 1,
            _ => {}
        }
        ensure!(depth <= MOST_LEVELS, "its header is nested over {MOST_LEVELS} deep");
    }
    Ok(())
}

impl Array {
    pub fn open(file: File) -> Result<Array> {
        let all = 0..file.metadata()?.len();
        Array::within(file, all)
    }

    /// One that takes up a part of a file.
    pub fn within(mut file: File, bytes: Range<u64>) -> Result<Array> {
        file.seek(SeekFrom::Start(bytes.start))?;
        check_nesting(&file)?;
        file.seek(SeekFrom::Start(bytes.start))?;
        let header = NpyHeader::from_reader(&mut file);
        let header = header.context("it is not a .npy file, or is cut off in its header")?;
        Ok(Array { data: file.stream_position()?..bytes.end, file, header })
    }

    pub fn shape(&self) -> &[u64] {
        self.header.shape()
    }

    fn unusable(&self, wanted: &str) -> String {
        format!("it holds {}, not {wanted}", self.header.dtype().descr())
    }

    fn element(&self) -> Result<Element> {
        let DType::Plain(kind) = self.header.dtype() else {
            bail!("{}: save each field as an array", self.unusable("plain numbers"))
        };
        let bytes = kind.num_bytes().filter(|bytes| (1..=BLOCK_BYTES).contains(bytes)).context(
            "it holds Python objects: save vectors with np.stack, and text with astype(str)",
        )?;
        let is_big_endian = kind.endianness() == Endianness::Big;
        Ok(Element { kind: kind.type_char(), bytes, is_big_endian })
    }

    /// Checks that the file has just its rows, and cuts them into blocks.
    fn blocks(&self, row_bytes: usize) -> Result<impl Iterator<Item = Range<u64>> + use<>> {
        let (rows, held) = (self.shape()[0], self.data.end.saturating_sub(self.data.start));
        let whole = held / row_bytes as u64;
        ensure!(whole >= rows, "it is cut off (truncated): {whole} of its {rows} rows are there");
        let extra = held - rows * row_bytes as u64;
        ensure!(extra == 0, "it has {extra} more bytes after its {rows} rows");
        let step = BLOCK_BYTES / row_bytes;
        Ok((0..rows).step_by(step).map(move |first| first..rows.min(first + step as u64)))
    }

    /// Some of its values, made little-endian.
    fn read(&self, values: Range<u64>, element: Element) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (values.end - values.start) as usize * element.bytes];
        self.file
            .read_exact_at(&mut bytes, self.data.start + values.start * element.bytes as u64)?;
        if element.is_big_endian {
            let unit = if element.kind == TypeChar::UnicodeStr { 4 } else { element.bytes };
            bytes.chunks_mut(unit).for_each(<[u8]>::reverse);
        }
        Ok(bytes)
    }

    /// Its values as JSON, if it has one for each row.
    pub(super) fn column(&self) -> Result<Stream<'_, RawJson<'static>>> {
        let shape = self.shape();
        ensure!(matches!(shape, [_] | [_, 1]), "its shape is {shape:?}, not one value a row");
        let element = self.element()?;
        Ok(flatten(self.blocks(element.bytes)?.map(move |rows| {
            let json = |value| json(element.kind, value).context(self.unusable("text or numbers"));
            Ok(self.read(rows, element)?.chunks(element.bytes).map(json).collect())
        })))
    }

    /// The same, for values that are ids.
    pub(super) fn id_column(&self) -> Result<Stream<'_, RawJson<'static>>> {
        let Element { kind, bytes, .. } = self.element()?;
        Ok(Box::new(self.column()?.map(move |id| match id? {
            id if kind == TypeChar::Float => check_float_id(&id, bytes).map(|()| id),
            id => Ok(id),
        })))
    }
}

fn json(kind: TypeChar, value: &[u8]) -> Option<RawJson<'static>> {
    let integer = |fill: u8| {
        let mut bytes = [fill; 16];
        bytes.get_mut(..value.len())?.copy_from_slice(value);
        RawJson::of(&i128::from_le_bytes(bytes)).ok()
    };
    let text = |text: &str| RawJson::of(text.trim_end_matches('\0')).ok();
    match (kind, value.len()) {
        (TypeChar::Bool, _) => RawJson::of(&(value != [0])).ok(),
        (TypeChar::Int, _) if value.last()? & 0x80 != 0 => integer(0xff),
        (TypeChar::Int | TypeChar::Uint, _) => integer(0),
        (TypeChar::Float, 8) => RawJson::of(&f64::from_le_bytes(*value.first_chunk()?)).ok(),
        (TypeChar::Float, 2) => {
            RawJson::of(&float16_json(f16::from_le_bytes(*value.first_chunk()?))).ok()
        }
        (TypeChar::Float, bytes @ ..8) => {
            RawJson::of(&float32_json(decoder(kind, bytes)?(value)[0])).ok()
        }
        (TypeChar::ByteStr, _) => text(str::from_utf8(value).ok()?),
        (TypeChar::UnicodeStr, _) => {
            let units = value.as_chunks().0.iter().copied().map(u32::from_le_bytes);
            text(&units.map(char::from_u32).collect::<Option<String>>()?)
        }
        _ => None,
    }
}

/// A matrix of floats or integers.
pub struct Npy {
    array: Array,
    rows: u64,
    dim: u64,
    element: Element,
    decode: Decode,
}

impl Npy {
    pub fn new(array: Array) -> Result<Npy> {
        let element = array.element()?;
        let decode = decoder(element.kind, element.bytes);
        let decode = decode.with_context(|| array.unusable("plain numbers"))?;
        let &[rows, dim] = array.shape() else {
            bail!("its shape is {:?}, but must be two-dimensional: (rows, dim)", array.shape());
        };
        let is_allowed = DIMS.contains(&usize::try_from(dim)?);
        ensure!(is_allowed, "its rows have {dim} values, but dim must be in {DIMS:?}");
        Ok(Npy { array, rows, dim, element, decode })
    }

    fn row_bytes(&self) -> usize {
        self.dim as usize * self.element.bytes
    }

    fn read_block(&self, Range { start, end }: Range<u64>) -> Result<Vec<Vec<f32>>> {
        if self.array.header.order() == Order::C {
            let bytes = self.array.read(start * self.dim..end * self.dim, self.element)?;
            return Ok(bytes.chunks(self.row_bytes()).map(self.decode).collect());
        }
        let mut block = vec![vec![0.0; self.dim as usize]; (end - start) as usize];
        for column in 0..self.dim {
            let top = column * self.rows;
            let values = (self.decode)(&self.array.read(top + start..top + end, self.element)?);
            block.iter_mut().zip(values).for_each(|(row, x)| row[column as usize] = x);
        }
        Ok(block)
    }
}

impl Source for Npy {
    fn count(&self) -> Option<u64> {
        Some(self.rows)
    }

    fn entries<'a>(&'a self, _: &'a Fields) -> Result<Stream<'a, Entry>> {
        let entry = |vector| Ok(Entry { vector, ..Entry::default() });
        let block = move |rows| Ok(self.read_block(rows)?.into_iter().map(entry).collect());
        Ok(flatten(self.array.blocks(self.row_bytes())?.map(block)))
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
