//! The whole cloud at a glance, for `cellsync status` and the fleet page.

use std::collections::BTreeMap;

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

impl Cloud {
    pub async fn status(&self, control: &Control) -> Result<Status> {
        let mut readers = BTreeMap::<&str, usize>::new();
        for device in control.devices.values().filter(|device| !device.is_revoked()) {
            device.regions.iter().for_each(|region| *readers.entry(region).or_default() += 1);
        }
        let names: Vec<String> = control.regions.iter().cloned().collect();
        let regions = stream::iter(names).map(|name| {
            let devices = readers.get(name.as_str()).copied().unwrap_or(0);
            self.region_status(control, name, devices)
        });
        let regions = regions.buffered(PARALLEL_REGIONS).try_collect::<Vec<_>>();
        let (regions, reports, (), epoch) = tokio::try_join!(
            biased;
            regions,
            self.health.gather(),
            self.cluster.look(0),
            self.newest_epoch(control),
        )?;
        let now_ms = self.context.host.clock.unix_ms();
        let devices =
            control.devices.iter().map(|(name, d)| device_status(name, d, &reports, now_ms));
        let nodes = self.node_status(control);
        let down = nodes.iter().filter(|node| !node.up);
        let down = down.map(|node| format!("The node {} is down.", node.url));
        let warnings = down.chain(regions.iter().filter_map(outruns)).collect();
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
        devices: usize,
    ) -> Result<RegionStatus> {
        let state = &self.region(&name).head().await?.state;
        let (manifest, code_loss, download_bytes_per_s) = match control.collection() {
            Some(_) => {
                let served = self.served(control, &name)?;
                let published = served.publication.published(state.version).await?;
                (published.manifest, published.code_loss, published.download_bytes_per_s as u64)
            }
            None => Default::default(),
        };
        Ok(RegionStatus {
            name,
            version: state.version,
            published: manifest.version,
            epoch: manifest.epoch,
            count: manifest.count,
            code_loss,
            captures: state.mode,
            confirmed_captures: state.captures,
            download_bytes_per_s,
            devices,
        })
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

fn device_status(name: &str, device: &Device, reports: &Reports, now_ms: u64) -> DeviceStatus {
    let report = |region: &String| reports.get(&(name.into(), region.clone()));
    let polls: Vec<_> = device.regions.iter().map(|region| (region, report(region))).collect();
    let last = polls.iter().filter_map(|poll| poll.1).max_by_key(|report| report.unix_ms);
    let (condition, reason) = match last {
        _ if device.is_revoked() => (Condition::Revoked, String::new()),
        None => (Condition::NeverSeen, String::new()),
        Some(last) => diagnose(&polls, last, now_ms),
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
        free_bytes: last.map(|report| report.health.free_bytes),
        build: last.map(|report| report.health.build.clone()),
    }
}

fn diagnose(
    polls: &[(&String, Option<&Report>)],
    last: &Report,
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
        (Condition::Behind, format!("downloading {region}"))
    } else if health.pending > 0 {
        (Condition::Behind, format!("{} writes to upload", health.pending))
    } else {
        (Condition::InStep, String::new())
    }
}
