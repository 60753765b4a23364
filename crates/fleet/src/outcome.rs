//! The results of any workload: printing them, saving them, and failing if a promise was broken.

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::check::Verdicts;
use crate::report::Report;
use crate::{corpus, faults, load, share};

/// The version of the JSON form.
const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "a run has only one")]
pub enum Outcome {
    ShiftChange(Report),
    Faults(faults::Results),
    Load(load::Results),
    Corpus(corpus::Results),
    Share(share::Results),
}

#[derive(Serialize, Deserialize)]
struct Saved<T> {
    format: u32,
    results: T,
}

impl Outcome {
    pub fn read(path: &Path) -> Result<Outcome> {
        let read = || -> Result<Outcome> {
            let Saved { format, results } = serde_json::from_slice(&fs::read(path)?)?;
            ensure!(format == FORMAT, "it has format {format}, not {FORMAT}");
            Ok(serde_json::from_value(results)?)
        };
        read().with_context(|| format!("can't read the results in {}", path.display()))
    }

    /// Adds another part of the same run.
    pub fn merge(&mut self, other: Outcome) -> Result<()> {
        match (self, other) {
            (Outcome::ShiftChange(ours), Outcome::ShiftChange(theirs)) => ours.merge(theirs)?,
            (Outcome::Load(ours), Outcome::Load(theirs)) => ours.merge(theirs)?,
            _ => bail!("only the parts of one shift change, or of one load, can be joined"),
        }
        Ok(())
    }

    fn show(&self, json: Option<&Path>, html: Option<&Path>) -> Result<()> {
        let (text, verdicts): (&dyn Display, _) = match self {
            Outcome::ShiftChange(report) => (report, &report.verdicts),
            Outcome::Faults(results) => (results, &results.verdicts),
            Outcome::Load(results) => (results, &results.verdicts),
            Outcome::Corpus(results) => (results, &results.verdicts),
            Outcome::Share(results) => (results, &results.verdicts),
        };
        let printed = write!(io::stdout(), "{text}").context("can't write to stdout");
        if let Some(path) = json {
            write(path, &serde_json::to_string(&Saved { format: FORMAT, results: self })?)?;
        }
        if let Some(path) = html {
            let Outcome::ShiftChange(report) = self else {
                bail!("only a shift change has a page")
            };
            write(path, &report.page())?;
        }
        require_all_held(verdicts).and(printed)
    }
}

/// Does a run, prints its results and writes the files that were asked for. Then it fails if a
/// promise was broken.
pub fn publish(
    json: &Option<PathBuf>,
    html: &Option<PathBuf>,
    run: impl FnOnce() -> Result<Outcome>,
) -> Result<()> {
    // A mistyped path must not cost a long run its results.
    for path in json.iter().chain(html) {
        let folder = std::path::absolute(path)?.with_file_name("");
        fs::create_dir_all(folder).with_context(|| format!("can't write {}", path.display()))?;
        ensure!(!path.is_dir(), "can't write {}: it is a folder", path.display());
    }
    run()?.show(json.as_deref(), html.as_deref())
}

fn write(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("can't write {}", path.display()))
}

fn require_all_held(verdicts: &Verdicts) -> Result<()> {
    let breaches = String::from_iter(verdicts.broken().into_iter().map(|promise| {
        format!("\n{}\n  {}", promise.statement(), verdicts.0[&promise].examples.join("\n  "))
    }));
    ensure!(breaches.is_empty(), "promises were broken{breaches}");
    Ok(())
}
