//! A stand-in for S3, which keeps its objects in memory and answers as late as a bucket does.
//!
//! A folder answers in microseconds, which hides every call that a node makes after another. It also
//! spares a node the signing and the HTTP of its S3 client. This server has the calls that a node
//! makes, under any bucket's name. It checks no signature, so it listens on loopback unless told otherwise.
//!
//! A load tells it its [`Captures`]. It then [drops their bytes](contents), and can [look for them](logs).

mod contents;
mod gateway;
mod logs;
pub mod trial;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Endpoint, own_cpu_time};
use crate::load::Captures;
use contents::Contents;
pub use logs::Logged;

/// The most entries in a page of a listing.
const LIST_PAGE: usize = 1000;

/// Arguments of `cellsync fleet bucket`.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Plan {
    /// What nodes get as AWS_ENDPOINT. Whoever can reach it can read and change every object
    #[arg(long, default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    /// Keep nothing, and pass calls on to these stand-ins, less a load's captures. All gateways need the same order
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = Endpoint::resolve)]
    #[arg(conflicts_with_all = ["get_ms", "put_ms"])]
    gateway_to: Vec<Endpoint>,
    /// Milliseconds that a read takes
    #[arg(long, default_value_t = 20)]
    get_ms: u16,
    /// Milliseconds that a write, a delete or a page of a listing takes
    #[arg(long, default_value_t = 40)]
    put_ms: u16,
}

/// A load's captures, once it has taught them.
type Lesson = Arc<OnceLock<Captures>>;

/// What a stand-in's process has used.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Usage {
    pub cpu: Duration,
    pub heap_bytes: u64,
}

struct Buckets {
    /// By `BUCKET/KEY`.
    objects: RwLock<BTreeMap<String, Object>>,
    captures: Lesson,
    /// Each part of a load asks for the same walk, which takes minutes.
    walked: Mutex<BTreeMap<String, Bytes>>,
    read_time: Duration,
    write_time: Duration,
}

#[derive(Clone)]
struct Object {
    contents: Arc<Contents>,
    written: DateTime<Utc>,
    /// Nodes see each other's heartbeats by the change of this tag in a listing.
    e_tag: String,
}

/// Serves until the process is ended.
pub fn serve(plan: &Plan) -> Result<()> {
    if !plan.listen.ip().is_loopback() {
        eprintln!("warning: whoever can reach {} can read and change every object", plan.listen);
    }
    tokio::runtime::Runtime::new()?.block_on(async {
        let listener = tokio::net::TcpListener::bind(plan.listen).await;
        let listener = listener.with_context(|| format!("can't listen on {}", plan.listen))?;
        let listener = listener.tap_io(|socket| _ = socket.set_nodelay(true));
        Ok(axum::serve(listener, router(plan)?).await?)
    })
}

fn router(plan: &Plan) -> Result<Router> {
    let captures = Lesson::default();
    let calls_of_s3 = match plan.gateway_to.is_empty() {
        true => keeper(plan, captures.clone()),
        false => gateway::router(plan.gateway_to.clone(), captures.clone())?,
    };
    let usage = async || {
        Json(Usage { cpu: own_cpu_time(), heap_bytes: cellsync_host::heap_bytes().unwrap_or(0) })
    };
    Ok(calls_of_s3
        .route("/healthz", get(()))
        .route("/-/usage", get(usage))
        .route("/-/captures/{dim}", put(learn_captures).with_state(captures))
        .layer(DefaultBodyLimit::disable()))
}

fn keeper(plan: &Plan, captures: Lesson) -> Router {
    let [read_time, write_time] =
        [plan.get_ms, plan.put_ms].map(u64::from).map(Duration::from_millis);
    let (objects, walked) = Default::default();
    Router::new()
        .route("/-/logs/{bucket}", get(walk_logs))
        .route("/{bucket}", get(list).post(delete_many))
        .route("/{bucket}/{*key}", get(read).put(write).delete(delete))
        .with_state(Arc::new(Buckets { objects, captures, walked, read_time, write_time }))
}

/// Takes a load's [`Captures::pool`], and from then on no other.
async fn learn_captures(
    State(lesson): State<Lesson>,
    Path(dim): Path<u16>,
    pool: Bytes,
) -> (StatusCode, &'static str) {
    let block_bytes = usize::from(dim) * cellsync_sync::FRAME_WRITES * size_of::<f32>();
    if pool.is_empty() || !pool.len().is_multiple_of(block_bytes) {
        return (StatusCode::BAD_REQUEST, "the pool must have whole frames");
    }
    let learn = || Captures::of_pool(dim.into(), bytemuck::pod_collect_to_vec(&pool));
    let (known_dim, known) = lesson.get_or_init(learn).pool();
    match known_dim == usize::from(dim) && pool == bytemuck::cast_slice::<_, u8>(known) {
        true => (StatusCode::OK, ""),
        false => (StatusCode::CONFLICT, "it has served another load, so restart it"),
    }
}

/// Gives what each region's log has, as JSON.
async fn walk_logs(
    State(buckets): State<Arc<Buckets>>,
    Path(bucket): Path<String>,
) -> Result<Bytes, StatusCode> {
    let walk_once = move || {
        let (captures, start) = (buckets.captures.get()?, format!("{bucket}/"));
        let own = |(name, object): (&String, &Object)| {
            Some((name.strip_prefix(&start)?.to_owned(), object.contents.clone()))
        };
        let walk = || {
            let objects = buckets.objects.read().iter().filter_map(own).collect();
            let logs = logs::Store { objects, captures }.walk_logs();
            serde_json::to_vec(&logs).expect("it is plain data").into()
        };
        Some(buckets.walked.lock().entry(bucket).or_insert_with(walk).clone())
    };
    let logs = tokio::task::spawn_blocking(walk_once).await.expect("walking doesn't panic");
    logs.ok_or(StatusCode::CONFLICT)
}

/// Does `work` half way through `time`, so that a call takes effect while it is under way.
async fn within<T>(time: Duration, work: impl FnOnce() -> T) -> T {
    let end = tokio::time::Instant::now() + time;
    sleep(time / 2).await;
    let outcome = work();
    tokio::time::sleep_until(end).await;
    outcome
}

async fn read(
    State(buckets): State<Arc<Buckets>>,
    Path((bucket, key)): Path<(String, String)>,
    headers: HeaderMap,
) -> Response {
    let find = || buckets.objects.read().get(&format!("{bucket}/{key}")).cloned();
    let Some(Object { contents, written, e_tag }) = within(buckets.read_time, find).await else {
        return refusal(StatusCode::NOT_FOUND, "NoSuchKey");
    };
    let about = [(header::ETAG, e_tag), (header::LAST_MODIFIED, written.to_rfc2822())];
    let (len, read) = (contents.len(), |range| contents.read(range, buckets.captures.get()));
    let Some((first, last)) = byte_range(&headers) else {
        return (about, read(0..len)).into_response();
    };
    if first >= len || last < first {
        return refusal(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange");
    }
    let last = last.min(len - 1);
    let range = [(header::CONTENT_RANGE, format!("bytes {first}-{last}/{len}"))];
    (StatusCode::PARTIAL_CONTENT, about, range, read(first..last + 1)).into_response()
}

/// The first and the last byte that a request asks for. A node always names both.
fn byte_range(headers: &HeaderMap) -> Option<(usize, usize)> {
    let range = headers.get(header::RANGE)?.to_str().ok()?.strip_prefix("bytes=")?;
    let (first, last) = range.split_once('-')?;
    first.parse().ok().zip(last.parse().ok())
}

async fn write(
    State(buckets): State<Arc<Buckets>>,
    Path((bucket, key)): Path<(String, String)>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let contents = match headers.contains_key(gateway::CONTENTS_HEADER) {
        true => Contents::from_wire(&body),
        false => Some(Contents::new(&body, buckets.captures.get())),
    };
    let Some(contents) = contents.map(Arc::new) else {
        return refusal(StatusCode::BAD_REQUEST, "InvalidArgument");
    };
    let e_tag = format!("\"{:016x}\"", xxh3_64(&contents.to_wire()));
    drop(body);
    let name = format!("{bucket}/{key}");
    let store = || {
        let mut objects = buckets.objects.write();
        if headers.contains_key(header::IF_NONE_MATCH) && objects.contains_key(&name) {
            return refusal(StatusCode::PRECONDITION_FAILED, "PreconditionFailed");
        }
        let written = SystemTime::now().into();
        objects.insert(name, Object { contents, written, e_tag: e_tag.clone() });
        [(header::ETAG, e_tag)].into_response()
    };
    within(buckets.write_time, store).await
}

async fn delete(
    State(buckets): State<Arc<Buckets>>,
    Path((bucket, key)): Path<(String, String)>,
) -> StatusCode {
    within(buckets.write_time, || buckets.objects.write().remove(&format!("{bucket}/{key}"))).await;
    StatusCode::NO_CONTENT
}

/// The objects that a request asks to delete, and that its reply lists as deleted.
#[derive(Serialize, Deserialize)]
struct DeleteResult {
    #[serde(rename(deserialize = "Object", serialize = "Deleted"))]
    objects: Vec<Named>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Named {
    key: String,
}

async fn delete_many(
    State(buckets): State<Arc<Buckets>>,
    Path(bucket): Path<String>,
    body: String,
) -> Response {
    let Ok(request) = quick_xml::de::from_str::<DeleteResult>(&body) else {
        return refusal(StatusCode::BAD_REQUEST, "MalformedXML");
    };
    let remove =
        |Named { key }: &Named| _ = buckets.objects.write().remove(&format!("{bucket}/{key}"));
    within(buckets.write_time, || request.objects.iter().for_each(remove)).await;
    xml(&request)
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
struct ListQuery {
    prefix: String,
    delimiter: Option<char>,
    start_after: Option<String>,
    continuation_token: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct ListBucketResult {
    contents: Vec<Listed>,
    common_prefixes: Vec<Folder>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
    size: usize,
    last_modified: DateTime<Utc>,
    e_tag: String,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Folder {
    prefix: String,
}

async fn list(
    State(buckets): State<Arc<Buckets>>,
    Path(bucket): Path<String>,
    Query(query): Query<ListQuery>,
) -> Response {
    xml(&within(buckets.write_time, || buckets.page(&bucket, query)).await)
}

impl Buckets {
    fn page(&self, bucket: &str, query: ListQuery) -> ListBucketResult {
        let (objects, mut page) = (self.objects.read(), ListBucketResult::default());
        let start = format!("{bucket}/{}", query.prefix);
        let mut after =
            query.continuation_token.or(query.start_after).filter(|key| *key >= query.prefix);
        for _ in 0..LIST_PAGE {
            let from =
                after.map_or(Included(start.clone()), |key| Excluded(format!("{bucket}/{key}")));
            let next = objects.range((from, Unbounded)).next();
            let Some((rest, object)) =
                next.and_then(|(name, it)| Some((name.strip_prefix(&start)?, it)))
            else {
                return page;
            };
            if let Some(end) = query.delimiter.and_then(|it| Some(rest.find(it)? + it.len_utf8())) {
                let prefix = format!("{}{}", query.prefix, &rest[..end]);
                // This sorts after every key in the folder, and XML allows it.
                after = Some(format!("{prefix}\u{10fffd}"));
                page.common_prefixes.push(Folder { prefix });
            } else {
                let key = format!("{}{rest}", query.prefix);
                after = Some(key.clone());
                page.contents.push(Listed {
                    key,
                    size: object.contents.len(),
                    last_modified: object.written,
                    e_tag: object.e_tag.clone(),
                });
            }
        }
        ListBucketResult { next_continuation_token: after, ..page }
    }
}

fn xml(body: &impl Serialize) -> Response {
    quick_xml::se::to_string(body).expect("these types all fit XML").into_response()
}

fn refusal(status: StatusCode, code: &str) -> Response {
    (status, format!("<Error><Code>{code}</Code><Message></Message></Error>")).into_response()
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, TryStreamExt, stream};
    use object_store::aws::{AmazonS3, AmazonS3Builder};
    use object_store::path::Path;
    use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};

    use super::{Endpoint, Plan, router};

    async fn serve(gateway_to: Vec<Endpoint>) -> Endpoint {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let plan =
            Plan { listen: listener.local_addr().unwrap(), gateway_to, get_ms: 0, put_ms: 0 };
        tokio::spawn(axum::serve(listener, router(&plan).unwrap()).into_future());
        Endpoint::new(plan.listen, false)
    }

    /// A stand-in alone, and a gateway to three.
    async fn start_stand_ins() -> [AmazonS3; 2] {
        let keepers = futures::future::join_all([(); 3].map(|()| serve(Vec::new()))).await;
        [serve(Vec::new()).await, serve(keepers).await].map(client_of)
    }

    fn client_of(stand_in: Endpoint) -> AmazonS3 {
        let builder = AmazonS3Builder::new().with_endpoint(stand_in.url);
        let builder = builder.with_allow_http(true).with_skip_signature(true);
        builder.with_bucket_name("b").build().unwrap()
    }

    /// Otherwise each node takes all the others for dead, and writes every region itself.
    #[tokio::test]
    async fn a_listing_shows_that_a_heartbeat_was_rewritten() {
        for bucket in start_stand_ins().await {
            let path = Path::from("nodes/a");
            let listed_tag = async |heartbeat: &'static str| {
                let written = bucket.put(&path, heartbeat.into()).await.unwrap().e_tag;
                let listed = bucket.list(None).next().await.unwrap().unwrap().e_tag;
                assert_eq!(listed, written);
                assert_eq!(listed, bucket.head(&path).await.unwrap().e_tag);
                listed
            };
            assert_ne!(listed_tag("one").await, listed_tag("two").await);
        }
    }

    #[tokio::test]
    async fn the_s3_library_creates_reads_lists_and_deletes_through_the_stand_in() {
        for bucket in &start_stand_ins().await {
            let paths =
                Vec::from_iter((0..1100).map(|n| Path::from(format!("a/{}/{n:04}&", n / 1050))));
            let create = |path| bucket.put_opts(path, "bytes".into(), PutMode::Create.into());
            stream::iter(&paths).map(create).buffered(32).try_collect::<Vec<_>>().await.unwrap();
            assert!(matches!(create(&paths[0]).await, Err(Error::AlreadyExists { .. })));
            assert_eq!(bucket.get_range(&paths[0], 2..100).await.unwrap(), "tes");

            let folder = Path::from("a");
            let list = || bucket.list(Some(&folder)).map_ok(|object| object.location).boxed();
            assert_eq!(list().try_collect::<Vec<_>>().await.unwrap(), paths);
            let folders = bucket.list_with_delimiter(Some(&folder)).await.unwrap().common_prefixes;
            assert_eq!(folders, ["a/0", "a/1"].map(Path::from));
            assert_eq!(bucket.delete_stream(list()).try_collect::<Vec<_>>().await.unwrap(), paths);
            assert!(matches!(bucket.head(&paths[0]).await, Err(Error::NotFound { .. })));
        }
    }

    #[tokio::test]
    async fn a_gateway_lists_each_object_of_its_keepers_once_and_in_order() {
        let [_, bucket] = &start_stand_ins().await;
        let slots = (0..3500).map(|n| format!("regions/{}/{n:04}", n / 500));
        let paths = Vec::from_iter(slots.chain(["uploads/1".into()]).map(Path::from));
        let create = |path| bucket.put_opts(path, "bytes".into(), PutMode::Create.into());
        stream::iter(&paths).map(create).buffered(32).try_collect::<Vec<_>>().await.unwrap();
        let list = async |folder: &str| {
            let objects = bucket.list(Some(&folder.into())).map_ok(|object| object.location);
            objects.try_collect::<Vec<_>>().await.unwrap()
        };
        assert_eq!(list("").await, paths);
        assert_eq!(list("regions/6").await, paths[3000..3500]);
        let folders = bucket.list_with_delimiter(None).await.unwrap().common_prefixes;
        assert_eq!(folders, ["regions", "uploads"].map(Path::from));
        let all = stream::iter(paths.clone()).map(Ok).boxed();
        bucket.delete_stream(all).try_collect::<Vec<_>>().await.unwrap();
        assert_eq!(list("").await, []);
    }
}
