//! A socket that sleeps until the bytes that its reader waits for have all arrived.
//!
//! A slow link delivers an upload in some twenty packets, and waking for each costs more than their
//! bytes do. A stream states each upload's length, so the kernel can gather it and delay nothing.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::sync::{CancellationToken, DropGuard};

/// The kernel may have to grow a socket's buffer to gather more.
const MOST_GATHERED_BYTES: usize = 48 << 10;
/// A TLS record begins with its kind, a version, and its length in two bytes.
const RECORD_HEAD_BYTES: usize = 5;

/// A client's connection, beneath any TLS.
pub(crate) struct Socket(Arc<Mutex<State>>);

/// Tells a [`Socket`] what its reader waits for. It is an extension of a request that has its
/// connection to itself. The default has no socket, and does nothing.
#[derive(Clone, Default)]
pub(crate) struct Gatherer(Weak<Mutex<State>>);

/// An extension of a reply of short messages, whose own task ends if its client stalls.
#[derive(Clone, Default)]
pub(crate) struct OwnPace(CancellationToken);

impl OwnPace {
    /// For that task to hold.
    pub fn begin(&self) -> DropGuard {
        self.0.clone().drop_guard()
    }

    pub async fn ended(&self) {
        self.0.cancelled().await;
    }
}

struct State {
    tcp: TcpStream,
    /// There is none without TLS.
    record: Option<PartialRecord>,
    /// The bytes yet to be read before the reader has what it waits for. TLS and HTTP only add to
    /// those, so it is never too many.
    awaited: Option<usize>,
    /// Whether the last read found nothing.
    is_asleep: bool,
    low_water: usize,
}

/// What has been read of a TLS record, none of which is passed on until it is whole.
#[derive(Default)]
struct PartialRecord {
    head: [u8; RECORD_HEAD_BYTES],
    read: usize,
}

impl PartialRecord {
    /// What is missing of its head, or else of all of it.
    fn missing(&self) -> usize {
        let [.., high, low] = self.head;
        let body = if self.read < RECORD_HEAD_BYTES { 0 } else { u16::from_be_bytes([high, low]) };
        RECORD_HEAD_BYTES + usize::from(body) - self.read
    }

    fn advance(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (taken, rest) = bytes.split_at(self.missing().min(bytes.len()));
            if self.read < RECORD_HEAD_BYTES {
                self.head[self.read..][..taken.len()].copy_from_slice(taken);
            }
            (self.read, bytes) = (self.read + taken.len(), rest);
            if self.missing() == 0 {
                self.read = 0;
            }
        }
    }
}

impl State {
    fn adjust_low_water(&mut self) {
        let least = self.record.as_ref().map_or(1, PartialRecord::missing);
        let bytes = self.awaited.map_or(1, |bytes| bytes.max(least).min(MOST_GATHERED_BYTES));
        if self.is_asleep && bytes != self.low_water && set_low_water(&self.tcp, bytes) {
            self.low_water = bytes;
        }
    }
}

/// Has the socket count as readable only once it has `bytes`, or has ended. Other systems don't wake
/// a reader when the mark is lowered.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library wraps this option")]
fn set_low_water(tcp: &TcpStream, bytes: usize) -> bool {
    use std::os::fd::AsRawFd;

    let bytes = bytes as libc::c_int;
    let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    let socket = tcp.as_raw_fd();
    // SAFETY: the socket is open, and the value has that length and outlives the call.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) == 0 }
}

#[cfg(not(target_os = "linux"))]
fn set_low_water(_: &TcpStream, _: usize) -> bool {
    false
}

impl Socket {
    /// Nothing may have been read of `tcp` yet.
    pub fn new(tcp: TcpStream, has_tls: bool) -> Socket {
        let record = has_tls.then(PartialRecord::default);
        let state = State { tcp, record, awaited: None, is_asleep: false, low_water: 1 };
        Socket(Arc::new(Mutex::new(state)))
    }

    /// Like a read, but it leaves the bytes for the next.
    pub async fn peek(&self, bytes: &mut [u8]) -> io::Result<usize> {
        poll_fn(|context| self.0.lock().tcp.poll_peek(context, &mut ReadBuf::new(bytes))).await
    }

    pub fn gatherer(&self) -> Gatherer {
        Gatherer(Arc::downgrade(&self.0))
    }
}

impl Gatherer {
    /// Says that the reader needs `bytes` more than it has got, or with none that it wants each as it
    /// comes. It must say so again after each read, as some may have been on their way to it.
    pub fn wait_for(&self, bytes: Option<usize>) {
        let Some(state) = self.0.upgrade() else { return };
        let mut state = state.lock();
        let read = state.record.as_ref().map_or(0, |record| record.read);
        state.awaited = bytes.map(|bytes| bytes.saturating_sub(read));
        state.adjust_low_water();
    }

    /// How many of the bytes that the reader waits for are yet to be read, if it has said.
    pub fn awaited(&self) -> Option<usize> {
        self.0.upgrade()?.lock().awaited
    }

    /// How many of the bytes that the reader waits for have arrived, and are yet to be read.
    pub fn gathered(&self) -> usize {
        let Some(state) = self.0.upgrade() else { return 0 };
        let state = state.lock();
        let unread = || rustix::io::ioctl_fionread(&state.tcp).unwrap_or(0) as usize;
        state.awaited.map_or(0, |awaited| unread().min(awaited.saturating_sub(1)))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (state, before) = (&mut *self.0.lock(), buffer.filled().len());
        let outcome = Pin::new(&mut state.tcp).poll_read(context, buffer);
        let read = &buffer.filled()[before..];
        state.record.iter_mut().for_each(|record| record.advance(read));
        state.awaited = state.awaited.map(|bytes| bytes.saturating_sub(read.len()));
        state.is_asleep = outcome.is_pending();
        state.adjust_low_water();
        outcome
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().tcp).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tcp).poll_shutdown(context)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::{sleep, timeout};

    use super::*;

    async fn connect(has_tls: bool) -> (TcpStream, Socket) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.set_nodelay(true).unwrap();
        (client, Socket::new(listener.accept().await.unwrap().0, has_tls))
    }

    /// The length of the one read that `send` leads to.
    async fn read_after(socket: &mut Socket, send: impl Future<Output = ()>) -> usize {
        let mut buffer = vec![0; 1 << 16];
        let read = timeout(Duration::from_secs(60), socket.read(&mut buffer));
        tokio::join!(biased; read, send).0.expect("the reader was not woken").unwrap()
    }

    async fn trickle(client: &mut TcpStream, bytes: &[u8]) {
        for packet in bytes.chunks(1400) {
            client.write_all(packet).await.unwrap();
            sleep(Duration::from_millis(2)).await;
        }
    }

    #[tokio::test]
    async fn awaited_bytes_come_in_one_read_as_soon_as_the_last_arrives() {
        let (mut client, mut socket) = connect(false).await;
        socket.gatherer().wait_for(Some(20_000));
        assert_eq!(read_after(&mut socket, trickle(&mut client, &[0; 20_000])).await, 20_000);
        assert_eq!(read_after(&mut socket, trickle(&mut client, &[0])).await, 1);
    }

    #[tokio::test]
    async fn the_start_of_a_tls_record_is_not_waited_for_again() {
        let (mut client, mut socket) = connect(true).await;
        let record = |length: u16| {
            [&[23, 3, 3], &length.to_be_bytes()[..], &vec![0; length.into()]].concat()
        };
        let wire = [record(0), record(100), record(16_000)].concat();
        for cut in [0..7, 7..1000] {
            let length = cut.len();
            assert_eq!(read_after(&mut socket, trickle(&mut client, &wire[cut])).await, length);
        }
        socket.gatherer().wait_for(Some(16_000 - 17));
        let rest = &wire[1000..];
        assert_eq!(read_after(&mut socket, trickle(&mut client, rest)).await, rest.len());
    }

    #[tokio::test]
    async fn gathered_bytes_are_counted_and_are_read_once_the_wait_or_the_connection_ends() {
        for is_closed in [false, true] {
            let (mut client, mut socket) = connect(false).await;
            let gatherer = socket.gatherer();
            gatherer.wait_for(Some(20_000));
            let send = async {
                trickle(&mut client, &[0; 5000]).await;
                while gatherer.gathered() < 5000 {
                    sleep(Duration::from_millis(2)).await;
                }
                if is_closed { client.shutdown().await.unwrap() } else { gatherer.wait_for(None) }
            };
            assert_eq!(read_after(&mut socket, send).await, 5000);
        }
    }
}
