//! Plays the [story of a lent tablet](cellsync_frozen::story::lent).

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use cellsync::SyncOptions;
use cellsync_frozen::story::lent::*;
use cellsync_frozen::story::{DIM, id};
use cellsync_frozen::{Cloud, Files, Recorder, objects_of, open_tablet, write_files};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use serde_json::json;

use crate::steps::*;

const REASSIGN: &str = "PUT /v1/devices/tablet";

pub async fn play(out: &Path) -> Result<()> {
    fs::create_dir(out)?;
    let cloud = Cloud::start(Files::new(), tuning(), 31).await?;
    cloud.call("PUT /v1/regions/north", json!({"captures": "hold"})).await?;
    upsert(&cloud, "north", NORTH, DIM).await?;
    let token = enroll(&cloud, "tablet", &["north"]).await?;
    cloud.call("POST /v1/restore", json!({"accept_loss": true})).await?;
    let (snapshot, backup) = (cloud.objects().await?, Arc::new(InMemory::new()));
    cloud.back_up(backup.clone()).await?;

    let dir = tempfile::tempdir()?;
    let tablet = open_tablet(dir.path(), &token, Arc::new(Recorder::to(cloud.clone())), 32)?;
    add(&tablet, HELD)?;
    tablet.sync(SyncOptions::default()).await?;
    upsert(&cloud, "south", SOUTH, DIM).await?;
    cloud.call(REASSIGN, json!({"regions": ["south"]})).await?;
    tablet.sync(SyncOptions::default()).await?;
    add(&tablet, SHARED)?;
    tablet.sync(SyncOptions::default()).await?;
    cloud.back_up(backup.clone()).await?;

    add(&tablet, BACKLOG)?;
    while tablet.maintain()? {}
    tablet.delete(&DELETED.map(id))?;
    let pages = paged_searches().into_iter().map(|search| tablet.search(search));
    write_json(&out.join("cursors.json"), &pages.collect::<Result<Vec<_>, _>>()?)?;
    let folder = crash(tablet, dir.path())?;

    upsert(&cloud, "south", SOUTH_LATER, DIM).await?;
    cloud.call("POST /v1/retrain", json!({})).await?;
    let first = json!({"n": {"lt": NORTH.start + 5}});
    cloud.call(REASSIGN, json!({"regions": ["north", "south"], "first": first})).await?;
    write_files(&out.join("backup"), &interrupt_update(&cloud, backup).await?)?;
    let store = cloud.stop().await?;

    fs::write(out.join("tablet.token"), &token)?;
    write_files(&out.join("tablet"), &folder)?;
    write_files(&out.join("store"), &store)?;
    write_files(&out.join("closed"), &close(snapshot, &folder, &token).await?.stop().await?)?;

    let cloud = Cloud::start(store, tuning(), 33).await?;
    let (tablet, link, _dir) = reopen(&folder, &token, &cloud)?;
    tablet.sync(SyncOptions::default()).await?;
    write_json(&out.join("sync.json"), &link.exchanges())
}

/// Updates a `backup` until it has one more slot of `south`, and returns what it holds then.
async fn interrupt_update(cloud: &Cloud, backup: Arc<InMemory>) -> Result<Files> {
    let before = objects_of(&backup).await?;
    let is_new_slot =
        |name: &String| name.starts_with("regions/south/slots/") && !before.contains_key(name);
    let put_time = Duration::from_millis(100);
    let slowly = ThrottleConfig { wait_put_per_call: put_time, ..Default::default() };
    let mut update = Box::pin(cloud.back_up(Arc::new(ThrottledStore::new(backup.clone(), slowly))));
    while tokio::time::timeout(put_time / 2, &mut update).await.is_err() {
        let objects = objects_of(&backup).await?;
        if objects.keys().any(is_new_slot) {
            return Ok(objects);
        }
    }
    bail!("the update was not interrupted")
}
