//! A node as a process: a real store, real sockets and TLS.

mod cache;
mod files;
mod offline;
mod sockets;
mod start;
mod tls;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderValue;
use axum::middleware::map_response_with_state;
use axum::response::Response;
use axum_server::Handle;
use cellsync_admin::{CaptureMode, with_authorities};
use cellsync_host::Host;
use cellsync_protocol::routes::BUSY_HEADER;
use cellsync_server::Key;
use cellsync_store::backend::{Location, Opened};
use cellsync_store::context::Metrics;
use cellsync_store::{Store, backend};
use futures::future::{OptionFuture, join4};
pub use offline::StoreAt;
use sockets::{Handshakes, HttpPeers};
use start::Starter;
use tls::Identity;
use tokio::task::JoinHandle;
use url::Url;

use crate::{Error, Node, NodeParts, Result, Tuning};

/// How long a shutdown waits for the store to hear of it.
const LEAVE_PATIENCE: Duration = Duration::from_secs(3);
/// How long requests under way then get to finish. An upload on a slow link takes about 8 s.
const GRACE: Duration = Duration::from_secs(15);
const TRIM_INTERVAL: Duration = Duration::from_secs(2);
const BUSY_UPLOADERS: usize = 500;
/// The start of 2026. A calendar before it was never set.
const EARLIEST_UNIX_MS: u64 = 1_767_225_600_000;
/// Shared captures would outrun a large fleet's links, and nobody would have reviewed them.
const FIRST_CAPTURES: CaptureMode = CaptureMode::Hold;

/// How a node runs.
#[derive(Clone, Debug)]
pub struct Config {
    /// A folder, or `s3://BUCKET/PREFIX`. The `AWS_*` variables give the endpoint and the keys.
    pub store: String,
    /// Another such place, for files. Without one, every call about a file is refused.
    pub files: Option<String>,
    /// Lets the S3 client ask the machine's instance metadata service for keys.
    // Off by default, so that nothing asks the metadata service or takes the machine's role
    // unbidden. It spares keeping keys in the environment; no gain was measured. Turn it on where
    // the machine's role gives access to the bucket. It has no journal entry.
    pub instance_credentials: bool,
    /// Lets a node on loopback begin a cloud if the store has none, as [`StoreAt::begin_cloud`] does.
    // Off by default, as a volume that isn't mounted looks like a new store. Turn it on only for a
    // store that is for trying things out. See journal/bugs/new-cloud-on-an-empty-mount-point.md.
    pub may_begin_cloud: bool,
    /// `HOST:PORT`. Port 0 takes any that is free.
    pub listen: String,
    /// The URL at which the other nodes reach this one. The default comes from `listen`, or from
    /// the machine's name if that is every interface.
    pub advertise: Option<String>,
    /// A folder for this node alone. It can be deleted whenever the node is stopped.
    pub cache: PathBuf,
    /// The same on every node of a cluster.
    pub admin_key: Key,
    /// How connections are secured.
    pub tls: Tls,
    /// Intervals, retentions and sizes.
    pub tuning: Tuning,
}

/// How a node's connections are secured.
#[derive(Clone, Debug, Default)]
pub enum Tls {
    /// Plain HTTP on loopback, and [`Tls::Private`] anywhere else.
    #[default]
    Auto,
    /// By the cloud's own certificate authority, whose certificate is saved as `ca.pem` in the cache.
    Private {
        /// Host names that clients use, besides the advertised one.
        names: Vec<String>,
    },
    /// By the operator's certificate.
    Files {
        /// The certificate chain, as PEM.
        cert: PathBuf,
        /// Its private key, as PEM.
        key: PathBuf,
        /// The authority that signed the other nodes' certificates, unless the system trusts it.
        ca: Option<PathBuf>,
    },
    /// Not at all, for a private network behind a proxy that ends TLS.
    Off,
}

/// Runs a node until `shutdown` resolves and the requests under way have finished. It calls `ready`
/// with the node's URL once that answers.
pub async fn serve(
    config: Config,
    ready: impl FnOnce(&str),
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> Result<()> {
    let Config {
        store,
        files,
        instance_credentials,
        may_begin_cloud,
        listen,
        advertise,
        cache,
        admin_key,
        tls,
        tuning,
    } = config;
    cellsync_host::return_freed_memory();
    let host = Host::real();
    check_clock_is_set(&host)?;
    let location = &store;
    if is_absent_folder(location)? {
        cache::check_may_begin_cloud(location, may_begin_cloud)?;
    }
    let Opened { objects: store, bucket, has_own_clock, has_expiring_keys } =
        backend::open(location, instance_credentials).await?;
    if has_expiring_keys {
        tracing::warn!(
            "nothing can renew AWS_SESSION_TOKEN, and the node stops working when that expires: \
             use AWS_SHARED_CREDENTIALS_FILE or --instance-credentials"
        );
    }
    let tuning = Tuning { store_has_own_clock: has_own_clock, ..tuning };
    let before_start =
        Store::new(store.clone(), tuning.store_timeout, Arc::new(Metrics::default()));
    let has_cloud = cache::check(&cache, location, &before_start).await?;
    let files =
        files.as_ref().map(|it| files::open(it, location, &cache, instance_credentials, &tuning));
    let files = OptionFuture::from(files).await.transpose()?;
    let unusable = |error| Error::Invalid(format!("cannot listen on {listen}: {error}"));
    let listener = sockets::bind(&listen).map_err(unusable)?;
    let address = listener.local_addr().map_err(unusable)?;
    if !has_cloud {
        cache::check_may_begin_cloud(location, may_begin_cloud && address.ip().is_loopback())?;
    }
    let tls = match tls {
        Tls::Auto if address.ip().is_loopback() => Tls::Off,
        tls => tls,
    };
    let url = own_url(advertise, address, !matches!(tls, Tls::Off))?;

    let private = async |mut names: Vec<String>| {
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        names.extend([host, "localhost", "127.0.0.1", "::1"].map(String::from));
        let identity = Identity::private(&before_start, names).await?;
        std::fs::write(cache.join("ca.pem"), identity.ca_pem.as_deref().unwrap_or_default())?;
        Ok::<_, Error>(identity)
    };
    let identity = match tls {
        Tls::Off => None,
        Tls::Auto => Some(private(Vec::new()).await?),
        Tls::Private { names } => Some(private(names).await?),
        Tls::Files { cert, key, ca } => Some(Identity::from_files(&cert, &key, ca.as_deref())?),
    };
    let ca_pem = identity.as_ref().and_then(|identity| identity.ca_pem.as_deref());
    let peers = with_authorities(ca_pem, identity.is_some(), HttpPeers::new);
    let peers = Arc::new(peers.map_err(Error::Invalid)?);

    let url = url.as_str().trim_end_matches('/').to_owned();
    let parts = NodeParts {
        store,
        host,
        cache: cache.clone(),
        url: url.clone(),
        admin_key,
        peers,
        tuning,
        first_captures: FIRST_CAPTURES,
    };
    let starter = Starter { parts, store: before_start, bucket };
    let node = starter.start(has_cloud).await?;
    cache::close_to_others(&cache);
    cache::remember(&cache, location);
    tracing::info!(url, "serving");
    ready(&url);

    let handle = Handle::new();
    let tls = identity.as_ref().map(|identity| identity.server.clone());
    let tls = tls.map(|config| Handshakes::new(config, node.cloud.seats.handshakes.clone()));
    let router = node.router_with(files).layer(map_response_with_state(node.clone(), say_if_busy));
    let serving = sockets::serve(listener, tls, router, handle.clone());
    let stopping = async {
        // As a task of its own, so that a rush of connections can't delay its heartbeats.
        let renewal = OptionFuture::from(identity.map(Identity::keep_renewed));
        let background = tokio::spawn(join4(
            node.background(),
            node.clone().watch_load(),
            keep_heap_trimmed(node.clone()),
            renewal,
        ));
        let outcome = run_until(shutdown, background).await;
        if !matches!(tokio::time::timeout(LEAVE_PATIENCE, node.leave()).await, Ok(Ok(()))) {
            tracing::warn!("couldn't tell the other nodes of this shutdown");
        }
        handle.graceful_shutdown(Some(GRACE));
        Ok(outcome)
    };
    let served = tokio::select! {
        served = async { tokio::try_join!(serving, stopping) } => served.map_err(unusable),
        Err(unfit) = starter.finish(&node) => Err(unfit),
    };
    node.kill();
    served?.1
}

/// The feed and the audit would show the dates of a clock that isn't set.
fn check_clock_is_set(host: &Host) -> Result<()> {
    match host.clock.unix_ms() < EARLIEST_UNIX_MS {
        true => Err(Error::invalid("this machine's clock is not set")),
        false => Ok(()),
    }
}

/// Opening such a store would create it.
fn is_absent_folder(location: &str) -> Result<bool> {
    Ok(
        matches!(Location::parse(location)?, Location::Folder(path) if matches!(path.try_exists(), Ok(false))),
    )
}

/// Ends `background` at the `shutdown`. It fails if that task ends first, as no node may serve without it.
async fn run_until<T>(
    shutdown: impl Future<Output = ()>,
    mut background: JoinHandle<T>,
) -> Result<()> {
    tokio::select! {
        biased;
        _ = &mut background => {
            Err(Error::Unavailable("the node stopped, as a bug ended its upkeep: see its log".into()))
        }
        () = shutdown => {
            background.abort();
            _ = background.await;
            Ok(())
        }
    }
}

async fn say_if_busy(State(node): State<Node>, mut response: Response) -> Response {
    if node.cloud.is_busy() {
        response.headers_mut().insert(BUSY_HEADER, HeaderValue::from_static("1"));
    }
    response
}

/// Each job leaves its free memory with the arenas of whichever threads it ran on, where the next
/// doesn't find it. Untrimmed, a node's heap grows with every region that it imports.
///
/// In a rush of uploads the memory would be wanted again at once, so then it is done less often.
async fn keep_heap_trimmed(node: Node) {
    loop {
        let is_busy = node.cloud.uploads.callers() > BUSY_UPLOADERS;
        tokio::time::sleep(if is_busy { 30 * TRIM_INTERVAL } else { TRIM_INTERVAL }).await;
        Host::real().offload(cellsync_host::trim_heap).await;
    }
}

fn own_url(advertise: Option<String>, address: SocketAddr, secure: bool) -> Result<Url> {
    let scheme = if secure { "https" } else { "http" };
    let text = advertise.unwrap_or_else(|| match address.ip().is_unspecified() {
        true => {
            let machine = rustix::system::uname();
            format!("{scheme}://{}:{}", machine.nodename().to_string_lossy(), address.port())
        }
        false => format!("{scheme}://{address}"),
    });
    match Url::parse(&text) {
        Ok(url) if url.scheme() == scheme && url.path() == "/" => Ok(url),
        Ok(url) if url.scheme() == "https" && !secure => Err(Error::Invalid(format!(
            "the node's URL is {text}, but must be http://HOST:PORT, as it serves no TLS: \
             --tls-name HOST turns that on"
        ))),
        _ => Err(Error::Invalid(format!(
            "the node's URL is {text}, but must be {scheme}://HOST:PORT"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_stops_with_an_error_once_its_upkeep_has_panicked() {
        let shutdown = || tokio::time::sleep(GRACE);
        assert!(run_until(shutdown(), tokio::spawn(async { panic!("a bug") })).await.is_err());
        assert!(run_until(shutdown(), tokio::spawn(std::future::pending::<()>())).await.is_ok());
    }
}
