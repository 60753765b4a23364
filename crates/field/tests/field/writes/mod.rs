//! No write of a tablet is lost, doubled or brought back, whatever else is written to its id.

mod backlogs;
mod doubts;
mod floors;
mod held;
mod keys;
mod order;
mod regions;
mod resends;
mod reused_ids;
mod stale_tokens;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync::{Engine, Scope};
use cellsync_host::{Clock, Host, MemoryDisk};
use cellsync_replica::Bundle;
use serde_json::{Value, json};

use crate::site::*;

/// The numbers that a tablet finds under its own name.
fn own(tablet: &Tablet) -> BTreeSet<u64> {
    tablet.found_in(Scope::Captures)
}

/// The same tablet with an empty folder.
fn new_image(tablet: &Tablet) -> Tablet {
    Tablet::on(MemoryDisk::new(7), tablet.link.clone(), tablet.options.clone())
}

async fn bundle(site: &Site, region: &str) -> Bundle {
    Bundle::open(site.fetch("GET", &format!("regions/{region}/bundle"), Value::Null).await).unwrap()
}

async fn promote(site: &Site, ids: &[&str]) -> usize {
    promote_newest(site, "r", json!(ids)).await
}

/// Promotes after reading the whole feed, and counts the captures that were live.
pub async fn promote_newest(site: &Site, region: &str, ids: Value) -> usize {
    let page =
        site.call("GET", &format!("regions/{region}/captures?skip=100000"), Value::Null).await;
    let asked = json!({"ids": ids, "cursor": page["next"]});
    let answer = site.call("POST", &format!("regions/{region}/promote"), asked).await;
    answer["promoted"].as_array().unwrap().len()
}

/// A calendar that is so many milliseconds ahead of another.
#[derive(Debug)]
struct Shifted(Arc<dyn Clock>, i64);

impl Clock for Shifted {
    fn unix_ms(&self) -> u64 {
        self.0.unix_ms().saturating_add_signed(self.1)
    }
}

/// Kills the process, and starts another whose calendar is so many `hours` ahead.
fn with_calendar(Tablet { disk, link, options, engine }: Tablet, hours: i64) -> Tablet {
    disk.restart();
    drop(engine);
    let clock = Arc::new(Shifted(link.clock.clone(), hours * 3_600_000));
    let seed = 1000 + link.opens.fetch_add(1, Relaxed);
    let host = Host { clock, ..Host::simulated(disk.clone(), seed) };
    let engine = Engine::open(host, link.clone(), Path::new("/tablet"), &options).unwrap();
    Tablet { disk, link, options, engine }
}
