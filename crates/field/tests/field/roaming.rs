//! Random orders of one tablet's adds, deletes, moves, restarts, images and backups.
//!
//! Whatever the order, the cloud ends with each capture that the app has kept, with the back office's
//! copies of those, and with none that it has deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_host::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::link::Delivery;
use crate::site::*;

const REGIONS: [&str; 4] = ["a", "b", "c", "d"];
const KEYS: [&str; 2] = ["j", "k"];

type Name = &'static str;

#[derive(Clone, Copy, Debug)]
enum Step {
    Add(Name),
    Delete(Name),
    Sync,
    /// The link lets only polls through.
    Polls,
    /// The link lasts for this many requests.
    Visit(usize),
    Restart,
    /// The app is opened with a token for its regions of now.
    NewToken,
    /// The tablet gets another first region, and perhaps keeps the old as its second.
    Move(Name, bool),
    /// The same, after the back office has copied the tablet's records there.
    Split(Name),
    /// With a new token, or its last one.
    Image(bool),
    Backup,
    Restore,
}

fn any_step(rng: &mut ChaCha8Rng) -> Step {
    let (key, region) = (*KEYS.choose(rng).unwrap(), *REGIONS.choose(rng).unwrap());
    match rng.random_range(0..23) {
        0..4 => Step::Add(key),
        4..8 => Step::Delete(key),
        8..11 => Step::Sync,
        11 => Step::Polls,
        12 => Step::Visit(rng.random_range(1..8)),
        13 | 14 => Step::Restart,
        15 => Step::NewToken,
        16 => Step::Move(region, rng.random()),
        17..20 => Step::Split(region),
        20 => Step::Image(rng.random()),
        21 => Step::Backup,
        _ => Step::Restore,
    }
}

struct Roam {
    site: Site,
    regions: Vec<Name>,
    /// The regions that have been its first.
    firsts: BTreeSet<Name>,
    /// The number of each key's capture, unless the app has deleted it.
    kept: BTreeMap<Name, u64>,
    /// The keys that this folder has deleted, and not added since.
    deleted: BTreeSet<Name>,
    added: Vec<u64>,
    copies: Vec<(Name, u64)>,
    backup: Option<Arc<MemoryDisk>>,
}

impl Roam {
    /// The tablet's records in a region, by key.
    async fn records(&self, region: &str) -> BTreeMap<Name, u64> {
        let rows = self.site.fetch("GET", &format!("regions/{region}/export"), Value::Null).await;
        let rows = serde_json::Deserializer::from_slice(&rows).into_iter::<Value>().flatten();
        let own = |row: Value| {
            let key = KEYS.into_iter().find(|key| row["id"] == format!("t/{key}"))?;
            Some((key, row["payload"].as_u64()?))
        };
        rows.filter_map(own).collect()
    }

    async fn assign(&mut self, first: Name, keeps_old: bool) {
        let old = Some(self.regions[0]).filter(|old| keeps_old && *old != first);
        self.firsts.insert(first);
        self.regions = [first].into_iter().chain(old).collect();
        self.site.call("PUT", "devices/t", json!({"regions": self.regions})).await;
    }

    async fn take(&mut self, step: Step, number: u64, mut tablet: Tablet) -> Tablet {
        match step {
            Step::Add(key) if self.kept.contains_key(key) => {}
            Step::Add(key) => {
                // A copy in a region that the tablet only reads, or a backup's record, is a conflict.
                if tablet.try_add(key, number).is_ok() {
                    self.kept.insert(key, number);
                    self.deleted.remove(key);
                    self.added.push(number);
                }
            }
            Step::Delete(key) => {
                if tablet.engine.delete(&[format!("t/{key}")]).is_ok() {
                    self.kept.remove(key);
                    self.deleted.insert(key);
                }
            }
            Step::Sync => _ = tablet.sync().await,
            Step::Polls | Step::Visit(_) => {
                let mut requests = 0;
                tablet.link.intercept(move |request| {
                    requests += 1;
                    match step {
                        Step::Visit(most) if requests <= most => Delivery::Passes,
                        Step::Visit(most) if requests == most + 1 => Delivery::ReplyCut(0),
                        Step::Visit(_) => Delivery::Ignored,
                        _ => crate::handover::only_polls(request),
                    }
                });
                _ = tablet.try_sync(5 * SECOND).await;
                tablet.link.heal();
            }
            Step::Restart => tablet = tablet.restart(|disk, _| disk.lose_power()),
            Step::NewToken => {
                let token = self.site.token("t", &self.regions).await;
                tablet = tablet.restart(|_, options| options.token = Some(token));
            }
            Step::Move(region, keeps_old) => self.assign(region, keeps_old).await,
            Step::Split(region) => {
                let there = self.records(region).await;
                for (key, number) in self.records(self.regions[0]).await {
                    // Where a delete may have been made already, such a copy would be a later write.
                    let is_stale =
                        self.kept.get(key) != Some(&number) && self.firsts.contains(region);
                    if there.get(key) < Some(&number) && !is_stale {
                        self.site.upsert(region, [(format!("t/{key}"), number)]).await;
                        self.copies.push((region, number));
                    }
                }
                self.assign(region, false).await;
            }
            Step::Image(has_new_token) => {
                tablet.sync().await;
                if has_new_token {
                    tablet.options.token = Some(self.site.token("t", &self.regions).await);
                }
                self.deleted.clear();
                tablet = Tablet::on(MemoryDisk::new(number), tablet.link, tablet.options);
            }
            Step::Backup => self.backup = Some(tablet.disk.copy(number)),
            Step::Restore => {
                let Some(backup) = self.backup.take() else { return tablet };
                tablet.sync().await;
                self.deleted.clear();
                tablet = Tablet::on(backup, tablet.link, tablet.options);
            }
        }
        tablet
    }

    /// What is wrong once all is synced and promoted.
    async fn fault(&self, tablet: &Tablet, captures: &str) -> Option<&'static str> {
        tablet.sync().await;
        let (mut records, mut fed) = (BTreeSet::new(), Vec::new());
        for region in REGIONS {
            if captures == "hold" {
                let ids = json!(KEYS.map(|key| format!("t/{key}")));
                crate::writes::promote_newest(&self.site, region, ids).await;
            }
            records.extend(self.records(region).await.into_values().map(|it| (region, it)));
            fed.extend(self.site.feed(region).await);
        }
        fed.sort_unstable();
        let (kept, standing) =
            (set(self.kept.values().copied()), set(records.iter().map(|it| it.1)));
        let is_lost = |copy: &(Name, u64)| kept.contains(&copy.1) && !records.contains(copy);
        let faults = [
            (!kept.is_subset(&standing), "a capture is lost"),
            (self.copies.iter().any(is_lost), "a copy is lost"),
            (fed != self.added, "the feeds don't have each add once"),
            (!standing.is_subset(&kept), "a deleted capture stays"),
        ];
        faults.into_iter().find_map(|(is_met, fault)| is_met.then_some(fault))
    }
}

async fn play(captures: &str, steps: &[Step]) -> Option<&'static str> {
    let site = Site::new(captures).await;
    for region in REGIONS {
        site.call("PUT", &format!("regions/{region}"), json!({"captures": captures})).await;
    }
    let mut tablet = site.tablet_of(&["a"]).await;
    let (kept, deleted, added, copies) = Default::default();
    let mut roam = Roam {
        site,
        regions: vec!["a"],
        firsts: ["a"].into(),
        kept,
        deleted,
        added,
        copies,
        backup: None,
    };
    for (number, &step) in (100..).zip(steps) {
        tablet = roam.take(step, number, tablet).await;
        if roam.deleted.iter().any(|key| tablet.engine.get(&format!("t/{key}")).unwrap().is_some())
        {
            return Some("a deleted capture is returned");
        }
    }
    roam.fault(&tablet, captures).await
}

/// Plays a seed's order, and describes any fault with as few of its steps as show it.
async fn shortest_failure(seed: u64) -> Option<String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let captures = if seed.is_multiple_of(4) { "hold" } else { "share" };
    let mut steps = Vec::from_iter((0..30).map(|_| any_step(&mut rng)));
    let fault = play(captures, &steps).await?;
    let mut at = 0;
    while at < steps.len() {
        let fewer = [&steps[..at], &steps[at + 1..]].concat();
        (steps, at) = match play(captures, &fewer).await == Some(fault) {
            true => (fewer, 0),
            false => (steps, at + 1),
        };
    }
    Some(format!("{fault}: seed {seed}, {captures}, {steps:?}"))
}

#[tokio::test(start_paused = true)]
async fn deletes_hold_and_end_no_later_capture_in_any_order() {
    for seed in 0..300 {
        assert_eq!(shortest_failure(seed).await, None);
    }
}
