//! The routes.
//!
//! A search runs on the thread that read its request. Whatever may wait for the disk, or takes long
//! to parse, moves to another thread, so it never holds a search up.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use cellsync::{
    Capture, Counted, Device, ErrorKind, ListRequest, MAX_TABLET_FILE_BYTES, Page, Record, Status,
    SyncOptions, SyncRequest,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use cellsync_server::{
    ApiError, HitView, Json, Key, MAX_BODY_BYTES, MAX_SEARCH_BYTES, Path, Payload, Vector,
    check_no_fields, check_query, counted, discard, parse, parse_optional, parse_search, read_body,
    search_response, with_json_errors,
};

use crate::connections::Activity;

/// The most bytes that the bodies of all adds and deletes under way may take. Others wait, unread.
const WRITE_BYTES: u32 = MAX_BODY_BYTES as u32;
/// The least that a write counts for, which limits the number of threads that writes take.
const LEAST_WRITE_BYTES: u32 = WRITE_BYTES / 64;
/// What a write with no `Content-Length` counts for.
const UNDECLARED_WRITE_BYTES: u32 = WRITE_BYTES / 4;
const MAX_SYNC_BYTES: usize = 1 << 10;
/// How many files are read at once. Each may have 32 MiB.
const FILE_READS: usize = 4;

type Answer<T> = Result<Json<T>, ApiError>;

struct Local {
    device: Arc<Device>,
    key: Key,
    writes: Semaphore,
    file_reads: Semaphore,
}

/// The routes of a device that is open and ready. All but `/healthz` need `key`.
pub fn device_router(device: Arc<Device>, key: Key) -> Router {
    let routes = Router::new()
        .route("/healthz", get(async || Json(json!({"status": "ok"}))))
        .route("/v1/search", post(search))
        .route("/v1/list", post(list))
        .route("/v1/count", post(count))
        .route("/v1/add", post(add))
        .route("/v1/delete", post(delete))
        .route("/v1/sync", post(sync))
        .route("/v1/seed", post(seed))
        .route("/v1/status", get(status))
        .route("/v1/files", post(put_file))
        .route("/v1/files/want", post(want_files))
        .route("/v1/files/{name}", get(file))
        .route("/v1/records/{*id}", get(record));
    let writes = Semaphore::new(WRITE_BYTES as usize);
    with_json_errors(routes).with_state(Arc::new(Local {
        device,
        key,
        writes,
        file_reads: Semaphore::new(FILE_READS),
    }))
}

/// A request that carried the key, and no query parameter. It is an extractor because middleware
/// would add more to a search's time.
struct Allowed(Arc<Local>, Request);

impl FromRequest<Arc<Local>> for Allowed {
    type Rejection = ApiError;

    async fn from_request(request: Request, local: &Arc<Local>) -> Result<Self, ApiError> {
        Ok(Allowed(local.clone(), allow(local, request, "").await?))
    }
}

/// Checks a request's key, and that it has no query parameter but the `known`.
async fn allow(local: &Local, request: Request, known: &str) -> Result<Request, ApiError> {
    if let Err(error) =
        local.key.check(request.headers()).and_then(|()| check_query(request.uri(), known))
    {
        discard(request.into_body()).await;
        return Err(error);
    }
    if let Some(activity) = request.extensions().get::<Activity>() {
        activity.note_key();
    }
    Ok(request)
}

async fn search(Allowed(local, request): Allowed) -> Result<Response, ApiError> {
    let asked = parse_search(&read_body(request.into_body(), MAX_SEARCH_BYTES).await?)?;
    let found = local.device.search_with(asked).map_err(api_error)?;
    let hits = found.hits.iter().map(|hit| HitView {
        id: &hit.id,
        region: &hit.region,
        score: hit.score,
        payload: hit.payload.as_deref().unwrap_or_default(),
    });
    let took = Duration::from_micros(found.took_us);
    Ok(search_response(hits, &found.next, &found.versions, found.complete, took))
}

async fn list(Allowed(local, request): Allowed) -> Answer<Page> {
    let asked: ListRequest = parse(&read_body(request.into_body(), MAX_SEARCH_BYTES).await?)?;
    off_thread(&local, move |device| {
        asked.as_list().and_then(|list| device.list(list)).map_err(api_error)
    })
    .await
}

async fn count(Allowed(local, request): Allowed) -> Answer<Counted> {
    let asked = parse(&read_body(request.into_body(), MAX_SEARCH_BYTES).await?)?;
    off_thread(&local, move |device| device.count(asked).map_err(api_error)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Add {
    #[serde(deserialize_with = "counted")]
    records: Vec<NewRecord>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewRecord {
    vector: Vector,
    key: Option<String>,
    #[serde(default)]
    payload: Payload,
}

impl NewRecord {
    fn capture(&self) -> Capture<'_> {
        let payload = Some(self.payload.0.as_str()).filter(|text| !text.is_empty());
        Capture { vector: &self.vector.0, key: self.key.as_deref(), payload }
    }
}

async fn add(Allowed(local, request): Allowed) -> Answer<Value> {
    write(&local, request.into_body(), |device, Add { records }| {
        let captures: Vec<_> = records.iter().map(NewRecord::capture).collect();
        Ok(json!({"ids": device.add(&captures).map_err(api_error)?}))
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Delete {
    #[serde(deserialize_with = "counted")]
    ids: Vec<String>,
}

async fn delete(Allowed(local, request): Allowed) -> Answer<Value> {
    write(&local, request.into_body(), |device, Delete { ids }| {
        device.delete(&ids).map_err(api_error)?;
        Ok(json!({}))
    })
    .await
}

async fn write<T: DeserializeOwned + 'static>(
    local: &Local,
    body: Body,
    apply: fn(&Device, T) -> Result<Value, ApiError>,
) -> Answer<Value> {
    let declared = body.size_hint().exact().unwrap_or(UNDECLARED_WRITE_BYTES.into());
    let charge = declared.clamp(LEAST_WRITE_BYTES.into(), WRITE_BYTES.into()) as u32;
    let _turn = local.writes.acquire_many(charge).await.map_err(ApiError::internal)?;
    let body = read_body(body, MAX_BODY_BYTES).await?;
    off_thread(local, move |device| {
        let request = parse(&body)?;
        drop(body);
        apply(device, request)
    })
    .await
}

async fn off_thread<T: Send + 'static>(
    local: &Local,
    work: impl FnOnce(&Device) -> Result<T, ApiError> + Send + 'static,
) -> Answer<T> {
    let device = local.device.clone();
    // A task of its own turns a panic into an answer.
    tokio::spawn(cellsync_host::offload(move || work(&device)))
        .await
        .map_err(ApiError::internal)?
        .map(Json)
}

async fn sync(Allowed(local, request): Allowed) -> Answer<Status> {
    let asked: SyncRequest =
        parse_optional(&read_body(request.into_body(), MAX_SYNC_BYTES).await?)?;
    let options = asked.options().map_err(api_error)?;
    let outcome = match asked.files {
        true => local.device.sync_files_async(options).await,
        false => local.device.sync_async(options).await,
    };
    Ok(Json(outcome.map_err(api_error)?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Seed {
    bundle: PathBuf,
}

async fn seed(Allowed(local, request): Allowed) -> Answer<Status> {
    let Seed { bundle } = parse(&read_body(request.into_body(), MAX_SEARCH_BYTES).await?)?;
    Ok(Json(local.device.seed_async(&bundle, SyncOptions::default()).await.map_err(api_error)?))
}

async fn put_file(Allowed(local, request): Allowed) -> Answer<Value> {
    let _turn = local.writes.acquire_many(LEAST_WRITE_BYTES).await.map_err(ApiError::internal)?;
    let bytes = read_body(request.into_body(), MAX_TABLET_FILE_BYTES).await?;
    off_thread(&local, move |device| {
        Ok(json!({"name": device.put_file(&bytes).map_err(api_error)?}))
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Want {
    #[serde(deserialize_with = "counted")]
    names: Vec<String>,
}

async fn want_files(Allowed(local, request): Allowed) -> Answer<Value> {
    write(&local, request.into_body(), |device, Want { names }| {
        device.want_files(&names).map_err(api_error)?;
        Ok(json!({}))
    })
    .await
}

async fn file(Allowed(local, request): Allowed) -> Result<Response, ApiError> {
    let (mut parts, body) = request.into_parts();
    check_no_fields(body).await?;
    let Path(name) = Path::<String>::from_request_parts(&mut parts, &()).await?;
    let _turn = local.file_reads.acquire().await.map_err(ApiError::internal)?;
    let Json(bytes) = off_thread(&local, move |device| {
        let missing = || ApiError::not_found(format!("this device doesn't have the file {name}"));
        device.file(&name).map_err(api_error)?.ok_or_else(missing)
    })
    .await?;
    let headers = [(CONTENT_TYPE, "application/octet-stream"), (X_CONTENT_TYPE_OPTIONS, "nosniff")];
    Ok((headers, bytes).into_response())
}

async fn status(Allowed(local, request): Allowed) -> Answer<Status> {
    check_no_fields(request.into_body()).await?;
    off_thread(&local, |device| device.status().map_err(api_error)).await
}

/// The query of [`record`].
#[derive(Deserialize)]
struct InRegion {
    region: Option<String>,
}

async fn record(State(local): State<Arc<Local>>, request: Request) -> Answer<Record> {
    let (mut parts, body) = allow(&local, request, "region").await?.into_parts();
    check_no_fields(body).await?;
    let Path(id) = Path::<String>::from_request_parts(&mut parts, &()).await?;
    let Query(InRegion { region }) = Query::try_from_uri(&parts.uri)?;
    off_thread(&local, move |device| {
        let found = region.map_or_else(|| device.get(&id), |region| device.get_in(&region, &id));
        found
            .map_err(api_error)?
            .ok_or_else(|| ApiError::not_found(format!("there is no record {id:?}")))
    })
    .await
}

fn api_error(error: cellsync::Error) -> ApiError {
    match error.kind() {
        _ if matches!(error, cellsync::Error::NoRecord(_)) => ApiError::not_found(error),
        ErrorKind::Invalid => ApiError::invalid(error),
        ErrorKind::Forbidden => ApiError::forbidden(error),
        ErrorKind::Conflict | ErrorKind::InUse => ApiError::conflict(error),
        ErrorKind::Closed => ApiError::unavailable(error),
        ErrorKind::DiskFull => ApiError::disk_full(error),
        ErrorKind::Storage => ApiError::internal(error),
        ErrorKind::Timeout => ApiError::timeout(error),
        ErrorKind::Stopped => ApiError::new(StatusCode::GATEWAY_TIMEOUT, "stopped", error),
        ErrorKind::Cloud => ApiError::new(StatusCode::BAD_GATEWAY, "cloud_refused", error),
    }
}
