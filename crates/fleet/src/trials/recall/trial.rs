//! One data set's way onto a tablet, and the searches that follow.

use std::path::Path;

use crate::data::Vectors;
use anyhow::{Result, ensure};
use cellsync::{Capture, Device, Options, SyncOptions};
use cellsync_cloud::Tuning;

use super::sets::DataSet;
use super::truth::GroundTruth;
use crate::trials::cloud::LocalCloud;
use crate::trials::queries::Times;
use crate::trials::tablet::{Answer, answer, settle};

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

/// How one kind of query fared.
pub struct Searches {
    /// Straight after the last record has arrived.
    pub first_recall: f64,
    /// Once maintenance has finished.
    pub settled_recall: f64,
    pub times: Times,
}

impl Searches {
    pub fn least_recall(&self) -> f64 {
        self.first_recall.min(self.settled_recall)
    }
}

pub struct Outcome {
    /// In the order of the set's kinds.
    pub kinds: Vec<Searches>,
    /// Over the link.
    pub sent_bytes: u64,
    /// In the tablet's index folder.
    pub disk_bytes: u64,
}

pub fn run(set: &DataSet, route: Route) -> Result<Outcome> {
    let (folder, truth) = (tempfile::tempdir()?, GroundTruth::new(set)?);
    let rows = Vec::from_iter(0..set.rows() as u64);
    let versions = Vec::from_iter(rows.chunks(set.rows().div_ceil(set.versions)));
    let queries = Vec::from_iter(set.queries.chunks(set.dim).enumerate());
    let kinds = Vec::from_iter(queries.chunks(queries.len() / set.kinds.len()));
    let pass = |device: &Device, kind: &[(usize, &[f32])]| -> Result<Vec<Answer>> {
        kind.iter().map(|(_, query)| answer(device, query)).collect()
    };
    let recall = |kind: &[(usize, &[f32])], answers: &[Answer]| {
        let each =
            kind.iter().zip(answers).map(|(query, found)| truth.recall(query.0, &found.rows));
        each.sum::<f64>() / answers.len() as f64
    };
    let (device, _cloud) = match route {
        Route::Sync => {
            let cloud = LocalCloud::start(set.dim, set.metric, Tuning::default())?;
            (sync(set, &versions, &cloud, folder.path())?, Some(cloud))
        }
        Route::Capture => (capture(set, &versions, folder.path())?, None),
    };
    let first = kinds.iter().map(|kind| pass(&device, kind)).collect::<Result<Vec<_>>>()?;
    settle(&device)?;
    let kinds = kinds.iter().zip(first).map(|(kind, first)| {
        let passes = [pass(&device, kind)?, pass(&device, kind)?, pass(&device, kind)?];
        let [first_recall, settled_recall] = [&first, &passes[0]].map(|pass| recall(kind, pass));
        Ok(Searches { first_recall, settled_recall, times: Times::of(&passes) })
    });
    let kinds = kinds.collect::<Result<_>>()?;
    let status = device.status()?;
    ensure!(status.count == set.rows() as u64, "the tablet has {} records", status.count);
    Ok(Outcome {
        kinds,
        sent_bytes: status.received_bytes,
        disk_bytes: crate::disk_bytes(&folder.path().join("index")),
    })
}

fn sync(set: &DataSet, versions: &[&[u64]], cloud: &LocalCloud, folder: &Path) -> Result<Device> {
    let device = Device::open(folder, cloud.enroll("tablet")?)?;
    for rows in versions {
        cloud.import(set, rows)?;
        device.sync_with(SyncOptions::default())?;
    }
    Ok(device)
}

fn capture(set: &DataSet, versions: &[&[u64]], folder: &Path) -> Result<Device> {
    let device = Device::open(folder, Options::embedded(set.dim, set.metric))?;
    for rows in versions.iter().flat_map(|rows| rows.chunks(ADD_ROWS)) {
        let made = Vec::from_iter(rows.iter().map(|&row| (row.to_string(), set.row(row))));
        let captures =
            made.iter().map(|(key, vector)| Capture { key: Some(key), ..Capture::new(vector) });
        device.add(&Vec::from_iter(captures))?;
    }
    Ok(device)
}
