//! A light client's radio link, inside its own sockets.
//!
//! It is as slow and as often cut as a [`crate::link::Link`], but it needs no proxy, so one machine
//! can hold thousands. It lies below TLS, so handshakes and headers take their share of it.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::link::{Direction, PACKET_BYTES, Quality, Usage};

/// How late a timer may fire without costing the link any of its rate.
const TIMER_SLACK: Duration = Duration::from_millis(40);
/// Small, so that a node sees a slow reader.
const RECEIVE_BUFFER_BYTES: u32 = 32 << 10;
/// The most that is received at a time. A node can't tell, as the socket's buffer lies between.
const READ_BYTES: usize = 8400;
/// Linux allocates for a write of more.
const MOST_SLICES: usize = 8;
const NEVER: Duration = Duration::from_hours(24 * 365);

static OPEN_SOCKETS: AtomicU64 = AtomicU64::new(0);

/// How many connections this process's light clients have.
pub fn open_sockets() -> u64 {
    OPEN_SOCKETS.load(Relaxed)
}

#[derive(Debug)]
pub struct Radio {
    /// The most that one system call sends.
    burst_bytes: usize,
    began: Instant,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    quality: Quality,
    /// Its cuts are those that have ended, and its `up_time` is unused.
    usage: Usage,
    /// The cut that is under way, or else the next.
    cut: Range<Instant>,
    /// The length of the cuts that have ended.
    down_time: Duration,
    /// When each [`Direction`] has carried all that it was given.
    free_at: [Instant; 2],
    random: ChaCha8Rng,
}

impl State {
    fn plan_cut(&mut self, after: Instant) {
        let [up, down] = [self.quality.cut_every, Some(self.quality.cut_for)]
            .map(|mean| mean.map_or(NEVER, |mean| mean.mul_f64(self.random.sample(Exp1))));
        self.cut = after + up..after + up + down;
    }

    fn advance(&mut self, now: Instant) {
        while self.cut.end <= now {
            self.usage.cuts += 1;
            self.down_time += self.cut.end - self.cut.start;
            self.plan_cut(self.cut.end);
        }
    }
}

impl Radio {
    /// A link that comes up at `began`.
    pub fn new(quality: Quality, burst_bytes: usize, began: Instant, random: ChaCha8Rng) -> Radio {
        let (usage, down_time) = Default::default();
        let (cut, free_at) = (began..began, [began; 2]);
        let mut state = State { quality, usage, cut, down_time, free_at, random };
        state.plan_cut(began);
        Radio { burst_bytes, began, state: Mutex::new(state) }
    }

    /// Ends its cuts and lost replies for good.
    pub fn stop_faults(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.advance(now);
        (state.quality.cut_every, state.quality.lost_replies) = (None, 0.0);
        if now < state.cut.start {
            state.plan_cut(now);
        }
    }

    /// The totals so far.
    pub fn usage(&self) -> Usage {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.advance(now);
        Usage {
            cuts: state.usage.cuts + u64::from(state.cut.contains(&now)),
            up_time: (now.min(state.cut.start) - self.began).saturating_sub(state.down_time),
            ..state.usage
        }
    }

    /// Whether it is cut now, and whether it is busy towards the cloud. There is none before it comes up.
    pub fn look(&self, now: Instant) -> Option<(bool, bool)> {
        let mut state = self.state.lock();
        state.advance(now);
        let is_sending = state.free_at[Direction::Up as usize] + TIMER_SLACK > now;
        (now >= self.began).then(|| (state.cut.contains(&now), is_sending))
    }

    /// Decides whether the reply that has just begun is lost.
    pub fn loses_reply(&self) -> bool {
        let state = &mut *self.state.lock();
        let is_lost = state.random.random_bool(state.quality.lost_replies);
        state.usage.lost_replies += u64::from(is_lost);
        is_lost
    }

    pub async fn connect(self: &Arc<Self>, node: SocketAddr) -> io::Result<Socket> {
        let (cut, cuts_before, round_trip) = {
            let mut state = self.state.lock();
            state.advance(Instant::now());
            (state.cut.start, state.usage.cuts, 2 * state.quality.delay)
        };
        let connect = async {
            sleep(round_trip).await;
            let socket = TcpSocket::new_v4()?;
            socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
            socket.set_nodelay(true)?;
            if node.ip().is_loopback() {
                bind_to_own_loopback_address(&socket);
            }
            socket.connect(node).await
        };
        let (cut_at, mut cut) = (cut, Box::pin(sleep_until(cut)));
        let tcp = tokio::select! {
            biased;
            () = &mut cut => return Err(io::ErrorKind::NetworkUnreachable.into()),
            tcp = connect => tcp?,
        };
        let now = Instant::now();
        OPEN_SOCKETS.fetch_add(1, Relaxed);
        Ok(Socket {
            tcp,
            radio: self.clone(),
            cut: Some(cut),
            cut_at,
            cut_wakes: Waker::noop().clone(),
            cuts_before,
            round_trip,
            sent: Arc::new(Mutex::new(Sent { bytes: 0, last: now })),
            on_air: [(); 2].map(|()| Air { due: now, timer: None }),
            paid_bytes: 0,
            received: Bytes::new(),
            awaits_reply: false,
        })
    }

    /// Reserves air time for some bytes, and says when they will have crossed.
    ///
    /// Bursts only spare system calls, and a link's connections take turns by the packet. So a few bytes
    /// overtake up to a burst. Whatever is reserved next waits for both, which keeps the rate.
    fn reserve(&self, bytes: usize, direction: Direction) -> Instant {
        let mut state = self.state.lock();
        state.usage.count(bytes as u64, direction);
        let [time, others_turns, burst] =
            [bytes, bytes.next_multiple_of(PACKET_BYTES), self.burst_bytes.max(READ_BYTES)]
                .map(|bytes| state.quality.time_for(bytes as u64));
        let (free_at, now) = (&mut state.free_at[direction as usize], Instant::now() - TIMER_SLACK);
        *free_at = now.max(*free_at) + time;
        (now + time + others_turns).clamp(*free_at - burst, *free_at)
    }
}

/// Connections from one address to one node share 28,000 ports, and keep them for a minute after
/// they close. Once half are taken, Linux searches for milliseconds to find each new one a port.
fn bind_to_own_loopback_address(socket: &TcpSocket) {
    static CONNECTIONS: AtomicU16 = AtomicU16::new(0);
    let [high, low] = CONNECTIONS.fetch_add(1, Relaxed).to_be_bytes();
    // Some systems have only one such address, which the socket then gets as usual.
    socket.bind(([127, 1, high, low], 0).into()).ok();
}

/// What a socket has sent.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub bytes: usize,
    /// When the last of them left.
    pub last: Instant,
}

/// A TCP connection over a [`Radio`]. A reply's first bytes bear the whole round trip's delay.
pub struct Socket {
    tcp: TcpStream,
    radio: Arc<Radio>,
    /// Ends when the link's next cut is due.
    cut: Option<Pin<Box<Sleep>>>,
    /// That timer's moment and its task. Polling it would fetch it from memory at each call.
    cut_at: Instant,
    cut_wakes: Waker,
    cuts_before: u64,
    round_trip: Duration,
    pub sent: Arc<Mutex<Sent>>,
    /// For each [`Direction`].
    on_air: [Air; 2],
    /// Bytes to send whose air time is reserved.
    paid_bytes: usize,
    /// Bytes that were read and are still crossing.
    received: Bytes,
    awaits_reply: bool,
}

/// When some bytes will have crossed.
struct Air {
    due: Instant,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Air {
    /// Most calls come once it is due, and those leave the timer alone.
    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        if self.due <= Instant::now() {
            return Poll::Ready(());
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(self.due)));
        if timer.deadline() != self.due {
            timer.as_mut().reset(self.due);
        }
        timer.as_mut().poll(context)
    }
}

impl Socket {
    /// Fails once the link has been cut, and has the task woken when it is.
    fn check_link(&mut self, context: &mut Context) -> io::Result<()> {
        if self.cut_wakes.will_wake(context.waker()) && Instant::now() < self.cut_at {
            return Ok(());
        }
        self.cut_wakes.clone_from(context.waker());
        if self.cut.as_mut().is_none_or(|cut| cut.as_mut().poll(context).is_pending()) {
            return Ok(());
        }
        if self.radio.usage().cuts == self.cuts_before {
            self.cut = None;
            return Ok(());
        }
        // Closing now sends a reset. It can only fail on a connection that is gone already.
        SockRef::from(&self.tcp).set_linger(Some(Duration::ZERO)).ok();
        Err(io::ErrorKind::ConnectionReset.into())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        OPEN_SOCKETS.fetch_sub(1, Relaxed);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.check_link(context)?;
        let on_air = &mut this.on_air[Direction::Down as usize];
        if this.received.is_empty() {
            this.received = Bytes::new();
            let mut space = [MaybeUninit::uninit(); READ_BYTES];
            let mut read = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut this.tcp).poll_read(context, &mut read))?;
            if read.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            let delay = this.round_trip * std::mem::take(&mut this.awaits_reply).into();
            on_air.due = this.radio.reserve(read.filled().len(), Direction::Down) + delay;
            if read.filled().len() <= buffer.remaining() && on_air.poll(context).is_ready() {
                buffer.put_slice(read.filled());
                return Poll::Ready(Ok(()));
            }
            this.received = Bytes::copy_from_slice(read.filled());
        }
        ready!(on_air.poll(context));
        let bytes = buffer.remaining().min(this.received.len());
        buffer.put_slice(&this.received[..bytes]);
        this.received.advance(bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        this.check_link(context)?;
        let on_air = &mut this.on_air[Direction::Up as usize];
        if this.paid_bytes == 0 {
            this.paid_bytes =
                slices.iter().map(|it| it.len()).sum::<usize>().min(this.radio.burst_bytes);
            on_air.due = this.radio.reserve(this.paid_bytes, Direction::Up);
        }
        ready!(on_air.poll(context));
        let mut left = this.paid_bytes;
        let paid: [_; MOST_SLICES] = std::array::from_fn(|place| {
            let slice = slices.get(place).map_or(&[][..], |it| &it[..it.len().min(left)]);
            left -= slice.len();
            IoSlice::new(slice)
        });
        let written = ready!(Pin::new(&mut this.tcp).poll_write_vectored(context, &paid))?;
        (this.paid_bytes, this.awaits_reply) = (this.paid_bytes - written, true);
        let mut sent = this.sent.lock();
        *sent = Sent { bytes: sent.bytes + written, last: Instant::now() };
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::traffic::random;

    const GOOD: Quality = Quality {
        kbps: 8_000,
        delay: Duration::from_millis(5),
        cut_every: None,
        cut_for: Duration::from_millis(50),
        lost_replies: 0.0,
    };

    fn radio(quality: Quality) -> Arc<Radio> {
        Arc::new(Radio::new(quality, 4000, Instant::now(), random(1, 1)))
    }

    /// Sends `request` to a server that answers with the same bytes, and gives its answer.
    async fn echo(radio: &Arc<Radio>, request: &[u8]) -> io::Result<Vec<u8>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut socket = radio.connect(listener.local_addr()?).await?;
        tokio::spawn(async move {
            let ((mut stream, _), mut bytes) = (listener.accept().await?, Vec::new());
            stream.read_to_end(&mut bytes).await?;
            stream.write_all(&bytes).await
        });
        socket.write_all(request).await?;
        socket.shutdown().await?;
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).await.map(|_| reply)
    }

    #[tokio::test]
    async fn connections_share_the_rate_and_every_byte_is_counted() {
        let (radio, request) = (radio(GOOD), Vec::from_iter((0..150_000).map(|i| (i % 251) as u8)));
        let replies = tokio::try_join!(echo(&radio, &request), echo(&radio, &request)).unwrap();
        assert!(replies.0 == request && replies.1 == request);
        let usage = radio.usage();
        assert_eq!((usage.bytes_up, usage.bytes_down), (300_000, 300_000));
        assert!(usage.up_time + 2 * TIMER_SLACK >= GOOD.time_for(450_000), "{usage:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_request_waits_for_one_packet_of_a_burst_and_the_rate_holds() {
        let (quality, began) = (Quality::FIELD, Instant::now());
        let radio = Radio::new(quality, 16_800, began, random(1, 1));
        let crossed = |bytes| radio.reserve(bytes, Direction::Up) - began;
        crossed(16_800);
        assert!(crossed(400) <= quality.time_for(1800));
        let last = (0..1000).map(|_| crossed(400)).max().unwrap();
        assert!(last >= quality.time_for(399_000), "{last:?}");
    }

    #[tokio::test]
    async fn a_cut_ends_a_transfer_until_faults_are_stopped() {
        let radio = radio(Quality { cut_every: Some(Duration::from_millis(50)), ..GOOD });
        assert!(echo(&radio, &vec![0; 10_000_000]).await.is_err());
        radio.stop_faults();
        let cut_ends = radio.state.lock().cut.clone();
        sleep_until(if cut_ends.contains(&Instant::now()) { cut_ends.end } else { Instant::now() })
            .await;
        assert!(echo(&radio, &vec![0; 300_000]).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn time_in_cuts_is_not_link_up_time() {
        let radio = radio(Quality::FIELD);
        sleep(Duration::from_secs(630_000)).await;
        let usage = radio.usage();
        assert!((9_700..10_300).contains(&usage.cuts), "{usage:?}");
        assert!((599_000..601_000).contains(&usage.up_time.as_secs()), "{usage:?}");
    }
}
