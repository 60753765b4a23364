//! The HTTP under the S3 library.
//!
//! The library's own client follows redirects with the session token, ends each transfer after 30 s,
//! and treats a request to slow down like any other 5xx. This one has no deadline, but tells each
//! call's [`Activity`] how it fares.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{Method, Response, StatusCode};
use backon::{BackoffBuilder, ExponentialBuilder};
use bytes::Bytes;
use cellsync_admin::{http_client, with_authorities};
use futures::{TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use object_store::path::Path;
use object_store::{ClientConfigKey, ClientOptions};
use parking_lot::Mutex;
use quick_xml::events::Event;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::settings::is_region;
use crate::store::Activity;

/// S3 answers 503 for minutes while it adds partitions. A signature holds for a quarter of an hour.
const THROTTLE_PATIENCE: Duration = Duration::from_mins(5);
/// Short, so that a node is back soon after its store. Its calls under way are few enough for that.
const THROTTLE_PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(50))
    .with_max_delay(Duration::from_secs(2))
    .with_jitter()
    .without_max_times();
/// A request's body goes to the socket in pieces of this size, each of which is a sign of progress.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Connector {
    named_region: Arc<Mutex<Option<String>>>,
}

impl Connector {
    /// The region that S3 gave as the bucket's when it last turned a request down.
    pub fn region_named_in_refusal(&self) -> Option<String> {
        self.named_region.lock().clone()
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allows_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let needs_tls = allows_http.is_none_or(|allows| allows != "true");
        let build = |pem: Option<&[u8]>| {
            let client = http_client(pem)?.https_only(needs_tls);
            client.user_agent(concat!("cellsync/", env!("CARGO_PKG_VERSION"))).build()
        };
        let client = with_authorities(None, needs_tls, build)
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Transport { client, named_region: self.named_region.clone() }))
    }
}

#[derive(Debug)]
struct Transport {
    client: reqwest::Client,
    named_region: Arc<Mutex<Option<String>>>,
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, activity) = (Instant::now(), Activity::current());
        let mut pauses =
            THROTTLE_PAUSES.build().take_while(|_| began.elapsed() < THROTTLE_PATIENCE);
        loop {
            let response = self.send(request.clone(), activity.clone()).await?;
            let Some(pause) = asks_to_slow_down(&response).then(|| pauses.next()).flatten() else {
                return match response.status().is_success() {
                    true if has_parameter(&request, "list-type") => whole_listing(response).await,
                    true if has_parameter(&request, "delete") => unnamed_deletions(response).await,
                    true if writes_an_object(&request) => stores_own_answer(response).await,
                    true if is_gateways_page(&request, &response) => Err(broken_transfer(
                        std::io::Error::other("a page came in answer to a read"),
                    )),
                    _ => Ok(response),
                };
            };
            activity.iter().for_each(|activity| activity.note_throttled(pause));
            // Read to its end, the reply leaves its connection fit for the next request.
            _ = response.into_body().bytes().await;
            sleep(pause).await;
        }
    }
}

impl Transport {
    async fn send(
        &self,
        request: HttpRequest,
        activity: Option<Activity>,
    ) -> Result<HttpResponse, HttpError> {
        let moved = Arc::new(AtomicU64::new(0));
        let note = move |piece: &Bytes| {
            let bytes = moved.fetch_add(piece.len() as u64, Relaxed) + piece.len() as u64;
            activity.iter().for_each(|activity| activity.note_moved(bytes));
        };
        let (head, body) = request.into_parts();
        let method = head.method.clone();
        let mut request = self.client.request(head.method, head.uri.to_string());
        if let length @ 1.. = body.content_length() {
            let pieces = body.into_data_stream().map_ok(in_pieces).try_flatten();
            let body = reqwest::Body::wrap_stream(pieces.inspect_ok(note.clone()));
            request = request.header(CONTENT_LENGTH, length).body(body);
        }
        let sent = request.headers(head.headers).send().await;
        let response = Response::from(sent.map_err(|error| classify(error, &method))?);
        if !response.status().is_success()
            && let Some(region) = response.headers().get("x-amz-bucket-region")
        {
            *self.named_region.lock() =
                region.to_str().ok().filter(|it| is_region(it)).map(String::from);
        }
        Ok(response.map(|body| {
            let body = body.map_frame(move |frame| {
                frame.data_ref().inspect(|piece| note(piece));
                frame
            });
            HttpResponseBody::new(body.map_err(move |error| classify(error, &method)))
        }))
    }
}

/// A store answers in XML. A 503 in HTML or plain text is a gateway's, whose store is down.
fn asks_to_slow_down(response: &HttpResponse) -> bool {
    let kind = response.headers().get(CONTENT_TYPE);
    let kind = kind.and_then(|kind| kind.to_str().ok()).unwrap_or_default();
    let is_page = kind.starts_with("text/") && !kind.starts_with("text/xml");
    response.status() == StatusCode::TOO_MANY_REQUESTS
        || (response.status() == StatusCode::SERVICE_UNAVAILABLE && !is_page)
}

/// Such a page would pass for an object that exists, and is damaged. A tool that copies files may give
/// a real manual that type, but then the store names the request.
fn is_gateways_page(request: &HttpRequest, response: &HttpResponse) -> bool {
    let is_of_file = ["/inbox/", "/shared/"].iter().any(|it| request.uri().path().contains(it));
    let kind = response.headers().get(CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
    kind.is_some_and(|kind| kind.to_ascii_lowercase().contains("html"))
        && !(is_of_file && response.headers().contains_key("x-amz-request-id"))
}

fn has_parameter(request: &HttpRequest, name: &str) -> bool {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    parameters.any(|parameter| parameter.split('=').next() == Some(name))
}

/// The library fails a delete whose answer has `SlowDown` or `InternalError` anywhere, also in a key
/// that was deleted. It needs only the keys that were not.
async fn unnamed_deletions(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = with_entries_replaced(&body.bytes().await?, &[b"Deleted"], |_| {
        b"<Deleted><Key/></Deleted>"
    });
    Ok(Response::from_parts(head, body.map_err(broken_transfer)?.into()))
}

/// The only other PUT asks a machine's metadata service for a token.
fn writes_an_object(request: &HttpRequest) -> bool {
    request.method() == Method::PUT
        && !request.headers().contains_key("x-aws-ec2-metadata-token-ttl-seconds")
}

/// The library takes any success with an `ETag` for a stored object, also a gateway's login page. S3's
/// answer has no body, and that of a few other stores is XML that names the call. Their types vary.
async fn stores_own_answer(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    match body.trim_ascii().is_empty() || String::from_utf8_lossy(&body).contains("<PutObject") {
        true => Ok(Response::from_parts(head, body.into())),
        false => Err(broken_transfer(std::io::Error::other("a page came in answer to a write"))),
    }
}

fn broken_transfer(fault: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, fault)
}

/// The root of a listing's XML, and what says whether it goes on.
#[derive(Deserialize)]
enum Listing {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
}

/// S3 may send 200 and then an error. The library takes any XML for a listing, and any listing with no
/// token for the last page. This makes each a broken transfer, which it repeats.
async fn whole_listing(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    match quick_xml::de::from_reader(&body[..]) {
        Ok(Listing::ListBucketResult { is_truncated, next_continuation_token })
            if !is_truncated || !next_continuation_token.is_empty() =>
        {
            Ok(Response::from_parts(head, without_odd_keys(&body).map_err(broken_transfer)?.into()))
        }
        _ => Err(broken_transfer(std::io::Error::other("the answer is no whole listing"))),
    }
}

/// An object or a folder in a listing.
#[derive(Deserialize)]
struct Listed {
    #[serde(rename = "Key", alias = "Prefix")]
    key: String,
}

/// The library fails a whole listing over one key that is no path, such as `a//b`. No node makes one.
fn without_odd_keys(listing: &[u8]) -> quick_xml::Result<Bytes> {
    let is_odd = |Listed { key }| Path::parse(key).is_err();
    with_entries_replaced(listing, &[b"Contents", b"CommonPrefixes"], |entry| {
        if quick_xml::de::from_reader(entry).is_ok_and(is_odd) { b"" } else { entry }
    })
}

/// XML in which `replace` has had each whole element with one of `names`.
fn with_entries_replaced(
    xml: &[u8],
    names: &[&[u8]],
    replace: impl Fn(&[u8]) -> &[u8],
) -> quick_xml::Result<Bytes> {
    let (mut reader, mut kept) = (quick_xml::Reader::from_reader(xml), Vec::new());
    loop {
        let start = reader.buffer_position() as usize;
        let is_entry = match reader.read_event()? {
            Event::Eof => return Ok(kept.into()),
            Event::Start(tag) if names.contains(&tag.name().0) => {
                reader.read_to_end(tag.name()).map(|_| true)?
            }
            _ => false,
        };
        let text = &xml[start..reader.buffer_position() as usize];
        kept.extend_from_slice(if is_entry { replace(text) } else { text });
    }
}

fn in_pieces(mut rest: Bytes) -> impl futures::Stream<Item = Result<Bytes, HttpError>> {
    stream::iter(std::iter::from_fn(move || {
        (!rest.is_empty()).then(|| Ok(rest.split_to(rest.len().min(PIECE_BYTES))))
    }))
}

/// The kind decides whether the library sends the request again.
fn classify(error: reqwest::Error, method: &Method) -> HttpError {
    let kind = match *method {
        _ if error.is_builder() => HttpErrorKind::Decode,
        _ if error.is_connect() => HttpErrorKind::Connect,
        // The library doesn't know that a bulk delete is safe to repeat.
        Method::POST => HttpErrorKind::Request,
        _ => HttpErrorKind::Interrupted,
    };
    HttpError::new(kind, error.without_url())
}
