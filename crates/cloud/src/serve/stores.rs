//! Opening the store that an operator names.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, RetryConfig};
use url::{Host, Url};

use super::folder::Folder;
use crate::{Error, Result};

/// Opens a folder, which is created if need be, or `s3://BUCKET/PREFIX`.
pub(super) fn open(location: &str, instance_credentials: bool) -> Result<Arc<dyn ObjectStore>> {
    let unusable =
        |cause: String| Error::Invalid(format!("cannot use the store {location}: {cause}"));
    let url = location.contains("://").then(|| Url::parse(location)).transpose();
    match url.map_err(|error| unusable(error.to_string()))? {
        None => folder(location.as_ref()),
        Some(url) if url.scheme() == "s3" => {
            s3(&url, AmazonS3Builder::from_env(), instance_credentials)
                .map(|(bucket, prefix)| Arc::new(PrefixStore::new(bucket, prefix)) as _)
        }
        Some(url)
            if url.scheme() == "file"
                && let Ok(path) = url.to_file_path() =>
        {
            folder(&path)
        }
        Some(_) => Err("it must be a folder or s3://BUCKET/PREFIX".into()),
    }
    .map_err(|cause| unusable(cause.to_string()))
}

/// The bucket and prefix of a store that has been opened, unless it is a folder.
pub(super) fn bucket_at(location: &str, instance_credentials: bool) -> Option<(AmazonS3, Path)> {
    let url = Url::parse(location).ok().filter(|url| url.scheme() == "s3")?;
    s3(&url, AmazonS3Builder::from_env(), instance_credentials).ok()
}

/// The canonical path of a store that has been opened, if it is a folder.
pub(super) fn folder_at(location: &str) -> Option<PathBuf> {
    let path = match location.contains("://") {
        true => {
            Url::parse(location).ok().filter(|url| url.scheme() == "file")?.to_file_path().ok()?
        }
        false => location.into(),
    };
    path.canonicalize().ok()
}

/// Whether a store is on another machine, so that this one's calendar doesn't date its objects.
pub(super) fn has_own_clock(location: &str) -> bool {
    Url::parse(location).is_ok_and(|url| url.scheme() == "s3")
        && !endpoint(&AmazonS3Builder::from_env()).is_some_and(|url| is_loopback(&url))
}

fn endpoint(builder: &AmazonS3Builder) -> Option<String> {
    let setting = |key| builder.get_config_value(&key);
    setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint))
}

fn is_loopback(url: &str) -> bool {
    Url::parse(url).is_ok_and(|url| match url.host() {
        Some(Host::Domain(name)) => name.rsplit('.').next() == Some("localhost"),
        Some(Host::Ipv4(address)) => address.is_loopback() || address.is_unspecified(),
        Some(Host::Ipv6(address)) => address.is_loopback() || address.is_unspecified(),
        None => false,
    })
}

type Opened<T = Arc<dyn ObjectStore>> = std::result::Result<T, Box<dyn std::error::Error>>;

fn folder(path: &std::path::Path) -> Opened {
    Ok(Arc::new(Folder::open(path)?))
}

fn s3(url: &Url, builder: AmazonS3Builder, instance_credentials: bool) -> Opened<(AmazonS3, Path)> {
    // With no keys, the client would ask the instance metadata address for some.
    if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() && !instance_credentials
    {
        return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
                    or pass --instance-credentials to use the machine's own"
            .into());
    }
    let allow_http =
        builder.get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
    // The client would say only "builder error", at its first request.
    if endpoint(&builder).is_some_and(|url| url.starts_with("http://"))
        && allow_http.is_none_or(|allowed| allowed == "false")
    {
        return Err("its endpoint has no TLS: use https://, or set AWS_ALLOW_HTTP=true".into());
    }
    // The default keeps trying for minutes. Callers here have deadlines, and retry by themselves.
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..Default::default() };
    let retry = RetryConfig { backoff, max_retries: 3, retry_timeout: Duration::from_secs(10) };
    let bucket = builder.with_bucket_name(url.host_str().unwrap_or_default()).with_retry(retry);
    Ok((bucket.build()?, Path::from_url_path(url.path())?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_on_this_machine_has_no_clock_of_its_own() {
        assert!(!has_own_clock("/var/store") && !has_own_clock("file:///var/store"));
        let local = ["http://127.0.0.1:1", "https://localhost", "http://[::1]:1", "http://0.0.0.0"];
        assert!(local.into_iter().all(is_loopback) && !is_loopback("https://store.example"));
    }

    /// Opening sends no request, whatever it decides.
    #[test]
    fn s3_without_keys_or_tls_is_refused() {
        let url = Url::parse("s3://bucket/prefix").unwrap();
        let refusal = |builder| s3(&url, builder, false).unwrap_err().to_string();
        let keyless = AmazonS3Builder::new().with_endpoint("https://127.0.0.1:1");
        assert!(refusal(keyless.clone()).contains("AWS_ACCESS_KEY_ID"));
        let secure = keyless.with_access_key_id("a").with_secret_access_key("b");
        let plain = secure.clone().with_endpoint("http://127.0.0.1:1");
        assert!(refusal(plain.clone()).contains("AWS_ALLOW_HTTP"));
        assert!(
            [secure, plain.with_allow_http(true)].into_iter().all(|b| s3(&url, b, false).is_ok())
        );
    }
}
