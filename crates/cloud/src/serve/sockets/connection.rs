//! Reading no more of a connection while it has many requests that no caller answers for.
//!
//! HTTP/2 must allow thousands of streams for other nodes' sake, and a server can't tell those from
//! strangers until it has read a request. Left alone, it would take in all that has arrived at once.

use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, Response, Version};
use axum_server::accept::Accept;
use cellsync_protocol::routes::TLS_RECORD_BYTES;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};
use tower::Service;

use super::delivery::deliver;
use crate::admission::{Connection, Exchange};
use crate::socket::{Gatherer, Socket};

/// A connection that has had no room for this long is closed. A refusal takes at most half of it.
pub(super) const PATIENCE: Duration = Duration::from_secs(20);
/// HTTP/2 has a fixed preface, and then frames. A frame's head has its length, kind, flags and stream.
const PREFACE_BYTES: usize = 24;
const HEAD_BYTES: usize = 9;
const HEADERS_FRAME: u8 = 1;
/// A read that fills the server's buffer doubles it, and each stream would keep 64 KiB.
const GATHERED_READ_BYTES: usize = 16_000;

/// Gives another acceptor a [`Socket`], and its requests that socket's [`Gatherer`].
#[derive(Clone)]
pub(super) struct Gather<A> {
    pub then: A,
    pub has_tls: bool,
}

impl<S, A: Accept<Socket, Counting<S>>> Accept<TcpStream, Counting<S>> for Gather<A> {
    type Stream = A::Stream;
    type Service = A::Service;
    type Future = A::Future;

    fn accept(&self, tcp: TcpStream, router: Counting<S>) -> A::Future {
        // This fails only if the connection has, which its first read will show.
        _ = tcp.set_nodelay(true);
        let socket = Socket::new(tcp, self.has_tls);
        let gatherer = socket.gatherer();
        self.then.accept(socket, Counting { gatherer, ..router })
    }
}

/// Limits the connections that another acceptor has set up.
#[derive(Clone)]
pub(super) struct Limit<A>(pub A);

impl<I, S, A> Accept<I, Counting<S>> for Limit<A>
where
    A: Accept<I, Counting<S>, Future: Send + 'static>,
{
    type Stream = Limited<A::Stream>;
    type Service = A::Service;
    type Future = BoxFuture<'static, io::Result<(Self::Stream, Self::Service)>>;

    fn accept(&self, stream: I, router: Counting<S>) -> Self::Future {
        let (connection, gatherer) = (router.connection.clone(), router.gatherer.clone());
        let handshake = self.0.accept(stream, router);
        Box::pin(async move {
            let (stream, router) = tokio::select! {
                biased;
                () = connection.closed() => return Err(io::ErrorKind::ConnectionAborted.into()),
                accepted = handshake => accepted?,
            };
            let limited = Limited {
                stream,
                connection,
                gatherer,
                head: Vec::new(),
                left_in_frame: PREFACE_BYTES,
                last_stream: 0,
                is_at_request: false,
                closing: None,
            };
            Ok((limited, router))
        })
    }
}

/// Makes an [`Exchange`] of each request on one connection.
#[derive(Clone)]
pub(super) struct Counting<S> {
    pub router: S,
    pub connection: Arc<Connection>,
    pub gatherer: Gatherer,
}

impl<B, S> Service<Request<B>> for Counting<S>
where
    S: Service<Request<B>, Response = Response<Body>, Error = Infallible, Future: Send + 'static>,
{
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        self.router.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<B>) -> Self::Future {
        if request.version() < Version::HTTP_2 {
            self.connection.note_serial();
            request.extensions_mut().insert(self.gatherer.clone());
        }
        let exchange = Exchange::begin(self.connection.clone());
        request.extensions_mut().insert(exchange.clone());
        self.router.call(request).map_ok(|response| deliver(response, exchange)).boxed()
    }
}

/// A connection's plain text, which is given to the server a frame at a time.
pub(super) struct Limited<S> {
    stream: S,
    connection: Arc<Connection>,
    gatherer: Gatherer,
    /// What has come of the next frame's head.
    head: Vec<u8>,
    left_in_frame: usize,
    last_stream: u32,
    /// The head that was read last begins a request, which is yet to be counted.
    is_at_request: bool,
    closing: Option<Pin<Box<Sleep>>>,
}

impl<S> Limited<S> {
    fn check_open(&self, context: &Context<'_>) -> io::Result<()> {
        match self.connection.poll_closed(context) {
            Poll::Ready(()) => Err(io::ErrorKind::ConnectionAborted.into()),
            Poll::Pending => Ok(()),
        }
    }

    fn note_head(&mut self) {
        let [a, b, c, kind, _, d, e, f, g] = self.head[..] else { return };
        self.head.clear();
        self.left_in_frame = u32::from_be_bytes([0, a, b, c]) as usize;
        // The first bit is reserved.
        let stream = u32::from_be_bytes([d & 0x7f, e, f, g]);
        if kind == HEADERS_FRAME && stream > self.last_stream {
            (self.last_stream, self.is_at_request) = (stream, true);
        }
    }

    fn poll_room(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.connection.poll_next_request(context).is_ready() {
            (self.is_at_request, self.closing) = (false, None);
            return Poll::Ready(Ok(()));
        }
        ready!(self.closing.get_or_insert_with(|| Box::pin(sleep(PATIENCE))).poll_unpin(context));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl<S: AsyncRead + Unpin> Limited<S> {
    fn poll_read_at_most(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
        most: usize,
    ) -> Poll<io::Result<()>> {
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most.min(buffer.remaining())));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut part))?;
        let read = part.filled().len();
        buffer.advance(read);
        Poll::Ready(Ok(()))
    }

    /// TLS gives one record at a time, and the server would wake the request's task for each.
    fn poll_read_gathered(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut room = GATHERED_READ_BYTES.min(buffer.remaining());
        let start = buffer.filled().len();
        loop {
            let before = buffer.filled().len();
            let outcome = self.poll_read_at_most(context, buffer, room.min(TLS_RECORD_BYTES));
            let read = buffer.filled().len() - before;
            room -= read;
            if read == 0 {
                // The next read meets the same end.
                return if before == start { outcome } else { Poll::Ready(Ok(())) };
            }
            if room == 0 || self.gatherer.awaited().is_none_or(|bytes| bytes == 0) {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Limited<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        this.check_open(context)?;
        if this.gatherer.awaited().is_some() {
            return this.poll_read_gathered(context, buffer);
        }
        if this.connection.is_exempt() {
            return Pin::new(&mut this.stream).poll_read(context, buffer);
        }
        if this.is_at_request {
            ready!(this.poll_room(context))?;
        }
        let is_head = this.left_in_frame == 0;
        let most = if is_head { HEAD_BYTES - this.head.len() } else { this.left_in_frame };
        let before = buffer.filled().len();
        ready!(this.poll_read_at_most(context, buffer, most))?;
        let read = &buffer.filled()[before..];
        match is_head {
            true => this.head.extend_from_slice(read),
            false => this.left_in_frame -= read.len(),
        }
        this.note_head();
        Poll::Ready(Ok(()))
    }
}

/// Each write waits until TLS has sent the last, or that would keep 64 KiB for each slow link.
impl<S: AsyncWrite + Unpin> AsyncWrite for Limited<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.check_open(context)?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.check_open(context)?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
