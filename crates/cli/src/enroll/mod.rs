//! `cellsync enroll`: one device, or all those of a roster.

mod bulk;
mod token_file;

use std::path::PathBuf;

use anyhow::Result;
use cellsync::Filter;
use cellsync_cloud::api::Enrolment;

use crate::admin::parse_filter;
use crate::connect::{Connection, ask};
use crate::console::{note, print};

#[derive(clap::Args)]
#[command(after_help = "If a run with --from is interrupted, repeat it: no token is lost.")]
pub struct Args {
    /// The device's name: letters, digits, '-', '_' and '.'
    #[arg(required_unless_present = "from", conflicts_with_all = ["from", "out", "dry_run"])]
    name: Option<String>,
    /// A region that it searches; it writes to the first. With --from, for rows that name none
    #[arg(long = "region", value_name = "R", required_unless_present_any = ["replace", "from"])]
    regions: Vec<String>,
    /// Issue a new token to a device that has one; its pending captures survive
    // Off by default, so that a mistyped name can't lock a working tablet out. It gives the name a
    // new token and keeps its pending captures; no gain was measured. Turn it on for a tablet that
    // was revoked or has lost its token. See journal/bugs/new-token-after-a-wipe.md.
    #[arg(long)]
    replace: bool,
    /// A filter, as JSON: a new region's matching records are downloaded before the rest
    #[arg(long, value_name = "FILTER", value_parser = parse_filter)]
    first: Option<Filter>,
    /// Enrol every device of a CSV file with the columns name, region and, if you like, first
    #[arg(long, value_name = "FILE", requires = "out")]
    from: Option<PathBuf>,
    /// The CSV file to add their names and tokens to, which only its owner can read
    #[arg(long, value_name = "FILE", requires = "from")]
    out: Option<PathBuf>,
    /// Check the file and count its new devices, but enrol none
    // Off by default, as it enrols nothing, which is no gain to measure. Turn it on to find
    // mistyped regions in a new file. See journal/enrolling-in-bulk.md.
    #[arg(long, requires = "from")]
    dry_run: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let Args { name, regions, replace, first, from, out, dry_run, cloud } = self;
        let cloud = cloud.client()?;
        let first = first.map(Into::into);
        let asked = Enrolment { name: name.unwrap_or_default(), regions, replace, first };
        if let Some((roster, out)) = from.zip(out) {
            return bulk::enroll(&cloud, &roster, &asked, &out, dry_run).await;
        }
        print(ask(cloud.enroll(vec![asked.clone()])).await?.concat())?;
        for region in &asked.regions {
            let status = ask(cloud.region(region)).await.err().and_then(|error| error.status());
            if status.is_some_and(|status| status == 404) {
                note_absent(region);
            }
        }
        Ok(())
    }
}

/// A new device may be given a region before its first write, but the name is more often mistyped.
fn note_absent(region: &str) {
    note(format_args!("there is no region {region} yet, so a device will find it empty"));
}
