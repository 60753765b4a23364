//! Telling when a request is overdue, and where to send it again.
//!
//! A request's own deadline must allow for a bad link and a busy store, so it is long. But once a
//! reply is late, the device asks other URLs whether they are there. An answer shows that the link
//! works, and leaves a connection open to a live node, even behind a balancer. A dead link is sent nothing.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::routes::BUSY_HEADER;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::HeaderMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Transport;
use crate::urls::is_recent;

/// Probes start this long before an allowance runs out, so that they have an outcome by then.
pub const PROBE_TIME: Duration = Duration::from_millis(800);
/// The longest between two probes.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// This many probes may follow a punctual reply at any pace. More show that everything is slow, which
/// their handshakes would make worse. So the gaps between those double, up to [`LONGEST_GAP`].
const FREE_PROBES: u32 = 5;
const FIRST_GAP: Duration = Duration::from_secs(4);
const LONGEST_GAP: Duration = Duration::from_secs(60);
/// How long a probe goes on once nobody waits for it.
const AFTERLIFE: Duration = Duration::from_secs(3);
/// How long the cloud counts as busy once a node has said so. It outlasts the longest `Retry-After`.
const BUSY_SPELL: Duration = Duration::from_secs(90);
/// The cloud's answer to a probe is one line. Anything much longer is some proxy's page.
const MAX_REPLY_CHUNKS: usize = 4;
/// How much of the longest recent delay each later reply keeps in memory.
const DELAY_DECAY: f64 = 0.97;
/// How many times that delay a reply is allowed.
const DELAY_FACTOR: f64 = 1.25;

/// How late one kind of reply may be. It grows with their delays, so that a link which keeps slowing
/// down, or a cloud that is only busy, isn't sent everything twice.
#[derive(Debug, Default)]
pub struct Allowance {
    /// The longest that replies have lately taken, once they were due.
    delay: Mutex<Duration>,
    /// Held by the oldest request under way, which alone may be sent again. The copy of a later one
    /// would slow that down, and the cloud could only keep it waiting.
    pub oldest: tokio::sync::Mutex<()>,
}

impl Allowance {
    pub fn at_least(&self, least: Duration) -> Duration {
        least.max(self.delay.lock().mul_f64(DELAY_FACTOR))
    }

    /// Learns from a reply that came `delay` after it was due.
    pub fn answered(&self, delay: Duration) {
        let mut longest = self.delay.lock();
        *longest = delay.max(longest.mul_f64(DELAY_DECAY));
    }
}

/// Asks nodes whether they are there.
#[derive(Clone, Debug)]
pub struct Prober {
    transport: Arc<dyn Transport>,
    /// By URL, when it last answered, and whether it was healthy.
    answers: Arc<Mutex<BTreeMap<String, (Instant, bool)>>>,
    /// When a node last said that the cloud is busy.
    said_busy: Arc<Mutex<Option<Instant>>>,
    became_busy: Arc<Notify>,
    /// The probes since the last punctual reply, and when the last of them set off.
    fruitless: Arc<Mutex<Option<(u32, Instant)>>>,
}

impl Prober {
    pub fn new(transport: Arc<dyn Transport>) -> Prober {
        Prober {
            transport,
            answers: Arc::default(),
            said_busy: Arc::default(),
            became_busy: Arc::default(),
            fruitless: Arc::default(),
        }
    }

    /// Notes whether a reply says that the cloud is busy.
    pub fn note_load(&self, reply: &HeaderMap) {
        if reply.contains_key(BUSY_HEADER) {
            self.note_busy();
        }
    }

    pub fn note_busy(&self) {
        *self.said_busy.lock() = Some(Instant::now());
        self.became_busy.notify_waiters();
    }

    /// Whether some node has lately said that the cloud is busy.
    pub fn is_busy(&self) -> bool {
        self.was_busy_within(BUSY_SPELL)
    }

    pub fn was_busy_within(&self, time: Duration) -> bool {
        self.said_busy.lock().is_some_and(|said| said.elapsed() < time)
    }

    pub async fn until_busy(&self) {
        let became_busy = self.became_busy.notified();
        if !self.is_busy() {
            became_busy.await;
        }
    }

    /// Whether a node has lately said that it isn't healthy, as one does that stands aside.
    pub fn was_refused_by(&self, url: &str) -> bool {
        matches!(self.answers.lock().get(url), Some(&(then, false)) if is_recent(Some(then)))
    }

    /// When any probe was last answered.
    pub fn last_answer(&self) -> Option<Instant> {
        self.answers.lock().values().map(|&(then, _)| then).max()
    }

    pub fn has_been_healthy_since(&self, url: &str, since: Instant) -> bool {
        matches!(self.answers.lock().get(url), Some(&(then, true)) if then > since)
    }

    /// Asks `urls` in turn, again and again, and gives the place of the first that is healthy, with the
    /// time that its answer took. The first probe has a `head_start`, and each later one twice as long.
    pub async fn first_healthy(
        &self,
        urls: &[String],
        head_start: Duration,
        after_first_round: impl Fn(),
    ) -> (usize, Duration) {
        let (mut probes, mut pause, mut next) =
            (FuturesUnordered::new(), head_start, Instant::now());
        let mut sent = 0;
        loop {
            tokio::select! {
                            biased;
                            Some(answer) = probes.next() => match answer {
                                Some(answer) => return answer,
                                // A node that stands aside, or is down, needs no more of its head start.
                                None if sent < urls.len() => next = Instant::now(),
                                None => {}
                            },
                            () = sleep_until(next) => {
                                if sent == urls.len() {
            after_first_round();
                                }
                                let (place, asked) = (sent % urls.len(), Instant::now());
                                probes.push(async move {
                                    self.is_healthy(&urls[place]).await.then(|| (place, asked.elapsed()))
                                });
                                (next, pause, sent) = (Instant::now() + pause, LONGEST_PAUSE.min(2 * pause), sent + 1);
                            }
                        }
        }
    }

    /// Sends a probe in its turn. It outlasts its future by a moment, as ending it would close its connection,
    /// and the next would need a handshake.
    pub fn is_healthy(&self, url: &str) -> impl Future<Output = bool> + use<> {
        let (prober, url, (mut sender, answer)) =
            (self.clone(), url.to_owned(), oneshot::channel());
        tokio::spawn(async move {
            tokio::select! { biased; () = prober.turn() => {} () = sender.closed() => return }
            let mut probe = pin!(prober.probe(&url));
            tokio::select! {
                biased;
                is_healthy = &mut probe => sender.send(is_healthy).unwrap_or(()),
                () = sender.closed() => { _ = timeout(AFTERLIFE, probe).await }
            }
        });
        async { answer.await == Ok(true) }
    }

    pub fn note_punctual_reply(&self) {
        *self.fruitless.lock() = None;
    }

    /// Waits until another probe may be sent, and counts it.
    async fn turn(&self) {
        loop {
            let due = {
                let (mut fruitless, now) = (self.fruitless.lock(), Instant::now());
                let (count, last) = fruitless.unwrap_or((0, now));
                let doubled = |times: u32| LONGEST_GAP.min(FIRST_GAP * (1 << times.min(8)));
                let due = last + count.checked_sub(FREE_PROBES).map_or(Duration::ZERO, doubled);
                if due <= now {
                    *fruitless = Some((count + 1, now));
                    return;
                }
                due
            };
            sleep_until(due).await;
        }
    }

    async fn probe(&self, url: &str) -> bool {
        let Ok(request) = http::Request::get(format!("{url}/healthz")).body(Bytes::new()) else {
            return false;
        };
        let Ok(reply) = self.transport.send(request).await else { return false };
        self.note_load(reply.headers());
        let is_healthy = reply.status().is_success();
        self.answers.lock().insert(url.into(), (Instant::now(), is_healthy));
        // Read to its end, the connection serves the request's copy.
        reply.into_body().take(MAX_REPLY_CHUNKS).count().await;
        is_healthy
    }
}
