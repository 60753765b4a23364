//! A small value that must survive both a crash and a flipped bit, on a disk that may be full.
//!
//! It lies in two files that are overwritten in turn, which takes no new space. Each file holds it
//! twice, in different sectors, so that a copy survives a bad one even while the other file is being
//! written.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cellsync_host::{Disk, File, is_unreadable};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result, files, sealed};

const COPIES: usize = 4;
/// What one bad sector takes with it.
const PAGE_BYTES: usize = 4096;

#[derive(Debug)]
pub struct DoubleWriteFile {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// The file that is less to be trusted comes first, and is overwritten first.
    paths: [PathBuf; 2],
    serial: u64,
    agree: bool,
    was_damaged: bool,
    is_unreadable: bool,
    names_are_durable: bool,
}

impl DoubleWriteFile {
    /// Reads the newest intact copy, if there is one.
    pub fn open<T: DeserializeOwned>(
        disk: Arc<dyn Disk>,
        dir: &Path,
        name: &str,
    ) -> Result<(DoubleWriteFile, Option<T>)> {
        let mut paths = ["a", "b"].map(|half| dir.join(format!("{name}.{half}")));
        let (mut copies, mut found) = (Vec::new(), Vec::new());
        let (mut are_apart, mut unopened, mut with_bad_sectors) = (true, 0, 0);
        for (half, path) in paths.iter().enumerate() {
            let opened = files::if_found(files::insist(|| disk.open(path)));
            let Some(opened) = files::if_readable(opened)? else {
                unopened += 1;
                found.push((false, Vec::new()));
                continue;
            };
            let Some(file) = opened else { continue };
            let mut bytes = vec![0; file.size()? as usize];
            file.salvage_at(0, &mut bytes)?;
            with_bad_sectors += usize::from(file.has_bad_sectors());
            let at = |start| sealed::unseal::<(u64, T)>(bytes.get(start..).unwrap_or_default(), 0);
            let second = at((bytes.len() / 2).next_multiple_of(PAGE_BYTES))?;
            are_apart &= second.is_some();
            let before = copies.len();
            for copy in [at(0)?, second.or(at(bytes.len() / 2)?)] {
                copies.extend(copy.map(|((serial, value), _)| (serial, half, value)));
            }
            found.push((copies.len() - before == 2, bytes));
        }
        let serial = copies.iter().map(|copy| copy.0).max().unwrap_or(0);
        let was_damaged = is_damaged(&found);
        copies.retain(|copy| copy.0 == serial);
        if 2 * copies.iter().filter(|copy| copy.1 == 0).count() > copies.len() {
            paths.reverse();
        }
        let (dir, agree) = (dir.to_owned(), copies.len() == COPIES && are_apart);
        let file = DoubleWriteFile {
            disk,
            dir,
            paths,
            serial,
            agree,
            was_damaged,
            is_unreadable: copies.is_empty() && (unopened > 0 || with_bad_sectors == 2),
            names_are_durable: false,
        };
        Ok((file, copies.pop().map(|copy| copy.2)))
    }

    /// Whether all copies hold the same value. If not, it may not be durable.
    pub fn copies_agree(&self) -> bool {
        self.agree
    }

    /// Fails if there is no copy, and a file wouldn't open or both had bad sectors. It is then the disk
    /// that has failed, and not one sector, so the value may well be intact and mustn't be replaced.
    pub fn check_readable(&self) -> Result<()> {
        if !self.is_unreadable {
            return Ok(());
        }
        let [a, b] = self.paths.each_ref().map(|path| path.display());
        Err(Error::Damaged(format!(
            "the disk refuses to read {a} and {b}: try again, or remove them"
        )))
    }

    /// Describes damage that the open found.
    pub fn damage(&self) -> Option<String> {
        let name = self.paths[0].with_extension("");
        self.was_damaged.then(|| format!("a copy of {} is damaged", name.display()))
    }

    /// Makes durable whatever the files hold now. It takes no new space.
    pub fn make_durable(&self) -> Result<()> {
        for path in &self.paths {
            if let Some(Some(file)) = files::if_readable(files::if_found(self.disk.open(path)))? {
                files::unless_read_only(file.sync())?;
            }
        }
        Ok(files::unless_read_only(self.disk.sync_dir(&self.dir))?)
    }

    /// Makes `value` durable.
    pub fn save(&mut self, value: &impl Serialize) -> Result<()> {
        self.serial += 1;
        self.agree = false;
        let copy = sealed::seal(&(self.serial, value));
        let padding = vec![0; copy.len().next_multiple_of(PAGE_BYTES) - copy.len()];
        let (apart, adjacent) = ([&copy[..], &padding, &copy].concat(), copy.repeat(2));
        for _ in 0..2 {
            // The padding is given up before the value is.
            let file = match self.write_first(&apart) {
                Err(Error::DiskFull) => self.write_first(&adjacent),
                outcome => outcome,
            };
            file?.sync()?;
            if !self.names_are_durable {
                self.disk.sync_dir(&self.dir)?;
            }
            self.paths.reverse();
        }
        (self.agree, self.names_are_durable) = (true, true);
        Ok(())
    }

    fn write_first(&mut self, bytes: &[u8]) -> Result<Arc<dyn File>> {
        let mut write = || {
            files::write(&*self.disk, &self.paths[0], bytes)
                .inspect_err(|_| self.names_are_durable = false)
        };
        Ok(write().or_else(|error| if is_unreadable(&error) { write() } else { Err(error) })?)
    }
}

/// Whether the files that exist, each with whether it is whole, show more than a crash can leave.
/// That tears only the one being written, and the next open writes it again.
fn is_damaged(found: &[(bool, Vec<u8>)]) -> bool {
    match found {
        [(false, _), (false, _)] => true,
        [(true, whole), (false, other)] | [(false, other), (true, whole)] => {
            // A torn file may differ from the other in nothing but a serial, which follows a header.
            let starts_copy = |at: usize| sealed::claimed_len(&whole[at..]).is_some();
            let is_serial =
                |at: usize| at.checked_sub(sealed::HEADER_BYTES).is_some_and(starts_copy);
            cellsync_host::files::lone_difference(whole, other).is_some_and(|at| !is_serial(at))
        }
        _ => false,
    }
}
