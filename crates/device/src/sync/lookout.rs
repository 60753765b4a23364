//! Telling a node that has gone silent from a link that is slow.
//!
//! A request's own deadline must allow for a bad link and a busy store, so it is long. But once a
//! reply is late, the device asks the node whether it is there, and then the next node. Only a node
//! that is silent while another answers over the same link is given up early.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::transport::Transport;
use super::urls::Urls;

/// A reply is late once this much has passed since its request should have arrived.
const LATE: Duration = Duration::from_millis(1500);
/// How long the node has before the next is asked, and the least that it has after that answers.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Lookout {
    transport: Arc<dyn Transport>,
    /// The last visit whose node was found silent.
    silent: Mutex<Option<usize>>,
    found: Notify,
}

impl Lookout {
    pub fn new(transport: Arc<dyn Transport>) -> Lookout {
        Lookout { transport, silent: Mutex::default(), found: Notify::new() }
    }

    /// Resolves if the node of `visit` is found silent, for this request's sake or another's.
    pub async fn until_silent(&self, urls: &Mutex<Urls>, visit: usize, sending_time: Duration) {
        let [url, next] = [visit, visit + 1].map(|visit| urls.lock().of(visit));
        let search = async {
            sleep(sending_time + LATE).await;
            while url == next || !self.is_silent(&url, &next).await {
                sleep(LATE).await;
            }
            *self.silent.lock() = Some(visit);
            self.found.notify_waiters();
        };
        let told = async {
            loop {
                let found = self.found.notified();
                if *self.silent.lock() == Some(visit) {
                    break;
                }
                found.await;
            }
        };
        tokio::select! {
            biased;
            () = told => {}
            () = search => {}
        }
    }

    async fn is_silent(&self, url: &str, next: &str) -> bool {
        let next_answers = async {
            sleep(GRACE).await;
            let asked = Instant::now();
            if !self.is_healthy(next).await {
                pending().await
            }
            // The first may need a new connection and TLS, where the next had both already.
            sleep(GRACE.max(3 * asked.elapsed())).await;
        };
        tokio::select! {
            biased;
            // Even an error is no silence.
            _ = self.is_healthy(url) => false,
            () = next_answers => true,
        }
    }

    async fn is_healthy(&self, url: &str) -> bool {
        let request = http::Request::get(format!("{url}/healthz")).body(Bytes::new());
        let Ok(request) = request else { return false };
        self.transport.send(request).await.is_ok_and(|reply| reply.status().is_success())
    }
}
