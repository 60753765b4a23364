//! `cellsync import`: check a whole file, send it in parts, and commit the parts as one version.
//!
//! A part is named by its content and the cloud keeps those it has been sent, so an import that is
//! run again after a kill sends only the rest. If the cloud had begun to commit it, it is recognised.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{env, fs, mem};

use anyhow::{Context, Result, bail};
use cellsync_cloud::api::{CollectionSettings, Import, Imported};
use cellsync_cloud::{Client, ClientError, ImportPart};
use cellsync_codec::Space;
use cellsync_protocol::check_name;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};
use xxhash_rust::xxh3::xxh3_128;

use crate::connect::{Connection, ask};
use crate::console::{Progress, print, waiting};
use crate::input::{Input, InputOptions};

const PARTS_AT_ONCE: usize = 12;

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
        let collection = ask(cloud.collection()).await?;
        let rows = block_in_place(|| check(input, &collection))?;
        let parts = send(cloud, region, Input::open(file, options)?, rows).await?;
        let request = Import { parts, overwrite };
        anyhow::Ok((
            rows,
            waiting("encoding and publishing", commit(cloud, region, &request)).await?,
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

/// Commits the parts. The cloud goes on with a commit whose command is killed, and would then refuse
/// the same command for overwriting. So a commit's request id is the name of a temporary file that
/// stays until its answer is seen, and a refused commit asks what became of the ones left behind.
async fn commit(cloud: &Client, region: &str, request: &Import) -> Result<Imported> {
    let prefix =
        format!("cellsync-import-{:x}-", xxh3_128(format!("{region} {request:?}").as_bytes()));
    let Ok(mut file) = tempfile::Builder::new().prefix(&prefix).rand_bytes(16).tempfile() else {
        // A machine with nowhere to write can still import.
        return Ok(cloud.import(region, request).await?);
    };
    let id = file.path().file_name().unwrap_or_default().to_string_lossy().into_owned();
    let unanswered: Vec<_> = fs::read_dir(env::temp_dir())?
        .filter_map(|entry| entry.ok()?.file_name().into_string().ok())
        .filter(|name| name.starts_with(&prefix) && *name != id)
        .collect();

    let mut outcome = cloud.import_as(region, request, &id).await;
    let status =
        |outcome: &Result<_, ClientError>| outcome.as_ref().err()?.status().map(|s| s.as_u16());
    for id in &unanswered {
        if status(&outcome) == Some(409) {
            outcome = cloud.import_as(region, request, id).await;
        }
    }
    if outcome.is_ok() || status(&outcome).is_some_and(|status| status < 500) {
        unanswered.iter().for_each(|id| _ = fs::remove_file(env::temp_dir().join(id)));
    } else {
        file.disable_cleanup(true);
    }
    Ok(outcome?)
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
