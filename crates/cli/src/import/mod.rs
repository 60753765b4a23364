//! `cellsync import`: check a whole file, send it in parts, and commit the parts as one version.
//!
//! A part is named by its content and the cloud keeps those it has been sent, so an import that is
//! run again after a kill sends only the rest. If the cloud had begun to commit it, it is recognised.

mod ids_in_region;

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::{env, fs, mem};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cellsync_cloud::api::{CollectionSettings, Import, ImportPreview, Imported};
use cellsync_cloud::{Client, ClientError, ImportPart};
use cellsync_codec::Space;
use cellsync_protocol::check_name;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};
use xxhash_rust::xxh3::xxh3_128;

use crate::connect::{Connection, ask};
use crate::console::{Progress, note, print, waiting};
use crate::input::{IdSource, Input, InputOptions, Row, Winners};

const PARTS_AT_ONCE: usize = 12;
/// The sizes at which parts are cut, in turn, while a proxy refuses them. A part passes its size by
/// a record at most, so the second fits nginx's default limit of 1 MiB.
const PART_BYTES: [usize; 4] = [8 << 20, 950 << 10, 220 << 10, 30 << 10];
const OTHER_IDS: &str = "--id-field names another field, and --first-id 0 numbers the rows";

#[derive(clap::Args)]
#[command(
    after_help = "The whole file goes in, or none of it. After a kill, run the same command \
    again: it sends only what the cloud lacks."
)]
pub struct Args {
    /// A .npy, .npz, Parquet, JSON Lines, CSV or .fvecs file, which may be gzipped; or a folder of
    /// Parquet parts
    file: PathBuf,
    /// The region, which is created if need be
    #[arg(long, value_name = "R")]
    region: String,
    /// The model that made the vectors; the import is refused unless the collection names it
    #[arg(long, value_name = "NAME")]
    model: Option<String>,
    /// Replace records that have the same ids; without it the import is refused
    // Off by default, as ids that clash by mistake would replace records. Tablets then download
    // only what changes; that gain was not measured for the flag. Turn it on to load a corrected or
    // a later file. See journal/import-files.md.
    #[arg(long)]
    overwrite: bool,
    /// Take an export of captures, and make them records that every tablet of the region gets,
    /// even those that were deleted or never reviewed
    // Off by default, as such a file doesn't say which captures were deleted or rejected. It gains
    // no speed. Turn it on for a file whose rows are all fit to share. See
    // journal/bugs/imported-captures-skipped-review.md.
    #[arg(long)]
    share_captures: bool,
    /// Check the file, show its first record and count what would change, but change nothing
    // Off by default, as an import is meant to change its region. It shows a misread file before
    // any tablet downloads it; that gain was not measured. Turn it on for the first file of a new
    // source. See journal/rollback.md.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    input: InputOptions,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let Args { file, region, model, overwrite, share_captures, dry_run, input, cloud } = self;
        let consent = Consent { overwrite, share_captures };
        let cloud = model.iter().fold(cloud.client()?, |cloud, model| cloud.for_model(model));
        let steps = async {
            check_name(&region)?;
            let input = waiting("opening", async { block_in_place(|| Input::open(&file, &input)) });
            let input = Arc::new(input.await?);
            if dry_run {
                return preview(&cloud, &region, model.as_deref(), &input, consent).await;
            }
            let (rows, Imported { version, count }) =
                import(&cloud, &region, &input, consent).await?;
            anyhow::Ok(format!(
                "imported {rows} records: {region} has {count} at version {version}"
            ))
        };
        print(steps.await.with_context(|| format!("cannot import {}", file.display()))?)
    }
}

/// What an import may do only if it is asked to.
#[derive(Clone, Copy)]
pub struct Consent {
    pub overwrite: bool,
    pub share_captures: bool,
}

/// Imports a file, and counts its rows.
pub async fn import(
    cloud: &Client,
    region: &str,
    input: &Arc<Input>,
    Consent { overwrite, share_captures }: Consent,
) -> Result<(u64, Imported)> {
    let collection = ask(cloud.collection()).await?;
    let size = check(cloud, region, input, &collection, share_captures).await?;
    let request = Import { parts: send(cloud, region, input, size).await?, overwrite };
    Ok((size.rows, waiting("encoding and publishing", commit(cloud, region, &request)).await?))
}

/// Describes what an import would do, or fails if it would be refused.
async fn preview(
    cloud: &Client,
    region: &str,
    model: Option<&str>,
    input: &Arc<Input>,
    Consent { overwrite, share_captures }: Consent,
) -> Result<String> {
    let collection = ask(cloud.collection()).await?;
    // The cloud compares them only in requests that an empty region's dry run doesn't send.
    if let Some(model) = model.filter(|&model| collection.model.as_deref() != Some(model)) {
        let own = collection.model.map_or("names none".into(), |own| format!("has {own:?}"));
        bail!("it is for the model {model:?}, but the collection {own}");
    }
    let size = check(cloud, region, input, &collection, share_captures).await?;
    let Row { number, id, vector, payload, .. } =
        input.rows()?.next().context("it has no rows")??;
    let has_records = match cloud.region(region).await {
        // The cloud says so if it wouldn't make a region of this name.
        Err(ClientError::Refused { status, message })
            if status == 404 && !message.contains("spell it so") =>
        {
            false
        }
        outcome => outcome?.count > 0 || has_had_captures(cloud, region).await?,
    };
    // With nothing to compare them to, no part is sent: the first would fix the collection's `dim`.
    let ImportPreview { added, changed, unchanged } = if has_records {
        let request = Import { parts: send(cloud, region, input, size).await?, overwrite };
        waiting("comparing", cloud.preview_import(region, &request)).await?
    } else {
        ImportPreview { added: size.rows, ..ImportPreview::default() }
    };
    let counts = format!("{added} records, change {changed} and leave {unchanged} as they are");
    ensure!(
        overwrite || added == size.rows,
        "{region} has some of its ids already. With --overwrite it would add {counts}"
    );
    let payload = if payload.is_empty() { "null" } else { &payload };
    Ok(format!(
        "row {number} has the id {id:?}, {} values and the payload {payload}\n\
         an import into {region} would add {counts}",
        vector.len()
    ))
}

/// Held ones are in no count of records, and yet an import may overwrite them.
async fn has_had_captures(cloud: &Client, region: &str) -> Result<bool> {
    let regions = ask(cloud.status()).await?.regions;
    Ok(regions.iter().any(|it| it.name == region && it.confirmed_captures > 0))
}

/// How much a file holds.
#[derive(Clone, Copy, Default)]
struct Size {
    rows: u64,
    /// About what they take in parts.
    bytes: usize,
}

/// Checks the file by itself, and then beside the region.
async fn check(
    cloud: &Client,
    region: &str,
    input: &Input,
    collection: &CollectionSettings,
    share_captures: bool,
) -> Result<Size> {
    let size = block_in_place(|| check_rows(input, collection, share_captures))?;
    if !share_captures {
        ids_in_region::check_reviewed(cloud, region, input, collection).await?;
    }
    ids_in_region::check_spelling_of_times(cloud, region, input).await.map(|()| size)
}

/// Reads every row before any is sent, because the first part fixes a new collection's `dim`.
/// Later readings leave out the captures that have lost to another of their id.
fn check_rows(
    input: &Input,
    collection: &CollectionSettings,
    share_captures: bool,
) -> Result<Size> {
    let within_limit = |rows: u64| {
        let most = ImportPart::MAX_RECORDS;
        ensure!(rows <= most as u64, "it has over {most} rows, the most for one import: split it");
        Ok(())
    };
    within_limit(input.count().unwrap_or(0))?;
    let progress = Progress::counting("checking", "rows", input.count());
    let (mut space, mut size, mut seen) = (None, Size::default(), HashSet::new());
    let mut winners = Winners::default();
    let mut has_noted_text = false;
    for row in input.rows()? {
        let row = row?;
        let (number, id) = (row.number, &row.id);
        let space = match &mut space {
            Some(space) => space,
            None => {
                if row.id_source == IdSource::Implied {
                    note(format!(
                        "the ids are the file's `_id` or index, from {id:?}: {OTHER_IDS}"
                    ));
                }
                let dim = collection.dim.unwrap_or(row.vector.len());
                space.insert(Space::new(dim, collection.metric, 0).context("row 0")?)
            }
        };
        if row.was_payload_text && !mem::replace(&mut has_noted_text, true) {
            note(format!(
                "row {number}'s payload is JSON text, which is read as an object: \
                 --text-fields payload keeps such payloads as text"
            ));
        }
        ensure!(
            row.capture.is_none() || share_captures,
            "row {number} is a tablet's capture, which may have been deleted or never reviewed, and \
             an import would give it to every tablet of the region. `promote` shares held captures. \
             To import every capture of this file, give --share-captures"
        );
        row.check(space)?;
        let order = row.capture.as_ref().and_then(|capture| capture.order.as_deref());
        let is_rival = order.map_or(Ok(false), |order| winners.add(&row, order))?;
        if !is_rival
            && row.id_source != IdSource::RowNumber
            && !seen.insert(xxh3_128(id.as_bytes()))
        {
            bail!("row {number}: the id {id:?} is an earlier row's too");
        }
        size.rows += u64::from(!is_rival);
        size.bytes += id.len() + row.payload.len() + size_of_val(&row.vector[..]);
        within_limit(number + 1)?;
        progress.advance(1);
    }
    let losers = winners.into_losers();
    if !losers.is_empty() {
        note(format!("{} rows are left out: each id keeps its highest `order`", losers.len()));
    }
    input.leave_out(losers);
    Ok(size)
}

/// Stages the file in the largest parts that reach the cloud, and returns their names in order.
async fn send(cloud: &Client, region: &str, input: &Arc<Input>, size: Size) -> Result<Vec<String>> {
    let mut outcome = Err(anyhow!("it is too large for one import: split it"));
    for part_bytes in PART_BYTES.into_iter().filter(|one| size.bytes / one < ImportPart::MAX_PARTS)
    {
        outcome = send_parts(cloud, region, input, size.rows, part_bytes).await;
        let error = outcome.as_ref().err().and_then(|error| error.downcast_ref::<ClientError>());
        if error.and_then(ClientError::status).is_none_or(|status| status != 413) {
            break;
        }
    }
    outcome
}

async fn send_parts(
    cloud: &Client,
    region: &str,
    input: &Arc<Input>,
    rows: u64,
    part_bytes: usize,
) -> Result<Vec<String>> {
    let progress = Progress::counting("sending", "rows", Some(rows));
    let (sender, mut parts) = mpsc::channel(1);
    let input = input.clone();
    let reader = spawn_blocking(move || split(&input, part_bytes, &sender));
    let stage = |(part, rows): (ImportPart, u64)| {
        let (cloud, region) = (cloud.clone(), region.to_owned());
        // As tasks, the parts are finished and hashed on several cores.
        let staged = tokio::spawn(async move { cloud.stage(&region, part.finish()).await });
        let progress = &progress;
        async move { anyhow::Ok(staged.await?.inspect(|_| progress.advance(rows))?) }
    };
    let parts = stream::poll_fn(move |context| parts.poll_recv(context));
    let names: Result<_> = parts.map(stage).buffered(PARTS_AT_ONCE).try_collect().await;
    // Even after a failure, it must have stopped before the file is read again.
    let read = reader.await?;
    let (names, sent) = (names?, read?);
    ensure!(sent == rows, "it changed while it was read, from {rows} rows to {sent}");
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
    let status = |outcome: &Result<_, ClientError>| {
        outcome.as_ref().err().filter(|error| !error.is_foreign())?.status().map(|s| s.as_u16())
    };
    for id in &unanswered {
        if status(&outcome) == Some(409) {
            let earlier = cloud.import_as(region, request, id).await;
            // A 409 may say that it took effect, though its version is no longer kept.
            let has_failed = earlier.is_err() && status(&earlier) != Some(409);
            if has_failed || is_still_there(cloud, region, request).await? {
                outcome = earlier;
            }
        }
    }
    // Any other failure says nothing of an earlier copy of the request.
    if outcome.is_ok() || matches!(status(&outcome), Some(400 | 409)) {
        unanswered.iter().for_each(|id| _ = fs::remove_file(env::temp_dir().join(id)));
    } else {
        file.disable_cleanup(true);
    }
    Ok(outcome?)
}

/// Whether an import that once took effect has not been undone.
async fn is_still_there(cloud: &Client, region: &str, request: &Import) -> Result<bool> {
    let preview = cloud.preview_import(region, request).await?;
    Ok(preview.added + preview.changed == 0)
}

/// Cuts the file into parts, each with its number of rows, and counts them all.
fn split(input: &Input, part_bytes: usize, parts: &mpsc::Sender<(ImportPart, u64)>) -> Result<u64> {
    let (mut part, mut rows, mut total) = (ImportPart::new(), 0, 0);
    let mut input = input.rows()?.peekable();
    while let Some(row) = input.next().transpose()? {
        part.push(&row.id, &row.payload, &row.vector);
        (rows, total) = (rows + 1, total + 1);
        if part.len() >= part_bytes || input.peek().is_none() {
            let full = (mem::take(&mut part), mem::take(&mut rows));
            parts.blocking_send(full).ok().context("the upload has stopped")?;
        }
    }
    Ok(total)
}
