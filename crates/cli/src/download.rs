//! `cellsync bundle` and `cellsync export`: a region as one file, written whole or not at all.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use crate::connect::Connection;
use crate::console::{Progress, note};

#[derive(clap::Args)]
pub struct Args {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// The file to write
    out: PathBuf,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn bundle(self) -> Result<()> {
        let mut draft = Draft::beside(&self.out)?;
        self.cloud.client()?.bundle(&self.region, &mut draft).await?;
        draft.finish(&self.out)
    }

    pub async fn export(self) -> Result<()> {
        let mut draft = Draft::beside(&self.out)?;
        self.cloud.client()?.export(&self.region, &mut draft).await?;
        draft.finish(&self.out)
    }
}

/// A file that is removed unless it is finished.
struct Draft {
    file: BufWriter<NamedTempFile>,
    progress: Progress,
}

impl Draft {
    fn beside(out: &Path) -> Result<Draft> {
        let create = || {
            // The rename at the end would replace a device or a pipe, not write to it.
            ensure!(out.is_file() || !out.exists(), "it is not a regular file");
            let out = std::path::absolute(out)?;
            Ok(NamedTempFile::with_prefix_in(".cellsync", out.parent().unwrap_or(&out))?)
        };
        let file = create().with_context(|| format!("cannot write {}", out.display()))?;
        let progress = Progress::counting("downloading", "bytes", None);
        Ok(Draft { file: BufWriter::with_capacity(1 << 20, file), progress })
    }

    fn finish(self, out: &Path) -> Result<()> {
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        let bytes = file.persist(out)?.metadata()?.len();
        drop(self.progress);
        note(format_args!("wrote {bytes} bytes to {}", out.display()));
        Ok(())
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.progress.advance(written as u64))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
