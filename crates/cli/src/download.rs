//! `cellsync bundle` and `cellsync export`: a region as one file, written whole or not at all.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use crate::connect::Connection;
use crate::console::{Progress, note};
use crate::process::interruptible;

#[derive(clap::Args)]
pub struct Bundle {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// The file to write
    out: PathBuf,
    #[command(flatten)]
    cloud: Connection,
}

impl Bundle {
    pub async fn run(self) -> Result<()> {
        let mut file = PendingFile::beside(&self.out)?;
        interruptible(async { Ok(self.cloud.client()?.bundle(&self.region, &mut file).await?) })
            .await?;
        file.finish(&self.out)
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct Export {
    /// The region whose records to write
    #[arg(long, value_name = "R", group = "source")]
    region: Option<String>,
    /// A closed tablet's folder, whose captures to write; it needs no cloud
    #[arg(long, value_name = "DIR", group = "source")]
    device: Option<PathBuf>,
    /// The file to write
    out: PathBuf,
    #[command(flatten)]
    cloud: Connection,
}

impl Export {
    pub async fn run(self) -> Result<()> {
        if let Some(dir) = &self.device {
            return crate::device::export(dir, &self.out).await;
        }
        let region = self.region.expect("one of the two sources is required");
        let mut file = PendingFile::beside(&self.out)?;
        interruptible(async { Ok(self.cloud.client()?.export(&region, &mut file).await?) }).await?;
        file.finish(&self.out)
    }
}

/// A file that is removed unless it is finished.
struct PendingFile {
    file: BufWriter<NamedTempFile>,
    progress: Progress,
}

impl PendingFile {
    fn beside(out: &Path) -> Result<PendingFile> {
        let create = || {
            // The rename at the end would replace a device or a pipe, not write to it.
            ensure!(out.is_file() || !out.exists(), "it is not a regular file");
            Ok(NamedTempFile::with_prefix_in(".cellsync", folder_of(out)?)?)
        };
        let file = create().with_context(|| format!("cannot write {}", out.display()))?;
        let progress = Progress::counting("downloading", "bytes", None);
        Ok(PendingFile { file: BufWriter::with_capacity(1 << 20, file), progress })
    }

    fn finish(self, out: &Path) -> Result<()> {
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        let bytes = file.persist(out)?.metadata()?.len();
        // A USB stick may be pulled as soon as this returns.
        File::open(folder_of(out)?)?.sync_all()?;
        drop(self.progress);
        note(format_args!("wrote {bytes} bytes to {}", out.display()));
        Ok(())
    }
}

fn folder_of(file: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(file)?.with_file_name(""))
}

impl Write for PendingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.progress.advance(written as u64))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
