//! Leaving a node that has gone silent, long before a request's deadline.

use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::Deferred;
use cellsync_protocol::v2::upload_stream::Heartbeat;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::{Link, Purpose, Request};
use crate::failure::{Attempt, Failure};
use crate::probe::{Allowance, PROBE_TIME};
use crate::reply::{MessageBytes, Reply};
use crate::urls::Visit;

/// The least that a reply may be late.
const LEAST_ALLOWANCE: Duration = Duration::from_secs(2);
/// The least for an upload whose node answers probes. The link is slow then, or only the one connection is lost.
const LEAST_ALLOWANCE_IF_ALIVE: Duration = Duration::from_secs(5);

/// The longest that a probe takes on a good link, with its handshake and beside an upload.
const USUAL_PROBE_TIME: Duration = Duration::from_secs(2);
/// How much longer than another a live node may take to answer a probe.
const PROBE_SPREAD: Duration = Duration::from_millis(400);
/// How much less a deferred reply's next byte is allowed than its first. No upload queues ahead of it.
const QUEUEING_TIME: Duration = Duration::from_millis(300);
/// How long the first probe has before a second is sent. With less than a handshake takes beside a
/// download, each of a lost node's downloads would cost the others two.
const HEAD_START: Duration = Duration::from_millis(1500);
/// How much later than a reply a download's next bytes may be. They are late by the device's own
/// pauses too, and nothing is sent again for them.
const DOWNLOAD_SLACK: Duration = Duration::from_secs(1);

/// The least that a heartbeat may be late, and the least while the cloud is busy.
const LEAST_HEARTBEAT_ALLOWANCE: Duration = Duration::from_millis(350);
const BUSY_HEARTBEAT_ALLOWANCE: Duration = Duration::from_millis(2500);
/// The [`HEAD_START`] when a stream's node is lost. The next node may be slow, and the stall has no slack.
const STREAM_HEAD_START: Duration = Duration::from_millis(600);
/// A balancer may give the first probe to that very node.
const BALANCED_STREAM_HEAD_START: Duration = Duration::from_millis(100);

impl Link {
    /// Sends a request until some node has answered it, and makes `visit` the one to that node.
    pub(super) async fn send_until_answered(
        &self,
        visit: &mut Visit,
        request: &Request,
        patience: Duration,
    ) -> Attempt<Reply> {
        let (purpose, is_oldest) = (request.purpose, CancellationToken::new());
        let queue = async {
            let _oldest = self.allowance(purpose).oldest.lock().await;
            is_oldest.cancel();
            pending().await
        };
        let answered = async {
            loop {
                let reply = self.first_reply(visit, request, patience, &is_oldest).await?;
                if reply.header(Deferred::HEADER).is_none() {
                    return Ok(reply);
                }
                if let Some(message) =
                    self.await_deferred(reply, visit, purpose, &is_oldest).await?
                {
                    return Reply::from_deferred(message.after_zeros(), patience);
                }
            }
        };
        let reply = tokio::select! { biased; never = queue => never, reply = answered => reply? };
        if let Purpose::Upload { .. } = purpose {
            *self.logging_time.lock() = reply.logging_time();
        }
        Ok(reply)
    }

    /// The next bytes of a reply. A download that falls silent fails soon, as it resumes anywhere.
    pub(super) async fn next_chunk(
        &self,
        reply: &mut Reply,
        visit: &Visit,
        purpose: Purpose,
    ) -> Attempt<Option<Bytes>> {
        let is_download = matches!(purpose, Purpose::Download);
        let due = Instant::now() + DOWNLOAD_SLACK;
        let lost = self.until_lost(&visit.url, purpose, due, 1, Duration::ZERO);
        tokio::select! {
            biased;
            chunk = reply.next() => chunk,
            _ = lost, if is_download => Err(Failure::Stalled),
        }
    }

    /// Sends a request, and a copy whenever the last is overdue. The first reply to begin wins.
    async fn first_reply(
        &self,
        visit: &mut Visit,
        request: &Request,
        patience: Duration,
        is_oldest: &CancellationToken,
    ) -> Attempt<Reply> {
        let (purpose, moves) = (request.purpose, self.moves.load(Relaxed));
        let (mut copies, mut url) = (FuturesUnordered::new(), visit.url.clone());
        // A probe of the first URL, sent with a copy that goes elsewhere.
        let (mut checks, mut is_link_slow) = (FuturesUnordered::new(), false);
        // The cloud may be busy with everyone's handshakes, and can't say so before this one's.
        let first_probe = Instant::now() + self.stall_timeout * self.is_cold().into();
        loop {
            let (due, earlier, to) =
                (Instant::now() + purpose.sending_time(), copies.len(), url.clone());
            copies.push(async move { (self.send(&to, request).await, to, due, earlier > 0) });
            let overdue = async {
                is_oldest.cancelled().await;
                self.until_may_probe(first_probe).await;
                let if_alive = match purpose {
                    Purpose::Upload { .. } if self.has_been_answered() => LEAST_ALLOWANCE_IF_ALIVE,
                    _ => Duration::ZERO,
                };
                let other =
                    self.until_lost(&url, purpose, due, 1 << earlier.min(8), if_alive).await;
                if request.budget.allows(request.body_bytes()) { other } else { pending().await }
            };
            let check = async {
                is_link_slow |= checks.next().await == Some(Ok(true));
                pending().await
            };
            let (reply, url, due, is_copy) = tokio::select! {
                biased;
                never = check => never,
                Some(answered) = copies.next() => answered,
                (other, took) = overdue => {
                    if other == visit.url {
                        is_link_slow = true;
                    } else if earlier == 0 && self.moves.load(Relaxed) == moves {
                        let probe = self.prober.is_healthy(&visit.url);
                        checks.push(timeout(took + PROBE_SPREAD, probe));
                    }
                    url = other;
                    continue;
                }
            };
            let reply = reply?;
            if due.elapsed() < LEAST_ALLOWANCE - PROBE_TIME {
                self.prober.note_punctual_reply();
            }
            let reply = Reply::new(reply, patience, None);
            // The due time allows for the cloud's own. If that is deferred, a delay counts only once
            // a live node has been sent a copy, or each handshake would put off the next failover.
            let allowed = self.allowed_delay(purpose);
            let defers = matches!(purpose, Purpose::Upload { .. });
            self.allowance(purpose).answered(match defers {
                // A paused node answers late too, which says nothing of the link or the next node.
                _ if !is_copy && self.moves.load(Relaxed) != moves => Duration::ZERO,
                false => due.elapsed().saturating_sub(reply.logging_time()),
                true if !is_copy && is_link_slow => due.elapsed(),
                true if allowed > LEAST_ALLOWANCE => due.elapsed().min(allowed),
                true => Duration::ZERO,
            });
            if is_copy {
                self.move_to(&url, visit, purpose);
            }
            return Ok(reply);
        }
    }

    /// The body of a deferred reply. There is none if its node falls silent, and `visit` has moved on.
    async fn await_deferred(
        &self,
        reply: Reply,
        visit: &mut Visit,
        purpose: Purpose,
        is_oldest: &CancellationToken,
    ) -> Attempt<Option<MessageBytes>> {
        let (mut body, mut message) = (reply.into_body(), MessageBytes::default());
        loop {
            let due = Instant::now() + Deferred::INTERVAL - QUEUEING_TIME;
            let overdue = async {
                is_oldest.cancelled().await;
                self.until_lost(&visit.url, purpose, due, 1, Duration::ZERO).await
            };
            let other = tokio::select! {
                biased;
                chunk = body.next() => match chunk {
                    Some(chunk) => { message.push(&chunk.map_err(Failure::Cut)?)?; continue }
                    None => return Ok(Some(message)),
                },
                (other, _) = overdue => other,
            };
            self.move_to(&other, visit, purpose);
            return Ok(None);
        }
    }

    /// [`Link::probe_until_lost`], unless the cloud is busy. Every reply is late then, and each probe or
    /// copy would cost it a handshake, so nothing is sent until the request has stalled.
    async fn until_lost(
        &self,
        silent: &str,
        purpose: Purpose,
        due: Instant,
        factor: u32,
        if_alive: Duration,
    ) -> (String, Duration) {
        tokio::select! {
            biased;
            () = self.prober.until_busy() => {}
            other = self.probe_until_lost(silent, purpose, due, factor, if_alive) => return other,
        }
        sleep_until(due + self.stall_timeout).await;
        self.probe_until_lost(silent, purpose, due, factor, if_alive).await
    }

    /// [`Link::until_overdue`], once `factor` allowances have passed since `due`. But where that
    /// is later than the least, the node is probed beside the others as soon as its reply is late. If
    /// only they answer, it is left whatever the allowance. While it answers too, it has at least `if_alive`.
    async fn probe_until_lost(
        &self,
        silent: &str,
        purpose: Purpose,
        due: Instant,
        factor: u32,
        if_alive: Duration,
    ) -> (String, Duration) {
        let overdue = due + factor * self.allowed_delay(purpose);
        let may_be_patient = matches!(purpose, Purpose::Upload { .. })
            || self.allowed_delay(purpose) > LEAST_ALLOWANCE;
        if !may_be_patient || self.url_count() == 1 {
            return self.until_overdue(silent, purpose, overdue).await;
        }
        let (least, latest) = (factor * LEAST_ALLOWANCE, overdue.max(due + if_alive));
        let (mut late, mut limit) = ((due + least).max(Instant::now()), overdue);
        let mut has_answered = false;
        while late <= latest {
            sleep_until(late - PROBE_TIME).await;
            let asked = Instant::now();
            let only_others = async {
                let (other, took) = self.until_overdue(silent, purpose, late).await;
                // Its first probe may need a handshake where theirs didn't.
                let handshake = if has_answered { Duration::ZERO } else { took };
                sleep_until(limit.min(asked + took + handshake + PROBE_SPREAD)).await;
                (other, took)
            };
            tokio::select! {
                biased;
                other = only_others => return other,
                true = self.prober.is_healthy(silent) => {}
            }
            (late, limit, has_answered) = (Instant::now() + PROBE_TIME + least / 2, latest, true);
        }
        self.until_overdue(silent, purpose, latest).await
    }

    /// Resolves once it is `overdue`, and some URL has answered a probe. That is `silent` itself only
    /// if it is the one URL, or the others have failed. It also gives the time that the probe took.
    async fn until_overdue(
        &self,
        silent: &str,
        purpose: Purpose,
        overdue: Instant,
    ) -> (String, Duration) {
        sleep_until(overdue - PROBE_TIME).await;
        let mut urls = self.urls_after(purpose, silent);
        // The first probes may take idle connections to a lost node.
        let reconnect = || self.transport.reconnect();
        let (healthy, took) =
            Box::pin(self.prober.first_healthy(&urls, HEAD_START, reconnect)).await;
        // A slow probe shows a slow link, on which the reply may still be on its way.
        sleep_until(overdue.max(Instant::now() + took.saturating_sub(USUAL_PROBE_TIME))).await;
        (urls.swap_remove(healthy), took)
    }

    /// Learns from a stream that was silent for this long, whether or not it went on. So a device
    /// that keeps leaving nodes which are only slow gives each more time than the last.
    pub(super) fn note_silence(&self, silence: Duration) {
        self.heartbeat_allowance
            .answered(silence.saturating_sub(Heartbeat::INTERVAL).min(self.stall_timeout));
    }

    /// How long a stream's node may be silent before other nodes are probed.
    pub(super) fn allowed_silence(&self) -> Duration {
        let least = if self.prober.is_busy() {
            BUSY_HEARTBEAT_ALLOWANCE
        } else {
            LEAST_HEARTBEAT_ALLOWANCE
        };
        Heartbeat::INTERVAL + self.heartbeat_allowance.at_least(least)
    }

    /// Moves uploads to the first URL that answers a probe, which shows that the link is not at fault.
    pub(super) async fn leave_silent_node(&self, silent: &Visit) {
        let mut head_start = STREAM_HEAD_START;
        if self.url_count() == 1 {
            // An idle connection may lead to the same node.
            self.transport.reconnect();
            head_start = BALANCED_STREAM_HEAD_START;
        }
        let urls = self.urls_after(Purpose::STREAM, &silent.url);
        let (healthy, _) = self.prober.first_healthy(&urls, head_start, || ()).await;
        self.move_to(&urls[healthy], &mut silent.clone(), Purpose::STREAM);
    }

    /// Every URL, in the order to probe them once `silent` is overdue.
    fn urls_after(&self, purpose: Purpose, silent: &str) -> Vec<String> {
        let mut urls = self.urls(purpose).after(silent);
        urls.sort_by_cached_key(|url| (url == silent, self.prober.was_refused_by(url)));
        urls
    }

    fn move_to(&self, url: &str, visit: &mut Visit, purpose: Purpose) {
        *visit = self.urls(purpose).replace(visit, url);
        self.moves.fetch_add(1, Relaxed);
        // A held poll may be waiting on the same lost node.
        self.interrupted.notify_waiters();
    }

    fn allowance(&self, purpose: Purpose) -> &Allowance {
        match purpose {
            Purpose::Upload { .. } => &self.upload_allowance,
            Purpose::Poll { .. } | Purpose::Download => &self.download_allowance,
        }
    }

    pub(super) fn allowed_delay(&self, purpose: Purpose) -> Duration {
        self.allowance(purpose).at_least(LEAST_ALLOWANCE)
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::Arc;

    use cellsync_protocol::{Collection, Dtype, Token, routes};
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;
    use crate::link::Hold;
    use crate::urls::Urls;
    use crate::{Body, Transport};

    const MINUTE: Duration = Duration::from_secs(60);

    /// Nodes that answer probes at once, and other requests after a delay.
    #[derive(Debug, Default)]
    struct Cloud {
        says_busy: Mutex<bool>,
        refuses: bool,
        delay: Mutex<Duration>,
        requests: Mutex<usize>,
    }

    #[async_trait::async_trait]
    impl Transport for Cloud {
        async fn send(&self, request: http::Request<Bytes>) -> io::Result<http::Response<Body>> {
            *self.requests.lock() += 1;
            if request.uri().path() != "/healthz" {
                let delay = *self.delay.lock();
                sleep(delay).await;
            }
            let mut reply = http::Response::builder().header("content-type", routes::CONTENT_TYPE);
            if self.refuses {
                reply = reply.status(429).header("retry-after", 30);
            }
            if *self.says_busy.lock() {
                reply = reply.header(routes::BUSY_HEADER, "1");
            }
            Ok(reply.body(futures::stream::iter([Ok("reply".into())]).boxed()).unwrap())
        }
    }

    fn link_to(cloud: &Arc<Cloud>) -> Link {
        let (metric, model) = Default::default();
        let collection = Collection { id: 1, dim: 2, metric, model, dtype: Dtype::F32 };
        let token = Token { collection, device: "t".into(), regions: Vec::new(), secret: [0; 32] };
        let urls = Urls::new(["https://a", "https://b", "https://c"].map(String::from).into());
        Link::new(cloud.clone(), urls, &token, String::new(), Duration::from_secs(10))
    }

    /// The requests, probes included, that it takes to get a reply which is `delay_s` late.
    async fn cost(link: &Link, cloud: &Cloud, delay_s: u64) -> usize {
        (*cloud.delay.lock(), *cloud.requests.lock()) = (Duration::from_secs(delay_s), 0);
        link.download(Request::default(), |_| Ok(())).await.unwrap();
        *cloud.requests.lock()
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_device_tries_the_next_node_unless_the_whole_cloud_is_busy() {
        let held_poll = Purpose::Poll { hold: Some(Hold { length: MINUTE, keep_alive: MINUTE }) };
        for purpose in [Purpose::Download, held_poll] {
            for (says_busy, rest_s, url) in [(false, 0, "https://b"), (true, 30, "https://a")] {
                let cloud =
                    Cloud { says_busy: says_busy.into(), refuses: true, ..Cloud::default() };
                let link = link_to(&Arc::new(cloud));
                link.download(Request { purpose, ..Request::default() }, |_| Ok(()))
                    .await
                    .unwrap_err();
                assert_eq!(link.ready_for_downloads(), Duration::from_secs(rest_s));
                assert_eq!(link.urls(purpose).current().url, url);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_device_probes_ever_less_while_no_reply_is_punctual() {
        let cloud = Arc::new(Cloud::default());
        let link = link_to(&cloud);
        *cloud.delay.lock() = Duration::from_secs(3600);
        let keep_trying = async {
            loop {
                link.download(Request::default(), |_| Ok(())).await.unwrap_err();
            }
        };
        _ = timeout(Duration::from_secs(600), keep_trying).await;
        assert!(*cloud.requests.lock() < 70, "{cloud:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_reply_costs_no_probe_or_copy_for_a_while_after_the_cloud_has_said_that_it_is_busy()
     {
        let cloud = Arc::new(Cloud { says_busy: true.into(), ..Cloud::default() });
        let link = link_to(&cloud);
        link.count_received(1);
        // The one probe tells it.
        assert_eq!(cost(&link, &cloud, 4).await, 2);

        let link = link_to(&cloud);
        assert_eq!(cost(&link, &cloud, 0).await, 1);
        *cloud.says_busy.lock() = false;
        assert_eq!(cost(&link, &cloud, 4).await, 1);
        sleep(Duration::from_secs(89)).await;
        assert!(cost(&link, &cloud, 9).await > 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_reply_costs_no_probe_at_the_start_or_after_a_time_offline() {
        let cloud = Arc::new(Cloud::default());
        let link = link_to(&cloud);
        for _ in 0..2 {
            assert_eq!(cost(&link, &cloud, 4).await, 1);
            sleep(2 * MINUTE).await;
        }
    }
}
