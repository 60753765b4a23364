//! A test that tablets on different epochs work side by side.

use std::thread;

use crate::data::{Clusters, FIRST_QUERY, Shape, Vectors};
use anyhow::Result;
use cellsync::{Capture, Device, SyncOptions};
use cellsync_cloud::Tuning;
use cellsync_codec::Metric;

use crate::trials::PROMISED_RECALL;
use crate::trials::cloud::LocalCloud;
use crate::trials::queries::QuerySet;
use crate::trials::tablet::answer;

const TABLETS: u64 = 4;
const REGION_ROWS: u64 = 10_000;
const CAPTURES: u64 = 100;

#[test]
fn tablets_on_four_epochs_upload_search_and_reach_the_newest_at_once() -> Result<()> {
    let vectors = &Clusters::new(Shape { topics: 30, ..Shape::embeddings(64) }, 1);
    let cloud = LocalCloud::start(vectors.dim(), Metric::Cosine, Tuning::default())?;
    let (folder, region) = (tempfile::tempdir()?, Vec::from_iter(0..REGION_ROWS));
    cloud.hold_captures(CAPTURES)?;
    cloud.import(vectors, &region)?;
    let epoch = |device: &Device| anyhow::Ok(device.status()?.epochs.into_values().sum::<u32>());
    let mut devices = Vec::new();
    for number in 0..TABLETS {
        let name = format!("tablet-{number}");
        let device = Device::open(folder.path().join(&name), cloud.enroll(&name)?)?;
        device.sync_with(SyncOptions::default())?;
        devices.push((epoch(&device)?, device));
        cloud.retrain()?;
    }
    assert!(devices.is_sorted_by(|a, b| a.0 < b.0));
    let newest = devices[devices.len() - 1].0 + 1;

    let captures = Vec::from_iter(REGION_ROWS..REGION_ROWS + CAPTURES);
    let queries = Vec::from_iter(FIRST_QUERY..FIRST_QUERY + 200);
    let query_set = QuerySet::new(vectors, queries.clone(), &[&region[..], &captures].concat());
    let work = |device: &Device| -> Result<()> {
        for &row in &captures {
            let (key, vector) = (row.to_string(), vectors.row(row));
            device.add(&[Capture { key: Some(&key), ..Capture::new(&vector) }])?;
        }
        let before = device.status()?;
        thread::scope(|scope| {
            let sync = scope.spawn(|| device.sync_with(SyncOptions::default()));
            let answers = queries.iter().map(|&query| answer(device, &vectors.row(query)));
            assert!(query_set.recall(&answers.collect::<Result<Vec<_>>>()?) >= PROMISED_RECALL);
            anyhow::Ok(sync.join().unwrap()?)
        })?;
        let after = device.status()?;
        assert_eq!((epoch(device)?, after.pending, after.count), (newest, 0, before.count));
        assert!(after.received_bytes - before.received_bytes < before.received_bytes / 20);
        Ok(())
    };
    thread::scope(|scope| {
        let all = Vec::from_iter(devices.iter().map(|(_, device)| scope.spawn(|| work(device))));
        all.into_iter().try_for_each(|tablet| tablet.join().unwrap())
    })
}
