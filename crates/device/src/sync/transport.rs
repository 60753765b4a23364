//! The network, reduced to one call, and the real one.

use std::fmt::Debug;
use std::io;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::uri::Scheme;
use reqwest::redirect::Policy;
use reqwest::{Certificate, Client, ClientBuilder};
use tokio::sync::OnceCell;

use crate::{Error, Result};

/// A reply's body, as it arrives. An error means that the link was cut.
pub type Body = BoxStream<'static, io::Result<Bytes>>;

/// Carries HTTP requests. It neither retries, times out nor follows redirects.
#[async_trait::async_trait]
pub trait Transport: Debug + Send + Sync {
    /// Sends a request to its absolute URL. Dropping the future or the body ends the exchange.
    async fn send(&self, request: http::Request<Bytes>) -> io::Result<http::Response<Body>>;
}

/// HTTP and HTTPS over the machine's network.
#[derive(Debug)]
pub struct HttpTransport {
    /// Trusts only the given certificates. Without any it serves plain HTTP alone.
    private: Client,
    /// Trusts the system's, if none were given. They are slow to load, so it waits until needed.
    public: Option<OnceCell<Client>>,
}

/// The token must reach only the URLs that the device was given. HTTP/2 would keep a connection
/// after a request on it has stalled, and send every retry the same dead way.
fn client() -> ClientBuilder {
    Client::builder().redirect(Policy::none()).no_proxy().http1_only()
}

impl HttpTransport {
    /// A client that trusts the PEM `ca_certificate` if given, or else the system's.
    pub fn new(ca_certificate: Option<&[u8]>) -> Result<HttpTransport> {
        let unusable =
            |cause: String| Error::Invalid(format!("the CA certificate is unusable: {cause}"));
        let trusted = Certificate::from_pem_bundle(ca_certificate.unwrap_or_default());
        let trusted = trusted.map_err(causes).map_err(unusable)?;
        if ca_certificate.is_some() && trusted.is_empty() {
            return Err(unusable("it holds no PEM certificate".into()));
        }
        let private = client().tls_certs_only(trusted).build().map_err(causes).map_err(unusable)?;
        Ok(HttpTransport { private, public: ca_certificate.is_none().then(OnceCell::new) })
    }
}

#[async_trait::async_trait]
impl Transport for HttpTransport {
    async fn send(&self, request: http::Request<Bytes>) -> io::Result<http::Response<Body>> {
        let cut = |error| io::Error::other(causes(error));
        let client =
            match self.public.as_ref().filter(|_| request.uri().scheme() == Some(&Scheme::HTTPS)) {
                Some(public) => {
                    public.get_or_try_init(|| async { client().build() }).await.map_err(cut)?
                }
                None => &self.private,
            };
        let reply = client.execute(request.try_into().map_err(cut)?).await.map_err(cut)?;
        let (status, headers) = (reply.status(), reply.headers().clone());
        let mut reply = http::Response::new(reply.bytes_stream().map_err(cut).boxed());
        (*reply.status_mut(), *reply.headers_mut()) = (status, headers);
        Ok(reply)
    }
}

/// An error with its causes, since the last of them is the one that says something.
fn causes(error: reqwest::Error) -> String {
    let error: &dyn std::error::Error = &error.without_url();
    let chain = std::iter::successors(Some(error), |error| error.source());
    chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
