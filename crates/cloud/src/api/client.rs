//! A typed client of the admin API.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use bytes::Bytes;
use cellsync_host::Host;
use cellsync_protocol::Digest;
use cellsync_server::{ErrorBody, Key};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{ClientBuilder, Method, Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use url::Url;

use super::*;
use crate::serve::http_client;

const RETRIES: usize = 7;
/// How long a node may take over a request before the next is tried.
const PATIENCE: Duration = Duration::from_secs(120);
/// Requests that work through whole regions, and take as long as they take.
const UNHURRIED: [&str; 7] =
    ["import", "bundle", "export", "search", "retrain", "restore", "verify"];

/// Talks to any node of a cloud, and is cheap to clone.
///
/// A request that is refused for load, or gets no answer, is sent again for about ten seconds, to
/// each URL in turn. A write takes effect once however often it is sent.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    urls: Arc<[Url]>,
    turn: Arc<AtomicUsize>,
    key: Key,
}

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The URLs or the certificate can't be used.
    #[error("{0}")]
    Setup(String),
    /// The cloud answered with an error. After a 4xx nothing has changed.
    #[error("{message} (HTTP {})", status.as_u16())]
    Refused {
        /// The HTTP status.
        status: StatusCode,
        /// The cause.
        message: String,
    },
    /// There was no whole answer, so a write's outcome is unknown.
    #[error("cannot reach the cloud")]
    Network(#[from] reqwest::Error),
    /// What answered is not a cellsync cloud.
    #[error("the answer is not from a cellsync cloud: {0}")]
    Foreign(#[from] serde_json::Error),
    /// A download couldn't be saved.
    #[error("cannot save the download: {0}")]
    Save(#[from] std::io::Error),
}

type Result<T> = std::result::Result<T, ClientError>;

impl ClientError {
    /// The status that the cloud answered with.
    pub fn status(&self) -> Option<StatusCode> {
        if let ClientError::Refused { status, .. } = self { Some(*status) } else { None }
    }

    fn is_transient(&self) -> bool {
        matches!(self, ClientError::Network(_))
            || matches!(self.status().map(|status| status.as_u16()), Some(429 | 502..=504))
    }
}

impl Client {
    /// A client of the nodes at `urls`, which commas separate. With `ca_pem` it trusts that
    /// certificate authority instead of the system's.
    pub fn new(urls: &str, key: Key, ca_pem: Option<&[u8]>) -> Result<Client> {
        let parse = |text: &str| match Url::parse(text.trim()) {
            Ok(url) if ["http", "https"].contains(&url.scheme()) => Ok(url),
            _ => Err(ClientError::Setup(format!("{text:?} is not an http:// or https:// URL"))),
        };
        let urls: Arc<[Url]> = urls.split(',').map(parse).collect::<Result<_>>()?;
        // Without TLS, a proxy that the environment names would be shown the key, even on loopback.
        let is_secure = urls.iter().all(|url| url.scheme() == "https");
        let build = |http: ClientBuilder| if is_secure { http } else { http.no_proxy() }.build();
        let http = http_client(ca_pem).and_then(build).map_err(|error| {
            ClientError::Setup(format!("cannot use the certificate authority: {error}"))
        })?;
        Ok(Client { http, urls, turn: Arc::default(), key })
    }

    /// The collection's settings.
    pub async fn collection(&self) -> Result<CollectionSettings> {
        self.get("collection").await
    }

    /// Sets the collection's settings.
    pub async fn put_collection(&self, settings: &CollectionSettings) -> Result<()> {
        self.json(Method::PUT, "collection", settings).await.map(drop)
    }

    /// Creates a region, or changes its settings.
    pub async fn put_region(&self, region: &str, settings: &RegionSettings) -> Result<()> {
        self.json(Method::PUT, &region_path(region, ""), settings).await.map(drop)
    }

    /// A region, with every write confirmed so far.
    pub async fn region(&self, region: &str) -> Result<RegionInfo> {
        self.get(&region_path(region, "")).await
    }

    /// Writes to a region, and returns the first version that has the changes.
    pub async fn change(&self, region: &str, changes: &Changes) -> Result<u64> {
        let written: Written = self.post(&region_path(region, "/changes"), changes).await?;
        Ok(written.version)
    }

    /// Up to `limit` of a region's confirmed adds, from the start or after a cursor.
    pub async fn captures(
        &self,
        region: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Captures> {
        let after = after.map(|cursor| format!("&after={}", escape(cursor))).unwrap_or_default();
        let path = region_path(region, &format!("/captures?encoding=base64&limit={limit}{after}"));
        Ok(self.get::<Captures<Base64>>(&path).await?.map(|vector| vector.0))
    }

    /// A record as it was given, if the region has it.
    pub async fn record(&self, region: &str, id: &str) -> Result<Option<Record>> {
        match self.get(&region_path(region, &format!("/records/{}", escape(id)))).await {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Searches a region. The request and the answer are as on a device.
    pub async fn search(
        &self,
        region: &str,
        request: &impl Serialize,
    ) -> Result<serde_json::Value> {
        self.post(&region_path(region, "/search"), request).await
    }

    /// Sends one finished [`ImportPart`](crate::ImportPart), unless the cloud has it from an
    /// earlier attempt, and returns its name. Several may be sent at once.
    pub async fn stage(&self, region: &str, part: Vec<u8>) -> Result<String> {
        let parts = region_path(region, "/parts");
        let staged: Staged = match self.get(&format!("{parts}/{}", Digest::of(&part))).await {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => {
                decode(self.send(Method::POST, &parts, part.into()).await?).await?
            }
            outcome => outcome?,
        };
        Ok(staged.part)
    }

    /// Commits staged parts, and returns once devices can sync them.
    pub async fn import(&self, region: &str, import: &Import) -> Result<Imported> {
        self.post(&region_path(region, "/import"), import).await
    }

    /// The same under a request id of the caller's, which gets the first answer again if it is reused.
    pub async fn import_as(&self, region: &str, import: &Import, id: &str) -> Result<Imported> {
        let (path, body) = (region_path(region, "/import"), serde_json::to_vec(import)?);
        decode(self.send_as(id, Method::POST, &path, body.into()).await?).await
    }

    /// Writes a file that seeds a device with a region.
    pub async fn bundle(&self, region: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        self.download(&region_path(region, "/bundle"), out).await
    }

    /// Writes every record of a region as it was given, as JSON Lines.
    pub async fn export(&self, region: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        self.download(&region_path(region, "/export"), out).await
    }

    /// Enrols devices, up to 10,000 at once, and returns their tokens in order.
    pub async fn enroll(&self, devices: Vec<Enrolment>) -> Result<Vec<String>> {
        let tokens: Tokens = self.post("devices", &Enrolments { devices }).await?;
        Ok(tokens.tokens)
    }

    /// Gives a device other regions.
    pub async fn reassign(&self, device: &str, regions: Vec<String>) -> Result<()> {
        let path = format!("devices/{}", escape(device));
        self.json(Method::PUT, &path, &Assignment { regions }).await.map(drop)
    }

    /// Revokes a device's token, on every node at once.
    pub async fn revoke(&self, device: &str) -> Result<()> {
        let path = format!("devices/{}", escape(device));
        self.send(Method::DELETE, &path, Bytes::new()).await.map(drop)
    }

    /// Trains a new epoch, and returns once every region has published it.
    pub async fn retrain(&self) -> Result<Retrained> {
        decode(self.send(Method::POST, "retrain", Bytes::new()).await?).await
    }

    /// Nodes, regions, epochs and devices.
    pub async fn status(&self) -> Result<Status> {
        self.get("status").await
    }

    /// Makes devices follow the history that the store now holds.
    pub async fn restore(&self, restore: Restore) -> Result<Restored> {
        self.post("restore", &restore).await
    }

    /// Reads and checks the whole store.
    pub async fn verify(&self) -> Result<Verified> {
        self.get("verify").await
    }

    /// The keys that work.
    pub async fn keys(&self) -> Result<Vec<KeyInfo>> {
        Ok(self.get::<Keys>("keys").await?.keys)
    }

    /// Makes a key, which works on every node at once.
    pub async fn create_key(&self, role: Role) -> Result<NewKey> {
        self.post("keys", &KeyRequest { role }).await
    }

    /// Revokes any key but this client's own.
    pub async fn revoke_key(&self, id: &str) -> Result<()> {
        self.send(Method::DELETE, &format!("keys/{}", escape(id)), Bytes::new()).await.map(drop)
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        decode(self.send(Method::GET, path, Bytes::new()).await?).await
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        decode(self.json(Method::POST, path, body).await?).await
    }

    async fn json(&self, method: Method, path: &str, body: &impl Serialize) -> Result<Response> {
        self.send(method, path, serde_json::to_vec(body)?.into()).await
    }

    async fn download(&self, path: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        let mut response = self.send(Method::GET, path, Bytes::new()).await?;
        while let Some(chunk) = response.chunk().await? {
            out.write_all(&chunk)?;
        }
        Ok(())
    }

    async fn send(&self, method: Method, path: &str, body: Bytes) -> Result<Response> {
        self.send_as(&Digest(Host::real().random()).to_string(), method, path, body).await
    }

    async fn send_as(&self, id: &str, method: Method, path: &str, body: Bytes) -> Result<Response> {
        let attempt = || async {
            let base = &self.urls[self.turn.load(Relaxed) % self.urls.len()];
            let url = format!("{}/v1/{path}", base.as_str().trim_end_matches('/'));
            let request = self.http.request(method.clone(), url).bearer_auth(self.key.expose());
            let request = request.header(IDEMPOTENCY_KEY, id).body(body.clone());
            let unhurried = UNHURRIED.iter().any(|name| path.ends_with(name));
            check(if unhurried { request } else { request.timeout(PATIENCE) }.send().await?).await
        };
        let backoff = ExponentialBuilder::new().with_min_delay(Duration::from_millis(50));
        attempt
            .retry(backoff.with_jitter().with_max_times(RETRIES))
            .when(ClientError::is_transient)
            .notify(|_, _| _ = self.turn.fetch_add(1, Relaxed))
            .await
    }
}

async fn check(response: Response) -> Result<Response> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let message = match serde_json::from_slice::<ErrorBody>(&response.bytes().await?) {
        Ok(body) => body.error.message,
        Err(_) => "what answered is not a cellsync node".into(),
    };
    Err(ClientError::Refused { status, message })
}

async fn decode<T: DeserializeOwned>(response: Response) -> Result<T> {
    Ok(serde_json::from_slice(&response.bytes().await?)?)
}

fn region_path(region: &str, rest: &str) -> String {
    format!("regions/{}{rest}", escape(region))
}

fn escape(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
