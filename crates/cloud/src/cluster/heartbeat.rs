//! Hearing from the other nodes, without paying the store for it.
//!
//! Each beat, a node pings the others. One that answers that it is *steady* has shown all that a
//! heartbeat in the store would. Only while some node is in doubt do they beat in the store, where
//! a slow link between them, or a store that stalls for all, kills nobody.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue, Request, StatusCode};
use bytes::Bytes;
use cellsync_store::context::Sighting;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::fitness::Condition;
use super::forward::BEATS_OF_SILENCE;
use super::weight::FULL;
use super::{BEATS_TO_DEATH, Cluster, Peer};

pub(crate) const PING_PATH: &str = "/peer/v1/ping";
/// On a ping, the URL of the node that sends it.
const SENDER: &str = "cellsync-node";
/// On a ping, its [`Question`]. On the answer, a [`Report`].
const DETAILS: &str = "cellsync-ping";
/// How long a steady answer holds, and how long a node is steady after it has last kept watch.
const BEATS_TO_DOUBT: u32 = 2;
/// With no doubt, a node still beats in the store this often.
const BEATS_BETWEEN_IDLE_WRITES: u32 = 240;

/// What a ping says and asks.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Question {
    /// The numbers of relayed requests that the sender waits for.
    relays: Vec<u64>,
    /// The size of a trial of the store that the sender would like made.
    trial_bytes: Option<u64>,
    /// The sender has found the receiver stuck, and passes it no requests.
    passes_over: bool,
    /// The sender's copy of the store's time, so that all keep in step between their writes.
    store_ms: u64,
    /// A slot that the sender has found the store to lack, so that the cloud is closed.
    evidence: Option<Sighting>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Report {
    condition: Condition,
    /// Those of the question's relayed requests that the node works on.
    in_hand: Vec<u64>,
    store_ms: u64,
    /// As in the [`Question`].
    evidence: Option<Sighting>,
}

impl Peer {
    /// Says once why pings fail. Nothing else would show a certificate that this node refuses.
    fn note_ping<T>(&self, sent: io::Result<T>) -> Option<T> {
        let cause = sent.as_ref().err().map(io::Error::kind);
        if std::mem::replace(&mut self.liveness.lock().ping_failure, cause) != cause
            && let Err(error) = &sent
            && self.is_alive()
        {
            tracing::warn!(node = self.info.url, %error, "this node can't reach another");
        }
        sent.ok()
    }

    /// One that was never seen to beat may only be resting, and learns of this node from a ping
    /// alone. If it has had one and still doesn't beat, it belongs to another store.
    fn needs_pings(&self) -> bool {
        let is_alive = self.is_alive();
        let liveness = self.liveness.lock();
        is_alive || liveness.proven || !liveness.has_had_ping
    }
}

impl Cluster {
    /// Pings the other nodes, and compares this one with them. It never returns.
    pub async fn keep_pinging(&self) {
        tokio::join!(biased; self.ping_each_beat(), self.keep_fit());
    }

    /// No silent node holds up the pings of the rest.
    pub async fn ping_each_beat(&self) {
        let (mut beats, mut pings) = (interval(self.beats(1)), FuturesUnordered::new());
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let ping = |peer: Arc<Peer>| async move { self.ping(&peer).await };
        loop {
            tokio::select! {
                biased;
                Some(()) = pings.next() => {}
                _ = beats.tick() => {
                    pings.extend(self.peers().into_iter().filter(|peer| peer.needs_pings()).map(ping));
                }
            }
        }
    }

    /// Waits until there is a reason to beat in the store.
    pub async fn until_beat_is_due(&self) {
        let until = Instant::now() + self.beats(BEATS_BETWEEN_IDLE_WRITES);
        loop {
            *self.watched.lock() = Some(Instant::now());
            if self.has_newcomer.swap(false, Relaxed) || self.has_doubts() {
                *self.doubted.lock() = Instant::now();
                return;
            }
            if Instant::now() >= until {
                return;
            }
            sleep(self.beats(1) / 4).await;
        }
    }

    /// The answer to a ping. A node that is new waits to see this one beat in the store.
    ///
    /// A sender that this node takes for dead is told "not steady". Then both beat in the store and
    /// find each other, where each would otherwise go on writing the same regions.
    pub fn answer_ping(
        &self,
        is_from_newcomer: bool,
        headers: &HeaderMap,
    ) -> (StatusCode, [(&'static str, HeaderValue); 1]) {
        let is_unknown = !self.knows_sender(headers);
        self.has_newcomer.fetch_or(is_from_newcomer || is_unknown, Relaxed);
        let is_steady = !is_unknown && self.is_recent(*self.watched.lock()) && !self.is_stalled();
        let status = if is_steady { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };

        let Question { mut relays, trial_bytes, passes_over, store_ms, evidence } =
            details(headers).unwrap_or_default();
        self.context.clock.reach(store_ms);
        self.hear_of(evidence);
        self.note_asked_trial(trial_bytes);
        if passes_over {
            // The sender has this node's regions written elsewhere.
            *self.doubted.lock() = Instant::now();
        }
        for peer in self
            .peers()
            .iter()
            .filter(|peer| headers.get(SENDER).is_some_and(|url| *url == peer.info.url))
        {
            peer.liveness.lock().passes_this_over = passes_over;
        }
        relays.retain(|number| self.in_hand.lock().contains_key(number));
        let (condition, store_ms) = (self.condition(), self.context.steady_unix_ms());
        let evidence = self.context.sightings.evidence();
        (status, [(DETAILS, to_header(&Report { condition, in_hand: relays, store_ms, evidence }))])
    }

    /// Takes the evidence out of a ping whose `key` is that of an earlier run. Nodes that have started on
    /// a store that only reads know each other by nothing else.
    pub fn hear_misdirected_ping(&self, key: &HeaderValue, headers: &HeaderMap) {
        if self.peers().iter().any(|run| run.info.has_key(key)) {
            self.hear_of(details::<Question>(headers).and_then(|question| question.evidence));
        }
    }

    /// This node weighs it against the store before its next answer.
    fn hear_of(&self, evidence: Option<Sighting>) {
        evidence.into_iter().for_each(|lost| self.context.sightings.doubt(lost));
    }

    fn knows_sender(&self, headers: &HeaderMap) -> bool {
        let is_sender = |peer: &Peer| headers.get(SENDER).is_some_and(|url| *url == peer.info.url);
        let is_known = |peer: &Peer| peer.is_alive() && peer.liveness.lock().proven;
        self.peers().iter().any(|peer| is_sender(peer) && is_known(peer))
    }

    async fn ping(&self, peer: &Peer) {
        let ping = || async {
            let path = format!("{PING_PATH}?new={}", !peer.liveness.lock().proven);
            let passes_over = !peer.liveness.lock().absence.is_over();
            let question = Question {
                relays: peer.relays.due(),
                trial_bytes: self.trial_for(peer),
                passes_over,
                store_ms: self.context.steady_unix_ms(),
                evidence: self.context.sightings.evidence(),
            };
            let request = Request::get(path)
                .header(DETAILS, to_header(&question))
                .header(SENDER, &self.info.url)
                .body(Bytes::new())
                .expect("a URL is fit for a header");
            let answer = timeout(self.beats(BEATS_OF_SILENCE) / 2, self.send(peer, request)).await;
            let answer = answer.ok().and_then(|sent| peer.note_ping(sent));
            let report = answer.as_ref().and_then(|answer| details(answer.headers()));
            if let Some(Report { condition, in_hand, store_ms, evidence }) = report {
                self.hear_of(evidence);
                self.context.clock.reach(store_ms);
                peer.relays.heard(&question.relays, &in_hand);
                let mut liveness = peer.liveness.lock();
                liveness.said = Some((condition, Instant::now()));
                liveness.weight.set(condition.weight.unwrap_or(FULL), self.time_to_agree());
            }
            if answer.is_none() && peer.liveness.lock().steady.is_some() {
                self.seats.note_takeover();
            }
            let (status, mut liveness) =
                (answer.map(|answer| answer.status()), peer.liveness.lock());
            liveness.steady =
                (liveness.proven && status == Some(StatusCode::OK)).then(Instant::now);
            if liveness.steady.is_some() {
                liveness.missed_beats = 0;
            }
            liveness.suspect &= status.is_none();
            liveness.has_had_ping |= status.is_some();
        };
        peer.pings.run(ping).await;
    }

    fn has_doubts(&self) -> bool {
        let is_doubted = |peer: &Arc<Peer>| {
            peer.is_alive() && !(self.is_steady(peer) && peer.liveness.lock().absence.is_over())
        };
        self.is_stalled() || self.peers().iter().any(is_doubted)
    }

    pub(super) fn is_steady(&self, peer: &Peer) -> bool {
        self.is_recent(peer.liveness.lock().steady)
    }

    fn is_stalled(&self) -> bool {
        self.store.is_stalled(self.beats(1) / 2)
    }

    /// No running node leaves its heartbeat unchanged for this long.
    pub(super) fn longest_rest(&self) -> Duration {
        self.beats(BEATS_BETWEEN_IDLE_WRITES + 4 * BEATS_TO_DEATH)
    }

    pub(super) fn is_recent(&self, time: Option<Instant>) -> bool {
        time.is_some_and(|time| time.elapsed() < self.beats(BEATS_TO_DOUBT))
    }

    pub(super) fn beats(&self, count: u32) -> Duration {
        self.context.tuning.heartbeat_interval * count
    }
}

fn details<T: DeserializeOwned>(headers: &HeaderMap) -> Option<T> {
    serde_json::from_slice(headers.get(DETAILS)?.as_bytes()).ok()
}

fn to_header(details: &impl Serialize) -> HeaderValue {
    let text = serde_json::to_string(details).expect("it is made of numbers, flags and names");
    text.try_into().expect("JSON escapes what a header can't have")
}
