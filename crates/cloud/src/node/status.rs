//! The whole cloud at a glance, for `cellsync status` and the fleet page.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use super::Cloud;
use super::health::{Report, Reports};
use crate::Result;
use crate::api::{Condition, DeviceStatus, NodeStatus, RegionStatus, Status};
use crate::control::{Control, Device};

const PARALLEL_REGIONS: usize = 32;
const DAY_MS: u64 = 24 * 3600 * 1000;
/// Tablets are often offline for three days.
const SILENT_AFTER_MS: u64 = 4 * DAY_MS;
const LOW_SPACE_BYTES: u64 = 256 << 20;
/// A link of 200 kbps.
const LINK_BYTES_PER_S: u64 = 25_000;
/// A tablet whose link is up for this share of the day only just keeps up.
const WARNING_PERCENT: u64 = 25;
/// A tablet that has polled this lately is online, and should have less than the other to download.
const ONLINE_MS: u64 = 10 * 60 * 1000;
const WARNING_BACKLOG_BYTES: u64 = 5 * 60 * LINK_BYTES_PER_S;

/// By region and the version held, the bytes that are left to download.
type Backlogs = BTreeMap<(String, u64), u64>;

impl Cloud {
    pub async fn status(&self, control: &Control) -> Result<Status> {
        let (reports, (), epoch) = tokio::try_join!(
            biased;
            self.health.gather(),
            self.cluster.look(0),
            self.newest_epoch(control),
        )?;
        let mut readers = BTreeMap::<&str, Vec<Option<&Report>>>::new();
        for (name, device) in control.devices.iter().filter(|(_, device)| !device.is_revoked()) {
            for region in &device.regions {
                readers
                    .entry(region)
                    .or_default()
                    .push(reports.get(&(name.clone(), region.clone())));
            }
        }
        let readers_of = |region: &str| readers.get(region).map_or(&[][..], Vec::as_slice);
        let names: Vec<String> = control.regions.iter().cloned().collect();
        let regions = stream::iter(names).map(|name| {
            let readers = readers_of(&name);
            self.region_status(control, name, readers)
        });
        let (regions, backlogs): (Vec<_>, Vec<_>) =
            regions.buffered(PARALLEL_REGIONS).try_collect().await?;
        let backlogs: Backlogs = backlogs.into_iter().flatten().collect();

        let now_ms = self.context.host.clock.unix_ms();
        let devices = control.devices.iter();
        let devices = devices.map(|(name, d)| device_status(name, d, &reports, &backlogs, now_ms));
        let nodes = self.node_status(control);
        let down = nodes.iter().filter(|node| !node.up);
        let down = down.map(|node| format!("The node {} is down.", node.url));
        let lagging =
            regions.iter().filter_map(|r| lagging(&r.name, readers_of(&r.name), &backlogs, now_ms));
        let warnings = down.chain(regions.iter().filter_map(outruns)).chain(lagging).collect();
        let collection = control.settings.clone();
        Ok(Status { collection, epoch, nodes, regions, devices: devices.collect(), warnings })
    }

    fn node_status(&self, control: &Control) -> Vec<NodeStatus> {
        let writers: Vec<String> =
            control.regions.iter().map(|r| self.cluster.writer_url(r)).collect();
        let status = self.cluster.members().into_iter().map(|(card, up)| NodeStatus {
            regions: writers.iter().filter(|url| **url == card.url).count(),
            url: card.url,
            build: card.build,
            up,
        });
        status.collect()
    }

    async fn region_status(
        &self,
        control: &Control,
        name: String,
        readers: &[Option<&Report>],
    ) -> Result<(RegionStatus, Backlogs)> {
        let state = &self.region(&name).head().await?.state;
        let held = readers.iter().flatten().map(|report| report.holds.unwrap_or(0));
        let held = Vec::from_iter(BTreeSet::from_iter(held));
        let (manifest, code_loss, download_bytes_per_s, backlogs) = match control.collection() {
            Some(_) => {
                let publication = &self.served(control, &name)?.publication;
                let published = publication.published(state.version).await?;
                // Damage is for `verify` to report, and mustn't hide the rest.
                let backlogs = publication.backlogs(&held).await.unwrap_or_default();
                let rate = published.download_bytes_per_s as u64;
                (published.manifest, published.code_loss, rate, backlogs)
            }
            None => Default::default(),
        };
        let backlogs = held.into_iter().map(|held| (name.clone(), held)).zip(backlogs).collect();
        let status = RegionStatus {
            name,
            version: state.version,
            published: manifest.version,
            epoch: manifest.epoch,
            count: manifest.count,
            code_loss,
            captures: state.mode,
            confirmed_captures: state.captures,
            download_bytes_per_s,
            devices: readers.len(),
        };
        Ok((status, backlogs))
    }
}

/// The warning for a region that changes nearly as fast as its tablets can download.
fn outruns(region: &RegionStatus) -> Option<String> {
    let percent = 100 * region.download_bytes_per_s / LINK_BYTES_PER_S;
    (percent >= WARNING_PERCENT).then(|| {
        format!(
            "Changes to the region {} take {percent}% of a 200 kbps link, so tablets that are \
             online for less of the day fall behind. If it shares its captures, hold them.",
            region.name
        )
    })
}

/// The warning for a region with tablets that are online, and yet far behind.
fn lagging(
    region: &str,
    readers: &[Option<&Report>],
    backlogs: &Backlogs,
    now_ms: u64,
) -> Option<String> {
    let online = readers.iter().flatten().filter(|report| report.unix_ms + ONLINE_MS > now_ms);
    let worst = *online.filter_map(|report| backlogs.get(&(region.into(), report.holds?))).max()?;
    (worst >= WARNING_BACKLOG_BYTES).then(|| {
        format!("Tablets of the region {region} have up to {} to download. Deletes reach them only after that.", amount(worst))
    })
}

fn amount(bytes: u64) -> String {
    format!(
        "{:.1} MB ({} min at 200 kbps)",
        bytes as f64 / 1e6,
        bytes.div_ceil(60 * LINK_BYTES_PER_S)
    )
}

fn device_status(
    name: &str,
    device: &Device,
    reports: &Reports,
    backlogs: &Backlogs,
    now_ms: u64,
) -> DeviceStatus {
    let report = |region: &String| reports.get(&(name.into(), region.clone()));
    let polls: Vec<_> = device.regions.iter().map(|region| (region, report(region))).collect();
    let last = polls.iter().filter_map(|poll| poll.1).max_by_key(|report| report.unix_ms);
    let backlog = |(region, report): &(&String, Option<&Report>)| {
        backlogs.get(&((*region).clone(), (*report)?.holds.unwrap_or(0)))
    };
    let backlog_bytes = polls.iter().filter_map(backlog).sum();
    let (condition, reason) = match last {
        _ if device.is_revoked() => (Condition::Revoked, String::new()),
        None => (Condition::NeverSeen, String::new()),
        Some(last) => diagnose(&polls, last, backlog_bytes, now_ms),
    };
    let held = |(region, report): &(&String, Option<&Report>)| {
        Some(((*region).clone(), (*report)?.holds?))
    };
    DeviceStatus {
        name: name.into(),
        regions: device.regions.clone(),
        condition,
        reason,
        versions: polls.iter().filter_map(held).collect(),
        last_seen_unix_ms: last.map(|report| report.unix_ms),
        pending: last.map(|report| report.health.pending),
        backlog_bytes: last.map(|_| backlog_bytes),
        free_bytes: last.map(|report| report.health.free_bytes),
        build: last.map(|report| report.health.build.clone()),
    }
}

fn diagnose(
    polls: &[(&String, Option<&Report>)],
    last: &Report,
    backlog_bytes: u64,
    now_ms: u64,
) -> (Condition, String) {
    let region_where = |test: fn(Option<&Report>) -> bool| {
        polls.iter().find(|(_, report)| test(*report)).map(|(region, _)| region)
    };
    let (health, silent_ms) = (&last.health, now_ms.saturating_sub(last.unix_ms));
    if let Some(region) = region_where(|report| report.is_some_and(|report| report.forked)) {
        (Condition::Failing, format!("holds a version of {region} that the cloud has lost"))
    } else if let Some(error) = &health.last_error {
        (Condition::Failing, error.clone())
    } else if health.free_bytes < LOW_SPACE_BYTES {
        (Condition::ShortOfSpace, format!("{} MB free", health.free_bytes >> 20))
    } else if silent_ms > SILENT_AFTER_MS {
        (Condition::Silent, format!("no poll for {} days", silent_ms / DAY_MS))
    } else if let Some(region) = region_where(|report| report.is_none_or(|r| !r.in_step)) {
        (Condition::Behind, format!("downloading {region}: {} to go", amount(backlog_bytes)))
    } else if health.pending > 0 {
        (Condition::Behind, format!("{} writes to upload", health.pending))
    } else {
        (Condition::InStep, String::new())
    }
}
