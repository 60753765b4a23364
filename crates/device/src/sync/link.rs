//! Requests to the cloud: where they go, when they have failed, and how.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::{Message, Token, WireError, open, routes};
use futures::StreamExt;
use http::{HeaderValue, Method, StatusCode, header};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::failure::{Attempt, Failure};
use super::lookout::Lookout;
use super::transport::{Body, Transport};
use super::urls::Urls;
use crate::Options;

/// A reply has stalled unless this much of it arrives in each stall timeout.
const LEAST_PROGRESS_BYTES: usize = 256;
/// The longest reply that isn't a download.
const MAX_REPLY_BYTES: usize = 64 << 10;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(600);
/// A body may take this many times as long to send as expected.
const STALL_FACTOR: u32 = 2;
/// Once every URL has stalled, the timeout grows up to this factor, in case the link is just slow.
const MAX_PATIENCE: u32 = 4;

const STALE: WireError = WireError::Malformed("it doesn't answer this request");

/// The way to the cloud.
#[derive(Debug)]
pub struct Link {
    transport: Arc<dyn Transport>,
    urls: Mutex<Urls>,
    lookout: Lookout,
    bearer: HeaderValue,
    stall_timeout: Duration,
    /// Stalls since the last whole reply.
    stalls: AtomicU32,
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    /// Wakes whoever watches those counts.
    pub moved: Notify,
}

/// What to ask the cloud.
#[derive(Default)]
pub struct Request {
    pub path: String,
    /// With none it is a `GET`.
    pub body: Option<Vec<u8>>,
    /// The offset of the first byte wanted, asked for by `Range`.
    pub skip: u64,
    /// How long the body should take to send.
    pub sending_time: Duration,
    /// For the reply to echo in a header, if its body doesn't show which request it answers.
    pub nonce: Option<String>,
    /// Whether later requests should go to the node that the reply names as the writer.
    pub seeks_writer: bool,
}

impl Request {
    pub fn post(path: String, body: Vec<u8>) -> Request {
        Request { path, body: Some(body), ..Request::default() }
    }
}

impl Link {
    pub fn new(
        transport: Arc<dyn Transport>,
        urls: Urls,
        token: &Token,
        options: &Options,
    ) -> Link {
        let mut bearer =
            HeaderValue::try_from(format!("Bearer {}", token.expose())).expect("a token is base64");
        bearer.set_sensitive(true);
        Link {
            lookout: Lookout::new(transport.clone()),
            transport,
            urls: Mutex::new(urls),
            bearer,
            stall_timeout: options.tuning.stall_timeout,
            stalls: 0.into(),
            sent_bytes: 0.into(),
            received_bytes: 0.into(),
            moved: Notify::new(),
        }
    }

    pub fn url_count(&self) -> usize {
        self.urls.lock().count()
    }

    /// Sends the next request to another URL.
    pub fn rotate(&self) {
        let mut urls = self.urls.lock();
        let (_, visit) = urls.current();
        urls.failed(visit, false);
    }

    /// Sends a request whose reply is one short message that echoes a nonce.
    pub async fn ask<M: Message + DeserializeOwned>(
        &self,
        request: Request,
        is_fresh: impl Fn(&M) -> bool,
    ) -> Attempt<M> {
        let mut bytes = Vec::new();
        self.download(request, |chunk| {
            bytes.extend_from_slice(chunk);
            if bytes.len() > MAX_REPLY_BYTES {
                Err(WireError::Malformed("it is too long").into())
            } else {
                Ok(())
            }
        })
        .await?;
        let reply =
            open(&bytes).and_then(|reply| if is_fresh(&reply) { Ok(reply) } else { Err(STALE) });
        Ok(reply.inspect_err(|_| self.rotate())?)
    }

    /// Sends a request, and passes its reply to `sink` as it arrives.
    pub async fn download(
        &self,
        request: Request,
        sink: impl FnMut(&[u8]) -> Attempt<()>,
    ) -> Attempt<()> {
        let ((url, visit), mut writer) = (self.urls.lock().current(), None);
        let outcome = self.exchange(&url, visit, request, &mut writer, sink).await;
        let mut urls = self.urls.lock();
        match &outcome {
            Ok(()) => {
                self.stalls.store(0, Relaxed);
                urls.answered(visit);
            }
            Err(Failure::Local(_) | Failure::Gone) => {}
            // Any other node would only pass the request on to the one that is too busy.
            Err(Failure::Status { status: StatusCode::TOO_MANY_REQUESTS, .. })
                if writer.as_ref() == Some(&url) => {}
            Err(failure) => {
                self.stalls.fetch_add(matches!(failure, Failure::Stalled).into(), Relaxed);
                urls.failed(visit, matches!(failure, Failure::Cut(_)));
            }
        }
        writer.inspect(|writer| urls.follow(writer));
        outcome
    }

    async fn exchange(
        &self,
        url: &str,
        visit: usize,
        request: Request,
        writer: &mut Option<String>,
        mut sink: impl FnMut(&[u8]) -> Attempt<()>,
    ) -> Attempt<()> {
        let Request { path, body, skip, sending_time, nonce, seeks_writer } = request;
        let mut request = http::Request::builder()
            .method(if body.is_some() { Method::POST } else { Method::GET })
            .uri(format!("{url}{path}"))
            .header(header::AUTHORIZATION, &self.bearer);
        if skip > 0 {
            request = request.header(header::RANGE, format!("bytes={skip}-"));
        }
        if let Some(nonce) = &nonce {
            request = request.header(routes::NONCE_HEADER, nonce);
        }
        let body = Bytes::from(body.unwrap_or_default());
        self.count(&self.sent_bytes, body.len() as u64);
        let request = request.body(body).map_err(io::Error::other).map_err(Failure::Cut)?;

        let patience = self.patience();
        let reply = tokio::select! {
            biased;
            reply = self.transport.send(request) => reply,
            () = sleep(patience + STALL_FACTOR * sending_time) => return Err(Failure::Stalled),
            () = self.lookout.until_silent(&self.urls, visit, sending_time) => return Err(Failure::Stalled),
        };
        let (head, body) = reply.map_err(Failure::Cut)?.into_parts();
        let mut body = Paced { body, patience, deadline: Instant::now() + patience, progress: 0 };
        let text = |name: &str| head.headers.get(name).and_then(|value| value.to_str().ok());
        *writer = text(routes::WRITER_HEADER).filter(|_| seeks_writer).map(str::to_owned);
        if !head.status.is_success() {
            let seconds =
                text(header::RETRY_AFTER.as_str()).and_then(|seconds| seconds.trim().parse().ok());
            let retry_after =
                seconds.map(|seconds| Duration::from_secs(seconds).min(MAX_RETRY_AFTER));
            return Err(Failure::of_status(head.status, body.error_message().await, retry_after));
        }
        if text(header::CONTENT_TYPE.as_str()) != Some(routes::CONTENT_TYPE) {
            return Err(WireError::Foreign.into());
        }
        if nonce.is_some() && text(routes::NONCE_HEADER) != nonce.as_deref() {
            return Err(STALE.into());
        }
        // A proxy may ignore the range, and send everything.
        let start = match head.status {
            StatusCode::PARTIAL_CONTENT => text(header::CONTENT_RANGE.as_str())
                .and_then(|range| range.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()),
            _ => Some(0),
        };
        let unwanted = start.and_then(|start: u64| skip.checked_sub(start));
        let mut unwanted = unwanted.ok_or(WireError::Malformed("it is not the range asked for"))?;
        while let Some(chunk) = body.next().await? {
            let skipped = unwanted.min(chunk.len() as u64);
            unwanted -= skipped;
            sink(&chunk[skipped as usize..])?;
            self.count(&self.received_bytes, chunk.len() as u64);
        }
        Ok(())
    }

    /// How long a request may go without progress.
    fn patience(&self) -> Duration {
        let (stalls, urls) = (self.stalls.load(Relaxed), self.url_count() as u32);
        // The first URL was picked blindly, so it gets less time if there are others to try.
        if urls > 1 && stalls < urls && self.received_bytes.load(Relaxed) == 0 {
            return self.stall_timeout / 2;
        }
        // Uploads and downloads each stall once at each URL.
        self.stall_timeout * (1 + stalls / (2 * urls)).min(MAX_PATIENCE)
    }

    fn count(&self, counter: &AtomicU64, bytes: u64) {
        counter.fetch_add(bytes, Relaxed);
        self.moved.notify_waiters();
    }
}

/// A body that fails if it stops or only trickles.
struct Paced {
    body: Body,
    patience: Duration,
    deadline: Instant,
    /// Bytes since the deadline was set.
    progress: usize,
}

impl Paced {
    async fn next(&mut self) -> Attempt<Option<Bytes>> {
        if self.progress >= LEAST_PROGRESS_BYTES {
            (self.deadline, self.progress) = (Instant::now() + self.patience, 0);
        }
        let chunk =
            timeout_at(self.deadline, self.body.next()).await.map_err(|_| Failure::Stalled)?;
        let chunk = chunk.transpose().map_err(Failure::Cut)?;
        self.progress += chunk.as_ref().map_or(0, Bytes::len);
        Ok(chunk)
    }

    /// The message of an error reply, if it is one of the cloud's.
    async fn error_message(&mut self) -> Option<String> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.next().await.ok()?.filter(|_| bytes.len() < MAX_REPLY_BYTES) {
            bytes.extend_from_slice(&chunk);
        }
        let json: serde_json::Value = serde_json::from_slice(&bytes).ok()?;
        Some(json.pointer("/error/message")?.as_str()?.to_owned())
    }
}
