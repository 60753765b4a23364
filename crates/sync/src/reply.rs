//! Checking that a reply is the cloud's answer to this request, and reading its body.

use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::{Deferred, WireError, open, routes};
use futures::{StreamExt, stream};
use http::response::Parts;
use http::{Response, StatusCode, header};
use tokio::time::{Instant, timeout_at};

use crate::Body;
use crate::failure::{Attempt, Failure};

/// A reply has stalled unless this much of it arrives in each stall timeout.
const LEAST_PROGRESS_BYTES: usize = 256;
/// The longest reply that isn't a download. A stream with thousands of gaps has a long status.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
const MAX_RETRY_AFTER: Duration = Duration::from_secs(600);

pub const TOO_LONG: WireError = WireError::Malformed("it is too long");
pub const STALE: WireError = WireError::Malformed("it doesn't answer this request");

/// The bytes of one short message, which zeros may come before.
#[derive(Default)]
pub struct MessageBytes(Vec<u8>);

impl MessageBytes {
    pub fn push(&mut self, chunk: &[u8]) -> Attempt<()> {
        self.0.extend_from_slice(chunk);
        if self.0.len() > MAX_MESSAGE_BYTES {
            return Err(TOO_LONG.into());
        }
        Ok(())
    }

    pub fn whole(&self) -> &[u8] {
        &self.0
    }

    pub fn after_zeros(&self) -> &[u8] {
        &self.0[self.0.iter().take_while(|&&byte| byte == 0).count()..]
    }
}

/// Until a held poll's end, each keep-alive byte counts as progress.
#[derive(Clone, Copy)]
pub struct Held {
    pub until: Instant,
    /// The longest that the next may take.
    pub silence: Duration,
}

/// A reply whose body fails if it stops or only trickles.
pub struct Reply {
    head: Parts,
    body: Body,
    patience: Duration,
    held: Option<Held>,
    deadline: Instant,
    /// Bytes since the deadline was set.
    progress: usize,
}

impl Reply {
    pub fn new(reply: Response<Body>, patience: Duration, held: Option<Held>) -> Reply {
        let (head, body) = reply.into_parts();
        Reply { head, body, patience, held, deadline: Instant::now() + patience, progress: 0 }
    }

    /// The reply that a [`Deferred`] one stands for.
    pub fn from_deferred(message: &[u8], patience: Duration) -> Attempt<Reply> {
        let Deferred { status, headers, body } = open(message)?;
        let head = Response::builder().status(status);
        let head = headers.into_iter().fold(head, |head, (name, value)| head.header(name, value));
        let reply = head.body(stream::iter([Ok(body.into())]).boxed());
        let reply = reply.map_err(|_| WireError::Malformed("it is no HTTP reply"))?;
        Ok(Reply::new(reply, patience, None))
    }

    /// Makes it the reply to a held poll.
    pub fn hold(&mut self, held: Held) {
        self.held = Some(held);
    }

    /// Lets its body take as long as it likes. The caller then keeps watch.
    pub fn into_body(self) -> Body {
        self.body
    }

    pub fn header(&self, name: impl header::AsHeaderName) -> Option<&str> {
        self.head.headers.get(name)?.to_str().ok()
    }

    /// How long the cloud says that it took over an upload, after its last byte.
    pub fn logging_time(&self) -> Duration {
        let millis = self.header(routes::LOGGING_HEADER).and_then(|text| text.parse().ok());
        Duration::from_millis(millis.unwrap_or(0))
    }

    /// Fails unless it is a success of the sync protocol that echoes `nonce`, if there is one.
    pub async fn check(&mut self, nonce: Option<&str>) -> Attempt<()> {
        if !self.head.status.is_success() {
            let seconds =
                self.header(header::RETRY_AFTER).and_then(|text| text.trim().parse().ok());
            let retry_after =
                seconds.map(|seconds| Duration::from_secs(seconds).min(MAX_RETRY_AFTER));
            return Err(Failure::of_status(self.head.status, self.error().await, retry_after));
        }
        if self.header(header::CONTENT_TYPE) != Some(routes::CONTENT_TYPE) {
            return Err(WireError::Foreign.into());
        }
        if nonce.is_some() && self.header(routes::NONCE_HEADER) != nonce {
            return Err(STALE.into());
        }
        Ok(())
    }

    /// How many of its bytes come before `offset`. A proxy may ignore a range, and send everything.
    pub fn bytes_before(&self, offset: u64) -> Attempt<u64> {
        let start = match self.head.status {
            StatusCode::PARTIAL_CONTENT => self
                .header(header::CONTENT_RANGE)
                .and_then(|range| range.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()),
            _ => Some(0),
        };
        let before = start.and_then(|start: u64| offset.checked_sub(start));
        Ok(before.ok_or(WireError::Malformed("it is not the range asked for"))?)
    }

    /// The next bytes of the body.
    pub async fn next(&mut self) -> Attempt<Option<Bytes>> {
        let now = Instant::now();
        if let Some(Held { until, silence }) = self.held.filter(|held| held.until > now) {
            self.deadline = (until + self.patience).min(now + silence);
        } else if self.progress >= LEAST_PROGRESS_BYTES {
            (self.deadline, self.progress) = (now + self.patience, 0);
        }
        let chunk =
            timeout_at(self.deadline, self.body.next()).await.map_err(|_| Failure::Stalled)?;
        let chunk = chunk.transpose().map_err(Failure::Cut)?;
        self.progress += chunk.as_ref().map_or(0, Bytes::len);
        Ok(chunk)
    }

    /// The code and the message of an error reply, if it has the shape of the cloud's.
    async fn error(&mut self) -> Option<(String, String)> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.next().await.ok()?.filter(|_| bytes.len() < MAX_MESSAGE_BYTES)
        {
            bytes.extend_from_slice(&chunk);
        }
        let json: serde_json::Value = serde_json::from_slice(&bytes).ok()?;
        let field = |name| json.get("error")?.get(name)?.as_str().map(String::from);
        field("code").zip(field("message"))
    }
}
