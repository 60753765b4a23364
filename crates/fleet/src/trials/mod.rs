//! Trials of the promise of recall, through a real cloud node and real tablets on default settings.
//! `docs/recall.md` describes them. They fail if recall is ever under the promise.

mod cloud;
mod drift;
#[cfg(test)]
mod epochs;
mod full_region;
mod growth;
mod memory;
mod queries;
mod questions;
mod recall;
mod strain;
mod tablet;
mod work;
mod year;

use anyhow::Result;
use clap::Parser;

/// The hits that recall counts.
const TOP: usize = 10;
const PROMISED_RECALL: f64 = 0.95;

/// Trials of the promise of recall. Their folders go under TMPDIR, where a full tablet's need 12 GB
#[derive(Parser)]
pub struct Trial {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Every kind of data and of query
    Recall(recall::Plan),
    /// A hot cell, many captures and mass deletes on a full tablet
    Strain(strain::Plan),
    /// A year of retrains, drift, churn and captures on a full tablet
    Year(year::Plan),
    /// Searches beside a first download, seeding, an upgrade, a reassignment and mass deletes
    Work(work::Plan),
    /// Searches under a memory cap, or after a power loss on a slow disk
    Memory(memory::Plan),
    /// The cost of a first download, at several sizes
    Growth(growth::Plan),
    #[command(hide = true)]
    Tablet,
}

impl Trial {
    /// Runs it. A trial starts its tablets by running this same program with `tablet`.
    pub fn run(self) -> Result<()> {
        match self.command {
            Command::Recall(plan) => recall::run(&plan),
            Command::Strain(plan) => strain::run(&plan),
            Command::Year(plan) => year::run(&plan),
            Command::Work(plan) => work::run(&plan),
            Command::Memory(plan) => memory::run(&plan),
            Command::Growth(plan) => growth::run(&plan),
            Command::Tablet => tablet::serve(),
        }
    }
}
