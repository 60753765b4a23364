//! TLS handshakes, whose costly step may have to wait for its turn.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use axum_server::accept::Accept;
use axum_server::tls_rustls::RustlsConfig;
use futures::future::BoxFuture;
use rustls::server::Acceptor;
use tokio::time::{Instant, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::admission::HandshakeQueue;
use crate::serve::tls::allow_ticket;
use crate::socket::Socket;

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

    async fn shake(self, socket: Socket) -> io::Result<TlsStream<Socket>> {
        let hello =
            timeout(PATIENCE, LazyConfigAcceptor::new(Acceptor::default(), socket)).await??;
        // Nodes and browsers offer HTTP/2, and are few.
        let must_queue =
            hello.client_hello().alpn().is_none_or(|mut all| all.all(|it| it != b"h2"));
        let turn = match must_queue {
            true => tokio::select! {
                biased;
                () = closed(&hello.io) => return Err(ErrorKind::ConnectionAborted.into()),
                turn = self.queue.turn() => Some(turn),
            },
            false => None,
        };
        let began = Instant::now();
        let rest = hello.into_stream_with(self.config.get_inner(), allow_ticket);
        if let Some(turn) = turn {
            tokio::spawn(turn.end(began.elapsed()));
        }
        timeout(PATIENCE, rest).await?
    }
}

/// Resolves once a client that has sent only its hello gives up.
async fn closed(socket: &Socket) {
    if socket.peek(&mut [0]).await.is_ok_and(|bytes| bytes > 0) {
        std::future::pending().await
    }
}

impl<S: Send + 'static> Accept<Socket, S> for Handshakes {
    type Stream = TlsStream<Socket>;
    type Service = S;
    type Future = BoxFuture<'static, io::Result<(Self::Stream, S)>>;

    fn accept(&self, socket: Socket, service: S) -> Self::Future {
        let handshake = self.clone().shake(socket);
        Box::pin(async move { Ok((handshake.await?, service)) })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;
    use rustls::crypto::aws_lc_rs::default_provider;
    use rustls::server::{ClientHello, ResolvesServerCert};
    use rustls::sign::CertifiedKey;
    use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Counts the handshakes that get to their costly step, and ends them there.
    #[derive(Debug, Default)]
    struct Begun(AtomicUsize);

    impl ResolvesServerCert for Begun {
        fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
            self.0.fetch_add(1, Relaxed);
            None
        }
    }

    /// Both ends of a connection on which a hello that names `protocols` has arrived.
    async fn after_hello(protocols: &[&[u8]]) -> (TcpStream, Socket) {
        let config = ClientConfig::builder_with_provider(default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let mut config =
            config.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
        let mut tls = ClientConnection::new(config.into(), "node".try_into().unwrap()).unwrap();
        let (listener, mut hello) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Vec::new());
        tls.write_tls(&mut hello).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(&hello).await.unwrap();
        let (server, _) = listener.accept().await.unwrap();
        while server.peek(&mut hello).await.unwrap() < hello.len() {}
        (client, Socket::new(server, true))
    }

    /// How many of ten clients get a handshake at once from a node whose turns are all taken.
    async fn handshakes_of_a_busy_node(protocols: &[&[u8]]) -> usize {
        let (queue, begun) = (Arc::<HandshakeQueue>::default(), Arc::new(Begun::default()));
        let mut turns = Vec::from_iter((0..1 << 16).map(|_| queue.turn().boxed()));
        let _taken = Vec::from_iter(turns.iter_mut().map(|turn| turn.now_or_never()));
        let config = ServerConfig::builder_with_provider(default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = RustlsConfig::from_config(config.with_cert_resolver(begun.clone()).into());
        for _ in 0..10 {
            let (_client, server) = after_hello(protocols).await;
            let shake = Handshakes::new(config.clone(), queue.clone()).shake(server);
            _ = tokio::task::unconstrained(shake).now_or_never();
        }
        begun.0.load(Relaxed)
    }

    #[tokio::test]
    async fn a_busy_node_has_the_handshakes_of_tablets_wait_and_not_those_of_nodes() {
        assert_eq!(handshakes_of_a_busy_node(&[]).await, 0);
        assert_eq!(handshakes_of_a_busy_node(&[b"http/1.1"]).await, 0);
        assert_eq!(handshakes_of_a_busy_node(&[b"h2", b"http/1.1"]).await, 10);
    }
}
