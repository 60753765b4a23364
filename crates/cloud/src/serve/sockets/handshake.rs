//! TLS handshakes, which may give a ticket for the next.

use std::io;
use std::time::Duration;

use axum_server::accept::Accept;
use axum_server::tls_rustls::RustlsConfig;
use futures::future::BoxFuture;
use rustls::server::Acceptor;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::serve::tls::allow_ticket;

/// How long a client has for each of its two messages.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(in crate::serve) struct Handshakes(pub RustlsConfig);

impl Handshakes {
    async fn shake(self, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let hello =
            timeout(PATIENCE, LazyConfigAcceptor::new(Acceptor::default(), socket)).await??;
        timeout(PATIENCE, hello.into_stream_with(self.0.get_inner(), allow_ticket)).await?
    }
}

impl<S: Send + 'static> Accept<TcpStream, S> for Handshakes {
    type Stream = TlsStream<TcpStream>;
    type Service = S;
    type Future = BoxFuture<'static, io::Result<(Self::Stream, S)>>;

    fn accept(&self, socket: TcpStream, service: S) -> Self::Future {
        let handshake = self.clone().shake(socket);
        Box::pin(async move { Ok((handshake.await?, service)) })
    }
}
