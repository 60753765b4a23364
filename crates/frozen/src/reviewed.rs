//! Plays the [story of files, conflicts and a reviewer](cellsync_frozen::story::reviewed).

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync::{Capture, SyncOptions, Transport};
use cellsync_frozen::story::reviewed::*;
use cellsync_frozen::story::{DIM, vector};
use cellsync_frozen::{Cloud, Files, Recorder, open_tablet, write_files};
use serde_json::json;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::steps::*;

const REASSIGN: &str = "PUT /v1/devices/tablet";
const MINUTE: Duration = Duration::from_secs(60);

pub async fn play(out: &Path) -> Result<()> {
    fs::create_dir(out)?;
    let cloud = Cloud::start(Files::new(), tuning(), 51).await?;
    cloud.call("PUT /v1/regions/north", json!({"captures": "hold"})).await?;
    cloud.call("PUT /v1/regions/south", json!({"captures": "share"})).await?;
    upsert(&cloud, "north", NORTH, DIM).await?;
    let key = cloud.call("POST /v1/keys", json!({"role": "reviewer", "name": "desk"})).await?;
    fs::write(out.join("reviewer.key"), key["key"].as_str().context("no key came")?)?;
    for manual in [CACHED_MANUAL, CUT_MANUAL, WANTED_MANUAL] {
        cloud.fetch("POST /v1/regions/north/files", file(manual)).await?;
    }

    let token = enroll(&cloud, "tablet", &["north"]).await?;
    let [dir, other_dir] = [tempfile::tempdir()?, tempfile::tempdir()?];
    let link = || Arc::new(Recorder::to(cloud.clone()));
    let open =
        |dir: &TempDir, link: Arc<dyn Transport>, seed| open_tablet(dir.path(), &token, link, seed);
    let tablet = open(&dir, link(), 52)?;
    tablet.sync(SyncOptions::default()).await?;
    tablet.put_file(&file(SENT_PHOTO))?;
    tablet.want_files(&[file_name(CACHED_MANUAL)])?;
    tablet.sync_files(SyncOptions::default()).await?;
    drop(tablet);

    let tablet = open(&dir, Arc::new(Fading(Recorder::to(cloud.clone()))), 53)?;
    tablet.want_files(&[file_name(CUT_MANUAL)])?;
    ensure!(tablet.sync_files(SyncOptions::within(MINUTE)).await.is_err(), "no file was cut");
    drop(tablet);

    let tablet = open(&dir, link(), 54)?;
    tablet.want_files(&[file_name(WANTED_MANUAL)])?;
    for (region, photo) in [("south", PHOTO_TO_SHARE), ("north", PHOTO_TO_HOLD)] {
        cloud.call(REASSIGN, json!({"regions": [region]})).await?;
        tablet.sync(SyncOptions::default()).await?;
        tablet.put_file(&file(photo))?;
    }

    let replacement = open(&other_dir, link(), 55)?;
    for (first, second, number) in
        [(&tablet, &replacement, LISTED), (&replacement, &tablet, UNSENT)]
    {
        add(first, [number].into_iter())?;
        sleep(MINUTE).await;
        add(second, [number].into_iter())?;
        replacement.sync(SyncOptions::default()).await?;
        if number == LISTED {
            tablet.sync(SyncOptions::default()).await?;
        }
    }
    let folder = crash(tablet, dir.path())?;
    drop(replacement);

    play_twins(&cloud, out).await?;
    write_and_undo(&cloud, UNDONE).await?;
    let (files, store) = (cloud.files().await?, cloud.stop().await?);
    fs::write(out.join("tablet.token"), &token)?;
    write_files(&out.join("tablet"), &folder)?;
    write_files(&out.join("store"), &store)?;
    write_files(&out.join("files"), &files)?;

    let cloud = Cloud::start(store, tuning(), 56).await?.with_files(files).await?;
    let (tablet, link, _dir) = reopen(&folder, &token, &cloud)?;
    tablet.sync_files(SyncOptions::default()).await?;
    write_json(&out.join("sync.json"), &link.exchanges())
}

async fn play_twins(cloud: &Cloud, out: &Path) -> Result<()> {
    cloud.call("PUT /v1/regions/west", json!({"captures": "hold"})).await?;
    let (token, dir) = (enroll(cloud, "t", &["west"]).await?, tempfile::tempdir()?);
    let tablet = open_tablet(dir.path(), &token, Arc::new(Recorder::to(cloud.clone())), 57)?;
    tablet.add(&[Capture::new(&vector(0, DIM)).key(&TWINS[0]["t/".len()..])])?;
    tablet.sync(SyncOptions::default()).await?;
    let record = json!({"id": TWINS[1], "vector": vector(1, DIM)});
    cloud.call("POST /v1/regions/west/changes", json!({"upsert": [record]})).await?;
    tablet.sync(SyncOptions::default()).await?;
    fs::write(out.join("twinned.token"), token)?;
    write_files(&out.join("twinned"), &crash(tablet, dir.path())?)
}
