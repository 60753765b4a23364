//! The wrapper around everything that a device stores outside its indexes.
//!
//! `CSD`, format, whole length (u32), postcard body, zeros up to a multiple of 8, xxh3 (u64).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::{Disk, File};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result};

const FORMAT: u8 = 1;
const MAGIC: [u8; 3] = *b"CSD";
const HEADER_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 8;
/// Every sealed length is a multiple of this.
pub const ALIGN: usize = 8;

/// Appends `value` to `out`. It unseals only with the same `salt`.
pub fn seal(value: &impl Serialize, salt: u64, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend(MAGIC.into_iter().chain([FORMAT, 0, 0, 0, 0]));
    postcard::to_io(value, &mut *out).expect("writing to memory can't fail");
    let len = (out.len() - start).next_multiple_of(ALIGN) + CHECKSUM_BYTES;
    out.resize(start + len - CHECKSUM_BYTES, 0);
    out[start + 4..][..4].copy_from_slice(&(len as u32).to_le_bytes());
    out.extend(checksum(FORMAT, &out[start + HEADER_BYTES..], salt));
}

/// It leaves the length out, so that a flipped length can be told from a file that was cut. Its
/// last byte is never zero, so that a flip can be told from a sector that was never written.
fn checksum(format: u8, body: &[u8], salt: u64) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64_with_seed(body, salt ^ (u64::from(format) << 56)) | (3 << 62)).to_le_bytes()
}

/// The length that the value at the start of `bytes` claims to have.
pub fn claimed_len(bytes: &[u8]) -> Option<usize> {
    let &[.., a, b, c, d] = bytes.strip_prefix(&MAGIC)?.first_chunk::<5>()?;
    Some(u32::from_le_bytes([a, b, c, d]) as usize)
}

/// The body, if `bytes` are exactly one value that passes its checksum.
pub fn checked_body(bytes: &[u8], salt: u64) -> Option<&[u8]> {
    let (body, sum) = bytes.get(HEADER_BYTES..)?.split_last_chunk()?;
    (*sum == checksum(bytes[MAGIC.len()], body, salt)).then_some(body)
}

/// The value at the start of `bytes` and its length, or `None` if it is damaged.
pub fn unseal<'a, T: Deserialize<'a>>(bytes: &'a [u8], salt: u64) -> Result<Option<(T, usize)>> {
    let Some(bytes) = claimed_len(bytes).and_then(|len| bytes.get(..len)) else { return Ok(None) };
    let Some(body) = checked_body(bytes, salt) else { return Ok(None) };
    match bytes[MAGIC.len()] {
        FORMAT => Ok(postcard::from_bytes(body).ok().map(|value| (value, bytes.len()))),
        newer => Err(Error::Format(newer.into())),
    }
}

/// Turns "no such file" into `None`.
pub fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Opens a file, creating it if need be.
pub fn open_or_create(disk: &dyn Disk, path: &Path) -> io::Result<Arc<dyn File>> {
    if_found(disk.open(path))?.map_or_else(|| disk.create(path), Ok)
}

/// What a file of one value held.
pub enum Stored<T> {
    Absent,
    Damaged,
    Intact(T),
}

/// Reads a file of one value.
pub fn read<T: DeserializeOwned>(disk: &dyn Disk, path: &Path) -> Result<Stored<T>> {
    let Some(file) = if_found(disk.open(path))? else { return Ok(Stored::Absent) };
    let value = unseal(&file.map(0..file.size()?)?, 0)?;
    Ok(value.map_or(Stored::Damaged, |(value, _)| Stored::Intact(value)))
}

/// Overwrites a file of one value, without syncing it.
pub fn write(disk: &dyn Disk, path: &Path, value: &impl Serialize) -> io::Result<Arc<dyn File>> {
    let mut bytes = Vec::new();
    seal(value, 0, &mut bytes);
    let file = open_or_create(disk, path)?;
    file.write_at(0, &bytes)?;
    if file.size()? > bytes.len() as u64 {
        file.set_size(bytes.len() as u64)?;
    }
    Ok(file)
}

/// A small value in two copies, which are overwritten in turn. So it survives a crash or a flipped
/// bit, and a full disk seldom keeps it from changing.
#[derive(Debug)]
pub struct Twins {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// The copy that is less to be trusted comes first, and is overwritten first.
    paths: [PathBuf; 2],
    serial: u64,
    agree: bool,
    was_damaged: bool,
    names_are_durable: bool,
}

impl Twins {
    /// Reads the newer intact copy.
    pub fn open<T: DeserializeOwned>(
        disk: Arc<dyn Disk>,
        dir: &Path,
        name: &str,
    ) -> Result<(Twins, Stored<T>)> {
        let mut paths = ["a", "b"].map(|copy| dir.join(format!("{name}.{copy}")));
        let mut copies: [Stored<(u64, T)>; 2] =
            [read(&*disk, &paths[0])?, read(&*disk, &paths[1])?];
        let serials = copies.each_ref().map(|copy| match copy {
            Stored::Intact((serial, _)) => *serial,
            _ => 0,
        });
        if serials[0] > serials[1] {
            paths.reverse();
            copies.reverse();
        }
        let was_damaged = matches!(copies[0], Stored::Damaged);
        let value = match copies {
            [_, Stored::Intact((_, value))] => Stored::Intact(value),
            [Stored::Damaged, Stored::Damaged] => Stored::Damaged,
            // The very first save was cut short.
            _ => Stored::Absent,
        };
        let serial = serials[0].max(serials[1]);
        let agree = serial > 0 && serials[0] == serials[1];
        Ok((
            Twins {
                disk,
                dir: dir.to_owned(),
                paths,
                serial,
                agree,
                was_damaged,
                names_are_durable: false,
            },
            value,
        ))
    }

    /// Whether both copies hold the same value. If not, it may not be durable.
    pub fn agree(&self) -> bool {
        self.agree
    }

    /// Has both copies written again at the next chance, in case one has rotted.
    pub fn distrust(&mut self) {
        self.agree = false;
    }

    /// Describes a copy that was found damaged.
    pub fn damage(&self) -> Option<String> {
        self.was_damaged.then(|| format!("{} is damaged or was cut short", self.paths[0].display()))
    }

    /// Makes `value` durable.
    pub fn save(&mut self, value: &impl Serialize) -> Result<()> {
        self.serial += 1;
        self.agree = false;
        for _ in 0..2 {
            write(&*self.disk, &self.paths[0], &(self.serial, value))?.sync()?;
            if !self.names_are_durable {
                self.disk.sync_dir(&self.dir)?;
            }
            self.paths.reverse();
        }
        (self.agree, self.names_are_durable) = (true, true);
        Ok(())
    }
}
