//! A store in an S3 bucket.

mod keys_file;
#[cfg(test)]
mod mock;
mod settings;
#[cfg(test)]
mod tests;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ObjectStore, ObjectStoreExt, RetryConfig};
pub(super) use settings::Settings;
use tokio::time::timeout;
use transport::Connector;

use crate::store::IDENTITY;
use crate::{Error, Result};

const REGION_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Bucket {
    pub client: AmazonS3,
    pub prefix: Path,
}

impl Bucket {
    /// Opens the bucket in whichever region it is. The settings' region is only asked first.
    pub(super) async fn open(name: &str, prefix: Path, settings: Settings) -> Result<Bucket> {
        // This is for broken connections and 5xx other than 503. The default keeps trying for minutes,
        // but callers here have deadlines, and retry by themselves.
        let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..Default::default() };
        let retry = RetryConfig { backoff, max_retries: 3, retry_timeout: Duration::from_secs(10) };
        let connector = Connector::default();
        let builder = settings.builder.with_bucket_name(name).with_retry(retry);
        let builder = builder.with_http_connector(connector.clone());
        let build = |builder: AmazonS3Builder| {
            let client = builder.build().map_err(Error::invalid)?;
            Ok(Bucket { client, prefix: prefix.clone() })
        };
        let bucket = build(builder.clone())?;
        // Any other failure is for the first real call to report.
        _ = timeout(REGION_PATIENCE, bucket.objects().get(&IDENTITY.into())).await;
        match connector.region_named_in_refusal() {
            Some(region) => build(builder.with_region(region)),
            None => Ok(bucket),
        }
    }

    pub fn objects(&self) -> Arc<dyn ObjectStore> {
        Arc::new(PrefixStore::new(self.client.clone(), self.prefix.clone()))
    }
}
