//! Health probes, which tell a node that has gone silent from a link that is slow.
//!
//! A request's own deadline must allow for a bad link and a busy store, so it is long. But once a
//! reply is late, the device asks the URL whether it is there, and then the next URL. One that is
//! silent while another answers over the same link is given up. One that answers may be a balancer
//! whose node is lost, so the request is sent to it again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Transport;

/// The least time that a reply gets, once its request should have arrived.
const LEAST_ALLOWANCE: Duration = Duration::from_secs(2);
/// Probes start this long before the allowance runs out, so that they have an outcome by then.
const PROBE_TIME: Duration = Duration::from_secs(1);
/// How long a URL has before the next is asked.
const HEAD_START: Duration = Duration::from_millis(400);
/// The least that it has after the next has answered.
const GRACE: Duration = Duration::from_millis(600);
/// The cloud's answer to a probe is one line. Anything much longer is some proxy's page.
const MAX_REPLY_CHUNKS: usize = 4;
/// How much of the longest recent delay each later reply keeps in memory.
const DELAY_DECAY: f64 = 0.98;

/// Why a request shouldn't just go on waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its URL is silent, and another is not.
    Silent,
    /// Its URL answers on another connection.
    Overdue,
}

/// How late one kind of reply may be. It grows with their delays, so that a link which keeps slowing
/// down, or a cloud that is only busy, isn't sent everything twice.
#[derive(Debug, Default)]
pub struct Allowance {
    /// The longest that replies have lately taken, once their requests should have arrived.
    delay: Mutex<Duration>,
    /// Held by the one request that has copies under way. They would slow each other down.
    pub copying: tokio::sync::Mutex<()>,
}

impl Allowance {
    pub fn get(&self) -> Duration {
        LEAST_ALLOWANCE.max(2 * *self.delay.lock())
    }

    /// Learns from a reply that came `delay` after its request should have arrived.
    pub fn answered(&self, delay: Duration) {
        let mut longest = self.delay.lock();
        *longest = delay.max(longest.mul_f64(DELAY_DECAY));
    }
}

#[derive(Debug)]
pub struct Prober {
    transport: Arc<dyn Transport>,
    /// The last URL that was found silent.
    silent: Mutex<String>,
    found: Notify,
}

impl Prober {
    pub fn new(transport: Arc<dyn Transport>) -> Prober {
        Prober { transport, silent: Mutex::default(), found: Notify::new() }
    }

    /// Watches over a request to `url` that should arrive at `due`. It also resolves if another
    /// request's probes find that URL silent.
    pub async fn watch(
        &self,
        [url, next]: &[String; 2],
        due: Instant,
        allowance: Duration,
    ) -> Verdict {
        let probe = async {
            sleep_until(due + allowance - PROBE_TIME).await;
            let verdict = self.probe(url, next).await;
            match verdict {
                Verdict::Overdue => sleep_until(due + allowance).await,
                Verdict::Silent => {
                    self.silent.lock().clone_from(url);
                    self.found.notify_waiters();
                }
            }
            verdict
        };
        let told = async {
            loop {
                self.found.notified().await;
                if *self.silent.lock() == *url {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = told => Verdict::Silent,
            verdict = probe => verdict,
        }
    }

    async fn probe(&self, url: &str, next: &str) -> Verdict {
        let next_answers = async {
            sleep(HEAD_START).await;
            if next == url {
                // The first probe may have taken an idle connection to the lost node.
                self.transport.reconnect();
            }
            let took = self.until_healthy(next).await;
            if next == url {
                return Verdict::Overdue;
            }
            sleep(GRACE.max(took)).await;
            Verdict::Silent
        };
        tokio::select! {
            biased;
            _ = self.until_healthy(url) => Verdict::Overdue,
            verdict = next_answers => verdict,
        }
    }

    /// Resolves once `url` says that it is healthy, with the time that its answer took. It asks again
    /// and again, since a balancer may give any probe to the lost node.
    async fn until_healthy(&self, url: &str) -> Duration {
        let (mut probes, mut pause, mut next) =
            (FuturesUnordered::new(), PROBE_TIME, Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(answer) = probes.next() => if let Some(took) = answer { return took },
                () = sleep_until(next) => {
                    probes.push(self.ask(url));
                    (next, pause) = (Instant::now() + pause, 2 * pause);
                }
            }
        }
    }

    async fn ask(&self, url: &str) -> Option<Duration> {
        let (request, asked) = (http::Request::get(format!("{url}/healthz")), Instant::now());
        let reply = self.transport.send(request.body(Bytes::new()).ok()?).await.ok()?;
        let is_healthy = reply.status().is_success();
        // Read to its end, the connection serves the request's copy, which so finds a live node.
        reply.into_body().take(MAX_REPLY_CHUNKS).count().await;
        is_healthy.then(|| asked.elapsed())
    }
}
