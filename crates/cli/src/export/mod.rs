//! `cellsync export`: a region's records, its feed or a closed tablet's captures, as one file.

mod output;
mod parquet;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cellsync::{Engine, Host};
use cellsync_cloud::Client;
use tokio::task::spawn_blocking;

use crate::connect::Connection;
use crate::console::{Progress, note, print, waiting};
use crate::download::Downloading;
use crate::process::interruptible;
use crate::records::Feed;
use output::{Output, OutputFormat};
use parquet::Columns;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct Args {
    /// The region whose records to write
    #[arg(long, value_name = "R", group = "source")]
    region: Option<String>,
    /// A closed tablet's folder, whose captures to write; it needs no cloud
    #[arg(long, value_name = "DIR", group = "source")]
    device: Option<PathBuf>,
    /// Write the region's feed of captures instead, and print the cursor at its end, for `ack`
    #[arg(long, visible_alias = "feed", conflicts_with = "device")]
    captures: bool,
    /// The cursor that an earlier export of the feed printed [default: the start]
    #[arg(long, value_name = "CURSOR", requires = "captures", conflicts_with = "device")]
    after: Option<String>,
    /// Write only the ids and payloads of the region's records, as for embedding them again
    // Off by default, as an export is usually imported again. It leaves out 1.5 KB of each record
    // of 384 dimensions. Turn it on for a change of model. See journal/the-back-office.md.
    #[arg(long, conflicts_with_all = ["device", "captures"])]
    no_vectors: bool,
    /// The file to write: Parquet if its name ends in .parquet, and else JSON Lines
    out: PathBuf,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let Args { region, device, captures, after, no_vectors, out, cloud } = self;
        if let Some(dir) = device {
            return export_tablet(dir, &out).await;
        }
        let (cloud, region) = (cloud.client()?, region.expect("a source is required"));
        match captures {
            true => interruptible(export_feed(&cloud, &region, after, &out)).await,
            false => interruptible(export_records(&cloud, &region, no_vectors, &out)).await,
        }
    }
}

fn create(out: &Path, columns: Columns) -> Result<(Output, OutputFormat)> {
    OutputFormat::by_name(out)
        .and_then(|format| Ok((Output::create(out, format, columns)?, format)))
        .with_context(|| format!("cannot write {}", out.display()))
}

async fn export_records(cloud: &Client, region: &str, no_vectors: bool, out: &Path) -> Result<()> {
    let columns = if no_vectors { Columns::Payloads } else { Columns::Records };
    let (mut file, format) = create(out, columns)?;
    match no_vectors {
        true => cloud.export_payloads(region, &mut Downloading::to(&mut file)).await?,
        false => cloud.export(region, &mut Downloading::to(&mut file)).await?,
    }
    note(format_args!("wrote {} bytes to {}, as {format}", file.finish()?, out.display()));
    Ok(())
}

async fn export_feed(
    cloud: &Client,
    region: &str,
    after: Option<String>,
    out: &Path,
) -> Result<()> {
    let (mut file, format) = create(out, Columns::Feed)?;
    let (progress, mut count) = (Progress::counting("downloading", "captures", None), 0);
    let mut feed = Feed::new(cloud, region, after);
    while let Some(captures) = feed.next_page().await? {
        count += captures.len();
        progress.advance(captures.len() as u64);
        file.write_captures(captures)?;
    }
    // A job will acknowledge the cursor, so the captures must be on disk before it is printed.
    file.finish()?;
    drop(progress);
    note(format_args!("wrote {count} captures to {}, as {format}", out.display()));
    print(feed.cursor())
}

async fn export_tablet(dir: PathBuf, out: &Path) -> Result<()> {
    let (mut file, format) = create(out, Columns::Feed)?;
    let export = move || {
        let exported = Engine::export(&Host::real(), &dir, &mut file);
        let exported = exported.with_context(|| format!("cannot export {}", dir.display()))?;
        file.finish().map(|_| exported)
    };
    let exported = waiting("exporting", spawn_blocking(export)).await??;
    crate::device::report_export(&exported, out, format)
}
