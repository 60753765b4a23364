//! `cellsync fleet` and `cellsync demo`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;

use crate::outcome::{Outcome, publish};
use crate::shift::{self, plan::Plan};
use crate::{bucket, corpus, faults, load, share};

/// The demo, as flags of `cellsync fleet`.
const DEMO: &str = "fleet --tablets 4 --regions 2 --mode mixed --nodes 2 --vectors 20000 \
    --captures 200 --changes 150 --idle-s 2 --memory-mb 0 --delay-ms 30 --cut-every-s 5 \
    --cut-for-s 0.5 --lost-replies 0.05 --searches-per-s 40";

/// Arguments of `cellsync fleet`.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct FleetArgs {
    #[command(subcommand)]
    other: Option<Other>,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Debug, clap::Subcommand)]
enum Other {
    /// Race writers and readers while nodes and tablets fail, and check every answer
    Faults(faults::Plan),
    /// Put thousands of light clients through a shift change, and look for every capture afterwards
    Load(Box<load::Plan>),
    /// Import, change and retrain full regions, and measure what the nodes spend
    Corpus(corpus::Plan),
    /// Find how many captures a day a region can share before a tablet falls behind
    Share(share::Plan),
    /// Serve a stand-in for S3 from memory, which answers as late as a bucket does
    Bucket(bucket::Plan),
    /// Time running stand-ins alone, with the calls that nodes make at a shift change
    BucketTrial(bucket::trial::Plan),
    /// Show saved results, and join those of a run's parts
    Report {
        /// Files written by --json
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Write the joined results to this file
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
        /// Write them as one self-contained page
        #[arg(long, value_name = "FILE")]
        html: Option<PathBuf>,
    },
}

/// Arguments of `cellsync demo`.
#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Also write the results as one self-contained page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

/// Runs `cellsync fleet`. It blocks, and must not be called inside an async runtime.
pub fn fleet(args: FleetArgs) -> Result<()> {
    match &args.other {
        None => publish(&args.plan.deployment.json, &args.plan.html, || {
            shift::run(&args.plan).map(Outcome::ShiftChange)
        }),
        Some(Other::Faults(plan)) => {
            publish(&plan.deployment.json, &None, || faults::run(plan).map(Outcome::Faults))
        }
        Some(Other::Load(plan)) if plan.assignment.is_some() => load::run_assignment(plan),
        Some(Other::Load(plan)) => {
            publish(&plan.shift.deployment.json, &None, || load::run(plan).map(Outcome::Load))
        }
        Some(Other::Corpus(plan)) => {
            publish(&plan.deployment.json, &None, || corpus::run(plan).map(Outcome::Corpus))
        }
        Some(Other::Share(plan)) => {
            publish(&plan.deployment.json, &None, || share::run(plan).map(Outcome::Share))
        }
        Some(Other::Bucket(plan)) => bucket::serve(plan),
        Some(Other::BucketTrial(plan)) => bucket::trial::run(plan),
        Some(Other::Report { files, json, html }) => publish(json, html, || {
            let mut outcome = Outcome::read(&files[0])?;
            files[1..].iter().try_for_each(|file| outcome.merge(Outcome::read(file)?))?;
            Ok(outcome)
        }),
    }
}

/// Runs `cellsync demo`. It blocks, and must not be called inside an async runtime.
pub fn demo(args: DemoArgs) -> Result<()> {
    eprintln!("A small shift change, with real processes on this machine. It is the same as");
    eprintln!("  cellsync {DEMO}\n");
    let plan = Plan { html: args.html, ..Plan::try_parse_from(DEMO.split_whitespace())? };
    fleet(FleetArgs { other: None, plan })
}
