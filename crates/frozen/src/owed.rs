//! Plays the [stories of writes that are owed](cellsync_frozen::story::owed).

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync::{Engine, SyncOptions};
use cellsync_frozen::story::owed::*;
use cellsync_frozen::story::{DIM, id};
use cellsync_frozen::{Cloud, Files, Recorder, open_tablet, read_files, write_files};
use serde_json::json;
use tempfile::TempDir;

use crate::steps::*;

/// A cloud whose regions share captures, and a tablet's folder.
struct Stage {
    cloud: Cloud,
    token: String,
    dir: TempDir,
}

impl Stage {
    async fn new() -> Result<Stage> {
        let cloud = Cloud::start(Files::new(), Default::default(), 21).await?;
        cloud.call("PUT /v1/collection", json!({"dim": DIM})).await?;
        for region in ["north", "south"] {
            cloud.call(&format!("PUT /v1/regions/{region}"), json!({"captures": "share"})).await?;
        }
        let token = enroll(&cloud, "tablet", &["north"]).await?;
        Ok(Stage { cloud, token, dir: tempfile::tempdir()? })
    }

    fn open(&self, seed: u64) -> Result<Engine> {
        let link = Arc::new(Recorder::to(self.cloud.clone()));
        Ok(open_tablet(self.dir.path(), &self.token, link, seed)?)
    }

    async fn freeze(self, tablet: Engine, out: &Path) -> Result<()> {
        write_files(&out.join("tablet"), &crash(tablet, self.dir.path())?)?;
        fs::write(out.join("tablet.token"), self.token)?;
        write_files(&out.join("store"), &self.cloud.stop().await?)
    }
}

pub async fn play_outage(out: &Path) -> Result<()> {
    let stage = Stage::new().await?;
    let tablet = stage.open(22)?;
    tablet.sync(SyncOptions::default()).await?;
    add(&tablet, EARLIER)?;
    drop(tablet);

    let log = stage.dir.path().join("captures/north");
    let mut away = read_files(&log)?;
    let first = away.keys().find_map(|name| name.strip_suffix("log")).context("no log")?.to_owned();
    away.retain(|name, _| name.starts_with(&first));
    away.keys().try_for_each(|name| fs::remove_file(log.join(name)))?;

    let tablet = stage.open(23)?;
    add(&tablet, LATER)?;
    tablet.delete(&[id(DELETED)])?;
    let sync = || tablet.sync(SyncOptions::within(Duration::from_secs(600)));
    ensure!(sync().await.is_err(), "the file was not missed");
    ensure!(sync().await?.pending > 0, "nothing is owed");
    stage.freeze(tablet, out).await?;
    write_files(&out.join("tablet/captures/north"), &away)
}

pub async fn play_move(out: &Path) -> Result<()> {
    let stage = Stage::new().await?;
    let tablet = stage.open(22)?;
    add(&tablet, EARLIER)?;
    tablet.sync(SyncOptions::default()).await?;
    write_files(&out.join("backup"), &stage.cloud.backup().await?)?;
    stage.cloud.call("PUT /v1/devices/tablet", json!({"regions": ["south"]})).await?;
    tablet.sync(SyncOptions::default()).await?;
    add(&tablet, LATER)?;
    tablet.sync(SyncOptions::default()).await?;
    while tablet.maintain()? {}
    tablet.delete(&[id(DELETED)])?;
    stage.freeze(tablet, out).await
}
