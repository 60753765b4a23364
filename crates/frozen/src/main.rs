//! Plays the stories with this build, and writes what they leave to a new folder:
//! `cargo run -p cellsync-frozen -- DIR`.

mod collected;
mod dated;
mod lent;
mod owed;
mod recovery;
mod reviewed;
mod steps;
mod upgraded;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use cellsync::SyncOptions;
use cellsync_cloud::{PublishTuning, Tuning};
use cellsync_frozen::story::*;
use cellsync_frozen::{Cloud, Files, Recorder, open_tablet, write_files};
use serde_json::json;

use steps::*;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let out = PathBuf::from(std::env::args_os().nth(1).context("name a new folder")?);
    fs::create_dir(&out).with_context(|| format!("cannot create {}", out.display()))?;
    let (token, tablet, store) = play(&out).await?;
    fs::write(out.join("tablet.token"), &token)?;
    write_files(&out.join("tablet"), &tablet)?;
    write_files(&out.join("store"), &store)?;

    let (tablet, link, _dir) = reopen(&tablet, &token, &Cloud::start(store, tuning(), 2).await?)?;
    tablet.sync(SyncOptions::default()).await?;
    write_json(&out.join("sync.json"), &link.exchanges())?;

    for (name, numbers) in [("paged", PAGED), ("calibrated", CALIBRATED)] {
        let (cloud, dir) =
            (Cloud::start(Files::new(), Tuning::default(), 3).await?, tempfile::tempdir()?);
        upsert(&cloud, "north", numbers, DIM).await?;
        let token = enroll(&cloud, "tablet", &["north"]).await?;
        let tablet = open_tablet(dir.path(), &token, Arc::new(Recorder::to(cloud)), 101)?;
        tablet.sync(SyncOptions::default()).await?;
        while tablet.maintain()? {}
        fs::write(out.join(format!("{name}.token")), token)?;
        write_files(&out.join(name), &crash(tablet, dir.path())?)?;
    }

    for (metric, dtype, dim) in OTHER_COLLECTIONS {
        let cloud = Cloud::start(Files::new(), tuning(), 3).await?;
        cloud
            .call("PUT /v1/collection", json!({"dim": dim, "metric": metric, "dtype": dtype}))
            .await?;
        upsert(&cloud, "north", SMALL, dim).await?;
        fs::write(
            out.join(format!("{metric}.token")),
            enroll(&cloud, "tablet", &["north"]).await?,
        )?;
        fs::write(out.join(format!("{metric}.bundle")), bundle(&cloud).await?)?;
    }
    dated::play(&out.join("dated")).await?;
    lent::play(&out.join("lent")).await?;
    owed::play_outage(&out.join("outage")).await?;
    owed::play_move(&out.join("moved")).await?;
    recovery::play(&out.join("recovery")).await?;
    reviewed::play(&out.join("reviewed")).await?;
    collected::play(&out.join("collected")).await?;
    upgraded::play(&out.join("upgraded")).await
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

    let (token, dir) = (enroll(&cloud, "tablet", &["north", "south"]).await?, tempfile::tempdir()?);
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
