//! `cellsync fleet` and `cellsync demo`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::Parser;

use crate::check::Verdicts;
use crate::faults;
use crate::report::{Report, save};
use crate::shift::{self, plan::Plan};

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
    /// Show saved results, and join those of a shift change's parts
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
    match args.other {
        None => shift_change(&args.plan),
        Some(Other::Faults(plan)) => {
            let results = faults::run(&plan)?;
            print!("{results}");
            save(plan.site.json.as_deref(), || Ok(serde_json::to_string(&results)?))?;
            require_all_held(&results.verdicts)
        }
        Some(Other::Report { files, json, html }) => {
            let mut report = Report::read(&files[0])?;
            files[1..].iter().try_for_each(|file| report.merge(Report::read(file)?))?;
            publish(&report, json.as_deref(), html.as_deref())
        }
    }
}

/// Runs `cellsync demo`. It blocks, and must not be called inside an async runtime.
pub fn demo(args: DemoArgs) -> Result<()> {
    eprintln!("A small shift change, with real processes on this machine. It is the same as");
    eprintln!("  cellsync {DEMO}\n");
    shift_change(&Plan { html: args.html, ..Plan::try_parse_from(DEMO.split_whitespace())? })
}

fn shift_change(plan: &Plan) -> Result<()> {
    publish(&shift::run(plan)?, plan.site.json.as_deref(), plan.html.as_deref())
}

fn publish(report: &Report, json: Option<&Path>, html: Option<&Path>) -> Result<()> {
    println!("{report}");
    save(json, || Ok(serde_json::to_string(report)?))?;
    save(html, || Ok(report.page()))?;
    require_all_held(&report.verdicts)
}

fn require_all_held(verdicts: &Verdicts) -> Result<()> {
    let breaches = verdicts.broken().into_iter().map(|promise| {
        format!("\n{}\n  {}", promise.statement(), verdicts.0[&promise].examples.join("\n  "))
    });
    match String::from_iter(breaches) {
        breaches if breaches.is_empty() => Ok(()),
        breaches => bail!("promises were broken{breaches}"),
    }
}
