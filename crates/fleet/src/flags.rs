//! The flags that several workloads take.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser;
use clap::{ValueEnum, value_parser};

use crate::data::{Clusters, Files, Shape, Vectors};

/// Where a run happens.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Where it runs")]
pub struct Deployment {
    /// Keep stores, tablets and logs in this new folder [default: a temporary one]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Use these running nodes (SCHEME://HOST:PORT, with CELLSYNC_ADMIN_KEY) instead of starting any
    #[arg(long, value_delimiter = ',', value_name = "URL")]
    pub cloud: Vec<String>,
    /// The certificate authority of those nodes, as PEM
    #[arg(long, value_name = "FILE", env = "CELLSYNC_CA")]
    pub ca: Option<PathBuf>,
    /// Give the tablets these URLs, such as a load balancer's [default: the nodes']
    #[arg(long, value_delimiter = ',', value_name = "URL", requires = "cloud")]
    pub balancer: Vec<String>,
    /// Whether the nodes that it starts use TLS
    // Off by default, as its own nodes are on loopback. It puts the cost of handshakes into a run;
    // that was not measured against a run without. Turn it on to count bytes as a real link would.
    // It has no journal entry.
    #[arg(long, default_value_t = false, action = clap::ArgAction::Set)]
    pub tls: bool,
    /// Give the nodes that it starts this store [default: a folder]
    #[arg(long, value_name = "URL", conflicts_with = "cloud")]
    pub store: Option<String>,
    /// Give them a stand-in for S3 in memory, where a read takes 20 ms and a write 40 ms
    #[arg(long, conflicts_with_all = ["cloud", "store"])]
    pub bucket: bool,
    /// Hold the nodes that it starts to this many cores in all, and keep the rest of the run off them
    #[arg(long, value_name = "N", conflicts_with = "cloud", value_parser = count())]
    pub node_cores: Option<usize>,
    /// Give each of them this argument too, as in --node-arg=--cache-mb=64
    #[arg(long, value_name = "ARG", conflicts_with = "cloud")]
    pub node_arg: Vec<String>,
    /// Run this build of cellsync as the nodes and tablets, to compare versions [default: this one]
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,
    /// Run this build as the tablets alone
    #[arg(long, value_name = "FILE")]
    pub tablet_binary: Option<PathBuf>,
    /// Start the names of its regions and tablets with this, to keep runs on one cloud apart
    #[arg(long, default_value = "", hide_default_value = true)]
    pub prefix: String,
    /// Also write the results to this file
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// The folder of the part that started this one.
    #[arg(skip)]
    pub meeting: Option<PathBuf>,
}

/// Where a run's vectors come from.
#[derive(Clone, Debug, clap::Args)]
pub struct Source {
    /// Use real vectors, from a folder with base.npy, queries.npy and kinds/ [default: generated ones]
    #[arg(long, value_name = "FOLDER", conflicts_with = "dim")]
    pub data: Option<PathBuf>,
    /// Values in a generated vector
    #[arg(long, default_value_t = 384, value_parser = value_parser!(u16).range(2..=4096))]
    dim: u16,
}

impl Source {
    pub fn open(&self, seed: u64) -> Result<Arc<dyn Vectors>> {
        Ok(match &self.data {
            Some(folder) => Arc::new(Files::open(folder)?),
            None => Arc::new(Clusters::new(Shape::embeddings(self.dim.into()), seed)),
        })
    }
}

/// What regions do with captures.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mode {
    /// They stay searchable on their own tablet only
    Hold,
    /// They join the region
    Share,
    /// Every second region shares
    Mixed,
}

impl Mode {
    pub fn shares(self, region: usize) -> bool {
        self == Mode::Share || (self == Mode::Mixed && region % 2 == 1)
    }
}

/// A run's place among several that share a cloud.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Part {
    /// Be part I of N runs on one cloud, which wait for each other and start together
    #[arg(long = "part", value_name = "I/N", value_parser = place, requires = "cloud")]
    #[arg(help_heading = "Where it runs")]
    place: Option<(u64, u64)>,
}

impl Part {
    pub fn new(number: u64, total: u64) -> Part {
        Part { place: Some((number, total)) }
    }

    /// It counts from 1.
    pub fn number(self) -> u64 {
        self.place.map_or(1, |place| place.0)
    }

    pub fn total(self) -> u64 {
        self.place.map_or(1, |place| place.1)
    }

    /// Every part of its run, itself included.
    pub fn all(self) -> impl Iterator<Item = Part> {
        (1..=self.total())
            .map(move |number| Part { place: self.place.map(|(_, total)| (number, total)) })
    }

    /// A name that no other part uses.
    pub fn name(self, kind: &str, index: usize) -> String {
        match self.place {
            Some((number, _)) => format!("{kind}-{number}.{index}"),
            None => format!("{kind}-{index}"),
        }
    }
}

fn place(text: &str) -> Result<(u64, u64)> {
    let (number, total) = text.split_once('/').context("it must look like 2/5")?;
    let (number, total) = (number.parse()?, total.parse()?);
    ensure!(1 <= number && number <= total && total <= 1000, "it must be 1 <= I <= N <= 1000");
    Ok((number, total))
}

/// Parses a count of at least one.
pub fn count() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=1_000_000)
}

/// Parses a number from 0 to `MOST`.
pub fn up_to<const MOST: u32>(text: &str) -> Result<f64> {
    let number = text.parse()?;
    ensure!((0.0..=f64::from(MOST)).contains(&number), "it must be from 0 to {MOST}");
    Ok(number)
}
