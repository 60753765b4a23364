//! `cellsync import`: check a whole file, send it in parts, and commit the parts as one version.
//!
//! A part is named by its content and the cloud keeps those it has been sent, so an import that is
//! run again after a kill sends only the rest.

use std::collections::HashSet;
use std::mem;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use cellsync_cloud::api::{CollectionSettings, Import, Imported};
use cellsync_cloud::{Client, ImportPart};
use cellsync_codec::Space;
use cellsync_protocol::check_name;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};
use xxhash_rust::xxh3::xxh3_128;

use crate::connect::Connection;
use crate::console::{Progress, print, waiting};
use crate::input::{Input, InputOptions};

const PARTS_AT_ONCE: usize = 6;

#[derive(clap::Args)]
#[command(
    after_help = "The whole file goes in, or none of it. After a kill, run the same command \
    again: it sends only what the cloud lacks."
)]
pub struct Args {
    /// A .npy, .parquet, .jsonl or .fvecs file
    file: PathBuf,
    /// The region, which is created if need be
    #[arg(long, value_name = "R")]
    region: String,
    /// Replace records that have the same ids; without it the import is refused
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    input: InputOptions,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let Args { file, region, overwrite, input, cloud } = self;
        let (rows, Imported { version, count }) =
            import(&cloud.client()?, &region, &file, &input, overwrite).await?;
        print(format_args!("imported {rows} records: {region} has {count} at version {version}"))
    }
}

/// Imports a file, and counts its rows.
pub async fn import(
    cloud: &Client,
    region: &str,
    file: &Path,
    options: &InputOptions,
    overwrite: bool,
) -> Result<(u64, Imported)> {
    let steps = async {
        check_name(region)?;
        let input = Input::open(file, options)?;
        let collection = cloud.collection().await?;
        let rows = block_in_place(|| check(input, &collection))?;
        let parts = send(cloud, region, Input::open(file, options)?, rows).await?;
        let request = Import { parts, overwrite };
        anyhow::Ok((
            rows,
            waiting("encoding and publishing", cloud.import(region, &request)).await?,
        ))
    };
    steps.await.with_context(|| format!("cannot import {}", file.display()))
}

/// Reads every row before any is sent, because the first part fixes a new collection's `dim`.
fn check(mut input: Input, collection: &CollectionSettings) -> Result<u64> {
    let progress = Progress::counting("checking", "rows", input.rows());
    let (mut space, mut rows) = (None, 0);
    let mut seen = HashSet::new();
    while let Some(row) = input.next().transpose()? {
        let space = match &mut space {
            Some(space) => space,
            None => {
                let dim = collection.dim.unwrap_or(row.vector.len());
                space.insert(Space::new(dim, collection.metric, 0).context("row 0")?)
            }
        };
        row.check(space)?;
        if input.has_ids() && !seen.insert(xxh3_128(row.id.as_bytes())) {
            bail!("row {}: the id {:?} is an earlier row's too", row.number, row.id);
        }
        progress.advance(1);
        rows += 1;
    }
    Ok(rows)
}

/// Stages the file's parts, and returns their names in order.
async fn send(cloud: &Client, region: &str, input: Input, rows: u64) -> Result<Vec<String>> {
    let progress = Progress::counting("sending", "rows", Some(rows));
    let (sender, mut parts) = mpsc::channel(1);
    let reader = spawn_blocking(move || split(input, &sender));
    let stage = |(part, rows): (ImportPart, u64)| {
        let (cloud, region) = (cloud.clone(), region.to_owned());
        // As tasks, the parts are finished and hashed on several cores.
        let staged = tokio::spawn(async move { cloud.stage(&region, part.finish()).await });
        let progress = &progress;
        async move { anyhow::Ok(staged.await?.inspect(|_| progress.advance(rows))?) }
    };
    let parts = stream::poll_fn(|context| parts.poll_recv(context));
    let names = parts.map(stage).buffered(PARTS_AT_ONCE).try_collect().await?;
    reader.await??;
    Ok(names)
}

/// Cuts the file into parts, each with its number of rows.
fn split(input: Input, parts: &mpsc::Sender<(ImportPart, u64)>) -> Result<()> {
    let (mut part, mut rows) = (ImportPart::new(), 0);
    let mut input = input.peekable();
    while let Some(row) = input.next().transpose()? {
        part.push(&row.id, &row.payload, &row.vector);
        rows += 1;
        if part.is_full() || input.peek().is_none() {
            let full = (mem::replace(&mut part, ImportPart::new()), mem::take(&mut rows));
            parts.blocking_send(full).ok().context("the upload has stopped")?;
        }
    }
    Ok(())
}
