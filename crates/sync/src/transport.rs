//! The network, reduced to two calls.

use std::fmt::Debug;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use cellsync_protocol::v2::seal;
use cellsync_protocol::v2::upload_stream::UploadLength;
use futures::StreamExt;
use futures::stream::BoxStream;

/// A reply's body, as it arrives. An error means that the link was cut.
pub type Body = BoxStream<'static, io::Result<Bytes>>;

/// The body of a [stream of uploads](cellsync_protocol::v2::upload_stream), as it is due to be sent.
pub type UploadPieces = BoxStream<'static, UploadPiece>;

/// The next bytes of a stream of uploads.
#[derive(Clone, Debug)]
pub struct UploadPiece {
    /// The whole upload that they are part of.
    pub upload: Bytes,
    /// Where they are in it.
    pub range: Range<usize>,
}

impl UploadPiece {
    /// What goes into the request's body. An upload's first piece has that upload's length in front.
    pub fn to_wire(&self) -> Bytes {
        let bytes = self.upload.slice(self.range.clone());
        match self.range.start {
            0 => [&seal(&UploadLength::of(&self.upload)), &bytes[..]].concat().into(),
            _ => bytes,
        }
    }

    /// The length of [`UploadPiece::to_wire`].
    pub fn wire_bytes(&self) -> usize {
        self.range.len() + if self.range.start == 0 { UploadLength::SEALED_BYTES } else { 0 }
    }
}

/// Carries HTTP requests. It neither retries, times out nor follows redirects.
#[async_trait::async_trait]
pub trait Transport: Debug + Send + Sync {
    /// Sends a request to its absolute URL. Dropping the future or the body ends the exchange.
    async fn send(&self, request: http::Request<Bytes>) -> io::Result<http::Response<Body>>;

    /// Sends a request whose body goes on while its reply arrives. The default sends nothing until
    /// that body has ended, as some proxies do, and a sync then does without streams.
    async fn send_stream(
        &self,
        request: http::Request<UploadPieces>,
    ) -> io::Result<http::Response<Body>> {
        let (head, pieces) = request.into_parts();
        let body = pieces.map(|piece| Vec::from(piece.to_wire())).concat().await;
        self.send(http::Request::from_parts(head, body.into())).await
    }

    /// Makes later requests use new connections. Behind a balancer, an idle one may lead to a node
    /// that has failed. Requests that are under way go on.
    fn reconnect(&self) {}

    /// Gives up the connections that no request is using, though none has failed.
    fn close_idle(&self) {}
}
