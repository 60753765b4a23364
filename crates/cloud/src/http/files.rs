//! The office's and the tablets' requests about files. Any node answers them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cellsync_admin::{
    Action, CaptureMode, DeleteFiles, DeletedFiles, FileName, FilePage, MAX_FILE_BYTES, ShareFiles,
    SharedFiles, StoredFile,
};
use cellsync_protocol::files::{
    DROPPED_HEADER, MAX_TABLET_FILE_BYTES, PIECE_BYTES, PieceHead, confirmation,
};
use cellsync_protocol::v2::codes;
use cellsync_protocol::{Digest, routes};
use cellsync_region::KeyId;
use cellsync_server::{ApiError, Json, Path, Query, read_body};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::auth::{Access, Need};
use super::download::check_reads;
use super::relay::MAX_SYNC_BYTES;
use super::replies::ReplyRoom;
use super::sync::reply;
use super::{Answer, RegionName, Shared, page_size, refuse, request_id};
use crate::Error;
use crate::audit::Event;
use crate::file_store::{FileStore, RegionFiles, Shelf, Upload, Writer};
use crate::node::Cloud;

/// For how long a tablet is asked to keep its files when a node has no time or room for them.
const BUSY_PAUSE_S: u32 = 30;
/// How many of a request's names its entry in the audit spells out.
const AUDITED_NAMES: usize = 100;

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

    /// A region's files, unless this node has another place than the others.
    async fn of_region<'a>(&'a self, cloud: &Cloud, region: &'a str) -> Answer<RegionFiles<'a>> {
        let found = self.store()?.of_region(cloud, region).await.map_err(store_failed)?;
        found.ok_or_else(|| {
            let cause = "this node's --files is not the cloud's store of files: correct it, or mount \
                         its volume";
            tracing::warn!("{cause}");
            ApiError::new(StatusCode::CONFLICT, "other_file_store", cause)
        })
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

/// Who asks for an office's write, and the name that its repeats share.
pub(super) struct Asker {
    cloud: Arc<Cloud>,
    access: Access,
    headers: HeaderMap,
    uri: Uri,
}

impl FromRequestParts<Arc<Cloud>> for Asker {
    type Rejection = Infallible;

    async fn from_request_parts(
        parts: &mut Parts,
        cloud: &Arc<Cloud>,
    ) -> Result<Asker, Infallible> {
        let access = parts.extensions.get::<Access>().expect("the route is guarded").clone();
        Ok(Asker {
            cloud: cloud.clone(),
            access,
            headers: parts.headers.clone(),
            uri: parts.uri.clone(),
        })
    }
}

impl Asker {
    fn request(&self, asked: &impl Serialize) -> Digest {
        let body = serde_json::to_vec(asked).expect("it came as JSON, or is a name");
        request_id(&self.cloud, &self.headers, &self.uri, &body)
    }

    /// Does `write`, and sees to its entry in the audit.
    async fn audited<T>(
        &self,
        request: Digest,
        region: &str,
        subject: String,
        write: impl Future<Output = crate::Result<T>>,
    ) -> crate::Result<T> {
        let event = event(&self.cloud, self.access.author(Action::Change).key, region, subject);
        self.cloud.audit.noted(request, event, Box::pin(write)).await
    }
}

/// An entry of the audit. Its `subject` says what was done, as the nodes and clients of release 0.5.0
/// fail on an action that they don't know.
fn event(cloud: &Cloud, key: KeyId, region: &str, subject: String) -> Event {
    let (at, region, subject) = (cloud.context.now(), Some(region.into()), Some(subject));
    Event { at, key, action: Action::Change, region, subject, other_regions: Vec::new() }
}

/// How the audit gives some names.
fn audited_names(names: &[FileName]) -> String {
    let (first, rest) = names.split_at(names.len().min(AUDITED_NAMES));
    let more = (!rest.is_empty()).then(|| format!("and {} more", rest.len()));
    Vec::from_iter(first.iter().map(FileName::to_string).chain(more)).join(" ")
}

pub(super) async fn put(
    asker: Asker,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    body: Body,
) -> Answer<Json<StoredFile>> {
    let (cloud, control) = (&asker.cloud, asker.access.control());
    files.store()?;
    let bytes = read_body(body, MAX_FILE_BYTES).await?;
    let files = files.of_region(cloud, &region).await?;
    match cloud.existing_region(control, &region).await {
        // A tablet may be enrolled before its region has a record.
        Err(Error::NotFound(_)) if control.is_given_to_a_tablet(&region) => {}
        found => drop(found?),
    }
    let (name, bytes) = cloud.compute(|| (FileName::of(&bytes), bytes)).await;
    let writer = Writer::new(cloud, Some(asker.request(&name)));
    Box::pin(files.put(&writer, name, bytes)).await?;
    files.check_place().await?;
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
    let (files, name) = (files.of_region(&cloud, &region).await?, name_in(path)?);
    let found = files.find(name).await?;
    let shared_bytes = found.shared_bytes().await?.unwrap_or(0);
    let _room = room.take((shared_bytes as usize).max(MAX_TABLET_FILE_BYTES))?;
    let missing = || ApiError::not_found(format!("there is no file {name} in {region}"));
    let bytes = found.bytes().await?.ok_or_else(missing)?;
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
    Ok(Json(files.of_region(&cloud, &region).await?.page(after, page_size(limit)?).await?))
}

pub(super) async fn share(
    asker: Asker,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    Json(ShareFiles { mut names }): Json<ShareFiles>,
) -> Answer<Json<SharedFiles>> {
    let (files, mut seen) = (files.of_region(&asker.cloud, &region).await?, BTreeSet::new());
    names.retain(|&name| seen.insert(name));
    let (request, subject) =
        (asker.request(&names), format!("share_files: {}", audited_names(&names)));
    let writer = Writer::new(&asker.cloud, Some(request));
    let share = files.share(&writer, names);
    let answer = asker.audited(request, &region, subject, share).await?;
    files.check_place().await?;
    Ok(Json(answer))
}

pub(super) async fn delete(
    asker: Asker,
    Extension(files): Extension<Files>,
    RegionName(region): RegionName,
    Json(asked): Json<DeleteFiles>,
) -> Answer<Json<DeletedFiles>> {
    let which = match (&asked.names[..], asked.older_than_s, asked.before) {
        (names @ [_, ..], None, None) => audited_names(names),
        ([], Some(age), None) => format!("older than {age} s"),
        ([], None, Some(before)) => format!("before {}", before.to_rfc3339()),
        _ => {
            let cause = "give either some `names`, an age `older_than_s` or a time `before`";
            return Err(ApiError::invalid(cause));
        }
    };
    if asked.after.is_some() && !(asked.paged && asked.names.is_empty()) {
        return Err(ApiError::invalid("only a delete by age that is `paged` takes `after`"));
    }
    let (files, request) = (files.of_region(&asker.cloud, &region).await?, asker.request(&asked));
    let writer = Writer::new(&asker.cloud, Some(request));
    let delete = files.delete(&writer, &asked);
    if asked.dry_run {
        return Ok(Json(Box::pin(delete).await?));
    }
    let exception = if asked.keep_shared { ", unless shared" } else { "" };
    let subject = format!("delete_files: {which}{exception}");
    let answer = asker.audited(request, &region, subject, delete).await?;
    files.check_place().await?;
    tracing::info!(region, answer.deleted, by = asker.access.account(), "deleted files");
    Ok(Json(answer))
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
    files.of_region(&cloud, &region).await?.check_takes_files().await.map_err(store_failed)?;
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
    files.store()?;
    let name = name_in(path)?;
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
    let (files, device) = (files.of_region(&cloud, &region).await?, &access.device);
    let store = async {
        let upload = files.upload(&Writer::new(&cloud, None), shelf, name, bytes).await?;
        files.check_place().await.map(|()| upload)
    };
    let upload = Box::pin(store).await.map_err(|error| {
        tracing::warn!(device, region, "a tablet's file could not be stored");
        store_failed(error)
    })?;
    let mut reply = answer(&asked, |nonce| confirmation(name, nonce).0.to_vec().into());
    if let Upload::Dropped(delete) = upload {
        let subject = format!("drop_file: {name} from {device}");
        let request = Digest::of_value(&(&region, &subject, delete));
        let event = event(&cloud, KeyId::default(), &region, subject);
        Box::pin(cloud.audit.noted(request, event, async { Ok(()) })).await?;
        reply.headers_mut().insert(DROPPED_HEADER, HeaderValue::from_static("1"));
    }
    Ok(reply)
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
    let files = files.of_region(&cloud, &region).await?;
    let (device, limit) = (&access.device, limit.min(PIECE_BYTES));
    if !store.downloads.budget.has_room_for(device, &region) {
        return Err(too_busy());
    }
    let found = files.piece(name, offset, limit).await.map_err(store_failed)?;
    // A tablet asks for no bytes of a file that it has.
    let is_deleted =
        limit == 0 && found.is_none() && files.is_deleted(name).await.map_err(store_failed)?;
    let (file_bytes, bytes) = found.unzip();
    let bytes = bytes.unwrap_or_default();
    let bytes = store.downloads.hold(device, &region, Digest::of(&bytes), bytes);
    let bytes = bytes.ok_or_else(too_busy)?;
    let mut reply = answer(&asked, |nonce| {
        let parts = [PieceHead { file_bytes }.seal(nonce).into(), bytes];
        Body::from_stream(stream::iter(parts).map(Ok::<_, Infallible>))
    });
    if is_deleted {
        reply.headers_mut().insert(DROPPED_HEADER, HeaderValue::from_static("1"));
    }
    Ok(reply)
}
