//! Which relayed requests a writer is really working on.
//!
//! It may answer pings on an old connection while it takes no new one, or while a request or its
//! answer is stuck on the way. So each has a number, and pings ask after those that are waiting. One whose
//! answer keeps arriving is not missing, though the writer is done with it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, Method, Request};
use bytes::Bytes;
use cellsync_protocol::routes::{HOLD_HEADER, MAX_HOLD_SECONDS};
use cellsync_protocol::sealed_len;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Cluster, PEER_KEY, Peer};

/// On a relayed request, its number.
pub(super) const NUMBER: &str = "cellsync-relay";
/// The most requests that one ping asks after.
const MOST_ASKED: usize = 64;

/// What a request asks of a writer.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Work {
    /// A write to the region's log, and little else.
    Commit,
    /// An answer that needs no write, after a hold of this long at most.
    Read(Duration),
    /// A command whose time grows with the region or the cloud.
    Job,
}

impl Work {
    pub fn of(request: &Request<Bytes>) -> Work {
        let path = Vec::from_iter(request.uri().path().split('/').skip(1).take(5));
        match path[..] {
            ["v1", "regions", _, "changes"] | ["peer", .., "upload"] => Work::Commit,
            ["sync", .., "upload"] if has_frames(request.body()) => Work::Commit,
            ["sync", ..] => {
                let asked = request.headers().get(HOLD_HEADER);
                let seconds = asked.and_then(|value| value.to_str().ok()?.parse::<u64>().ok());
                Work::Read(Duration::from_secs(seconds.unwrap_or(0).min(MAX_HOLD_SECONDS)))
            }
            ["v1", "regions", _, "search"] | ["peer", .., "streams" | "status"] => {
                Work::Read(Duration::ZERO)
            }
            ["v1", "regions", ..] if request.method() == Method::GET => Work::Read(Duration::ZERO),
            _ => Work::Job,
        }
    }

    pub fn hold(self) -> Duration {
        if let Work::Read(hold) = self { hold } else { Duration::ZERO }
    }
}

/// Whether anything follows an upload's head. A head alone only asks, however long it is.
fn has_frames(upload: &[u8]) -> bool {
    sealed_len(upload).is_ok_and(|head| head < upload.len())
}

/// The requests that wait for one other node, by number.
#[derive(Default)]
pub(super) struct Relays(Mutex<BTreeMap<u64, Relay>>);

struct Relay {
    hold: Duration,
    /// When to ask after it next.
    due: Instant,
    /// The first and the last time that the node didn't have it, since it last did.
    missing: Option<(Instant, Instant)>,
}

impl Relay {
    fn time_missing(&self) -> Duration {
        self.missing.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}

/// A request that waits, until this is dropped.
pub(super) struct Waiting<'a>(&'a Relays, u64);

impl Relays {
    pub fn begin(&self, number: u64, hold: Duration) -> Waiting<'_> {
        self.0.lock().insert(number, Relay { hold, due: Instant::now(), missing: None });
        Waiting(self, number)
    }

    /// Those that the next ping should ask after. Held polls, which are many, come last.
    pub fn due(&self) -> Vec<u64> {
        let (relays, now) = (self.0.lock(), Instant::now());
        let due = relays.iter().filter(|(_, relay)| relay.due <= now);
        let mut due = Vec::from_iter(due.map(|(&n, relay)| (!relay.hold.is_zero(), relay.due, n)));
        due.sort_unstable();
        due.into_iter().take(MOST_ASKED).map(|(.., number)| number).collect()
    }

    /// The longest [`Waiting::time_missing`] of them all.
    pub fn longest_missing(&self) -> Duration {
        self.0.lock().values().map(Relay::time_missing).max().unwrap_or_default()
    }

    /// Notes a ping's answer.
    pub fn heard(&self, asked: &[u64], in_hand: &[u64]) {
        let (mut relays, now) = (self.0.lock(), Instant::now());
        for number in asked {
            let Some(relay) = relays.get_mut(number) else { continue };
            if in_hand.contains(number) {
                (relay.due, relay.missing) = (now + relay.hold, None);
            } else {
                relay.missing.get_or_insert((now, now)).1 = now;
            }
        }
    }
}

/// An extension of a relayed request, by which [`Peers`](super::Peers) tell of a long answer's arrival.
#[derive(Clone)]
pub struct Progress(pub(super) Arc<Peer>, pub(super) u64);

impl Progress {
    /// Notes that more of the answer has come.
    pub fn note(&self) {
        let Progress(peer, number) = self;
        peer.liveness.lock().answered = Instant::now();
        if let Some(relay) = peer.relays.0.lock().get_mut(number) {
            relay.missing = None;
        }
    }
}

impl Waiting<'_> {
    /// For how long the node has said that it doesn't have the request.
    pub fn time_missing(&self) -> Duration {
        self.0.0.lock()[&self.1].time_missing()
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// A relayed request that this node works on, until this is dropped.
pub(crate) struct InHand<'a>(&'a Cluster, u64);

impl Cluster {
    /// Notes a request's arrival, if another node has relayed it.
    pub fn take_in_hand(&self, headers: &HeaderMap) -> Option<InHand<'_>> {
        let number = headers.get(PEER_KEY).and(headers.get(NUMBER))?.to_str().ok()?.parse().ok()?;
        *self.in_hand.lock().entry(number).or_default() += 1;
        Some(InHand(self, number))
    }
}

impl Drop for InHand<'_> {
    fn drop(&mut self) {
        let mut in_hand = self.0.in_hand.lock();
        match in_hand.get_mut(&self.1) {
            Some(copies @ 2..) => *copies -= 1,
            _ => _ = in_hand.remove(&self.1),
        }
    }
}

#[cfg(test)]
mod tests {
    use cellsync_protocol::v2::{Question, UploadHead, seal};
    use cellsync_protocol::{StreamId, routes};

    use super::*;

    #[test]
    fn a_long_survey_does_not_pass_for_proof_that_its_writer_can_commit() {
        let questions = vec![Question { stream: StreamId([1; 12]), home: None }; 100];
        let head = seal(&UploadHead { questions, ..UploadHead::default() });
        let work = |body: Vec<u8>| {
            Work::of(&Request::post(routes::upload("north")).body(body.into()).unwrap())
        };
        assert!(work(head.clone()) == Work::Read(Duration::ZERO));
        assert!(work([&head[..], b"a frame"].concat()) == Work::Commit);
    }
}
