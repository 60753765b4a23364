//! This part's light clients, from their enrolment until they have caught up and drained.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use cellsync_protocol::{Manifest, Token};
use cellsync_sync::{SyncOptions, Syncer};
use rand::RngExt;
use tokio::time::{Instant, sleep_until};

use super::activity::Spent;
use super::client::LightClient;
use super::logs::Confirmed;
use super::meter::Meter;
use super::radio::{Radio, open_sockets};
use super::results::Tally;
use super::shards::Shards;
use super::{Plan, Shared};
use crate::check::Promise;
use crate::harness::{for_each, own_cpu_time};
use crate::history::RegionState;
use crate::link::Quality;
use crate::shift::Shift;
use crate::traffic::random;

/// The clients reconnect within this time of each other.
pub const RAMP: Duration = Duration::from_secs(5);
pub const LOOK_EVERY: Duration = Duration::from_millis(250);
const FIRST_SYNC_LIMIT: Duration = Duration::from_secs(300);
/// How many regions are asked at once.
const THREADS: usize = 16;
const WIRED: Quality = Quality {
    kbps: 1_000_000,
    delay: Duration::ZERO,
    cut_every: None,
    cut_for: Duration::ZERO,
    lost_replies: 0.0,
};

/// A client before it reconnects.
pub struct Offline {
    number: usize,
    token: Token,
    manifest: Option<Manifest>,
}

/// Enrols this part's clients. Each holds its region's present version, with no download.
pub fn enroll(plan: &Plan, shift: &Shift, shared: &Arc<Shared>) -> Result<Vec<Offline>> {
    let (harness, layout) = (shift.harness, &shared.layout);
    harness.log(format_args!("enrolling {} light clients", plan.clients));
    let first = (plan.shift.part.number() - 1) as usize * plan.clients;
    let numbers = first..first + plan.clients;
    let device =
        |client| (layout.client_name(client), layout.regions[layout.region_of(client)].clone());
    let tokens = shift.cloud.enroll(&Vec::from_iter(numbers.clone().map(device)))?;
    let tokens = tokens.iter().map(|token| token.parse()).collect::<Result<Vec<Token>, _>>()?;

    let clients = Vec::from_iter(numbers.zip(tokens));
    let one_of_each =
        BTreeMap::from_iter(clients.iter().map(|client| (layout.region_of(client.0), client)));
    let manifests =
        for_each(&Vec::from_iter(one_of_each), THREADS, |_, &(region, (number, token))| {
            let radio = Radio::new(WIRED, plan.burst_bytes.into(), Instant::now(), random(0, 0));
            let meter = Arc::new(Meter::new(shared, radio, region, RegionState::default()));
            let (syncer, held) = LightClient::start(shared, (*number, token), (None, 0), meter)?;
            let options = SyncOptions { timeout: Some(FIRST_SYNC_LIMIT), ..SyncOptions::default() };
            let synced = harness.runtime.block_on(syncer.sync(&options));
            synced.with_context(|| format!("{} can't sync", token.device))?;
            Ok((region, held.region().manifest()))
        })?;
    let manifests = BTreeMap::from_iter(manifests);
    let offline = |(number, token)| Offline {
        number,
        token,
        manifest: manifests[&layout.region_of(number)].clone(),
    };
    Ok(clients.into_iter().map(offline).collect())
}

/// The version and epoch of every part's regions.
pub fn read_heads(shift: &Shift, shared: &Shared) -> Result<Vec<RegionState>> {
    for_each(&shared.layout.regions, THREADS, |_, name| {
        let region = shift.harness.runtime.block_on(shift.cloud.admin.region(name));
        let region = region.with_context(|| format!("can't read {name}"))?;
        Ok(RegionState { version: region.version, epoch: region.epoch.into(), count: region.count })
    })
}

/// Clients that are online. They stop when this is dropped.
pub struct Clients {
    pub shared: Arc<Shared>,
    all: Vec<Running>,
    shards: Shards,
    /// The process's heap before they were made.
    heap_before: u64,
}

struct Running {
    name: String,
    syncer: Arc<Syncer<LightClient>>,
    client: Arc<LightClient>,
    meter: Arc<Meter>,
}

impl Clients {
    pub fn start(
        plan: &Plan,
        shared: &Arc<Shared>,
        offline: Vec<Offline>,
        heads: &[RegionState],
    ) -> Result<Clients> {
        let heap_before = heap_bytes();
        let (mut all, shards, now) =
            (Vec::new(), Shards::for_clients(offline.len())?, Instant::now());
        for (place, Offline { number, token, manifest }) in offline.into_iter().enumerate() {
            let (region, mut random) =
                (shared.layout.region_of(number), random(plan.shift.seed, number as u64));
            let start = now + RAMP.mul_f64(random.random());
            let radio = Radio::new(shared.link, plan.burst_bytes.into(), start, random);
            let meter = Arc::new(Meter::new(shared, radio, region, heads[region]));
            let holds = (manifest, shared.layout.backlog);
            let (syncer, client) =
                LightClient::start(shared, (number, &token), holds, meter.clone())?;
            let syncer = Arc::new(syncer);
            all.push(Running { name: token.device, syncer: syncer.clone(), client, meter });
            // As one task, each would be polled at every event of the other.
            let (shard, uploader) = (shards.of(place), syncer.clone());
            shard.spawn(async move {
                sleep_until(start).await;
                uploader.upload_forever().await
            });
            shard.spawn(async move {
                sleep_until(start).await;
                syncer.download_forever().await
            });
        }
        shards.all().for_each(|shard| drop(shard.spawn(time_the_timers(shared.clone()))));
        Ok(Clients { shared: shared.clone(), all, shards, heap_before })
    }

    /// Takes them all offline for good.
    pub fn stop(&mut self) {
        self.shards = Shards::default();
    }

    pub fn meters(&self) -> impl Iterator<Item = &Meter> {
        self.all.iter().map(|client| &*client.meter)
    }

    /// Has each client make its [online captures](super::Layout::online_captures), from now on.
    pub fn start_capturing(&self) {
        let now = Instant::now();
        for (place, Running { client, .. }) in self.all.iter().enumerate() {
            self.shards.of(place).spawn(client.clone().capture_online(now));
        }
    }

    pub fn are_all_confirmed(&self) -> bool {
        self.all.iter().all(|running| running.client.region().pending() == 0)
    }

    pub fn confirmed(&self) -> Confirmed {
        self.all.iter().map(|running| running.client.region().confirmed()).collect()
    }

    /// Waits until every client has caught up and drained, or the time is up, and notes how each did.
    pub fn finish_shift_change(&self, plan: &Plan, shift: &Shift) {
        let (shared, harness) = (&self.shared, shift.harness);
        let total = shared.layout.backlog * self.all.len() as u64;
        let bar = harness.begin(format_args!("{} light clients reconnect", self.all.len()), total);
        let limit = Duration::from_secs(plan.stop_at_s.unwrap_or(plan.limit_s).into());
        let (cpu_before, mut last) = (own_cpu_time(), (0, self.sample()));
        let is_done = |meter: &Meter| meter.milestones().iter().all(Option::is_some);
        while shared.elapsed() < limit && !self.meters().all(is_done) {
            std::thread::sleep(LOOK_EVERY);
            bar.set_position(shared.confirmed.load(Relaxed));
            let second = shared.elapsed().as_secs();
            if second > last.0 {
                let (since, before) = std::mem::replace(&mut last, (second, self.sample()));
                let (now, seconds) = (last.1, (second - since) as u32);
                let driver_cpu = (now.driver_cpu - before.driver_cpu) / seconds;
                let spent = self.sample_activities(&(since..second));
                let tally = Tally { driver_cpu, spent, ..now };
                (since..second).for_each(|second| shared.results.lock().count(second, &tally));
            }
        }
        for Running { name, syncer, meter, .. } in &self.all {
            let (is_done, usage) = (is_done(meter), meter.radio.usage());
            // One that was given up on counts with the time that it has had.
            let [caught_up, drained] = meter.milestones().map(|then| then.unwrap_or(usage));
            let (longest_wait, course) = (meter.longest_wait(), meter.course());
            let mut results = shared.results.lock();
            results.finish_client(caught_up, drained, usage, longest_wait);
            results.courses.push(course);
            if shared.layout.runs_to_the_end {
                results.verdicts.expect(Promise::Convergence, is_done, || {
                    format!("{name} was given up on; its last error: {:?}", syncer.last_error())
                });
            }
        }
        shared.results.lock().driver_cores =
            (own_cpu_time() - cpu_before).div_duration_f64(shared.elapsed());
    }

    fn sample_activities(&self, seconds: &Range<u64>) -> Spent {
        let (mut spent, now) = (Spent::default(), Instant::now());
        let activities = self.meters().filter_map(|meter| meter.sample(now, seconds));
        activities.for_each(|activity| spent[activity as usize] += 1);
        spent
    }

    /// What the driver holds now, and the processor time that it has used.
    fn sample(&self) -> Tally {
        Tally {
            driver_cpu: own_cpu_time(),
            sockets: open_sockets(),
            driver_heap_bytes: heap_bytes().saturating_sub(self.heap_before),
            ..Tally::default()
        }
    }
}

fn heap_bytes() -> u64 {
    cellsync_host::heap_bytes().unwrap_or(0)
}

/// Notes how late the runtime's timers fire. If they are late, the driver limits the load.
async fn time_the_timers(shared: Arc<Shared>) {
    loop {
        let due = Instant::now() + LOOK_EVERY;
        sleep_until(due).await;
        shared.results.lock().driver_lateness.add(due.elapsed());
    }
}
