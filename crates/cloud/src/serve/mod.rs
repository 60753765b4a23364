//! A node as a process: a real store, real sockets and TLS.

use std::path::PathBuf;
use std::time::Duration;

use cellsync_server::Key;

use crate::{Result, Tuning};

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
    todo!()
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
