//! A node's sockets, set up for thousands of slow links that vanish without a word.

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::time::Duration;

use axum::Router;
use axum::http::{Request, Response};
use axum_server::Handle;
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use bytes::Bytes;
use hyper_util::rt::TokioTimer;
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

use crate::Peers;

/// Room for a fleet that reconnects at once. The kernel may cap it.
const BACKLOG: i32 = 8192;
/// How long a connection may be idle, or leave what was sent unacknowledged. It is longer than
/// HTTP clients keep an idle connection, so that they don't send on one that is being closed.
const SILENCE: Duration = Duration::from_secs(120);
/// The most that a connection buffers. The default is 400 KB.
const BUFFER_BYTES: usize = 64 << 10;

/// The requests that another node may have under way on one connection. Most are held polls.
const PEER_STREAMS: u32 = 1 << 14;
/// A longer body would hold up the other requests on a shared connection.
const SHORT_BODY_BYTES: usize = 32 << 10;
/// A shared connection is replaced once it has been silent for twice this long.
const PEER_SILENCE: Duration = Duration::from_secs(3);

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
    tls: Option<RustlsConfig>,
    router: Router,
    handle: Handle<SocketAddr>,
) -> io::Result<()> {
    let server = axum_server::from_tcp(listener)?.first_request_timeout(SILENCE);
    let server = server.accept_error_handler(warn_if_out_of_files);
    let mut server = server.handle(handle).acceptor(NoDelayAcceptor::new());
    let mut http1 = server.http_builder().http1();
    http1.timer(TokioTimer::new()).header_read_timeout(SILENCE).max_buf_size(BUFFER_BYTES);
    http1
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(SILENCE)
        .max_concurrent_streams(PEER_STREAMS)
        // Many relayed polls are cancelled at once when their devices' links are cut.
        .max_pending_accept_reset_streams(PEER_STREAMS as usize);
    let service = router.into_make_service();
    match tls {
        Some(tls) => {
            server.map(|plain| RustlsAcceptor::new(tls).acceptor(plain)).serve(service).await
        }
        None => server.serve(service).await,
    }
}

/// The server only pauses then, and devices would see nothing but timeouts.
fn warn_if_out_of_files(_: Option<&SocketAddr>, error: &io::Error) {
    if Errno::from_io_error(error) == Some(Errno::MFILE) {
        let limit = getrlimit(Resource::Nofile).current;
        tracing::warn!(limit, "out of open files: allow three for each tablet that a node serves");
    }
}

/// Starts a client that follows no redirect, so that a key goes only where it was meant to.
pub(crate) fn http_client(ca_pem: Option<&[u8]>) -> reqwest::Result<reqwest::ClientBuilder> {
    // Large bodies on one HTTP/2 connection would hold up each other.
    Ok(client_builder(ca_pem)?.http1_only())
}

fn client_builder(ca_pem: Option<&[u8]>) -> reqwest::Result<reqwest::ClientBuilder> {
    let builder = reqwest::Client::builder()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(Duration::from_secs(5));
    Ok(match ca_pem {
        Some(pem) => builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?),
        None => builder,
    })
}

/// The other nodes, over HTTP.
///
/// In a shift change a node has thousands of polls and references under way to each other node. A
/// connection for each would take as many files and handshakes as the devices do, so they share one.
pub(super) struct HttpPeers {
    shared: reqwest::Client,
    separate: reqwest::Client,
}

impl HttpPeers {
    pub fn new(ca_pem: Option<&[u8]>) -> reqwest::Result<HttpPeers> {
        let shared = client_builder(ca_pem)?
            .http2_prior_knowledge()
            .http2_keep_alive_interval(PEER_SILENCE)
            .http2_keep_alive_timeout(PEER_SILENCE);
        let separate = http_client(ca_pem)?.no_proxy().build()?;
        Ok(HttpPeers { shared: shared.no_proxy().build()?, separate })
    }
}

#[async_trait::async_trait]
impl Peers for HttpPeers {
    async fn send(&self, url: &str, request: Request<Bytes>) -> io::Result<Response<Bytes>> {
        let (parts, body) = request.into_parts();
        // Pings go apart, so that one lost packet on a full link doesn't silence a node.
        let is_short = body.len() <= SHORT_BODY_BYTES
            && ["/poll", "/upload"].iter().any(|end| parts.uri.path().ends_with(end));
        let client = if is_short { &self.shared } else { &self.separate };
        let request = client.request(parts.method, format!("{url}{}", parts.uri));
        let sent = request.headers(parts.headers).body(body).send();
        let answer = sent.await.map_err(io_error)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut response = Response::new(answer.bytes().await.map_err(io_error)?);
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

/// Keeps the kind of the error at the bottom.
fn io_error(error: reqwest::Error) -> io::Error {
    let causes =
        std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    let kind = causes.filter_map(|cause| cause.downcast_ref().map(io::Error::kind)).last();
    io::Error::new(kind.unwrap_or(io::ErrorKind::Other), error)
}
