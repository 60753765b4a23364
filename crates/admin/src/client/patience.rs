//! How long to wait for a request that works through whole regions, or has a large body.
//!
//! Its answer may rightly take minutes: a first search builds an index, and a link may be slow. So the
//! node is asked for its health meanwhile, which a paused or cut-off one doesn't answer.

use std::time::Duration;

use tokio::time::sleep;

use super::{Client, TIMEOUT, last_segment};

const LONG_ROUTES: [&str; 8] =
    ["import", "bundle", "leaves", "export", "search", "retrain", "restore", "verify"];
const LARGE_BODY_BYTES: usize = 256 << 10;
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long a node may take over a check.
const FIRST_SILENCE: Duration = Duration::from_secs(5);
/// Behind a balancer, another node may answer the checks while the request's own is paused.
const FIRST_DEADLINE: Duration = Duration::from_secs(600);

pub(super) fn is_long(path: &str, body: &[u8]) -> bool {
    LONG_ROUTES.contains(&last_segment(path)) || body.len() >= LARGE_BODY_BYTES
}

impl Client {
    /// Returns once a long request to `base` should be given up. Both limits double each time that
    /// all the URLs have been tried, so that a cloud which is only slow gets its time.
    pub(super) async fn lose_patience(&self, base: &str, attempt: usize) {
        let factor = 1 << (attempt / self.urls.len());
        let silence = async {
            loop {
                sleep(CHECK_EVERY).await;
                let check = self.http.get(format!("{base}/healthz"));
                let answer = check.timeout(TIMEOUT.min(FIRST_SILENCE * factor)).send().await;
                // A node that is shutting down refuses connections, and still ends its requests.
                if answer.is_err_and(|error| error.is_timeout()) {
                    return;
                }
            }
        };
        tokio::select! {
            () = silence => {}
            () = sleep(FIRST_DEADLINE * factor) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use axum::Router;
    use axum::routing::post;
    use bytes::Bytes;
    use reqwest::{Method, StatusCode};
    use tokio::sync::Barrier;
    use tokio::time::{advance, pause, resume};

    use super::*;

    async fn client_of(nodes: impl IntoIterator<Item = Router>) -> Client {
        let mut urls = Vec::new();
        for node in nodes {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(axum::serve(listener, node).into_future());
        }
        Client::new(&urls.join(","), "k".repeat(32).parse().unwrap(), None).unwrap()
    }

    #[tokio::test]
    async fn requests_that_fail_together_all_go_on_to_the_next_node() {
        let (both, visits) = (Arc::new(Barrier::new(2)), Arc::new(AtomicUsize::new(0)));
        let counted = visits.clone();
        let fail = move || async move {
            if counted.fetch_add(1, Relaxed) < 2 {
                both.wait().await;
            }
            StatusCode::SERVICE_UNAVAILABLE
        };
        let client =
            client_of([Router::new().fallback(fail), Router::new().fallback(async || "{}")]).await;
        let send = || client.send(Method::GET, "status", Bytes::new());
        tokio::try_join!(send(), send()).unwrap();
        assert_eq!(visits.load(Relaxed), 2);
    }

    #[tokio::test]
    async fn a_large_body_that_takes_minutes_to_reach_a_live_node_is_sent_once() {
        let sendings = Arc::new(AtomicUsize::new(0));
        let counted = sendings.clone();
        let take = move |_: Bytes| async move {
            counted.fetch_add(1, Relaxed);
            pause();
            advance(2 * TIMEOUT).await;
            resume();
            sleep(Duration::from_millis(10)).await;
            "{}"
        };
        let client = client_of([Router::new().route("/v1/parts", post(take))]).await;
        client.send(Method::POST, "parts", vec![0; 1 << 20].into()).await.unwrap();
        assert_eq!(sendings.load(Relaxed), 1);
    }
}
