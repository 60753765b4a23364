//! Plays the [story of a tablet with a fast calendar](cellsync_frozen::story::dated).

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellsync::SyncOptions;
use cellsync_cloud::Tuning;
use cellsync_frozen::story::dated::*;
use cellsync_frozen::story::{DIM, id};
use cellsync_frozen::{Cloud, Files, Recorder, open_tablet_on, write_files};
use cellsync_host::{Clock, Host, RealDisk};
use serde_json::json;

use crate::steps::*;

#[derive(Debug)]
struct DayAhead(Arc<dyn Clock>);

impl Clock for DayAhead {
    fn unix_ms(&self) -> u64 {
        self.0.unix_ms() + 24 * 3_600_000
    }
}

pub async fn play(out: &Path) -> Result<()> {
    fs::create_dir(out)?;
    let cloud = Cloud::start(Files::new(), Tuning::default(), 41).await?;
    cloud.call("PUT /v1/regions/north", json!({"captures": "hold"})).await?;
    upsert(&cloud, "north", NORTH, DIM).await?;
    let token = enroll(&cloud, "tablet", &["north"]).await?;
    fs::write(out.join("spare.token"), enroll(&cloud, "spare", &["north"]).await?)?;

    let dir = tempfile::tempdir()?;
    let open = |cloud: &Cloud, seed| {
        let host = Host::simulated(Arc::new(RealDisk), seed);
        let host = Host { clock: Arc::new(DayAhead(host.clock.clone())), ..host };
        open_tablet_on(host, dir.path(), &token, Arc::new(Recorder::to(cloud.clone())))
    };
    let tablet = open(&cloud, 42)?;
    add(&tablet, KEPT)?;
    tablet.sync(SyncOptions::default()).await?;
    let snapshot = cloud.objects().await?;
    add(&tablet, RESENT)?;
    tablet.sync(SyncOptions::default()).await?;

    let closed = close(snapshot.clone(), &crash(tablet, dir.path())?, &token).await?;
    closed.call("DELETE /v1/devices/spare?wipe=true", json!({})).await?;
    write_files(&out.join("closed"), &closed.stop().await?)?;

    let cloud = Cloud::start(snapshot, Tuning::default(), 43).await?;
    // A node's simulated calendar begins anew, and the delete must be later than the capture.
    tokio::time::sleep(Duration::from_secs(600)).await;
    let delete = json!({"delete": [id(DELETED_IN_SNAPSHOT)]});
    cloud.call("POST /v1/regions/north/changes", delete).await?;
    cloud.call("POST /v1/restore", json!({"accept_loss": true})).await?;
    // The log notes that this tablet, of which it had never heard, has had a write at the restore's floor.
    cloud.call("POST /v1/regions/north/changes", json!({"delete": ["spare/absent"]})).await?;
    open(&cloud, 44)?.sync(SyncOptions::default()).await?;

    let tablet = open(&cloud, 45)?;
    add(&tablet, BACKLOG)?;
    _ = tablet.sync(SyncOptions { max_bytes: Some(12_000), ..Default::default() }).await;
    let pending = tablet.status().pending as usize;
    ensure!((1..BACKLOG.count()).contains(&pending), "{pending} writes are pending");
    fs::write(out.join("tablet.token"), &token)?;
    write_files(&out.join("tablet"), &crash(tablet, dir.path())?)?;
    write_files(&out.join("store"), &cloud.stop().await?)
}
