//! The network, reduced to one call.

use std::fmt::Debug;
use std::io;

use bytes::Bytes;
use futures::stream::BoxStream;

/// A reply's body, as it arrives. An error means that the link was cut.
pub type Body = BoxStream<'static, io::Result<Bytes>>;

/// Carries HTTP requests. It neither retries, times out nor follows redirects.
#[async_trait::async_trait]
pub trait Transport: Debug + Send + Sync {
    /// Sends a request to its absolute URL. Dropping the future or the body ends the exchange.
    async fn send(&self, request: http::Request<Bytes>) -> io::Result<http::Response<Body>>;

    /// Makes later requests use new connections. Behind a balancer, an idle one may lead to a node
    /// that has failed. Requests that are under way go on.
    fn reconnect(&self) {}
}
