//! Plays the story with this build, and writes what it leaves to a new folder:
//! `cargo run -p cellsync-frozen -- DIR`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use cellsync::{Capture, Engine, SyncOptions};
use cellsync_cloud::{ImportPart, PublishTuning, Tuning};
use cellsync_frozen::story::*;
use cellsync_frozen::{Cloud, Files, Recorder, open_tablet, read_files, write_files};
use serde_json::json;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let out = PathBuf::from(std::env::args_os().nth(1).context("name a new folder")?);
    fs::create_dir(&out).with_context(|| format!("cannot create {}", out.display()))?;
    let (token, tablet, store) = play(&out).await?;
    fs::write(out.join("tablet.token"), &token)?;
    write_files(&out.join("tablet"), &tablet)?;
    write_files(&out.join("store"), &store)?;

    let (link, dir) = (Recorder::to(Cloud::start(store, tuning(), 2).await?), tempfile::tempdir()?);
    let link = Arc::new(link);
    write_files(dir.path(), &tablet)?;
    open_tablet(dir.path(), &token, link.clone(), 100)?.sync(SyncOptions::default()).await?;
    fs::write(out.join("sync.json"), serde_json::to_string_pretty(&link.exchanges())? + "\n")?;

    let (cloud, dir) =
        (Cloud::start(Files::new(), Tuning::default(), 3).await?, tempfile::tempdir()?);
    upsert(&cloud, "north", PAGED, DIM).await?;
    let token = enroll(&cloud, &["north"]).await?;
    let tablet = open_tablet(dir.path(), &token, Arc::new(Recorder::to(cloud)), 101)?;
    tablet.sync(SyncOptions::default()).await?;
    while tablet.maintain()? {}
    fs::write(out.join("paged.token"), token)?;
    write_files(&out.join("paged"), &crash(tablet, dir.path())?)?;

    for (metric, dtype, dim) in OTHER_COLLECTIONS {
        let cloud = Cloud::start(Files::new(), tuning(), 3).await?;
        cloud
            .call("PUT /v1/collection", json!({"dim": dim, "metric": metric, "dtype": dtype}))
            .await?;
        upsert(&cloud, "north", SMALL, dim).await?;
        fs::write(out.join(format!("{metric}.token")), enroll(&cloud, &["north"]).await?)?;
        fs::write(out.join(format!("{metric}.bundle")), bundle(&cloud).await?)?;
    }
    Ok(())
}

/// Low enough for the story to leave checkpoints, stripes, archived marks and several cells.
fn tuning() -> Tuning {
    let publish = PublishTuning {
        cell_records: 20,
        pack_bytes: 3 << 10,
        block_bytes: 4 << 10,
        ..Default::default()
    };
    Tuning {
        checkpoint_slots: 8,
        recent_streams: 1,
        stripe_bytes: 4 << 10,
        publish,
        ..Default::default()
    }
}

/// Writes the bundle on its way, and returns the tablet's token, its folder and the store.
async fn play(out: &Path) -> Result<(String, Files, Files)> {
    let cloud = Cloud::start(Files::new(), tuning(), 1).await?;
    cloud.call("PUT /v1/collection", json!({"dim": DIM, "model": "frozen"})).await?;
    cloud.call("PUT /v1/regions/north", json!({"captures": "hold"})).await?;
    cloud.call("POST /v1/keys", json!({"role": "read_only"})).await?;
    import(&cloud).await?;
    upsert(&cloud, "south", SOUTH, DIM).await?;
    fs::write(out.join("north.bundle"), bundle(&cloud).await?)?;

    let (token, dir) = (enroll(&cloud, &["north", "south"]).await?, tempfile::tempdir()?);
    let open = |seed| open_tablet(dir.path(), &token, Arc::new(Recorder::to(cloud.clone())), seed);
    // Each open begins a stream.
    for first in CONFIRMED.step_by(16) {
        let tablet = open(first)?;
        add(&tablet, first..first + 16)?;
        tablet.sync(SyncOptions::default()).await?;
    }
    let tablet = open(4)?;
    tablet.delete(&[id(DELETED_BY_TABLET)])?;
    upsert(&cloud, "north", [PROMOTED], DIM).await?;
    tablet.sync(SyncOptions::default()).await?;
    while tablet.maintain()? {}
    add(&tablet, PENDING)?;
    tablet.delete(&DELETED_OFFLINE.map(id))?;
    let folder = crash(tablet, dir.path())?;

    let deleted: Vec<_> = DELETED_LATER.chain([DELETED_BY_OFFICE]).map(id).collect();
    cloud.call("POST /v1/regions/north/changes", json!({"delete": deleted})).await?;
    cloud.call("POST /v1/retrain", json!({})).await?;
    upsert(&cloud, "north", LATER, DIM).await?;
    upsert(&cloud, "south", SOUTH_LATER, DIM).await?;
    upsert(&cloud, "west", WEST, DIM).await?;
    cloud.call("PUT /v1/devices/tablet", json!({"regions": ["north", "south", "west"]})).await?;
    // Coming back with a cursor leaves a bookmark.
    let page = cloud.call("GET /v1/regions/north/captures?limit=8", json!({})).await?;
    let next = page["next"].as_str().context("no cursor came")?;
    cloud.fetch(&format!("GET /v1/regions/north/captures?after={next}"), "").await?;
    Ok((token, folder, cloud.stop().await?))
}

/// The folder that a tablet leaves, less its reserves, which are only zeros and are made again.
fn crash(tablet: Engine, dir: &Path) -> Result<Files> {
    drop(tablet);
    let mut folder = read_files(dir)?;
    folder.retain(|name, _| !name.ends_with("reserve"));
    Ok(folder)
}

async fn import(cloud: &Cloud) -> Result<()> {
    let mut part = ImportPart::new();
    IMPORTED.for_each(|n| part.push(&id(n), &payload(n).to_string(), &vector(n, DIM)));
    let staged = cloud.fetch("POST /v1/regions/north/parts", part.finish()).await?;
    let staged: serde_json::Value = serde_json::from_slice(&staged)?;
    cloud.call("POST /v1/regions/north/import", json!({"parts": [staged["part"]]})).await.map(drop)
}

/// Writes records, and publishes them.
async fn upsert(
    cloud: &Cloud,
    region: &str,
    numbers: impl IntoIterator<Item = u64>,
    dim: usize,
) -> Result<()> {
    let record = |n| json!({"id": id(n), "vector": vector(n, dim), "payload": payload(n)});
    let records: Vec<_> = numbers.into_iter().map(record).collect();
    cloud.call(&format!("POST /v1/regions/{region}/changes"), json!({"upsert": records})).await?;
    cloud.fetch(&format!("GET /v1/regions/{region}"), "").await.map(drop)
}

async fn bundle(cloud: &Cloud) -> Result<bytes::Bytes> {
    cloud.fetch("GET /v1/regions/north/bundle", "").await
}

async fn enroll(cloud: &Cloud, regions: &[&str]) -> Result<String> {
    let devices = json!({"devices": [{"name": "tablet", "regions": regions}]});
    let answer = cloud.call("POST /v1/devices", devices).await?;
    Ok(answer["tokens"][0].as_str().context("no token came")?.into())
}

fn add(tablet: &Engine, numbers: impl Iterator<Item = u64>) -> Result<()> {
    for n in numbers {
        let (vector, key, payload) = (vector(n, DIM), n.to_string(), payload(n).to_string());
        tablet.add(&[Capture::new(&vector).key(&key).payload(&payload)])?;
    }
    Ok(())
}
