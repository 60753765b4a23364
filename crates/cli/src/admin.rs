//! The commands that are one request to the cloud.

use anyhow::{Result, bail};
use cellsync::Filter;
use cellsync_cloud::api::{Assignment, Retrained, Role};

use crate::connect::{Connection, ask};
use crate::console::{note, print, table, waiting, word};

#[derive(clap::Args)]
pub struct Reassign {
    /// The device's name
    name: String,
    /// A region that it is to search; it writes to the first
    #[arg(long = "region", value_name = "R", required = true)]
    regions: Vec<String>,
    /// Have it let go of its old regions before it downloads the new, if its disk can't hold both
    #[arg(long)]
    drop_first: bool,
    /// A filter, as JSON: a new region's matching records are downloaded before the rest
    #[arg(long, value_name = "FILTER", value_parser = parse_filter)]
    first: Option<Filter>,
    #[command(flatten)]
    cloud: Connection,
}

impl Reassign {
    pub async fn run(self) -> Result<()> {
        let assignment = Assignment {
            regions: self.regions,
            drop_first: self.drop_first,
            first: self.first.map(Into::into),
        };
        Ok(ask(self.cloud.client()?.reassign(&self.name, &assignment)).await?)
    }
}

pub fn parse_filter(json: &str) -> serde_json::Result<Filter> {
    serde_json::from_str(json)
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The device's name
    name: String,
    /// At its next contact, have it erase all but its unconfirmed captures
    // Off by default, as the tablet must download everything again if it returns to use. It takes
    // the records off a tablet, which is no gain to measure. Turn it on for one that is lost or
    // stolen. See journal/bugs/wipe-misses-old-tokens.md.
    #[arg(long)]
    wipe: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Revoke {
    pub async fn run(self) -> Result<()> {
        let cloud = self.cloud.client()?;
        match self.wipe {
            true => ask(cloud.wipe(&self.name)).await?.iter().for_each(note),
            false => ask(cloud.revoke(&self.name)).await?,
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Retrain {
    #[command(flatten)]
    cloud: Connection,
}

impl Retrain {
    pub async fn run(self) -> Result<()> {
        match waiting("training and publishing", self.cloud.client()?.retrain()).await? {
            Retrained::Published { epoch } => {
                print(format_args!("every region has published epoch {epoch}"))
            }
            Retrained::TooFewRecords { records, needed } => print(format_args!(
                "nothing was done: too few records ({records}; training takes {needed})"
            )),
            Retrained::Worse { canary, factor } => bail!(
                "the new centroids fit region {canary} {factor:.2} times worse, and were dropped"
            ),
        }
    }
}

#[derive(clap::Args)]
pub struct Keys {
    #[command(subcommand)]
    action: KeyAction,
    #[command(flatten)]
    cloud: Connection,
}

#[derive(clap::Subcommand)]
enum KeyAction {
    /// List the keys that work
    List,
    /// Create a key, and print it
    Create {
        /// Allow only the requests that change nothing
        // Off by default, as most keys are made to write. It limits the harm of a leaked key, which
        // is no gain to measure. Turn it on for dashboards and metrics. It has no journal entry.
        #[arg(long)]
        read_only: bool,
        /// Allow reading, promoting and acknowledging captures, and sharing files
        // Off by default, like `read_only`. Turn it on for a review tool, which then can't enrol,
        // wipe or delete. See journal/the-back-office.md.
        #[arg(long, conflicts_with = "read_only")]
        reviewer: bool,
        /// Who or what is to hold it, for the audit to show
        #[arg(long)]
        name: Option<String>,
    },
    /// Revoke a key, on every node
    Revoke {
        /// Its id or name, from `keys list`
        id: String,
    },
}

impl Keys {
    pub async fn run(self) -> Result<()> {
        let cloud = self.cloud.client()?;
        match self.action {
            KeyAction::List => {
                let rows = ask(cloud.keys()).await?.into_iter().map(|key| {
                    let role = word(key.role).replace('_', "-");
                    let current = if key.current { "this one" } else { "" };
                    [key.id, key.name.unwrap_or_default(), role, current.into()]
                });
                print(table(["ID", "NAME", "ROLE", ""], rows))
            }
            KeyAction::Create { read_only, reviewer, name } => {
                let role = match (read_only, reviewer) {
                    (true, _) => Role::ReadOnly,
                    (_, true) => Role::Reviewer,
                    _ => Role::Admin,
                };
                let created = match name {
                    Some(name) => ask(cloud.create_named_key(role, &name)).await?,
                    None => ask(cloud.create_key(role)).await?,
                };
                note(format_args!("the key's id is {}; the key can't be shown again", created.id));
                print(created.key)
            }
            KeyAction::Revoke { id } => Ok(ask(cloud.revoke_key(&id)).await?),
        }
    }
}
