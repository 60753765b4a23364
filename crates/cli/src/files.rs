//! `cellsync files`: a region's photos and manuals.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cellsync_cloud::Client;
use cellsync_cloud::api::{DeleteFiles, FileName, MAX_FILE_BYTES};
use cellsync_host::WholeFile;
use futures::{StreamExt, TryStreamExt, stream};

use crate::connect::{Connection, ask};
use crate::console::{Progress, note, print, print_json};
use crate::process::{interruptible, read_file};

/// How many files go up at once. A node counts each against the key's share of its memory.
const UPLOADS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cloud: Connection,
}

#[derive(clap::Args)]
struct InRegion {
    /// The region
    #[arg(long, value_name = "R")]
    region: String,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Store files of up to 32 MiB for a region's tablets, and print each one's name and path
    Put {
        #[command(flatten)]
        at: InRegion,
        /// The files
        #[arg(required = true, value_name = "FILE")]
        paths: Vec<PathBuf>,
    },
    /// Save a file, whether or not it is shared
    Get {
        #[command(flatten)]
        at: InRegion,
        /// Its name, as a payload mentions it
        name: FileName,
        /// The file to write
        out: PathBuf,
    },
    /// Let a region's tablets read files that one of them has sent
    Share {
        #[command(flatten)]
        at: InRegion,
        /// Their names
        #[arg(required = true, value_name = "NAME")]
        names: Vec<FileName>,
    },
    /// Print a region's files as JSON Lines, by name
    List {
        #[command(flatten)]
        at: InRegion,
    },
    /// Delete files for good, by name or by age
    Delete {
        #[command(flatten)]
        at: InRegion,
        /// Their names
        #[arg(value_name = "NAME", required_unless_present = "older_than_days")]
        names: Vec<FileName>,
        /// All that were last uploaded or shared longer ago; it only counts them without --yes
        #[arg(long, value_name = "DAYS", conflicts_with = "names")]
        older_than_days: Option<u16>,
        /// Keep the files that are shared
        // `DeleteFiles::keep_shared` says why this is off by default, and when to turn it on.
        #[arg(long)]
        keep_shared: bool,
        /// Go ahead with a delete by age
        // Off by default, as nothing brings a file back. It has no gain to measure. Turn it on once
        // the count looks right. See journal/files.md.
        #[arg(long)]
        yes: bool,
    },
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let client = self.cloud.client()?;
        match self.action {
            Action::Put { at, paths } => put(&client, &at.region, &paths).await,
            Action::Get { at: InRegion { region }, name, out } => {
                let unwritable = || format!("cannot write {}", out.display());
                let mut file = WholeFile::create(&out).with_context(unwritable)?;
                let bytes = interruptible(async { Ok(ask(client.file(&region, name)).await?) });
                let missing = || format!("there is no file {name} in {region}");
                file.write_all(&bytes.await?.with_context(missing)?).with_context(unwritable)?;
                note(format_args!("wrote {} bytes to {}", file.finish()?, out.display()));
                Ok(())
            }
            Action::Share { at, names } => {
                let answer = ask(client.share_files(&at.region, &names)).await?;
                print_json(&answer)?;
                let missing = answer.missing.len();
                ensure!(missing == 0, "{missing} are missing: a tablet may have yet to send them");
                Ok(())
            }
            Action::List { at } => list(&client, &at.region).await,
            Action::Delete { at, names, older_than_days, keep_shared, yes } => {
                let older_than_s = older_than_days.map(|days| 24 * 3600 * u64::from(days));
                let dry_run = older_than_s.is_some() && !yes;
                let asked =
                    DeleteFiles { names, older_than_s, keep_shared, dry_run, ..Default::default() };
                let count = ask(client.delete_files(&at.region, &asked)).await?;
                ensure!(!dry_run, "this would delete {count} files: give --yes to go ahead");
                print(format_args!("deleted {count} files"))
            }
        }
    }
}

async fn put(client: &Client, region: &str, paths: &[PathBuf]) -> Result<()> {
    for path in paths {
        let unreadable = || format!("cannot read {}", path.display());
        let bytes = path.metadata().with_context(unreadable)?.len();
        let path = path.display();
        ensure!(bytes <= MAX_FILE_BYTES as u64, "{path} has {bytes} bytes, which is over 32 MiB");
    }
    let progress = Progress::counting("storing", "files", Some(paths.len() as u64));
    let put = async |path: &PathBuf| {
        let name = client.put_file(region, read_file(path)?).await;
        let name = name.with_context(|| format!("cannot store {}", path.display()))?;
        anyhow::Ok(format!("{name}  {}", path.display()))
    };
    let mut lines = stream::iter(paths).map(put).buffered(UPLOADS_AT_ONCE);
    while let Some(line) = lines.try_next().await? {
        print(line)?;
        progress.advance(1);
    }
    Ok(())
}

async fn list(client: &Client, region: &str) -> Result<()> {
    let mut after = None;
    loop {
        let page = ask(client.files(region, after)).await?;
        page.files.iter().try_for_each(|file| print(serde_json::to_string(file)?))?;
        after = page.next;
        if after.is_none() {
            return Ok(());
        }
    }
}
