//! A node's sockets, set up for thousands of slow links that vanish without a word.

mod connection;
mod delivery;
mod front;
mod handshake;
mod peers;

use std::convert::Infallible;
use std::io;
use std::net::{TcpListener, ToSocketAddrs};
use std::time::Duration;

use axum::Router;
use axum_server::accept::DefaultAcceptor;
use axum_server::{Handle, Server};
use connection::{Counting, Gather, Limit};
use front::{Admitted, Front};
pub(super) use handshake::Handshakes;
use hyper_util::rt::TokioTimer;
pub(super) use peers::HttpPeers;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

/// Room for a fleet that reconnects at once. The kernel may cap it.
const BACKLOG: i32 = 8192;
/// How long a connection may be idle, or leave what was sent unacknowledged. It is longer than
/// HTTP clients keep an idle connection, so that they don't send on one that is being closed.
const SILENCE: Duration = Duration::from_secs(120);
/// The most that a connection buffers. The default is 400 KB.
const BUFFER_BYTES: usize = 64 << 10;

/// The requests that another node may have under way on one connection. Most are held polls.
const PEER_STREAMS: u32 = 1 << 14;

/// Listens on `HOST:PORT`.
pub(super) fn bind(listen: &str) -> io::Result<TcpListener> {
    // The usual soft limit of 1,024 files is a tenth of a node's connections.
    let files = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }) {
        tracing::warn!(%error, limit = files.current, "couldn't raise the limit on open files");
    }
    let address = listen.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(SILENCE))?;
        // Or the kernel would take in megabytes of a download for each slow link.
        socket.set_tcp_notsent_lowat(BUFFER_BYTES as u32)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Serves `router` until `handle` says to stop.
pub(super) async fn serve(
    listener: TcpListener,
    tls: Option<Handshakes>,
    router: Router,
    handle: Handle<Admitted>,
) -> io::Result<()> {
    let server = Server::<Admitted>::from_listener(Front::start(listener, router.clone())?);
    let mut server = server.first_request_timeout(SILENCE).handle(handle);
    let mut http1 = server.http_builder().http1();
    http1.timer(TokioTimer::new()).header_read_timeout(SILENCE).max_buf_size(BUFFER_BYTES);
    http1
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(SILENCE)
        .max_concurrent_streams(PEER_STREAMS)
        // Many relayed polls are cancelled at once when their devices' links are cut.
        .max_pending_accept_reset_streams(PEER_STREAMS as usize);
    let service = tower::service_fn(move |Admitted(connection)| {
        let counting =
            Counting { router: router.clone(), connection, gatherer: Default::default() };
        std::future::ready(Ok::<_, Infallible>(counting))
    });
    match tls {
        Some(tls) => {
            server.acceptor(Gather { then: Limit(tls), has_tls: true }).serve(service).await
        }
        None => {
            let plain = Gather { then: Limit(DefaultAcceptor), has_tls: false };
            server.acceptor(plain).serve(service).await
        }
    }
}
