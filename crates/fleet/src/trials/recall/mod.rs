//! Recall, speed and size on every kind of data.

mod sets;
mod trial;
mod truth;

use std::path::PathBuf;

use anyhow::{Result, ensure};

use sets::{DataSet, SYNTHETIC, Size};
use trial::Route;

use crate::trials::PROMISED_RECALL;

#[derive(clap::Args)]
pub struct Plan {
    /// Only the sets with these names
    names: Vec<String>,
    /// Records in a set
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(100..))]
    rows: u64,
    /// Queries of each kind
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(20..))]
    queries: u64,
    /// A folder of real embeddings to add, with each of its kinds of query, from tools/embeddings
    #[arg(long, value_name = "DIR")]
    real: Vec<PathBuf>,
    /// How the records reach the tablet
    #[arg(long, value_enum, default_value_t = Route::Sync)]
    route: Route,
}

pub fn run(plan: &Plan) -> Result<()> {
    let size = Size { rows: plan.rows, queries: plan.queries };
    println!(
        "| Data | Queries | Records | Recall | Settled | p50, µs | p99, µs | Sent, B | Disk, B |"
    );
    println!("| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |");
    let (mut misses, mut unknown) = (Vec::new(), plan.names.clone());
    let mut measure = |name: &str, make: &dyn Fn() -> Result<DataSet>| -> Result<()> {
        if !plan.names.is_empty() && !plan.names.iter().any(|chosen| chosen == name) {
            return Ok(());
        }
        unknown.retain(|chosen| chosen != name);
        let set = make()?;
        let (outcome, rows) = (trial::run(&set, plan.route)?, set.rows() as u64);
        for (kind, searches) in set.kinds.iter().zip(&outcome.kinds) {
            println!(
                "| {name} | {kind} | {rows} | {:.3} | {:.3} | {} | {} | {} | {} |",
                searches.first_recall,
                searches.settled_recall,
                searches.times.p50_us,
                searches.times.p99_us,
                outcome.sent_bytes / rows,
                outcome.disk_bytes / rows,
            );
            if searches.least_recall() < PROMISED_RECALL {
                misses.push(format!("{name}, {kind}"));
            }
        }
        Ok(())
    };
    for folder in &plan.real {
        let name = folder.file_name().unwrap_or_default().display();
        measure(&name.to_string(), &|| size.of_files(folder))?;
    }
    for (name, make) in SYNTHETIC {
        measure(name, &|| Ok(make(size)))?;
    }
    ensure!(unknown.is_empty(), "there is no set named: {}", unknown.join("; "));
    ensure!(misses.is_empty(), "recall is below {PROMISED_RECALL} on: {}", misses.join("; "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL: Size = Size { rows: 3000, queries: 100 };

    fn assert_promise_holds(recipes: &[sets::Recipe], size: Size, route: Route) {
        for (name, make) in recipes {
            let set = make(size);
            for (kind, searches) in set.kinds.iter().zip(trial::run(&set, route).unwrap().kinds) {
                let recall = searches.least_recall();
                assert!(recall >= PROMISED_RECALL, "{name}, {kind}: {recall}");
            }
        }
    }

    #[test]
    fn synced_records_of_every_kind_are_found() {
        assert_promise_holds(SYNTHETIC, SMALL, Route::Sync);
    }

    #[test]
    fn captures_of_every_kind_are_found() {
        assert_promise_holds(SYNTHETIC, SMALL, Route::Capture);
    }

    /// Such a region has few trials to calibrate with, and loses more once its records have changed.
    #[test]
    fn a_small_region_keeps_a_margin_over_the_promise() {
        let (_, make) = SYNTHETIC.iter().find(|(name, _)| *name == "topics").unwrap();
        let set = make(Size { rows: 10_000, queries: 500 });
        for searches in trial::run(&set, Route::Sync).unwrap().kinds {
            assert!(searches.least_recall() >= 0.975, "{}", searches.least_recall());
        }
    }

    /// A search of a small set reads nearly all of it, so only a larger one tests where it stops.
    #[test]
    fn hard_queries_are_answered_by_a_search_that_stops_early() {
        let hard = SYNTHETIC.iter().filter(|(name, _)| ["topics", "modality gap"].contains(name));
        let size = Size { rows: 100_000, queries: 300 };
        assert_promise_holds(&Vec::from_iter(hard.copied()), size, Route::Sync);
    }
}
