//! `cellsync list` and `cellsync delete`: the records that match a filter.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cellsync::Filter;
use cellsync_cloud::api::{self, Changed, Changes, IdState, ListedRecord, Lookup};
use cellsync_cloud::{Client, ClientError};
use cellsync_server::MAX_RECORDS;
use serde::Deserialize;
use tokio::task::block_in_place;

use crate::admin::parse_filter;
use crate::connect::{Connection, ask};
use crate::console::{escape_controls, note, print};
use crate::records::read_lines;

#[derive(clap::Args)]
#[command(after_help = "It prints a JSON line for each. `cellsync delete --file` takes those.")]
pub struct List {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// Which records, such as '{"manual": "ups-3"}' [default: all]
    #[arg(long, value_name = "JSON", value_parser = parse_filter)]
    filter: Option<Filter>,
    #[command(flatten)]
    cloud: Connection,
}

impl List {
    pub async fn run(self) -> Result<()> {
        let mut out = BufWriter::new(io::stdout());
        let show =
            |record| Ok(writeln!(out, "{}", escape_controls(&serde_json::to_string(&record)?))?);
        visit_matches(&self.cloud.client()?, &self.region, self.filter, show).await?;
        Ok(out.flush()?)
    }
}

/// It gives the version of the first page.
async fn visit_matches(
    cloud: &Client,
    region: &str,
    filter: Option<Filter>,
    mut visit: impl FnMut(ListedRecord) -> Result<()>,
) -> Result<u64> {
    let mut asked = api::List { filter, after: None, limit: Some(MAX_RECORDS) };
    let mut version = u64::MAX;
    loop {
        let page = ask(cloud.list(region, &asked)).await?;
        version = version.min(page.version);
        page.records.into_iter().try_for_each(&mut visit)?;
        let Some(next) = page.next else { return Ok(version) };
        asked.after = Some(next);
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
#[command(
    after_help = "It first says how many it would remove. Each 10,000 go together, so run it \
                        again if it fails half way. `cellsync rollback` undoes it."
)]
pub struct Delete {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// The ids of records or held captures
    #[arg(value_name = "ID", group = "which")]
    ids: Vec<String>,
    /// Lines of `cellsync list`, or any JSON Lines with `id`
    #[arg(long, group = "which")]
    file: Option<PathBuf>,
    /// The records that match, such as '{"manual": "ups-3"}', but for those that are written
    /// meanwhile or have a held capture
    #[arg(long, value_name = "JSON", value_parser = parse_filter, group = "which")]
    filter: Option<Filter>,
    /// Delete them without asking; without it and a terminal, nothing is deleted
    // Off by default, as a wrong filter would take records off every tablet. Turn it on in a
    // script. See journal/the-back-office.md.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Delete {
    pub async fn run(self) -> Result<()> {
        #[derive(Deserialize)]
        struct Line {
            id: String,
        }
        let Delete { region, mut ids, file, filter, yes, cloud } = self;
        let cloud = cloud.client()?;
        if let Some(file) = file {
            ids.extend(read_lines(&file)?.into_iter().map(|Line { id }| id));
        }
        let (ids, listed_at) = match filter {
            Some(filter) => {
                let (ids, version) = matching_ids(&cloud, &region, filter).await?;
                (ids, Some(version))
            }
            None => (Vec::from_iter(BTreeSet::from_iter(ids)), None),
        };
        if ids.is_empty() {
            return print("there is nothing to delete");
        }
        let (size, absent) = match ask(cloud.region(&region)).await {
            // A restore may have lost it, and its tablets would send their captures again.
            Err(ClientError::Refused { status, .. }) if status == 404 => {
                ("doesn't exist".into(), ids.clone())
            }
            found => {
                let unlisted = if listed_at.is_none() { &ids[..] } else { &[] };
                (format!("has {} records", found?.count), absent(&cloud, &region, unlisted).await?)
            }
        };
        if let Some(first) = absent.first() {
            note(format_args!(
                "{region} lacks {} of the ids, such as {first:?}; their deletes are written too, \
                 as a tablet may have them",
                absent.len()
            ));
        }
        let count = ids.len() - absent.len();
        note(format_args!("this would delete {count} from {region}, which {size}"));
        ensure!(yes || block_in_place(is_confirmed)?, "nothing was deleted: --yes deletes them");
        let (mut versions, mut deleted) = (Vec::new(), count);
        for (done, batch) in (0..).step_by(MAX_RECORDS).zip(ids.chunks(MAX_RECORDS)) {
            let changes =
                Changes { unless_written_since: listed_at, ..Changes::deletes(batch.into()) };
            let changed = ask(cloud.change_in_part(&region, &changes)).await;
            let Changed { version, left_out } =
                changed.with_context(|| format!("stopped after {done} of {}", ids.len()))?;
            for id in &left_out {
                note(format_args!("left {id:?}: it was written meanwhile, or has a held capture"));
            }
            deleted -= left_out.len();
            versions.push(version);
        }
        let (undo, version) = (versions[0] - 1, versions[versions.len() - 1]);
        print(format_args!("deleted {deleted} at version {version}; version {undo} has them"))
    }
}

/// The ids of the records that match, and a version that is no later than any of their pages.
async fn matching_ids(cloud: &Client, region: &str, filter: Filter) -> Result<(Vec<String>, u64)> {
    ensure!(filter.names_a_field(), "the filter has no condition, so it would delete every record");
    let mut ids = Vec::new();
    let keep = |record: ListedRecord| {
        ids.push(record.id);
        Ok(())
    };
    let version = visit_matches(cloud, region, Some(filter), keep).await?;
    Ok((ids, version))
}

/// Those of `ids` that name no record and no held capture in the cloud. They may be typos.
async fn absent(cloud: &Client, region: &str, ids: &[String]) -> Result<Vec<String>> {
    let mut absent = Vec::new();
    for ids in ids.chunks(MAX_RECORDS) {
        let asked = Lookup { ids: ids.into(), writes: false };
        let reports = ask(cloud.lookup(region, &asked)).await?.ids.into_iter();
        let unknown = reports.filter(|it| !matches!(it.state, IdState::Held | IdState::Record));
        absent.extend(unknown.map(|it| it.id));
    }
    Ok(absent)
}

fn is_confirmed() -> Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    note("type yes to go on");
    Ok(io::stdin().lines().next().transpose()?.is_some_and(|line| line.trim() == "yes"))
}
