//! A region whose records have payloads, as the trials of a full tablet need it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use cellsync_cloud::Tuning;
use cellsync_codec::Metric;

use crate::data::Vectors;
use crate::flags::Source;
use crate::harness::MemoryCap;
use crate::trials::cloud::{LocalCloud, REGION};

#[derive(clap::Args)]
pub struct Plan {
    #[command(flatten)]
    source: Source,
    /// Records in the region
    #[arg(long, default_value_t = 2_000_000)]
    vectors: u64,
    /// Keep the cloud's store in this folder, which saves a later run of the same data its import
    #[arg(long, value_name = "DIR")]
    store: Option<PathBuf>,
}

pub struct FullRegion {
    pub cloud: LocalCloud,
    pub vectors: Arc<dyn Vectors>,
    pub rows: Vec<u64>,
}

impl FullRegion {
    pub fn import(plan: &Plan) -> Result<FullRegion> {
        let vectors = plan.source.open(1)?;
        let (dim, store) = (vectors.dim(), plan.store.as_deref());
        let cloud = LocalCloud::start_on(store, dim, Metric::Cosine, Tuning::default())?;
        let region = FullRegion { cloud, vectors, rows: Vec::from_iter(0..plan.vectors) };
        region.import_as(REGION).map(|()| region)
    }

    /// Gives a region all the records, unless it has them.
    pub fn import_as(&self, region: &str) -> Result<()> {
        if self.cloud.count(region)? != self.rows.len() as u64 {
            let started = Instant::now();
            self.cloud.import_with_payloads(region, &*self.vectors, &self.rows)?;
            eprintln!("imported {region} in {:.0?}", started.elapsed());
        }
        Ok(())
    }
}

/// A cap on a tablet's memory, page cache included, unless `megabytes` is 0.
pub fn memory_cap(megabytes: u32) -> Result<Option<MemoryCap>> {
    let bytes = u64::from(megabytes) * 1_000_000;
    (bytes > 0).then(|| MemoryCap::new("trial", bytes)).transpose()
}

/// Takes a file, or all under a folder, out of the page cache. A cap doesn't count what others read.
pub fn evict(path: &Path) -> Result<()> {
    if path.is_dir() {
        return std::fs::read_dir(path)?.try_for_each(|entry| evict(&entry?.path()));
    }
    let file = std::fs::File::open(path)?;
    file.sync_all()?;
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}
