//! One data set's way onto a tablet, and the searches that follow.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellsync::{Capture, Device, Options, SyncOptions};
use cellsync_cloud::api::{CollectionSettings, Enrolment, Import};
use cellsync_cloud::{Client, Config, ImportPart, Tls, Tuning};
use cellsync_server::Key;
use tokio::runtime::Runtime;

use crate::judge::{Judge, TOP};
use crate::sets::DataSet;

const REGION: &str = "region";
/// The most captures in one add.
const ADD_ROWS: usize = 500;

/// How the records reach the tablet.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Route {
    /// The cloud imports each version, and the tablet syncs to it
    Sync,
    /// The tablet adds them itself, with no cloud
    Capture,
}

pub struct Outcome {
    /// Straight after the last record has arrived.
    pub first_recall: f64,
    /// Once maintenance has finished.
    pub settled_recall: f64,
    /// Over the queries, of each one's median time in three passes.
    pub p50: Duration,
    pub p99: Duration,
    /// Over the link.
    pub sent_bytes: u64,
    /// In the tablet's index folder.
    pub disk_bytes: u64,
}

pub fn run(set: &DataSet, route: Route) -> Result<Outcome> {
    let (dir, judge) = (tempfile::tempdir()?, Judge::new(set)?);
    let folder = dir.path().join("tablet");
    let rows = Vec::from_iter(set.vectors.chunks(set.dim).enumerate());
    let versions = Vec::from_iter(rows.chunks(set.rows().div_ceil(set.versions)));
    let device = match route {
        Route::Sync => sync(set, &versions, dir.path(), &folder)?,
        Route::Capture => capture(set, &versions, &folder)?,
    };
    let (first_recall, _) = search(set, &device, &judge)?;
    while device.status()?.busy {
        std::thread::sleep(Duration::from_millis(10));
    }
    let pass = || search(set, &device, &judge);
    let passes = [pass()?, pass()?, pass()?];
    let median = |query: usize| {
        let mut times = passes.each_ref().map(|(_, times)| times[query]);
        times.sort();
        times[1]
    };
    let mut times = Vec::from_iter((0..passes[0].1.len()).map(median));
    times.sort();
    let [p50, p99] = [50, 99].map(|share| times[(times.len() * share).div_ceil(100) - 1]);
    let (settled_recall, status) = (passes[0].0, device.status()?);
    ensure!(status.count == set.rows() as u64, "the tablet has {} records", status.count);
    let disk_bytes = cellsync_fleet::disk_bytes(&folder.join("index"));
    Ok(Outcome {
        first_recall,
        settled_recall,
        p50,
        p99,
        sent_bytes: status.received_bytes,
        disk_bytes,
    })
}

/// The rows of one version, with their numbers.
type Version<'a> = &'a [(usize, &'a [f32])];

fn sync(set: &DataSet, versions: &[Version], dir: &Path, folder: &Path) -> Result<Device> {
    let runtime = Runtime::new()?;
    let key: Key = format!("{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?).parse()?;
    let config = Config {
        store: dir.join("store").display().to_string(),
        instance_credentials: false,
        listen: "127.0.0.1:0".into(),
        advertise: None,
        cache: dir.join("cache"),
        admin_key: key.clone(),
        tls: Tls::Auto,
        tuning: Tuning::default(),
    };
    let (ready, url) = std::sync::mpsc::channel();
    let announce = move |url: &str| _ = ready.send(url.to_owned());
    let node = runtime.spawn(cellsync_cloud::serve(config, announce, std::future::pending()));
    let Ok(url) = url.recv() else {
        runtime.block_on(node)??;
        anyhow::bail!("the cloud stopped before it was ready");
    };

    let cloud = Client::new(&url, key, None)?;
    let settings =
        CollectionSettings { dim: Some(set.dim), metric: set.metric, ..Default::default() };
    runtime.block_on(cloud.put_collection(&settings))?;
    runtime.block_on(cloud.put_region(REGION, &Default::default()))?;
    let tablet = Enrolment { name: "tablet".into(), regions: vec![REGION.into()], replace: false };
    let token = runtime.block_on(cloud.enroll(vec![tablet]))?.concat();
    let device =
        Device::open(folder, Options { auto_sync: false, ..Options::synced(&url, token) })?;
    for version in versions {
        runtime.block_on(import(&cloud, version))?;
        device.sync_with(SyncOptions::default())?;
    }
    runtime.shutdown_background();
    Ok(device)
}

async fn import(cloud: &Client, version: Version<'_>) -> Result<()> {
    let (mut part, mut parts) = (ImportPart::new(), Vec::new());
    for (place, (row, vector)) in version.iter().enumerate() {
        part.push(&row.to_string(), "", vector);
        if part.is_full() || place + 1 == version.len() {
            parts.push(cloud.stage(REGION, std::mem::take(&mut part).finish()).await?);
        }
    }
    cloud.import(REGION, &Import { parts, overwrite: false }).await?;
    Ok(())
}

fn capture(set: &DataSet, versions: &[Version], folder: &Path) -> Result<Device> {
    let options = Options { dim: Some(set.dim), metric: Some(set.metric), ..Options::default() };
    let device = Device::open(folder, options)?;
    for batch in versions.iter().flat_map(|version| version.chunks(ADD_ROWS)) {
        let keys = Vec::from_iter(batch.iter().map(|(row, _)| row.to_string()));
        let captures = batch.iter().zip(&keys);
        let captures =
            captures.map(|((_, vector), key)| Capture { vector, key: Some(key), payload: None });
        device.add(&Vec::from_iter(captures))?;
    }
    Ok(device)
}

/// The mean recall of one pass over the queries, and each one's time.
fn search(set: &DataSet, device: &Device, judge: &Judge) -> Result<(f64, Vec<Duration>)> {
    let (mut times, mut answers) = (Vec::new(), Vec::new());
    for query in set.queries.chunks(set.dim) {
        let start = Instant::now();
        answers.push(device.search(query, TOP)?.hits);
        times.push(start.elapsed());
    }
    let mut recall = 0.0;
    for (query, hits) in answers.iter().enumerate() {
        // A capture's id is its key after the tablet's name.
        let rows = hits.iter().map(|hit| hit.id.rsplit('/').next()?.parse().ok());
        let rows: Vec<_> = rows.collect::<Option<_>>().context("a hit has an unknown id")?;
        recall += judge.recall(query, &rows) / answers.len() as f64;
    }
    Ok((recall, times))
}
