//! The back office's commands: the captures feed, promotion, lookups, patches and rollback.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::mem;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cellsync_cloud::Client;
use cellsync_cloud::api::{self, CaptureName, Changes};
use cellsync_server::MAX_RECORDS;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::connect::{Connection, ask};
use crate::console::{escape_controls, note, print, print_json, waiting};
use crate::input::JsonValues;

const FEED_PAGE: usize = 1000;

#[derive(clap::Args)]
#[command(after_help = "The last cursor goes to stderr. Reading lets nothing expire: `ack` does.")]
pub struct Captures {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// The cursor that an earlier run ended with [default: the start]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    #[command(flatten)]
    cloud: Connection,
}

impl Captures {
    pub async fn run(self) -> Result<()> {
        let (cloud, mut out) = (self.cloud.client()?, BufWriter::new(io::stdout()));
        let mut feed = Feed::new(&cloud, &self.region, self.after);
        while let Some(captures) = ask(feed.next_page()).await? {
            for capture in &captures {
                writeln!(out, "{}", escape_controls(&serde_json::to_string(capture)?))?;
            }
        }
        out.flush()?;
        note(format_args!("next cursor: {}", feed.cursor()));
        Ok(())
    }
}

/// Reads a region's feed as far as it went after the first page. A busy one has no empty page.
pub struct Feed<'a> {
    cloud: &'a Client,
    region: &'a str,
    after: Option<String>,
    has_begun: bool,
    /// The [`position`] to reach, once it has been asked for.
    end: Option<u64>,
}

/// How many captures are before a cursor.
fn position(cursor: &str) -> Result<u64> {
    let count = cursor.split('-').next().and_then(|count| count.parse().ok());
    count.with_context(|| format!("the cloud gave {cursor:?}, which is no cursor"))
}

impl<'a> Feed<'a> {
    pub fn new(cloud: &'a Client, region: &'a str, after: Option<String>) -> Feed<'a> {
        // A job's variable is empty on its first run.
        Feed {
            cloud,
            region,
            after: after.filter(|cursor| !cursor.is_empty()),
            has_begun: false,
            end: None,
        }
    }

    pub async fn next_page(&mut self) -> Result<Option<Vec<api::Capture>>> {
        if mem::replace(&mut self.has_begun, true) {
            if self.end.is_none() {
                self.end =
                    Some(position(&self.cloud.end_of_captures(self.region, self.cursor()).await?)?);
            }
            if Some(position(self.cursor())?) >= self.end {
                return Ok(None);
            }
        }
        let page = self.cloud.captures(self.region, self.after.as_deref(), FEED_PAGE).await?;
        self.after = Some(page.next);
        Ok(Some(page.captures).filter(|captures| !captures.is_empty()))
    }

    /// The place after the last page that was read.
    pub fn cursor(&self) -> &str {
        self.after.as_deref().unwrap_or_default()
    }
}

#[derive(clap::Args)]
pub struct Ack {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// A cursor that the feed gave
    cursor: String,
    #[command(flatten)]
    cloud: Connection,
}

impl Ack {
    pub async fn run(self) -> Result<()> {
        Ok(ask(self.cloud.client()?.ack(&self.region, &self.cursor)).await?)
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "A capture that was deleted, or is a record already, is skipped. So is an id \
                        that has had several captures, unless --file, --order or --cursor says which."
)]
pub struct Promote {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// The captures' ids, up to 10,000
    #[arg(value_name = "ID", required_unless_present = "file")]
    ids: Vec<String>,
    /// The `order` that the feed gave the capture; give one for each id
    #[arg(long = "order", value_name = "ORDER", conflicts_with = "cursor")]
    orders: Vec<String>,
    /// The chosen lines of `cellsync captures`, or any JSON Lines with `id` and `order`
    #[arg(long, conflicts_with_all = ["ids", "orders", "cursor"])]
    file: Option<PathBuf>,
    /// How far the feed has been read; each id means its last capture before that
    #[arg(long)]
    cursor: Option<String>,
    #[command(flatten)]
    cloud: Connection,
}

impl Promote {
    pub async fn run(self) -> Result<()> {
        #[derive(Deserialize)]
        struct Line {
            id: String,
            order: String,
        }
        let Promote { region, ids, orders, file, cursor, cloud } = self;
        let named = |captures| api::Promote { captures: Some(captures), ..api::Promote::default() };
        let requests = if let Some(file) = file {
            let lines = read_lines(&file)?.into_iter();
            let names = Vec::from_iter(lines.map(|Line { id, order }| CaptureName { id, order }));
            let starts = (0..names.len().max(1)).step_by(MAX_RECORDS);
            starts.map(|at| named(names[at..names.len().min(at + MAX_RECORDS)].into())).collect()
        } else if orders.is_empty() {
            vec![api::Promote { captures: None, ids: Some(ids), cursor }]
        } else {
            anyhow::ensure!(orders.len() == ids.len(), "give one --order for each id");
            let names = ids.into_iter().zip(orders).map(|(id, order)| CaptureName { id, order });
            vec![named(names.collect())]
        };
        let (cloud, mut version) = (cloud.client()?, 0);
        let (mut promoted, mut skipped) = (Vec::new(), Vec::new());
        for asked in requests {
            let answer = waiting("promoting", cloud.promote_with(&region, &asked)).await;
            let answer = answer.with_context(|| format!("stopped after {}", promoted.len()))?;
            version = answer.version;
            promoted.extend(answer.promoted);
            skipped.extend(answer.skipped);
        }
        // An id's captures may be in several requests, of which only one has the live one.
        let mut listed = BTreeSet::from_iter(promoted.clone());
        skipped.retain(|id| listed.insert(id.clone()));
        print_json(&api::Promoted { version, promoted, skipped })
    }
}

#[derive(clap::Args)]
#[command(after_help = "It prints a JSON line for each id. Its state is held, record, deleted or \
                        unknown. An unknown id has expired or has not arrived.")]
pub struct Lookup {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// The ids
    #[arg(value_name = "ID", required_unless_present = "file")]
    ids: Vec<String>,
    /// Lines of `cellsync captures`, or any JSON Lines with `id`
    #[arg(long, conflicts_with = "ids")]
    file: Option<PathBuf>,
    /// List each id's kept writes too, with the captures that have lost
    // Off by default: see `api::Lookup::writes`.
    #[arg(long)]
    writes: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Lookup {
    pub async fn run(self) -> Result<()> {
        #[derive(Deserialize)]
        struct Line {
            id: String,
        }
        let ids = match &self.file {
            Some(file) => read_lines(file)?.into_iter().map(|Line { id }| id).collect(),
            None => self.ids,
        };
        let (cloud, mut out) = (self.cloud.client()?, BufWriter::new(io::stdout()));
        for ids in ids.chunks(MAX_RECORDS) {
            let asked = api::Lookup { ids: ids.into(), writes: self.writes };
            for report in ask(cloud.lookup(&self.region, &asked)).await?.ids {
                writeln!(out, "{}", escape_controls(&serde_json::to_string(&report)?))?;
            }
        }
        Ok(out.flush()?)
    }
}

#[derive(clap::Args)]
#[command(after_help = "It prints a JSON line for each. `cellsync lookup --writes --file` takes \
                        those, and shows the winner and the loser. A new write to the id settles it.")]
pub struct Conflicts {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    #[command(flatten)]
    cloud: Connection,
}

impl Conflicts {
    pub async fn run(self) -> Result<()> {
        let (cloud, mut out) = (self.cloud.client()?, BufWriter::new(io::stdout()));
        for conflict in ask(cloud.conflicts(&self.region)).await? {
            writeln!(out, "{}", escape_controls(&serde_json::to_string(&conflict)?))?;
        }
        Ok(out.flush()?)
    }
}

pub fn read_lines<T: DeserializeOwned + 'static>(path: &Path) -> Result<Vec<T>> {
    JsonValues::open(path)
        .and_then(|file| file.read()?.collect())
        .with_context(|| format!("cannot read {}", path.display()))
}

#[derive(clap::Args)]
#[command(after_help = "All of the patches take effect, or none. Tablets download no vectors.")]
pub struct Patch {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// Up to 10,000 JSON lines such as {"id": "pole-17", "payload": {"kind": "photo"}}
    file: PathBuf,
    #[command(flatten)]
    cloud: Connection,
}

impl Patch {
    pub async fn run(self) -> Result<()> {
        let patch: Vec<api::Patch> = read_lines(&self.file)?;
        anyhow::ensure!(!patch.is_empty(), "{} has no patches", self.file.display());
        let (count, changes) = (patch.len(), Changes { patch, ..Changes::default() });
        let version = ask(self.cloud.client()?.change(&self.region, &changes)).await?;
        print(format_args!("version {version} has the {count} new payloads"))
    }
}

#[derive(clap::Args)]
#[command(after_help = "What tablets have captured or deleted since then stays as it is.")]
pub struct Rollback {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// A version of the last seven days
    version: u64,
    #[command(flatten)]
    cloud: Connection,
}

impl Rollback {
    pub async fn run(self) -> Result<()> {
        let Rollback { region, version: old, cloud } = self;
        let new = waiting("rolling back", cloud.client()?.rollback(&region, old)).await?;
        print(format_args!("version {new} has the records of version {old}"))
    }
}
