//! A request's time counts from when its body last moved, since a link may be slow.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, RequestBuilder, Response};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{ClientError, Result, TIMEOUT};

const PIECE_BYTES: usize = 64 << 10;
/// More would keep a command waiting for hours on a node that is frozen.
const MOST_DOUBLINGS: u32 = 3;

/// Sends a `request` that has `body`. Buffers on the way may take megabytes at once, and the rest of
/// the crossing then looks like silence. So the limit doubles for each of its earlier `silences`.
pub(super) async fn send_while_moving(
    request: RequestBuilder,
    body: Bytes,
    silences: u32,
) -> Result<Response> {
    if body.len() <= PIECE_BYTES {
        return Ok(request.timeout(TIMEOUT).send().await?);
    }
    let moved = Arc::new(Notify::new());
    let limit = TIMEOUT * (1 << silences.min(MOST_DOUBLINGS));
    let stands_still = async { while timeout(limit, moved.notified()).await.is_ok() {} };
    let pieces = Vec::from_iter(body.chunks(PIECE_BYTES).map(|piece| body.slice_ref(piece)));
    let moved = moved.clone();
    let pieces = stream::iter(pieces).inspect(move |_| moved.notify_one()).map(Ok::<_, Infallible>);
    let request = request.header(CONTENT_LENGTH, body.len()).body(Body::wrap_stream(pieces));
    tokio::select! {
        response = request.send() => Ok(response?),
        () = stands_still => Err(ClientError::Silent),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use axum::Router;
    use axum::routing::post;
    use reqwest::{Method, StatusCode};
    use tokio::sync::Barrier;
    use tokio::time::{advance, pause, resume};

    use super::*;
    use crate::Client;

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
        let take = move |body: axum::body::Body| async move {
            counted.fetch_add(1, Relaxed);
            let (mut pieces, mut unpaced) = (body.into_data_stream(), 0);
            while let Some(Ok(piece)) = pieces.next().await {
                unpaced += piece.len();
                // That is more than the sockets buffer.
                if unpaced > 60 << 20 {
                    unpaced = 0;
                    pause();
                    advance(TIMEOUT * 2 / 3).await;
                    resume();
                }
            }
            "{}"
        };
        let client = client_of([Router::new().route("/v1/parts", post(take))]).await;
        client.send(Method::POST, "parts", vec![0; 128 << 20].into()).await.unwrap();
        assert_eq!(sendings.load(Relaxed), 1);
    }

    #[tokio::test]
    async fn a_body_that_spends_minutes_in_buffers_arrives_in_the_end() {
        let take = async |_whole_body: Bytes| {
            // A task of its own resumes the clock though the client hangs up.
            let crossing = tokio::spawn(async {
                for _ in 0..3 {
                    pause();
                    advance(TIMEOUT * 2 / 5).await;
                    resume();
                    tokio::task::yield_now().await;
                }
            });
            crossing.await.unwrap();
            "{}"
        };
        let client = client_of([Router::new().route("/v1/parts", post(take))]).await;
        client.send(Method::POST, "parts", vec![0; 1 << 20].into()).await.unwrap();
    }
}
