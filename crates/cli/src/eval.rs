//! `cellsync eval`: what a tablet would make of your vectors, measured on a real cloud and tablet
//! in a temporary folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellsync::{Device, Hit, MAX_K, Metric, Options, SyncOptions};
use cellsync_cloud::Client;
use cellsync_cloud::api::{CollectionSettings, Enrolment};
use cellsync_codec::Space;
use cellsync_fleet::disk_bytes;
use cellsync_host::Host;
use cellsync_server::Key;
use rayon::prelude::*;
use serde::Serialize;
use tokio::task::block_in_place;

use crate::cluster::{Node, begin_cloud};
use crate::console::{LOG_FILTER, Progress, parse_word, print, print_json, table};
use crate::import::{Consent, import};
use crate::input::{Input, InputOptions, Row};
use crate::process::interruptible;

const REGION: &str = "eval";
const SLOW_LINK_BYTES_PER_S: f64 = 200_000.0 / 8.0;
/// Rows are compared with the queries this many at a time, which fits a core's cache.
const BLOCK_ROWS: usize = 512;

#[derive(clap::Args)]
#[command(after_help = "It needs room in TMPDIR for about twice the vectors as float32.")]
pub struct Args {
    /// The vectors: any file that `import` reads
    file: PathBuf,
    /// The queries, in any of those formats
    #[arg(long, value_name = "FILE")]
    queries: PathBuf,
    /// Use no more queries than this
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    max_queries: u32,
    /// Hits for each query
    #[arg(short, long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=MAX_K as i64))]
    k: u16,
    /// cosine, l2 or dot
    #[arg(long, default_value = "cosine", value_parser = parse_word::<Metric>)]
    metric: Metric,
    /// Print the result as JSON
    // Off by default, as a person usually reads the output. It gives a form that programs can
    // parse, which is no gain to measure. Turn it on in scripts. It has no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    input: InputOptions,
}

#[derive(Serialize)]
struct Report {
    records: u64,
    dim: usize,
    queries: usize,
    k: u16,
    recall: f64,
    p50_us: f64,
    p99_us: f64,
    disk_bytes: u64,
    download_bytes: u64,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let dir = tempfile::Builder::new().prefix("cellsync-eval").tempdir()?;
        let (json, path) = (self.json, dir.path().to_owned());
        // As a task it can block while this one waits for a signal.
        let measuring = async { tokio::spawn(async move { self.measure(&path).await }).await? };
        let report = interruptible(measuring).await?;
        if json { print_json(&report) } else { print(report.describe()) }
    }

    async fn measure(&self, dir: &Path) -> Result<Report> {
        let unreadable = |path: &Path| format!("cannot read {}", path.display());
        let input = block_in_place(|| Input::open(&self.file, &self.input));
        let input = Arc::new(input.with_context(|| unreadable(&self.file))?);
        let first = input.rows().and_then(|mut rows| rows.next().context("it has no rows")?);
        let space = first.and_then(|row| Ok(Space::new(row.vector.len(), self.metric, 0)?));
        let space = space.with_context(|| unreadable(&self.file))?;
        let queries = self.read_queries(&space).with_context(|| unreadable(&self.queries))?;
        let key = Key::generate(&Host::real());
        begin_cloud(dir).await?;
        let node = Node::start(Node::command(dir, 0, 0, &key)?.env(LOG_FILTER, "warn")).await?;
        let cloud = Client::new(&node.url, key, None)?;
        let (dim, metric) = (Some(space.dim()), self.metric);
        cloud.put_collection(&CollectionSettings { dim, metric, ..Default::default() }).await?;
        // No tablet but its own ever sees this cloud.
        let consent = Consent { overwrite: false, share_captures: true };
        import(&cloud, REGION, &input, consent).await.with_context(|| unreadable(&self.file))?;
        let tablet = Enrolment {
            name: REGION.into(),
            regions: vec![REGION.into()],
            replace: false,
            first: None,
        };
        let token = cloud.enroll(vec![tablet]).await?.concat();

        block_in_place(|| {
            let folder = dir.join("tablet");
            let options = Options { auto_sync: false, ..Options::synced(&node.url, token) };
            let device = Device::open(&folder, options)?;
            let status = download(&device)?;
            drop(node);
            let (mut times, mut answers) = (Vec::new(), Vec::new());
            for query in &queries {
                let start = Instant::now();
                answers.push(device.search(&query.vector, self.k.into())?.hits);
                times.push(start.elapsed());
            }
            times.sort();
            let percentile_us =
                |p: usize| times[(times.len() * p).div_ceil(100) - 1].as_secs_f64() * 1e6;
            Ok(Report {
                records: status.count,
                dim: space.dim(),
                queries: queries.len(),
                k: self.k,
                recall: self.recall(&input, &space, &queries, &answers, status.count)?,
                p50_us: percentile_us(50),
                p99_us: percentile_us(99),
                disk_bytes: disk_bytes(&folder),
                download_bytes: status.received_bytes,
            })
        })
    }

    fn read_queries(&self, space: &Space) -> Result<Vec<Row>> {
        let input = Input::open(&self.queries, &self.input.for_queries())?;
        let rows = input.rows()?.take(self.max_queries as usize).collect::<Result<Vec<_>>>()?;
        rows.iter().try_for_each(|row| row.check(space))?;
        Ok(rows)
    }

    /// Recall against an exact search of the file's own values.
    fn recall(
        &self,
        input: &Input,
        space: &Space,
        queries: &[Row],
        answers: &[Vec<Hit>],
        rows: u64,
    ) -> Result<f64> {
        let progress = Progress::counting("searching exactly", "rows", Some(rows));
        let point = |row: &Row| {
            let mut point = vec![0.0; space.width()];
            space.project(&row.vector, &mut point).map(|()| point)
        };
        let mut searches = Vec::new();
        for (query, hits) in queries.iter().zip(answers) {
            let ids = hits.iter().map(|hit| hit.id.as_str()).collect();
            searches.push(ExactSearch { query: point(query)?, ids, nearest: Vec::new() });
        }
        let mut input = input.rows()?.peekable();
        while input.peek().is_some() {
            let block = input.by_ref().take(BLOCK_ROWS).collect::<Result<Vec<_>>>()?;
            let points = block.par_iter().map(point).collect::<Result<Vec<_>, _>>()?;
            searches.par_iter_mut().for_each(|search| {
                for (row, point) in block.iter().zip(&points) {
                    search.offer(&row.id, space.distance(&search.query, point), self.k.into());
                }
            });
            progress.advance(block.len() as u64);
        }
        let truths = searches.iter().flat_map(|search| &search.nearest);
        Ok(truths.clone().filter(|(_, found)| *found).count() as f64 / truths.count() as f64)
    }
}

/// Keeps one query's true nearest rows, and whether the tablet found each.
struct ExactSearch<'a> {
    query: Vec<f32>,
    ids: Vec<&'a str>,
    nearest: Vec<(f32, bool)>,
}

impl ExactSearch<'_> {
    fn offer(&mut self, id: &str, distance: f32, k: usize) {
        const TIE: f32 = 1e-6;
        let slack = TIE * distance.abs();
        if self.nearest.get(k - 1).is_some_and(|(last, _)| distance - slack > *last) {
            return;
        }
        // A row that was found goes ahead of those that it ties with, so a tie counts as a hit.
        let found = self.ids.contains(&id);
        let distance = if found { (distance - slack).next_down() } else { distance };
        self.nearest.insert(
            self.nearest.partition_point(|(other, _)| *other <= distance),
            (distance, found),
        );
        self.nearest.truncate(k);
    }
}

fn download(device: &Device) -> Result<cellsync::Status> {
    let _progress = Progress::waiting("downloading to a tablet, and indexing");
    let mut status = device.sync_with(SyncOptions::default())?;
    while status.busy {
        std::thread::sleep(Duration::from_millis(20));
        status = device.status()?;
    }
    Ok(status)
}

impl Report {
    fn describe(&self) -> String {
        let size = |bytes: u64| {
            format!("{:.1} MB, {} bytes a record", bytes as f64 / 1e6, bytes / self.records.max(1))
        };
        let minutes = self.download_bytes as f64 / SLOW_LINK_BYTES_PER_S / 60.0;
        let rows = [
            [
                format!("recall@{}", self.k),
                format!("{:.4} over {} queries", self.recall, self.queries),
            ],
            [
                "search".into(),
                format!("p50 {:.0} us, p99 {:.0} us, on this machine", self.p50_us, self.p99_us),
            ],
            ["disk".into(), size(self.disk_bytes)],
            [
                "download".into(),
                format!("{}; {minutes:.1} minutes at 200 kbps", size(self.download_bytes)),
            ],
        ];
        table(["records", &format!("{} of dim {}", self.records, self.dim)], rows)
    }
}
