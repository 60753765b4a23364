//! Recall, speed and size on every kind of data.

mod sets;
mod trial;
mod truth;

use std::path::PathBuf;

use anyhow::{Result, ensure};

use sets::{DataSet, SYNTHETIC, Size};
use trial::Route;

use crate::PROMISED_RECALL;

#[derive(clap::Args)]
pub struct Plan {
    /// Only the sets with these names
    names: Vec<String>,
    /// Records in a set
    #[arg(long, default_value_t = 200_000)]
    rows: u64,
    /// Queries for each set
    #[arg(long, default_value_t = 1000)]
    queries: u64,
    /// A folder of real embeddings to add, from tools/embeddings
    #[arg(long, value_name = "DIR")]
    real: Vec<PathBuf>,
    /// How the records reach the tablet
    #[arg(long, value_enum, default_value_t = Route::Sync)]
    route: Route,
}

pub fn run(plan: &Plan) -> Result<()> {
    let size = Size { rows: plan.rows, queries: plan.queries };
    println!("| Data | Records | Recall | Settled | p50, µs | p99, µs | Sent, B | Disk, B |");
    println!("| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |");
    let (mut misses, mut unknown) = (Vec::new(), plan.names.clone());
    let mut measure = |name: &str, make: &dyn Fn() -> Result<DataSet>| -> Result<()> {
        if !plan.names.is_empty() && !plan.names.iter().any(|chosen| chosen == name) {
            return Ok(());
        }
        unknown.retain(|chosen| chosen != name);
        let set = make()?;
        let trial::Outcome { first_recall, settled_recall, times, sent_bytes, disk_bytes } =
            trial::run(&set, plan.route)?;
        let rows = set.rows() as u64;
        println!(
            "| {name} | {rows} | {first_recall:.3} | {settled_recall:.3} | {} | {} | {} | {} |",
            times.p50_us,
            times.p99_us,
            sent_bytes / rows,
            disk_bytes / rows,
        );
        if first_recall.min(settled_recall) < PROMISED_RECALL {
            misses.push(name.to_owned());
        }
        Ok(())
    };
    for folder in &plan.real {
        let name = folder.file_name().unwrap_or_default().display();
        measure(&name.to_string(), &|| size.of_files(folder))?;
        measure(&format!("{name}, far queries"), &|| {
            Ok(size.of_files(folder)?.with_far_queries())
        })?;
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

    fn assert_promise_holds(route: Route) {
        for (name, make) in SYNTHETIC {
            let outcome = trial::run(&make(Size { rows: 3000, queries: 100 }), route).unwrap();
            let recalls = [outcome.first_recall, outcome.settled_recall];
            assert!(recalls.iter().all(|&recall| recall >= PROMISED_RECALL), "{name}: {recalls:?}");
        }
    }

    #[test]
    fn synced_records_of_every_kind_are_found() {
        assert_promise_holds(Route::Sync);
    }

    #[test]
    fn captures_of_every_kind_are_found() {
        assert_promise_holds(Route::Capture);
    }
}
