//! The network, reduced to one call, and the real one.

use std::fmt::Debug;
use std::io;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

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
#[derive(Clone, Debug)]
pub struct HttpTransport(reqwest::Client);

impl HttpTransport {
    /// A client that trusts the PEM `ca_certificate` if given, or else the system's.
    pub fn new(ca_certificate: Option<&[u8]>) -> Result<HttpTransport> {
        let unusable = |error| Error::Invalid(format!("TLS can't be set up: {}", causes(error)));
        // The token must reach only the URLs that the device was given.
        let mut client =
            reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).no_proxy();
        if let Some(pem) = ca_certificate {
            client = client
                .tls_certs_only(reqwest::Certificate::from_pem_bundle(pem).map_err(unusable)?);
        }
        client.build().map(HttpTransport).map_err(unusable)
    }
}

#[async_trait::async_trait]
impl Transport for HttpTransport {
    async fn send(&self, request: http::Request<Bytes>) -> io::Result<http::Response<Body>> {
        let cut = |error| io::Error::other(causes(error));
        let reply = self.0.execute(request.try_into().map_err(cut)?).await.map_err(cut)?;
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
