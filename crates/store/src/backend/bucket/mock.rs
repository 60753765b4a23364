//! A small S3 on loopback, whose answers a test can replace.
//!
//! Its settings always name it as the endpoint, and as the metadata service too. They take nothing
//! from the environment, so no test can reach another address.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Query;
use axum::http::{Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Bucket, Settings};
use crate::Result;
use crate::context::Metrics;
use crate::store::Store;

const DATE: &str = "Fri, 01 Jan 2027 00:00:00 GMT";

type Hook = Box<dyn FnMut(&Request<Bytes>) -> Option<Response> + Send>;

pub(super) struct Mock {
    pub url: String,
    /// By key. The one bucket is `bucket`, and stores have the prefix `live`.
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// How long each MiB of a body takes, in either direction.
    pub time_per_mib: Mutex<Duration>,
    pub metrics: Arc<Metrics>,
    hook: Mutex<Hook>,
}

/// An error as S3 words it.
pub(super) fn refusal(status: u16, code: &str) -> Response {
    let status = StatusCode::from_u16(status).unwrap();
    let body = format!("<Error><Code>{code}</Code><Message></Message></Error>");
    (status, [("content-type", "application/xml")], body).into_response()
}

pub(super) fn header<'a>(request: &'a Request<Bytes>, name: &str) -> &'a str {
    request.headers().get(name).map_or("", |value| value.to_str().unwrap())
}

impl Mock {
    pub async fn start() -> Arc<Mock> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mock = Arc::new(Mock {
            url: format!("http://{}", listener.local_addr().unwrap()),
            objects: Mutex::default(),
            time_per_mib: Mutex::default(),
            metrics: Arc::new(Metrics::default()),
            hook: Mutex::new(Box::new(|_| None)),
        });
        let served = mock.clone();
        let router = Router::new().fallback(async move |request| served.serve(request).await);
        tokio::spawn(axum::serve(listener, router).into_future());
        mock
    }

    /// Has `hook` see each request, and answer it if it likes.
    pub fn intercept(
        &self,
        hook: impl FnMut(&Request<Bytes>) -> Option<Response> + Send + 'static,
    ) {
        *self.hook.lock() = Box::new(hook);
    }

    /// Working settings, of which `changes` replace some. An empty value unsets one.
    pub fn settings(
        &self,
        changes: &[(&str, &str)],
        instance_credentials: bool,
    ) -> Result<Settings> {
        let mut variables = BTreeMap::from([
            ("AWS_ENDPOINT", &*self.url),
            ("AWS_METADATA_ENDPOINT", &self.url),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", "from-variables"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
        ]);
        variables.extend(changes.iter().copied());
        assert!(
            ["AWS_ENDPOINT", "AWS_METADATA_ENDPOINT"].iter().all(|it| !variables[it].is_empty())
        );
        let owned = variables.into_iter().map(|(name, value)| (name.into(), value.into()));
        Settings::new(owned, instance_credentials)
    }

    pub async fn open(&self, settings: Settings, timeout: Duration) -> Result<Store> {
        let bucket = Bucket::open("bucket", "live".into(), settings).await?;
        Ok(Store::new(bucket.objects(), timeout, self.metrics.clone()))
    }

    async fn serve(&self, request: Request<Body>) -> Response {
        let time_per_mib = *self.time_per_mib.lock();
        let pace = move |piece: Bytes| async move {
            sleep(time_per_mib.mul_f64(piece.len() as f64 / f64::from(1 << 20))).await;
            piece
        };
        let (head, body) = request.into_parts();
        let pieces: Vec<_> =
            body.into_data_stream().map(|it| it.unwrap()).then(pace).collect().await;
        let request = Request::from_parts(head, Bytes::from(pieces.concat()));
        if let Some(response) = self.hook.lock()(&request) {
            return response;
        }
        let (key, mut objects) =
            (request.uri().path().trim_start_matches("/bucket/").to_owned(), self.objects.lock());
        let Query(query) = Query::<BTreeMap<String, String>>::try_from_uri(request.uri()).unwrap();
        if request.method() == Method::PUT {
            if header(&request, "if-none-match") == "*" && objects.contains_key(&key) {
                return refusal(412, "PreconditionFailed");
            }
            objects.insert(key, request.into_body());
            return [("etag", "tag")].into_response();
        }
        if query.contains_key("list-type") {
            return listing(&objects, &query["prefix"]).into_response();
        }
        let Some(object) = objects.get(&key).cloned() else { return refusal(404, "NoSuchKey") };
        let first = header(&request, "range").trim_start_matches("bytes=").split('-').next();
        if let Some(Ok(first)) = first.map(str::parse::<usize>) {
            assert!(first >= object.len(), "the mock serves no ranges");
            return refusal(416, "InvalidRange");
        }
        let length = object.len().to_string();
        let pieces = Vec::from_iter(object.chunks(1 << 18).map(|piece| object.slice_ref(piece)));
        let body = Body::from_stream(futures::stream::iter(pieces).then(pace).map(Ok::<_, String>));
        ([("etag", "tag"), ("last-modified", DATE), ("content-length", &length)], body)
            .into_response()
    }
}

fn listing(objects: &BTreeMap<String, Bytes>, prefix: &str) -> String {
    let entries = objects.iter().filter(|(key, _)| key.starts_with(prefix)).map(|(key, bytes)| {
        format!(
            "<Contents><Key>{key}</Key><Size>{}</Size>\
             <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>",
            bytes.len()
        )
    });
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries))
}
