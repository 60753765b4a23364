//! Plays the [story of a collection](cellsync_frozen::story::collected).

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use cellsync_cloud::Tuning;
use cellsync_frozen::story::collected::*;
use cellsync_frozen::story::{DIM, id};
use cellsync_frozen::{Cloud, Files, write_files};
use serde_json::json;

use crate::steps::*;

pub async fn play(out: &Path) -> Result<()> {
    let cloud = Cloud::start(Files::new(), Tuning::tiny(), 61).await?;
    upsert(&cloud, "north", KEPT.chain([ERASED]), DIM).await?;
    write_files(&out.join("backup"), &cloud.backup().await?)?;
    cloud.call("POST /v1/regions/north/changes", json!({"delete": [id(ERASED)]})).await?;
    cloud.work_for(Duration::from_secs(1500)).await;
    write_files(&out.join("store"), &cloud.stop().await?)
}
