//! The whole cloud at a glance, for `cellsync status` and the fleet page.

mod condition;
mod regions;

use std::collections::BTreeMap;

use cellsync_admin::{DeviceStatus, NodeStatus, RegionStatus, Status};
use cellsync_store::context::Moment;
use condition::{Evidence, Progress};
pub(crate) use regions::{REGIONS_STATUS_PATH, RegionAnswer, RegionQuery};

use super::Cloud;
use super::health::{DeviceReports, Report, UNSAVED_PATH};
use crate::control::Control;
use crate::{Error, Result};

/// A link of 200 kbps.
const LINK_BYTES_PER_S: u64 = 25_000;
/// A tablet whose link is up for this share of the day only just keeps up.
const WARNING_PERCENT: u64 = 25;
/// A tablet that has polled this lately is online. A poll may be held for ten minutes.
pub(super) const ONLINE_MS: u64 = 15 * 60 * 1000;
/// An online tablet should have less than this to download.
const WARNING_BACKLOG_BYTES: u64 = 5 * 60 * LINK_BYTES_PER_S;
/// The most devices that one warning names.
const NAMED_DEVICES: usize = 10;

impl Cloud {
    pub async fn status(&self, control: &Control) -> Result<Status> {
        let (heard, (), epoch) = tokio::try_join!(
            biased;
            self.device_reports(),
            self.cluster.read_heartbeats(0),
            self.newest_epoch(control),
        )?;
        let mut readers = BTreeMap::<&str, Vec<Option<&Report>>>::new();
        for (name, device) in control.devices.iter().filter(|(_, device)| !device.is_revoked()) {
            for region in &device.regions {
                let report = heard.reports.get(&(name.clone(), region.clone()));
                readers.entry(region).or_default().push(report);
            }
        }
        let readers_of = |region: &str| readers.get(region).map_or(&[][..], Vec::as_slice);
        let queries = control.regions.iter().map(|name| RegionQuery::new(name, readers_of(name)));
        let (regions, progress) = self.regions_status(control, queries.collect()).await?;

        let now = self.context.now();
        let evidence = Evidence { control, heard: &heard, progress: &progress, now };
        let devices = control.devices.iter();
        let devices: Vec<_> = devices.map(|(name, d)| evidence.device_status(name, d)).collect();
        let nodes = self.node_status(&regions);
        let down = nodes.iter().filter(|node| !node.up);
        let down = down.map(|node| format!("The node {} is down.", node.url));
        let lagging = progress
            .iter()
            .filter_map(|(name, progress)| backlog_warning(name, readers_of(name), progress, now));
        let closed = match self.check_open().await {
            Err(Error::RestoreNeeded(cause)) => Some(format!("The cloud is closed: {cause}.")),
            open => open.map(|()| None)?,
        };
        let warnings = closed
            .into_iter()
            .chain(down)
            .chain(shared_token_warning(&devices))
            .chain(regions.iter().filter_map(change_rate_warning))
            .chain(lagging)
            .chain(self.time_warnings().await?)
            .chain(self.old_node_warnings())
            .chain(progress.iter().filter_map(stranded_captures_warning))
            .chain(old_codes_warning(&progress))
            .chain(progress.iter().filter_map(finer_codes_warning))
            .collect();
        Ok(Status { collection: control.settings(), epoch, nodes, regions, devices, warnings })
    }

    /// One device's line of the status. It reads only that device's regions.
    pub async fn device_status(&self, control: &Control, name: &str) -> Result<DeviceStatus> {
        let (device, heard) = (control.device(name)?, &self.device_reports().await?);
        let query = |region: &String| {
            RegionQuery::new(region, &[heard.reports.get(&(name.into(), region.clone()))])
        };
        let queries = device.regions.iter().map(query).collect();
        let (_, progress) = &self.regions_status(control, queries).await?;
        let now = self.context.now();
        Ok(Evidence { control, heard, progress, now }.device_status(name, device))
    }

    /// The newest that any node has heard from each device.
    pub(super) async fn device_reports(&self) -> Result<DeviceReports> {
        self.health.gather(self.cluster.ask_all(UNSAVED_PATH).await).await
    }

    fn node_status(&self, regions: &[RegionStatus]) -> Vec<NodeStatus> {
        let writers: Vec<_> = regions.iter().map(|r| self.cluster.writer_url(&r.name)).collect();
        let status = self.cluster.members().into_iter().map(|(info, up)| NodeStatus {
            regions: writers.iter().filter(|url| **url == info.url).count(),
            url: info.url,
            build: info.build,
            up,
        });
        status.collect()
    }
}

/// The warning for tokens that more than one tablet uses.
fn shared_token_warning(devices: &[DeviceStatus]) -> Option<String> {
    let names: Vec<&str> =
        devices.iter().filter(|device| device.shared_token).map(|d| d.name.as_str()).collect();
    let more = match names.len().saturating_sub(NAMED_DEVICES) {
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    (!names.is_empty()).then(|| {
        format!(
            "Two or more tablets share the token of {}{more}. Enrol each under a name of its own, \
             and replace that token.",
            names[..names.len().min(NAMED_DEVICES)].join(", ")
        )
    })
}

/// The warning for a deleted region that a tablet's late captures have brought back.
fn stranded_captures_warning((region, progress): (&String, &Progress)) -> Option<String> {
    (progress.stranded_captures > 0).then(|| {
        format!(
            "The region {region} was deleted, and has no tablet, but {} of its captures have \
             arrived since. Read its feed and acknowledge them, and then delete it again.",
            progress.stranded_captures
        )
    })
}

/// The warning for regions whose codes may be too coarse.
fn old_codes_warning(progress: &BTreeMap<String, Progress>) -> Option<String> {
    let old = progress.iter().filter(|(_, progress)| progress.has_old_codes);
    let names = Vec::from_iter(old.map(|(name, _)| name.as_str()));
    (!names.is_empty()).then(|| {
        format!(
            "These regions have codes from 0.4.0 or earlier, so recall may be low for hard queries, \
             such as behind a filter that hides the best hits: {}. Run `cellsync region NAME \
             --recode` for each. Its tablets then download the codes that get finer.",
            names.join(", ")
        )
    })
}

/// The warning for a region whose finer codes are on their way.
fn finer_codes_warning((region, progress): (&String, &Progress)) -> Option<String> {
    let cellsync_publisher::CodesLeft { records, bytes, days, loss, awaits_operator, .. } =
        progress.codes_left?;
    let recall = loss.map_or(String::new(), |loss| {
        format!(" At its last trial, its hardest queries had a recall of {:.2}.", 1.0 - loss)
    });
    let remedy = match awaits_operator {
        true => format!(" Run `cellsync region {region} --recode` to send the rest at once."),
        false => String::new(),
    };
    Some(format!(
        "The region {region} is getting finer codes, and about {records} records are left. If all \
         need them, that is about {} MB for each tablet, over {days} days.{recall}{remedy}",
        bytes.div_ceil(1_000_000)
    ))
}

/// The warning for a region that changes nearly as fast as its tablets can download.
fn change_rate_warning(region: &RegionStatus) -> Option<String> {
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
fn backlog_warning(
    region: &str,
    readers: &[Option<&Report>],
    progress: &Progress,
    now: Moment,
) -> Option<String> {
    let online = readers.iter().flatten().filter(|report| report.at.age_ms(now) < ONLINE_MS);
    let worst = *online.filter_map(|report| progress.backlogs.get(&report.holds?)).max()?;
    (worst >= WARNING_BACKLOG_BYTES).then(|| {
        format!(
            "Tablets of the region {region} have up to {} to download. Deletes reach them only \
             after that.",
            download_size(worst)
        )
    })
}

fn download_size(bytes: u64) -> String {
    match bytes {
        ..100_000 => format!("{} kB", bytes.div_ceil(1000)),
        _ => {
            let minutes = bytes.div_ceil(60 * LINK_BYTES_PER_S);
            format!("{:.1} MB ({minutes} min at 200 kbps)", bytes as f64 / 1e6)
        }
    }
}
