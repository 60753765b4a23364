//! The office's and the tablets' requests about files. Any node answers them.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cellsync_admin::{
    CaptureMode, DeleteFiles, DeletedFiles, FileName, FilePage, MAX_FILE_BYTES, ShareFiles,
    SharedFiles, StoredFile,
};
use cellsync_protocol::files::{MAX_TABLET_FILE_BYTES, PIECE_BYTES, PieceHead, confirmation};
use cellsync_protocol::v2::codes;
use cellsync_protocol::{Digest, routes};
use cellsync_server::{ApiError, Json, Path, Query, read_body};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::auth::{Access, Need};
use super::download::check_reads;
use super::relay::MAX_SYNC_BYTES;
use super::replies::ReplyRoom;
use super::sync::reply;
use super::{Answer, RegionName, Shared, page_size, refuse};
use crate::Error;
use crate::file_store::{FILES_AT_ONCE, FileStore, Shelf};
use crate::node::Cloud;

/// For how long a tablet is asked to keep its files when a node has no time or room for them.
const BUSY_PAUSE_S: u32 = 30;

const _: () =
    assert!(MAX_TABLET_FILE_BYTES <= MAX_SYNC_BYTES, "a tablet's body must hold its file");

/// The store of files, if the node has one. Handlers take it as an extension.
#[derive(Clone)]
pub(super) struct Files(pub Option<Arc<FileStore>>);

impl Files {
    fn store(&self) -> Answer<&FileStore> {
        let cause = "this cloud keeps no files: start its nodes with --files";
        self.0.as_deref().ok_or_else(|| ApiError::new(StatusCode::CONFLICT, "no_file_store", cause))
    }

    /// The same for a write, which must never be confirmed into a place that other nodes don't have.
    async fn checked(&self, cloud: &Cloud) -> Answer<&FileStore> {
        let store = self.store()?;
        if store.is_the_clouds(&cloud.context).await.map_err(store_failed)? {
            return Ok(store);
        }
        let cause = "this node's --files is not the cloud's store of files: correct it, or mount its volume";
        tracing::warn!("{cause}");
        Err(ApiError::new(StatusCode::CONFLICT, "other_file_store", cause))
    }

    /// The same for any other call, which trusts the last check.
    async fn known(&self, cloud: &Cloud) -> Answer<&FileStore> {
        let store = self.store()?;
        if store.was_the_clouds() { Ok(store) } else { Box::pin(self.checked(cloud)).await }
    }

    /// The store for a tablet, whose files go behind other tablets' captures too.
    fn store_if_idle(&self, cloud: &Cloud) -> Answer<&FileStore> {
        let store = self.store()?;
        if cloud.is_busy() { Err(too_busy()) } else { Ok(store) }
    }
}

fn too_busy() -> ApiError {
    ApiError::overloaded("this node is too busy for files").retry_after(BUSY_PAUSE_S)
}

fn name_in(Path((_, name)): Path<(String, String)>) -> Answer<FileName> {
    name.parse().map_err(ApiError::invalid)
}

pub(super) async fn put(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    body: Body,
) -> Answer<Json<StoredFile>> {
    let (store, bytes) = (files.store()?, read_body(body, MAX_FILE_BYTES).await?);
    files.checked(&cloud).await?;
    match cloud.existing_region(access.control(), &region).await {
        // A tablet may be enrolled before its region has a record.
        Err(Error::NotFound(_)) if access.control().is_given_to_a_tablet(&region) => {}
        found => drop(found?),
    }
    let (name, bytes) = cloud.compute(|| (FileName::of(&bytes), bytes)).await;
    store.put(Shelf::Shared, &region, name, bytes).await?;
    Ok(Json(StoredFile { name }))
}

/// Like the calls below, it works for a region that has been deleted, whose files stay.
pub(super) async fn get(
    State(cloud): Shared,
    Extension(files): Extension<Files>,
    Extension(room): Extension<ReplyRoom>,
    RegionName(region): RegionName,
    path: Path<(String, String)>,
) -> Answer<Response> {
    let (store, name) = (files.known(&cloud).await?, name_in(path)?);
    // Only the office's own files are large, so this is the most that the read will hold.
    let shared_bytes = store.size(Shelf::Shared, &region, name).await?.unwrap_or(0);
    let _room = room.take((shared_bytes as usize).max(MAX_TABLET_FILE_BYTES))?;
    let missing = || ApiError::not_found(format!("there is no file {name} in {region}"));
    let bytes = store.get(&region, name).await?.ok_or_else(missing)?;
    // A browser must not run what a tablet has sent.
    let headers = [(CONTENT_TYPE, "application/octet-stream"), (X_CONTENT_TYPE_OPTIONS, "nosniff")];
    Ok((headers, bytes).into_response())
}

#[derive(Deserialize)]
pub(super) struct PageQuery {
    after: Option<FileName>,
    limit: Option<usize>,
}

pub(super) async fn list(
    State(cloud): Shared,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    Query(PageQuery { after, limit }): Query<PageQuery>,
) -> Answer<Json<FilePage>> {
    Ok(Json(files.known(&cloud).await?.page(&region, after, page_size(limit)?).await?))
}

pub(super) async fn share(
    State(cloud): Shared,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    Json(ShareFiles { mut names }): Json<ShareFiles>,
) -> Answer<Json<SharedFiles>> {
    let (store, mut seen) = (files.known(&cloud).await?, BTreeSet::new());
    names.retain(|&name| seen.insert(name));
    let outcomes = stream::iter(names.clone()).map(|name| store.share(&region, name));
    let outcomes: Vec<bool> = outcomes.buffered(FILES_AT_ONCE).try_collect().await?;
    let mut answer = SharedFiles::default();
    for (name, is_shared) in names.into_iter().zip(outcomes) {
        if is_shared { answer.shared.push(name) } else { answer.missing.push(name) }
    }
    Ok(Json(answer))
}

pub(super) async fn delete(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    Json(asked): Json<DeleteFiles>,
) -> Answer<Json<DeletedFiles>> {
    if asked.names.is_empty() == asked.before.is_none() {
        return Err(ApiError::invalid("give either some `names` or a time `before`"));
    }
    let deleted = files.known(&cloud).await?.delete(&region, &asked).await?;
    if !asked.dry_run {
        tracing::info!(region, deleted, by = access.account(), "deleted files");
    }
    Ok(Json(DeletedFiles { deleted }))
}

/// Counts the memory of a tablet's file before any of it is read.
pub(super) async fn admit_upload(
    State(cloud): Shared,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    request: Request,
    next: Next,
) -> Response {
    let declared = request.body().size_hint().exact().unwrap_or(u64::MAX);
    let bytes = declared.min(MAX_TABLET_FILE_BYTES as u64) as usize;
    let admit = |access: Access| {
        let uploads = &files.store_if_idle(&cloud)?.uploads;
        uploads.admit_for(&access.account(), &region, bytes).ok_or_else(too_busy)
    };
    match Box::pin(Access::likely(&cloud, Need::Token, request.headers())).await.and_then(admit) {
        Ok(_reservation) => next.run(request).await,
        Err(error) => refuse(request, error).await,
    }
}

/// Files may wait for any region that was ever the tablet's first, as captures may.
fn check_writes(access: &Access, region: &str) -> Answer<()> {
    let refusal =
        || ApiError::new(StatusCode::FORBIDDEN, codes::NOT_A_WRITE_REGION, routes::NEVER_FIRST);
    access.enrolment().writes(region).then_some(()).ok_or_else(refusal)
}

/// A reply to a tablet, whose body is made from the request's nonce.
fn answer(asked: &HeaderMap, body: impl FnOnce(&[u8]) -> Body) -> Response {
    let nonce = asked.get(routes::NONCE_HEADER).cloned().unwrap_or(HeaderValue::from_static(""));
    let reply = reply(body(nonce.as_bytes()));
    ([(routes::NONCE_HEADER, nonce)], [(CACHE_CONTROL, "no-store")], reply).into_response()
}

/// Says whether an upload would be taken now.
pub(super) async fn welcome(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    asked: HeaderMap,
) -> Answer<Response> {
    let store = files.store_if_idle(&cloud)?;
    check_writes(&access, &region)?;
    if !store.uploads.has_room_for(&access.account(), &region) {
        return Err(too_busy());
    }
    // It also finds an outage of the store, before that costs the tablet a whole file.
    files.checked(&cloud).await?;
    Ok(answer(&asked, |_| Body::empty()))
}

fn store_failed(error: Error) -> ApiError {
    tracing::warn!(%error, "the store of files failed");
    ApiError::unavailable("the store of files failed: see the node's log").retry_after(2)
}

#[derive(Deserialize)]
pub(super) struct UploadQuery {
    #[serde(default)]
    hold: bool,
}

#[expect(clippy::too_many_arguments, reason = "they are extractors")]
pub(super) async fn upload(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    path: Path<(String, String)>,
    Query(UploadQuery { hold }): Query<UploadQuery>,
    asked: HeaderMap,
    body: Body,
) -> Answer<Response> {
    let (store, name) = (files.store()?, name_in(path)?);
    check_writes(&access, &region)?;
    let bytes = read_body(body, MAX_TABLET_FILE_BYTES).await?;
    if FileName::of(&bytes) != name {
        // Not a 400, which would last: the link has altered it, and the next try may do better.
        return Err(ApiError::new(
            StatusCode::REQUEST_TIMEOUT,
            "altered",
            "the file has another hash",
        ));
    }
    let mode = match cloud.existing_region(access.control(), &region).await {
        // Its first capture would make it so.
        Err(Error::NotFound(_)) if access.enrolment().reads(&region) => {
            access.control().default_captures.unwrap_or_default()
        }
        // It may have been deleted, and have held its captures.
        Err(Error::NotFound(_)) => CaptureMode::Hold,
        found => found?.state.mode,
    };
    let shelf = if mode == CaptureMode::Share && !hold { Shelf::Shared } else { Shelf::Inbox };
    files.checked(&cloud).await?;
    store.put(shelf, &region, name, bytes).await.map_err(store_failed)?;
    Ok(answer(&asked, |nonce| confirmation(name, nonce).0.to_vec().into()))
}

#[derive(Deserialize)]
pub(super) struct PieceQuery {
    offset: u64,
    limit: u64,
}

pub(super) async fn piece(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    path: Path<(String, String)>,
    Query(PieceQuery { offset, limit }): Query<PieceQuery>,
    asked: HeaderMap,
) -> Answer<Response> {
    let (store, name) = (files.store_if_idle(&cloud)?, name_in(path)?);
    check_reads(&cloud, &access, &region).await?;
    files.known(&cloud).await?;
    let (device, limit) = (&access.device, limit.min(PIECE_BYTES));
    if !store.downloads.budget.has_room_for(device, &region) {
        return Err(too_busy());
    }
    let found = store.piece(&region, name, offset, limit).await.map_err(store_failed)?;
    let (file_bytes, bytes) = found.unzip();
    let bytes = bytes.unwrap_or_default();
    let bytes = store.downloads.hold(device, &region, Digest::of(&bytes), bytes);
    let bytes = bytes.ok_or_else(too_busy)?;
    Ok(answer(&asked, |nonce| {
        let parts = [PieceHead { file_bytes }.seal(nonce).into(), bytes];
        Body::from_stream(stream::iter(parts).map(Ok::<_, std::convert::Infallible>))
    }))
}
