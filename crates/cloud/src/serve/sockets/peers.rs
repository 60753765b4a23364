//! The other nodes, over HTTP.
//!
//! In a shift change a node has thousands of polls, surveys and references under way to each other node. A
//! connection for each would take as many files and handshakes as the devices do, so they share a few.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Request, Response};
use bytes::Bytes;
use cellsync_admin::{client_builder, http_client};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::PEER_STREAMS;
use crate::{Peers, Progress};

/// How the paths end of the calls that each device causes.
const DEVICE_CALLS: [&str; 3] = ["/poll", "/upload", "/streams"];
/// A longer body would hold up the other requests on a shared connection.
const SHORT_BODY_BYTES: usize = 32 << 10;
/// A shared connection is replaced once it has been silent for twice this long.
const PEER_SILENCE: Duration = Duration::from_secs(3);

pub(in crate::serve) struct HttpPeers {
    ca_pem: Option<Vec<u8>>,
    /// Each has one connection to a node, and a permit for each request that it may yet take. A
    /// request past a connection's limit would wait for a held poll to end.
    shared: Mutex<Vec<(reqwest::Client, Arc<Semaphore>)>>,
    separate: reqwest::Client,
}

impl HttpPeers {
    pub fn new(ca_pem: Option<&[u8]>) -> reqwest::Result<HttpPeers> {
        let separate = http_client(ca_pem)?.no_proxy().build()?;
        let peers = HttpPeers { ca_pem: ca_pem.map(Vec::from), shared: Mutex::default(), separate };
        drop(peers.shared_with_room()?);
        Ok(peers)
    }

    fn shared_with_room(&self) -> reqwest::Result<(reqwest::Client, OwnedSemaphorePermit)> {
        let mut shared = self.shared.lock();
        loop {
            for (client, room) in shared.iter() {
                if let Ok(permit) = room.clone().try_acquire_owned() {
                    return Ok((client.clone(), permit));
                }
            }
            let client = client_builder(self.ca_pem.as_deref())?
                .http2_prior_knowledge()
                .http2_keep_alive_interval(PEER_SILENCE)
                .http2_keep_alive_timeout(PEER_SILENCE);
            // Half, as a cancelled request takes a moment to leave its connection.
            let room = Semaphore::new(PEER_STREAMS as usize / 2);
            shared.push((client.no_proxy().build()?, Arc::new(room)));
        }
    }
}

#[async_trait::async_trait]
impl Peers for HttpPeers {
    async fn send(&self, url: &str, request: Request<Bytes>) -> io::Result<Response<Bytes>> {
        let (parts, body) = request.into_parts();
        // Pings go apart, so that one lost packet on a full link doesn't silence a node.
        let is_short = body.len() <= SHORT_BODY_BYTES
            && DEVICE_CALLS.iter().any(|end| parts.uri.path().ends_with(end));
        let shared = is_short.then(|| self.shared_with_room()).transpose().map_err(io_error)?;
        let client = shared.as_ref().map_or(&self.separate, |(client, _)| client);
        let request = client.request(parts.method, format!("{url}{}", parts.uri));
        let sent = request.headers(parts.headers).body(body).send();
        let mut answer = sent.await.map_err(io_error)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        let note_progress = || parts.extensions.get().into_iter().for_each(Progress::note);
        note_progress();
        let mut chunks = Vec::new();
        while let Some(chunk) = answer.chunk().await.map_err(io_error)? {
            note_progress();
            chunks.push(chunk);
        }
        let mut response = Response::new(Bytes::from(chunks.concat()));
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

/// Keeps the kind and the words of the error at the bottom.
fn io_error(error: reqwest::Error) -> io::Error {
    let causes =
        || std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    // An I/O error that wraps another doesn't give it as its source.
    let outer = causes().filter_map(|cause| cause.downcast_ref::<io::Error>()).last();
    let wrapped = std::iter::successors(outer, |error| error.get_ref()?.downcast_ref());
    let kind = wrapped.last().map(io::Error::kind);
    let words = causes().last().expect("it begins with the error").to_string();
    io::Error::new(kind.unwrap_or(io::ErrorKind::Other), words)
}

#[cfg(test)]
mod tests {
    use axum::routing::post;
    use axum::{Extension, Router};
    use axum_server::tls_rustls::RustlsConfig;
    use tokio::time::timeout;

    use super::super::{Handshakes, bind, serve};
    use super::*;
    use crate::admission::Exchange;

    #[tokio::test]
    async fn a_certificate_that_is_refused_is_named_as_the_cause() {
        let [shown, trusted] =
            [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
        let key = shown.signing_key.serialize_pem();
        let tls = RustlsConfig::from_pem(shown.cert.pem().into(), key.into()).await.unwrap();
        let listener = bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        let tls = Handshakes::new(tls, Arc::default());
        tokio::spawn(serve(listener, Some(tls), Router::new(), Default::default()));
        let peers = HttpPeers::new(Some(trusted.cert.pem().as_bytes())).unwrap();
        let error = peers.send(&url, Request::new(Bytes::new())).await.unwrap_err();
        assert!(error.to_string().contains("invalid peer certificate"), "{error}");
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }

    #[tokio::test]
    async fn a_rush_of_surveys_opens_one_connection_to_their_writer() {
        const SURVEYS: usize = 100;
        let all_under_way = Arc::new(tokio::sync::Barrier::new(SURVEYS));
        let name_connection = move |Extension(exchange): Extension<Exchange>| async move {
            exchange.connection().note_peer();
            all_under_way.wait().await;
            format!("{:p}", exchange.connection())
        };
        let (path, listener) = ("/peer/v2/regions/north/streams", bind("127.0.0.1:0").unwrap());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new().route(path, post(name_connection));
        tokio::spawn(serve(listener, None, router, Default::default()));

        let peers = HttpPeers::new(None).unwrap();
        let survey = |_| peers.send(&url, Request::post(path).body(Bytes::new()).unwrap());
        let mut answers = futures::future::try_join_all((0..SURVEYS).map(survey)).await.unwrap();
        answers.dedup_by(|a, b| a.body() == b.body());
        assert_eq!(answers.len(), 1);
    }

    #[tokio::test]
    async fn an_upload_passes_more_held_polls_than_a_connection_takes() {
        let held = Arc::new(Semaphore::new(0));
        let arrived = held.clone();
        let hold = move |Extension(exchange): Extension<Exchange>| async move {
            exchange.connection().note_peer();
            arrived.add_permits(1);
            std::future::pending::<()>().await
        };
        let router = Router::new().route("/poll", post(hold)).route("/upload", post(async || ()));
        let listener = bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(serve(listener, None, router, Default::default()));

        let peers = Arc::new(HttpPeers::new(None).unwrap());
        let send = |path| {
            let (peers, url) = (peers.clone(), url.clone());
            async move { peers.send(&url, Request::post(path).body(Bytes::new()).unwrap()).await }
        };
        // In small groups, so that no ping waits behind them on a busy machine.
        for _ in 0..PEER_STREAMS / 64 {
            (0..64).for_each(|_| drop(tokio::spawn(send("/poll"))));
            held.acquire_many(64).await.unwrap().forget();
        }
        let reply = timeout(Duration::from_secs(60), send("/upload")).await;
        assert_eq!(reply.expect("it waits behind the polls").unwrap().status(), 200);
    }
}
