//! `cellsync status`: the cloud at a glance.

use anyhow::Result;
use cellsync_cloud::api::{DeviceStatus, Status};

use crate::connect::{Connection, ask};
use crate::console::{print, print_json, table, word};

/// The devices that most need attention are listed; `--json` has them all.
const LISTED_DEVICES: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    /// Print all of it, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let status = ask(self.cloud.client()?.status()).await?;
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
    let devices = devices.into_iter().take(LISTED_DEVICES).map(device_row);
    let mut parts = vec![
        format!("dim {dim}, metric {metric}, dtype {dtype}{model}; newest epoch {epoch}"),
        table(["NODE", "STATE", "REGIONS", "BUILD"], nodes),
        table(["REGION", "VERSION", "PUBLISHED", "EPOCH", "COUNT", "CAPTURES", "DEVICES"], regions),
        table(["DEVICE", "REGIONS", "PENDING", "CONDITION", ""], devices),
    ];
    parts
        .extend((unlisted > 0).then(|| format!("and {unlisted} more devices, which --json lists")));
    parts.extend(warnings.iter().map(|warning| format!("warning: {warning}")));
    parts.join("\n\n")
}

fn device_row(device: DeviceStatus) -> [String; 5] {
    let held = |region: &String| match device.versions.get(region) {
        Some(version) => format!("{region}@{version}"),
        None => region.clone(),
    };
    let regions = device.regions.iter().map(held).collect::<Vec<_>>().join(",");
    let pending = device.pending.map(word).unwrap_or_default();
    [device.name, regions, pending, word(device.condition), device.reason]
}
