//! Groups, pages, `like`, text and counts, of a region's records and a tablet's own captures together.

mod collisions;
mod counts;
mod groups;
mod like;
mod pages;
mod text;

use cellsync::{Capture, Found, SearchRequest};
use serde_json::{Value, json};

use crate::site::*;

const DIM: usize = 32;

#[derive(Clone)]
struct Given {
    id: String,
    vector: Vec<f32>,
    payload: Value,
}

fn given(number: u64, payload: Value) -> Given {
    Given { id: number.to_string(), vector: vector(number, DIM), payload }
}

/// A vector that is near that of `asset`, and the nearer the smaller `spread` is.
fn frame(asset: u64, number: u64, spread: f32) -> Vec<f32> {
    let noise = vector(1 << 40 | number, DIM);
    vector(asset, DIM).iter().zip(noise).map(|(value, noise)| value + spread * noise).collect()
}

async fn upsert(site: &Site, region: &str, records: &[Given]) {
    let json = |it: &Given| json!({"id": it.id, "vector": it.vector, "payload": it.payload});
    let changes = json!({"upsert": Vec::from_iter(records.iter().map(json))});
    site.call("POST", &format!("regions/{region}/changes"), changes).await;
}

/// A cloud whose region `a` has `records`, and a tablet that is in step with it.
async fn synced(records: &[Given]) -> (Site, Tablet) {
    let site = Site::with_dim("share", DIM).await;
    upsert(&site, "a", records).await;
    let tablet = site.tablet_of(&["a"]).await;
    tablet.sync().await;
    (site, tablet)
}

/// Adds a capture, and returns it with its id.
fn capture(tablet: &Tablet, record: Given) -> Given {
    let payload = record.payload.to_string();
    let capture = Capture::new(&record.vector).key(&record.id).payload(&payload);
    Given { id: tablet.engine.add(&[capture]).unwrap().remove(0), ..record }
}

fn try_search(tablet: &Tablet, request: &Value) -> cellsync::Result<Found> {
    tablet.engine.search(serde_json::from_str::<SearchRequest>(&request.to_string()).unwrap())
}

fn search(tablet: &Tablet, request: &Value) -> Found {
    try_search(tablet, request).unwrap()
}

/// The answers of region `a` on a node that has to scan the store, and on one that has a replica.
async fn search_cloud(site: &mut Site, request: &Value) -> [Found; 2] {
    site.restart_node().await;
    let scanned = site.call("POST", "regions/a/search", request.clone()).await;
    tokio::time::sleep(SECOND).await;
    let indexed = site.call("POST", "regions/a/search", request.clone()).await;
    [scanned, indexed].map(|found| serde_json::from_str(&found.to_string()).unwrap())
}

fn ids(found: &Found) -> Vec<&str> {
    found.hits.iter().map(|hit| hit.id.as_str()).collect()
}

/// The records in the order of an exact search.
fn ranked<'a>(records: &'a [Given], query: &[f32]) -> Vec<&'a Given> {
    let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
    let cosine = |it: &Given| dot(&it.vector, query) / dot(&it.vector, &it.vector).sqrt();
    let mut scored = Vec::from_iter(records.iter().map(|record| (cosine(record), record)));
    scored.sort_by(|a, b| b.0.total_cmp(&a.0));
    scored.into_iter().map(|(_, record)| record).collect()
}

/// How many of the `exact` hits were found.
fn overlap(found: &Found, exact: &[&Given]) -> usize {
    exact.iter().filter(|record| ids(found).contains(&record.id.as_str())).count()
}
