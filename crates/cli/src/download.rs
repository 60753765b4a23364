//! `cellsync bundle` and `cellsync export`: a region as one file, written whole or not at all.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cellsync_host::WholeFile;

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
        let mut file = PendingFile::create(&self.out)?;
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
        let mut file = PendingFile::create(&self.out)?;
        interruptible(async { Ok(self.cloud.client()?.export(&region, &mut file).await?) }).await?;
        file.finish(&self.out)
    }
}

/// A file that shows how much of it has been written.
struct PendingFile {
    file: WholeFile,
    progress: Progress,
}

impl PendingFile {
    fn create(out: &Path) -> Result<PendingFile> {
        let file = WholeFile::create(out);
        let file = file.with_context(|| format!("cannot write {}", out.display()))?;
        Ok(PendingFile { file, progress: Progress::counting("downloading", "bytes", None) })
    }

    fn finish(self, out: &Path) -> Result<()> {
        let bytes = self.file.finish()?;
        drop(self.progress);
        note(format_args!("wrote {bytes} bytes to {}", out.display()));
        Ok(())
    }
}

impl Write for PendingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.progress.advance(written as u64))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
