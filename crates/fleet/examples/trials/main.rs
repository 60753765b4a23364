//! Trials of the promise of recall, through a real cloud node and real tablets on default settings.
//! They print what `docs/recall.md` shows, and fail if recall is ever under the promise.

mod cloud;
mod drift;
#[cfg(test)]
mod epochs;
mod queries;
mod recall;
mod strain;
mod tablet;
mod year;

use anyhow::Result;
use clap::Parser;

/// The hits that recall counts.
const TOP: usize = 10;
const PROMISED_RECALL: f64 = 0.95;

/// Trials of the promise of recall. Their folders go under TMPDIR, where a full tablet's need 12 GB
#[derive(Parser)]
enum Trial {
    /// Every kind of data
    Recall(recall::Plan),
    /// A hot cell, many captures and mass deletes on a full tablet
    Strain(strain::Plan),
    /// A year of retrains, drift, churn and captures on a full tablet
    Year(year::Plan),
    #[command(hide = true)]
    Tablet,
}

fn main() -> Result<()> {
    match Trial::parse() {
        Trial::Recall(plan) => recall::run(&plan),
        Trial::Strain(plan) => strain::run(&plan),
        Trial::Year(plan) => year::run(&plan),
        Trial::Tablet => tablet::serve(),
    }
}
