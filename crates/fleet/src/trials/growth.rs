//! How the cost of a first download grows with the region.

use anyhow::Result;
use cellsync_cloud::Tuning;
use cellsync_codec::Metric;

use crate::flags::Source;
use crate::trials::cloud::{LocalCloud, REGION};
use crate::trials::questions::print_head;
use crate::trials::tablet::Tablet;

#[derive(clap::Args)]
pub struct Plan {
    #[command(flatten)]
    source: Source,
    /// The sizes of region to compare
    #[arg(long, value_delimiter = ',', default_value = "1000000,10000000")]
    vectors: Vec<u64>,
}

pub fn run(plan: &Plan) -> Result<()> {
    let (vectors, mut first) = (plan.source.open(1)?, None);
    print_head(&[&["Records", "Processor, s", "Times the first", "Peak heap, MB"]]);
    for &count in &plan.vectors {
        let cloud = LocalCloud::start(vectors.dim(), Metric::Cosine, Tuning::default())?;
        cloud.import_with_payloads(REGION, &*vectors, &Vec::from_iter(0..count))?;
        let retention = cellsync::Tuning::default().retention;
        let reading = Tablet::start(&cloud, "tablet", retention)?.settle()?;
        let (seconds, heap) = (reading.processor_s, reading.peak_heap_bytes / 1_000_000);
        let ratio = seconds / *first.get_or_insert(seconds);
        println!("| {count} | {seconds:.1} | {ratio:.1} | {heap} |");
    }
    Ok(())
}
