//! The steps that the stories are played with.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellsync::{Body, Capture, Engine, SyncOptions, Transport};
use cellsync_cloud::ImportPart;
use cellsync_frozen::story::*;
use cellsync_frozen::{Cloud, Files, Recorder, open_tablet, read_files, write_files};
use futures::{StreamExt, TryStreamExt, stream};
use http::{Request, Response};
use serde::Serialize;
use serde_json::json;
use tempfile::TempDir;

/// The folder that a tablet leaves, less its reserves, which hold nothing and are made again.
pub fn crash(tablet: Engine, dir: &Path) -> Result<Files> {
    drop(tablet);
    let mut folder = read_files(dir)?;
    folder.retain(|name, _| !name.ends_with("reserve") && !name.starts_with("reserve-names/"));
    Ok(folder)
}

/// A tablet on a copy of a `folder`, and its link to the `cloud`.
pub fn reopen(
    folder: &Files,
    token: &str,
    cloud: &Cloud,
) -> Result<(Engine, Arc<Recorder>, TempDir)> {
    let (link, dir) = (Arc::new(Recorder::to(cloud.clone())), tempfile::tempdir()?);
    write_files(dir.path(), folder)?;
    Ok((open_tablet(dir.path(), token, link.clone(), 100)?, link, dir))
}

/// A cloud on a `snapshot`, once a tablet that knows of later writes has tried to sync with it.
pub async fn close(snapshot: Files, folder: &Files, token: &str) -> Result<Cloud> {
    let cloud = Cloud::start(snapshot, lent::tuning(), 34).await?;
    let (tablet, _, _dir) = reopen(folder, token, &cloud)?;
    let outcome = tablet.sync(SyncOptions::within(Duration::from_secs(60))).await;
    ensure!(outcome.is_err(), "the cloud stayed open");
    Ok(cloud)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(fs::write(path, serde_json::to_string_pretty(value)? + "\n")?)
}

pub async fn import(cloud: &Cloud) -> Result<()> {
    let mut part = ImportPart::new();
    IMPORTED.for_each(|n| part.push(&id(n), &payload(n).to_string(), &vector(n, DIM)));
    let staged = cloud.fetch("POST /v1/regions/north/parts", part.finish()).await?;
    let staged: serde_json::Value = serde_json::from_slice(&staged)?;
    cloud.call("POST /v1/regions/north/import", json!({"parts": [staged["part"]]})).await.map(drop)
}

/// Writes records, and publishes them.
pub async fn upsert(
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

pub async fn bundle(cloud: &Cloud) -> Result<Bytes> {
    cloud.fetch("GET /v1/regions/north/bundle", "").await
}

/// A token, in place of any that the name had.
pub async fn enroll(cloud: &Cloud, name: &str, regions: &[&str]) -> Result<String> {
    let devices = json!({"devices": [{"name": name, "regions": regions, "replace": true}]});
    let answer = cloud.call("POST /v1/devices", devices).await?;
    Ok(answer["tokens"][0].as_str().context("no token came")?.into())
}

pub fn add(tablet: &Engine, numbers: impl Iterator<Item = u64>) -> Result<()> {
    for n in numbers {
        let (vector, key, payload) = (vector(n, DIM), n.to_string(), payload(n).to_string());
        tablet.add(&[Capture::new(&vector).key(&key).payload(&payload)])?;
    }
    Ok(())
}

/// Writes records to `north`, and rolls that back.
pub async fn write_and_undo(cloud: &Cloud, numbers: Range<u64>) -> Result<()> {
    let version = cloud.call("GET /v1/regions/north", json!({})).await?["version"].take();
    upsert(cloud, "north", numbers, DIM).await?;
    cloud.call("POST /v1/regions/north/rollback", json!({"version": version})).await.map(drop)
}

/// A link that carries the first half of a long reply, and never the rest.
#[derive(Debug)]
pub struct Fading(pub Recorder);

#[async_trait::async_trait]
impl Transport for Fading {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        let cut = || io::Error::from(io::ErrorKind::ConnectionReset);
        let is_long = |body: &[u8]| body.len() > 16 << 10;
        if self.0.exchanges().iter().any(|exchange| is_long(&exchange.reply_body)) {
            return Err(cut());
        }
        let (head, body) = self.0.send(request).await?.into_parts();
        let body = Bytes::from(body.try_collect::<Vec<_>>().await?.concat());
        let pieces = match is_long(&body) {
            true => vec![Ok(body.slice(..body.len() / 2)), Err(cut())],
            false => vec![Ok(body)],
        };
        Ok(Response::from_parts(head, stream::iter(pieces).boxed()))
    }
}
