//! The back office's commands: the captures feed, promotion, patches and rollback.

use std::io::{self, BufWriter, Write};
use std::mem;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cellsync_cloud::Client;
use cellsync_cloud::api::{self, Changes};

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
    after_help = "A capture that was deleted, or is a record already, is skipped. An id that has \
                        had several captures may need --cursor."
)]
pub struct Promote {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
    /// The captures' ids, up to 10,000
    #[arg(value_name = "ID", required = true)]
    ids: Vec<String>,
    /// How far the feed has been read; each id means its last capture before that
    #[arg(long)]
    cursor: Option<String>,
    #[command(flatten)]
    cloud: Connection,
}

impl Promote {
    pub async fn run(self) -> Result<()> {
        let (client, asked) =
            (self.cloud.client()?, api::Promote { ids: self.ids, cursor: self.cursor });
        print_json(&waiting("promoting", client.promote_with(&self.region, &asked)).await?)
    }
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
        let patch: Vec<api::Patch> = JsonValues::open(&self.file)
            .and_then(|file| file.read()?.collect())
            .with_context(|| format!("cannot read {}", self.file.display()))?;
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
