//! `cellsync bundle`, and the progress that a download shows.

use std::io::{self, Write};
use std::path::PathBuf;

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
        let Bundle { region, out, cloud } = self;
        let mut file =
            WholeFile::create(&out).with_context(|| format!("cannot write {}", out.display()))?;
        let mut download = Downloading::to(&mut file);
        interruptible(async move { Ok(cloud.client()?.bundle(&region, &mut download).await?) })
            .await?;
        note(format_args!("wrote {} bytes to {}", file.finish()?, out.display()));
        Ok(())
    }
}

/// Shows how much has been written to a file, until it is dropped.
pub struct Downloading<W> {
    file: W,
    progress: Progress,
}

impl<W> Downloading<W> {
    pub fn to(file: W) -> Downloading<W> {
        Downloading { file, progress: Progress::counting("downloading", "bytes", None) }
    }
}

impl<W: Write> Write for Downloading<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&written| self.progress.advance(written as u64))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
