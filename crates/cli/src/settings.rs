//! `cellsync collection` and `cellsync region`: show settings, after changing those that are given.

use anyhow::Result;
use cellsync::Metric;
use cellsync_cloud::api::{CaptureMode, CollectionSettings, RegionSettings};
use cellsync_protocol::Dtype;

use crate::connect::{Connection, ask};
use crate::console::{parse_word, print_json};

#[derive(clap::Args)]
#[command(after_help = "The first write or enrolment fixes all of these but --captures.")]
pub struct Collection {
    /// Values in a vector; otherwise the first write sets it
    #[arg(long, value_name = "N")]
    dim: Option<usize>,
    /// cosine, l2 or dot
    #[arg(long, value_parser = parse_word::<Metric>)]
    metric: Option<Metric>,
    /// The embedding model's name, which a device can check
    #[arg(long, value_name = "NAME")]
    model: Option<String>,
    /// f32, so that captures arrive bit for bit, or f16, which halves uploads (not under l2)
    #[arg(long, value_parser = parse_word::<Dtype>)]
    dtype: Option<Dtype>,
    /// What new regions do with captures: hold, as in a new collection, or share
    #[arg(long, value_name = "MODE", value_parser = parse_word::<CaptureMode>)]
    captures: Option<CaptureMode>,
    #[command(flatten)]
    cloud: Connection,
}

impl Collection {
    pub async fn run(self) -> Result<()> {
        let cloud = self.cloud.client()?;
        let old = ask(cloud.collection()).await?;
        let new = CollectionSettings {
            dim: self.dim.or(old.dim),
            metric: self.metric.unwrap_or(old.metric),
            model: self.model.or(old.model.clone()),
            dtype: self.dtype.unwrap_or(old.dtype),
            captures: self.captures.or(old.captures),
        };
        if new != old {
            ask(cloud.put_collection(&new)).await?;
        }
        print_json(&new)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Giving a setting creates the region if need be.")]
pub struct Region {
    /// The region's name
    name: String,
    /// share: they join the region; hold: each stays searchable on its own tablet only
    #[arg(long, value_name = "MODE", value_parser = parse_word::<CaptureMode>)]
    captures: Option<CaptureMode>,
    /// How many confirmed held captures each tablet goes on searching
    #[arg(long, value_name = "N")]
    keep_captures: Option<u64>,
    /// Delete it and its records for good; refused while it has tablets or unacknowledged captures
    // Off by default, as no rollback undoes it. It frees the region's name and its space; that gain
    // was not measured. Turn it on for a region that no tablet will use again. See
    // journal/bugs/deleted-region-came-back.md.
    #[arg(long, conflicts_with_all = ["captures", "keep_captures"])]
    delete: bool,
    /// Encode it again from its originals; tablets download the codes that get finer, 4 MB a day
    // Off by default, as an upgrade must download nothing. It gives an earlier release's records today's
    // recall. Turn it on for a region that the status names. See journal/finer-codes-in-slices.md.
    #[arg(long, conflicts_with_all = ["captures", "keep_captures", "delete"])]
    recode: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Region {
    pub async fn run(self) -> Result<()> {
        let cloud = self.cloud.client()?;
        if self.delete {
            return Ok(ask(cloud.delete_region(&self.name)).await?);
        }
        if self.recode {
            return print_json(&ask(cloud.recode(&self.name)).await?);
        }
        let settings =
            RegionSettings { captures: self.captures, keep_captures: self.keep_captures };
        if settings != RegionSettings::default() {
            ask(cloud.put_region(&self.name, &settings)).await?;
        }
        print_json(&ask(cloud.region(&self.name)).await?)
    }
}
