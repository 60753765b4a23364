//! Passing a request to its region's writer, and noticing quickly when that has gone.
//!
//! A short deadline can't tell a dead writer from a busy one, and giving up on a busy one starts a
//! race that makes it busier. So a request waits while the writer is [fit](super::fitness) and
//! [has it in hand](super::relays), up to a long deadline. A node that is itself in trouble would do
//! no better, and leaves it to the deadlines of the writer's own calls. A node that is overloaded, or
//! whose requests reach few others, blames no writer for a silence before the long deadline.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::{HeaderValue, Request, Response, StatusCode};
use bytes::Bytes;
use cellsync_server::ErrorBody;
use cellsync_store::{CONTENDED, usual_time};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::fitness::BEATS_AWAY;
use super::relays::{NUMBER, Progress, Waiting, Work};
use super::weight::{FULL, LATE};
use super::{Cluster, Peer};

/// On a request, the key of the node that it is meant for. On the answer, the same key again.
pub(crate) const PEER_KEY: &str = "cellsync-peer-key";

/// How long a request may be on its way to a writer. A ping gets half of it.
pub(super) const BEATS_OF_SILENCE: u32 = 7;
/// A node that may still beat is out of reach once it has answered nothing at all for this long.
const BEATS_TO_LOSS: u32 = 5;
/// A request waits this long even so, as the silence may have been this node's own.
const LEAST_BEATS_TO_WAIT: u32 = 2;
/// A request counts as held up once it has been on its way for this long.
const BEATS_TO_ARRIVE: u32 = 2;
/// How long a writer may have a request in hand, unless that is a job.
const BEATS_TO_WORK: u32 = 30;
/// About what a slot takes beyond its request's bytes. A trial that left it out would be too easy.
const ENTRY_BYTES: u64 = 1 << 10;
/// How long a write may wait at a node that has given up its region. A late one loses every race with the heir.
const BEATS_TO_FOLLOW: u32 = 1;
/// How long a question to all the nodes waits for each.
const BEATS_TO_ANSWER: u32 = 3;

/// Carries requests to the other nodes of a cluster.
#[async_trait::async_trait]
pub trait Peers: Send + Sync {
    /// Sends `request`, whose URI is a path, to the node at `url`. It need have no deadline.
    /// `ConnectionRefused` says that the node is gone. After any other error it is tried again.
    /// If the answer comes in pieces, each is told to the request's [`Progress`].
    async fn send(&self, url: &str, request: Request<Bytes>) -> io::Result<Response<Bytes>>;
}

/// Reaches no other node, for one that runs alone.
#[derive(Clone, Copy, Debug)]
pub struct NoPeers;

#[async_trait::async_trait]
impl Peers for NoPeers {
    async fn send(&self, _: &str, _: Request<Bytes>) -> io::Result<Response<Bytes>> {
        Err(ErrorKind::ConnectionRefused.into())
    }
}

/// What came of passing a request on.
#[derive(Default)]
pub(crate) struct Forwarded {
    /// The writer's. There is none if this node should do the work.
    pub answer: Option<Response<Bytes>>,
    /// Some copy of the request went unanswered or failed, and may take effect.
    pub in_doubt: bool,
}

/// Why a request stops waiting for a writer.
#[derive(Debug)]
enum Fault {
    /// It refuses connections, or answers nothing.
    Gone,
    /// It has stood aside, or is given up already.
    Withdrawn,
    /// It answers pings, but requests don't reach it, or it commits none of them.
    Stuck,
    /// It has given up this request's region, and keeps its others.
    Moved,
    /// This request alone has taken too long. The writer keeps its regions.
    Late,
}

impl Cluster {
    /// Passes a request to `region`'s writer, or to the next if that is lost.
    pub async fn forward(&self, region: &str, request: &Request<Bytes>) -> Forwarded {
        self.forward_while(|| self.writer(region), request).await
    }

    /// Resolves once a write should wait no longer at this node, which has given up its `region`.
    pub async fn until_given_up(&self, region: &str) {
        self.until(|| self.weight().now < FULL && self.writer(region).is_some()).await;
    }

    async fn until(&self, has_moved: impl Fn() -> bool) {
        sleep(self.beats(BEATS_TO_FOLLOW)).await;
        while !has_moved() {
            sleep(self.beats(BEATS_TO_FOLLOW)).await;
        }
    }

    /// Passes a request to the node at `url`, and to no other.
    pub async fn forward_to(&self, url: &str, request: &Request<Bytes>) -> Forwarded {
        let node = || self.peers().into_iter().find(|it| it.url() == url && it.takes_requests());
        self.forward_while(node, request).await
    }

    /// Passes a request to the `chosen` node, which is chosen again whenever one is lost.
    async fn forward_while(
        &self,
        chosen: impl Fn() -> Option<Arc<Peer>>,
        request: &Request<Bytes>,
    ) -> Forwarded {
        let (work, number) = (Work::of(request), self.next_relay.fetch_add(1, Relaxed));
        let (mut request, mut unanswered) = (request.clone(), 0);
        request.headers_mut().insert(NUMBER, number.into());
        while let Some(peer) = chosen() {
            let waiting = peer.relays.begin(number, work.hold());
            request.extensions_mut().insert(Progress(peer.clone(), number));
            let has_moved =
                || peer.weight().now < FULL && chosen().is_none_or(|it| !Arc::ptr_eq(&it, &peer));
            let outcome = tokio::select! {
                biased;
                answer = self.deliver(&peer, &request, &mut unanswered) => answer.ok_or(Fault::Gone),
                fault = self.until_fault(&peer, &waiting, work, request.body().len()) => Err(fault),
                () = self.until(has_moved), if work == Work::Commit => Err(Fault::Moved),
            };
            match outcome {
                // The request's body never came through.
                Ok(answer) if answer.status() == StatusCode::REQUEST_TIMEOUT => {
                    self.give_up(&peer, Fault::Stuck);
                }
                // The writer may have been started with another key, so this node judges for itself.
                Ok(answer) if answer.status() == StatusCode::UNAUTHORIZED => break,
                Ok(answer)
                    if answer.status().is_server_error()
                        && !reports_contention(&answer)
                        && self.has_been_well_for(self.beats(BEATS_OF_SILENCE)) =>
                {
                    return Forwarded { answer: None, in_doubt: true };
                }
                Ok(answer) => {
                    // It can write to the store, however late its heartbeats are.
                    if answer.status().is_success() && work == Work::Commit {
                        let mut liveness = peer.liveness.lock();
                        (liveness.missed_beats, liveness.committed) = (0, Instant::now());
                    }
                    self.context.metrics.forwards.inc();
                    return Forwarded { answer: Some(answer), in_doubt: unanswered > 0 };
                }
                Err(Fault::Moved) => {}
                Err(Fault::Late) => break,
                Err(fault) => self.give_up(&peer, fault),
            }
        }
        Forwarded { answer: None, in_doubt: unanswered > 0 }
    }

    /// Asks `region`'s writer to publish its head on `epoch`, and says whether another node has.
    pub async fn ask_to_publish(&self, region: &str, epoch: u32) -> bool {
        let request = Request::post(format!("/peer/v1/regions/{region}/publish?epoch={epoch}"));
        let request = request.body(Bytes::new()).expect("a region's name is safe in a path");
        self.forward(region, &request)
            .await
            .answer
            .is_some_and(|answer| answer.status().is_success())
    }

    /// The answers to a `GET` of `path`, from those of the other nodes that give one promptly.
    pub async fn ask_all(&self, path: &'static str) -> Vec<Bytes> {
        let ask = |peer: Arc<Peer>| async move {
            let request = Request::get(path).body(Bytes::new()).expect("the request is fixed");
            let answer = timeout(self.beats(BEATS_TO_ANSWER), self.send(&peer, request)).await;
            Some(answer.ok()?.ok().filter(|answer| answer.status().is_success())?.into_body())
        };
        let able = self.peers().into_iter().filter(|peer| peer.is_alive());
        join_all(able.map(ask)).await.into_iter().flatten().collect()
    }

    /// Whether a request's [`PEER_KEY`] is this node's.
    pub fn is_own_key(&self, key: &HeaderValue) -> bool {
        self.info.has_key(key)
    }

    /// Sends a request until it is answered, or the peer proves not to be at its address.
    async fn deliver(
        &self,
        peer: &Peer,
        request: &Request<Bytes>,
        unanswered: &mut u32,
    ) -> Option<Response<Bytes>> {
        let mut pause = self.beats(1) / 16;
        loop {
            *unanswered += 1;
            match self.send(peer, request.clone()).await {
                Err(error) if error.kind() != ErrorKind::ConnectionRefused => sleep(pause).await,
                outcome => {
                    *unanswered -= u32::from(outcome.is_ok());
                    return outcome.ok();
                }
            }
            pause = (2 * pause).min(self.beats(1));
        }
    }

    /// Resolves once a request of `bytes` should wait no longer for `peer`.
    async fn until_fault(
        &self,
        peer: &Peer,
        waiting: &Waiting<'_>,
        work: Work,
        bytes: usize,
    ) -> Fault {
        let (asked, sending) = (Instant::now(), usual_time(bytes as u64));
        let patience = self.beats(BEATS_TO_WORK) + sending;
        // A writer that has died is still left soon, as its heartbeat in the store stops.
        let has_lasted = |silence: Duration, beats| {
            silence >= self.beats(beats)
                && (silence >= self.beats(BEATS_TO_WORK) || !self.is_held_up_itself())
        };
        let slot_bytes = bytes as u64 + ENTRY_BYTES;
        loop {
            if !peer.takes_requests() {
                return Fault::Withdrawn;
            }
            let silence = peer.liveness.lock().answered.elapsed();
            let is_surely_silent = silence >= self.beats(BEATS_TO_LOSS) && self.is_late_but_hears();
            if (is_surely_silent || has_lasted(silence, BEATS_TO_LOSS))
                && asked.elapsed() >= self.beats(LEAST_BEATS_TO_WAIT)
            {
                return Fault::Gone;
            }
            if has_lasted(waiting.time_missing().saturating_sub(sending), BEATS_OF_SILENCE)
                && self.has_been_well_for(Duration::ZERO)
            {
                return Fault::Stuck;
            }
            let is_late = work != Work::Job && asked.elapsed() >= work.hold() + patience;
            if is_late && self.has_been_well_for(patience) && self.is_quick_here(slot_bytes) {
                let has_committed = peer.liveness.lock().committed > asked;
                return if work == Work::Commit && !has_committed {
                    Fault::Stuck
                } else {
                    Fault::Late
                };
            }
            // A crowded region has thousands of polls held, and nobody waits for those.
            sleep(if work.hold().is_zero() { self.beats(1) / 2 } else { self.beats(2) }).await;
        }
    }

    /// Whether this node is overloaded, or most others answer its pings and lack its requests.
    fn is_held_up_itself(&self) -> bool {
        let alive = Vec::from_iter(self.peers().into_iter().filter(|peer| peer.is_alive()));
        let lacking = alive.iter().filter(|peer| {
            let heard = peer.liveness.lock().said.map(|(_, at)| at);
            self.is_recent(heard) && peer.relays.longest_missing() >= self.beats(BEATS_TO_ARRIVE)
        });
        self.seats.are_short()
            || self.seats.are_tasks_late()
            || lacking.count() > (alive.len() / 2).max(1)
    }

    /// Whether this node is short of processor time, and yet hears promptly from half of the others that
    /// they are not. Then another's silence is none of its own doing.
    fn is_late_but_hears(&self) -> bool {
        let is_heard = |peer: &Peer| self.is_recent(peer.liveness.lock().said.map(|(_, at)| at));
        self.seats.lateness() >= LATE
            && self.are_half_of_others(|peer, said| said.is_prompt && is_heard(peer))
    }

    fn give_up(&self, peer: &Peer, fault: Fault) {
        let mut liveness = peer.liveness.lock();
        let is_news = !liveness.suspect && liveness.absence.is_over();
        match fault {
            Fault::Stuck => liveness.absence.begin(self.beats(BEATS_AWAY)),
            _ => liveness.suspect = true,
        }
        if is_news {
            self.context.metrics.failovers.inc();
            tracing::warn!(node = peer.info.url, ?fault, "a node's regions move on");
        }
    }

    /// The peer's own answer. Whatever else may have taken its address doesn't echo the key.
    pub(super) async fn send(
        &self,
        peer: &Peer,
        mut request: Request<Bytes>,
    ) -> io::Result<Response<Bytes>> {
        let mut key = HeaderValue::try_from(peer.info.key.to_string()).expect("it is hexadecimal");
        key.set_sensitive(true);
        request.headers_mut().insert(PEER_KEY, key.clone());
        let mut response = self.transport.send(&peer.info.url, request).await?;
        if response.headers_mut().remove(PEER_KEY) != Some(key) {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        peer.liveness.lock().answered = Instant::now();
        Ok(response)
    }
}

/// Whether the writer lost its races for a log, which one more rival would only make worse.
fn reports_contention(answer: &Response<Bytes>) -> bool {
    serde_json::from_slice(answer.body()).is_ok_and(|body: ErrorBody| body.error.code == CONTENDED)
}
