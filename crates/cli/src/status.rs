//! `cellsync status`: the cloud at a glance.

use std::collections::BTreeSet;

use anyhow::Result;
use cellsync_cloud::api::{DeviceStatus, Status};

use crate::connect::{Connection, ask};
use crate::console::{print, print_json, table, word};

/// The devices that most need attention are listed; `--json` has them all.
const LISTED_DEVICES: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    /// Show only this device
    #[arg(long, value_name = "NAME")]
    device: Option<String>,
    /// Print all of it, as JSON
    // Off by default, as a person usually reads the output. It gives a form that programs can
    // parse, which is no gain to measure. Turn it on in scripts. It has no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let cloud = self.cloud.client()?;
        if let Some(name) = &self.device {
            let device = ask(cloud.device(name)).await?;
            return if self.json {
                print_json(&device)
            } else {
                print(describe_devices(vec![device]))
            };
        }
        let status = ask(cloud.status()).await?;
        if self.json { print_json(&status) } else { print(describe(status)) }
    }
}

fn describe(status: Status) -> String {
    let Status { collection, epoch, nodes, regions, mut devices, warnings, .. } = status;
    let dim = collection.dim.map_or("not set".into(), |dim| dim.to_string());
    let model = collection.model.map(|name| format!(", model {name:?}")).unwrap_or_default();
    let (metric, dtype) = (word(collection.metric), word(collection.dtype));
    let nodes = nodes.into_iter().map(|node| {
        [node.url, if node.up { "up" } else { "down" }.into(), node.regions.to_string(), node.build]
    });
    let regions = regions.into_iter().map(|region| {
        let [version, published, epoch, count] =
            [region.version, region.published, region.epoch.into(), region.count].map(word);
        [region.name, version, published, epoch, count, word(region.captures), word(region.devices)]
    });
    let unlisted = devices.len().saturating_sub(LISTED_DEVICES);
    devices.sort_by_key(|device| device.condition);
    devices.truncate(LISTED_DEVICES);
    let mut parts = vec![
        format!("dim {dim}, metric {metric}, dtype {dtype}{model}; newest epoch {epoch}"),
        table(["NODE", "STATE", "REGIONS", "BUILD"], nodes),
        table(["REGION", "VERSION", "PUBLISHED", "EPOCH", "COUNT", "CAPTURES", "DEVICES"], regions),
        describe_devices(devices),
    ];
    parts
        .extend((unlisted > 0).then(|| format!("and {unlisted} more devices, which --json lists")));
    parts.extend(warnings.iter().map(|warning| format!("warning: {warning}")));
    parts.join("\n\n")
}

/// A table of devices, and what each of the conditions in it means.
fn describe_devices(devices: Vec<DeviceStatus>) -> String {
    let conditions = BTreeSet::from_iter(devices.iter().map(|device| device.condition));
    let header = ["DEVICE", "REGIONS", "PENDING", "LAST POLL", "CONDITION", ""];
    let meanings =
        conditions.into_iter().map(|kind| format!("\n  {}: {}", word(kind), kind.meaning()));
    table(header, devices.into_iter().map(device_row)) + &meanings.collect::<String>()
}

fn device_row(device: DeviceStatus) -> [String; 6] {
    let held = |region: &String| match device.versions.get(region) {
        Some(version) => format!("{region}@{version}"),
        None => region.clone(),
    };
    let regions = device.regions.iter().map(held).collect::<Vec<_>>().join(",");
    let pending = device.pending.map(word).unwrap_or_default();
    let polled = device.last_seen().map(|time| time.format("%F %T UTC").to_string());
    let shared = if device.shared_token { " (another tablet uses its token)" } else { "" };
    let reason = format!("{}{shared}", device.reason);
    [device.name, regions, pending, polled.unwrap_or_default(), word(device.condition), reason]
}
