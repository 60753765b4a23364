//! Plays the [story of an upgraded folder](cellsync_frozen::story::upgraded).

use std::path::Path;

use anyhow::Result;
use cellsync::SyncOptions;
use cellsync_frozen::story::upgraded::*;
use cellsync_frozen::{Cloud, read_files, write_files};

use crate::steps::*;

pub async fn play(out: &Path) -> Result<()> {
    let origin = Path::new(env!("CARGO_MANIFEST_DIR")).join(ORIGIN);
    let token = std::fs::read_to_string(origin.join("tablet.token"))?;
    let cloud = Cloud::start(read_files(&origin.join("store"))?, Default::default(), 71).await?;
    let mut folder = read_files(&origin.join("tablet"))?;
    drop_adds(&mut folder, 0);
    let (tablet, _, dir) = reopen(&folder, &token, &cloud)?;
    while tablet.maintain()? {}
    write_files(&out.join("tablet"), &crash(tablet, dir.path())?)?;

    let (tablet, link, _dir) = reopen(&folder, &token, &cloud)?;
    tablet.sync(SyncOptions::default()).await?;
    let mut exchanges = link.exchanges();
    exchanges.retain(|exchange| exchange.path.ends_with("/doubts"));
    write_json(&out.join("sync.json"), &exchanges)
}
