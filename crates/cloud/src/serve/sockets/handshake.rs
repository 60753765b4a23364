//! TLS handshakes, whose costly step may have to wait for its turn.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use axum_server::accept::Accept;
use axum_server::tls_rustls::RustlsConfig;
use futures::future::BoxFuture;
use rustls::server::Acceptor;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::admission::HandshakeQueue;
use crate::serve::tls::allow_ticket;

/// How long a client has for each of its two messages.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(in crate::serve) struct Handshakes {
    config: RustlsConfig,
    queue: Arc<HandshakeQueue>,
}

impl Handshakes {
    pub fn new(config: RustlsConfig, queue: Arc<HandshakeQueue>) -> Handshakes {
        Handshakes { config, queue }
    }

    async fn shake(self, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let hello =
            timeout(PATIENCE, LazyConfigAcceptor::new(Acceptor::default(), socket)).await??;
        // Tablets of 0.2.0 name no protocol, and answer each late reply with more connections. Later
        // ones hold back by themselves, and get more done if they don't wait here.
        let must_queue = hello.client_hello().alpn().is_none();
        let turn = match must_queue {
            true => tokio::select! {
                biased;
                () = closed(&hello.io) => return Err(ErrorKind::ConnectionAborted.into()),
                turn = self.queue.turn() => Some(turn),
            },
            false => None,
        };
        let rest = hello.into_stream_with(self.config.get_inner(), allow_ticket);
        if let Some(turn) = turn {
            tokio::spawn(turn.end());
        }
        timeout(PATIENCE, rest).await?
    }
}

/// Resolves once a client that has sent only its hello gives up.
async fn closed(socket: &TcpStream) {
    if socket.peek(&mut [0]).await.is_ok_and(|bytes| bytes > 0) {
        std::future::pending().await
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
