//! The file of names and tokens, and the note beside it of the request that is under way.
//! Python's `enroll_many` keeps the same two files.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cellsync_host::WholeFile;
use serde::{Deserialize, Serialize};

const HEADER: [&str; 2] = ["name", "token"];

pub struct TokenFile {
    pub path: PathBuf,
    rows: Vec<(String, String)>,
    names: BTreeSet<String>,
}

impl TokenFile {
    /// Reads the file, if it exists. It refuses one with other content, which a save would lose.
    pub fn read(path: &Path) -> Result<TokenFile> {
        let read = || {
            // This shows that tokens can be saved, before any is issued.
            drop(WholeFile::create(path)?);
            let bytes = match fs::read(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                read => read?,
            };
            let mut reader = csv::Reader::from_reader(&bytes[..]);
            ensure!(
                bytes.is_empty() || reader.byte_headers()? == HEADER[..],
                "it exists, and is not a file of names and tokens"
            );
            Ok(reader.deserialize().collect::<Result<Vec<(String, String)>, _>>()?)
        };
        let rows = read().with_context(|| format!("cannot write {}", path.display()))?;
        let names = rows.iter().map(|(name, _)| name.clone()).collect();
        Ok(TokenFile { path: path.into(), rows, names })
    }

    pub fn has(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    /// Saves the file with more names and tokens, durably.
    pub fn add(&mut self, rows: impl Iterator<Item = (String, String)>) -> Result<()> {
        self.rows.extend(rows.inspect(|(name, _)| _ = self.names.insert(name.clone())));
        let mut file = WholeFile::create(&self.path)?;
        let mut writer = csv::Writer::from_writer(&mut file);
        writer.write_record(HEADER)?;
        self.rows.iter().try_for_each(|(name, token)| writer.write_record([name, token]))?;
        writer.flush()?;
        drop(writer);
        Ok(file.finish().map(drop)?)
    }
}

/// A request to enrol. The cloud gives the same tokens again for the same key and body.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    /// Its `Idempotency-Key`.
    pub key: String,
    pub body: String,
}

/// How far an unfinished run has got.
#[derive(Default, Serialize, Deserialize)]
pub struct Unfinished {
    /// Whether the run replaces tokens.
    pub replace: bool,
    /// The last request that may have been sent, unless it was refused.
    pub request: Option<Request>,
}

/// `TOKENS.pending`, whose lock keeps other runs from the file of tokens. It is removed if it is
/// empty when the run ends.
pub struct PendingFile {
    pub path: PathBuf,
    file: File,
}

impl PendingFile {
    pub fn lock(tokens: &Path) -> Result<PendingFile> {
        let path = tokens.with_added_extension("pending");
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        match file.try_lock() {
            // A run that ended a moment ago may have removed the file.
            Ok(()) if file.metadata()?.nlink() > 0 => {}
            Err(TryLockError::Error(error)) => return Err(error.into()),
            _ => bail!("another enrolment is writing {}", tokens.display()),
        }
        File::open(std::path::absolute(&path)?.with_file_name(""))?.sync_all()?;
        Ok(PendingFile { path, file })
    }

    pub fn read(&self) -> Result<Unfinished> {
        match serde_json::from_str(&io::read_to_string(&self.file)?) {
            // A request is sent only once all of it is on disk.
            Err(error) if error.is_eof() => Ok(Unfinished::default()),
            read => read.with_context(|| format!("{} is damaged", self.path.display())),
        }
    }

    pub fn write(&self, run: &Unfinished) -> Result<()> {
        self.clear()?;
        self.file.write_all_at(&serde_json::to_vec(run)?, 0)?;
        Ok(self.file.sync_all()?)
    }

    pub fn clear(&self) -> Result<()> {
        self.file.set_len(0)?;
        Ok(self.file.sync_all()?)
    }
}

impl Drop for PendingFile {
    fn drop(&mut self) {
        if self.file.metadata().is_ok_and(|file| file.len() == 0) {
            _ = fs::remove_file(&self.path);
        }
    }
}
