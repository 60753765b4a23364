//! `cellsync audit`: who made each admin write.

use anyhow::Result;
use cellsync_cloud::api::AuditEntry;
use cellsync_server::MAX_RECORDS;

use crate::connect::{Connection, ask};
use crate::console::{escape_controls, note, print, table, word};

#[derive(clap::Args)]
#[command(after_help = "The last cursor goes to stderr.")]
pub struct Args {
    /// The cursor that an earlier run ended with [default: the start]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Only the writes to this region and its devices
    #[arg(long, value_name = "R")]
    region: Option<String>,
    /// Print JSON Lines
    // Off by default, as a person usually reads the output. It gives a form that programs can
    // parse, which is no gain to measure. Turn it on in scripts. It has no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let (cloud, mut after) = (self.cloud.client()?, self.after);
        let mut is_empty = true;
        loop {
            let mut page = ask(cloud.audit(after.as_deref())).await?;
            // A busy cloud may never give an empty page.
            let is_last = page.entries.len() < MAX_RECORDS;
            if let Some(region) = &self.region {
                page.entries
                    .retain(|it| it.region == self.region || it.other_regions.contains(region));
            }
            is_empty &= page.entries.is_empty();
            if self.json {
                for entry in &page.entries {
                    print(escape_controls(&serde_json::to_string(entry)?))?;
                }
            } else if !page.entries.is_empty() {
                let rows = page.entries.into_iter().map(row);
                print(table(["TIME", "KEY", "ACTION", "REGION", "SUBJECT"], rows))?;
            }
            if is_last {
                // A deleted region has entries too, so an unknown name can't be refused.
                if let Some(region) = self.region.filter(|_| is_empty) {
                    note(format_args!("no entry names the region {region}"));
                }
                note(format_args!("next cursor: {}", page.next));
                return Ok(());
            }
            after = Some(page.next);
        }
    }
}

fn row(AuditEntry { time, key, action, region, subject, .. }: AuditEntry) -> [String; 5] {
    let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".into());
    [word(time), or_dash(key), word(action), or_dash(region), or_dash(subject)]
}
