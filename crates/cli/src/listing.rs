//! `cellsync list` and `cellsync delete`: the records that match a filter.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cellsync::Filter;
use cellsync_cloud::Client;
use cellsync_cloud::api::{self, Changes, IdState, ListedRecord, Lookup};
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

async fn visit_matches(
    cloud: &Client,
    region: &str,
    filter: Option<Filter>,
    mut visit: impl FnMut(ListedRecord) -> Result<()>,
) -> Result<()> {
    let mut asked = api::List { filter, after: None, limit: Some(MAX_RECORDS) };
    loop {
        let page = ask(cloud.list(region, &asked)).await?;
        page.records.into_iter().try_for_each(&mut visit)?;
        let Some(next) = page.next else { return Ok(()) };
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
    /// The records that match now, such as '{"manual": "ups-3"}'; held captures aren't records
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
        let before = ask(cloud.region(&region)).await?;
        let ids = match filter {
            Some(filter) => matching_ids(&cloud, &region, filter).await?,
            None => live_ids(&cloud, &region, ids).await?,
        };
        let (count, all) = (ids.len(), before.count);
        if count == 0 {
            return print("there is nothing to delete");
        }
        note(format_args!("this would delete {count} from {region}, which has {all} records"));
        ensure!(yes || block_in_place(is_confirmed)?, "nothing was deleted: --yes deletes them");
        let mut version = before.version;
        for (done, ids) in (0..).step_by(MAX_RECORDS).zip(ids.chunks(MAX_RECORDS)) {
            let written = ask(cloud.change(&region, &Changes::deletes(ids.into()))).await;
            version = written.with_context(|| format!("stopped after {done} of {count}"))?;
        }
        let undo = before.version;
        print(format_args!("deleted {count} at version {version}; version {undo} has them"))
    }
}

async fn matching_ids(cloud: &Client, region: &str, filter: Filter) -> Result<Vec<String>> {
    ensure!(!filter.is_empty(), "the filter has no condition, so it would delete every record");
    let mut ids = Vec::new();
    let keep = |record: ListedRecord| {
        ids.push(record.id);
        Ok(())
    };
    visit_matches(cloud, region, Some(filter), keep).await?;
    Ok(ids)
}

/// Those of `ids` that name a record or a held capture. It reports the others, which may be typos.
async fn live_ids(cloud: &Client, region: &str, ids: Vec<String>) -> Result<Vec<String>> {
    let (ids, mut live, mut absent) = (Vec::from_iter(BTreeSet::from_iter(ids)), vec![], vec![]);
    for ids in ids.chunks(MAX_RECORDS) {
        let asked = Lookup { ids: ids.into(), writes: false };
        for report in ask(cloud.lookup(region, &asked)).await?.ids {
            let is_live = matches!(report.state, IdState::Held | IdState::Record);
            if is_live { &mut live } else { &mut absent }.push(report.id);
        }
    }
    if let Some(first) = absent.first() {
        note(format_args!("{region} lacks {} of the ids, such as {first:?}", absent.len()));
    }
    Ok(live)
}

fn is_confirmed() -> Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    note("type yes to go on");
    Ok(io::stdin().lines().next().transpose()?.is_some_and(|line| line.trim() == "yes"))
}
