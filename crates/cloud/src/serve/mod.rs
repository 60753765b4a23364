//! A node as a process: a real store, real sockets and TLS.

mod stores;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Request, Response};
use bytes::Bytes;
use cellsync_host::Host;
use cellsync_server::Key;

use crate::{Error, Node, NodeParts, Peers, Result, Tuning};

/// How a node runs.
#[derive(Clone, Debug)]
pub struct Config {
    /// A folder, or `s3://BUCKET/PREFIX`. The `AWS_*` variables give the endpoint and the keys.
    pub store: String,
    /// Lets the S3 client ask the machine's instance metadata service for keys.
    pub instance_credentials: bool,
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
    let host = Host::real();
    let store = stores::open(&config.store, config.instance_credentials)?;
    let unusable = |error| Error::Invalid(format!("cannot listen on {}: {error}", config.listen));
    let listener = std::net::TcpListener::bind(&config.listen).map_err(unusable)?;
    let address = listener.local_addr().map_err(unusable)?;
    let url = config.advertise.unwrap_or_else(|| format!("http://{address}"));
    let peers = Arc::new(HttpPeers(http_client(None).map_err(Error::invalid)?));
    let Config { cache, admin_key, tuning, .. } = config;
    let node =
        Node::start(NodeParts { store, host, cache, url: url.clone(), admin_key, peers, tuning })
            .await?;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    ready(&url);
    let leaving = node.clone();
    let stop = async move {
        tokio::select! {
            biased;
            () = shutdown => {}
            () = leaving.background() => {}
        }
        if let Err(error) = leaving.leave().await {
            tracing::warn!(%error, "couldn't tell the other nodes of this shutdown");
        }
    };
    cellsync_server::serve(listener, node.router(), stop).await?;
    node.kill();
    Ok(())
}

struct HttpPeers(reqwest::Client);

#[async_trait::async_trait]
impl Peers for HttpPeers {
    async fn send(&self, url: &str, request: Request<Bytes>) -> io::Result<Response<Bytes>> {
        let (parts, body) = request.into_parts();
        let request = self.0.request(parts.method, format!("{url}{}", parts.uri));
        let answer =
            request.headers(parts.headers).body(body).send().await.map_err(io::Error::other)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut response = Response::new(answer.bytes().await.map_err(io::Error::other)?);
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

/// A client that follows no redirect, so that a key goes only where it was meant to.
pub(crate) fn http_client(ca_pem: Option<&[u8]>) -> reqwest::Result<reqwest::Client> {
    let builder = reqwest::Client::builder()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(Duration::from_secs(5));
    match ca_pem {
        Some(pem) => builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?).build(),
        None => builder.build(),
    }
}
