//! An output file that appears whole, or not at all.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use super::system;
use crate::files::if_found;

const BUFFER_BYTES: usize = 1 << 20;
/// As many as Linux follows.
const MOST_LINKS: usize = 40;

/// A draft that takes its file's place when it is finished, and is removed otherwise.
#[derive(Debug)]
pub struct WholeFile {
    draft: BufWriter<NamedTempFile>,
    path: PathBuf,
}

impl WholeFile {
    /// Starts the file at `path`, or the one that a symbolic link there leads to.
    pub fn create(path: &Path) -> io::Result<WholeFile> {
        // The rename at the end would replace a device or a pipe, not write to it.
        if if_found(fs::metadata(path))?.is_some_and(|found| !found.is_file()) {
            return Err(io::Error::other("it is not a regular file"));
        }
        let path = follow_links(std::path::absolute(path)?)?;
        let draft = tempfile::Builder::new()
            .prefix(".cellsync")
            .make_in(folder_of(&path), system::create_private)?;
        Ok(WholeFile { draft: BufWriter::with_capacity(BUFFER_BYTES, draft), path })
    }

    /// Puts the file in place, durably, and returns its size.
    pub fn finish(self) -> io::Result<u64> {
        let draft = self.draft.into_inner()?;
        draft.as_file().sync_all()?;
        let bytes = draft.persist(&self.path)?.metadata()?.len();
        // A USB stick may be pulled as soon as this returns.
        system::sync_dir(folder_of(&self.path))?;
        Ok(bytes)
    }
}

impl Write for WholeFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.draft.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.draft.flush()
    }
}

/// Unlike `canonicalize`, it follows a link to a file that doesn't exist yet.
fn follow_links(mut path: PathBuf) -> io::Result<PathBuf> {
    for _ in 0..MOST_LINKS {
        let folder = folder_of(&path).canonicalize()?;
        // Whoever has such a file open would keep the old one, and never see what was written.
        if folder.starts_with("/proc") || folder.starts_with("/dev/fd") {
            return Err(io::Error::other("it stands for an open descriptor: give a file's name"));
        }
        if !path.is_symlink() {
            return Ok(path);
        }
        path = folder.join(path.read_link()?);
    }
    Err(io::Error::from_raw_os_error(system::LOOP_OF_LINKS))
}

fn folder_of(file: &Path) -> &Path {
    file.parent().unwrap_or(file)
}
