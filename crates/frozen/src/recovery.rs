//! Plays the [story of a restore](cellsync_frozen::story::recovery).

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync::SyncOptions;
use cellsync_cloud::Tuning;
use cellsync_frozen::story::recovery::*;
use cellsync_frozen::story::{DIM, id, payload};
use cellsync_frozen::{Cloud, Files, Recorder, open_tablet, write_files};
use serde_json::{Value, json};

use crate::steps::*;

const CHANGES: &str = "POST /v1/regions/north/changes";

pub async fn play(out: &Path) -> Result<()> {
    fs::create_dir(out)?;
    let tuning =
        || Tuning { checkpoint_slots: 8, shared_upload_bytes: 4 << 10, ..Default::default() };
    let cloud = Cloud::start(Files::new(), tuning(), 11).await?;
    cloud.call("PUT /v1/collection", json!({"dim": DIM, "captures": "hold"})).await?;
    cloud.call("POST /v1/keys", json!({"role": "admin", "name": "desk"})).await?;
    import(&cloud).await?;
    for name in ["retired", "tablet"] {
        let token = enroll(&cloud, "tablet", &["north"]).await?;
        fs::write(out.join(format!("{name}.token")), token)?;
    }
    for name in ["wiped", "newcomer"] {
        fs::write(out.join(format!("{name}.token")), enroll(&cloud, name, &["north"]).await?)?;
    }

    let (token, dir) = (fs::read_to_string(out.join("tablet.token"))?, tempfile::tempdir()?);
    let open = |cloud: &Cloud, seed| {
        open_tablet(dir.path(), &token, Arc::new(Recorder::to(cloud.clone())), seed)
    };
    let tablet = open(&cloud, 12)?;
    add(&tablet, STORED)?;
    tablet.sync(SyncOptions::default()).await?;
    let backup = cloud.objects().await?;
    ensure!(backup.keys().any(|name| name.starts_with("uploads/")), "no upload was stored");

    add(&tablet, SENT_AGAIN)?;
    cloud.call(CHANGES, json!({"delete": Vec::from_iter(DELETED.map(id))})).await?;
    write_and_undo(&cloud, UNDONE).await?;
    cloud.call("DELETE /v1/devices/wiped?wipe=true", json!({})).await?;
    tablet.sync(SyncOptions::default()).await?;
    drop(tablet);
    let lost = cloud.stop().await?;
    write_files(&out.join("backup"), &backup)?;
    write_files(&out.join("lost"), &lost)?;

    let cloud = Cloud::start(backup, tuning(), 13).await?;
    cloud.restore_after(lost).await?;
    let tablet = open(&cloud, 14)?;
    tablet.sync(SyncOptions::default()).await?;
    write_and_undo(&cloud, UNDONE).await?;
    cloud.call("POST /v1/regions/north/promote", json!({"ids": [id(PROMOTED)]})).await?;
    let patch = |payload: Value| json!({"patch": [{"id": id(DELETED.end), "payload": payload}]});
    cloud.call(CHANGES, patch(json!("patched"))).await?;
    let before_last = cloud.call(CHANGES, patch(payload(DELETED.end))).await?;
    fs::write(out.join("before-last.json"), before_last.to_string())?;
    let page = cloud.call("GET /v1/regions/north/captures?limit=8", json!({})).await?;
    fs::write(out.join("feed.cursor"), page["next"].as_str().context("no cursor came")?)?;
    cloud.call("POST /v1/regions/north/captures/ack", json!({"cursor": page["next"]})).await?;
    upsert(&cloud, "gone", UNDONE, DIM).await?;
    cloud.call("DELETE /v1/regions/gone", json!({})).await?;
    tablet.sync(SyncOptions::default()).await?;
    while tablet.maintain()? {}
    drop(tablet);

    upsert(&cloud, "north", LAST, DIM).await?;
    for (name, dir) in [("tablet", dir), ("newcomer", tempfile::tempdir()?)] {
        let token = fs::read_to_string(out.join(format!("{name}.token")))?;
        let link = Arc::new(Fading(Recorder::to(cloud.clone())));
        let tablet = open_tablet(dir.path(), &token, link, 15)?;
        let synced = tablet.sync(SyncOptions::within(Duration::from_secs(20))).await;
        ensure!(synced.is_err(), "the download was not cut");
        write_files(&out.join(name), &crash(tablet, dir.path())?)?;
    }
    write_files(&out.join("store"), &cloud.stop().await?)
}
