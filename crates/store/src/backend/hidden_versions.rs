//! Listing a bucket's versions, which alone shows those of objects that have been deleted.
//!
//! The S3 library has no such call, but signs one. It needs a permission that a node may lack.

use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use cellsync_admin::{http_client, with_authorities};
use cellsync_host::Host;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::bucket::Bucket;
use crate::store::{ERASED, Store, UNVERSIONED, versions_are_kept};

/// For one page. Each delete leaves a marker in the listing, so an old store has many.
const PATIENCE: Duration = Duration::from_secs(30);
/// As long as S3 lets two clocks differ.
const SIGNED_FOR: Duration = Duration::from_mins(15);
/// About six seconds in all.
const PAUSES: ExponentialBuilder =
    ExponentialBuilder::new().with_min_delay(Duration::from_millis(200)).with_max_times(5);

type Failure = Box<dyn std::error::Error + Send + Sync>;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    next_key_marker: Option<String>,
    next_version_id_marker: Option<String>,
    #[serde(default)]
    version: Vec<Version>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    version_id: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Versioning {
    status: Option<String>,
}

/// Refuses a bucket with suspended versioning unless it lists no version, and says whether it has.
pub async fn rule_out(
    store: &Store,
    Bucket { client: bucket, prefix }: Bucket,
    host: &Host,
) -> crate::Result<bool> {
    let version = store.new_object(host.random()).await?.and_then(|new| new.version);
    let is_suspended = match version {
        Some(id) => id == UNVERSIONED,
        // Some stores name no version then, as if versioning had never been on.
        None => ask(&bucket, vec![("versioning", String::new())])
            .await
            .is_ok_and(|Versioning { status }| status.as_deref() == Some("Suspended")),
    };
    if !is_suspended {
        return Ok(false);
    }
    match has_any(&bucket, &prefix).await {
        Ok(true) => Err(versions_are_kept()),
        Ok(false) => Ok(true),
        Err(cause) => Err(crate::Error::Invalid(format!(
            "the bucket has had versioning on, and only a listing of its versions can show that it \
             keeps no erased records, but that failed ({cause}): grant s3:ListBucketVersions, or \
             add a lifecycle rule that expires old versions and pass --allow-versioning"
        ))),
    }
}

/// Whether the store under `prefix` has a version that no delete erases.
async fn has_any(bucket: &AmazonS3, prefix: &Path) -> Result<bool, Failure> {
    tracing::info!("the bucket's versioning is suspended: listing its versions");
    for folder in ERASED {
        if folder_has_any(bucket, &format!("{}/", prefix.clone().join(folder))).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn folder_has_any(bucket: &AmazonS3, folder: &str) -> Result<bool, Failure> {
    let mut markers = Vec::new();
    loop {
        let query = [("versions", String::new()), ("prefix", folder.into())];
        let page: Page = ask(bucket, query.into_iter().chain(markers).collect()).await?;
        let has_any = page.version.iter().any(|version| version.version_id != UNVERSIONED);
        if has_any || !page.is_truncated {
            return Ok(has_any);
        }
        markers = vec![("key-marker", page.next_key_marker.ok_or("a page names no next one")?)];
        markers.extend(page.next_version_id_marker.map(|id| ("version-id-marker", id)));
    }
}

async fn ask<T: DeserializeOwned>(
    bucket: &AmazonS3,
    query: Vec<(&str, String)>,
) -> Result<T, Failure> {
    let options = SignedUrlOptions::default().with_query(query);
    let url = bucket.signed_url_opts(Method::GET, &Path::default(), SIGNED_FOR, &options).await?;
    let build = |pem: Option<&[u8]>| http_client(pem)?.timeout(PATIENCE).build();
    let client = with_authorities(None, url.scheme() == "https", build)?;
    let get = || async { client.get(url.clone()).send().await?.error_for_status()?.text().await };
    let may_pass = |error: &reqwest::Error| {
        error.status().is_none_or(|status| {
            status == StatusCode::TOO_MANY_REQUESTS
                || (status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED)
        })
    };
    let text = get.retry(PAUSES).when(may_pass);
    // The URL has a signature, which no log may show.
    Ok(quick_xml::de::from_str(&text.await.map_err(reqwest::Error::without_url)?)?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use axum::extract::Query;
    use axum::http::StatusCode;
    use object_store::aws::AmazonS3Builder;

    use super::*;

    /// What is found in a bucket whose deleted upload, on a second page, has the version `id`.
    async fn search(id: &'static str, status: StatusCode) -> Option<bool> {
        let list = async move |Query(query): Query<BTreeMap<String, String>>| {
            let entry =
                |kind, id| format!("<{kind}><Key>k</Key><VersionId>{id}</VersionId></{kind}>");
            let page = match (&*query["prefix"], query.contains_key("key-marker")) {
                ("live/uploads/", false) => {
                    "<IsTruncated>true</IsTruncated><NextKeyMarker>k</NextKeyMarker>".into()
                }
                ("live/uploads/", true) => {
                    let entries = [
                        entry("Version", "null"),
                        entry("DeleteMarker", "m"),
                        entry("Version", id),
                    ];
                    format!("<IsTruncated>false</IsTruncated>{}", entries.concat())
                }
                _ => "<IsTruncated>false</IsTruncated>".into(),
            };
            (status, format!("<ListVersionsResult>{page}</ListVersionsResult>"))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(list)).into_future());
        let bucket = AmazonS3Builder::new().with_endpoint(endpoint).with_bucket_name("bucket");
        let bucket = bucket.with_access_key_id("a").with_secret_access_key("b").build().unwrap();
        has_any(&bucket, &"live".into()).await.ok()
    }

    #[tokio::test]
    async fn the_version_of_a_deleted_object_is_found_if_the_bucket_lists_it() {
        assert_eq!(search("3HL4kqCxf3", StatusCode::OK).await, Some(true));
        assert_eq!(search("null", StatusCode::OK).await, Some(false));
        assert_eq!(search("null", StatusCode::FORBIDDEN).await, None);
    }
}
