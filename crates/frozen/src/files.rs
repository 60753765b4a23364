//! A folder's files, in memory.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use walkdir::WalkDir;

/// Contents, by relative path.
pub type Files = BTreeMap<String, Bytes>;

/// Every file under `dir`.
pub fn read_files(dir: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in WalkDir::new(dir) {
        let path = entry?.into_path();
        if path.is_file() {
            files.insert(path.strip_prefix(dir)?.display().to_string(), fs::read(&path)?.into());
        }
    }
    Ok(files)
}

/// Writes `files` under `dir`.
pub fn write_files(dir: &Path, files: &Files) -> Result<()> {
    for (name, bytes) in files {
        let path = dir.join(name);
        fs::create_dir_all(path.parent().context("a file has no name")?)?;
        fs::write(path, bytes)?;
    }
    Ok(())
}
