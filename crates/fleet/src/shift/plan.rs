//! The settings of a shift change. The defaults are the main job.

use std::path::PathBuf;
use std::time::Duration;

use clap::{ValueEnum, value_parser};

use crate::flags::{Deployment, Mode, Part, Source, count, up_to};
use crate::link::Quality;

/// A named set of defaults.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Preset {
    /// One full tablet at 200 kbps, with cuts, a crash and every kind of query: about 20 minutes
    Main,
    /// The same at 2 Mbps, with no crash and more searches a second: for comparing commits
    Short,
    /// At 2 Mbps, with held-out queries alone and no imported payloads. Its workload never changes
    Bench,
}

#[derive(Clone, Debug, clap::Parser)]
pub struct Plan {
    /// Where the other defaults come from
    #[arg(long, value_enum, default_value_t = Preset::Main)]
    pub preset: Preset,
    /// Decides the vectors, the changes, the traffic and the cuts
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[command(flatten)]
    pub source: Source,
    /// Ask only these kinds of query [default: all that the data has]
    #[arg(long, value_delimiter = ',', value_name = "KIND")]
    pub kinds: Vec<String>,
    /// Different queries of each kind, if the data has that many
    #[arg(long, default_value_t = 1000, default_value_if("preset", "bench", "4000"))]
    #[arg(value_parser = count())]
    pub queries: usize,
    /// Also write the results as one self-contained page
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,

    /// Tablet processes
    #[arg(long, default_value_t = 1, value_parser = count(), help_heading = "The fleet")]
    pub tablets: usize,
    /// Regions. The first have the most tablets
    #[arg(long, default_value_t = 1, value_parser = count(), help_heading = "The fleet")]
    pub regions: usize,
    /// Vectors in each region
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u64).range(1..1 << 30))]
    #[arg(help_heading = "The fleet")]
    pub vectors: u64,
    /// What regions do with captures
    #[arg(long, value_enum, default_value_t = Mode::Hold, help_heading = "The fleet")]
    pub mode: Mode,
    /// Cloud nodes to start
    #[arg(long, default_value_t = 1, value_parser = count(), help_heading = "The fleet")]
    pub nodes: usize,
    /// Each tablet's cores, from the last that this process may use
    #[arg(long, default_value_t = 4, value_parser = count(), help_heading = "The fleet")]
    pub cores: usize,
    /// Each tablet's memory cap, page cache included; 0 for none
    #[arg(long, default_value_t = 1000, help_heading = "The fleet")]
    pub memory_mb: u32,

    /// Captures that each tablet makes
    #[arg(long, default_value_t = 15_000, help_heading = "While offline")]
    pub captures: u32,
    /// Inserts into each region, and as many deletes, with a retrain half way
    #[arg(long, default_value_t = 3_600, help_heading = "While offline")]
    pub changes: u32,
    /// How many of those inserts, and of those deletes, each write has
    #[arg(long, default_value_t = 5, value_parser = count(), help_heading = "While offline")]
    pub changes_per_write: usize,
    /// Let every second tablet see one more retrain before it leaves
    // Off by default, as the brief's shift has no such step. It tests tablets that return from
    // different epochs, which is no gain to measure. Turn it on after a change to retrains. See
    // journal/epochs.md.
    #[arg(long, help_heading = "While offline")]
    pub mixed_epochs: bool,
    /// Seconds of searching to measure an idle tablet by
    #[arg(long, default_value_t = 60, default_value_ifs(unless_main("20")))]
    #[arg(help_heading = "While offline")]
    pub idle_s: u32,

    /// Each link's rate, each way
    #[arg(long, default_value_t = 200, default_value_ifs(unless_main("2000")))]
    #[arg(value_parser = value_parser!(u32).range(1..=10_000_000), help_heading = "The shift change")]
    pub kbps: u32,
    /// Each link's delay, each way
    #[arg(long, default_value_t = 100, default_value_ifs(unless_main("20")))]
    #[arg(help_heading = "The shift change")]
    pub delay_ms: u32,
    /// Mean seconds between a link's cuts; 0 for none
    #[arg(long, default_value_t = 60.0, default_value_ifs(unless_main("20")))]
    #[arg(value_parser = up_to::<1_000_000>, help_heading = "The shift change")]
    pub cut_every_s: f64,
    /// Mean seconds that a cut lasts
    #[arg(long, default_value_t = 3.0, default_value_ifs(unless_main("1")))]
    #[arg(value_parser = up_to::<3600>, help_heading = "The shift change")]
    pub cut_for_s: f64,
    /// The share of replies that a link loses
    #[arg(long, default_value_t = 0.02, value_parser = up_to::<1>, help_heading = "The shift change")]
    pub lost_replies: f64,
    /// Tablets that crash once and restart
    #[arg(long, default_value_t = 1, default_value_ifs(unless_main("0")))]
    #[arg(help_heading = "The shift change")]
    pub crashes: usize,
    /// Timed searches on each tablet
    #[arg(long, default_value_t = 50.0, default_value_if("preset", "short", "150"))]
    #[arg(value_parser = up_to::<10_000>, help_heading = "The shift change")]
    pub searches_per_s: f64,
    /// New captures on each tablet
    #[arg(long, default_value_t = 1.0, value_parser = up_to::<1000>, help_heading = "The shift change")]
    pub adds_per_s: f64,

    #[command(flatten)]
    pub part: Part,
    #[command(flatten)]
    pub deployment: Deployment,
}

/// A flag's default under both of the quicker presets.
fn unless_main(value: &'static str) -> [(&'static str, &'static str, &'static str); 2] {
    ["short", "bench"].map(|preset| ("preset", preset, value))
}

impl Plan {
    pub fn link(&self) -> Quality {
        Quality {
            kbps: self.kbps,
            delay: Duration::from_millis(self.delay_ms.into()),
            cut_every: (self.cut_every_s > 0.0).then(|| Duration::from_secs_f64(self.cut_every_s)),
            cut_for: Duration::from_secs_f64(self.cut_for_s),
            lost_replies: self.lost_replies,
        }
    }
}
