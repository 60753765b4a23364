//! A tablet's radio link: a TCP proxy that is slow, late, cut in mid-body and loses replies.
//!
//! It reads no faster than the link carries, through small buffers, so whatever a sender has written
//! ahead of that is lost in a cut, as it would be in the field.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// The least that is read at a time: one packet.
pub(crate) const PACKET_BYTES: usize = 1400;
/// How long a burst may be. It lets a link make up for timers that fire late.
const BURST: Duration = Duration::from_millis(5);
/// The most reads that can be on their way at once, in one direction of one connection.
const IN_FLIGHT: usize = 256;
/// The start of a TLS record of application data.
const TLS_DATA: &[u8] = &[0x17, 0x03, 0x03];
const SHORTEST_REPLY_BYTES: usize = 100;
/// How the answer to an upload of a stream begins.
const ANSWER: &[u8] = &[b'C', b'S', b'Y', b'N', 1, cellsync_protocol::Kind::Deferred as u8];

/// How good a link is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quality {
    /// Kilobits a second, each way, shared by all its connections. HTTP headers count.
    pub kbps: u32,
    /// Added each way.
    pub delay: Duration,
    /// The mean time between cuts, if there are any.
    pub cut_every: Option<Duration>,
    /// The mean time that a cut lasts.
    pub cut_for: Duration,
    /// The share of replies that are dropped, with their connection, after the cloud has acted.
    pub lost_replies: f64,
}

impl Quality {
    /// A tablet's usual link.
    pub const FIELD: Quality = Quality {
        kbps: 200,
        delay: Duration::from_millis(100),
        cut_every: Some(Duration::from_secs(60)),
        cut_for: Duration::from_secs(3),
        lost_replies: 0.02,
    };

    /// How long the link takes to carry some bytes.
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / (f64::from(self.kbps) * 125.0))
    }

    /// What it carries each way, with its cuts taken into account.
    pub fn mean_bytes_per_second(&self) -> f64 {
        let up_share = self.cut_every.map_or(1.0, |up| up.div_duration_f64(up + self.cut_for));
        f64::from(self.kbps) * 125.0 * up_share
    }

    fn read_bytes(&self) -> usize {
        PACKET_BYTES.max((f64::from(self.kbps) * 125.0 * BURST.as_secs_f64()) as usize)
    }

    fn small_socket(&self) -> io::Result<TcpSocket> {
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(4 * self.read_bytes() as u32)?;
        Ok(socket)
    }
}

/// How the tablet is connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Network {
    /// On a cable: no limit, no faults, and nothing counted.
    Wired,
    /// Out of reach: connections are reset at once.
    Offline,
    /// On the radio, with its [`Quality`].
    Radio,
}

/// What a link has been through on the radio.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Bytes carried towards the cloud.
    pub bytes_up: u64,
    /// Bytes carried towards the tablet.
    pub bytes_down: u64,
    /// Times that it went down.
    pub cuts: u64,
    /// Replies that it dropped.
    pub lost_replies: u64,
    /// How long it has been up.
    pub up_time: Duration,
}

impl Usage {
    /// Its cuts and lost replies.
    pub fn faults(&self) -> u64 {
        self.cuts + self.lost_replies
    }

    pub(crate) fn count(&mut self, bytes: u64, direction: Direction) {
        match direction {
            Direction::Up => self.bytes_up += bytes,
            Direction::Down => self.bytes_down += bytes,
        }
    }
}

/// One tablet's way to every node. It closes when dropped.
pub struct Link {
    shared: Arc<Shared>,
    addresses: Vec<SocketAddr>,
    _tasks: JoinSet<()>,
}

struct Shared {
    quality: Quality,
    /// The network, and whether the link is cut. Any change resets every connection.
    state: watch::Sender<(Network, bool)>,
    meter: Mutex<Meter>,
}

struct Meter {
    usage: Usage,
    up_since: Option<Instant>,
    /// When each [`Direction`] has carried all that it was given.
    free_at: [Instant; 2],
    replies: ChaCha8Rng,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    Up,
    Down,
}

impl Link {
    /// Opens one port on loopback for each of `nodes`. The link starts as a wired one.
    pub fn open(
        runtime: &Handle,
        nodes: &[SocketAddr],
        quality: Quality,
        seed: u64,
    ) -> io::Result<Link> {
        let _context = runtime.enter();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let meter = Meter {
            usage: Usage::default(),
            up_since: None,
            free_at: [Instant::now(); 2],
            replies: ChaCha8Rng::from_rng(&mut random),
        };
        let state = watch::Sender::new((Network::Wired, false));
        let shared = Arc::new(Shared { quality, state, meter: Mutex::new(meter) });
        let (mut tasks, mut addresses) = (JoinSet::new(), Vec::new());
        tasks.spawn(shared.clone().cut_at_random(random));
        for &node in nodes {
            let socket = quality.small_socket()?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            addresses.push(socket.local_addr()?);
            tasks.spawn(shared.clone().accept(socket.listen(64)?, node));
        }
        Ok(Link { shared, addresses, _tasks: tasks })
    }

    /// The addresses that stand for the nodes, in their order.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// Changes the network, which resets its connections.
    pub fn switch_to(&self, network: Network) {
        self.shared.change(|state| *state = (network, false));
    }

    /// The totals so far.
    pub fn usage(&self) -> Usage {
        let meter = self.shared.meter.lock();
        let running = meter.up_since.map_or(Duration::ZERO, |since| since.elapsed());
        Usage { up_time: meter.usage.up_time + running, ..meter.usage }
    }
}

impl Shared {
    fn change(&self, change: impl FnOnce(&mut (Network, bool))) {
        self.state.send_modify(|state| {
            change(state);
            let mut meter = self.meter.lock();
            let ended = meter.up_since.map_or(Duration::ZERO, |since| since.elapsed());
            meter.usage.up_time += ended;
            meter.usage.cuts += u64::from(*state == (Network::Radio, true));
            meter.up_since = (*state == (Network::Radio, false)).then(Instant::now);
        });
    }

    /// Cuts and mends the link at random while the tablet is on the radio.
    async fn cut_at_random(self: Arc<Self>, mut random: ChaCha8Rng) {
        let Some(cut_every) = self.quality.cut_every else { return };
        let mut states = self.state.subscribe();
        loop {
            let (network, cut) = *states.borrow_and_update();
            let mean = if cut { self.quality.cut_for } else { cut_every };
            tokio::select! {
                _ = states.changed() => {}
                () = async { sleep(mean.mul_f64(random.sample(Exp1))).await }, if network == Network::Radio => {
                    self.change(|state| state.1 = !cut && state.0 == Network::Radio);
                }
            }
        }
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, node: SocketAddr) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((tablet, _)) => drop(connections.spawn(self.clone().serve(tablet, node))),
                // With no file descriptor to spare, it would fail again at once.
                Err(_) => sleep(BURST).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn serve(self: Arc<Self>, mut tablet: TcpStream, node: SocketAddr) {
        let mut states = self.state.subscribe();
        let state = *states.borrow_and_update();
        let closed_in_order = tokio::select! {
            result = self.relay(&mut tablet, node, state) => result.is_ok(),
            _ = states.changed() => false,
        };
        if !closed_in_order {
            // Closing now sends a reset. It can only fail on a connection that is gone already.
            SockRef::from(&tablet).set_linger(Some(Duration::ZERO)).ok();
        }
    }

    async fn relay(
        &self,
        tablet: &mut TcpStream,
        node: SocketAddr,
        state: (Network, bool),
    ) -> io::Result<()> {
        tablet.set_nodelay(true)?;
        match state {
            (Network::Wired, _) => {
                let mut node = TcpStream::connect(node).await?;
                node.set_nodelay(true)?;
                tokio::io::copy_bidirectional_with_sizes(tablet, &mut node, 1 << 16, 1 << 16)
                    .await?;
            }
            (Network::Radio, false) => {
                let handshake = 2 * self.quality.delay;
                sleep(handshake).await;
                let mut node = self.quality.small_socket()?.connect(node).await?;
                node.set_nodelay(true)?;
                let ((from_tablet, to_tablet), (from_node, to_node)) =
                    (tablet.split(), node.split());
                let awaits_reply = AtomicBool::new(false);
                tokio::try_join!(
                    self.carry(from_tablet, to_node, Direction::Up, &awaits_reply),
                    self.carry(from_node, to_tablet, Direction::Down, &awaits_reply),
                )?;
            }
            _ => return Err(io::ErrorKind::NetworkUnreachable.into()),
        }
        Ok(())
    }

    /// Carries one direction of a connection until its sender closes it.
    async fn carry(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        direction: Direction,
        awaits_reply: &AtomicBool,
    ) -> io::Result<()> {
        let (air, mut arrivals) = mpsc::channel(IN_FLIGHT);
        let transmit = async move {
            loop {
                let mut packet = Vec::with_capacity(self.quality.read_bytes());
                if from.read_buf(&mut packet).await? == 0 {
                    return Ok(());
                }
                let answers = awaits_reply.swap(direction == Direction::Up, Relaxed);
                // Under TLS, a reply shows only as the first data after a request. A heartbeat is shorter.
                let starts_reply = packet.starts_with(b"HTTP/1.")
                    || (answers && packet.windows(ANSWER.len()).any(|bytes| bytes == ANSWER))
                    || (answers
                        && packet.starts_with(TLS_DATA)
                        && packet.len() >= SHORTEST_REPLY_BYTES);
                let sent = self.reserve(packet.len() as u64, direction, starts_reply)?;
                sleep_until(sent).await;
                air.send((sent + self.quality.delay, packet)).await.map_err(io::Error::other)?;
            }
        };
        let deliver = async {
            while let Some((due, packet)) = arrivals.recv().await {
                sleep_until(due).await;
                to.write_all(&packet).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(transmit, deliver).map(drop)
    }

    /// Reserves air time for a packet and says when it will have left, or loses the reply it starts.
    fn reserve(&self, bytes: u64, direction: Direction, starts_reply: bool) -> io::Result<Instant> {
        let mut meter = self.meter.lock();
        if starts_reply
            && direction == Direction::Down
            && meter.replies.random_bool(self.quality.lost_replies)
        {
            meter.usage.lost_replies += 1;
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        meter.usage.count(bytes, direction);
        let free_at = &mut meter.free_at[direction as usize];
        *free_at = (Instant::now() - BURST).max(*free_at) + self.quality.time_for(bytes);
        Ok(*free_at)
    }
}
