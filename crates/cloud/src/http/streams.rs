//! Whole regions out, as exports and bundles.
//!
//! A task makes each stream, and passes it on in small chunks. So a reader that takes nothing
//! holds only a few chunks of the node's memory.

use std::io::ErrorKind;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_admin::{
    BUNDLE_TYPE, CHECKED_END_HEADER, EXPORT_TYPE, LAYOUT_HEADER, ListedRecord, Record,
    VERSION_HEADER, stream_end,
};
use cellsync_protocol::{Digest, exported_payload};
use cellsync_publisher::{Published, replica_error};
use cellsync_region::history::RawRecord;
use cellsync_replica::Bundle;
use cellsync_server::{ApiError, Query};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::Deserialize;
use tokio::sync::mpsc;

use super::auth::{Access, key_id};
use super::regions::existing;
use super::{Answer, RegionName, Shared};
use crate::node::{Cloud, Served};
use crate::{Error, Result};

/// How many streams a node makes at once. Each takes about 10 MB.
const MAX_STREAMS: usize = 24;
/// One key's share, which leaves some for the others.
const MAX_STREAMS_OF_KEY: usize = 16;
/// Places beyond those, each for a key that has no other stream. Slow readers may hold all the rest.
const SPARE_STREAMS: usize = 8;
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
pub(super) struct Columns {
    vectors: Option<bool>,
}

pub(super) async fn export(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Query(Columns { vectors }): Query<Columns>,
    headers: HeaderMap,
) -> Answer<Response> {
    let lines = match existing(&cloud, access.control(), &region)? {
        None => stream::empty().boxed(),
        Some(served) => {
            let version = caught_up(&served, &region).await?.manifest.version;
            let host = cloud.context.host.clone();
            let lines = move |records| {
                let host = host.clone();
                async move { host.offload(move || json_lines(records, vectors.unwrap_or(true))).await }
            };
            served.publication.clone().export_covering(version).and_then(lines).boxed()
        }
    };
    Ok(([(CONTENT_TYPE, EXPORT_TYPE)], send(&cloud, &headers, lines)?).into_response())
}

fn json_lines(records: Vec<RawRecord>, has_vectors: bool) -> Result<Bytes> {
    let mut lines = Vec::new();
    for record in records {
        let mut record = Record::from(record);
        record.payload.0 = exported_payload(&record.payload.0);
        let written = match has_vectors {
            true => serde_json::to_writer(&mut lines, &record),
            false => {
                let Record { id, payload, .. } = record;
                serde_json::to_writer(&mut lines, &ListedRecord { id, payload })
            }
        };
        written
            .map_err(|error| Error::damaged(format!("a stored payload is not JSON: {error}")))?;
        lines.push(b'\n');
    }
    Ok(lines.into())
}

/// Where a bundle's download was cut.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Resume {
    version: Option<u64>,
    #[serde(default)]
    offset: u64,
}

pub(super) async fn bundle(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Query(Resume { version, mut offset }): Query<Resume>,
    headers: HeaderMap,
) -> Answer<Response> {
    if cloud.context.store.is_drill().await? {
        return Err(ApiError::conflict(
            "this cloud is a drill's copy, and a tablet that took its bundle could never follow the \
             live one: make the bundle there",
        ));
    }
    let empty = || ApiError::conflict("the collection has no records yet");
    let served = existing(&cloud, access.control(), &region)?.ok_or_else(empty)?;
    // A backup may publish versions that the live cloud never has.
    if cloud.is_unrestored().await? {
        return Err(Error::unrestored().into());
    }
    // A closed cloud's newest versions may never be stored.
    cloud.check_open().await?;
    let newest = caught_up(&served, &region).await?.manifest;
    let manifest = match version {
        Some(version) => {
            served.log().check_version(&served.log().head().await?, version).await?;
            served.publication.manifest(version).await?
        }
        None if offset == 0 => newest,
        None => return Err(ApiError::invalid("an offset needs the version that it is in")),
    };
    let version = manifest.version;
    let collection = served.replay.collection.clone();
    let (origin, source) = (served.log().origin_of(version).await?, served.publication.clone());
    let sections = Bundle::sections(collection, region, manifest, origin, source);
    let mut sections = sections.map_err(replica_error).boxed();
    let head = sections.try_next().await?.unwrap_or_default();
    let layout = Digest::of(&head).to_string();
    // After the same head a version's bundle is the same bytes, so resuming is only skipping some.
    let rest = stream::iter([Ok(head)]).chain(sections).map_ok(move |section| {
        let skipped = offset.min(section.len() as u64);
        offset -= skipped;
        section.slice(skipped as usize..)
    });
    let version = [(VERSION_HEADER, version.to_string())];
    let described = [(CONTENT_TYPE.as_str(), BUNDLE_TYPE), (LAYOUT_HEADER, &layout)];
    Ok((described, version, send(&cloud, &headers, rest.boxed())?).into_response())
}

async fn caught_up(served: &Arc<Served>, region: &str) -> Answer<Published> {
    let (head, published) = served.catch_up().await?;
    match head.state.is_deleted() {
        true => Err(ApiError::not_found(format!("there is no region {region}"))),
        false => Ok(published),
    }
}

/// A reply of `content`, which breaks off if that fails, and else ends as the request asked.
fn send(
    cloud: &Cloud,
    asked: &HeaderMap,
    mut content: BoxStream<'static, Result<Bytes>>,
) -> Answer<Response> {
    let busy = || {
        ApiError::overloaded(format!(
            "this node is sending as many exports and bundles as it can: {MAX_STREAMS_OF_KEY} for \
             a key, or {MAX_STREAMS} in all"
        ))
    };
    let key = key_id(asked).to_string();
    let enter =
        |of_key, in_all| cloud.streams.enter(&key, of_key).zip(cloud.streams.enter("", in_all));
    let turn = enter(MAX_STREAMS_OF_KEY, MAX_STREAMS)
        .or_else(|| enter(1, MAX_STREAMS + SPARE_STREAMS))
        .ok_or_else(busy)?;
    let is_checked = asked.contains_key(CHECKED_END_HEADER);
    // `None` is the end. Without it the stream was cut.
    let (sender, receiver) = mpsc::channel::<Option<Bytes>>(2);
    cloud.context.spawn(async move {
        // The socket's delivery drops the reply of a reader that stalls.
        let pass = async |chunk| sender.send(chunk).await.ok();
        let all = async {
            let mut len = 0;
            while let Some(bytes) = content.next().await {
                let bytes =
                    bytes.inspect_err(|error| tracing::warn!(%error, "broke off a stream")).ok()?;
                // Copies, as a slice would pin the whole.
                for chunk in bytes.chunks(CHUNK_BYTES) {
                    pass(Some(Bytes::copy_from_slice(chunk))).await?;
                }
                len += bytes.len() as u64;
            }
            if is_checked {
                pass(Some(Bytes::copy_from_slice(&stream_end(len)))).await?;
            }
            pass(None).await
        };
        all.await;
        drop(turn);
    });
    let chunks = stream::try_unfold(receiver, |mut receiver| async move {
        let chunk = receiver.recv().await.ok_or(std::io::Error::from(ErrorKind::UnexpectedEof))?;
        Ok::<_, std::io::Error>(chunk.map(|chunk| (chunk, receiver)))
    });
    let confirmed = is_checked.then_some([(CHECKED_END_HEADER, "1")]);
    Ok((confirmed, Body::from_stream(chunks.fuse())).into_response())
}
