//! Holding a light client's connections against those of a real tablet's transport.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::Router;
use axum::routing::post;
use axum::serve::ListenerExt;
use cellsync_sync::{HttpTransport, UploadPiece};
use futures::TryStreamExt;
use http::StatusCode;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::{Barrier, Notify};

use super::*;
use crate::link::Quality;
use crate::traffic::random;

struct Unobserved;

impl Observer for Unobserved {
    fn upload_left(&self, _: Instant) {}
    fn connected(&self) {}
    fn shook_hands(&self, _: Duration) {}
    fn began_waiting(&self, _: Activity, _: usize) {}
    fn ended_waiting(&self, _: Activity) {}
    fn answered(&self) {}
    fn failed(&self, _: Option<StatusCode>) {}
    fn polled(&self, _: StatusCode, _: Option<Duration>) {}
}

/// How many connections each of some steps opens.
async fn opened(make: impl FnOnce(Endpoint) -> Box<dyn Transport>) -> Vec<(&'static str, usize)> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Endpoint::new(listener.local_addr().unwrap(), false);
    let (accepted, pair, is_held) =
        (Arc::new(AtomicUsize::new(0)), Arc::new(Barrier::new(2)), Arc::new(Notify::new()));
    let (counter, holder) = (accepted.clone(), is_held.clone());
    let hold = async move || {
        holder.notify_one();
        std::future::pending::<()>().await
    };
    let router = Router::new()
        .route("/ok", post(async |_: Bytes| "ok"))
        .route("/pair", post(async move || _ = pair.wait().await))
        .route("/busy", post((StatusCode::TOO_MANY_REQUESTS, "busy")))
        .route("/closing", post(([(header::CONNECTION, "close")], "bye")))
        .route("/held", post(hold));
    let listener = listener.tap_io(move |_| _ = counter.fetch_add(1, Relaxed));
    tokio::spawn(axum::serve(listener, router).into_future());

    let transport = make(node.clone());
    let head = |path: &str| Request::post(format!("{}{path}", node.url));
    let read = async |reply: io::Result<Response<Body>>| {
        reply.unwrap().into_body().try_collect::<Vec<_>>().await.unwrap();
        // The library's own task puts a connection back.
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    let ask = async |path| read(transport.send(head(path).body(Bytes::new()).unwrap()).await).await;
    let mut counts = Vec::new();
    let mut count = |step| counts.push((step, accepted.swap(0, Relaxed)));

    for path in ["/ok", "/busy", "/ok"] {
        ask(path).await;
    }
    count("requests in turn, one of them refused");
    let pieces = stream::iter([UploadPiece { upload: "upload".into(), range: 0..6 }]).boxed();
    read(transport.send_stream(head("/ok").body(pieces).unwrap()).await).await;
    ask("/closing").await;
    count("a stream, and a request after it");
    ask("/ok").await;
    count("after the node has closed one");
    tokio::select! { () = ask("/held") => {}, () = is_held.notified() => {} }
    ask("/ok").await;
    count("after a request was given up");
    for _ in 0..2 {
        tokio::join!(ask("/pair"), ask("/pair"));
    }
    count("two at once, twice");
    transport.close_idle();
    ask("/ok").await;
    count("after the idle ones were closed");
    tokio::join!(ask("/pair"), async {
        transport.reconnect();
        ask("/pair").await;
    });
    tokio::join!(ask("/pair"), ask("/pair"));
    count("a reconnect beside a request, and then two at once");
    counts
}

fn light_transport(node: Endpoint) -> Box<dyn Transport> {
    let quality = Quality { kbps: 100_000, ..Quality::default() };
    let radio = Arc::new(Radio::new(quality, 8400, Instant::now(), random(1, 1)));
    let destinations = Arc::new(Destinations::new(&[node], None).unwrap());
    Box::new(RadioTransport::new(destinations, radio, Arc::new(Unobserved)))
}

fn tablets_transport(_: Endpoint) -> Box<dyn Transport> {
    Box::new(HttpTransport::new(None).unwrap())
}

#[tokio::test]
async fn a_light_client_opens_and_keeps_connections_as_a_tablet_does() {
    let light = opened(light_transport).await;
    assert_eq!(light, opened(tablets_transport).await);
    assert_eq!(Vec::from_iter(light.iter().map(|step| step.1)), [1, 0, 1, 1, 1, 1, 2]);
}

#[tokio::test]
async fn a_connection_from_before_a_reconnect_closes_after_its_reply_though_another_goes_on() {
    for make in [tablets_transport, light_transport] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = Endpoint::new(listener.local_addr().unwrap(), false);
        let transport = make(node.clone());
        let begin_reply = async || {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            while socket.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
            socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n").await.unwrap();
            socket
        };
        let ask = || transport.send(Request::get(&node.url).body(Bytes::new()).unwrap());
        let _goes_on = tokio::join!(ask(), begin_reply());
        let (reply, mut socket) = tokio::join!(ask(), begin_reply());
        transport.reconnect();
        socket.write_all(b"ok").await.unwrap();
        reply.unwrap().into_body().try_collect::<Vec<_>>().await.unwrap();
        let end = tokio::time::timeout(Duration::from_secs(60), socket.read_u8()).await;
        assert!(end.is_ok(), "{transport:?} keeps it open");
    }
}
