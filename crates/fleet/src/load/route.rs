//! A light client's way to the cloud: at a tablet's pace, and to the node that a tablet would choose.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::routes::{CONTENT_TYPE, WRITER_HEADER};
use futures::StreamExt;
use parking_lot::Mutex;
use reqwest::{Response, StatusCode, header};
use tokio::time::{Instant, sleep_until};

// These are a tablet's own habits.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const SHUN_FOR: Duration = Duration::from_secs(60);

/// What all routes share.
pub struct Network {
    pub http: reqwest::Client,
    pub urls: Vec<String>,
    pub bytes_per_second: f64,
}

impl Network {
    pub fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)
    }
}

/// Why a request must be tried again.
pub enum Setback {
    Refused { retry_after: Duration },
    Failed,
}

pub struct Route<'a> {
    network: &'a Network,
    token: &'a str,
    choice: Mutex<Choice>,
}

struct Choice {
    node: usize,
    /// The node that failed last, and when.
    failed: Option<(usize, Instant)>,
}

impl<'a> Route<'a> {
    /// Any number picks a first node.
    pub fn new(network: &'a Network, token: &'a str, first: u32) -> Route<'a> {
        let choice = Choice { node: first as usize % network.urls.len(), failed: None };
        Route { network, token, choice: Mutex::new(choice) }
    }

    /// Sends a body. The next goes to the region's writer, or to another node if this one failed.
    pub async fn post(&self, path: &str, body: Vec<Bytes>) -> Result<Bytes, Setback> {
        let node = self.choice.lock().node;
        let reply = self.send(node, path, body).await.ok();
        let answered = |reply: &Response| !reply.status().is_server_error();
        match reply.as_ref().filter(|reply| answered(reply)) {
            Some(reply) => self.follow_hint(reply),
            None => self.leave(node),
        }
        let reply = reply.ok_or(Setback::Failed)?;
        if reply.status() == StatusCode::OK {
            return reply.bytes().await.map_err(|_| Setback::Failed);
        }
        let seconds = text(&reply, header::RETRY_AFTER.as_str()).and_then(|s| s.parse().ok());
        let refused = |seconds| Setback::Refused { retry_after: Duration::from_secs(seconds) };
        Err(seconds.map_or(Setback::Failed, refused))
    }

    /// Sends a body piece by piece, at the link's rate.
    async fn send(&self, node: usize, path: &str, body: Vec<Bytes>) -> reqwest::Result<Response> {
        let (network, began, mut bytes) = (self.network, Instant::now(), 0);
        let schedule = Vec::from_iter(body.into_iter().map(|piece| {
            bytes += piece.len();
            (began + network.time_to_send(bytes), piece)
        }));
        let pieces = futures::stream::iter(schedule).then(|(due, piece)| async move {
            sleep_until(due).await;
            Ok::<_, Infallible>(piece)
        });
        let request = (network.http.post(format!("{}{path}", network.urls[node])))
            .bearer_auth(self.token)
            .header(header::CONTENT_TYPE, CONTENT_TYPE)
            .header(header::CONTENT_LENGTH, bytes)
            .timeout(2 * network.time_to_send(bytes) + STALL_TIMEOUT);
        request.body(reqwest::Body::wrap_stream(pieces)).send().await
    }

    fn follow_hint(&self, reply: &Response) {
        let (hint, mut choice) = (text(reply, WRITER_HEADER), self.choice.lock());
        let shunned = choice.failed.filter(|(_, when)| when.elapsed() < SHUN_FOR);
        let writer = self.network.urls.iter().position(|url| Some(url.as_str()) == hint);
        if let Some(writer) = writer.filter(|&node| shunned.is_none_or(|failed| failed.0 != node)) {
            choice.node = writer;
        }
    }

    fn leave(&self, node: usize) {
        let mut choice = self.choice.lock();
        choice.failed = Some((node, Instant::now()));
        if choice.node == node {
            choice.node = (node + 1) % self.network.urls.len();
        }
    }
}

fn text<'a>(reply: &'a Response, header: &str) -> Option<&'a str> {
    reply.headers().get(header)?.to_str().ok()
}
